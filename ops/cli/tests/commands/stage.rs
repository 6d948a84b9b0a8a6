//! A deployment that serves phones, whose clock and processes a test controls.

use std::{fs, path::PathBuf, process::Command};

use deployment::{Cluster, Operator, Role, Service};
use platform::{ClockPlan, real_ms};
use tokio::runtime::Runtime;
use transport::{Bytes, Client, Method};

use crate::{
    newcomers::Newcomers,
    running::{open, persist},
    site::{PATIENCE, Site, eventually},
};

pub struct Stage {
    pub cluster: Cluster,
    pub site: Site,
    pub runtime: Runtime,
    pub phones: Newcomers,
}

impl Stage {
    /// It is noon, and `tally status` passes. `options` are for `tally init`.
    pub fn serving(options: &str) -> Self {
        let site = Site::with_a_clock_at_noon();
        site.ok(
            format!("init --address {} --test-clock clock.json {options}", site.loopback.address()).trim()
        );
        let cluster = site.start_cluster();
        Self::of(site, cluster)
    }

    /// The same, for a `cluster` that has just been started.
    pub fn of(site: Site, cluster: Cluster) -> Self {
        let runtime = Runtime::new().unwrap();
        runtime.block_on(open(&cluster));
        let stage = Self { phones: Newcomers::of(site.deployment()), cluster, site, runtime };
        stage.insist("status");
        stage
    }

    /// What `tally LINE` prints, once it works.
    #[track_caller]
    pub fn insist(&self, line: &str) -> String {
        eventually(|| self.site.run(line))
    }

    pub fn now(&self) -> u64 {
        ClockPlan::read(self.site.path("clock.json")).unwrap().at(real_ms())
    }

    /// Returns once the first front has a checkpoint of that time.
    pub fn skip_hours(&self, hours: u64) {
        let (then, front) = (self.now() + hours * 3600, self.site.node("front-1"));
        let operator = Operator::new(&self.site.deployment()).unwrap();
        ClockPlan::starting_now(then, 10.0).write(self.site.path("clock.json")).unwrap();
        eventually(|| {
            let status = self.runtime.block_on(operator.status(&front)).map_err(|why| why.to_string())?;
            (status.witnessed_time >= Some(then)).then_some(()).ok_or("time stands still".into())
        });
    }

    /// Waits until a new phone's upload is saved.
    pub fn check_in(&self) {
        self.runtime.block_on(persist(async || self.phones.check_in("", self.now()).await));
    }

    /// A file in the folder of a machine.
    pub fn file(&self, machine: &str, name: &str) -> PathBuf {
        self.site.deployment().machine(machine).path().join(name)
    }

    /// Gives the machine of the node `name` that `file`, and restarts it.
    pub fn restart_with(&self, name: &str, file: &str, text: &str) {
        fs::write(self.file(name, file), text).unwrap();
        self.cluster.process(name).unwrap().restart().unwrap();
    }

    /// What the node's `/readyz` says, once it answers.
    pub fn is_ready(&self, name: &str) -> bool {
        let (client, address) = (Client::plain(), self.site.node(name).address(Service::Status));
        let ask = async || client.call(Method::GET, &address, "/readyz", Bytes::new(), PATIENCE).await;
        self.runtime.block_on(persist(ask)).status.is_success()
    }

    /// Makes `to` a copy of the folder `from`, without any data. Both are within the site.
    pub fn copy(&self, from: &str, to: &str) {
        fs::remove_dir_all(self.site.path(to)).ok();
        fs::create_dir_all(self.site.path(to)).unwrap();
        let script = r#"tar -C "$0" --exclude=data --exclude=logs -c . | tar -C "$1" -x"#;
        crate::outsiders::run(
            Command::new("sh").args(["-c", script, from, to]).current_dir(&self.site.folder),
        );
    }

    /// Stops the operator's machines, and starts them from a `backup` of the deployment's folder, with empty disks.
    pub fn restore(&self, backup: &str) {
        let (deployment, mut put_back) = (self.site.deployment(), Command::new("cp"));
        for process in self.cluster.present().filter(|it| it.node().role != Role::Witness) {
            process.kill();
            fs::remove_dir_all(deployment.machine(&process.node().machine).path()).unwrap();
        }
        crate::outsiders::run(put_back.args(["-rT", backup, "tally-local"]).current_dir(&self.site.folder));
        self.start_all();
    }

    /// Waits for `attempt` to work after a restore. That may cost the hour in which the group comes back, and then no upload
    /// is saved until the hour has ended, so the clock is moved past one such hour.
    #[track_caller]
    pub fn recover<T>(&self, attempt: impl Fn() -> Result<T, String>) -> T {
        let hour_is_lost =
            || self.site.run("status").is_err_and(|said| said.contains("the present hour is lost"));
        let within_the_hour = eventually(|| match attempt() {
            Err(_) if hour_is_lost() => Ok(None),
            outcome => outcome.map(Some),
        });
        within_the_hour.unwrap_or_else(|| {
            self.skip_hours(1);
            eventually(&attempt)
        })
    }

    /// Starts whatever the topology has, and stops whatever it lacks.
    pub fn start_all(&self) {
        self.cluster.follow_topology().unwrap();
        self.cluster.start_all().unwrap();
    }

    /// Takes one step of `tally role-tokens`, and restarts every node that has a token.
    pub fn rotate(&self, step: &str) {
        self.insist(&format!("role-tokens {step}"));
        let holders = self.cluster.present().filter(|it| !it.node().role.is_outside());
        holders.for_each(|process| process.restart().unwrap());
    }
}

/// Waits until one of the causes for which `tally status` fails has all these `words`, and returns it.
#[track_caller]
pub fn until_status_blames(site: &Site, words: &[&str]) -> String {
    eventually(|| {
        let report =
            serde_json::from_slice::<serde_json::Value>(&site.output("status --json").0).unwrap_or_default();
        let mut causes = report["problems"].as_array().into_iter().flatten().filter_map(|it| it.as_str());
        let cause = causes.find(|cause| words.iter().all(|word| cause.contains(word)));
        cause.map(str::to_owned).ok_or_else(|| report.to_string())
    })
}
