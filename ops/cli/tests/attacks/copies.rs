//! Accidents with copies of the nodes' disks. A release is whole or reported lost, and never short.

use results::ReleaseStanding;

use crate::{
    clones::{Later, split},
    toolkit::{jobs::*, *},
};

#[test]
fn a22_a_start_from_the_disks_of_two_clones_counts_all_that_either_saved_and_nothing_twice() {
    splice_two_clones(Later::Group);
}

#[test]
fn a22_so_does_one_with_a_disk_of_a_clone_that_started_later() {
    splice_two_clones(Later::Clone);
}

fn splice_two_clones(later: Later) {
    let operator = Operator::start();
    let (group, sealed) = (operator.group(), operator.uploads([1, 2, 3]));
    let clone = split(group, later);
    group.save(&sealed[..2]);
    clone.save(&[sealed[0].clone(), sealed[2].clone()]);
    [group, &clone].iter().for_each(|clone| clone.holds(2));

    // Any two disks of a triple hold all its batches. So the clone's are put together on one, as its repair would in time.
    let mut spliced = group.back_up();
    spliced[0] = files::Files::new();
    for (path, bytes) in clone.back_up().into_iter().flatten() {
        let kept = spliced[0].entry(path.clone()).or_insert(bytes.clone());
        if files::has_batches(&path) && files::batches_in(&bytes).len() > files::batches_in(kept).len() {
            *kept = bytes;
        }
    }
    operator.roll_back(&spliced);
    group.start();
    operator.end_first_hour();
    assert_eq!(operator.census().map(|release| uploads(&release)), Ok(once_each([1, 2, 3])));
}

#[test]
fn p1_a_disk_of_an_idle_copy_costs_nothing_although_a_good_disk_is_behind() {
    put_in_a_disk_of_an_idle_copy(3);
}

/// The copy's other disks are empty, as in a trial of a restore.
#[test]
fn p1_nor_does_a_disk_of_a_copy_that_was_started_from_one_backup() {
    put_in_a_disk_of_an_idle_copy(1);
}

fn put_in_a_disk_of_an_idle_copy(backed_up: usize) {
    let operator = Operator::start();
    let (group, sealed) = (operator.group(), operator.uploads([1, 2, 3]));
    group.save(&sealed[..1]);
    group.holds(1);
    group.kill();
    let copy = group.duplicate();
    copy.gateway.hold(Held::Everything);
    copy.replicas[backed_up..].iter().for_each(|replica| replica.set_disk(&files::Files::new()));
    hide_keepers(&copy, 4);
    group.start();
    group.replicas[2].process.kill();
    sealed[1..].chunks(1).for_each(|upload| group.save(upload));
    group.kill();
    copy.launch();
    copy.follow(&operator.log());

    group.replicas[1].set_disk(&copy.back_up()[1]);
    group.start();
    operator.end_first_hour();
    assert_eq!(operator.census().map(|release| uploads(&release)), Ok(once_each([1, 2, 3])));
}

/// The clone closes and releases what it inherited. The other two disks know nothing of it.
#[test]
fn a22_a_release_that_only_a_clones_disk_holds_is_not_drawn_again() {
    let operator = Operator::start();
    let (group, sealed) = (operator.group(), operator.uploads([1, 2]));
    group.save(&sealed[..1]);
    let (mut spliced, clone) = (group.back_up(), group.duplicate());
    clone.start();
    // No front reaches the clone, so it answers no probe, and the hour is finished only a day later.
    operator.advance_to(26);
    let first = operator.census().unwrap();
    assert_eq!(uploads(&first), once_each([1]));
    let kept = |replica: &Replica| {
        Vec::from_iter(replica.disk().into_keys().filter(|it| files::label(it).is_some()))
    };
    until("its stores to agree", || clone.replicas.iter().all(|it| kept(it) == kept(&clone.replicas[0])));

    spliced[0] = clone.back_up().remove(0);
    operator.roll_back(&spliced);
    group.start();
    group.expect(&sealed[..1], protocol::Verdict::Saved);
    group.expect(&sealed[1..], protocol::Verdict::Refused);
    assert!(group.gateway.drafts().is_empty() && group.gateway.numbers().iter().all(|it| *it == first));
    assert!(operator.census() == Ok(first));
}

