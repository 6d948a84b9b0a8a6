//! Replicas that die, and come back with their own disks, old ones or none.

use std::{
    collections::BTreeSet,
    fs,
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU32, Ordering::Relaxed},
    },
};

use axum::{Router, extract::Path, routing::get};
use bytes::Bytes;
use futures_util::future::join_all;
use ledger::Group;
use ledger_client::{LedgerError, Visibility};
use protocol::{Catalog, Entry, FollowError, GroupId, Hash, MAX_ENTRY_BYTES, encode};
use transport::{Method, StatusCode};

use crate::rig::{Cluster, Port, Process, START, copy_folder, entries, eventually};

#[tokio::test]
async fn p4_leaders_die_under_load_and_every_acknowledged_entry_is_in_one_history_once() {
    let mut cluster = Cluster::new().started();
    let (trust, ledger) = (cluster.trust.clone(), cluster.ledger());
    let replicas = [0, 1, 2].map(|n| cluster.replica(n));
    let (done, next, acknowledged) = (AtomicBool::new(false), AtomicU32::new(0), AtomicU32::new(0));

    let write = async || {
        while !done.load(Relaxed) {
            let entry = entries([next.fetch_add(1, Relaxed)]);
            eventually("an append", async || ledger.append(&entry).await.ok()).await;
            acknowledged.fetch_add(1, Relaxed);
        }
    };
    let follow = async |n: usize| {
        let (mut log, mut seen) = (Catalog::new(trust.clone().into()), Vec::new());
        while !done.load(Relaxed) {
            let news = async || match replicas[n].follow(log.position().clone(), &trust.ledger).await {
                Err(error @ LedgerError::Follow(FollowError::Note(_) | FollowError::Inconsistent)) => {
                    panic!("{error}")
                }
                news => (news.is_ok() || done.load(Relaxed)).then_some(news.ok()),
            };
            let Some((advance, witnessed)) = eventually("news", news).await else { break };
            log.advance(advance);
            seen.push(witnessed.checkpoint().clone());
        }
        seen
    };
    let progress = async || {
        let goal = acknowledged.load(Relaxed) + 40;
        eventually("progress", async || (acknowledged.load(Relaxed) >= goal).then_some(())).await;
    };
    let faults = async {
        for keep_disk in [true, false, true] {
            progress().await;
            let leader = cluster.leader().await;
            cluster.replicas[leader] = None;
            progress().await;
            if !keep_disk {
                fs::remove_dir_all(cluster.config(leader).folder).unwrap();
            }
            cluster.start_replica(leader);
            cluster.log(&cluster.replica(leader), |_| true).await;
        }
        // The leader dies while a restarted replica serves, but may not have its vote yet.
        let leader = cluster.leader().await;
        let follower = (leader + 1) % 3;
        cluster.replicas[follower] = None;
        cluster.start_replica(follower);
        cluster.log(&cluster.replica(follower), |_| true).await;
        cluster.replicas[leader] = None;
        cluster.start_replica(leader);
        progress().await;

        // That leaves the double failure to chance. Here two of three are certainly gone.
        let leader = cluster.leader().await;
        let follower = (leader + 1) % 3;
        (cluster.replicas[follower], cluster.replicas[leader]) = (None, None);
        progress().await;
        cluster.start_replica(follower);
        progress().await;
        cluster.start_replica(leader);
        progress().await;

        cluster.power_cut(|_| ());
        progress().await;
        done.store(true, Relaxed);
    };
    let (_, seen, ()) = tokio::join!(join_all((0..8).map(|_| write())), join_all((0..3).map(follow)), faults);

    let written: BTreeSet<_> = entries(0..next.into_inner()).iter().map(|entry| entry.id()).collect();
    let (log, _) = cluster.log(&ledger, |log| log.entries().len() >= written.len()).await;
    let ids: Vec<_> = log.entries().iter().map(|entry| Hash::leaf(entry)).collect();
    assert_eq!((ids.len(), ids.iter().copied().collect()), (written.len(), written));
    let tree: tlog::Tree = ids.into_iter().collect();
    let seen: BTreeSet<_> =
        seen.iter().flatten().map(|checkpoint| (checkpoint.size, checkpoint.root)).collect();
    assert!(seen.len() > 10 && seen.iter().all(|(size, root)| tree.root(*size) == Some(*root)));
}

