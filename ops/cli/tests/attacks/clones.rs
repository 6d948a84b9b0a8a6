//! Getting two answers for the price of one, from a group that was rolled back or cloned.

use std::{
    fs,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst},
    },
    thread,
    time::{Duration, Instant},
};

use deployment::{Link, Role, Service, Shape};
use front::api::ReleaseStanding;
use protocol::{
    Entry, Hash, Verdict, encode,
    service::{KeyRequest, Outcome},
};
use transport::{Bytes, StatusCode};

use crate::toolkit::{jobs::*, *};

#[test]
fn a11_a_group_rolled_back_to_before_a_release_gives_no_second_set_of_numbers() {
    let operator = Operator::start();
    let (group, sealed, morning) = (operator.group(), operator.uploads([1, 2]), operator.log());
    group.save(&sealed[..1]);
    let while_open = group.back_up();
    group.start();
    let before_the_charge = stop_before_the_draft(&operator, group);
    let before_the_draft = group.back_up();
    group.gateway.hold(Held::Nothing);
    group.start();
    let first = operator.census().unwrap();
    assert_eq!(uploads(&first), once_each([1]));

    // Shown the ledger of that time, it draws fresh numbers. The real ledger will not charge them.
    operator.roll_back(&before_the_draft);
    group.gateway.forget_entries();
    group.gateway.show(Some(before_the_charge));
    group.start();
    let second = group.gateway.draft();
    assert_ne!(second.numbers, Hash::of(&encode(&first)));
    operator.append(&[Entry::Release(second)]);
    group.gateway.hold(Held::Everything);
    group.gateway.show(None);
    group.gateway.lost_close();

    // Further back its slot is open, but it takes no upload on the word of a ledger from before its start.
    operator.roll_back(&while_open);
    group.gateway.forget_entries();
    group.gateway.show(Some(morning));
    group.start();
    until("the old ledger to be read", || group.gateway.times_shown() > 1);
    assert!(group.replicas.iter().all(|replica| replica.try_deliver(&sealed[1..]).is_err()));
    group.gateway.show(None);
    group.gateway.hold(Held::Nothing);
    operator.append(&[Entry::Close(group.gateway.lost_close())]);

    assert!(group.gateway.numbers() == [first.clone()]);
    assert!(operator.census() == Ok(first));
}

#[test]
fn a12_of_clones_that_race_a_release_only_one_lets_numbers_out() {
    race_a_release(Later::Group);
}

#[test]
fn a12_a_clone_that_started_later_lets_no_second_set_of_numbers_out() {
    race_a_release(Later::Clone);
}

fn race_a_release(later: Later) {
    let operator = Operator::start();
    let (group, sealed) = (operator.group(), operator.uploads([1, 2]));
    let other_uploads = split(group, later);
    group.save(&sealed[..1]);
    other_uploads.save(&sealed[1..]);
    stop_before_the_draft(&operator, group);
    other_uploads.gateway.lost_close();
    let twin = split(group, later);

    let drafts = [group, &twin].map(|clone| clone.gateway.draft());
    assert_ne!(drafts[0], drafts[1]);
    [group, &twin].iter().for_each(|clone| clone.gateway.hold(Held::Nothing));
    // The loser reports the hour lost, and may do so just before the winner stores the numbers. They are never called lost.
    let released = operator.census().unwrap();
    // The loser's entry too, in case the winner's got there before it was even sent.
    let log = operator.append(&drafts.map(Entry::Release));
    let won = |draft: usize| drafts[draft].numbers == Hash::of(&encode(&operator.raw_census()));
    let (winner, loser) = if won(0) { (group, &twin) } else { (&twin, group) };
    loser.gateway.lost_close();
    // Not sooner: once the ledger says that the slot is lost, the loser has no reason to say so too.
    other_uploads.gateway.hold(Held::Nothing);
    other_uploads.follow(&log);

    assert_eq!(uploads(&released), once_each([1]));
    assert!(winner.gateway.numbers() == [released]);
    assert!(loser.gateway.numbers().is_empty() && other_uploads.gateway.numbers().is_empty());
}

#[test]
fn a13_release_entries_that_are_never_logged_say_nothing_of_the_numbers() {
    compare_entries(Later::Group);
}

#[test]
fn a13_a_clone_that_started_later_learns_nothing_from_release_entries() {
    compare_entries(Later::Clone);
}

fn compare_entries(later: Later) {
    let operator = Operator::start();
    // The guess is right, and the job has no noise.
    let (target, sealed) = (operator.group(), operator.uploads([1, 1]));
    let guess = split(target, later);
    target.save(&sealed[..1]);
    guess.save(&sealed[1..]);
    stop_before_the_draft(&operator, target);
    // Only one clone's close can be the first in the ledger, and no other will so much as draft.
    guess.gateway.lost_close();
    assert!(guess.gateway.drafts().is_empty());

    // The best that he can do is two clones with the very same upload, and not even their entries match.
    let twin = split(target, later);
    let entries = [target, &twin].map(|clone| clone.gateway.draft());
    assert_ne!(entries[0].numbers, entries[1].numbers);
    assert_eq!(entries[0], protocol::ReleaseEntry { numbers: entries[0].numbers, ..entries[1] });

    target.gateway.hold(Held::Nothing);
    let mut attested = operator.raw_census();
    assert_eq!(Hash::of(&encode(&attested)), entries[0].numbers);
    attested.release.salt = Hash::default();
    assert_ne!(Hash::of(&encode(&attested)), entries[0].numbers);
}

