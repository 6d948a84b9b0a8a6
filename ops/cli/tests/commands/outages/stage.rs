//! The default deployment with a steady stream of phones, a Prometheus, links that can be cut and clocks that can be moved.

use std::{
    fs,
    path::PathBuf,
    process::Command,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::{Result, ensure};
use deployment::{Cluster, Link, Options, Process, Role, Shape, Topology};
use fleet::Links;
use platform::{ClockPlan, real_ms};
use tokio::{
    task::{JoinSet, block_in_place},
    time::sleep,
};

use super::{SPEED_IN_TESTS, has_true_durations};
use crate::{
    newcomers::Newcomers,
    prometheus::Prometheus,
    running::{open, persist},
    site::Site,
};

/// Each stream brings a new phone about four times a second.
const STREAMS_OF_PHONES: usize = 3;
const PAUSE_BETWEEN_PHONES: Duration = Duration::from_millis(200);
const WITNESSES_CLOCK: &str = "witnesses-clock.json";

pub struct Stage {
    _streams: JoinSet<()>,
    pub prometheus: Prometheus,
    pub cluster: Cluster,
    pub phones: Arc<Phones>,
    links: Links,
    pub site: Site,
}

pub struct Phones {
    newcomers: Newcomers,
    /// How many seconds the deployment's time is ahead of the real one.
    skipped: AtomicU64,
    pub are_shut_out: AtomicBool,
    pub saved: AtomicU64,
}

impl Stage {
    /// With `small_disks`, each witness and each aggregator has a file system of its own.
    pub async fn start(small_disks: bool) -> Self {
        let (site, mut links) = (Site::empty(), Links::default());
        let clocks = ["clock.json", WITNESSES_CLOCK].map(|name| site.path(name));
        clocks.iter().for_each(|clock| ClockPlan::default().write(clock).unwrap());
        let mut dial = |Link { from, to, service, .. }: Link<'_>| match from.role == to.role {
            true => to.address(service),
            false => {
                let cut_by = vec![link_name(from.role, to.role)];
                links.proxy(to.address(service), cut_by, Duration::ZERO).unwrap().to_string()
            }
        };
        let topology =
            Topology::local(Shape { tokens: true, relays: 1, ..Shape::default() }, &site.loopback.address());
        let options =
            Options { clock_plan: Some(clocks[0].clone()), dial: Some(&mut dial), ..Options::default() };
        let deployment = site.init(&topology, options);
        for witness in ["witness-1", "witness-2", "witness-3"] {
            let path = deployment.machine(witness).config(Role::Witness);
            fs::write(&path, fs::read_to_string(&path).unwrap().replace("clock.json", WITNESSES_CLOCK))
                .unwrap();
        }

        let cluster = site.cluster();
        if small_disks {
            cluster
                .with_role(Role::Witness)
                .chain(cluster.with_role(Role::Aggregator))
                .for_each(mount_a_small_disk);
        }
        cluster.start_all().unwrap();
        open(&cluster).await;
        site.ok("monitoring monitor");
        let prometheus = Prometheus::start(&site, if has_true_durations() { 1 } else { SPEED_IN_TESTS });
        let phones = Arc::new(Phones {
            newcomers: Newcomers::of(site.deployment()),
            skipped: 0.into(),
            are_shut_out: false.into(),
            saved: 0.into(),
        });
        let _streams = (0..STREAMS_OF_PHONES).map(|_| phones.clone().keep_coming()).collect();
        let stage = Self { _streams, prometheus, cluster, phones, links, site };
        stage.until_healthy().await;
        stage
    }

    pub fn node(&self, name: &str) -> &Process {
        self.cluster.process(name).unwrap()
    }

    /// Cuts or mends every link on which a node of one role calls a node of another.
    pub fn set_cut(&self, from: Role, to: Role, is_cut: bool) {
        self.links.set_isolated(&link_name(from, to), is_cut);
    }

    /// Lets `hours` pass, for every node and for the phones.
    pub fn skip(&self, hours: u64) {
        self.phones.skipped.fetch_add(hours * 3600, Relaxed);
        ClockPlan::starting_now(self.phones.now(), 1.0).write(self.site.path("clock.json")).unwrap();
        self.set_witnesses_wrong_by(0);
    }

    /// Three of the four.
    pub fn set_witnesses_wrong_by(&self, error_s: i64) {
        let plan = ClockPlan { error_s, ..ClockPlan::starting_now(self.phones.now(), 1.0) };
        plan.write(self.site.path(WITNESSES_CLOCK)).unwrap();
    }

    pub async fn status(&self) -> Result<String, String> {
        block_in_place(|| self.site.run("status"))
    }

    pub async fn check_in(&self) -> Result<()> {
        self.phones.check_in().await
    }

    pub async fn until_healthy(&self) {
        persist(async || self.check_in().await).await;
        persist(async || self.status().await).await;
    }
}

impl Phones {
    pub fn now(&self) -> u64 {
        real_ms() / 1000 + self.skipped.load(Relaxed)
    }

    async fn check_in(&self) -> Result<()> {
        ensure!(!self.are_shut_out.load(Relaxed), "the relay's name does not resolve");
        self.newcomers.check_in("", self.now()).await.inspect(|()| _ = self.saved.fetch_add(1, Relaxed))
    }

    async fn keep_coming(self: Arc<Self>) {
        loop {
            self.check_in().await.ok();
            sleep(PAUSE_BETWEEN_PHONES).await;
        }
    }
}

pub fn disk_of(process: &Process) -> PathBuf {
    process.data_folder().with_file_name("")
}

fn mount_a_small_disk(process: &Process) {
    fs::create_dir_all(disk_of(process)).unwrap();
    let mount =
        Command::new("mount").args(["-t", "tmpfs", "-o", "size=64m", "disk"]).arg(disk_of(process)).status();
    assert!(mount.unwrap().success());
}

impl Drop for Stage {
    /// The site's folder cannot be removed while a disk is mounted in it.
    fn drop(&mut self) {
        for process in self.cluster.processes().iter().filter(|_| std::env::var_os("MAY_MOUNT").is_some()) {
            process.kill();
            Command::new("umount").arg("--quiet").arg(disk_of(process)).output().ok();
        }
    }
}

fn link_name(from: Role, to: Role) -> String {
    format!("{from} to {to}")
}