#[tokio::test]
async fn p6_entries_and_blobs_outlive_a_power_cut_and_reach_an_empty_disk() {
    let mut cluster = Cluster::new().started();
    cluster.append(&entries(0..3)).await;
    // Enough to bring on checkpoints, so that both they and the log after them are read back.
    let build: Bytes = (0..5_000_000u32).flat_map(u32::to_le_bytes).collect();
    let put = async || cluster.ledger().put_blob(Visibility::Public, build.clone()).await.ok();
    let name = eventually("a stored blob", put).await;
    cluster.append(&entries(3..5)).await;

    cluster.power_cut(|disks| fs::remove_dir_all(disks.join("0")).unwrap());
    cluster.append(&entries(4..6)).await;
    for n in 0..3 {
        cluster.assert_serves(n, &entries(0..6)).await;
        let blob =
            eventually("an answer", async || cluster.replica(n).blob(Visibility::Public, &name).await.ok());
        assert!(blob.await == Some(build.clone()));
    }
}

#[tokio::test]
async fn p5_a_replica_left_alone_answers_nobody() {
    let mut cluster = Cluster::new().started();
    cluster.append(&entries([0])).await;
    let alone = cluster.leader().await;
    cluster.assert_serves(alone, &entries([0])).await;
    (0..3).filter(|n| *n != alone).for_each(|n| cluster.replicas[n] = None);
    cluster.withhold_entries_from(&[0, 1]).await;

    assert!(cluster.ledger().append(&entries([1])).await.is_err());
    assert!(
        cluster.ledger().blob(Visibility::Public, &Hash([0; 32])).await.is_err(),
        "it cannot know that it is absent"
    );
    eventually("a refusal", async || {
        let answer = cluster.call(alone, Method::GET, "/v1/follow/0/0", Vec::new()).await?;
        (answer.status == StatusCode::SERVICE_UNAVAILABLE).then_some(())
    })
    .await;
    for n in 0..4 {
        assert!(cluster.witnessed_by(n).await <= Some(1), "what was not committed was not signed");
    }
}

#[tokio::test]
async fn f10_disks_restored_from_a_backup_sign_nothing_and_take_nothing() {
    let mut cluster = Cluster::new().started();
    let (backup, newest) = (cluster.path("backup"), cluster.path("newest"));
    cluster.append(&entries([0])).await;
    cluster.power_cut(|disks| copy_folder(disks, &backup));
    cluster.append(&entries([1, 2])).await;

    // One witness forgets too, which is as much as the quorum allows for. None can refill the log.
    cluster.stop_witnesses_and_lose_their_copies();
    cluster.power_cut(|disks| {
        copy_folder(disks, &newest);
        copy_folder(&backup, disks);
    });
    fs::remove_dir_all(cluster.path("witness-0")).unwrap();
    cluster.is_waiting_for("waits to hear what its witnesses hold").await;
    assert!(cluster.ledger().append(&entries([3, 4, 5])).await.is_err());
    (0..4).for_each(|n| cluster.start_witness(n));

    cluster.is_waiting_for("has cosigned 3 entries, and the log has only 1").await;
    for n in 0..3 {
        let refusal = async || {
            let error = cluster.replica(n).append(&entries([3, 4, 5])).await.unwrap_err();
            error.to_string().contains("rolled back").then_some(())
        };
        eventually("a refusal that says why", refusal).await;
    }
    assert_eq!(cluster.witnessed_by(0).await, None);

    cluster.power_cut(|disks| copy_folder(&newest, disks));
    cluster.append(&entries([6])).await;
    cluster.assert_serves(0, &entries([0, 1, 2, 6])).await;
}

