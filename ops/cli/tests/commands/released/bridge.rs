//! Each release's Raft deployment takes the changelog's four steps to nodes, with each command killed once, and arrives whole.

use std::{env, fs, path::PathBuf, process::Stdio, time::SystemTime};

use configuration::Configuration;
use deployment::{Binaries, Cluster, Core, Role, read_toml};
use protocol::GroupId;
use serde_json::{Value, json};
use tokio::runtime::Runtime;

use super::{
    CROWD, DAY, HOUR, crowd, fields,
    fixture::{Fixture, with_archive},
    uploads_closed,
};
use crate::{
    monitoring::shell,
    site::{TALLY, eventually},
};

/// If set, it names the aggregator to upgrade to, and each result is left for `tools/upgrade/make_bridged_fixture.py`.
const FREEZE: &str = "TALLY_FREEZE_WITH";
const RELEASES: [&str; 3] = ["a628eab1", "0a02a54c", "259f7c71"];
/// As many as this upload to the Raft groups under the bridge, and as many to the nodes. That is over 16 times the week's noise.
const NEW_PHONES: u64 = 200;

/// A fixture, and what is known of it.
struct Stored {
    commit: &'static str,
    archive: &'static str,
    part: Option<&'static str>,
    uploads: u64,
    revoked: &'static [&'static str],
}

#[test]
fn from_a628eab1() {
    let (uploads, revoked) = (2 * (CROWD + 4) + CROWD + 1, &["gone", "first-reader", "first-engineer"]);
    cross(&Stored { commit: "a628eab1", archive: "0.1.tar.xz", part: None, uploads, revoked });
}

#[test]
fn from_0a02a54c() {
    let (archive, uploads) = ("deployments-format-2.tar.xz", 3 * CROWD);
    cross(&Stored { commit: "0a02a54c", archive, part: Some("raft"), uploads, revoked: &["gone"] });
}

#[test]
fn from_259f7c71() {
    let (archive, uploads) = ("259f7c71.tar.xz", 2 * (CROWD + 4) + CROWD + 1);
    cross(&Stored { commit: "259f7c71", archive, part: Some("raft"), uploads, revoked: &["gone"] });
}

fn cross(stored: &Stored) {
    with_archive(stored.archive, stored.part, |old| {
        let (mut crossing, site) = (Crossing::start(old, stored), &old.site);
        let (jobs, raft_groups) = (old.read("job list"), crossing.groups(Core::Raft));
        let settings: Configuration = serde_json::from_value(old.json("config show")).unwrap();
        crossing.assert_it_cannot_finish("Group 0 runs Raft: give `tally upgrade`");
        assert_eq!(site.ok("migrate").contains("role-tokens add"), stored.commit != "259f7c71");
        crossing.rotate_the_roles_tokens();
        crossing.upgrade();
        crossing.finish_the_week();
        crossing.give_late_verdicts();

        crossing.go_to_day(9);
        for group in raft_groups {
            let line = format!("group remove {group}");
            eventually(|| {
                let said = site.run("migrate")?;
                said.contains(&format!("can be stopped now: `tally {line}`")).then_some(()).ok_or(said)
            });
            crossing.kill_once(&line);
            crossing.insist(&line);
            crossing.cluster.follow_topology().unwrap();
        }
        crossing.finish();

        crossing.assert_the_past_is_kept(&jobs, &settings);
        crossing.assert_no_second_token("before-the-finish");
        for commit in RELEASES {
            crossing.install(Some(commit), commit);
            assert_eq!(
                old.phone_with(Some(commit), commit, "warn-and-check-in")["code"],
                "saved",
                "{commit}"
            );
            crossing.uploads += 1;
        }
        crossing.go_to_day(10);
        assert_eq!(uploads_closed(old), crossing.uploads);
        old.assert_nothing_is_set_aside();
        if env::var_os(FREEZE).is_some() {
            crossing.freeze();
        }
    });
}

struct Crossing<'a> {
    old: &'a Fixture,
    stored: &'a Stored,
    cluster: Cluster,
    runtime: Runtime,
    /// The start of the fixture's day, which is day 0 here. Its week began two days earlier.
    midnight: u64,
    /// All that were ever saved.
    uploads: u64,
}

impl<'a> Crossing<'a> {
    fn start(old: &'a Fixture, stored: &'a Stored) -> Self {
        let cluster = Cluster::start(old.site.deployment(), Binaries::beside(TALLY)).unwrap();
        let (runtime, midnight) = (Runtime::new().unwrap(), old.now() / DAY * DAY);
        let crossing = Self { old, stored, cluster, runtime, midnight, uploads: stored.uploads };
        crossing.insist("status");
        crossing
    }

