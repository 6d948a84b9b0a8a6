//! Whatever befalls its requests and its files.

use std::fs;

use protocol::{Dimension, Domain, Entry};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{Mishap::*, *};

fn code(work: Option<DailyWork>) -> String {
    work.unwrap().check_in.unwrap().code
}

fn publish_model(life: &Life, version: u32) {
    let world = &mut lock(&life.servers).world;
    world.offer.models = vec![world.log_model(version, &version.to_le_bytes())];
    world.publish();
}

#[test]
fn every_warning_is_counted_once_or_held_or_reported_lost_whatever_goes_wrong() {
    live_through(&[NoConnection, LostRequest, LostResponse, KilledBefore, KilledAfter], |life| life);
}

#[test]
fn every_warning_is_counted_once_or_held_or_reported_lost_though_runs_are_also_stopped() {
    let all = &[NoConnection, LostRequest, LostResponse, KilledAfter, StoppedBefore, StoppedAfter];
    live_through(all, Life::stoppable);
}

/// Sixteen lives, in which each of `all` befalls one request in twelve.
fn live_through(all: &'static [Mishap], prepare: fn(Life) -> Life) {
    for seed in 0..16 {
        // With runs of four days, the phone has no due day to draw.
        let mut life = prepare(Life::installed(RunLength::try_from(4).unwrap()));
        life.opt_in();
        let (mut dice, mut time) = (ChaCha8Rng::seed_from_u64(seed), START);
        let mut missing = 0;
        for version in 1..=8 {
            let mut faults = ChaCha8Rng::seed_from_u64(dice.random());
            life.set_network(move |_| all.get(faults.random_range(0..12)).copied());
            publish_model(&life, version);
            for _ in 0..8 {
                let names = ["timetable", "entries", "checkpoint", "opt-out", "../vault/state"];
                match dice.random_range(0..10) {
                    0 => life.clock_error = dice.random_range(-7200..7200),
                    1 => _ = fs::remove_file(life.path("app").join(names[dice.random_range(0..names.len())])),
                    2 => life.open().name_domains(dice.random()).unwrap(),
                    _ => {}
                }
                time += dice.random_range(1..DAY);
                life.run_at(time);
            }
            // One healthy day puts everything right.
            life.befall("/", None);
            time = time.next_multiple_of(DAY);
            for _ in 0..4 {
                time += 4 * HOUR;
                life.run_at(time);
            }
            assert!(days_of(&life.times_of("/v1/upload")).contains(&(time / DAY)), "seed {seed}");
            assert_eq!(life.open().load_model(None).unwrap().version, version, "seed {seed}");
            let (before, reported) = (missing, std::mem::take(&mut life.days_lost));
            missing = life.missing_warnings();
            assert!(
                missing == before || missing > before && reported > 0,
                "seed {seed}: {before}, {missing}"
            );
        }
    }
}

#[test]
fn a_download_that_outlasts_every_run_stops_neither_tokens_nor_uploads() {
    for hours in [&[20][..], &[4, 20]] {
        let mut life = Life::new();
        publish_model(&life, 1);
        life.befall("/v1/blobs", Some(KilledAfter));
        (1..32).for_each(|day| hours.iter().for_each(|hour| _ = life.run_at(at(day, *hour))));
        assert_eq!(life.times_of("/v1/upload").len(), 31);
    }
}

#[test]
fn a_model_is_downloaded_at_the_next_run_whatever_became_of_the_last_download_or_the_upload() {
    for start in ["/v1/blobs", "/v1/upload"] {
        let mut life = Life::new();
        publish_model(&life, 1);
        life.befall(start, Some(LostRequest));
        assert!(life.run_at(at(1, 1)).unwrap().seconds_until_next_run <= LONGEST_RETRY);
        life.befall("/v1/upload", Some(LostRequest));
        life.run_at(at(1, 1) + LONGEST_RETRY);
        assert_eq!(life.open().load_model(None).unwrap().version, 1);
    }
}

#[test]
fn the_days_first_check_in_asks_again_for_its_view() {
    let (mut life, mut views) = (Life::new(), 0..);
    life.set_network(move |path| {
        (path.starts_with("/v1/view") && views.next() == Some(0)).then_some(NoConnection)
    });
    assert_eq!(code(life.run_at(at(1, 20))), "saved");
}

#[test]
fn a_pending_upload_is_sent_though_the_timetable_is_lost() {
    let mut life = Life::new();
    life.befall("/v1/upload", Some(KilledBefore));
    assert!(life.run_at(at(1, 20)).is_none());
    fs::remove_file(life.path("app/timetable")).unwrap();
    life.befall("/", None);
    assert_eq!((code(life.run_at(at(2, 8))), life.totals()[0]), ("saved".into(), 3));
}

