//! A deployment in a temporary folder, at a loopback address of its own.

use std::{
    fs::{self, File},
    path::{Path, PathBuf},
    process::{Child, Command, ExitStatus},
    thread::sleep,
    time::{Duration, Instant},
};

use deployment::{Binaries, Cluster, Deployment, Loopback, Node, Options, Topology, init};
use platform::ClockPlan;
use protocol::Day;
use rustix::process::{Pid, Signal, kill_process};
use tempfile::{NamedTempFile, TempDir};

use crate::tally_program;

pub const PATIENCE: Duration = Duration::from_secs(120);

const FIRST_DAY: Day = Day(21_915);

pub struct Site {
    pub folder: TempDir,
    pub loopback: Loopback,
}

/// A running `tally up`.
pub struct Up {
    child: Child,
    output: NamedTempFile,
}

impl Site {
    /// Edits what `tally config show` prints, and applies it.
    #[track_caller]
    pub fn configure(&self, change: impl Fn(&mut toml::Table)) {
        eventually(|| {
            let mut settings = self.run("config show")?.parse().unwrap();
            change(&mut settings);
            std::fs::write(self.path("config.toml"), settings.to_string()).unwrap();
            self.run("config apply config.toml")
        });
    }

    pub fn empty() -> Self {
        Self { folder: TempDir::new().unwrap(), loopback: Loopback::reserve().unwrap() }
    }

    /// With no deployment yet. The clock is `clock.json`.
    pub fn with_a_clock_at_noon() -> Self {
        let (site, noon) = (Self::empty(), FIRST_DAY.slots().start.plus(12).time());
        ClockPlan::starting_now(noon, 10.0).write(site.path("clock.json")).unwrap();
        site
    }

    pub fn initialised() -> Self {
        Self::initialised_with("")
    }

    /// `options` are for `tally init`.
    pub fn initialised_with(options: &str) -> Self {
        let site = Self::empty();
        site.ok(format!("init --address {} {options}", site.loopback.address()).trim());
        site
    }

    /// Makes the deployment's folder, with choices that `tally init` does not offer.
    pub fn init(&self, topology: &Topology, options: Options<'_>) -> Deployment {
        init(topology, self.path("tally-local"), options).unwrap()
    }

    /// A process for each of the deployment's servers, with none started. Dropping it ends them.
    pub fn cluster(&self) -> Cluster {
        Cluster::new(self.deployment(), Binaries::beside(tally_program())).unwrap()
    }