#[tokio::test]
async fn f10_missing_entries_are_taken_from_a_group_only_if_they_are_what_was_witnessed() {
    let (port, mut cluster) = (Port::reserve(), Cluster::new());
    cluster.groups = vec![Group { id: GroupId(0), addresses: vec![port.address.clone()] }];
    let mut cluster = cluster.started();
    cluster.append(&entries([0, 1, 2])).await;

    // One entry to a page, and a count of how often the third was asked for.
    let asked = Arc::new(AtomicU32::new(0));
    let identity = cluster.identity(transport::Party::Aggregator);
    let group = |log: Vec<Entry>| {
        let asked = asked.clone();
        let page = async move |Path(from): Path<usize>| {
            asked.fetch_add((from == 2).into(), Relaxed);
            encode(&log.get(from).iter().map(|entry| Bytes::from(encode(entry))).collect::<Vec<_>>())
        };
        Process::serve(&port, identity.clone(), Router::new().route("/v1/log/{from}", get(page)))
    };
    let liar = group(entries([0, 7, 2]));
    cluster.stop_witnesses_and_lose_their_copies();
    cluster.power_cut(|disks| fs::remove_dir_all(disks).unwrap());
    (0..4).for_each(|n| cluster.start_witness(n));
    eventually("a second look", async || (asked.load(Relaxed) >= 2).then_some(())).await;
    cluster.is_waiting_for("has cosigned 3 entries, and the log has only 0").await;

    drop(liar);
    let _honest = group(entries([0, 1, 2]));
    cluster.append(&entries([3])).await;
    cluster.assert_serves(0, &entries([0, 1, 2, 3])).await;
}

#[tokio::test]
async fn f10_one_witness_that_was_itself_refilled_gives_an_empty_ledger_its_entries_back() {
    let mut cluster = Cluster::new().started();
    // Several pages, with an entry as long as can be.
    cluster.append(&entries(0..40)).await;
    let longest = encode(&vec![Bytes::from(vec![7; MAX_ENTRY_BYTES])]);
    let append = async || cluster.call(0, Method::POST, "/v1/entries", longest.clone()).await?.ok().ok();
    eventually("an append", append).await;
    cluster.stop_witnesses_and_lose_their_copies();
    (0..4).for_each(|n| cluster.start_witness(n));
    cluster.append(&entries([40])).await;
    eventually("a cosignature", async || cluster.witnessed_by(3).await.filter(|size| *size == 42)).await;
    eventually("its keeper's vote", async || cluster.kept_by(3).await.filter(|size| *size == 42)).await;
    let (before, _) = cluster.log(&cluster.ledger(), |log| log.entries().len() == 42).await;

    cluster.replicas = Default::default();
    let copy = cluster.path("witness-3/registers");
    let kept = fs::read(&copy).unwrap();
    cluster.stop_witnesses_and_lose_their_copies();
    fs::write(copy, kept).unwrap();
    (0..4).for_each(|n| cluster.start_witness(n));
    cluster.power_cut(|disks| fs::remove_dir_all(disks).unwrap());
    cluster.append(&entries([41])).await;
    let (after, _) = cluster.log(&cluster.ledger(), |log| log.entries().len() == 43).await;
    assert!(after.entries().starts_with(before.entries()));
}

/// The abandoned disks start once more, out of the witnesses' reach.
#[tokio::test]
async fn p6_one_disk_of_an_abandoned_history_is_passed_over_and_costs_no_entry() {
    let (mut cluster, backup) = backed_up().await;
    let (abandoned, recovered) = (cluster.path("abandoned"), cluster.path("recovered"));
    cluster.append(&entries([1])).await;
    cluster.leader().await;
    cluster.power_cut(|disks| {
        copy_folder(disks, &abandoned);
        copy_folder(&backup, disks);
    });
    cluster.leader().await;
    for entry in [2, 3] {
        cluster.append(&entries([entry])).await;
        join_all((0..3).map(async |n| cluster.assert_serves(n, &entries(0..=entry)).await)).await;
    }

    cluster.witnesses = Default::default();
    cluster.power_cut(|disks| {
        copy_folder(disks, &recovered);
        copy_folder(&abandoned, disks);
    });
    cluster.leader().await;
    cluster.power_cut(|disks| {
        copy_folder(&disks.join("0"), &recovered.join("0"));
        copy_folder(&recovered, disks);
    });
    (0..4).for_each(|n| cluster.start_witness(n));
    cluster.append(&entries([4])).await;
    join_all((0..3).map(async |n| cluster.assert_serves(n, &entries(0..5)).await)).await;
}