#[test]
fn an_upload_that_the_history_had_no_room_for_is_carried() {
    let mut life = Life::new();
    fs::create_dir(life.path(&format!("app/history-{}.new", at(1, 20) / HOUR))).unwrap();
    assert_eq!(code(life.run_at(at(1, 20))), "storage");
    assert_eq!((code(life.run_at(at(4, 8))), life.totals()[0]), ("saved".into(), 3));
}

/// Its user turns domains off while an upload that has met `mishap` is pending.
fn withdraws_domains(is_asked_for_them: bool, mishap: Mishap) -> Life {
    let mut life = Life::new();
    if is_asked_for_them {
        let world = &mut lock(&life.servers).world;
        let dimensions = vec![Dimension { column: "link".into(), domain: Domain::Opaque }];
        let job = world.log(Entry::Job(Job { dimensions, ..job("domains") }.calibrated().unwrap()));
        world.offer.jobs.push(job);
    }
    life.open().name_domains(true).unwrap();
    life.befall("/v1/upload", Some(mishap));
    assert_eq!(code(life.run_at(at(1, 20))), "unanswered");
    life.befall("/", None);
    assert_eq!(life.open().history().unwrap()[0].text.contains("private.example"), is_asked_for_them);
    life.open().name_domains(false).unwrap();
    life
}

#[test]
fn turning_domains_off_leaves_none_that_was_never_sent() {
    let life = withdraws_domains(true, NoConnection);
    for file in fs::read_dir(life.path("app")).unwrap().map(|it| it.unwrap().path()) {
        assert!(
            !String::from_utf8_lossy(&fs::read(&file).unwrap_or_default()).contains("private.example"),
            "{file:?}"
        );
    }
}

#[test]
fn turning_domains_off_keeps_an_upload_that_cannot_name_one_and_reports_any_other_that_gets_no_verdict() {
    let mut life = withdraws_domains(false, LostRequest);
    assert_eq!((code(life.run_at(at(2, 8))), life.totals()[0]), ("saved".into(), 3));
    let mut life = withdraws_domains(true, LostRequest);
    publish_model(&life, 1);
    // No verdict can be had, and the run that gives up is killed before it can say so.
    life.set_network(|path| {
        path.starts_with("/v1/blobs")
            .then_some(KilledBefore)
            .or(path.starts_with(digests::PATH).then_some(LostRequest))
    });
    assert!(life.run_at(at(9, 8)).is_none());
    life.befall("/", None);
    assert_eq!([10, 11].map(|day| code(life.run_at(at(day, 8)))), ["earlier-lost", "saved"]);
    assert_eq!(life.days_lost, 1);
}

#[test]
fn an_upload_that_may_name_a_domain_is_never_sent_again_and_its_warnings_count_once() {
    for mishap in [LostRequest, LostResponse] {
        let mut life = withdraws_domains(true, mishap);
        life.open().name_domains(true).unwrap();
        let sent = life.times_of("/v1/upload").len();
        life.run_at(at(1, 21));
        assert_eq!((code(life.run_at(at(2, 8))), life.totals()[0]), ("saved".into(), 4));
        assert_eq!(life.times_of("/v1/upload").len(), sent + 1);
        let world = &lock(&life.servers).world;
        assert_eq!(
            world.read(world.posts().last().unwrap())[2][0].1,
            [2],
            "only the two new warnings name theirs"
        );
    }
}

#[test]
fn an_upload_that_a_move_to_another_deployment_gave_up_is_reported() {
    let mut life = Life::new();
    life.befall("/v1/upload", Some(KilledBefore));
    life.run_at(at(1, 20));
    life.befall("/", None);
    lock(&life.servers).world = World::with_origin("tally.test/other", RunLength::DEFAULT, []);
    drop(life.open());
    assert_eq!((code(life.run_at(at(2, 8))), life.days_lost), ("earlier-lost".into(), 1));
}

#[test]
fn a_shared_run_downloads_the_model_too() {
    let mut life = Life::new();
    publish_model(&life, 1);
    assert!(life.run_at(at(12, 9)).is_some_and(|work| work.tokens.is_some() && work.check_in.is_some()));
    assert_eq!(life.open().load_model(None).unwrap().version, 1);
}

