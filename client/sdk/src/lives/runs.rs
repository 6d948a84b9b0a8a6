//! Whenever the system runs the app.

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::timetable::LONGEST_BAR;

/// Runs an app at these times, with healthy servers, and checks all that the timetable promises.
fn live(times: impl IntoIterator<Item = u64>) -> Life {
    live_with_outages(times.into_iter().map(|time| (time, true)))
}

/// The same, if only some runs have a network. The others must make no difference.
fn live_with_outages(runs: impl IntoIterator<Item = (u64, bool)>) -> Life {
    let mut life = Life::new();
    for (time, has_network) in runs {
        life.befall("/", (!has_network).then_some(Mishap::NoConnection));
        if !has_network {
            life.go_to(time);
            life.open().do_daily_work(Some(life.servers.clone()), false, 20, None, None);
            continue;
        }
        life.go_to(time);
        assert!(life.open().store.phone().token_stock(time).days > 0, "its token ran out at {:?}", life.runs);
        life.run_at(time);
    }
    let (uploads, fetches) = (days_of(&life.times_of("/v1/upload")), life.times_of("/v1/tokens"));
    for run in life.runs.iter().filter(|run| **run >= at(1, 0) && !uploads.contains(&(**run / DAY))) {
        let is_barred = fetches.iter().any(|fetch| (*fetch..=fetch + LONGEST_BAR).contains(run));
        assert!(is_barred, "the run at {run} made no check-in: {:?}", life.runs);
    }
    let days = days_of(&life.runs);
    assert!(days_of(&fetches).len() as u64 <= 2 + (days.last().unwrap() - START / DAY) / 16);
    for day in life.matches().iter().map(|time| time / DAY) {
        let is_spare = |runs: &&[u64]| runs[0] / DAY == runs[1] / DAY && runs[1] - runs[0] >= LONGEST_BAR;
        let mut spare = life.runs.windows(2).filter(is_spare);
        assert!(
            !spare.any(|runs| (day - 2..day).contains(&(runs[1] / DAY))),
            "day {day} shared a run: {:?}",
            life.runs
        );
    }
    assert_eq!((life.missing_warnings(), life.days_lost), (0, 0));
    life
}

fn assert_covers_every_day(life: &Life) {
    let last = life.times_of("/v1/upload").pop().unwrap() / DAY;
    assert_eq!(life.totals()[1], days_of(&life.runs).range(..last).count() as u64);
}

#[test]
fn a_phone_that_is_run_at_uneven_hours_checks_in_on_every_day() {
    let nights = live((1..=40).flat_map(|day| [at(day, 1), at(day, 3)]));
    assert_eq!(nights.times_of("/v1/upload").len(), 40);
    assert_covers_every_day(&live((1..=40).map(|day| at(day, [3, 20][day as usize % 2]))));
}

#[test]
fn a_phone_that_is_run_once_a_day_checks_in_on_every_day_at_any_hour() {
    for hour in 0..24 {
        let life = live((1..=32).map(|day| at(day, hour) + 1800));
        assert_eq!((life.matches().len(), life.times_of("/v1/upload").len()), (2, 32));
        assert_covers_every_day(&life);
    }
}

#[test]
fn an_issuer_that_refuses_gets_three_shared_runs_at_most_and_none_if_there_are_spare_ones() {
    for (hours, shared) in [(&[2][..], 3), (&[2, 14], 0), (&[0, 4, 8, 12, 16, 20], 0)] {
        let mut life = Life::new();
        life.befall("/v1/tokens", Some(Mishap::LostResponse));
        (1..16).for_each(|day| hours.iter().for_each(|hour| _ = life.run_at(at(day, *hour))));
        assert_eq!((life.matches().len(), life.times_of("/v1/upload").len()), (shared, 15));
    }
}

#[test]
fn a_clock_that_was_a_year_ahead_for_one_run_costs_no_later_day() {
    let mut life = Life::new();
    life.clock_error = 365 * DAY as i64;
    life.run_at(at(1, 9));
    life.clock_error = 0;
    assert_eq!(life.run_at(at(2, 9)).unwrap().check_in.unwrap().code, "saved");
}

