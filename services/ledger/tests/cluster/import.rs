//! Taking over what the ledger of release 0.1 has left. `commands` tests folders that its real programs made.

use std::{fs, io};

use bytes::Bytes;
use futures_util::future::join_all;
use ledger_client::{Ledger, Visibility};
use protocol::{Entry, Hash, encode};
use witness_client::{AddEntries, Ballot, Error, LogKey, PAGE_ENTRIES};

use crate::rig::{Cluster, Port, START, entries, eventually};

/// Sends witness `n` the first `pages` of `log`, as release 0.1 would. `None` if it does not keep them.
async fn deposit(cluster: &Cluster, n: usize, number: u64, log: &[Entry], pages: usize) -> Option<()> {
    let log = Vec::from_iter(log.iter().map(|it| Bytes::from(encode(it))));
    let tree: tlog::Tree = log.iter().map(|it| Hash::leaf(it)).collect();
    let (ballot, mut size) = (Ballot { number, size: tree.size(), root: tree.root(tree.size()).unwrap() }, 0);
    for page in log.chunks(PAGE_ENTRIES).take(pages) {
        size += page.len() as u64;
        let proposal = LogKey::new(&[9; 32].into()).propose(size, tree.root(size).unwrap(), ballot);
        let request = AddEntries::new(proposal, &tree, page).unwrap();
        let send = async || {
            Some(cluster.keeper(n).add_entries(&request).await)
                .filter(|it| !matches!(it, Err(Error::Call(_))))
        };
        eventually("an answer", send).await.ok()?.filter(|held| held.root == proposal.root)?;
    }
    Some(())
}

/// Stands for the old ledger in Raft. Its commands are named and ordered as that one's were, up to the last that is used here.
struct OldLedger;

#[derive(Clone, serde::Serialize, serde::Deserialize)]
enum OldCommand {
    Append,
    AppendWithin,
    Reserve(u64),
    AppendJob,
    AppendFenced,
    AppendPlanned,
    Refill,
    DropEnd,
    Publish { note: String, size: u64, time: u64, reckoned: u64, root: Hash },
    SetGate,
    ConfirmTime,
    Clock,
    Store(Bytes, Option<((Visibility, Hash), Vec<Hash>)>),
}

impl replica::StateMachine for OldLedger {
    type Context = ();
    type Command = OldCommand;
    type Reply = ();

    fn new((): &()) -> Self {
        Self
    }

    fn apply(&mut self, _: OldCommand) -> io::Result<()> {
        Ok(())
    }

    fn cold_started(&mut self, _: replica::Generation, _: Option<replica::Loss>) {}

    fn checkpoint(&self) -> Vec<replica::Part> {
        unreachable!("its log stays short")
    }

    fn restore((): &(), _: Vec<(String, Bytes)>) -> io::Result<Self> {
        unreachable!("it has no checkpoint")
    }
}

async fn start_old(cluster: &Cluster, n: usize, peers: &[Port; 3]) -> replica::Replica<OldLedger> {
    let (config, (tls_client, tls_server)) = (cluster.config(n), platform::pinned_tls(&[1; 32]));
    let machines = config.machines.into_iter().zip(peers);
    let config = replica::Config {
        deployment: config.trust.deployment,
        group: "ledger".into(),
        program: String::new(),
        machines: machines
            .map(|(it, port)| replica::Machine { address: port.address.clone(), ..it })
            .collect(),
        me: config.machine,
        folder: config.folder,
        sealing_key: Hash::of_parts(&[b"tally ledger files v1\n", config.peer_seed.bytes()]).0.into(),
        tls_client,
        tls_server,
        checkpoint_every_bytes: 8 << 20,
    };
    replica::Replica::start(config, transport::listen(&peers[n].address).await.unwrap(), ()).await.unwrap()
}

#[tokio::test]
async fn blobs_and_quotas_are_imported_though_the_first_in_rank_had_stopped_before_they_came() {
    let (cluster, peers) = (Cluster::new(), [(); 3].map(|()| Port::reserve()));
    let mut old = join_all((0..3).map(|n| start_old(&cluster, n, &peers))).await;
    eventually("three voters", async || old.iter().all(|it| it.status().is_serving()).then_some(())).await;
    drop(old.remove(0));
    let name = Hash::of(b"two pieces");
    let pieces = Some(((Visibility::Private, name), vec![Hash::of(b"two "), Hash::of(b"pieces")]));
    let root = tlog::Checkpoint::empty("").root;
    let today = OldCommand::Publish { note: String::new(), size: 0, time: START, reckoned: START, root };
    let all_of_today = OldCommand::Reserve(4 << 30);
    for command in [
        today,
        all_of_today,
        OldCommand::Store("two ".into(), None),
        OldCommand::Store("pieces".into(), pieces),
    ] {
        eventually("a commit", async || old[0].propose(command.clone()).await.ok()).await;
    }
    drop(old);
    for n in 0..3 {
        eventually("its end", async || fs::File::open(cluster.config(n).folder).ok()?.try_lock().ok()).await;
    }

    let cluster = cluster.started();
    cluster.append(&entries([0])).await;
    let front = Ledger::new(vec![cluster.config(0).listen], &cluster.token.for_role(transport::Party::Front));
    let blob = eventually("an answer", async || front.blob(Visibility::Private, &name).await.ok()).await;
    assert_eq!(blob, Some("two pieces".into()));
    eventually("a refusal", async || {
        let refusal = front.put_blob(Visibility::Public, "more".into()).await.unwrap_err();
        refusal.to_string().contains("KiB a day").then_some(())
    })
    .await;
}

