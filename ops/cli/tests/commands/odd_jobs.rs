//! The operator logs jobs that no compiler makes, and every route, watcher, command and page meets them.

#[path = "../../../../lib/results/src/odd_jobs/making.rs"]
mod making;

use std::fs;

use front::api::Role;
use protocol::{Entry, Job};
use query::Schema;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use crate::{
    admission::START,
    console::{in_a_browser, link},
    deciding::{rollout, with_models},
    running::{log, persist},
    teams::{get, query},
};

const NAMES: usize = 20;

#[tokio::test(flavor = "multi_thread")]
async fn no_logged_job_ends_a_server_a_command_or_a_page() {
    let stage = with_models(2).await;
    let (site, token) = (&stage.site, stage.site.deployment().token(Role::Publisher).unwrap());
    let seed = std::env::var("SEED").map_or(0, |it| it.parse().unwrap());
    let (compiled, mut dice) =
        (making::compiled(&Schema::EXAMPLE.parse().unwrap()), ChaCha8Rng::seed_from_u64(seed));
    let odd = (0..3 * NAMES).filter_map(|at| {
        Some(Job { name: format!("odd-{}", at % NAMES), ..Job::clone(&*making::odd(&compiled, &mut dice)?) })
    });
    let mut jobs = Vec::from_iter(odd);
    let notes = ["5", "\"text\"", r#"{"parts": 1, "others": 1}"#];
    jobs.extend(notes.map(|it| Job { name: "garbled".into(), notes: it.into(), ..compiled[1].clone() }));
    log(site, &Vec::from_iter(jobs.into_iter().map(Entry::Job))).await;
    persist(async || stage.api.job("garbled").await).await;
    stage.advance_to(START.plus(26)).await;

    let mut paths = Vec::from_iter(["jobs", "budget", "alerts", "metrics", "transparency"].map(String::from));
    let (day, end) = (format!("{}/{}", START.0, START.0 + 24), START.0 + 24);
    for name in (0..NAMES).map(|at| format!("odd-{at}")) {
        let own = [
            "",
            "/releases",
            "/sum",
            "/sums/week",
            "/export/csv",
            &format!("/held-back/{end}"),
            &format!("/releases/{day}"),
        ];
        paths.extend(own.iter().map(|it| format!("jobs/{name}{it}")).chain([format!("rollouts/{name}")]));
    }
    for path in paths {
        assert_ne!(
            get(&stage, token.reveal(), &format!("/api/{path}")).await,
            Err("interrupted".into()),
            "{path}"
        );
    }
    // These may be refused for want of room, but they are answered.
    let beside = stage.api.create_sql_job(&query("odd-0", "epsilon = 0.1")).await.err();
    let started = stage.api.start_rollout(&rollout("trial", 2, 1)).await.err();
    let retired = stage.api.retire_job("odd-1").await.err();
    assert!(
        [&beside, &started, &retired].into_iter().flatten().all(|it| !it.is_transient()),
        "{beside:?} {started:?} {retired:?}"
    );
    let shows = (0..NAMES).map(|at| format!("job show odd-{at}"));
    for line in
        ["job list", "audit", "alerts", "release sync copy"].map(String::from).into_iter().chain(shows)
    {
        let said = site.run(&line).unwrap_or_else(|said| said);
        assert!(!said.contains("panicked"), "{line}: {said}");
    }
    let mut door = site.start(&format!("console --token {}", token.reveal()));
    tokio::task::block_in_place(|| in_a_browser("odd-jobs.test.js", &[("LINK", &link(&mut door))]));
    for process in stage.cluster.present() {
        let said = fs::read_to_string(process.log_path()).unwrap();
        assert!(!said.contains("panicked"), "{said}");
    }
}