/// A ledger of one entry that has been backed up, and whose leader is past asking the witnesses what they hold.
async fn backed_up() -> (Cluster, PathBuf) {
    let mut cluster = Cluster::new().started();
    let backup = cluster.path("backup");
    cluster.append(&entries([0])).await;
    cluster.power_cut(|disks| copy_folder(disks, &backup));
    let (_, before) = cluster.log(&cluster.ledger(), |_| true).await;
    cluster.set_clock(START + 3_600, 1.0);
    cluster.log(&cluster.ledger(), |log| log.position().time() > before.time() + 1_800).await;
    (cluster, backup)
}

/// Leaves a checkpoint of a second entry with the last witness alone, and stops the others.
async fn have_one_witness_cosign(cluster: &mut Cluster) {
    (0..3).for_each(|n| cluster.start_witness_without_checkpoints(n));
    eventually("a lone cosignature", async || {
        assert!(cluster.ledger().append(&entries([1])).await.is_err());
        cluster.witnessed_by(3).await.filter(|size| *size == 2)
    })
    .await;
    cluster.witnesses[..3].fill_with(|| None);
}

#[tokio::test]
async fn f10_what_only_one_witness_cosigned_is_taken_back_too_so_that_it_can_go_on_cosigning() {
    let (mut cluster, backup) = backed_up().await;
    have_one_witness_cosign(&mut cluster).await;

    cluster.power_cut(|disks| copy_folder(&backup, disks));
    cluster.is_waiting_for("waits to hear what its witnesses hold").await;
    (0..3).for_each(|n| cluster.start_witness(n));
    cluster.append(&entries([2])).await;
    cluster.assert_serves(0, &entries(0..3)).await;
    eventually("its next", async || cluster.witnessed_by(3).await.filter(|size| *size == 3)).await;
}

#[tokio::test]
async fn p4_a_restored_ledger_keeps_to_a_checkpoint_that_only_an_absent_witness_has() {
    let (mut cluster, backup) = backed_up().await;
    have_one_witness_cosign(&mut cluster).await;
    cluster.witnesses[3] = None;

    cluster.power_cut(|disks| copy_folder(&backup, disks));
    (0..3).for_each(|n| cluster.start_witness(n));
    cluster.append(&entries([2])).await;
    cluster.assert_serves(0, &entries(0..3)).await;
    cluster.start_witness(3);
    eventually("its next", async || cluster.witnessed_by(3).await.filter(|size| *size == 3)).await;
}

#[tokio::test]
async fn a_restored_entry_that_one_witness_cosigned_gives_way_once_the_others_have_gone_on_without_it() {
    let (mut cluster, older) = backed_up().await;
    let registers = [0, 1, 2, 3].map(|n| cluster.path(&format!("witness-{n}/registers")));
    let registers = registers.map(|path| (fs::read(&path).unwrap(), path));
    have_one_witness_cosign(&mut cluster).await;
    for n in 0..3 {
        cluster.until_on_disk(n, &entries([1])[0]).await;
    }
    cluster.witnesses = Default::default();
    registers.into_iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
    let newer = cluster.path("newer");
    cluster.power_cut(|disks| {
        copy_folder(disks, &newer);
        copy_folder(&older, disks);
    });
    (0..3).for_each(|n| cluster.start_witness(n));
    cluster.append(&entries([2])).await;

    cluster.start_witness(3);
    eventually("its return", async || cluster.witnessed_by(3).await).await;
    cluster.power_cut(|disks| copy_folder(&newer, disks));
    cluster.append(&entries([3])).await;
    cluster.assert_serves(0, &entries([0, 2, 3])).await;
}

/// Offers the ledger `entry` as its second, until `keepers` have it. The others that run get no entries, and are then stopped.
async fn leave_with(cluster: &mut Cluster, keepers: &[usize], entry: u32) {
    let others = Vec::from_iter((0..4).filter(|n| !keepers.contains(n) && cluster.witnesses[*n].is_some()));
    cluster.withhold_entries_from(&others).await;
    let (ledger, entries) = (cluster.ledger(), entries([entry]));
    let offer = eventually("no answer", async || ledger.append(&entries).await.ok());
    let are_kept = async {
        for n in keepers {
            eventually("a deposit", async || cluster.kept_by(*n).await.filter(|size| *size == 2)).await;
        }
    };
    tokio::select! { _ = offer => panic!("too few witnesses keep what was acknowledged"), () = are_kept => {} }
    others.iter().for_each(|n| cluster.witnesses[*n] = None);
}

