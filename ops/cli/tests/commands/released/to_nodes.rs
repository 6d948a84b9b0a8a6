//! A deployment of release 0.1 moves to nodes.

use std::fs;

use deployment::{Binaries, Cluster, Core, Role, Survey};
use protocol::GroupId;

use super::{DAY, HOUR, fixture::with_fixture};
use crate::site::{TALLY, eventually};

#[test]
fn nodes_can_dial_the_first_groups_and_releases_come_while_both_serve() {
    with_fixture(|old| {
        let (deployment, runtime) = (old.site.deployment(), tokio::runtime::Runtime::new().unwrap());
        let cluster = Cluster::start(deployment.clone(), Binaries::beside(TALLY)).unwrap();
        let binary = transport::Bytes::from(fs::read(Binaries::beside(TALLY).aggregator).unwrap());
        let publisher = deployment.api(front::api::Role::Publisher).unwrap();
        let begin = || {
            let upgrade = async {
                let mut survey = Survey::of(&deployment).await?;
                survey.begin_upgrade_as(&publisher, binary.clone(), "next", Core::Segments).await
            };
            runtime.block_on(upgrade).map_err(|why| why.to_string())
        };
        eventually(|| begin().err().filter(|why| why.contains("segments_key")).ok_or("no key".into()));
        cluster.with_role(Role::Witness).for_each(|witness| witness.restart().unwrap());
        let upgrade = eventually(begin);

        let document = runtime.block_on(deployment.configuration()).unwrap().document;
        let replicas = cluster.present().map(|it| it.node()).filter(|it| it.group == Some(GroupId(0)));
        let addresses = Vec::from_iter(replicas.map(|it| it.address(deployment::Service::Partials)));
        assert_eq!(document.partials_of(GroupId(0)), addresses);

        // Nobody finishes the upgrade, so from the day after tomorrow both builds serve, and either may coordinate.
        cluster.follow_topology().unwrap().iter().for_each(|process| process.start().unwrap());
        let mut survey = runtime.block_on(Survey::of(&deployment)).unwrap();
        runtime.block_on(survey.wait_until_ready(&upgrade.new)).unwrap();
        let today = old.now() / DAY * DAY;
        for day in 1..=4 {
            old.set_clock(today + day * DAY + 2 * HOUR, 60.0);
            old.read(&format!("release get daily {}", day + 2));
        }
    });
}
