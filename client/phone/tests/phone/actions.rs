//! What the user does about a warning counts once, wherever a check-in falls.

use phone::{Action, Change, Columns, Event, Expr, MemoryStorage, Phone, Question, Schema, WARNINGS};
use protocol::Job;

use crate::world::{HOUR, World, job, job_with, warning};

fn counting(name: &str, filter: Expr) -> Job {
    job_with(name, |job| job.question = Question::of(WARNINGS).filtered(filter).text())
}

fn with_action(action: &str) -> Job {
    counting(action, Expr::column("action").is_one_of(&[action]))
}

fn by_action() -> Job {
    let domain = protocol::Domain::Names(vec!["none".into(), "reported".into()]);
    job_with("by action", |job| {
        job.dimensions = vec![protocol::Dimension { column: "action".into(), domain }]
    })
}

/// How many warnings each job was told of.
fn counts(world: &mut World, phone: &mut Phone<MemoryStorage>) -> Vec<u64> {
    world.collect(phone).iter().map(|cells| cells.iter().map(|(_, counts)| counts[0]).sum()).collect()
}

#[test]
fn an_action_within_three_hours_counts_once_wherever_the_check_in_falls() {
    for minutes in (0..=300).step_by(20) {
        let mut world = World::new([job("all"), with_action("none"), with_action("reported")]);
        let (mut phone, shown) = (world.phone(), world.time + HOUR - 1);
        let warning = phone.record(Event::from(warning(1)).at(shown)).unwrap();
        let acts_first = minutes > 180;
        if acts_first {
            assert!(phone.record_action(warning, Action::Reported).unwrap());
        }
        world.time = shown + 60 * minutes;
        assert_eq!(counts(&mut world, &mut phone), [1, 0, u64::from(acts_first)], "after {minutes} minutes");
        let mut phone = Phone::open(world.config(), phone.into_storage()).unwrap();
        assert_eq!(phone.record_action(warning, Action::Reported).unwrap(), !acts_first);
        world.pass(24);
        assert_eq!(counts(&mut world, &mut phone), [0, 0, u64::from(!acts_first)], "after {minutes} minutes");
        assert_eq!(phone.events().count(), 0);
    }
}

#[test]
fn a_warning_waits_though_it_has_an_action_but_not_for_a_job_about_the_last_hours() {
    let is_recent = Expr::column("hours_ago").between(None, Some(1));
    let recent =
        counting("recent", Expr::And(vec![is_recent, Expr::column("action").is_one_of(&["blocked"])]));
    let mut world = World::new([with_action("blocked"), recent]);
    let mut phone = world.phone();
    let warning = phone.record(Event::from(warning(1)).at(world.time)).unwrap();
    phone.record_action(warning, Action::Blocked).unwrap();
    assert_eq!(counts(&mut world, &mut phone), [0, 1]);
    world.pass(24);
    assert_eq!(counts(&mut world, &mut phone), [1, 0]);
}

#[test]
fn a_clock_that_is_set_back_neither_holds_a_warning_nor_counts_it_again() {
    let mut world = World::new([job("all"), with_action("none")]);
    let mut phone = world.phone();
    phone.record(Event::from(warning(1)).at(world.time + 365 * 24 * HOUR)).unwrap();
    assert_eq!(counts(&mut world, &mut phone), [1, 1]);
    world.pass(24);
    assert_eq!(counts(&mut world, &mut phone), [0, 0]);
}

#[test]
fn a_refused_upload_moves_back_only_the_cursors_that_it_moved() {
    let mut world = World::new([job("all"), with_action("none")]);
    let mut phone = world.phone();
    phone.record(Event::from(warning(1)).at(world.time)).unwrap();
    assert_eq!(counts(&mut world, &mut phone), [1, 0]);
    world.pass(24);
    world.verdict = protocol::Verdict::Refused;
    world.check_in(&mut phone).unwrap();
    world.pass(24);
    world.verdict = protocol::Verdict::Saved;
    assert_eq!(counts(&mut world, &mut phone), [0, 1]);
}