#[tokio::test]
async fn p4_entries_that_reached_only_one_witness_were_never_signed_and_give_way_after_a_restore() {
    let (mut cluster, backup) = backed_up().await;
    leave_with(&mut cluster, &[3], 1).await;
    cluster.is_waiting_for("witnesses").await;
    assert_eq!(cluster.witnessed_by(3).await, Some(1), "a checkpoint was signed that a restore can undo");
    cluster.witnesses[3] = None;

    cluster.power_cut(|disks| copy_folder(&backup, disks));
    (0..3).for_each(|n| cluster.start_witness(n));
    cluster.append(&entries([2])).await;
    // The witness that was away is needed for a quorum now.
    cluster.start_witness(3);
    eventually("its return", async || cluster.witness(3).status().await.ok().filter(|it| it.ready)).await;
    cluster.witnesses[0] = None;
    cluster.append(&entries([3])).await;
    cluster.assert_serves(0, &entries([0, 2, 3])).await;
}

#[tokio::test]
async fn f10_a_refilled_ledger_goes_on_with_three_witnesses_though_one_keeps_entries_that_lost() {
    let (mut cluster, backup) = backed_up().await;
    leave_with(&mut cluster, &[3], 1).await;
    cluster.witnesses[3] = None;
    cluster.power_cut(|disks| copy_folder(&backup, disks));
    (0..3).for_each(|n| cluster.start_witness(n));
    cluster.append(&entries([2])).await;

    cluster.witnesses[0] = None;
    cluster.power_cut(|disks| fs::remove_dir_all(disks).unwrap());
    cluster.start_witness(3);
    cluster.append(&entries([3])).await;
    cluster.assert_serves(0, &entries([0, 2, 3])).await;
}

/// Makes the backup `newer`, whose second entry only the last witness keeps, and restores one from before that entry. The last
/// witness is not running.
async fn restore_the_older_of_two_backups() -> Cluster {
    let (mut cluster, older) = backed_up().await;
    let newer = cluster.path("newer");
    leave_with(&mut cluster, &[3], 1).await;
    cluster.witnesses[3] = None;
    cluster.power_cut(|disks| {
        copy_folder(disks, &newer);
        copy_folder(&older, disks);
    });
    (0..3).for_each(|n| cluster.start_witness(n));
    cluster.set_clock(START + 7_200, 1.0);
    cluster.log(&cluster.ledger(), |log| log.position().time() >= START + 7_200).await;
    cluster
}

/// Leaves one second entry with the first two witnesses, and restores a backup that has another, which the last one keeps. The
/// last two are not running.
async fn restore_two_backups_in_turn() -> Cluster {
    let mut cluster = restore_the_older_of_two_backups().await;
    leave_with(&mut cluster, &[0, 1], 2).await;

    let newer = cluster.path("newer");
    cluster.power_cut(|disks| copy_folder(&newer, disks));
    cluster
}

/// Gives one witness the entries and the vote of another.
fn copy_entries(cluster: &Cluster, from: usize, to: usize) {
    let [from, to] = [from, to].map(|n| cluster.path(&format!("witness-{n}/registers")));
    fs::copy(from, to).unwrap();
}

#[tokio::test]
async fn f10_the_unsigned_end_of_a_backup_gives_way_to_the_entries_that_more_witnesses_keep() {
    let mut cluster = restore_two_backups_in_turn().await;
    (2..4).for_each(|n| cluster.start_witness(n));
    cluster.append(&entries([3])).await;
    cluster.power_cut(|_| {});
    cluster.append(&entries([1])).await;
    for n in 0..3 {
        cluster.assert_serves(n, &entries([0, 2, 3, 1])).await;
    }
    eventually("the last witness", async || cluster.witnessed_by(3).await.filter(|size| *size == 4)).await;
}