/// Only the keepers can show it.
#[test]
fn f13_a_rollback_of_every_disk_to_just_before_an_upload_is_reported() {
    let operator = Operator::start();
    let (group, sealed) = (operator.group(), operator.uploads([1, 2]));
    group.save(&sealed[..1]);
    let before = group.back_up();
    group.start();
    group.save(&sealed[1..]);
    operator.roll_back(&before);
    group.start();
    operator.end_first_hour();
    assert_eq!(operator.census().err(), Some(ReleaseStanding::Lost));
}

#[test]
fn f13_what_a_running_copy_saved_and_took_away_is_reported_lost_and_costs_no_later_hour() {
    let later = edited(|job| (job.name, job.slots) = ("later".into(), hours(2, 3)));
    let operator = Setup { jobs: vec![census(), later.clone()], ..Setup::default() }.start();
    let (group, sealed) = (operator.group(), operator.uploads([1, 2, 3]));
    group.save(&sealed[..1]);
    group.replicas.iter().for_each(|replica| replica.process.pause());
    let copy = group.duplicate();
    copy.start();
    copy.save(&sealed[1..2]);
    let abandoned = copy.back_up();
    group.replicas.iter().for_each(|replica| replica.process.resume());
    group.save(&sealed[2..]);
    operator.end_first_hour();
    assert_eq!(operator.census().err(), Some(ReleaseStanding::Lost));

    // One of the copy's disks turns up afterwards.
    group.save(&operator.uploads([4]));
    group.kill();
    group.replicas[0].set_disk(&abandoned[0]);
    group.start();
    operator.advance_to(4);
    assert_eq!(operator.release(&later, later.slots).map(|release| uploads(&release)), Ok(once_each([4])));
    assert_eq!(operator.census().err(), Some(ReleaseStanding::Lost));
}

/// The nodes were moved, and their old machines wake up. Those reach the ledger, and lack all that was stored since.
#[test]
fn f13_an_earlier_copy_that_reaches_no_keeper_gives_no_receipt_and_gives_up_nothing_of_the_later_one() {
    let operator = Setup { jobs: vec![dense()], ..Setup::default() }.start();
    let (group, sealed) = (operator.group(), operator.uploads([1, 2, 3]));
    group.save(&sealed[..1]);
    group.kill();
    let earlier = group.duplicate();
    hide_keepers(&earlier, 4);
    earlier.gateway.reach(&[]);
    group.start();
    group.save(&sealed[1..2]);

    earlier.launch();
    earlier.follow(&operator.append(&[protocol::Entry::Nonce(protocol::Hash::of(b"news"))]));
    assert!(earlier.replicas.iter().all(|replica| replica.try_deliver(&sealed[2..]).is_err()));
    // As a large count would, this takes longer than the earlier copy needs to find that it lacks a batch.
    group.gateway.hold(Held::Closes);
    operator.end_first_hour();
    let (key, slot) = (operator.key().terms.public, hours(0, 1).start);
    earlier.replicas[0]
        .wait_for("it to know what it is", |it| it["problems"].to_string().contains("another copy"));
    for replica in &group.replicas {
        replica.wait_for("its close to have been held for a silence", |it| {
            assert_eq!(operator.catalog().closing(&key, slot), None, "an hour that is whole was given up");
            it["problems"].to_string().contains("cannot count")
        });
    }
    group.gateway.hold(Held::Nothing);
    operator.advance_to(3);
    assert_eq!(
        operator.release(&dense(), dense().slots).map(|release| uploads(&release)),
        Ok(once_each([1, 2]))
    );
}

#[test]
fn f13_new_nodes_give_receipts_though_they_have_never_reached_one_keeper() {
    let operator = Setup::default().prepare();
    hide_keepers(operator.group(), 1);
    operator.open_without(1);
    operator.group().save(&operator.uploads([1]));
    operator.end_first_hour();
    assert_eq!(operator.census().map(|release| uploads(&release)), Ok(once_each([1])));
}

/// From its next start, `group` cannot reach so many of the keepers.
fn hide_keepers(group: &Group, count: usize) {
    for replica in &group.replicas {
        // A node leaves this port of its machine unused.
        let nowhere = replica.address(deployment::Service::Peers);
        replica
            .edit_host(|host| host.witnesses.values_mut().take(count).for_each(|to| to.clone_from(&nowhere)));
    }
}
