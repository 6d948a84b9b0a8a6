//! The hours that uploads cover add up to those that the app lived.

use phone::{
    CHECK_INS, Columns, Event, Expr, MemoryStorage, Phone, Question, Verdict, coverage::HOURS_COVERED,
};

use crate::world::{HOUR, World, job_with, warning};

/// A phone that has just made its first upload.
fn start() -> (World, Phone<MemoryStorage>) {
    let question = Question::of(CHECK_INS).selecting("warnings", Expr::column(HOURS_COVERED)).text();
    let mut world =
        World::new([job_with("hours", |job| (job.question, job.counters[0].cap) = (question, 200))]);
    let mut phone = world.phone();
    phone.describe(Columns::default().integer("n", 1)).unwrap();
    world.collect(&mut phone);
    (world, phone)
}

/// Of an upload for which witnessed time is so many hours `behind`.
fn hours(world: &mut World, phone: &mut Phone<MemoryStorage>, behind: u64) -> u64 {
    phone.check_in_with(world.time + behind * HOUR, |request| world.serve(request)).unwrap();
    world.read(world.posts().last().unwrap())[0][0].1[0]
}

fn after_waiting(days: usize) -> (World, Phone<MemoryStorage>) {
    let (mut world, mut phone) = start();
    for _ in 0..days {
        world.pass(24);
        phone.note_running(world.time).unwrap();
    }
    (world, phone)
}

#[test]
fn the_days_that_do_not_fit_in_one_upload_go_in_the_next() {
    let (mut world, mut phone) = after_waiting(19);
    let covered = [(); 4].map(|()| {
        world.pass(24);
        hours(&mut world, &mut phone, 0)
    });
    assert_eq!(covered, [192, 192, 22 * 24 - 2 * 192, 24]);
}

#[test]
fn an_upload_covers_the_hours_in_which_witnessed_time_stood_still() {
    let (mut world, mut phone) = start();
    world.pass(16);
    assert_eq!(hours(&mut world, &mut phone, 8), 24);
    world.pass(32);
    assert_eq!(hours(&mut world, &mut phone, 0), 24);
}

/// The hours and the warnings in each upload of a phone that is warned once a day, and uploads after these `gaps` of days.
/// The upload of that number is `refused`, and is left out.
fn uploads_after(gaps: &[u64], refused: Option<usize>) -> Vec<[u64; 2]> {
    let (mut world, mut phone) = start();
    let warnings = world.log(protocol::Entry::Job(job_with("warnings", |job| job.counters[0].cap = 50)));
    world.offer.jobs.push(warnings);
    let upload = |(number, gap): (usize, &u64)| {
        for _ in 0..*gap {
            phone.record(Event::from(warning(1)).at(world.time + HOUR)).unwrap();
            world.pass(24);
            phone.note_running(world.time).unwrap();
        }
        phone = Phone::open(world.config(), phone.clone().into_storage()).unwrap();
        world.verdict = if refused == Some(number) { Verdict::Refused } else { Verdict::Saved };
        world.check_in(&mut phone).unwrap();
        let told = world.read(world.posts().last().unwrap());
        (refused != Some(number)).then(|| [0, 1].map(|job| told[job][0].1[0]))
    };
    gaps.iter().enumerate().filter_map(upload).collect()
}

#[test]
fn each_upload_after_a_long_wait_has_the_events_of_as_many_days_as_it_covers() {
    let of_days = |days: u64| [24 * days, days];
    assert_eq!(uploads_after(&[20, 1, 1, 1], None), [8, 8, 6, 1].map(of_days));
    assert_eq!(uploads_after(&[20, 1, 1, 1, 1], Some(0)), [8, 8, 7, 1].map(of_days));
    assert_eq!(uploads_after(&[20, 1, 1, 1, 1], Some(1)), [8, 8, 7, 1].map(of_days));
}

#[test]
fn a_phone_that_can_never_cover_all_its_days_still_sends_all_its_events() {
    assert!(uploads_after(&[9, 9, 9], None).iter().map(|[_, warnings]| *warnings).eq([8, 10, 9]));
}