#[test]
fn a_phone_whose_clock_is_a_day_fast_rests_after_its_upload() {
    let mut life = Life::new();
    life.clock_error = DAY as i64;
    for hour in [9, 12] {
        assert!(life.run_at(at(1, hour)).unwrap().seconds_until_next_run >= 6 * HOUR);
    }
    let mut time = at(2, 0);
    while time < at(32, 0) {
        time += life.run_at(time).unwrap().seconds_until_next_run;
    }
    assert_eq!(life.times_of("/v1/upload").len(), 31);
    assert!(life.runs.len() < 31 * 8, "{}", life.runs.len());
}

#[test]
fn a_phone_that_is_run_only_every_few_days_keeps_its_token_and_covers_its_days() {
    for gap in 2..=7 {
        assert_covers_every_day(&live((1..=17).map(|run| at(run * gap, 12))));
    }
}

#[test]
fn any_pattern_of_runs_keeps_the_timetables_promises() {
    for seed in 0..12 {
        let (mut dice, mut time) = (ChaCha8Rng::seed_from_u64(seed), START);
        live((0..60).map(|_| {
            let longest = [600, 3 * HOUR, DAY, 2 * DAY, 6 * DAY][dice.random_range(0..5)];
            time += dice.random_range(1..longest);
            time
        }));
    }
}

#[test]
fn any_runs_with_no_network_keep_the_timetables_promises() {
    for (seed, gap) in (0..12).zip([1, 2, 7].into_iter().cycle()) {
        let mut dice = ChaCha8Rng::seed_from_u64(seed);
        live_with_outages((1..=35 / gap).flat_map(|run| {
            let time = at(run * gap, dice.random_range(12..24));
            let (failures, apart) = ([1, 3, 10][dice.random_range(0..3)], dice.random_range(1..=HOUR));
            (0..=failures).rev().map(move |left| (time - left * apart, left == 0))
        }));
    }
}

#[test]
fn a_weekly_phone_skips_no_run_for_one_that_is_late_or_loses_its_receipt() {
    for (first, unlucky) in (1..=7).flat_map(|first| (0..4).map(move |run| (first, run))) {
        live((0..5).map(|run| at(first + 7 * run + u64::from(run > unlucky), 12)));
        let mut life = Life::new();
        for run in 0..5 {
            life.befall("/v1/upload", (run == unlucky).then_some(Mishap::LostResponse));
            assert!(life.run_at(at(first + 7 * run, 12)).unwrap().check_in.is_some(), "{first}, {unlucky}");
        }
        assert_eq!((life.totals()[0], life.days_lost), (life.warnings, 0));
    }
}

#[test]
#[should_panic(expected = "the run went to the fetch")]
fn known_issue_ap58_a_phone_that_comes_back_with_no_token_checks_in_on_its_one_run() {
    assert!(Life::new().run_at(at(20, 12)).unwrap().check_in.is_some(), "the run went to the fetch");
}

/// The days with an upload, of 16 on which the requests that `time_out` do so in the first of two runs.
fn days_with_uploads(time_out: fn(&str) -> bool) -> usize {
    let mut life = Life::new();
    for day in 1..=16 {
        life.set_network(move |path| time_out(path).then_some(Mishap::LostRequest));
        life.run_at(at(day, 8));
        life.befall("/", None);
        life.run_at(at(day, 12));
    }
    days_of(&life.times_of("/v1/upload")).len()
}

#[test]
fn a_phone_whose_first_run_of_each_day_times_out_uploads_in_its_second() {
    assert_eq!(days_with_uploads(|_| true), 16);
}

#[test]
#[should_panic(expected = "a day has no upload")]
fn known_issue_ap52_a_phone_whose_every_shared_run_loses_both_its_posts_keeps_its_token() {
    assert_eq!(days_with_uploads(|path| !path.starts_with("/v1/view")), 16, "a day has no upload");
}

