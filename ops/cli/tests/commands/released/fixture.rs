//! A copy of what an earlier release stored. `fixtures/README.md` says what it holds.

use std::{
    env, fs,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    process::Command,
    thread,
    time::UNIX_EPOCH,
};

use platform::{ClockPlan, real_ms};
use serde_json::Value;

use crate::{
    apps::python_interpreter,
    outsiders::run,
    site::{Site, eventually, repository},
};

/// Where its configurations say that the clock plan is.
const MADE_IN: &str = "/tmp/tally-fixture";
pub const PHONES: [&str; 4] = ["waiting", "pending", "unconfirmed", "opted-out"];

/// Its clock stands still.
pub struct Fixture {
    pub site: Site,
}

/// Runs `test` on a new copy of an `archive`, or of one `part` of it, with nothing started yet.
///
/// The addresses are in its certificates and its ledger. So that copies can run side by side, the calling test runs
/// itself again in a network namespace of its own.
pub fn with_archive(archive: &str, part: Option<&str>, test: impl FnOnce(&Fixture)) {
    if env::var_os("HAS_OWN_NETWORK").is_some() {
        return test(&Fixture::unpack(archive, part));
    }
    // Whatever needs the network or the true user is done first.
    crate::outsiders::install();
    python_interpreter();
    let mut again = Command::new("unshare");
    again.args([
        "--map-root-user",
        "--net",
        "sh",
        "-c",
        r#"PATH=$PATH:/usr/sbin ip link set lo up && exec "$@""#,
        "sh",
    ]);
    again.arg(env::current_exe().unwrap()).args([
        "--exact",
        thread::current().name().unwrap(),
        "--nocapture",
    ]);
    let output =
        again.env("HAS_OWN_NETWORK", "1").env("NEXTEST_RUN_ID", crate::apps::run_id()).output().unwrap();
    let said = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    assert!(output.status.success() && said.contains("1 passed"), "{said}");
}

impl Fixture {
    fn unpack(archive: &str, part: Option<&str>) -> Self {
        let fixture = Self { site: Site::empty() };
        fixture.extract(archive, part, part);
        fixture
    }

    /// Brings in the phones of `archive`, or of its `part`, which must be of the same deployment at an earlier time.
    pub fn add_phones(&self, archive: &str, part: Option<&str>) {
        self.extract(archive, part, Some(&part.map_or("phones".to_owned(), |part| format!("{part}/phones"))));
    }

    fn extract(&self, archive: &str, part: Option<&str>, member: Option<&str>) {
        let (mut tar, folder) = (Command::new("tar"), self.site.folder.path().to_str().unwrap());
        tar.args(["--extract", "--directory", folder, "--file"]).arg(repository("fixtures").join(archive));
        run(tar.args(part.map(|_| "--strip-components=1")).args(member));
        let made_in = part.map_or(MADE_IN.to_owned(), |part| format!("{MADE_IN}/{part}"));
        for path in paths_in(&self.site.path("tally-local")) {
            if path.extension().is_some_and(|it| it == "toml" || it == "json") {
                replace_in(&path, &made_in, folder);
            }
        }
        for path in paths_in(&self.site.path("phones")) {
            match path.file_name().unwrap().to_str().unwrap() {
                "state" => vouch_for_state(&path),
                "vault-path" => replace_in(&path, &made_in, folder),
                _ => {}
            }
        }
    }

    /// What that release said before it was stopped, by the name of its file in `seen/`.
    pub fn seen(&self, name: &str) -> Value {
        serde_json::from_slice(&fs::read(self.site.path("seen").join(name)).unwrap()).unwrap()
    }

    /// The API token of that name in `tokens/`.
    pub fn token(&self, name: &str) -> String {
        fs::read_to_string(self.site.path("tokens").join(name)).unwrap().trim().to_owned()
    }

    /// What `tally LINE --json` prints, once it works.
    #[track_caller]
    pub fn json(&self, line: &str) -> Value {
        serde_json::from_str(&eventually(|| self.site.run(&format!("{line} --json")))).unwrap()
    }