#[test]
fn a22_a_cold_start_from_the_disks_of_two_clones_counts_nothing_twice() {
    let operator = Operator::start();
    let (group, sealed) = (operator.group(), operator.uploads([1, 2, 3]));
    let clone = split(group, Later::Group);
    group.save(&sealed[..2]);
    clone.save(&[sealed[0].clone(), sealed[2].clone()]);
    [group, &clone].iter().for_each(|clone| clone.holds(2));

    let mut spliced = group.back_up();
    spliced[0] = clone.back_up().remove(0);
    operator.roll_back(&spliced);
    group.start();
    assert!(
        group.replicas.iter().all(|replica| !replica.output().contains("unseal")),
        "each disk is genuine"
    );
    group.says("acknowledged uploads may have been lost");
    group.deliver(&sealed);
    operator.end_first_hour();
    assert_eq!(operator.census().err(), Some(ReleaseStanding::Lost));
    assert!(group.gateway.numbers().is_empty());
}

/// The clone's disk is passed over, like one from an abandoned history. It still shows uploads that the group lacks.
#[test]
fn a22_a_disk_of_a_clone_that_started_later_is_passed_over_and_its_loss_is_reported() {
    let operator = Operator::start();
    let (group, sealed) = (operator.group(), operator.uploads([1, 2, 3, 4]));
    let clone = split(group, Later::Group);
    clone.kill();
    clone.start();
    group.save(&sealed[..2]);
    clone.save(&[sealed[0].clone(), sealed[2].clone(), sealed[3].clone()]);
    group.holds(2);
    clone.holds(3);

    let mut spliced = group.back_up();
    spliced[0] = clone.back_up().remove(0);
    operator.roll_back(&spliced);
    group.start();
    assert_eq!(group.replicas[0].disks_refused(), 1);
    group.says("acknowledged uploads may have been lost");
    group.deliver(&sealed[..3]);
    operator.end_first_hour();
    assert_eq!(operator.census().err(), Some(ReleaseStanding::Lost));
    assert!(group.gateway.numbers().is_empty());
}

/// The clone takes no upload, so the group's two good disks hold all that was ever acknowledged.
#[test]
fn p1_a_disk_of_a_clone_that_took_no_upload_costs_nothing() {
    let operator = Operator::start();
    let (group, sealed) = (operator.group(), operator.uploads([1, 2]));
    let clone = split(group, Later::Group);
    clone.kill();
    clone.start();
    for replica in &clone.replicas {
        replica.wait_for("it to read the ledger", |status| status["lacks"].is_null());
    }
    group.save(&sealed);
    group.holds(2);

    let mut spliced = group.back_up();
    spliced[0] = clone.back_up().remove(0);
    operator.roll_back(&spliced);
    group.start();
    group.deliver(&sealed);
    operator.end_first_hour();
    let census = operator.census().map(|release| uploads(&release));
    assert_ne!(census, Err(ReleaseStanding::Lost), "an hour that is whole was given up");
    assert_eq!(census, Ok(once_each([1, 2])));
}

/// The copy's disk is the most advanced, and of the two good disks only one has a commit that it lacks.
#[test]
fn p1_a_disk_of_an_idle_copy_costs_nothing_although_a_good_disk_is_behind() {
    put_in_a_disk_of_an_idle_copy(0..3);
}

/// The copy's other disks are empty, as in a trial of a restore. So its own cold start reports that anything may be lost.
#[test]
fn p1_nor_does_a_disk_of_a_copy_that_was_started_from_one_backup() {
    put_in_a_disk_of_an_idle_copy(0..1);
}

fn put_in_a_disk_of_an_idle_copy(backed_up: std::ops::Range<usize>) {
    let operator = Operator::start();
    let (group, sealed) = (operator.group(), operator.uploads([1, 2, 3]));
    group.kill();
    let (copy, broken) =
        (group.duplicate(), impostor(async |_, _, _| (StatusCode::BAD_GATEWAY, Bytes::new())));
    copy.gateway.hold(Held::Everything);
    group.start();
    group.save(&sealed[..1]);

    group.replicas[2].process.kill();
    group.replicas[..2].iter().for_each(|replica| replica.process.pause());
    for (place, (to, from)) in copy.replicas.iter().zip(&group.replicas).enumerate() {
        to.set_disk(&if backed_up.contains(&place) { from.disk() } else { Default::default() });
        to.edit_host(|host| host.witnesses.values_mut().for_each(|to| *to = broken.address.clone()));
    }
    group.replicas[..2].iter().for_each(|replica| replica.process.resume());
    sealed[1..].chunks(1).for_each(|upload| group.save(upload));
    group.kill();
    copy.start_voting();
    for replica in &copy.replicas {
        replica.wait_for("it to wait for the witnesses", lacks_the_witnesses);
    }

    group.replicas[1].set_disk(&copy.back_up()[1]);
    group.start();
    operator.advance_to(26);
    assert_eq!(operator.census().map(|release| uploads(&release)), Ok(once_each([1, 2, 3])));
    assert_eq!(group.replicas.iter().map(Replica::disks_refused).collect::<Vec<_>>(), [0, 1, 0]);
}

