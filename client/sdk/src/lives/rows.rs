//! Whatever the user does about warnings, whatever else is recorded, and whenever the app is updated.

use phone::coverage::SCHEMA_SIZE;
use protocol::Entry;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::Action;

/// After the two that every life has.
const FIRST_JOB: usize = 2;

fn asked(questions: impl IntoIterator<Item = Question>) -> Life {
    let life = Life::new();
    for (place, question) in questions.into_iter().enumerate() {
        let world = &mut lock(&life.servers).world;
        let job =
            world.log(Entry::Job(Job { name: format!("job{place}"), ..exact(question, &["count".into()]) }));
        world.offer.jobs.push(job);
    }
    life
}

/// What each upload told `job`.
fn told(life: &Life, job: usize) -> Vec<u64> {
    let world = &lock(&life.servers).world;
    let mut uploads = world.posts();
    uploads.dedup();
    uploads.iter().map(|it| world.read(it)[FIRST_JOB + job].iter().map(|cell| cell.1[0]).sum()).collect()
}

/// Returns the last of so many equal warnings, which are written at once.
fn record(tally: &Tally, warnings: usize) -> u64 {
    let ids: Vec<_> = (0..warnings).map(|_| tally.record_warning([].into())).collect();
    tally.flush().unwrap();
    ids[warnings - 1]
}

fn every_action_counts_once(seed: u64, burst: usize) {
    let jobs = [false, true].into_iter().flat_map(|whole_days| {
        ["was_blocked", "was_reported"].map(|column| Question {
            whole_days,
            ..Question::of(WARNINGS).selecting("count", Expr::column(column))
        })
    });
    let (mut life, mut dice, mut time) = (asked(jobs), ChaCha8Rng::seed_from_u64(seed), at(1, 0));
    let (mut planned, mut taken) = (Vec::new(), [0, 0]);
    for step in 0.. {
        time += dice.random_range(HOUR..DAY);
        life.go_to(time);
        let tally = life.open();
        if step < 12 {
            let warning = record(&tally, 1);
            planned.extend((0..3).map(|kind| (time + dice.random_range(0..4 * DAY), warning, kind)));
            if step % 4 == 3 {
                record(&tally, burst);
            }
        } else if planned.is_empty() {
            break;
        }
        for (_, warning, kind) in planned.extract_if(.., |it| it.0 <= time) {
            tally.record_action(warning, [Action::Blocked, Action::Reported, Action::Trusted][kind]);
            taken.iter_mut().skip(kind).take(1).for_each(|it| *it += 1);
        }
        tally.flush().unwrap();
        drop(tally);
        life.befall("/v1/upload", (step % 5 == 4).then_some(Mishap::LostResponse));
        life.run_at(time);
    }
    life.befall("/", None);
    life.run_at(time.next_multiple_of(DAY) + 12 * HOUR);
    let totals: Vec<u64> = (0..4).map(|job| told(&life, job).iter().sum()).collect();
    assert_eq!(totals, [taken, taken].concat(), "seed {seed}");
}

#[test]
fn each_of_a_warnings_actions_counts_once_wherever_check_ins_fall() {
    (0..6).for_each(|seed| every_action_counts_once(seed, 1));
}

#[test]
fn bursts_of_equal_warnings_do_not_end_the_wait_for_actions() {
    (0..3).for_each(|seed| every_action_counts_once(seed, [1_000, 4_000, 9_000][seed as usize]));
}

#[test]
fn an_upload_gives_the_old_schemas_size_until_every_job_has_had_the_old_apps_last_day() {
    let old_size = SCHEMA.parse::<phone::Schema>().unwrap().size();
    let is_old = Expr::column(SCHEMA_SIZE).between(None, Some(old_size));
    // The hours of the old app's runs on day 2, and of the new one's from day 2 on.
    for (old_runs, new_runs, expected) in [
        (&[][..], [12, 12, 12], [1, 1, 0, 0]),
        (&[], [1, 12, 12], [1, 1, 1, 0]),
        (&[8], [12, 12, 12], [1, 1, 1, 0]),
        (&[8], [12, 1, 12], [1, 1, 1, 1]),
    ] {
        for checks_in in [false, true] {
            let mut life = asked([Question::of(CHECK_INS).filtered(is_old.clone())]);
            life.run_at(at(1, 12));
            for hour in old_runs {
                life.go_to(at(2, *hour));
                if checks_in { drop(life.run_at(at(2, *hour))) } else { drop(life.open()) }
            }
            life.schema = SCHEMA.replace("99", "100");
            (2..).zip(new_runs).for_each(|(day, hour)| _ = life.run_at(at(day, hour)));
            assert_eq!(told(&life, 0), expected, "{old_runs:?}, {new_runs:?}, {checks_in}");
        }
    }
}