    fn rotate_the_roles_tokens(&self) {
        let site = &self.old.site;
        shell(site, "mkdir stolen; cp -a tally-local/admin tally-local/public stolen", "");
        for step in ["add", "switch", "retire"] {
            let line = format!("role-tokens {step}");
            self.kill_once(&line);
            eventually(|| match site.run(&line) {
                // The kill came after its last write.
                Err(said) if step == "switch" && said.contains("no new tokens are waiting") => Ok(said),
                outcome => outcome,
            });
            self.restart();
        }
    }

    fn upgrade(&self) {
        let (site, weights) = (&self.old.site, self.serving_weights());
        let build = env::var_os(FREEZE).map_or(Binaries::beside(TALLY).aggregator, PathBuf::from);
        fs::copy(build, site.path("new")).unwrap();
        self.kill_once("upgrade new --commit bridge");
        let mut upgrade = site.start("upgrade new --commit bridge");
        upgrade.wait_for("Waiting for them");
        self.cluster.follow_topology().unwrap();
        self.cluster.start_all().unwrap();
        assert!(upgrade.ended().success(), "{}", upgrade.output());
        let groups = self.runtime.block_on(site.deployment().configuration()).unwrap().document.groups;
        let successors = self.groups(Core::Segments);
        let mut inherited = Vec::from_iter(successors.iter().map(|id| u64::from(groups[id].weight.get())));
        inherited.sort_unstable();
        assert_eq!(inherited, weights);
    }

    /// The Raft groups serve on day 1, and the nodes from day 2.
    fn finish_the_week(&mut self) {
        let old = self.old;
        for name in ["lost-upload", "lost-receipt"] {
            self.install(None, name);
        }
        self.go_to_day(1);
        self.crowd_checks_in("raft");
        for (name, task) in [("lost-upload", "lose-upload"), ("lost-receipt", "lose-receipt")] {
            old.phone(name, "warn");
            assert_eq!(old.phone(name, task)["code"], "unanswered");
        }
        self.uploads += 1;
        self.go_to_day(2);
        self.crowd_checks_in("nodes");
        self.assert_no_second_token("crowd-0");
        (3..=5).for_each(|day| self.go_to_day(day));

        // A phone that is new does not answer a running job.
        let (week, answers) = (old.read("release get weekly 1"), self.uploads - 1);
        let number = |pointer| week.pointer(pointer).and_then(Value::as_f64).expect(pointer);
        let (error, noise) =
            (number("/rows/0/estimates/0/value") - answers as f64, number("/columns/0/standard_deviation"));
        // Noise fails this once in 500 million runs.
        assert!(error.abs() < 6.0 * noise && 16.0 * noise < NEW_PHONES as f64, "{week}");
        assert_eq!(uploads_closed(old), self.uploads);
    }

    /// Once the week is released, only such phones need the Raft groups.
    fn give_late_verdicts(&mut self) {
        (6..=7).for_each(|day| self.go_to_day(day));
        self.assert_it_cannot_finish(
            "it can be stopped soon after 2026-01-16 00:00 UTC: `tally group remove 0`",
        );
        self.old.site.fails("group remove 0", "still needed");
        for (name, verdict) in [("lost-upload", "REFUSED"), ("lost-receipt", "SAVED")] {
            assert_eq!(self.old.phone(name, "fetch-tokens")["code"], "stocked");
            let phone = self.old.phone(name, "check-in");
            assert_eq!(
                fields(&phone["history"], &["/delivery"]),
                [json!(["SAVED"]), json!([verdict])],
                "{phone}"
            );
            self.uploads += 1;
        }
        self.install(None, "before-the-finish");
        self.go_to_day(8);
    }