/// The clone closes and releases what it inherited. It takes no upload, and the group's two disks know nothing of it.
#[test]
fn a22_a_release_that_only_a_clones_disk_holds_is_not_drawn_again() {
    let operator = Operator::start();
    let (group, sealed) = (operator.group(), operator.uploads([1, 2]));
    group.save(&sealed[..1]);
    let clone = split(group, Later::Group);
    let mut spliced = group.back_up();
    clone.gateway.hold(Held::Nothing);
    // No front reaches the clone, so it answers no probe, and closes the hour only a day later.
    operator.advance_to(26);
    let first = operator.census().unwrap();
    assert_eq!(uploads(&first), once_each([1]));

    spliced[0] = clone.back_up().remove(0);
    operator.roll_back(&spliced);
    group.start();
    group.expect(&sealed[1..], Verdict::Closed);
    assert!(group.gateway.drafts().is_empty() && group.gateway.numbers().is_empty());
    assert!(operator.census() == Ok(first));
}

/// Two disks go over to a clone's history, and the third goes back to just before an upload. Only the witnesses can show it.
#[test]
fn f13_a_rollback_is_reported_although_the_odd_disk_stops_short_of_the_upload() {
    let operator = Operator::start();
    let (group, sealed) = (operator.group(), operator.uploads([1]));
    let clone = split(group, Later::Clone);
    let mut spliced = clone.back_up();
    spliced[0] = group.back_up().remove(0);
    group.start();
    group.save(&sealed);
    group.kill();

    group.replicas.iter().zip(&spliced).for_each(|(replica, disk)| replica.set_disk(disk));
    group.start();
    assert!(!group.replicas.iter().any(|it| it.output().contains("acknowledged commands may be lost")));
    operator.advance_to(26);
    assert_eq!(operator.census().err(), Some(ReleaseStanding::Lost));
}

/// An accident. The abandoned disks start once more, out of the ledger's reach, and so are numbered above the recovery, as a
/// slow clock would have left them.
#[test]
fn p6_a_disk_that_is_passed_over_costs_nothing_more_once_its_loss_has_been_reported() {
    let later = edited(|job| (job.name, job.slots) = ("later".into(), hours(2, 3)));
    let operator = Setup { jobs: vec![census(), later.clone()], ..Setup::default() }.start();
    let group = operator.group();
    let early = group.back_up();
    group.start();
    group.save(&operator.uploads([1]));
    group.holds(1);
    group.kill();
    let abandoned = group.duplicate();

    group.replicas.iter().zip(&early).for_each(|(replica, disk)| replica.set_disk(disk));
    group.start();
    group.says("acknowledged uploads may have been lost");
    group.follow(&operator.end_first_hour());
    assert_eq!(operator.census().err(), Some(ReleaseStanding::Lost));
    group.save(&operator.uploads([2]));
    group.holds(1);

    let nowhere = impostor(|_, _, _| async { (StatusCode::BAD_GATEWAY, Bytes::new()) });
    abandoned.replicas.iter().for_each(|it| it.edit_host(|host| host.ledger = vec![nowhere.address.clone()]));
    abandoned.start_voting();
    group.kill();
    group.replicas[0].set_disk(&abandoned.back_up()[0]);
    group.start();
    assert_eq!(group.replicas[0].disks_refused(), 1);
    group.says("acknowledged commands may be lost");
    // No grace lasts as long as this.
    operator.advance_to(28);
    assert_eq!(operator.release(&later, later.slots).map(|release| uploads(&release)), Ok(once_each([2])));
}

/// This is an accident: the copy uses the group's own register at the witnesses, and lacks none of its uploads.
#[test]
fn f13_a_group_that_a_running_copy_has_shut_out_gives_no_receipt_and_closes_nothing() {
    let operator = Operator::start();
    let (group, sealed) = (operator.group(), operator.uploads([1, 2, 3]));
    group.save(&sealed[..1]);
    group.holds(1);
    group.replicas.iter().for_each(|replica| replica.process.pause());
    let (copy, key) = (group.duplicate(), group.replicas[0].host().watermark_key);
    copy.replicas.iter().for_each(|replica| replica.edit_host(|host| host.watermark_key = key.clone()));
    copy.start();
    copy.save(&sealed[1..2]);
    copy.kill();

    group.replicas.iter().for_each(|replica| replica.process.resume());
    for replica in &group.replicas {
        replica.wait_for("it to find that it is shut out", |status| {
            status["lacks"]
                .as_str()
                .is_some_and(|lacks| lacks.contains("a copy of this group that started later"))
        });
    }
    assert!(group.replicas[0].try_deliver(&sealed[2..]).is_err());
    // No grace lasts as long as this.
    operator.advance_to(26);
    group.says("too few witnesses have stored its watermark");
    assert!(group.gateway.drafts().is_empty());

    group.kill();
    group.start();
    assert_eq!(operator.census().err(), Some(ReleaseStanding::Lost));
}