#[test]
fn no_damage_to_the_end_of_the_state_passes_for_a_restore() {
    let mut life = Life::new();
    for (day, from_end) in (1..).zip([5, 12, 20, 28, 4120]) {
        life.run_at(at(day, 8));
        let mut file = fs::read(life.path("app/state")).unwrap();
        *file.iter_mut().nth_back(from_end).unwrap() ^= 4;
        fs::write(life.path("app/state"), file).unwrap();
        assert!(life.open().store.phone().token_stock(at(day, 9)).days > 0, "{from_end}");
    }
    assert_eq!((code(life.run_at(at(6, 8))), life.totals()[0]), ("saved".into(), 7));
}

#[test]
fn an_older_model_makes_way_once_all_of_a_newer_one_that_then_fits_has_come() {
    let mut life = Life::new();
    fs::write(life.path("app.quota"), (7 << 20).to_string()).unwrap();
    for (version, megabytes, mishap, runs) in
        [(1, 2, None, 1), (2, 2, Some(LostResponse), 1), (3, 2, None, 3), (4, 4, None, 3)]
    {
        {
            let world = &mut lock(&life.servers).world;
            let model = world.log_model(version, &vec![version as u8; megabytes << 20]);
            world.offer.models.push(model);
        }
        life.befall("/v1/blobs", mishap);
        life.run_at(at(version.into(), 8));
        assert_eq!(life.open().load_model(None).unwrap().version, runs);
    }
}

#[test]
fn the_daily_work_never_deletes_a_model_that_the_app_asks_for_by_its_version() {
    let asks: [fn(&Tally) -> bool; 2] =
        [|it| it.update_model(Some(1)).is_ok(), |it| it.load_model(Some(1)).is_ok()];
    for ask in asks {
        let mut life = Life::new();
        fs::write(life.path("app.quota"), (7 << 20).to_string()).unwrap();
        for version in [1, 2] {
            {
                let world = &mut lock(&life.servers).world;
                let model = world.log_model(version, &vec![version as u8; 2 << 20]);
                world.offer.models.push(model);
            }
            life.run_at(at(version.into(), 8));
            assert!(if version == 1 { ask(&life.open()) } else { life.open().load_model(Some(1)).is_ok() });
        }
        assert_eq!(life.open().update_model(None).unwrap().version, 2, "the app itself may move on");
    }
}

#[test]
fn an_attached_model_that_is_not_kept_is_downloaded_only_once() {
    // It fits at first, and then makes way for the second model. Or it never fits.
    for attached_bytes in [1 << 20, 5 << 20] {
        let (mut life, attached) = (Life::new(), vec![9; attached_bytes]);
        fs::write(life.path("app.quota"), (15 << 19).to_string()).unwrap();
        for day in 1..=4 {
            if day <= 2 {
                let world = &mut lock(&life.servers).world;
                let model = world.log_model(day, &vec![day as u8; (2 * day as usize + 1) << 19]);
                world.offer.models.push(model);
                if day == 1 {
                    let candidate = world.log_model(9, &attached);
                    let job = world.log_future_job("rollout", &[candidate]);
                    world.offer.jobs.push(job);
                }
            }
            life.run_at(at(day.into(), 8));
        }
        assert_eq!(life.open().load_model(None).unwrap().version, 2);
        assert_eq!(life.times_of(&format!("/v1/blobs/{}", protocol::Hash::of(&attached))).len(), 1);
    }
}

#[test]
fn a_run_with_no_network_does_not_use_up_the_retries_of_the_days_first_check_in() {
    let (mut life, mut views) = (Life::new(), 0..);
    life.befall("/", Some(NoConnection));
    assert_eq!(code(life.run_at(at(1, 8))), "unreachable");
    life.set_network(move |path| {
        (path.starts_with("/v1/view") && views.next() == Some(0)).then_some(LostRequest)
    });
    assert_eq!(code(life.run_at(at(1, 20))), "saved");
}

#[test]
fn the_only_model_stays_if_a_new_one_does_not_fit_whatever_the_order_of_its_files() {
    for sizes in [[3 << 20, 1 << 20], [1 << 20, 3 << 20]] {
        let mut life = Life::new();
        fs::write(life.path("app.quota"), (15 << 19).to_string()).unwrap();
        for (version, sizes) in [(1, &[2 << 20][..]), (2, &sizes)] {
            {
                let world = &mut lock(&life.servers).world;
                let files =
                    sizes.iter().enumerate().map(|(n, size)| (n.to_string(), world.blob(&vec![1; *size])));
                let model = protocol::Model { version, files: files.collect() };
                let model = world.log(Entry::Model(model));
                world.offer.models.push(model);
            }
            life.run_at(at(version.into(), 8));
            assert_eq!(life.open().load_model(None).unwrap().version, 1);
        }
    }
}