#[test]
fn a_report_outranks_a_block_and_each_can_be_counted_by_itself() {
    use Action::{Blocked, Reported, Trusted};
    let ever = |column| counting(column, Expr::column(column));
    let jobs = [with_action("reported"), with_action("blocked"), ever("was_reported"), ever("was_blocked")];
    for (actions, expected) in [
        (vec![Reported, Blocked], [1, 0, 1, 1]),
        (vec![Blocked, Reported], [1, 0, 1, 1]),
        (vec![Blocked], [0, 1, 0, 1]),
        (vec![Reported, Trusted], [0, 0, 1, 0]),
        (vec![], [0; 4]),
    ] {
        let mut world = World::new(jobs.clone());
        let mut phone = world.phone();
        let warning = phone.record(warning(1)).unwrap();
        phone.apply(actions.into_iter().map(|action| Change::Act(warning, action)).collect()).unwrap();
        assert_eq!(counts(&mut world, &mut phone), expected);
    }
}

#[test]
fn a_schema_that_has_its_own_column_of_such_a_name_keeps_it() {
    let own = |name| format!("\n[[column]]\nname = '{name}'\nof = 'warnings'\nfrom = 0\nto = 99\n");
    let schema: Schema = [Schema::EXAMPLE, &own("n"), &own("was_blocked")].concat().parse().unwrap();
    let built_in = schema.columns(WARNINGS).filter(|it| it.is_built_in()).map(|it| it.name.as_str());
    assert!(built_in.eq(["action", "hours_ago", "was_reported", "event_date"]));

    let mut world = World::new([counting("own", Expr::column("was_blocked").between(Some(7), None))]);
    let mut phone = Phone::open(world.config().with_schema(schema), MemoryStorage::default()).unwrap();
    let columns = Columns::default().integer("n", 1).integer("was_blocked", 7);
    phone.record(Event::new(WARNINGS, columns).at(world.time)).unwrap();
    assert_eq!(counts(&mut world, &mut phone), [1]);
}

#[test]
fn a_flood_of_equal_warnings_is_kept_whole_and_an_action_counts_for_one_of_them() {
    for kinds in [1, 900] {
        let mut world = World::new([with_action("reported")]);
        let mut phone = world.phone();
        let mut record = || phone.record_all((0..10_000).map(|n| warning(n % kinds)).collect()).unwrap();
        let ids: Vec<_> = (0..8).flat_map(|_| record()).collect();
        assert_eq!((phone.events().count(), phone.dropped_events()), (80_000, 0));
        for id in [ids[0], ids[79_900]] {
            assert!(phone.record_action(id, Action::Reported).unwrap());
        }
        assert_eq!(counts(&mut world, &mut phone), [2]);
    }
}

#[test]
fn an_action_is_not_credited_to_equal_warnings_whose_names_have_made_way() {
    let mut phone = World::new([]).phone();
    let ids = phone.record_all(vec![warning(1); 40_000]).unwrap();
    let acted = ids[..1].iter().chain(&ids[5_000..]);
    phone.apply(acted.map(|id| Change::Act(*id, Action::Reported)).collect()).unwrap();
    let reported = Some(&phone::Value::Name("reported".into()));
    let untouched = phone.events().filter(|event| event.columns.get("action") != reported).count();
    assert_eq!(phone.events().count(), 40_000);
    assert!((4_999..20_000).contains(&untouched), "{untouched}");
}

#[test]
fn a_late_action_counts_once_and_its_warning_is_not_counted_again() {
    let is_reported = Expr::column("action").is_one_of(&["reported"]);
    let count_if =
        job_with("if", |job| job.question = Question::of(WARNINGS).selecting(WARNINGS, is_reported).text());
    let any = counting("any", Expr::column("action").is_one_of(&["none", "reported"]));
    for (days, loses_receipt) in [(0, false), (0, true), (1, false), (6, false)] {
        let mut world =
            World::new([job("all"), any.clone(), by_action(), with_action("reported"), count_if.clone()]);
        let mut phone = world.phone();
        let warning = phone.record(Event::from(warning(1)).at(world.time - 4 * HOUR)).unwrap();
        if loses_receipt {
            world.check_in_via(&mut phone, crate::world::drop_receipts).unwrap_err();
            phone.record_action(warning, Action::Reported).unwrap();
        }
        assert_eq!(counts(&mut world, &mut phone), [1, 1, 1, 0, 0]);
        for day in 0..days + 3 {
            if day >= days {
                phone.record_action(warning, Action::Reported).unwrap();
            }
            world.pass(24);
            phone = Phone::open(world.config(), phone.into_storage()).unwrap();
            let reports = u64::from(day == days);
            assert_eq!(counts(&mut world, &mut phone), [0, 0, 0, reports, reports], "{day} of {days}");
        }
    }
}