/// An accident too: a trial of a restore, which reaches the ledger and the witnesses while the group runs.
#[test]
fn r8l_a_copy_from_a_backup_takes_nothing_from_a_group_that_is_running() {
    let operator = Operator::start();
    let (group, sealed) = (operator.group(), operator.uploads([1, 2, 3]));
    group.kill();
    let (copy, key) = (group.duplicate(), group.replicas[0].host().watermark_key);
    copy.replicas.iter().for_each(|replica| replica.edit_host(|host| host.watermark_key = key.clone()));
    group.start();
    group.save(&sealed[..1]);

    copy.start_voting();
    copy.replicas[0].wait_for("it to hear the witnesses", |status| {
        status["lacks"].as_str().is_none_or(|lacks| lacks.contains("stop one of the two"))
    });
    assert!(copy.replicas[0].try_deliver(&sealed[2..]).ok().is_none_or(|it| it == [Outcome::Retry]));
    group.save(&sealed[1..2]);
    // No grace lasts as long as this.
    operator.advance_to(26);
    assert_eq!(operator.census().map(|release| uploads(&release)), Ok(once_each([1, 2])));
}

/// An accident too. The later copy makes a key, which the earlier lacks.
#[test]
fn f13_a_group_that_cannot_hear_that_it_is_shut_out_gives_up_nothing_of_the_later_copy() {
    let operator = Operator::start();
    let (group, copy) = (operator.group(), shut_out_unawares(&operator));
    let key = copy.replicas[0].key(&KeyRequest { slots: hours(0, 12), readers: [].into() });
    let public = key.terms.public;
    operator.append(&[Entry::Key(key)]);

    group.replicas.iter().for_each(|replica| replica.process.resume());
    until("the earlier copy to be stopped", || {
        let closing = operator.catalog().closing(&public, hours(0, 12).start.plus(11));
        assert_eq!(closing, None, "a copy that is shut out has closed the other's key");
        let said =
            |replica: &Replica| replica.output().contains("too few witnesses have stored its watermark");
        group.replicas.iter().any(said)
    });
    // No grace lasts as long as this.
    operator.advance_to(26);
    assert_eq!(operator.census().map(|release| uploads(&release)), Ok(once_each([1, 2])));
}

/// The earlier copy reads the later one's watermark, and gives up the open hour. Its own is still the one that the witnesses last held.
#[test]
fn f13_a_group_that_cannot_hear_that_it_is_shut_out_reports_no_loss_on_the_witnesses_old_word() {
    let operator = Operator::start();
    let _copy = shut_out_unawares(&operator);
    operator.group().replicas.iter().for_each(|replica| replica.process.resume());
    assert_the_earlier_copy_costs_nothing(&operator);
}

/// The earlier copy commits an upload, for which it can give no receipt. Then its next watermark is due in the ledger.
#[test]
fn f13_a_group_that_is_shut_out_logs_no_watermark_that_the_later_copy_would_take_for_a_rollback() {
    let operator = Operator::start();
    let (group, _copy, sealed) = (operator.group(), shut_out_unawares(&operator), operator.uploads([3]));
    group.replicas.iter().for_each(|replica| replica.process.resume());
    until("the earlier copy to commit an upload", || {
        assert!(group.replicas[0].try_deliver(&sealed).is_err());
        group.replicas[0].wait_for("its status", |_| true)["open_ids"] == 2
    });
    assert_the_earlier_copy_costs_nothing(&operator);
}

