//! The packages that apps install, each installed from its file and run against a real cluster.

use std::process::Command;

use deployment::Cluster;
use front::api::Role;
use ledger_client::Visibility;
use phone::{Question, WARNINGS};
use platform::ClockPlan;
use protocol::{Entry, Hash, Job, Model, Slot, Slots};

use crate::{
    console::in_a_browser,
    outsiders::run,
    running::{log, persist},
    sdk::{credential, job, wait_until_the_relay_offers, with_relay_and_tokens},
    site::{Site, TALLY, repository},
};

const ONE_WARNING: &str = "model_version 1, region PT: warnings 1";
/// Three parts.
const MODEL_BYTES: usize = 700_000;

/// A deployment with a model, a job that counts warnings, and another whose budget needs a meter.
struct Trial {
    _cluster: Cluster,
    site: Site,
    slot: Slot,
    job: Hash,
}

impl Trial {
    async fn start() -> Self {
        let (site, _cluster, slot) = with_relay_and_tokens().await;
        let mut job = Job { question: Question::of(WARNINGS).text(), ..job("modest", slot, 0.5) };
        job.counters.truncate(1);
        let metered = Job { name: "metered".into(), slots: Slots::starting(slot, 28 * 24), ..job.clone() };
        let job = Entry::Job(job.calibrated().unwrap());
        let (ledger, weights) = (site.deployment().ledger().unwrap(), vec![7; MODEL_BYTES]);
        let blob = persist(async || ledger.put_blob(Visibility::Public, weights.clone().into()).await).await;
        let model = Entry::Model(Model { version: 9, files: [("weights".into(), blob)].into() });
        log(&site, &[model, Entry::Job(metered.with_noise(&[30.0, 60.0]).unwrap()), job.clone()]).await;
        wait_until_the_relay_offers(&site, job.id()).await;
        Self { _cluster, site, slot, job: job.id() }
    }

    /// Runs a script of `client/sdk/tests` in the site's folder, with two accounts.
    fn run(&self, script: &str) -> String {
        let mut command = Command::new(repository("client/sdk/tests").join(script));
        run(command.current_dir(&self.site.folder).env("TALLY", TALLY).args(self.credentials()))
    }

    fn credentials(&self) -> [String; 2] {
        [0, 1].map(|account| credential(&self.site, account))
    }

    /// Lets the slot end, and returns exactly how many uploads counted in it.
    async fn uploads(&self) -> u64 {
        ClockPlan::starting_now(self.slot.plus(2).time(), 10.0).write(self.site.path("clock.json")).unwrap();
        let api = self.site.deployment().api(Role::Reader).unwrap();
        persist(async || api.release(self.job, Slots::starting(self.slot, 1)).await).await.coverage.check_ins
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_page_counts_once_though_it_is_reloaded_and_gets_no_second_budget_from_an_eviction() {
    let trial = Trial::start().await;
    trial.run("web/install");
    let (app, credentials) = (trial.site.path("app"), trial.credentials().join(" "));
    in_a_browser("sdk.test.js", &[("APP", app.to_str().unwrap()), ("CREDENTIALS", &credentials)]);
    assert_eq!(trial.uploads().await, 2, "one before the eviction, and an empty one after it");
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "it needs more toolchains; run `make phone-tests`"]
async fn the_aars_job_checks_in_after_the_system_has_stopped_it() {
    let trial = Trial::start().await;
    let said = trial.run("jobs/run");
    assert!(said.contains(ONE_WARNING), "{said}");
    assert_eq!(trial.uploads().await, 1);
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "it needs more toolchains; run `make phone-tests`"]
async fn swift_checks_in_over_tls_and_counts_once_though_its_task_expires() {
    let trial = Trial::start().await;
    let said = trial.run("swift/run");
    assert!(said.contains("days\nthe upload is saved") && said.contains(ONE_WARNING), "{said}");
    assert_eq!(trial.uploads().await, 2, "the example's and the background task's");
}