#[tokio::test]
async fn f10_the_unsigned_end_of_a_backup_gives_way_to_the_entries_that_were_signed_in_its_place() {
    let mut cluster = restore_the_older_of_two_backups().await;
    cluster.append(&entries([2])).await;
    let newer = cluster.path("newer");
    cluster.power_cut(|disks| copy_folder(&newer, disks));
    cluster.start_witness(3);
    cluster.append(&entries([3])).await;
    for n in 0..3 {
        cluster.assert_serves(n, &entries([0, 2, 3])).await;
    }
    eventually("the last witness", async || cluster.witnessed_by(3).await.filter(|size| *size == 3)).await;
}

/// The third witness keeps the backup's entry too, as if a second ledger with the same key had left it there.
#[tokio::test]
async fn f10_the_ledger_goes_on_by_itself_when_the_witnesses_are_split_two_and_two() {
    let mut cluster = restore_two_backups_in_turn().await;
    copy_entries(&cluster, 3, 2);
    (2..4).for_each(|n| cluster.start_witness(n));
    cluster.append(&entries([3])).await;
    cluster.assert_serves(0, &entries([0, 2, 3])).await;
    for n in 0..4 {
        eventually("every witness", async || cluster.kept_by(n).await.filter(|size| *size == 3)).await;
    }
}

/// The same split, but the entry was signed: the third witness had it, and has gone back to one that lost.
#[tokio::test]
async fn p4_a_split_ends_with_the_entry_that_was_signed_though_no_witness_has_seen_its_checkpoint() {
    let mut cluster = restore_the_older_of_two_backups().await;
    (0..3).for_each(|n| cluster.start_witness_without_checkpoints(n));
    eventually("a signed checkpoint", async || {
        assert!(cluster.ledger().append(&entries([2])).await.is_err());
        let sizes = join_all((0..3).map(|n| cluster.kept_by(n))).await;
        (sizes == [Some(2); 3]).then_some(())
    })
    .await;
    (cluster.replicas, cluster.witnesses) = Default::default();
    copy_entries(&cluster, 3, 2);
    // Of the three that answer, two keep the entry that lost, and so does the ledger's own disk.
    (1..4).for_each(|n| cluster.start_witness(n));
    let newer = cluster.path("newer");
    cluster.power_cut(|disks| copy_folder(&newer, disks));
    cluster.append(&entries([3])).await;
    cluster.assert_serves(0, &entries([0, 2, 3])).await;
}

#[tokio::test]
async fn p4_two_ledgers_with_one_key_race_and_what_either_acknowledges_is_in_one_history() {
    let (cluster, mut twin) = (Cluster::new().started(), Cluster::new());
    for (port, shared) in twin.witness_ports.iter_mut().zip(&cluster.witness_ports) {
        port.address = shared.address.clone();
    }
    (0..3).for_each(|n| twin.start_replica(n));
    let race = async |cluster: &Cluster, first: u32| {
        for number in first..first + 2 {
            cluster.append(&entries([number])).await;
        }
        cluster.log(&cluster.ledger(), |log| log.index_of(&entries([first + 1])[0].id()).is_some()).await.0
    };
    let logs = <[_; 2]>::from(tokio::join!(race(&cluster, 0), race(&twin, 2)));
    drop(twin);
    cluster.append(&entries([4])).await;
    let (last, _) = cluster.log(&cluster.ledger(), |log| log.entries().len() == 5).await;
    assert!(logs.iter().all(|log| last.entries().starts_with(log.entries())));
}