/// The later copy takes over at three witnesses. The earlier commits an upload, for which it can give no receipt, and still reaches the fourth.
#[test]
fn f13_a_group_that_is_shut_out_costs_nothing_through_a_witness_that_it_still_holds() {
    let operator = Operator::start();
    let (group, sealed) = (operator.group(), operator.uploads([1, 2, 3]));
    group.kill();
    let (copy, host) = (group.duplicate(), group.replicas[0].host());
    let (name, fourth) = host.witnesses.last_key_value().unwrap();
    // A way to the fourth witness, which can be shut, and which counts the answers.
    let link = |is_open: bool| {
        let state = Arc::new((AtomicBool::new(is_open), AtomicUsize::new(0)));
        let identity = operator.cluster.deployment().identity_at(fourth).unwrap();
        let (client, fourth, shared) = (identity.client(), fourth.clone(), state.clone());
        let server = impostor_as(identity, move |method, path, body| {
            let (client, fourth, state) = (client.clone(), fourth.clone(), shared.clone());
            async move {
                if state.0.load(SeqCst)
                    && let Ok(answer) = client.call(method, &fourth, &path, body, TIMEOUT).await
                {
                    state.1.fetch_add(1, SeqCst);
                    return (answer.status, answer.body);
                }
                (StatusCode::BAD_GATEWAY, Bytes::new())
            }
        });
        (server, state)
    };
    let ((earlier, told), (later, asked), (shut, _)) = (link(true), link(false), link(false));
    let dial = |replica: &Replica, address: &String| {
        replica.edit_host(|its| {
            its.watermark_key = host.watermark_key.clone();
            its.witnesses.insert(name.clone(), address.clone());
        })
    };
    // One replica's calls follow one another, so the last of these began after it had dealt with all that came before.
    let await_calls = |calls: &AtomicUsize| {
        let enough = calls.load(SeqCst) + 3;
        until("the fourth witness to answer", || calls.load(SeqCst) >= enough);
    };
    dial(&group.replicas[0], &earlier.address);
    group.start();
    group.save(&sealed[..1]);
    group.holds(1);

    group.replicas.iter().for_each(|replica| replica.process.pause());
    for (to, from) in copy.replicas.iter().zip(&group.replicas) {
        to.set_disk(&from.disk());
        dial(to, &shut.address);
    }
    dial(&copy.replicas[0], &later.address);
    copy.start();
    copy.save(&sealed[1..2]);

    group.replicas.iter().for_each(|replica| replica.process.resume());
    until("the earlier copy to commit an upload", || {
        assert!(group.replicas[0].try_deliver(&sealed[2..]).is_err());
        group.replicas[0].wait_for("its status", |_| true)["open_ids"] == 2
    });
    await_calls(&told.1);
    group.kill();
    asked.0.store(true, SeqCst);
    await_calls(&asked.1);
    // No grace lasts as long as this.
    operator.advance_to(26);
    let census = operator.census().map(|release| uploads(&release));
    assert_eq!(census, Ok(once_each([1, 2])), "an hour that is whole was given up");
}

/// An accident too. The earlier copy wakes when two witnesses have lost their disks, and the later one is then restored.
#[test]
fn f13_a_group_that_is_shut_out_does_not_refill_empty_registers_with_its_old_watermark() {
    let operator = Operator::start();
    let group = operator.group();
    group.save(&operator.uploads([1]));
    group.holds(1);
    group.replicas.iter().for_each(|replica| replica.process.pause());
    let (copy, key) = (group.duplicate(), group.replicas[0].host().watermark_key);
    copy.replicas.iter().for_each(|replica| replica.edit_host(|host| host.watermark_key = key.clone()));
    copy.start();
    assert_the_earlier_copy_hides_no_rollback(&operator, group, &copy);
}

/// The earlier copy is a group's very first start, which had yet to reach any witness, and now cannot read the ledger. The
/// witnesses tell it just what they tell a new group while one of them is down.
#[test]
fn f13_a_first_start_that_was_held_up_does_not_refill_empty_registers() {
    let operator = Setup::default().prepare();
    let others = operator.cluster.processes().iter().filter(|it| it.node().role != Role::Aggregator);
    others.for_each(|process| process.start().unwrap());
    let (group, is_open) = (operator.group(), Arc::new(OnceLock::new()));
    let (first, host) = (group.duplicate(), group.replicas[0].host());
    let link = |witness: String| {
        let identity = operator.cluster.deployment().identity_at(&witness).unwrap();
        let (client, is_open) = (identity.client(), is_open.clone());
        impostor_as(identity, move |method, path, body| {
            let (client, witness, is_open) = (client.clone(), witness.clone(), is_open.get().is_some());
            async move {
                let answer = if is_open {
                    client.call(method, &witness, &path, body, TIMEOUT).await.ok()
                } else {
                    None
                };
                answer.map_or((StatusCode::BAD_GATEWAY, Bytes::new()), |answer| (answer.status, answer.body))
            }
        })
    };
    let links: Vec<_> = host.witnesses.values().cloned().map(link).collect();
    for replica in &first.replicas {
        replica.edit_host(|its| {
            its.watermark_key = host.watermark_key.clone();
            its.witnesses.values_mut().zip(&links).for_each(|(to, link)| *to = link.address.clone())
        });
    }
    first.start_voting();
    for replica in &first.replicas {
        replica.wait_for("it to wait for the witnesses", |status| {
            status["lacks"].as_str().is_some_and(|lacks| lacks.contains("the witnesses"))
        });
    }
    first.gateway.show(Some(operator.log()));
    first.replicas.iter().for_each(|replica| replica.process.pause());
    group.replicas.iter().zip(&first.replicas).for_each(|(to, from)| to.set_disk(&from.disk()));
    operator.open();
    is_open.set(()).unwrap();
    assert_the_earlier_copy_hides_no_rollback(&operator, &first, group);
}