    /// The same with a token, since the reader's in `admin/` is revoked.
    #[track_caller]
    pub fn read(&self, line: &str) -> Value {
        self.json(&format!("{line} --token {}", self.token("kept")))
    }

    pub fn now(&self) -> u64 {
        ClockPlan::read(self.site.path("clock.json")).unwrap().at(real_ms())
    }

    pub fn set_clock(&self, time: u64, speed: f64) {
        ClockPlan::starting_now(time, speed).write(self.site.path("clock.json")).unwrap();
    }

    /// Lets the phone of that name fetch the tokens of `account`.
    pub fn give_credential(&self, phone: &str, account: &str) {
        let credential = self.site.ok(&format!("credential {account}"));
        fs::create_dir_all(self.site.path("phones")).unwrap();
        fs::write(self.site.path(&format!("phones/{phone}.credential")), credential).unwrap();
    }

    /// Has a phone do a task of `tools/upgrade/phones.py` with today's SDK, by the deployment's clock.
    pub fn phone(&self, name: &str, task: &str) -> Value {
        self.phone_with(None, name, task)
    }

    /// The same, with the SDK of the released `commit` if one is given.
    pub fn phone_with(&self, commit: Option<&str>, name: &str, task: &str) -> Value {
        let (mut faketime, python) = (Command::new("faketime"), python_interpreter());
        faketime.envs(python.get_envs().filter_map(|(name, value)| Some((name, value?))));
        if let Some(commit) = commit {
            let mut tar = Command::new("tar");
            run(tar
                .arg("xf")
                .arg(repository("fixtures/sdks.tar.xz"))
                .arg(commit)
                .current_dir(&self.site.folder));
            faketime.env("PYTHONPATH", self.site.path(commit));
        }
        faketime.env("HOME", self.site.path("phones"));
        faketime.envs([("NO_FAKE_STAT", "1"), ("DONT_FAKE_MONOTONIC", "1")]).current_dir(&self.site.folder);
        let offset = self.now().cast_signed() - (real_ms() / 1000).cast_signed();
        faketime.args(["-m", "-f", &format!("{offset:+}")]).arg(python.get_program());
        faketime.arg(repository("tools/upgrade/phones.py"));
        serde_json::from_str(&run(faketime.args(["tally-local/public", task, &format!("phones/{name}")])))
            .unwrap()
    }

    #[track_caller]
    pub fn assert_nothing_is_set_aside(&self) {
        let mut paths = paths_in(self.site.folder.path());
        paths.retain(|path| path.file_name().unwrap().to_string_lossy().contains("aside"));
        assert_eq!(paths, [] as [PathBuf; 0]);
    }
}

fn replace_in(path: &Path, old: &str, new: &str) {
    fs::write(path, fs::read_to_string(path).unwrap().replace(old, new)).unwrap();
}

/// The SDK takes any copy of a folder or a vault for a restored backup. This makes it what it would be had it never moved: the state
/// ends with its stamp's inode number, name and time of creation, which format 4 also gives a block earlier.
fn vouch_for_state(path: &Path) {
    let mut state = fs::read(path).unwrap();
    let old: [u8; 24] = *state.last_chunk().unwrap();
    let name: [u8; 8] = old.as_chunks().0[1];
    let stamp =
        fs::metadata(path.with_file_name(format!("stamp-{:016x}", u64::from_le_bytes(name)))).unwrap();
    let created = stamp.created().unwrap().duration_since(UNIX_EPOCH).unwrap().as_nanos() as u64;
    let new = [stamp.ino().to_le_bytes(), name, created.to_le_bytes()];
    for start in 0..=state.len() - old.len() {
        if state[start..].starts_with(&old) {
            state[start..][..old.len()].copy_from_slice(new.as_flattened());
        }
    }
    fs::write(path, state).unwrap();
}

/// Files and folders, at any depth. A running server may remove some meanwhile.
pub fn paths_in(folder: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path());
    paths.flat_map(|path| [paths_in(&path), vec![path]].concat()).collect()
}
