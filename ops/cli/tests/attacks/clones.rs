//! Getting two answers for the price of one, from nodes that were rolled back or cloned, or by counting a slot twice.

use aggregator::{Request, api::SealingKeyId};
use protocol::{Day, Entry, Hash, ReleaseEntry, Verdict, encode, service::Outcome};

use crate::toolkit::{jobs::*, *};

const NOT_NAMED: &str = "not the checkpoint which the key's closes name";
const NOT_CHARGED: &str = "have not been charged";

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
    group.gateway.show(None);
    group.drops_its_drafts();

    // Further back its slot is open, but it takes no upload on the word of a ledger from before its start.
    operator.roll_back(&while_open);
    group.gateway.forget_entries();
    group.gateway.show(Some(morning));
    group.start();
    until("the old ledger to be read", || group.gateway.times_shown() > 1);
    assert!(group.replicas.iter().all(|replica| replica.leaves_unopened(&sealed[1..])));
    group.gateway.show(None);
    group.start();
    group.follow(&operator.log());
    let is_saved = |outcome| matches!(outcome, Outcome::Receipt([code, ..]) if code == Verdict::Saved as u8);
    assert!(!group.replicas.iter().flat_map(|it| it.try_deliver(&sealed[1..])).flatten().any(is_saved));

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
    let group = operator.group();
    group.save(&operator.uploads([1]));
    stop_before_the_draft(&operator, group);
    let twin = split(group, later);

    let drafts = [group, &twin].map(|clone| clone.gateway.draft());
    assert_ne!(drafts[0], drafts[1]);
    [group, &twin].iter().for_each(|clone| clone.gateway.hold(Held::Nothing));
    // The loser may report the hour lost just before the winner stores the numbers. They are never called lost.
    let released = operator.census().unwrap();
    // The loser's entry too, in case the winner's got there before it was even sent.
    operator.append(&drafts.map(Entry::Release));
    [group, &twin].iter().for_each(|clone| clone.drops_its_drafts());

    assert_eq!(uploads(&released), once_each([1]));
    assert!([group, &twin].map(|clone| clone.gateway.numbers()).concat() == [released]);
}

/// The difference between the two totals would be the target's upload.
#[test]
fn a12_a_slot_that_is_counted_with_and_without_an_upload_gives_one_set_of_numbers() {
    let operator = Operator::start();
    let (group, host, sealed) = (operator.group(), OwnHost::start(&operator), operator.uploads([1, 2]));
    let sections = save_apart(group, &sealed);
    group.gateway.hold(Held::Everything);
    let [without, with] = [&sections[..1], &sections].map(|sections| host.count(None, sections).unwrap());
    host.follow(&operator.end_first_hour());
    assert_refused(host.draft(&census(), &without), "not ready");

    host.follow(&operator.append(&[without.close, with.close].map(Entry::Close)));
    assert_refused(host.draft(&census(), &with), NOT_NAMED);
    let [first, second] = [(); 2].map(|()| host.draft(&census(), &without).unwrap());
    assert_refused(host.reveal(&first), NOT_CHARGED);

    host.follow(&operator.append(&[first.0, second.0].map(Entry::Release)));
    assert_eq!(uploads(&host.reveal(&first).unwrap()), once_each([1]));
    assert_refused(host.reveal(&second), NOT_CHARGED);
    assert_refused(host.reveal(&(first.0, second.1)), "cannot unseal");
    for count in [&with, &without] {
        assert_refused(host.draft(&census(), count), "not ready");
    }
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
    let (target, host, sealed) = (operator.group(), OwnHost::start(&operator), operator.uploads([1, 1]));
    let mut guess = save_apart(target, &sealed[..1]);
    guess[0].sealed = host.open(&sealed[1..]).unwrap().remove(0).1;
    let guess = host.count(None, &guess).unwrap();
    stop_before_the_draft(&operator, target);
    // Only one count's close can be the first in the ledger, and no other will so much as be drafted.
    host.follow(&operator.append(&[Entry::Close(guess.close)]));
    assert_refused(host.draft(&census(), &guess), NOT_NAMED);

    // The best that he can do is two clones with the very same upload, and not even their entries match.
    let twin = split(target, later);
    let entries = [target, &twin].map(|clone| clone.gateway.draft());
    assert_ne!(entries[0].numbers, entries[1].numbers);
    assert_eq!(entries[0], ReleaseEntry { numbers: entries[0].numbers, ..entries[1] });

    operator.append(&[Entry::Release(entries[0])]);
    let mut attested = operator.raw_census();
    assert_eq!(Hash::of(&encode(&attested)), entries[0].numbers);
    attested.release.salt = Hash::default();
    assert_ne!(Hash::of(&encode(&attested)), entries[0].numbers);
}

