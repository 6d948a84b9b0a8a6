//! Phones that run out of budget, through a real cluster: what is released, and what the engineer is told.

use std::fs;

use deployment::Options;
use futures_util::future::join_all;
use phone::{Columns, Config, Limits, MemoryStorage, Outcome, Phone, Step, Verdict, Warning};
use protocol::{Slot, Slots};

use crate::{
    admission::{START, Stage},
    releases::Phones,
    running::{persist, to_front, wait_until_offered},
    site::eventually,
};

/// Are warned on both days, and as many more on each day alone.
const CROWD: usize = 300;
/// Its budget of ρ = 0.0118 pays for one answer of 0.0067, and not for two.
const SHARP: &str = "SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 1, noise = 9, start = '2030-01-01')
    COUNT(*, contribution_bounds_per_group => (0, 1), noise => 30) AS warnings FROM warnings";
const RATE: &str = "SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 4, start = '2030-01-01')
    COUNTIF(warnings_seen > 0) AS warned FROM check_ins";

async fn warn_and_check_in(phone: &mut Phone<MemoryStorage>, phones: &Phones, slot: Slot) {
    phone.record(Warning::new(Columns::default())).unwrap();
    loop {
        let mut step = phone.check_in(slot.time());
        while let Ok(Step::Send(requests)) = step {
            let answers = requests.into_iter().map(async |it| phones.send(&it.path, it.body).await.ok());
            step = phone.resume(join_all(answers).await);
        }
        match step {
            Ok(Step::Done(Outcome::Answered { verdict, .. })) => return assert_eq!(verdict, Verdict::Saved),
            Err(refusal) => assert_eq!(refusal.advice(), phone::Advice::Retry, "{refusal}"),
            Ok(other) => panic!("{other:?}"),
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn phones_that_have_spent_a_job_s_budget_are_left_out_and_the_results_warn_of_it() {
    let stage = Stage::start(Options::default()).await;
    for (file, sql) in [("sharp.sql", SHARP), ("rate.sql", RATE)] {
        fs::write(stage.site.path(file), sql).unwrap();
        eventually(|| stage.site.run(&format!("job create {file}")));
    }
    let sharp = stage.api.job("sharp").await.unwrap().summary.id;
    let config = Config::shared(
        stage.site.deployment().trust().unwrap(),
        stage.site.deployment().endorsers().unwrap(),
        Limits::default(),
    );
    let new_phone = |_| Phone::open(config.clone(), MemoryStorage::default()).unwrap();
    let mut crowd: Vec<_> = (0..5 * CROWD).map(new_phone).collect();
    let (https, front) = to_front(&stage.site);
    let phones = Phones { config: config.clone(), https, front };

    for day in 0..2 {
        let slot = START.plus(24 * day as u32);
        stage.advance_to(slot).await;
        wait_until_offered(&stage.site, sharp).await;
        for some in crowd[day * CROWD..][..2 * CROWD].chunks_mut(20) {
            join_all(some.iter_mut().map(|phone| warn_and_check_in(phone, &phones, slot))).await;
        }
    }
    stage.advance_to(START.plus(50)).await;
    let days = [0, 24].map(|hours| Slots::starting(START.plus(hours), 24));
    for (slots, truth) in days.into_iter().zip([2 * CROWD, CROWD]) {
        let report = persist(async || stage.api.release(sharp, slots).await).await;
        assert!(report.rows[0].estimates[0].value.abs_diff(truth as i64) < 7 * 9, "{report:?}");
    }
    let measured =
        async || stage.api.held_back(sharp, days[1].end).await.ok().filter(|it| it.measured_in.is_some());
    let estimate = persist(async || measured().await.ok_or("it is only forecast")).await;
    assert!(estimate.is_large && (estimate.share - 0.5).abs() < 0.15, "{estimate:?}");
    let said = stage.site.ok("release get sharp");
    assert!(said.contains("Warning: these counts are too low") && said.contains("held back about"), "{said}");
    assert!(
        said.contains(&format!("about {:.1}%", 100.0 * estimate.share)),
        "the reader's own measure: {said}"
    );
    assert!(said.contains("missing because the app was newly installed"), "{said}");
    // The mark follows from the job, so it needs no measurement.
    assert!(said.contains("May be too low"), "{said}");
    for command in ["export sharp", "get sharp --json", "get sharp --format jsonl"] {
        assert!(stage.site.ok(&format!("release {command}")).contains("may_hold_back"), "{command}");
    }
    assert_eq!(
        stage.api.release(sharp, days[1]).await.unwrap().caveats,
        [query::Caveat::Bounded, query::Caveat::MayHoldBack]
    );
    assert!(!stage.site.ok("release export rate").contains("may_hold_back"));
    assert!(!stage.site.ok("release get rate").contains("held back"));

    // On the third day only phones that have spent nothing are warned.
    wait_until_offered(&stage.site, sharp).await;
    for some in crowd[3 * CROWD..].chunks_mut(20) {
        join_all(some.iter_mut().map(|phone| warn_and_check_in(phone, &phones, START.plus(50)))).await;
    }
    crate::lacks::settle(&stage, START.plus(72), &["sharp", "rate"]).await;
    let warns = |command: &str| {
        let output = stage.site.command(&format!("release {command}")).output().unwrap();
        assert!(output.status.success(), "{output:?}");
        String::from_utf8_lossy(&output.stderr).contains("these counts are too low")
    };
    assert_eq!(
        ["export sharp", "sum sharp", "sum sharp --json", "sum rate"].map(warns),
        [true, true, true, false]
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_release_is_marked_once_other_jobs_could_have_used_up_a_phone_s_limit() {
    let stage = Stage::start(Options::default()).await;
    let create = |name: &str, options: &str| {
        let sql = format!("SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS ({options}) COUNT(*) AS n FROM warnings");
        fs::write(stage.site.path(&format!("{name}.sql")), sql).unwrap();
        eventually(|| stage.site.run(&format!("job create {name}.sql")));
    };
    // One job follows another. The first can spend its whole budget in a day, and the second in two.
    // Together they then pass the limit.
    create("first", "epsilon = 0.78, noise = 12, days = 1, start = '2030-01-01'");
    create("second", "epsilon = 4.33, noise = 2, start = '2030-01-02'");
    create("safe", "epsilon = 0.05, max_groups_contributed = 1, days = 3, start = '2030-01-01'");
    let safe = stage.api.job("safe").await.unwrap().summary.id;
    for day in 0..3 {
        stage.advance_to(START.plus(24 * day)).await;
        wait_until_offered(&stage.site, safe).await;
    }
    stage.advance_to(START.plus(74)).await;
    for (day, is_marked) in [(0, false), (1, false), (2, true)] {
        let slots = Slots::starting(START.plus(24 * day), 24);
        let served = persist(async || stage.api.release(safe, slots).await).await.caveats;
        let said = stage.site.ok(&format!("release get safe {} --wait", day + 1));
        let marks = (
            served == [query::Caveat::Bounded, query::Caveat::SharedLimit],
            said.contains("May be too low: other jobs"),
        );
        assert_eq!(marks, (is_marked, is_marked), "{said}");
    }
}
