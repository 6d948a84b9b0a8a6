//! A holder of the register that runs, and is of no use to its standby, or of little.

use fleet::Links;

use super::*;

fn has_line(issuer: &Process) -> bool {
    !lines_of(issuer, DAY).is_empty()
}

/// From now on, nothing that `issuer` dials at the ports of `others` is answered. It is restarted, to drop its connections.
fn block(office: &Office, issuer: &Process, others: &[(&Process, Service)]) {
    let moves = others.iter().map(|(other, port)| format!("{} 127.0.0.1:1\n", other.node().address(*port)));
    let folder = office.cluster.deployment().machine(&issuer.node().machine);
    fs::write(folder.path().join(transport::MOVES_FILE), String::from_iter(moves)).unwrap();
    issuer.restart().unwrap();
}

async fn two_issuers() -> (Office, Vec<u8>) {
    let options = Options { days_per_token: RunLength::ONE_DAY, ..Options::default() };
    let office = Office::made_of(Topology::with_local_standby, options);
    office.start().await;
    let request = request(&office.keys().await[&DAY], 0);
    (office, request)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_standby_has_a_line_on_its_own_disk_before_it_signs() {
    let (office, request) = two_issuers().await;
    let [_, standby] = office.holder_and_standby().await;
    // So it cannot copy the line from them.
    block(&office, standby, &office.keepers().map(|keeper| (keeper, Service::Main)));
    office.ask_at(standby, "zoe", DAY, &request).await.unwrap();
    standby.kill();
    assert!(has_line(standby), "it has signed what it has not recorded");
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "a known issue, which takes a while to show"]
#[should_panic(expected = "the standby gives no token")]
async fn known_issue_rr4_a_standby_takes_over_from_a_holder_that_nobody_can_dial() {
    let (office, request) = two_issuers().await;
    let [holder, standby] = office.holder_and_standby().await;
    block(&office, standby, &[(holder, Service::Status)]);
    let asked = tokio::time::timeout(Duration::from_secs(20), office.ask_at(standby, "ann", DAY, &request));
    asked.await.expect("the standby gives no token").unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn an_issuer_that_has_never_read_the_ledger_leaves_the_register_to_one_that_can_sign() {
    let mut links = Links::default();
    let (office, [first, _]) = Office::open_with_standby(&mut links, u64::MAX).await;
    let [holder, stale] = office.holder_and_standby().await;
    let replicas = Vec::from_iter(office.cluster.with_role(Role::Ledger));
    holder.kill();
    stale.kill();
    replicas.iter().for_each(|replica| replica.kill());
    stale.start().unwrap();
    // Three times as long as it would wait for a silent holder.
    for _ in 0..9 {
        sleep(Duration::from_secs(1)).await;
        assert!(!is_holder(office.cluster.deployment(), stale).await, "it holds what it cannot use");
    }
    replicas.iter().for_each(|replica| replica.start().unwrap());
    office.ask_at(stale, "zoe", DAY, &first).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn an_issuer_goes_on_though_the_standby_that_it_has_just_been_told_of_is_down() {
    let office = Office::open().await;
    let first = request(&office.keys().await[&DAY], 0);
    office.ask("zoe", DAY, &first).await.unwrap();
    // A later snapshot has them if the first came before the keepers had answered.
    until(async || (keepers_noted_by(office.issuer()) == 4).then_some(())).await;
    office.site.ok(&format!("machine add-issuer issuer-2 {}", office.site.loopback.address()));
    office.issuer().restart().unwrap();
    office.ask("ann", DAY, &first).await.unwrap();
}

fn keepers_noted_by(issuer: &Process) -> usize {
    let stored = register::Disk::parse(&fs::read(register_file(issuer)).unwrap_or_default()).unwrap().0;
    issuer::Contents::of(&stored.entries(Name::ISSUER).unwrap().unwrap_or_default()).unwrap().keepers_noted()
}