#[test]
fn a65_a_partial_comes_only_from_the_checkpoint_that_the_last_close_names() {
    let operator = Setup { jobs: vec![dense()], ..Setup::default() }.start();
    let (group, host) = (operator.group(), OwnHost::start(&operator));
    group.gateway.hold(Held::Everything);
    let early = save_apart(group, &operator.uploads([1]));
    operator.advance_to(1);
    let late = save_apart(group, &operator.uploads([2, 3]));
    let first = host.count(None, &early).unwrap();
    let [last, rival] = [&late[..], &late[..1]].map(|sections| host.count(Some(&first), sections).unwrap());
    let skipping = host.count(None, &late).unwrap();
    assert_refused(host.count(Some(&rival), &late), "closed");

    operator.advance_to(3);
    host.follow(&operator.append(&[first.close, last.close].map(Entry::Close)));
    for other in [&first, &rival, &skipping] {
        assert_refused(host.draft(&dense(), other), NOT_NAMED);
        assert_refused(
            host.draft(&dense(), &Count { parts: other.parts.clone(), ..last.clone() }),
            "manifest",
        );
    }
    let draft = host.draft(&dense(), &last).unwrap();
    host.follow(&operator.append(&[Entry::Release(draft.0)]));
    assert_eq!(uploads(&host.reveal(&draft).unwrap()), once_each([1, 2, 3]));
}

/// A chip that was endorsed until yesterday may be broken by now. With many drafts he could average their noise away.
#[test]
fn a56_no_draft_or_checkpoint_is_sealed_under_a_secret_that_a_retired_chip_may_hold() {
    let operator = Operator::start();
    let (group, host) = (operator.group(), OwnHost::start(&operator));
    group.gateway.hold(Held::Everything);
    let count = host.count(None, &save_apart(group, &operator.uploads([1]))).unwrap();
    operator.end_first_hour();
    host.follow(&operator.append(&[Entry::Close(count.close)]));

    let [old, present]: [SealingKeyId; 2] = [2, 1]
        .map(|days| host.enclave.call_blocking(Request::GenerateSealingKey(Day(DAY.0 - days))).unwrap());
    assert_eq!([old, present].map(SealingKeyId::last_day), [Day(DAY.0 - 1), DAY]);
    let checkpoint = |secret| wait(host.load(Some(&count)).unwrap().checkpoint(secret, vec![], |_| true));
    assert_refused(checkpoint(old), "too old");
    assert_refused(host.draft_under(old, &census(), &count), "too old");
    // Only a key's own secret can seal counts, since it alone comes with the chain by which they are erased.
    let own = SealingKeyId::of_checkpoints(&count.close.key, DAY);
    assert_eq!(own.last_day(), DAY);
    assert!(checkpoint(own).is_ok());
    assert!(host.draft_under(present, &census(), &count).is_ok());
}

/// Has each upload saved in a batch of its own, and takes their sections from the stores.
pub fn save_apart(group: &Group, uploads: &[transport::Bytes]) -> Vec<segment::Section> {
    uploads.chunks(1).for_each(|upload| group.save(upload));
    uploads.iter().map(|upload| group.section_of(upload)).collect()
}

/// Which of two copies starts second, and so outbids the other at the keepers.
#[derive(Clone, Copy)]
pub enum Later {
    Group,
    Clone,
}

/// Clones `group`, and starts both. Nothing that the clone logs gets through.
pub fn split(group: &Group, later: Later) -> Group {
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