#[test]
fn a_weekly_phone_that_runs_just_after_midnight_sends_every_day_once() {
    let blocked = Question::of(WARNINGS).filtered(Expr::column("action").is_one_of(&["blocked"]));
    let days = [1, 2, 7].map(|days_ago| {
        let question = Question::of(phone::CHECK_INS)
            .filtered(Expr::column(&phone::coverage::day_column(days_ago, true)));
        job_with("covered", |job| job.question = question.text())
    });
    let by_day = job_with("by day", |job| {
        (job.question, job.counters[0].cap) = (Question { whole_days: true, ..blocked }.text(), 9)
    });
    let mut world = World::new([by_day].into_iter().chain(days));
    let mut phone = world.phone();
    phone.describe(Columns::default().integer("n", 1)).unwrap();
    world.pass(15);
    world.collect(&mut phone);
    for _week in 0..2 {
        for _day in 0..7 {
            let warning = phone.record(Event::from(warning(1)).at(world.time + 9 * HOUR)).unwrap();
            phone.record_action(warning, Action::Blocked).unwrap();
            world.pass(24);
        }
        assert_eq!(counts(&mut world, &mut phone), [7, 1, 1, 1]);
    }
    world.pass(24);
    assert_eq!(counts(&mut world, &mut phone), [0; 4]);
}

#[test]
#[should_panic(expected = "the report is in no cohort")]
fn known_issue_kd3_a_job_that_groups_by_the_action_hears_of_a_late_one() {
    let mut world = World::new([by_action()]);
    let mut phone = world.phone();
    let warning = phone.record(Event::from(warning(1)).at(world.time - 4 * HOUR)).unwrap();
    world.collect(&mut phone);
    phone.record_action(warning, Action::Reported).unwrap();
    world.pass(24);
    assert_eq!(world.collect(&mut phone), [[(1, vec![1])]], "the report is in no cohort");
}

/// What more `job` is told once it has counted two warnings, if the second then has these actions, one on each day.
fn told_of_late(job: Job, actions: &[Action], scans: usize) -> u64 {
    let mut world = World::new([job]);
    let mut phone = world.phone();
    let ids = phone.record_events(vec![Event::from(warning(1)).at(world.time - 4 * HOUR); 2]).unwrap();
    world.collect(&mut phone);
    world.pass(24);
    world.collect(&mut phone);
    phone.record_events(vec![Event::new("scans", Columns::default()); scans]).unwrap();
    let tell = |action: &Action| {
        phone.record_action(ids[1], *action).unwrap();
        world.pass(24);
        world.collect(&mut phone).remove(0).into_iter().flat_map(|(_, counts)| counts)
    };
    actions.iter().flat_map(tell).sum()
}

#[test]
fn a_warning_that_leaves_a_filter_and_comes_back_is_not_counted_again() {
    let untrusted = counting("untrusted", Expr::column("action").is_one_of(&["none", "reported"]));
    assert_eq!(told_of_late(untrusted, &[Action::Trusted, Action::Reported], 0), 0);
}

#[test]
fn an_action_that_the_user_comes_back_to_counts_once() {
    use Action::{Blocked, Trusted};
    let mut world = World::new([with_action("trusted")]);
    let mut phone = world.phone();
    let warning = phone.record(Event::from(warning(1)).at(world.time - 4 * HOUR)).unwrap();
    let told = [&[Trusted, Blocked][..], &[Trusted], &[Blocked], &[Trusted]].map(|actions| {
        phone.apply(actions.iter().map(|action| Change::Act(warning, *action)).collect()).unwrap();
        world.pass(24);
        counts(&mut world, &mut phone)[0]
    });
    assert_eq!(told, [0, 1, 0, 0]);
}

