//! Plans and the fleet's size.

use std::fs;

use deployment::Options;
use serde_json::Value;

use crate::{
    running::start,
    site::{Site, eventually},
};

#[tokio::test(flavor = "multi_thread")]
async fn plans_and_new_jobs_go_by_the_size_that_the_fleet_is_set_to() {
    let site = Site::empty();
    let _cluster = start(&site, Options::default()).await;
    let domains = "@examples/jobs/new-scam-domains.sql";
    eventually(|| site.run(&format!("job plan {domains}")));
    eventually(|| {
        fs::write(
            site.path("config.toml"),
            format!("phones = 400000000\n{}", site.run("config show")?.replace("phones = 400000000\n", "")),
        )
        .unwrap();
        site.run("config apply config.toml")
    });
    for (option, phones) in [("", 400_000_000), (" --phones 1000", 1000)] {
        eventually(|| {
            let plan = site.run(&format!("job plan @examples/jobs/app-versions.sql --json{option}"))?;
            (serde_json::from_str::<Value>(&plan).unwrap()["fleet"]["phones"] == phones)
                .then_some(())
                .ok_or(plan)
        });
    }
    for verb in ["plan", "create"] {
        let refusal = site.run(&format!("job {verb} {domains}")).unwrap_err();
        assert!(refusal.contains("with 400000000 uploads a day"), "{refusal}");
    }
}