    /// The same, with all started. They are not ready yet.
    pub fn start_cluster(&self) -> Cluster {
        let cluster = self.cluster();
        cluster.start_all().unwrap();
        cluster
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    pub fn deployment(&self) -> Deployment {
        Deployment::open(self.path("tally-local")).unwrap()
    }

    /// Has every aggregator run the installed build, by taking its own out of its folder.
    pub fn forget_own_builds(&self) {
        let deployment = self.deployment();
        for machine in deployment.topology().unwrap().machines.iter().filter(|it| it.aggregator.is_some()) {
            fs::remove_file(deployment.machine(&machine.name).own_build()).unwrap();
        }
    }

    pub fn node(&self, name: &str) -> Node {
        self.deployment().topology().unwrap().nodes().into_iter().find(|node| node.name == name).unwrap()
    }

    /// What `tally` printed: its output if it succeeded, and otherwise its complaint. In `line`, `@` stands for
    /// the repository.
    pub fn run(&self, line: &str) -> Result<String, String> {
        let output = self.command(line).output().unwrap();
        let (said, complaint) =
            (String::from_utf8(output.stdout).unwrap(), String::from_utf8(output.stderr).unwrap());
        assert!(!complaint.contains("panicked"), "tally {line}: {complaint}");
        if output.status.success() { Ok(said) } else { Err(complaint + &said) }
    }

    #[track_caller]
    pub fn ok(&self, line: &str) -> String {
        self.run(line).unwrap_or_else(|complaint| panic!("tally {line}: {complaint}"))
    }

    #[track_caller]
    pub fn fails(&self, line: &str, advice: &str) {
        let complaint = self.run(line).expect_err(line);
        assert!(complaint.contains(advice), "tally {line} should say {advice:?}, but said: {complaint}");
    }

    /// Repeats the command until it says these `words` in a row, whether or not it succeeds.
    #[track_caller]
    pub fn wait_for_row(&self, line: &str, words: &str) -> String {
        eventually(|| {
            let said = self.run(line).unwrap_or_else(|complaint| complaint);
            if has_row(&said, words) { Ok(said) } else { Err(said) }
        })
    }

    /// The bytes that `tally` printed, and its exit status.
    pub fn output(&self, line: &str) -> (Vec<u8>, i32) {
        let output = self.command(line).output().unwrap();
        (output.stdout, output.status.code().unwrap())
    }

    /// Returns at once.
    pub fn start(&self, line: &str) -> Up {
        Up::start(self.command(line))
    }

    /// `tally up`, once it says that it is ready.
    pub fn up(&self) -> Up {
        let mut up = self.start("up");
        up.wait_for("Ready at https://");
        up
    }

    /// The ids of the processes that run in this site's machines' folders.
    pub fn processes(&self, mentioning: &str) -> Vec<Pid> {
        let pids =
            fs::read_dir("/proc").unwrap().filter_map(|entry| entry.ok()?.file_name().to_str()?.parse().ok());
        let is_ours = |pid: &i32| {
            let command = fs::read_to_string(format!("/proc/{pid}/cmdline")).unwrap_or_default();
            command.contains(self.folder.path().to_str().unwrap()) && command.contains(mentioning)
        };
        pids.filter(is_ours).filter_map(Pid::from_raw).collect()
    }

    pub fn command(&self, line: &str) -> Command {
        let mut command = Command::new(tally_program());
        let word = |word: &str| word.strip_prefix('@').map_or(word.into(), repository);
        command.args(line.split(' ').map(word)).current_dir(&self.folder);
        command.env("TMPDIR", self.folder.path());
        command.env_remove("TALLY_DIR").env_remove("TALLY_TOKEN").env("NO_PROXY", "*");
        command
    }
}

impl Up {
    pub fn start(mut command: Command) -> Self {
        let output = NamedTempFile::new().unwrap();
        let file = File::options().append(true).open(&output).unwrap();
        let child = command.stdout(file.try_clone().unwrap()).stderr(file).spawn().unwrap();
        Self { child, output }
    }

    pub fn pid(&self) -> Pid {
        Pid::from_child(&self.child)
    }

    pub fn output(&self) -> String {
        fs::read_to_string(&self.output).unwrap()
    }

    pub fn wait_for(&mut self, text: &str) {
        eventually(|| {
            assert_eq!(self.child.try_wait().unwrap(), None, "tally up has ended: {}", self.output());
            Some(self.output()).filter(|output| output.contains(text)).ok_or_else(|| self.output())
        });
    }

    pub fn signal(&mut self, signal: Signal) -> ExitStatus {
        kill_process(self.pid(), signal).unwrap();
        self.ended()
    }

    pub fn ended(&mut self) -> ExitStatus {
        eventually(|| self.child.try_wait().unwrap().ok_or_else(|| self.output()))
    }
}

impl Drop for Up {
    fn drop(&mut self) {
        self.child.kill().ok();
        self.child.wait().ok();
    }
}

pub fn repository(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").join(name)
}

#[track_caller]
pub fn eventually<T>(mut attempt: impl FnMut() -> Result<T, String>) -> T {
    let deadline = Instant::now() + PATIENCE;
    loop {
        match attempt() {
            Ok(value) => return value,
            Err(why) => assert!(Instant::now() < deadline, "it never happened: {why}"),
        }
        sleep(Duration::from_millis(100));
    }
}

/// Whether some line of a table has these words in a row.
pub fn has_row(table: &str, words: &str) -> bool {
    table.lines().any(|line| line.split_whitespace().collect::<Vec<_>>().join(" ").contains(words))
}