#[test]
#[should_panic(expected = "a quiet day is not covered")]
fn known_issue_jn19_a_quiet_day_is_covered_though_the_phone_restarts_before_the_app_is_launched() {
    let (mut world, mut phone) = start();
    phone.record(Event::from(warning(1)).at(world.time + 24 * HOUR)).unwrap();
    world.pass(72);
    phone.note_on(world.time - HOUR, world.time).unwrap();
    assert_eq!(hours(&mut world, &mut phone, 0), 72, "a quiet day is not covered");
}

#[test]
#[should_panic(expected = "it has more events than days")]
fn known_issue_ph14b_a_phone_that_always_waits_nine_days_covers_them_all() {
    assert_eq!(uploads_after(&[9, 9, 9], None)[2], [9 * 24, 9], "it has more events than days");
}

#[test]
fn the_first_upload_after_an_update_gives_the_size_of_the_old_schema() {
    let question =
        Question::of(CHECK_INS).selecting("warnings", Expr::column(phone::coverage::SCHEMA_SIZE)).text();
    let mut world =
        World::new([job_with("size", |job| (job.question, job.counters[0].cap) = (question, 200))]);
    let mut storage = MemoryStorage::default();
    let sizes = [8, 9, 9].map(|to| {
        let schema = format!("column = [{{ name = 'n', of = 'phone', from = 0, to = {to} }}]");
        let mut phone =
            Phone::open(world.config().with_schema(schema.parse().unwrap()), storage.clone()).unwrap();
        phone.describe(Columns::default().integer("n", 1)).unwrap();
        world.pass(24);
        let size = world.collect(&mut phone)[0][0].1[0];
        storage = phone.into_storage();
        size
    });
    assert_eq!(sizes.map(|size| size - sizes[0]), [0, 0, 1]);
}

#[test]
fn a_schema_of_over_32_bits_has_its_whole_size_and_its_update_is_seen() {
    let schema = |more: &str| -> phone::Schema {
        let n = "{ name = 'n', of = 'phone', from = 0, to = 9 }";
        format!("column = [{n}, {{ name = 'bytes', of = 'warnings', from = 0, to = 10000000000 }}{more}]")
            .parse()
            .unwrap()
    };
    let [old, new] = ["", ", { name = 'theme', of = 'phone', from = 0, to = 1 }"].map(schema);
    let beyond =
        Expr::Clamp(Expr::column(phone::coverage::SCHEMA_SIZE).into(), old.size() - 1, old.size() + 99);
    let question = Question::of(CHECK_INS).selecting("warnings", beyond).text();
    let mut world =
        World::new([job_with("size", |job| (job.question, job.counters[0].cap) = (question, 200))]);
    let mut storage = MemoryStorage::default();
    let sizes = [&old, &new, &new].map(|schema| {
        let mut phone = Phone::open(world.config().with_schema(schema.clone()), storage.clone()).unwrap();
        phone.describe(Columns::default().integer("n", 1)).unwrap();
        world.pass(24);
        let sent = world.collect(&mut phone)[0].first().map(|cell| old.size() - 1 + cell.1[0] as i64);
        storage = phone.into_storage();
        sent
    });
    assert_eq!(sizes, [&old, &old, &new].map(|it| Some(it.size())));
}

#[test]
fn no_schema_may_follow_another_if_phones_could_not_tell_what_it_adds() {
    let schema = |names: &str, more: &str| -> phone::Schema {
        format!("column = [{{ name = 'kind', of = 'warnings', values = [{names}] }}{more}]").parse().unwrap()
    };
    let action =
        ", { name = 'action', of = 'warnings', values = ['none', 'trusted', 'blocked', 'reported'] }";
    for (names, more, may_follow) in [
        ("'a', 'b'", "", true),
        ("'a', 'b', 'c'", action, true),
        ("'c', 'a', 'b'", "", false),
        ("'b', 'a'", "", false),
        ("'a', 'b'", action, false),
    ] {
        assert_eq!(
            schema(names, more).check_follows(&schema("'a', 'b'", "")).is_ok(),
            may_follow,
            "{names}{more}"
        );
    }
}