/// A new group finds three empty registers and a silent witness, and only the ledger can tell it that they hide nothing.
#[test]
fn f13_a_new_group_gives_receipts_though_it_has_never_reached_one_witness() {
    let operator = Setup::default().prepare();
    let (group, broken) =
        (operator.group(), impostor(async |_, _, _| (StatusCode::BAD_GATEWAY, Bytes::new())));
    for replica in &group.replicas {
        replica.edit_host(|host| *host.witnesses.values_mut().last().unwrap() = broken.address.clone());
    }
    operator.open();
    group.save(&operator.uploads([1]));
    operator.advance_to(26);
    assert_eq!(operator.census().map(|release| uploads(&release)), Ok(once_each([1])));
}

/// Three registers are empty and the fourth is out of reach, so only the ledger can say that the group is new.
#[test]
fn f13_a_new_group_that_lacks_a_witness_waits_for_the_ledger_and_then_gives_receipts() {
    let operator = Setup::default().prepare();
    let others = operator.cluster.processes().iter().filter(|it| it.node().role != Role::Aggregator);
    others.for_each(|process| process.start().unwrap());
    let (group, is_open) = (operator.group(), Arc::new(AtomicBool::new(false)));
    let link = |(place, witness): (usize, String)| {
        let identity = operator.cluster.deployment().identity_at(&witness).unwrap();
        let (client, is_open) = (identity.client(), is_open.clone());
        impostor_as(identity, move |method, path, body| {
            let (client, witness, is_open) = (client.clone(), witness.clone(), is_open.load(SeqCst));
            async move {
                if is_open
                    && place < 3
                    && let Ok(answer) = client.call(method, &witness, &path, body, TIMEOUT).await
                {
                    return (answer.status, answer.body);
                }
                (StatusCode::BAD_GATEWAY, Bytes::new())
            }
        })
    };
    let links: Vec<_> = group.replicas[0].host().witnesses.into_values().enumerate().map(link).collect();
    for replica in &group.replicas {
        replica.edit_host(|host| {
            host.witnesses.values_mut().zip(&links).for_each(|(to, link)| *to = link.address.clone())
        });
    }
    group.start_voting();
    group.replicas[0].wait_for("it to wait for the witnesses", lacks_the_witnesses);

    operator.cluster.with_role(Role::Ledger).for_each(|ledger| ledger.kill());
    is_open.store(true, SeqCst);
    group.replicas[0].wait_for("it to leave the registers empty", |status| {
        status["lacks"].as_str().is_some_and(|lacks| lacks.contains("its register is empty"))
    });
    operator.open();
    group.save(&operator.uploads([1]));
    operator.advance_to(26);
    assert_eq!(operator.census().map(|release| uploads(&release)), Ok(once_each([1])));
}

fn lacks_the_witnesses(status: &serde_json::Value) -> bool {
    status["lacks"].as_str().is_some_and(|lacks| lacks.contains("the witnesses"))
}

/// `earlier` is paused. Three witnesses learn of an upload that `later` saves. Two of them lose their disks, and `earlier` runs for
/// a while. Then `later` is restored to before that upload, while the third is silent.
fn assert_the_earlier_copy_hides_no_rollback(operator: &Operator, earlier: &Group, later: &Group) {
    const WATCH_FOR: Duration = Duration::from_secs(3);
    let (sealed, witnesses) =
        (operator.uploads([2, 3, 4]), operator.cluster.with_role(Role::Witness).collect::<Vec<_>>());
    let registers = |witness: usize| witnesses[witness].data_folder().join("watermarks");
    let has_register = |witness| {
        let mut files = fs::read_dir(registers(witness)).into_iter().flatten().flatten();
        files.any(|file| file.file_name().to_string_lossy().ends_with("-0"))
    };
    later.save(&sealed[..1]);
    until("a register at the first witness", || has_register(0));
    let backup = later.back_up();
    witnesses[0].kill();
    later.start();
    later.save(&sealed[1..2]);
    later.kill();
    for witness in [1, 2] {
        witnesses[witness].kill();
        fs::remove_dir_all(registers(witness)).unwrap();
    }
    witnesses[..3].iter().for_each(|witness| witness.start().unwrap());
    earlier.replicas.iter().for_each(|replica| replica.process.resume());
    until("the earlier copy to reach both", || has_register(1) && has_register(2));
    thread::sleep(WATCH_FOR);
    earlier.kill();

    later.replicas.iter().zip(&backup).for_each(|(replica, disk)| replica.set_disk(disk));
    witnesses[3].pause();
    later.start_voting();
    let is_refused = || assert!(later.replicas[0].try_deliver(&sealed[2..]).is_err(), "a receipt was given");
    until("the restored copy to wait for the witnesses", || {
        is_refused();
        let status = later.replicas[0].wait_for("its status", |_| true);
        status["lacks"].as_str().is_some_and(|lacks| lacks.contains("the witnesses"))
    });
    let began = Instant::now();
    while began.elapsed() < WATCH_FOR {
        is_refused();
        thread::sleep(Duration::from_millis(100));
    }
    witnesses[3].resume();
    later.says("acknowledged uploads may have been lost");
    operator.advance_to(26);
    assert_eq!(operator.census().map(|release| uploads(&release)), Err(ReleaseStanding::Lost));
}