#[test]
fn a_front_that_withholds_views_gets_no_more_uploads_beside_fetches() {
    let mut life = Life::new();
    for day in 1..16 {
        life.befall("/", Some(Mishap::LostResponse));
        [2, 6].into_iter().for_each(|hour| _ = life.run_at(at(day, hour)));
        life.befall("/v1/tokens", Some(Mishap::LostResponse));
        life.run_at(at(day, 10));
    }
    assert!(life.matches().len() <= 3 && life.times_of("/v1/upload").len() == 15, "{:?}", life.matches());
}

#[test]
fn a_ledger_whose_time_stood_still_over_midnight_costs_no_day() {
    for (hours, is_pending) in [1, 5, 7, 20].into_iter().flat_map(|hours| [(hours, true), (hours, false)]) {
        let (mut life, stopped) = (Life::new(), at(2, 0) - 1800);
        if is_pending {
            life.befall("/v1/upload", Some(Mishap::LostResponse));
            life.run_at(stopped);
            life.befall("/", None);
        }
        life.clock_error = (hours * HOUR) as i64;
        assert_eq!(life.run_at(stopped).unwrap().check_in.unwrap().code, "saved");
        life.clock_error = 0;
        life.run_at(at(2, hours));
        assert_eq!(days_of(&life.times_of("/v1/upload")).len(), 2, "{hours}, {is_pending}");
    }
}

/// Runs the app whenever it asks, for so many days.
fn obey(life: &mut Life, days: u64) {
    let mut time = START;
    while time < at(days + 1, 0) {
        time += life.run_at(time).unwrap().seconds_until_next_run;
    }
}

#[test]
fn a_phone_that_is_run_when_it_asks_checks_in_daily_at_any_hour() {
    let mut life = Life::new();
    obey(&mut life, 320);
    let uploads = life.times_of("/v1/upload");
    // A run is shared only if two days in a row have their moments in the last hour. Four come once in 10^8 lives.
    assert!(uploads.len() == 320 && life.matches().len() < 4 && life.runs.len() < 360);
    // Three hours stay empty once in 10^15.
    assert!(uploads.iter().map(|time| time % DAY / HOUR).collect::<BTreeSet<_>>().len() >= 22);
}

#[test]
fn an_issuer_that_always_fails_is_asked_a_few_times_a_day_and_does_not_stop_check_ins() {
    let mut life = Life::new();
    life.befall("/v1/tokens", Some(Mishap::LostResponse));
    (2 * 24..2 * 24 * 16).for_each(|half| _ = life.run_at(at(0, 0) + half * HOUR / 2));
    assert!(life.times_of("/v1/tokens").len() <= 16 * 8 && life.matches().is_empty());
    assert_eq!(life.times_of("/v1/upload").len(), 15);
}

#[test]
fn a_check_in_that_keeps_failing_is_retried_soon_and_does_not_stop_the_fetch() {
    let mut life = Life::new();
    (1..=2).for_each(|run| _ = life.run_at(at(2 * run, 1)));
    life.befall("/v1/upload", Some(Mishap::LostResponse));
    life.go_to(at(12, 0));
    assert_eq!(life.open().check_in().code, "unanswered");
    assert!(life.run_at(at(12, 0)).unwrap().seconds_until_next_run <= LONGEST_RETRY);
    (1..24).for_each(|run| _ = life.run_at(at(12, 0) + 600 * run));
    assert_eq!((life.times_of("/v1/tokens").len(), life.matches().len()), (2, 0));
}

#[test]
fn a_day_on_which_the_app_is_open_is_covered_though_it_has_no_event_and_no_run() {
    let mut life = Life::new();
    for day in 1..=3 {
        life.go_to(at(day, 9));
        life.open();
    }
    life.run_at(at(4, 9));
    assert_eq!(life.totals()[1], 4);
}

