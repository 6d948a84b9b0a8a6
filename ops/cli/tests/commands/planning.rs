//! Plans and the fleet's size.

use std::fs;

use deployment::Options;
use front::api::Role;
use serde_json::{Value, json};
use transport::Method;

use crate::{
    running::{persist, start, to_front},
    site::{PATIENCE, Site, eventually, repository},
};

const DOMAINS: &str = "examples/jobs/new-scam-domains.sql";

#[test]
fn a_plan_that_says_that_its_job_would_be_refused_fails_and_has_the_reason_in_json() {
    let site = Site::empty();
    let line = format!("job plan @{DOMAINS} --schema @examples/schema.toml --json");
    assert_eq!(serde_json::from_str::<Value>(&site.ok(&line)).unwrap().get("refusal"), Some(&Value::Null));
    let output = site.command(&format!("{line} --phones 400000000")).output().unwrap();
    let refusal = serde_json::from_slice::<Value>(&output.stdout).unwrap()["refusal"].to_string();
    assert!(!output.status.success() && refusal.contains("400000000 uploads a day"), "{refusal}");
}

#[tokio::test(flavor = "multi_thread")]
async fn plans_go_by_the_size_that_the_fleet_is_set_to() {
    let site = Site::empty();
    let _cluster = start(&site, Options { phones: 400_000_000.try_into().ok(), ..Options::default() }).await;
    for (option, phones) in [("", 400_000_000), (" --phones 1000", 1000)] {
        let plan =
            eventually(|| site.run(&format!("job plan @examples/jobs/app-versions.sql --json{option}")));
        assert_eq!(serde_json::from_str::<Value>(&plan).unwrap()["fleet"]["phones"], phones);
    }
    let (client, front) = to_front(&site);
    let client = client.with_token(site.deployment().token(Role::Reader).unwrap());
    let query = json!({ "name": "domains", "sql": fs::read_to_string(repository(DOMAINS)).unwrap() });
    let ask = async || {
        anyhow::Ok(
            client
                .call(Method::POST, &front, "/api/sql/plan", query.to_string().into(), PATIENCE)
                .await?
                .ok()?,
        )
    };
    let plan = &serde_json::from_slice::<Value>(&persist(ask).await.body).unwrap()["planned"]["plan"];
    assert!(plan["fleet"]["phones"] == 400_000_000 && plan["servers"]["refusal"].is_string(), "{plan}");
}