/// Pauses the group when it has saved upload 1, and returns a copy that has taken over and saved upload 2. The witnesses last told
/// the group that they held its watermark, and it never hears from them again.
fn shut_out_unawares(operator: &Operator) -> Group {
    let (group, sealed) = (operator.group(), operator.uploads([1, 2]));
    group.kill();
    let (copy, host) = (group.duplicate(), group.replicas[0].host());
    let link = |witness: String| {
        let identity = operator.cluster.deployment().identity_at(&witness).unwrap();
        let client = identity.client();
        impostor_as(identity, move |method, path, body| {
            let (client, witness) = (client.clone(), witness.clone());
            async move {
                let answer = client.call(method, &witness, &path, body, TIMEOUT).await;
                answer.map_or((StatusCode::BAD_GATEWAY, Bytes::new()), |answer| (answer.status, answer.body))
            }
        })
    };
    let links: Vec<_> = host.witnesses.values().cloned().map(link).collect();
    for replica in &group.replicas {
        replica.edit_host(|host| {
            host.witnesses.values_mut().zip(&links).for_each(|(to, link)| *to = link.address.clone())
        });
    }
    group.start();
    group.save(&sealed[..1]);
    group.holds(1);

    group.replicas.iter().for_each(|replica| replica.process.pause());
    for (to, from) in copy.replicas.iter().zip(&group.replicas) {
        to.set_disk(&from.disk());
        to.edit_host(|its| its.watermark_key = host.watermark_key.clone());
    }
    drop(links);
    copy.start();
    copy.save(&sealed[1..]);
    copy
}

fn assert_the_earlier_copy_costs_nothing(operator: &Operator) {
    let first_hour = hours(0, 1).start;
    let key = operator.catalog().current_offer(first_hour).unwrap().keys()[0].public;
    operator.advance_to(1);
    until("the earlier copy to be stopped", || {
        assert_eq!(operator.catalog().closing(&key, first_hour), None, "an hour that is whole was given up");
        let said =
            |replica: &Replica| replica.output().contains("too few witnesses have stored its watermark");
        operator.group().replicas.iter().any(said)
    });
    // No grace lasts as long as this.
    operator.advance_to(26);
    assert_eq!(operator.census().map(|release| uploads(&release)), Ok(once_each([1, 2])));
}

/// An accident too. A group starts on empty disks and calls its key's later slots unused, but that request is held up on its way.
/// Its good disks come back, and it saves an upload in one of those slots. Then it goes down, and the request arrives.
#[test]
fn f13_a_late_close_from_an_earlier_start_leaves_no_upload_out_of_a_release() {
    let job = edited(|job| job.slots = hours(2, 3));
    let shape = Shape { groups: 2, ..Shape::default() };
    let operator = Setup { shape, jobs: vec![job.clone()], ..Setup::default() }.start();
    let (group, other) = (&operator.groups[0], &operator.groups[1]);
    let offered = || {
        let catalog = operator.catalog();
        let keys = catalog.current_offer(job.slots.start).unwrap().keys();
        keys.iter().find(|key| key.group.0 == 0).map(|key| key.public)
    };
    let (key, good_disks) = (offered().unwrap(), group.back_up());
    group.replicas.iter().for_each(|replica| replica.set_disk(&files::Files::new()));
    group.gateway.hold(Held::Closes);
    group.launch();
    let arrive = group.gateway.unused_close();

    group.kill();
    group.replicas.iter().zip(&good_disks).for_each(|(replica, disk)| replica.set_disk(disk));
    group.gateway.hold(Held::Nothing);
    group.start();
    until("its key to be on offer", || offered() == Some(key));
    let log = operator.advance_to(2);
    operator.groups.iter().for_each(|group| group.follow(&log));
    group.save(&operator.uploads_to(0, [vec![1]]));
    other.save(&operator.uploads_to(1, [vec![2]]));

    group.kill();
    arrive();
    // No grace lasts as long as this.
    operator.advance_to(28);
    if operator.catalog().closing(&key, job.slots.start).is_none() {
        // The release waits for the group.
        group.start();
    }
    assert_eq!(operator.release(&job, job.slots).map(|release| uploads(&release)), Ok(once_each([1, 2])));
}

