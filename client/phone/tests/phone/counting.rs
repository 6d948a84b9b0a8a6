//! From warnings to cells.

use phone::{
    Action, CHECK_INS, Columns, Expr, MAX_COLUMNS_BYTES, MAX_WARNINGS, Phone, Question, Request, Response,
    Value, WARNINGS, Warning,
};
use protocol::{Counter, Dimension, Domain, Entry, Job, encode};

use crate::world::{Sections, World, job, job_with, warning};

fn collect(job: Job, warnings: impl IntoIterator<Item = Warning>) -> Sections {
    let mut world = World::new([job]);
    let mut phone = world.phone();
    phone.record_all(warnings.into_iter().collect()).unwrap();
    world.collect(&mut phone)
}

/// Counts the warnings about which the user did each of `actions`.
fn count_actions(job: &mut Job, actions: &[Action]) {
    job.counters = actions.iter().map(|action| Counter { name: action.name().into(), cap: 3 }).collect();
    let select = |question: Question, action: &Action| {
        question.selecting(action.name(), Expr::column(Action::COLUMN).is_one_of(&[action.name()]))
    };
    job.question = actions.iter().fold(Question::of(WARNINGS), select).text();
}

fn regions() -> Dimension {
    Dimension { column: "region".into(), domain: Domain::Names(vec!["BR".into(), "PT".into()]) }
}

#[test]
fn the_cohorts_with_most_rows_are_kept_and_ties_go_to_the_first_seen() {
    let two = job_with("a", |job| job.max_cohorts = 2);
    assert_eq!(collect(two.clone(), [9, 5, 7, 7].map(warning)), [[(7, vec![2]), (9, vec![1])]]);
    // Rows beyond the cap still compete.
    let rows = [[1; 6].as_slice(), &[2; 7], &[3; 8]].concat();
    assert_eq!(collect(two, rows.into_iter().map(warning)), [[(2, vec![5]), (3, vec![5])]]);
}

#[test]
fn rows_that_match_no_counter_do_not_compete() {
    let blocked = job_with("a", |job| {
        job.max_cohorts = 1;
        count_actions(job, &[Action::Blocked]);
    });
    let rows = [warning(1), warning(1), Warning { action: Action::Blocked, ..warning(2) }];
    assert_eq!(collect(blocked, rows), [[(2, vec![1])]]);
}

#[test]
fn rows_outside_the_filter_or_the_dimensions_are_left_out() {
    let odd = job_with("a", |job| {
        job.dimensions[0].domain = Domain::Range { first: -2, count: 4 };
        let is_zero = Expr::In(Expr::column("n").into(), vec![Value::Integer(0)]);
        job.question = Question::of(WARNINGS).filtered(is_zero.negated()).text();
    });
    let others = [Columns::default(), Columns::default().name("n", "1")].map(Warning::new);
    let rows = [i64::MIN, -3, -2, 0, 1, 2, i64::MAX].map(warning).into_iter().chain(others);
    assert_eq!(collect(odd, rows), [[(0, vec![1]), (3, vec![1])]]);
}

#[test]
fn an_action_may_follow_its_warning_across_a_restart() {
    let mut world = World::new([job_with("a", |job| count_actions(job, &Action::ALL))]);
    let mut phone = world.phone();
    let ids = phone.record_all(vec![warning(1); 4]).unwrap();
    let mut phone = Phone::open(world.config(), phone.into_storage()).unwrap();
    for (id, action) in
        [(0, Action::Trusted), (0, Action::Reported), (1, Action::Reported), (2, Action::Blocked)]
    {
        assert!(phone.record_action(ids[id], action).unwrap());
    }
    assert_eq!(world.collect(&mut phone), [[(1, vec![0, 1, 2, 1])]]);
}

#[test]
fn the_phones_columns_describe_check_ins_and_fill_in_warnings() {
    let check_ins = job_with("phones", |job| {
        (job.question, job.dimensions, job.counters) =
            (Question::of(CHECK_INS).text(), vec![regions()], vec![]);
    });
    let mut world = World::new([check_ins, job_with("warnings", |job| job.dimensions.insert(0, regions()))]);
    let mut phone = world.phone();
    phone.describe(Columns::default().name("region", "BR")).unwrap();
    phone.record(warning(1)).unwrap();
    phone.record(Warning::new(Columns::default().integer("n", 2).name("region", "PT"))).unwrap();
    phone.describe(Columns::default().name("region", "PT")).unwrap();
    assert_eq!(world.collect(&mut phone), [vec![(1, vec![])], vec![(1, vec![1]), (102, vec![1])]]);
}

#[test]
fn a_check_in_says_how_many_warnings_it_carries_whatever_the_app_says() {
    let by_warnings = job_with("a", |job| {
        (job.question, job.counters) = (Question::of(CHECK_INS).text(), vec![]);
        job.dimensions[0].column = phone::WARNINGS_SEEN.into();
    });
    assert_eq!(collect(by_warnings.clone(), []), [[(0, vec![])]]);
    let mut world = World::new([by_warnings]);
    let mut phone = world.phone();
    phone.describe(Columns::default().integer(phone::WARNINGS_SEEN, 9)).unwrap();
    phone.record_all(vec![warning(1); 3]).unwrap();
    assert_eq!(world.collect(&mut phone), [[(3, vec![])]]);
}

