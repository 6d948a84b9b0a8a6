//! Changes to jobs and rollouts that race, come from an open page, or are decided by a front that has just started.

use std::{fs, time::Duration};

use configuration::Change;
use deployment::{Options, Role};
use front::api::{Client, JobState, NewRollout, NextStage, Promotion, Query, Seen};
use ledger_client::Basis;
use protocol::Entry;
use results::RolloutState;
use tokio::{
    task::block_in_place,
    time::{Instant, sleep},
};

use crate::{
    admission::{START, Stage},
    console::{in_a_browser, link},
    running::{fetch, persist},
    site::eventually,
    teams::{code, job, query},
};

pub const OVERRULED: &str = "COUNTIF(action = 'trusted') / COUNT(*) AS overruled FROM warnings";
pub const MISSED: &str = "COUNTIF(warned = 'no') / COUNT(*) AS missed FROM scam_reports";

pub fn sql(options: &str, what: &str) -> String {
    format!("SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 0.2, days = 2{options}) {what}")
}

pub fn rollout(name: &str, model: u32, percent: u8) -> NewRollout {
    let (sql, guards) = (sql("", OVERRULED), vec![sql("", MISSED)]);
    NewRollout { name: name.into(), sql, guards, model, percent, higher_is_better: Vec::new() }
}

/// With model 1 on offer, and candidates up to the `last`.
pub async fn with_models(last: u8) -> Stage {
    let stage = Stage::start(Options::default()).await;
    for version in 1..=last {
        fs::write(stage.site.path("weights"), [version]).unwrap();
        let flag = if version == 1 { "--yes" } else { "--candidate" };
        eventually(|| stage.site.run(&format!("model publish weights --version {version} {flag}")));
    }
    stage
}

/// The names that have a job which runs or will, by a front that has caught up.
async fn live(front: &Client, prefix: &str) -> Vec<String> {
    let jobs = front.jobs().await.unwrap().into_iter().filter(|it| it.name.starts_with(prefix));
    jobs.filter(|it| matches!(it.state, JobState::Scheduled | JobState::Running)).map(|it| it.name).collect()
}

/// Each refusal that a front makes only once it has all that the ledger had acknowledged.
async fn catch_up(front: &Client) {
    assert_eq!(code(front.retire_job("no such job").await), "unknown_job");
}

#[tokio::test(flavor = "multi_thread")]
async fn the_ledger_refuses_a_write_that_was_decided_before_a_job_or_a_retirement() {
    let stage = Stage::start(Options::default()).await;
    let ledger = stage.site.deployment().ledger().unwrap();
    let basis = async || {
        let size = ledger.reading().await.unwrap().log_size;
        Basis { log: size, configuration: size }
    };
    let create = async |name| {
        persist(async || stage.api.create_job(&job(name, "epsilon = 0.1")).await).await.summary.id
    };
    let first = create("first").await;
    let (before_the_job, second) = (basis().await, create("second").await);
    let retire = |id| Change::RetireJobs([id].into());
    assert!(!ledger.change_on(before_the_job, &retire(first)).await.unwrap());
    assert!(ledger.configuration().await.unwrap().retired.is_empty());

    let before_the_retirement = basis().await;
    for _ in 0..2 {
        assert!(
            ledger.change_on(before_the_retirement, &retire(first)).await.unwrap(),
            "a repeat is harmless"
        );
    }
    assert!(!ledger.change_on(before_the_retirement, &retire(second)).await.unwrap());
    let (third, count) = (Entry::Job(job("third", "epsilon = 0.1")), stage.api.jobs().await.unwrap().len());
    ledger.append_job(&third, count, before_the_retirement).await.unwrap_err();
    catch_up(&stage.api).await;
    assert_eq!(code(stage.api.job("third").await), "unknown_job");
    persist(async || ledger.append_job(&third, count, basis().await).await).await;
}