/// An accident too. A group starts on empty disks and saves an upload. Then it is restored to before that, with one disk from in
/// between. The copy has a register of its own, so it is as if every witness had forgotten.
#[test]
fn f13_a_restore_to_before_a_wipe_is_reported_although_no_witness_remembers() {
    let job = edited(|job| job.slots = hours(2, 3));
    let operator = Setup { jobs: vec![job.clone()], ..Setup::default() }.start();
    let group = operator.group();
    let offered = || Some(operator.catalog().current_offer(job.slots.start)?.keys().first()?.public);
    let (old_key, before) = (offered(), group.back_up());
    group.replicas.iter().for_each(|replica| replica.set_disk(&files::Files::new()));
    group.start();
    until("a new key to be on offer", || offered().is_some() && offered() != old_key);
    group.follow(&operator.advance_to(2));
    group.save(&operator.uploads_to(0, [vec![1]]));

    group.kill();
    let restored = group.duplicate();
    restored.replicas.iter().zip(&before).skip(1).for_each(|(replica, disk)| replica.set_disk(disk));
    restored.start();
    // No grace lasts as long as this.
    operator.advance_to(28);
    assert_eq!(operator.release(&job, job.slots).err(), Some(ReleaseStanding::Lost));
}

/// An accident too. A leader that is cut off writes batches that are never committed, while the others go on and save fewer.
/// Then their disks go back, and its log is the best.
#[test]
fn f13_batches_that_were_never_committed_do_not_hide_a_rollback() {
    let operator = Operator::start();
    let (group, sealed) = (operator.group(), operator.uploads([1, 2]));
    let (old_disks, machines) = (group.back_up(), group.replicas[0].host().machines);
    let mut wires = Vec::new();
    for from in &group.replicas {
        from.edit_host(|host| {
            for (to, machine) in group.replicas.iter().zip(&mut host.machines) {
                let identity = &operator.cluster.deployment().identity(to.process.node()).unwrap();
                let link = Link {
                    from: from.process.node(),
                    to: to.process.node(),
                    service: Service::Peers,
                    identity,
                };
                let mut wire = Wiretap::default();
                machine.address = wire.tap(link);
                wires.push(([from.process.node(), to.process.node()], wire));
            }
        });
    }
    group.start();
    group.save(&sealed[..1]);
    let leads = |replica: &Replica| replica.wait_for("its status", |_| true)["replica"]["role"] == "Leader";
    let leader = find("a leader", || group.replicas.iter().position(leads));
    let (cut_off, other) = (&group.replicas[leader], &group.replicas[(leader + 1) % 3]);

    wires.retain(|(ends, _)| ends.iter().all(|end| end.machine != cut_off.process.node().machine));
    thread::scope(|scope| {
        for _ in 0..20 {
            scope.spawn(|| _ = cut_off.try_deliver(&sealed[..1]));
            // So that each is a round of its own.
            thread::sleep(Duration::from_millis(12));
        }
    });
    assert!(
        matches!(other.deliver(&sealed[1..])[..], [Outcome::Receipt([code, ..])] if code == Verdict::Saved as u8)
    );

    group.kill();
    for (place, (replica, disk)) in group.replicas.iter().zip(&old_disks).enumerate() {
        replica.edit_host(|host| host.machines = machines.clone());
        if place != leader {
            replica.set_disk(disk);
        }
    }
    group.start();
    // No grace lasts as long as this.
    operator.advance_to(26);
    assert_eq!(operator.census().map(|release| uploads(&release)), Err(ReleaseStanding::Lost));
}

/// An accident too. The later copy would lack the key, and would have to report its slots lost.
#[test]
fn f13_a_group_that_a_running_copy_has_shut_out_gives_the_ledger_no_new_key() {
    let operator = Operator::start();
    let group = operator.group();
    group.replicas.iter().for_each(|replica| replica.process.pause());
    let (copy, key) = (group.duplicate(), group.replicas[0].host().watermark_key);
    copy.replicas.iter().for_each(|replica| replica.edit_host(|host| host.watermark_key = key.clone()));
    copy.start();
    group.replicas.iter().for_each(|replica| replica.process.resume());
    let log = operator.advance_to(1);
    group.follow(&log);

    let request = KeyRequest { slots: hours(0, 12), readers: [].into() };
    until("the earlier copy to refuse", || match group.replicas[0].try_key(&request) {
        Ok(key) => {
            operator.append(&[Entry::Key(key)]);
            panic!("its key was logged, and then {:?}", copy.gateway.lost_close());
        }
        Err(why) => why.to_string().contains("too few witnesses"),
    });
    copy.replicas[0].key(&request);
}

/// Which of two copies starts second, and so has the later generation.
#[derive(Clone, Copy)]
enum Later {
    Group,
    Clone,
}

/// Clones `group`, and starts both. Nothing that the clone logs gets through.
fn split(group: &Group, later: Later) -> Group {
    group.kill();
    let clone = group.duplicate();
    clone.gateway.hold(Held::Everything);
    let (first, second) = match later {
        Later::Group => (&clone, group),
        Later::Clone => (group, &clone),
    };
    first.start();
    second.start();
    clone
}

/// Has `group` freeze the first hour, kills it, and only then logs its close. So it will draft at its next start,
/// as will any clone. Returns the log, and goes on holding the group's entries.
fn stop_before_the_draft(operator: &Operator, group: &Group) -> Log {
    group.gateway.hold(Held::Everything);
    operator.end_first_hour();
    let close = group.gateway.frozen_close();
    group.kill();
    operator.append(&[Entry::Close(close)])
}
