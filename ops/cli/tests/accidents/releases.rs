//! Leaders that die in the middle of a release, and numbers that are lost after it.

use deployment::Role;
use protocol::{Entry, Hash, decode};

use crate::{
    disks::{back_up, restore},
    stage::{Stage, cut_power, eventually, hours, slot},
    tap::{Link, Moment, Step},
};

#[tokio::test(flavor = "multi_thread")]
async fn f6_a_node_that_dies_around_any_step_leaves_one_entry_and_one_set_of_numbers() {
    let stage = Stage::start().await;
    let steps = [Step::LogClose, Step::LogRelease, Step::StoreNumbers];
    let moments = steps.into_iter().flat_map(|step| [Moment::Before(step), Moment::After(step)]);
    let rounds: Vec<_> = (1..).step_by(2).zip(moments).collect();
    for &(hour, moment) in &rounds {
        stage.save_some().await;
        stage.tap.set(Link::CutAt(moment, slot(hour)));
        stage.go_to(hour + 2).await;
        eventually("the step", async || stage.tap.is_cut().then_some(()).ok_or("it has not come")).await;
        stage.cluster.process(&stage.tap.cut_by()).unwrap().kill();
        stage.tap.set(Link::Open);
        stage.assert_whole(hour).await;
        stage.recover().await;
    }

    let log = eventually("the log", async || stage.log().await).await;
    for (hour, moment) in rounds {
        let served = Hash::of(&stage.release(stage.hourly, hours(hour, 1)).await.unwrap());
        let logged = log.entries().iter().filter_map(|entry| match decode(entry).ok()? {
            Entry::Release(entry) if entry.slots == hours(hour, 1) => Some(entry.numbers),
            _ => None,
        });
        // Every draft has a new salt, so a second would show even without noise.
        assert_eq!(logged.collect::<Vec<_>>(), [served], "{moment:?}");
        assert_eq!(stage.tap.numbers_for(slot(hour)), [served], "{moment:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_release_whose_numbers_a_restore_took_from_every_disk_ends_as_lost() {
    let (stage, holders) = (Stage::start().await, [Role::Aggregator, Role::Ledger, Role::Front]);
    stage.save_some().await;
    back_up(&stage, Role::Aggregator, "hour 1").await;
    stage.go_to(3).await;
    stage.assert_whole(1).await;
    assert!(stage.tally("release give-up").unwrap().contains("lost: 0"));

    cut_power(holders.map(|role| stage.all(role)).concat());
    for process in holders[1..].iter().flat_map(|role| stage.all(*role)) {
        std::fs::remove_dir_all(process.data_folder()).unwrap();
    }
    restore(&stage, Role::Aggregator, "hour 1");
    for absent in holders.map(|role| stage.all(role)[0]) {
        stage.recover().await;
        absent.kill();
        let refusal = stage.tally("release give-up").unwrap_err();
        assert!(refusal.contains(&format!("{} may have the numbers", absent.node().name)), "{refusal}");
    }
    stage.recover().await;
    eventually("the release to be given up", async || {
        stage
            .tally("release give-up")
            .and_then(|said| if said.contains("lost: 1") { Ok(()) } else { Err(said) })
    })
    .await;
    assert_eq!(stage.release(stage.hourly, hours(1, 1)).await, Err("lost".into()));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_release_is_not_given_up_while_a_front_cannot_read_its_disk() {
    let stage = Stage::start().await;
    stage.save_some().await;
    back_up(&stage, Role::Aggregator, "hour 1").await;
    stage.go_to(3).await;
    let numbers = stage.release(stage.hourly, hours(1, 1)).await.unwrap();
    let (ledgers, fronts) = (stage.all(Role::Ledger), stage.all(Role::Front));

    cut_power([&stage.all(Role::Aggregator)[..], &ledgers, &fronts].concat());
    ledgers.iter().chain(&fronts[1..]).for_each(|it| std::fs::remove_dir_all(it.data_folder()).unwrap());
    restore(&stage, Role::Aggregator, "hour 1");
    // A folder cannot be read as a file.
    let spare = fronts[0].data_folder().join(format!("private-{}", Hash::of(&numbers)));
    std::fs::remove_file(&spare).unwrap();
    std::fs::create_dir(&spare).unwrap();
    stage.recover().await;
    let said = eventually("an answer about the front", async || match stage.tally("release give-up") {
        Err(why) if !why.contains("cannot read its disk") => Err(why),
        Ok(said) if said.contains("lost: 0") => Err(said),
        said => Ok(said),
    });
    said.await.expect_err("it did without the front's disk");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_release_is_not_given_up_while_the_only_replica_that_has_its_numbers_is_cut_off() {
    let stage = Stage::start().await;
    stage.save_some().await;
    back_up(&stage, Role::Aggregator, "hour 1").await;
    stage.go_to(3).await;
    let numbers = stage.release(stage.hourly, hours(1, 1)).await;
    let (ledgers, fronts) = (stage.all(Role::Ledger), stage.all(Role::Front));
    let (holder, others) = ledgers.split_last().unwrap();
    let peers_port = |it: &&deployment::Process| it.node().address(deployment::Service::Peers);
    // It is ready only once it has copied the others' blobs.
    holder.restart().unwrap();
    stage.recover().await;

    cut_power([&stage.all(Role::Aggregator)[..], &ledgers, &fronts].concat());
    others.iter().chain(&fronts).for_each(|it| std::fs::remove_dir_all(it.data_folder()).unwrap());
    restore(&stage, Role::Aggregator, "hour 1");
    stage.block(others, [peers_port(holder)]);
    stage.block(&[holder], others.iter().map(peers_port));
    stage.cluster.present().filter(|it| it.node() != holder.node()).for_each(|it| it.start().unwrap());
    stage.go_to(4).await;
    holder.start().unwrap();
    let said = eventually("an answer about the holder", async || match stage.tally("release give-up") {
        Err(why) if !why.contains(&format!("cannot ask {}", holder.node().name)) => Err(why),
        Ok(said) if said.contains("lost: 0") => Err(said),
        said => Ok(said),
    });
    said.await.expect_err("it did without the holder");
    stage.block(&ledgers, []);
    assert_eq!(stage.release(stage.hourly, hours(1, 1)).await, numbers);
}

#[tokio::test(flavor = "multi_thread")]
async fn no_entry_gives_up_a_release_whose_numbers_are_there() {
    let stage = Stage::start().await;
    stage.save_some().await;
    stage.go_to(3).await;
    stage.assert_whole(1).await;
    let release = eventually("the charge", async || {
        let charged = stage.log().await?.jobs()[&stage.hourly].releases.get(&hours(1, 1)).copied();
        charged.ok_or(anyhow::anyhow!("it is not shown"))
    });
    let (entry, ledger) =
        ([ledger_client::given_up::entry(&release.await)], stage.cluster.deployment().ledger().unwrap());
    eventually("the entry", async || ledger.append(&entry).await).await;
    stage.go_to(4).await;
    stage.assert_whole(1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn releases_are_given_up_without_an_engineers_token_and_whatever_apps_dial() {
    let stage = Stage::start().await;
    stage.save_some().await;
    back_up(&stage, Role::Aggregator, "hour 1").await;
    stage.go_to(3).await;
    stage.assert_whole(1).await;
    cut_power([Role::Aggregator, Role::Ledger, Role::Front].map(|role| stage.all(role)).concat());
    for process in [Role::Ledger, Role::Front].into_iter().flat_map(|role| stage.all(role)) {
        std::fs::remove_dir_all(process.data_folder()).unwrap();
    }
    restore(&stage, Role::Aggregator, "hour 1");
    stage.recover().await;

    // An engineer may not read a job that lists its readers, and a public name stands for any one of the fronts.
    let folder = stage.cluster.deployment().path();
    std::fs::remove_file(folder.join("admin/engineer.token")).unwrap();
    std::fs::write(folder.join("public/fronts.txt"), "127.0.0.1:1\n").unwrap();
    eventually("the release to be given up", async || {
        stage
            .tally("release give-up")
            .and_then(|said| if said.contains("lost: 1") { Ok(()) } else { Err(said) })
    })
    .await;
}