#[tokio::test]
async fn p6_a_replica_whose_copy_of_a_blob_rots_takes_another() {
    let mut cluster = Cluster::new().started();
    let (ledger, mut stored) = (cluster.ledger(), Vec::new());
    for byte in 0..40 {
        let blob = Bytes::from(vec![byte; 1 << 20]);
        let put = async || ledger.put_blob(Visibility::Private, blob.clone()).await.ok();
        stored.push((eventually("a stored blob", put).await, blob));
    }
    let serves_all_from_disk = async |cluster: &Cluster, n| {
        for (name, blob) in &stored {
            let get = async || cluster.replica(n).blob(Visibility::Private, name).await.ok();
            assert!(eventually("an answer", get).await.as_ref() == Some(blob));
        }
    };
    for n in 0..3 {
        serves_all_from_disk(&cluster, n).await;
    }

    cluster.leader().await;
    cluster.power_cut(|disks| {
        let files = fs::read_dir(disks.join("0/private/blobs")).unwrap().map(|file| file.unwrap().path());
        let piece = files.max_by_key(|file| file.metadata().unwrap().len()).unwrap();
        fs::write(&piece, vec![0; piece.metadata().unwrap().len() as usize]).unwrap();
    });
    for n in 0..3 {
        serves_all_from_disk(&cluster, n).await;
    }
    let is_sound = |(name, blob): &(Hash, Bytes)| {
        fs::read(cluster.path(&format!("disks/0/private/blobs/{name}.v1"))).is_ok_and(|file| file == *blob)
    };
    eventually("a new copy", async || stored.iter().all(is_sound).then_some(())).await;

    // Whatever is served once every file is gone comes from memory.
    let file = |n, name| cluster.path(&format!("disks/{n}/private/blobs/{name}.v1"));
    let files: Vec<_> = stored.iter().flat_map(|(name, _)| [0, 1, 2].map(|n| file(n, name))).collect();
    eventually("every copy", async || files.iter().all(|file| file.exists()).then_some(())).await;
    files.iter().for_each(|file| fs::remove_file(file).unwrap());
    for n in 0..3 {
        let replica = cluster.replica(n);
        let answers = join_all(stored.iter().map(|(name, _)| replica.blob(Visibility::Private, name))).await;
        let in_memory: usize = answers.iter().flatten().flatten().map(Bytes::len).sum();
        assert!(in_memory <= 8 << 20, "replica {n} holds {in_memory} bytes of blobs in memory");
    }
}

#[tokio::test]
async fn f10_a_fork_that_is_longer_than_the_witnessed_log_is_not_signed() {
    let mut cluster = Cluster::new().started();
    let mut twin = Cluster::new().started();
    twin.append(&entries(10..19)).await;
    // A disk has each checkpoint before it has any later entry.
    twin.append(&entries([19])).await;
    for n in 0..3 {
        twin.until_on_disk(n, &entries([19])[0]).await;
    }
    twin.replicas = Default::default();
    cluster.append(&entries([0, 1])).await;

    cluster.power_cut(|disks| copy_folder(&twin.path("disks"), disks));
    cluster.is_waiting_for("has cosigned 2 entries that differ from the log's").await;
    assert!(cluster.ledger().append(&entries([2])).await.is_err());
}

#[tokio::test]
async fn f10_no_drain_retirement_or_revocation_is_undone_by_the_loss_of_every_disk() {
    let mut cluster = Cluster::new();
    cluster.is_configured = true;
    let mut cluster = cluster.started();
    let change = |config: &mut configuration::Configuration| {
        (config.drained, config.retired) = ([GroupId(3)].into(), [Hash([1; 32])].into());
        (config.revoked, config.document.last_group) = ([Hash([2; 32])].into(), 7);
    };
    let mut changed =
        eventually("a configuration", async || cluster.ledger().configuration().await.ok()).await;
    change(&mut changed);
    eventually("a change", async || cluster.ledger().edit(change).await.ok()).await;
    cluster.power_cut(|disks| fs::remove_dir_all(disks).unwrap());
    let recovered = eventually("a configuration", async || cluster.ledger().configuration().await.ok()).await;
    changed.version = recovered.version;
    assert_eq!(recovered, changed);
}

#[tokio::test]
async fn a_raft_group_cannot_be_brought_back() {
    let mut cluster = Cluster::new();
    cluster.is_configured = true;
    let cluster = cluster.started();
    let ledger = cluster.ledger();
    let before = eventually("a configuration", async || ledger.configuration().await.ok()).await;
    let (mut edited, raft) =
        (before.clone(), configuration::Group { hosts: vec!["replica:1".into()], ..Default::default() });
    edited.document.groups.insert(GroupId(0), raft);
    let swap = before.swap_for(edited, Hash::default());
    let refusal =
        async || ledger.swap(&swap).await.unwrap_err().to_string().contains("`hosts`").then_some(());
    eventually("a refusal", refusal).await;
    assert_eq!(eventually("a configuration", async || ledger.configuration().await.ok()).await, before);
}
