//! The hours that uploads cover add up to those that the app lived.

use phone::{CHECK_INS, Columns, Expr, MemoryStorage, Phone, Question, coverage::HOURS_COVERED};

use crate::world::{HOUR, World, job_with};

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
fn ph14_the_days_that_do_not_fit_in_one_upload_go_in_the_next() {
    let (mut world, mut phone) = after_waiting(19);
    let covered = [(); 4].map(|()| {
        world.pass(24);
        hours(&mut world, &mut phone, 0)
    });
    assert_eq!(covered, [192, 192, 22 * 24 - 2 * 192, 24]);
}

#[test]
fn ph15_an_upload_covers_the_hours_in_which_witnessed_time_stood_still() {
    let (mut world, mut phone) = start();
    world.pass(16);
    assert_eq!(hours(&mut world, &mut phone, 8), 24);
    world.pass(32);
    assert_eq!(hours(&mut world, &mut phone, 0), 24);
}

#[test]
#[should_panic(expected = "its events come before their hours")]
fn known_issue_ph14_the_first_upload_after_a_long_wait_covers_all_of_it() {
    let (mut world, mut phone) = after_waiting(14);
    assert_eq!(hours(&mut world, &mut phone, 0), 14 * 24, "its events come before their hours");
}

#[test]
fn ph45_the_first_upload_after_an_update_gives_the_size_of_the_old_schema() {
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