    /// Afterwards, every server runs from the finished files, and the disks of the Raft groups and of 0.1's ledger are gone.
    fn finish(&self) {
        let (site, deployment) = (&self.old.site, self.old.site.deployment());
        let copy = "mkdir elsewhere; cd tally-local/machines; tar --exclude=data -c ledger-1 front-1 relay-1 | tar -xC ../../elsewhere";
        shell(site, copy, "");
        self.insist("status");
        self.kill_once("migrate --finish");
        assert!(self.insist("migrate --finish").contains("is finished"));
        for role in [Role::Ledger, Role::Front, Role::Relay] {
            site.ok(&format!("machine update tally-local/machines/{role}-1 --dir elsewhere/{role}-1"));
            let [finished, updated] = ["tally-local/machines", "elsewhere"].map(|folder| {
                read_toml::<toml::Table>(&site.path(&format!("{folder}/{role}-1/{role}.toml"))).unwrap()
            });
            assert_eq!(updated, finished);
            let old = [
                "powers",
                "endorsers",
                "grants",
                "schema",
                "tokens",
                "gateway",
                "behind_relay",
                "relay_tokens",
            ];
            assert!(
                old.iter().all(|name| !finished.contains_key(*name)),
                "{role}: {:?}",
                Vec::from_iter(finished.keys())
            );
            assert!(finished.get("groups").is_none_or(|groups| groups.as_array().unwrap().is_empty()));
        }
        let document = self.runtime.block_on(deployment.configuration()).unwrap().document;
        assert!(document.imported.is_empty() && document.groups.keys().all(|id| document.is_shard(*id)));
        assert_eq!(self.groups(Core::Raft), []);

        for gone in self.cluster.past_and_present().filter(|process| process.is_dismissed()) {
            fs::remove_dir_all(deployment.machine(&gone.node().machine).path()).unwrap();
        }
        shell(site, "rm -rf tally-local/machines/ledger-*/data/ledger/imported-from-0.1", "");
        self.restart();
    }

    /// `jobs` and `settings` are as the bridge first showed them.
    fn assert_the_past_is_kept(&self, jobs: &Value, settings: &Configuration) {
        let (old, site) = (self.old, &self.old.site);
        let logs = [old.seen("entries.json"), old.json("audit entries")];
        let [before, now] = logs.map(|log| fields(&log["entries"], &["/id", "/no_effect"]));
        assert_eq!(now[..before.len()], before);

        let names =
            fs::read_dir(site.path("seen")).unwrap().map(|it| it.unwrap().file_name().into_string().unwrap());
        let releases = Vec::from_iter(names.filter_map(|name| Some(name.strip_suffix(".raw")?.to_owned())));
        assert!(releases.len() >= 2);
        for release in releases {
            let (get, file) =
                (format!("release get {}", release.replace('-', " ")), format!("seen/{release}.raw"));
            old.read(&get);
            let (raw, _) = site.output(&format!("{get} --format raw --token {}", old.token("kept")));
            assert!(raw == fs::read(site.path(&file)).unwrap(), "{get} has other bytes");
            self.insist(&format!("audit release {file}"));
        }

        // Each release since then was charged once, to the budget that its job began with.
        let now = old.read("job list");
        for before in jobs.as_array().unwrap() {
            let job = now.as_array().unwrap().iter().find(|job| job["id"] == before["id"]).unwrap();
            let spent = |job: &Value| job["spending"]["epsilon_spent"].as_f64().unwrap();
            assert_eq!(job["spending"]["budget"], before["spending"]["budget"]);
            match job["name"].as_str().unwrap() {
                "daily" => assert!(job["releases_charged"] == 11 && spent(job) > spent(before), "{job}"),
                "weekly" => assert!(job["releases_charged"] == 1 && spent(job) > spent(before), "{job}"),
                "ended" | "retired" => {
                    assert!(job["state"] == before["state"] && spent(job) == spent(before), "{job}")
                }
                _ => {}
            }
        }

        let now: Configuration = serde_json::from_value(old.json("config show")).unwrap();
        assert!(now.revoked.is_superset(&settings.revoked) && now.retired == settings.retired);
        let lasting = |Configuration { document, .. }: &Configuration| {
            let access = document.access(Some("front-1/front"));
            json!([document.tokens, document.schema, document.endorsers, document.gateway, access])
        };
        assert_eq!(lasting(&now), lasting(settings));
        for token in self.stored.revoked {
            site.fails(&format!("job list --token {}", old.token(token)), "HTTP 401");
        }
        let stolen = deployment::Deployment::open(site.path("stolen")).unwrap().ledger().unwrap();
        assert!(
            self.runtime.block_on(stolen.configuration()).is_err(),
            "the operator's old token still works"
        );
    }

    /// The account has had its token for today, and asks on another device.
    fn assert_no_second_token(&self, account: &str) {
        let name = format!("second-of-{account}");
        self.give_credential(&name, account);
        self.old.phone(&name, "opt-in");
        assert_eq!(self.old.phone(&name, "fetch-tokens")["code"], "unissued");
    }

    fn assert_it_cannot_finish(&self, advice: &str) {
        let before = self.settings_files();
        eventually(|| {
            let said = self.old.site.run("migrate --finish").expect_err("it has finished too soon");
            said.contains(advice).then_some(()).ok_or(said)
        });
        assert_eq!(self.settings_files(), before);
    }

