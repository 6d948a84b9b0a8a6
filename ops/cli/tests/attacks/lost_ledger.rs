//! The ledger loses its disks. The group that made the release loses nothing, so neither do engineers.

use std::fs;

use deployment::{Process, Role, Shape};
use front::api::{self};
use ledger_client::Visibility;
use protocol::{Entry, Hash, ReleaseEntry};
use results::ReleaseStanding;

use crate::toolkit::{jobs::*, *};

#[test]
fn f10_a_release_that_no_front_had_copied_outlives_the_ledger_s_disks() {
    lose_the_only_copy(&Operator::start());
}

pub fn lose_the_only_copy(operator: &Operator) {
    operator.group().save(&operator.uploads(0..10));
    release_while_away(operator, operator.cluster.with_role(Role::Front).next().unwrap());
    // Whatever is not meant to be kept has been deleted by the time that a later upload is.
    operator.group().drops_its_drafts();
    operator.group().save(&operator.uploads([10]));
    operator.advance_to(28);
    operator.group().holds(0);

    wipe_the_ledger(operator);
    operator.cluster.with_role(Role::Front).for_each(|front| front.start().unwrap());
    assert_eq!(operator.census().map(|release| uploads(&release)), Ok(once_each(0..10)));
}

#[test]
fn f10_a_release_that_was_served_is_not_called_lost_and_then_served_again() {
    let operator = Setup { shape: Shape { fronts: 2, ..Shape::default() }, ..Setup::default() }.start();
    let [first, second] = operator.cluster.with_role(Role::Front).collect::<Vec<_>>()[..] else { panic!() };
    operator.group().save(&operator.uploads(0..10));
    release_while_away(&operator, first);
    let mut answers = vec![operator.census().map(|release| uploads(&release).len())];

    second.kill();
    wipe_the_ledger(&operator);
    first.start().unwrap();
    // It may say "not yet" for as long as it likes.
    let (api, job) = (operator.cluster.deployment().api(api::Role::Reader).unwrap(), census());
    let is_called_lost = (0..200).any(|_| {
        std::thread::sleep(std::time::Duration::from_millis(100));
        wait(api.raw_release(id(&job), job.slots)).is_err_and(|error| error.code() == Some("lost"))
    });
    answers.extend(is_called_lost.then_some(Err(ReleaseStanding::Lost)));

    second.start().unwrap();
    answers.push(Ok(find("the release", || operator.census().ok()).rows.len()));
    assert!(
        answers.iter().all(|answer| *answer == Ok(10)),
        "one release had these final answers: {answers:?}"
    );
}

/// The operator logs a charge of his own, for numbers that are empty.
#[test]
fn a_group_gives_back_no_release_that_it_never_kept() {
    let operator = Operator::start();
    let (gateway, numbers) = (&operator.group().gateway, Hash::of(b""));
    operator.group().save(&operator.uploads([1]));
    gateway.hold(Held::Releases);
    operator.end_first_hour();
    let own = ReleaseEntry { numbers, ..gateway.draft() };
    operator.append(&[Entry::Release(own)]);
    let ledger = operator.cluster.deployment().ledger().unwrap();
    until("the charge", || wait(ledger.unstored_releases()).is_ok_and(|it| it == [numbers]));

    gateway.lost_close();
    assert!(gateway.numbers().is_empty());
}

/// The group loses its disks as well, and the only front with a copy is down.
#[test]
fn f10_a_release_that_was_served_is_not_called_lost_after_its_group_is_wiped_too() {
    let operator = Setup { shape: Shape { fronts: 2, ..Shape::default() }, ..Setup::default() }.start();
    let [first, second] = operator.cluster.with_role(Role::Front).collect::<Vec<_>>()[..] else { panic!() };
    operator.group().save(&operator.uploads(0..10));
    release_while_away(&operator, first);
    assert!(operator.census().is_ok());

    second.kill();
    operator.roll_back(&[(); 3].map(|()| files::Files::new()));
    operator.group().start();
    wipe_the_ledger(&operator);
    let (key, slot) = (operator.key().terms.public, hours(0, 1).start);
    until("the loss", || operator.catalog().closing(&key, slot) == Some(protocol::Closing::Lost));
    let size_with_the_loss = operator.log().checkpoint.size;
    first.start().unwrap();
    let (api, job) = (operator.cluster.deployment().api(api::Role::Reader).unwrap(), census());
    // It may say "not yet" for as long as it likes.
    let answer = || {
        let code = wait(api.raw_release(id(&job), job.slots)).err()?.code()?.to_owned();
        assert_ne!(code, "lost", "a release that was served is called lost");
        Some(code)
    };
    // Once it has read the whole log it knows all that it ever will.
    until("the front to read that the hour is lost", || {
        answer();
        let status = wait(operator.cluster.status(first));
        status.is_ok_and(|status| status.log_size >= Some(size_with_the_loss))
    });
    until("the ledger to say that it lacks the numbers", || answer().as_deref() == Some("pending"));

    second.start().unwrap();
    assert_eq!(operator.census().map(|release| uploads(&release)), Ok(once_each(0..10)));
}

/// No call of that front's fails, so it cannot tell that the ledger was ever away.
#[test]
fn f10_a_front_that_was_frozen_while_the_ledger_lost_its_disks_gives_its_copies_back() {
    let operator = Setup { shape: Shape { fronts: 2, ..Shape::default() }, ..Setup::default() }.start();
    let [first, second] = operator.cluster.with_role(Role::Front).collect::<Vec<_>>()[..] else { panic!() };
    let ledger = operator.cluster.deployment().ledger().unwrap();
    operator.group().save(&operator.uploads(0..10));
    release_while_away(&operator, first);
    assert!(operator.census().is_ok());

    second.pause();
    operator.group().kill();
    wipe_the_ledger(&operator);
    let numbers = operator.group().gateway.draft().numbers;
    until("the ledger to miss them", || wait(ledger.unstored_releases()).is_ok_and(|it| it == [numbers]));
    operator.cluster.with_role(Role::Ledger).for_each(|it| {
        until("it to serve", || wait(operator.cluster.status(it)).is_ok_and(|it| it.log_size.is_some()))
    });
    second.resume();
    until("the numbers", || wait(ledger.has_blob(Visibility::Private, &numbers)).unwrap_or(false));
}

/// Has the census released while `front` is down, and waits until the group has handed it over.
fn release_while_away(operator: &Operator, front: &Process) {
    operator.group().gateway.hold(Held::Releases);
    operator.end_first_hour();
    let entry = operator.group().gateway.draft();
    front.kill();
    operator.append(&[Entry::Release(entry)]);
    operator.group().gateway.hold(Held::Nothing);
    let ledger = operator.cluster.deployment().ledger().unwrap();
    until("the numbers", || wait(ledger.has_blob(Visibility::Private, &entry.numbers)).unwrap_or(false));
    // A node's task ends as soon as the ledger has the numbers, perhaps before it has logged a word.
    operator.group().drops_its_drafts();
}

fn wipe_the_ledger(operator: &Operator) {
    let replicas = || operator.cluster.with_role(Role::Ledger);
    replicas().for_each(Process::kill);
    replicas().for_each(|replica| fs::remove_dir_all(replica.data_folder()).unwrap());
    replicas().for_each(|replica| replica.start().unwrap());
}