#[test]
fn a_job_that_is_not_running_gets_nothing() {
    assert_eq!(collect(job_with("a", |job| job.slots.start = job.slots.start.plus(24)), [warning(1)]), [[]]);
}

#[test]
fn a_list_must_match_its_hash_and_its_count() {
    let offer = |names: &[&str], count, bytes| {
        let mut world = World::new([]);
        let blob = world.blob(&encode(&names));
        let listed = job_with("a", |job| job.dimensions[0].domain = Domain::Listed { blob, count, bytes });
        world.offer.jobs = vec![world.log(Entry::Job(listed))];
        world.publish();
        (world.phone(), world)
    };
    for (names, count, bytes) in
        [(&["x", "y"][..], 3, 5), (&["x", "y", "z"], 2, 7), (&["x", "x", "y"], 2, 7), (&["x", "y"], 2, 4)]
    {
        let (mut phone, mut world) = offer(names, count, bytes);
        assert_eq!(world.refusal(&mut phone), "bad-job");
    }

    let (mut phone, mut world) = offer(&["x", "y"], 2, 5);
    let swap = |request: &Request, response: Response| match request.path.contains("blobs") {
        true => Some(encode(&vec!["y", "x"]).into()),
        false => response,
    };
    assert_eq!(world.refusal_via(&mut phone, swap), "not-logged");
    world.refresh(&mut phone).unwrap();

    // The list is kept, also when the jobs around it change.
    let mut phone = Phone::open(world.config(), phone.into_storage()).unwrap();
    world.blobs.clear();
    let added = world.log(Entry::Job(job("b")));
    world.offer.jobs.push(added);
    world.publish();
    phone.record_all(["y", "z"].map(|name| Warning::new(Columns::default().name("n", name))).into()).unwrap();
    assert_eq!(world.collect(&mut phone), [vec![(1, vec![1])], vec![]]);
}

#[test]
fn lists_cannot_fill_a_phone_at_once_or_little_by_little() {
    let mut world = World::new([]);
    let mut phone = world.phone();
    for (letter, outcome) in [("a", None), ("b", None), ("c", Some("bad-offer"))] {
        let list = encode(&vec![letter.repeat(12 << 20)]);
        let (blob, bytes) = (world.blob(&list), list.len() as u64);
        let listed =
            job_with(letter, |job| job.dimensions[0].domain = Domain::Listed { blob, count: 1, bytes });
        let listed = world.log(Entry::Job(listed));
        world.offer.jobs.push(listed);
        world.publish();
        assert_eq!(world.refresh(&mut phone).err().map(|refusal| refusal.code()), outcome);
    }
    assert_eq!(world.refusal(&mut world.phone()), "bad-offer");
}

/// Otherwise whether a phone uploads would tell the operator which lists it had been given before.
#[test]
fn an_offer_at_the_limit_passes_whatever_the_phone_holds_already() {
    const ENDORSEMENT_BYTES: usize = 137;
    let mut world = World::new([]);
    let mut regular = world.phone();
    for letter in ["a", "b"] {
        let list = encode(&vec![letter.repeat(phone::MAX_OFFER_BYTES / 2 - 200 - ENDORSEMENT_BYTES)]);
        let (blob, bytes) = (world.blob(&list), list.len() as u64);
        let listed =
            job_with(letter, |job| job.dimensions[0].domain = Domain::Listed { blob, count: 1, bytes });
        let listed = world.log(Entry::Job(listed));
        world.offer.jobs.push(listed);
        world.pad(letter, 100);
        world.publish();
        world.refresh(&mut regular).unwrap();
    }
    let mut newcomer = world.phone();
    world.refresh(&mut newcomer).unwrap();
}

#[test]
fn stored_warnings_are_bounded() {
    let unlike = |serial| {
        Warning::new(Columns::default().integer("n", 1 + i64::from(serial > 1)).integer("serial", serial))
    };
    assert_eq!(collect(job("a"), (0..=MAX_WARNINGS as i64).map(unlike)), [[(1, vec![1]), (2, vec![5])]]);

    let columns = Columns::default().name("long", &"x".repeat(MAX_COLUMNS_BYTES)).integer("short", 1);
    assert!(columns.get("long").is_none() && columns.get("short").is_some());
}

#[test]
fn events_that_share_a_row_count_as_they_would_apart_and_take_their_own_actions() {
    let asking = |name: &str, question: Question| {
        job_with(name, |job| {
            (job.question, job.counters[0].cap) = (question.text(), 5000);
            job.budget = None;
        })
    };
    let first = Question::of(WARNINGS).selecting("warnings", Expr::First(1234, Expr::ONE.into()));
    let reported = Question::of(WARNINGS).filtered(Expr::column("was_reported"));
    let mut world = World::new([
        asking("all", Question::of(WARNINGS)),
        asking("first", first),
        asking("reported", reported),
    ]);
    let mut phone = world.phone_with(phone::Limits::for_tests());
    let ids = phone.record_all((0..4500).map(|row| warning(row % 3 / 2)).collect()).unwrap();
    for row in [0, 1, 2, 3, 3, 2001, 4499] {
        assert!(phone.record_action(ids[row], Action::Reported).unwrap());
    }
    assert_eq!((phone.events().count(), phone.dropped_events()), (4500, 0));
    let cells = |counts: [u64; 2]| [(0, vec![counts[0]]), (1, vec![counts[1]])];
    assert_eq!(world.collect(&mut phone), [[3000, 1500], [1234, 1234], [4, 2]].map(cells));
}
