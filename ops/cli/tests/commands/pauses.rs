//! Jobs that make way for an incident's, and resume by themselves.

use std::fs;

use deployment::Options;
use protocol::Slot;

use crate::{
    admission::{START, Stage, greedy},
    running::persist,
    site::{eventually, has_row},
};

/// It takes 60% of a phone's limit, if its budget is spread over so many `days`.
fn write(stage: &Stage, name: &str, days: f64, options: &str) {
    let options = format!("epsilon = {}, delta = 1e-12, {options}", greedy() * days.sqrt());
    let sql =
        format!("SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS ({options}) COUNT(*) AS uploads FROM check_ins");
    fs::write(stage.site.path(&format!("{name}.sql")), sql).unwrap();
}

/// Waits until the offer for `slot` holds these of the engineers' jobs, and no others.
async fn expect_on_offer(stage: &Stage, slot: Slot, names: &[&str]) {
    persist(async || {
        let (offer, mut offered) = (stage.offer().await, Vec::new());
        for id in &offer.jobs {
            offered.extend(
                Some(stage.api.job(id).await?.summary).filter(|it| it.owner != "tally").map(|it| it.name),
            );
        }
        anyhow::ensure!(offer.slots.contains(slot) && offered == names, "{offered:?} are on offer");
        Ok(())
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_paused_job_resumes_across_a_renewal_and_when_the_job_that_paused_it_is_retired() {
    let stage = Stage::start(Options::default()).await;
    let site = &stage.site;
    write(&stage, "standing", 1.0, "days = 1, renew = TRUE, start = '2030-01-01'");
    eventually(|| site.run("job create standing.sql"));
    stage.advance_to(START.plus(6)).await;
    expect_on_offer(&stage, START.plus(6), &["standing"]).await;

    write(&stage, "incident", 2.0, "days = 1");
    site.fails("job create incident.sql", "phones would refuse");
    write(&stage, "incident", 2.0, "days = 1, pauses = 'standing'");
    for command in ["plan", "create"] {
        let said = site.ok(&format!("job {command} incident.sql"));
        assert!(said.contains("pauses standing on each UTC day from 2030-01-01 to 2030-01-02"), "{said}");
        assert!(said.contains("is lost to those jobs"), "{said}");
    }
    assert!(has_row(&site.ok("job show standing"), "paused by incident,"));
    expect_on_offer(&stage, START.plus(6), &["incident"]).await;
    for (midnight, name) in [(START.plus(24), "incident"), (START.plus(48), "standing")] {
        stage.advance_to(midnight).await;
        expect_on_offer(&stage, midnight, &[name]).await;
    }
    let missed =
        Vec::from_iter(stage.api.releases("standing").await.unwrap().iter().map(|it| it.hours_missed));
    assert_eq!(missed[..3], [18, 24, 0]);

    write(&stage, "another", 3.0, "days = 2, pauses = 'standing'");
    site.ok("job create another.sql");
    expect_on_offer(&stage, START.plus(48), &["another"]).await;
    site.ok("job retire another");
    expect_on_offer(&stage, START.plus(48), &["standing"]).await;
    assert!(!site.ok("job show standing").contains("paused"));
}