#[test]
fn the_days_since_the_phone_started_are_covered_though_the_app_was_not_launched() {
    // Before the opt-in, an hour into the second day, and on the day of the launch.
    for (started, covered) in [(START - 3 * DAY, 5), (at(2, 1), 4), (at(5, 1), 1)] {
        let mut life = Life::installed(RunLength::DEFAULT);
        crate::schedule::set_start(started);
        life.opt_in();
        life.run_at(START);
        life.run_at(at(5, 9));
        assert_eq!(life.totals()[1], covered, "{started}");
    }
}

#[test]
fn runs_before_consent_do_not_put_off_the_first_fetch() {
    let mut life = Life::installed(RunLength::DEFAULT);
    life.open().opt_out().unwrap();
    life.run_at(START);
    assert!(life.times_of("/").is_empty());
    life.opt_in();
    assert_eq!(life.run_at(START + 1).unwrap().tokens.unwrap().code, "stocked");
}

#[test]
fn the_apps_own_fetch_is_kept_apart_from_the_daily_upload_and_cannot_starve_it() {
    for fetches_first in [true, false] {
        let mut life = Life::installed(RunLength::ONE_DAY);
        life.opt_in();
        let mut own_fetches = Vec::new();
        for day in 0..12 {
            life.go_to(at(day, 12));
            for is_fetch in [fetches_first, !fetches_first] {
                if is_fetch {
                    let before = life.times_of("/v1/tokens").len();
                    life.open().fetch_tokens(life.servers.clone());
                    own_fetches.extend(life.times_of("/v1/tokens").split_off(before));
                } else {
                    _ = life.run_at(at(day, 12))
                }
            }
        }
        let uploads = days_of(&life.times_of("/v1/upload"));
        assert!(uploads.is_disjoint(&days_of(&own_fetches)) && uploads.len() >= 5, "{fetches_first}");
    }
}

#[test]
fn a_check_in_that_comes_before_the_ledgers_midnight_is_made_again() {
    let mut life = Life::new();
    life.clock_error = 1800;
    life.run_at(at(1, 12));
    let early = life.run_at(at(2, 0) - 60).unwrap();
    assert!(early.seconds_until_next_run <= LONGEST_RETRY && early.check_in.unwrap().code == "day-used");
    assert_eq!(life.run_at(at(2, 1)).unwrap().check_in.unwrap().code, "saved");
}

#[test]
fn a_run_just_after_midnight_checks_in_if_the_last_check_in_still_bars_the_fetch() {
    for first in [1, 2] {
        live((first..15).step_by(2).flat_map(|day| [at(day + 1, 0) - 60, at(day + 1, 0) + 60]));
    }
}

#[test]
fn a_weekly_phone_skips_no_run_for_an_update_of_the_sdk_or_for_the_apps_own_fetch() {
    for (is_updated, fetches) in [(true, false), (false, true), (true, true)] {
        let mut life = Life::new();
        for day in [7, 14, 21] {
            if is_updated {
                std::fs::write(life.path("app/timetable"), [2]).unwrap();
            }
            life.go_to(at(day, 12));
            if fetches {
                life.open().fetch_tokens(life.servers.clone());
            }
            life.run_at(at(day, 12));
        }
        assert_eq!(life.times_of("/v1/upload").len(), 3, "{is_updated}, {fetches}");
    }
}

#[test]
fn a_phone_whose_clock_is_hours_fast_waits_for_the_ledgers_midnight_without_polling() {
    for hours in [2, 5, 10] {
        let mut life = Life::new();
        life.clock_error = (hours * HOUR) as i64;
        life.run_at(at(1, 12));
        let early = at(2, 0) - hours * HOUR + 60;
        let wait = life.run_at(early).unwrap().seconds_until_next_run;
        assert_eq!(life.run_at(early + wait).unwrap().check_in.unwrap().code, "saved", "{hours}");
    }
}

#[test]
#[should_panic(expected = "the issuer saw the account beside an upload")]
fn known_issue_s10_a_phone_that_is_run_once_a_day_keeps_its_fetches_apart_from_its_uploads() {
    let life = live((1..20).map(|day| at(day, 12)));
    assert!(life.matches().is_empty(), "the issuer saw the account beside an upload");
}
