//! Nothing that goes wrong with a job's notes or a rollout's files opens its results to another team.

use std::fs;

use deployment::Options;
use front::api::NewRollout;
use protocol::{Entry, Job};
use serde_json::{Value, json};

use crate::{
    admission::{START, Stage},
    deciding::{MISSED, OVERRULED, rollout, sql, with_models},
    running::{log, persist},
    teams::{clients, code, get, job, team},
};

/// Whether `token` may read the results of `name`.
async fn may_read(stage: &Stage, token: &str, name: &str) -> bool {
    match get(stage, token, &format!("/api/jobs/{name}/export/csv")).await {
        Err(code) if code == "not_a_reader" => false,
        answer => answer.map(|_| true).expect(name),
    }
}

fn noting(job: Job, edit: impl Fn(&mut Value)) -> Job {
    let mut notes = serde_json::from_str(&job.notes).unwrap();
    edit(&mut notes);
    Job { notes: notes.to_string(), ..job }
}

#[tokio::test(flavor = "multi_thread")]
async fn notes_that_cannot_be_read_are_refused_and_open_nothing_if_they_are_logged() {
    let stage = Stage::start(Options::default()).await;
    let (safety, growth) = (team(&stage, "safety", 70), team(&stage, "growth", 20));
    let (ours, _) = (clients(&stage, &safety).await.remove(0), clients(&stage, &growth).await);
    let private = || job("private", "epsilon = 0.1, team = 'safety'");
    for (name, value) in [("readers", json!("board")), ("reader", json!([])), ("renews", json!("yes"))] {
        let refusal = ours.create_job(&noting(private(), |it| it[name] = value.clone())).await.unwrap_err();
        assert!(refusal.code() == Some("bad_job") && refusal.to_string().contains("note"), "{refusal}");
    }
    log(&stage.site, &[Entry::Job(noting(private(), |it| it["readers"] = json!("board")))]).await;
    assert_eq!(persist(async || ours.job("private").await).await.summary.team, "safety");
    assert!(may_read(&stage, &safety, "private").await && !may_read(&stage, &growth, "private").await);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rate_of_the_wrong_columns_is_refused_or_read_and_ends_no_front() {
    let stage = Stage::start(Options::default()).await;
    let token = stage.site.deployment().token(front::api::Role::Reader).unwrap();
    let rate =
        query::compile("rate", &sql("", OVERRULED), &query::Schema::EXAMPLE.parse().unwrap(), START).unwrap();
    let over = |column: usize| {
        noting(Job { name: format!("over-{column}"), ..rate.clone() }, |it| {
            it["measures"][0]["ratio"]["denominator"] = column.into()
        })
    };
    persist(async || stage.api.create_job(&over(0)).await).await;
    assert_eq!(code(stage.api.create_job(&over(99)).await), "bad_job");
    log(&stage.site, &[Entry::Job(over(99))]).await;
    for name in ["over-0", "over-99"] {
        persist(async || stage.api.job(name).await).await;
        get(&stage, token.reveal(), &format!("/api/jobs/{name}/held-back/{}", START.0 + 24))
            .await
            .expect(name);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rollout_has_one_list_of_readers_and_an_edited_one_is_no_repeat() {
    let stage = with_models(3).await;
    let (site, safety, growth) = (&stage.site, team(&stage, "safety", 70), team(&stage, "growth", 20));
    let (ours, _) = (clients(&stage, &safety).await.remove(0), clients(&stage, &growth).await);
    for options in [", readers = ''", ", team = 'growth'"] {
        let guarded = NewRollout { guards: vec![sql(options, MISSED)], ..rollout("trial", 2, 1) };
        assert_eq!(code(ours.start_rollout(&guarded).await), "bad_rollout", "{options}");
    }

    let start = |name: &str, options: &str, what: &str, model: u8| {
        fs::write(site.path(&format!("{name}.sql")), sql(options, what)).unwrap();
        site.run(&format!("rollout start {name}.sql --model {model} --token {safety}"))
    };
    start("open", "", OVERRULED, 2).unwrap();
    for options in [", readers = ''", ", threshold = 1000", ", start = '2030-01-05'", ", description = 'Why'"]
    {
        assert!(start("open", options, OVERRULED, 2).expect_err(options).contains("under way"), "{options}");
    }
    assert!(start("open", "", OVERRULED, 2).unwrap().contains("logged already"));
    assert!(may_read(&stage, &growth, "open.overruled").await);
    ours.roll_back("open").await.unwrap();

    // The second has the first one's list, for a rate whose name is new.
    start("trial", ", readers = ''", OVERRULED, 2).unwrap();
    ours.roll_back("trial").await.unwrap();
    start("trial", "", MISSED, 3).unwrap();
    assert!(!may_read(&stage, &growth, "trial.missed").await);
    assert!(start("trial", "", MISSED, 3).unwrap().contains("logged already"));
    ours.roll_back("trial").await.unwrap();

    // Nor does a stage show a rate whose name has a list.
    ours.create_job(&job("next.missed", "epsilon = 0.1, readers = ''")).await.unwrap();
    ours.retire_job("next.missed").await.unwrap();
    start("next", "", MISSED, 3).unwrap();
    assert!(!may_read(&stage, &growth, "next.missed").await);
    assert_eq!(get(&stage, &growth, "/api/rollouts/next").await, Err("not_a_reader".into()));
}
