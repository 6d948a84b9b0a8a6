//! Clocks and the plans that they follow.

use std::time::{Duration, Instant};

use platform::{Clock, ClockPlan, Leg, real_ms};
use tokio::time::{sleep, timeout};

const DEADLINE: Duration = Duration::from_secs(60);
const DAY: Duration = Duration::from_secs(86_400);

#[test]
fn a_plan_is_piecewise_linear() {
    let legs = vec![
        Leg { from_real_ms: 1_000, protocol_s: 500, speed: 3_600.0 },
        Leg { from_real_ms: 3_000, protocol_s: 7_700, speed: 0.0 },
        Leg { from_real_ms: 4_000, protocol_s: 100, speed: 1.0 },
    ];
    let plan = ClockPlan { legs, error_s: 0 };
    assert_eq!([0, 1_000, 1_500, 3_999, 6_500].map(|ms| plan.at(ms)), [500, 500, 2_300, 7_700, 102]);
    assert_eq!(ClockPlan::default().at(1_700_000_000_999), 1_700_000_000);
}

#[test]
fn a_missing_or_senseless_plan_is_refused() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("clock.json");
    assert!(ClockPlan::starting_now(1, f64::NAN).write(&path).is_err());
    assert!(Clock::follow(&path).is_err());
    std::fs::write(&path, r#"{"legs":[{"from_real_ms":0,"protocol_s":0,"speed":-1}]}"#).unwrap();
    assert!(Clock::follow(&path).is_err());
    assert!(Clock::new(None).unwrap().now().abs_diff(real_ms() / 1000) < DEADLINE.as_secs());
}

#[tokio::test]
async fn a_sleeper_follows_a_change_of_speed() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("clock.json");
    ClockPlan::starting_now(1_000, 0.0).write(&path).unwrap();
    let clock = Clock::follow(&path).unwrap();
    let mut sleeper = Box::pin(clock.sleep(|| DAY));
    assert!(timeout(Duration::from_millis(120), &mut sleeper).await.is_err());
    assert_eq!((clock.now(), clock.real(DAY)), (1_000, DAY));

    ClockPlan::starting_now(1_000, 864_000.0).write(&path).unwrap();
    timeout(DEADLINE, sleeper).await.unwrap();
    assert!(clock.now() >= 1_000 + DAY.as_secs() - 1);
    assert_eq!(clock.real(DAY), Duration::from_millis(100));

    std::fs::remove_file(&path).unwrap();
    sleep(Duration::from_millis(30)).await;
    assert_eq!(clock.speed(), 864_000.0);
}

#[tokio::test]
async fn a_sleep_neither_spins_on_a_fast_clock_nor_hangs_on_a_stopped_one() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("clock.json");
    for speed in [1e9, 0.0] {
        ClockPlan::starting_now(1_000, speed).write(&path).unwrap();
        let (clock, started) = (Clock::follow(&path).unwrap(), Instant::now());
        timeout(DEADLINE, clock.sleep(|| Duration::from_millis(100))).await.unwrap();
        assert!(started.elapsed() >= Duration::from_millis(50));
    }
}

#[tokio::test]
async fn a_jump_just_after_a_sleeper_has_read_the_clock_wakes_it() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("clock.json");
    ClockPlan::starting_now(0, 1.0).write(&path).unwrap();
    let clock = Clock::follow(&path).unwrap();
    let until_tomorrow = || {
        let left = DAY - Duration::from_secs(clock.now());
        ClockPlan::starting_now(2 * DAY.as_secs(), 1.0).write(&path).unwrap();
        while clock.now() < DAY.as_secs() {
            std::thread::sleep(Duration::from_millis(5));
        }
        left
    };
    timeout(DEADLINE, clock.sleep(until_tomorrow)).await.unwrap();
}
