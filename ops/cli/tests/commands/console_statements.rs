//! What the console and the audit state is so.

use deployment::{Options, Role};
use front::api::Query;
use privacy::Budget;
use protocol::Job;
use tokio::task::block_in_place;

use crate::{
    admission::{START, Stage},
    console::{in_a_browser, link},
    deciding::{rollout, sql, with_models},
    running::persist,
    site::eventually,
    teams::{job, query},
};

#[tokio::test(flavor = "multi_thread")]
async fn the_pages_and_the_audit_say_how_models_amended_jobs_and_witnesses_stand() {
    let stage = with_models(2).await;
    let Stage { site, api, cluster } = &stage;
    persist(async || api.start_rollout(&rollout("trial", 2, 50)).await).await;
    let rates = "model_version, COUNTIF(warnings_seen > 3) / COUNT(*) AS lots, COUNTIF(warnings_seen > 0) / COUNT(*) AS some \
                 FROM check_ins GROUP BY 1";
    api.create_sql_job(&Query { sql: sql(", releases = '6h, 1d'", rates), ..query("warned", "") })
        .await
        .unwrap();
    let regions = sql("", "region, COUNT(*) AS n FROM check_ins GROUP BY 1");
    api.create_sql_job(&Query { sql: regions, ..query("regions", "") }).await.unwrap();
    for (name, options) in [("led-in", ""), ("plain", ", start = '2030-01-01'")] {
        api.create_sql_job(&query(name, &format!("epsilon = 0.1{options}"))).await.unwrap();
        api.create_sql_job(&Query { amend: true, ..query(name, "epsilon = 0.2, threshold = 200") })
            .await
            .unwrap();
    }
    stage.advance_to(START.plus(1)).await;
    let audit = eventually(|| site.run("audit"));
    let said =
        ["by whether the phone runs the model", "and it has 50% of phones run that model. That is model 2."];
    assert!(said.iter().all(|it| audit.contains(it)) && !audit.contains("by control"), "{audit}");

    let mut door = site.start("console");
    let link = link(&mut door);
    block_in_place(|| in_a_browser("statements.test.js", &[("LINK", &link)]));
    cluster.with_role(Role::Witness).take(2).for_each(|it| it.kill());
    block_in_place(|| in_a_browser("witnesses.test.js", &[("LINK", &link)]));
}

/// The demo has such jobs.
#[tokio::test(flavor = "multi_thread")]
async fn a_job_for_simulated_phones_takes_nothing_of_the_budget_that_is_shown() {
    let stage = Stage::start(Options { no_noise_jobs: true, ..Options::default() }).await;
    let simulated =
        Job { budget: Some(Budget { epsilon: 24.0, delta: 1e-6 }), k: 10, ..job("simulated", "epsilon = 1") };
    persist(async || stage.api.create_job(&simulated.clone().calibrated().unwrap()).await).await;
    stage.api.create_job(&job("real", "epsilon = 2")).await.unwrap();
    let budget = stage.api.budget().await.unwrap();
    let all = &budget.teams[0];
    assert!((0.1..0.4).contains(&all.held.privacy) && all.largest_epsilon > 2.0, "{budget:?}");
    assert!((budget.free.privacy + all.held.privacy - 1.0).abs() < 1e-9, "{budget:?}");
}