/// Whatever the timing, only these outcomes are right. The delays only spread the second request over the first.
#[tokio::test(flavor = "multi_thread")]
async fn a_rollback_or_a_retirement_holds_whenever_it_comes_in_another_fronts_change() {
    let stage = with_models(2).await;
    let [one, other] = <[_; 2]>::try_from(stage.fronts()).ok().unwrap();
    let (mut widening, mut amending) = (Duration::ZERO, Duration::ZERO);
    for round in 0..8 {
        let name = format!("trial-{round}");
        persist(async || one.start_rollout(&rollout(&name, 2, 1)).await).await;
        let (began, delay) = (Instant::now(), widening * round / 8);
        let widen = async { (one.widen_rollout(&name, NextStage { percent: 50 }).await, began.elapsed()) };
        let ((widened, took), back) = tokio::join!(widen, async {
            sleep(delay).await;
            other.roll_back(&name).await
        });
        widening = widening.max(took);
        assert!(widened.as_ref().err().is_none_or(|it| it.code() == Some("cannot_roll_out")), "{widened:?}");
        assert_eq!(back.unwrap().state, RolloutState::RolledBack, "{delay:?} into {took:?}");
        catch_up(&one).await;
        assert_eq!(live(&one, &name).await, [""; 0], "{delay:?} into {took:?}");

        let name = format!("job-{round}");
        one.create_sql_job(&query(&name, "epsilon = 0.2, renew = TRUE")).await.unwrap();
        let amendment = Query { amend: true, ..query(&name, "epsilon = 0.3, renew = TRUE") };
        let (began, delay) = (Instant::now(), amending * round / 8);
        let amend = async { (one.create_sql_job(&amendment).await, began.elapsed()) };
        let ((amended, took), retired) = tokio::join!(amend, async {
            sleep(delay).await;
            other.retire_job(&name).await
        });
        amending = amending.max(took);
        assert!(amended.as_ref().err().is_none_or(|it| it.code() == Some("cannot_amend")), "{amended:?}");
        retired.unwrap();
        catch_up(&one).await;
        assert_eq!(live(&one, &name).await, [""; 0], "{delay:?} into {took:?}");
    }

    let first = one.start_rollout(&rollout("last", 2, 1)).await.unwrap();
    let seen = Seen { job: Some(first.stages[0].job), state: Some(first.state), verdict: None };
    let one = one.having(seen);
    let (promoted, back) =
        tokio::join!(one.promote_rollout("last", Promotion { force: true }), other.roll_back("last"));
    assert!(promoted.is_ok() != back.is_ok(), "{promoted:?} {back:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_open_page_changes_only_what_it_shows() {
    let stage = with_models(4).await;
    let mut door = stage.site.start("console");
    block_in_place(|| in_a_browser("stale.test.js", &[("LINK", &link(&mut door))]));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_front_that_starts_beside_silent_witnesses_ends_no_rollout() {
    let stage = with_models(2).await;
    let id = persist(async || stage.api.start_rollout(&rollout("trial", 2, 10)).await).await.stages[0].job;
    stage.advance_to(START.plus(1)).await;
    assert!(stage.offer().await.jobs.contains(&id));
    let silent = Vec::from_iter(stage.cluster.with_role(Role::Witness).take(2));
    silent.iter().for_each(|it| it.pause());
    stage.cluster.process("front-1").unwrap().restart().unwrap();
    // It has the log, and the ledger can confirm nothing. Its watcher looks every second, and no length of wait is too long.
    _ = tokio::time::timeout(
        Duration::from_secs(5),
        persist(async || fetch(&stage.site, "/log/checkpoint").await),
    )
    .await;
    sleep(Duration::from_secs(2)).await;
    silent.iter().for_each(|it| it.resume());
    let report = persist(async || stage.api.start_rollout(&rollout("trial", 2, 10)).await).await;
    assert_eq!((report.state, report.stages[0].job), (RolloutState::Running, id));

    // As an earlier release could leave it. Nothing would ever stop such a stage.
    let guard = stage.api.job("trial.missed").await.unwrap().summary.id;
    let ledger = stage.site.deployment().ledger().unwrap();
    persist(async || ledger.change(&Change::RetireJobs([guard].into())).await).await;
    persist(async || live(&stage.api, "trial").await.first().cloned().map_or(Ok(()), Err)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rollout_starts_again_that_day_and_goes_on_at_the_same_share() {
    let stage = with_models(2).await;
    let Stage { site, api, .. } = &stage;
    fs::write(site.path("trial.sql"), sql("", OVERRULED)).unwrap();
    let start = |percent| format!("rollout start trial.sql --model 2 --percent {percent}");
    for percent in [10, 1, 1] {
        assert!(eventually(|| site.run(&start(percent))).starts_with("Logged."));
        site.ok("rollout widen trial --percent 50");
        site.ok("rollout back trial");
    }
    assert!(site.ok("rollout show trial").contains("The stage of 50% was called off"));
    assert!(site.ok(&start(1)).starts_with("Logged."));
    stage.advance_to(START.plus(1)).await;
    for repeat in [&start(1), "rollout widen trial --percent 1"] {
        assert!(site.ok(repeat).contains("logged already"), "{repeat}");
    }
    stage.advance_to(START.plus(25)).await;
    assert!(site.ok("rollout widen trial --percent 1").starts_with("Logged.\nFrom 2030-01-03 00:00"));
    assert!(site.ok("rollout widen trial --percent 1").contains("logged already"));
    let stages = api.roll_back("trial").await.unwrap().stages;
    assert_eq!(
        Vec::from_iter(stages.iter().map(|it| (it.slots.start, it.is_called_off))),
        [(START, false), (START.plus(48), true)]
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_job_whose_amendment_was_retired_is_not_said_to_be_created_again() {
    let Stage { api, .. } = &Stage::start(Options::default()).await;
    let first = query("phones", "epsilon = 0.1, start = '2030-01-01'");
    let logged = persist(async || api.create_sql_job(&first).await).await.job;
    let amendment =
        api.create_sql_job(&Query { amend: true, ..query("phones", "epsilon = 0.2") }).await.unwrap();
    api.retire_job(amendment.summary.id).await.unwrap();
    assert_eq!([code(api.create_sql_job(&first).await), code(api.create_job(&logged).await)], ["retired"; 2]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stage_is_watched_however_its_question_is_spelt() {
    let stage = with_models(2).await;
    persist(async || stage.api.start_rollout(&rollout("trial", 2, 10)).await).await;
    let mut job = stage.api.job("trial").await.unwrap().job;
    let ledger = stage.site.deployment().ledger().unwrap();
    let retire = async |name| {
        let id = stage.api.job(name).await.unwrap().summary.id;
        persist(async || ledger.change(&Change::RetireJobs([id].into())).await).await;
    };
    retire("trial").await;
    job.question = job.question.replace("attach", "\\u0061ttach");
    stage.api.create_job(&job).await.unwrap();
    retire("trial.missed").await;
    persist(async || live(&stage.api, "trial").await.first().cloned().map_or(Ok(()), Err)).await;
}