#[tokio::test]
async fn p4_what_the_old_ledger_may_have_signed_is_imported_once_all_machines_run_and_it_can_never_add_more()
{
    let mut cluster = Cluster::new();
    (0..4).for_each(|n| cluster.start_witness(n));
    (0..2).for_each(|n| cluster.start_replica(n));
    cluster.is_waiting_for("start ledger-2").await;
    for n in 1..4 {
        deposit(&cluster, n, 7, &entries(0..40), 3).await.expect("it is not fenced yet");
    }
    cluster.start_replica(2);
    cluster.assert_serves(0, &entries(0..40)).await;

    for n in 0..4 {
        cluster.witnesses[n] = None;
        fs::remove_dir_all(cluster.path(&format!("witness-{n}"))).unwrap();
        cluster.start_witness(n);
        eventually("its return", async || cluster.kept_by(n).await).await;
        assert_eq!(deposit(&cluster, n, u64::MAX, &entries(0..41), 3).await, None);
    }
}

/// Sends the witnesses what three ledgers of release 0.1 would have, each restored after the last. The first left two entries with one witness.
/// The second left two others with another, and died after a page that replaced the first's. The third had the first's entries,
/// and died after a page that replaced the second's. Then this release starts with none of them. Says whether it goes on.
///
/// With `damage`, both witnesses have lost their entries by then, and kept their votes.
async fn cut_two_replacements_short(damage: bool) -> (Cluster, bool) {
    let (mut cluster, page) = (Cluster::new(), PAGE_ENTRIES as u32);
    (0..4).for_each(|n| cluster.start_witness(n));
    for n in 0..4 {
        deposit(&cluster, n, 1_000, &entries(0..page - 1), 1).await.unwrap();
    }
    let send = async |n, number, end: [u32; 2], pages| {
        deposit(&cluster, n, number, &entries((0..page - 1).chain(end)), pages).await.unwrap();
    };
    send(0, 1_001, [100, 101], 2).await;
    send(1, 1_002, [200, 201], 2).await;
    send(0, 1_002, [200, 201], 1).await;
    send(1, 1_003, [100, 101], 1).await;
    for n in (0..2).filter(|_| damage) {
        cluster.witnesses[n] = None;
        fs::write(cluster.path(&format!("witness-{n}/entries")), []).unwrap();
        cluster.start_witness(n);
    }
    cluster.power_cut(|_| {});
    let went_on = eventually("an outcome", async || {
        for n in 0..3 {
            let stalled = cluster.status(n).await?.stalled;
            if stalled.is_some_and(|why| why.matches("voted for entries that the log lacks").count() == 2) {
                return Some(false);
            }
        }
        cluster.ledger().append(&entries([300])).await.ok().map(|_| true)
    })
    .await;
    (cluster, went_on)
}

#[tokio::test]
async fn f10_the_ledger_goes_on_by_itself_after_two_replacements_of_entries_were_cut_short() {
    assert!(cut_two_replacements_short(false).await.1, "the ledger is stuck");
}

#[tokio::test]
async fn f10_when_two_votes_have_outlived_their_entries_the_ledger_goes_on_once_one_is_removed() {
    let (mut cluster, went_on) = cut_two_replacements_short(true).await;
    assert!(!went_on, "the ledger has passed over two votes that may have been signed");
    cluster.witnesses[0] = None;
    fs::remove_file(cluster.path("witness-0/ballot")).unwrap();
    cluster.start_witness(0);
    cluster.append(&entries([300])).await;
    cluster.assert_serves(0, &entries((0..PAGE_ENTRIES as u32 - 1).chain([300]))).await;
}

#[tokio::test]
async fn the_import_waits_while_the_replicas_files_name_different_endorsers() {
    let (mut cluster, all) = (Cluster::new(), crate::rig::endorsers());
    (0..4).for_each(|n| cluster.start_witness(n));
    let start = |cluster: &mut Cluster, n: usize, listed| {
        let config = ledger::Config { endorsers: Some(endorsing::policy_of(listed)), ..cluster.config(n) };
        cluster.replicas[n] = None;
        cluster.replicas[n] = Some(crate::rig::Process::start(ledger::run(config, std::future::pending())));
    };
    (0..).zip([&all[..2], &all, &all]).for_each(|(n, listed)| start(&mut cluster, n, listed));
    cluster.is_waiting_for("different [endorsers]").await;
    start(&mut cluster, 0, &all);
    let ledger = cluster.ledger();
    assert_eq!(eventually("the import", async || ledger.endorsers().await.ok()).await.keys.len(), 3);
}