#[test]
fn a_late_action_adds_nothing_to_a_rate_of_first_rows_nor_to_a_second_bucket() {
    let is = |action| Expr::column("action").is_one_of(&[action]);
    let first = |expr: Expr| Expr::First(1, expr.into());
    let told =
        [(first(is("reported")), first(Expr::ONE)), (is("reported"), is("none"))].map(|(one, other)| {
            let job = job_with("pair", |job| {
                job.question =
                    Question::of(WARNINGS).selecting(WARNINGS, one).selecting("other", other).text();
                job.counters.push(protocol::Counter { name: "other".into(), cap: 5 });
            });
            told_of_late(job, &[Action::Reported], 0)
        });
    assert_eq!(told, [0, 0]);
}

#[test]
fn a_flood_of_other_events_does_not_end_the_wait_for_a_late_action() {
    assert_eq!(told_of_late(with_action("reported"), &[Action::Reported], 1001), 1);
}

#[test]
fn a_weekly_phone_too_gives_its_user_three_hours_to_act() {
    let question = Question::of(WARNINGS).filtered(Expr::column("action").is_one_of(&["none"]));
    let mut world = World::new([job_with("by day", |job| {
        job.question = Question { whole_days: true, ..question }.text()
    })]);
    let mut phone = world.phone();
    world.collect(&mut phone);
    world.pass(6 * 24 + 14);
    phone.record(Event::from(warning(1)).at(world.time - HOUR / 2)).unwrap();
    assert_eq!(counts(&mut world, &mut phone), [0]);
}

#[test]
#[should_panic(expected = "its day is too old")]
fn known_issue_jn18_a_day_that_waited_for_actions_is_counted_after_a_week_away() {
    let question = Question::of(WARNINGS).filtered(Expr::column("action").is_one_of(&["none"]));
    let by_day = job_with("by day", |job| job.question = Question { whole_days: true, ..question }.text());
    let mut world = World::new([by_day]);
    let mut phone = world.phone();
    phone.record(Event::from(warning(1)).at(world.time)).unwrap();
    let told = [15, 7 * 24].map(|hours| {
        world.pass(hours);
        counts(&mut world, &mut phone)[0]
    });
    assert_eq!(told.iter().sum::<u64>(), 1, "its day is too old");
}

#[test]
#[should_panic(expected = "its age has shifted")]
fn known_issue_h16_an_events_age_is_right_though_the_clock_is_set_before_the_check_in() {
    let mut world = World::new([counting("recent", Expr::column("hours_ago").between(None, Some(1)))]);
    let mut phone = world.phone();
    phone.record(Event::from(warning(1)).at(world.time + 5 * HOUR)).unwrap();
    world.pass(5);
    assert_eq!(counts(&mut world, &mut phone), [0], "its age has shifted");
}

#[test]
fn counted_warnings_make_way_for_the_names_of_20_000_fresh_ones_and_no_more() {
    for (counted, burst, acts_on_fresh) in [(950, 19_000, true), (1, 40_000, false)] {
        let mut world = World::new([with_action("reported")]);
        let mut phone = world.phone();
        let long = |n| Columns::default().integer("n", 1).name("note", &format!("{n:060}"));
        let old = (0..counted).map(|n| Event::from(phone::Warning::new(long(n))).at(world.time - 4 * HOUR));
        let old = phone.record_events(old.collect()).unwrap();
        for _ in 0..2 {
            world.collect(&mut phone);
            world.pass(24);
        }
        let fresh = phone.record_all(vec![warning(1); burst]).unwrap();
        phone.record_action(if acts_on_fresh { fresh[1] } else { old[0] }, Action::Reported).unwrap();
        assert_eq!(counts(&mut world, &mut phone), [1], "{burst}");
    }
}

/// An aggregator adds 1 to `uploads` for each cell. See journal/bugs/ap72-a-late-action-counts-in-uploads.md.
#[test]
#[should_panic(expected = "it is in uploads twice")]
fn known_issue_ap72_a_phone_that_was_warned_on_one_day_is_in_uploads_once() {
    let mut world = World::new([with_action("reported")]);
    let mut phone = world.phone();
    let ids = phone.record_events(vec![Event::from(warning(1)).at(world.time - 4 * HOUR); 2]).unwrap();
    let cells = ids.into_iter().map(|id| {
        phone.record_action(id, Action::Reported).unwrap();
        let cells = world.collect(&mut phone)[0].len();
        world.pass(24);
        cells
    });
    assert_eq!(cells.sum::<usize>(), 1, "it is in uploads twice");
}