    /// Leaves uploads in a slot that is still open, as the other fixtures have.
    fn freeze(mut self) {
        let (old, kept) = (self.old, self.old.token("kept"));
        old.set_clock(old.now(), 0.0);
        self.crowd_checks_in("last");
        let lines = [
            ("entries.json", "audit entries --json".to_owned()),
            ("config.json", "config show --json".to_owned()),
            ("jobs.json", format!("job list --json --token {kept}")),
            ("weekly-1.raw", format!("release get weekly 1 --format raw --token {kept}")),
        ];
        for (file, line) in lines {
            let (bytes, status) = old.site.output(&line);
            assert_eq!(status, 0, "{line}");
            fs::write(old.site.path("seen").join(file), bytes).unwrap();
        }
        fs::write(old.site.path("seen/uploads.json"), self.uploads.to_string()).unwrap();
        self.cluster.present().for_each(deployment::Process::stop);
        old.freeze_as(self.stored.commit);
    }

    /// Gives the command, and kills it as soon as it has begun to change the deployment's folder. One with nothing to change ends.
    fn kill_once(&self, line: &str) {
        let before = self.settings_files();
        eventually(|| {
            let mut command = self.old.site.command(line);
            let mut child = command.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
            while child.try_wait().unwrap().is_none() && self.settings_files() == before {
                std::thread::sleep(std::time::Duration::from_micros(500));
            }
            child.kill().unwrap();
            let output = child.wait_with_output().unwrap();
            match output.status.code() {
                None | Some(0) => Ok(()),
                Some(_) => Err(String::from_utf8_lossy(&output.stderr).into_owned()),
            }
        });
    }

    /// What is directly in `admin/` and the machines' folders, but for their data and logs.
    fn settings_files(&self) -> Vec<(PathBuf, SystemTime)> {
        let list = |folder: PathBuf| fs::read_dir(folder).into_iter().flatten().flatten().map(|it| it.path());
        let root = self.old.site.path("tally-local");
        let paths = list(root.join("machines")).chain([root.join("admin")]).flat_map(list);
        let dated = |path: PathBuf| {
            let is_whole = !path.file_name()?.to_str()?.starts_with('.');
            let changed = path.metadata().ok().filter(|it| it.is_file() && is_whole)?.modified().ok()?;
            Some((path, changed))
        };
        let mut files = Vec::from_iter(paths.filter_map(dated));
        files.sort();
        files
    }

    fn restart(&self) {
        self.cluster.present().for_each(|process| process.restart().unwrap());
        self.insist("status");
    }

    /// Returns once the day before is released. The clock hurries through its slots' grace, and then leaves phones time.
    fn go_to_day(&self, day: u64) {
        self.old.set_clock(self.midnight + day * DAY + 2 * HOUR, 240.0);
        self.old.read(&format!("release get daily {}", day + 2));
        self.old.set_clock(self.old.now(), 10.0);
    }

    fn crowd_checks_in(&mut self, name: &str) {
        self.runtime
            .block_on(crowd::check_in(self.old, (0..NEW_PHONES).map(|number| format!("{name}-{number}"))));
        self.uploads += NEW_PHONES;
    }

    fn install(&self, sdk: Option<&str>, name: &str) {
        self.give_credential(name, name);
        assert_eq!(self.old.phone_with(sdk, name, "install")["code"], "stocked", "{name}");
    }

    fn give_credential(&self, phone: &str, account: &str) {
        let credential = self.old.site.ok(&format!("credential {account}"));
        fs::write(self.old.site.path(&format!("phones/{phone}.credential")), credential).unwrap();
    }

    fn groups(&self, core: Core) -> Vec<GroupId> {
        let nodes = self.old.site.deployment().topology().unwrap().nodes();
        let mut groups =
            Vec::from_iter(nodes.iter().filter(|it| it.core == Some(core)).filter_map(|it| it.group));
        groups.dedup();
        groups
    }

    fn serving_weights(&self) -> Vec<u64> {
        let groups = self.old.json("group list");
        let serving = groups.as_array().unwrap().iter().filter(|group| group["state"] == "serving");
        let mut weights = Vec::from_iter(serving.map(|group| group["weight"].as_u64().unwrap()));
        weights.sort_unstable();
        weights
    }

    #[track_caller]
    fn insist(&self, line: &str) -> String {
        eventually(|| self.old.site.run(line))
    }
}
