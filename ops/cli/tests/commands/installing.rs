//! The packages of `make dist`, made from the tests' own binaries, installed into a scratch folder and used as
//! `docs/install.md` says.

use std::{
    fs,
    path::{Path, PathBuf},
    process::Command,
};

use rustix::process::Signal;

use crate::{
    apps::{class_path, generated},
    outsiders::run,
    site::{Site, TALLY, Up, eventually, repository},
};

const PROGRAMS: [&str; 3] = ["tally", "tally-aggregator", "tally-lab"];

#[test]
fn the_packages_install_and_run_the_quick_start() {
    let site = Site::empty();
    let binaries = Path::new(TALLY).parent().unwrap();
    generated();
    run(Command::new(repository("tools/package")).arg(binaries).arg(site.path("dist")));
    shell(&site, "cd dist && sha256sum --check SHA256SUMS");

    // A machine with nothing on it but an empty list of packages.
    shell(&site, "mkdir -p root/etc root/usr/local root/var/lib/dpkg && touch root/var/lib/dpkg/status");
    let dpkg = format!(
        "dpkg --root={} --log=/dev/null --force-not-root,script-chrootless,depends",
        site.path("root").display()
    );
    // Only root can make an account, even in a scratch folder.
    let dpkg = if rustix::process::geteuid().is_root() { dpkg } else { format!("fakeroot {dpkg}") };
    shell(&site, &format!("{dpkg} --install dist/*.deb"));
    assert!(fs::read_to_string(site.path("root/etc/passwd")).unwrap().contains("tally:x:"));
    shell(&site, "tar -xf dist/*.tar.gz -C root/usr/local --strip-components 1");
    for prefix in ["/usr", "/usr/local"] {
        assert_holds_everything(&site, prefix, binaries);
    }
    shell(&site, "rm -r root/usr/local");

    let mut up = follow_the_quick_start(&site);
    let commit = fs::read_to_string(site.path("root/usr/share/tally/COMMIT")).unwrap();
    up.wait_for(&format!("tally build publish --commit {commit}"));
    check_in_from_the_wheel_and_the_jar(&site);
    assert!(up.signal(Signal::INT).success(), "{}", up.output());

    // Another version of the package must leave a machine's group on the build that sealed its data.
    shell(
        &site,
        "cp -r \"$(dirname \"$(ls tally-local/machines/*/aggregator.toml | head -n 1)\")\" root/var/lib/tally",
    );
    fs::remove_file(site.path("root/var/lib/tally/tally-aggregator")).unwrap();
    shell(&site, &format!("{dpkg} --install dist/*.deb && {dpkg} --purge tally"));
    assert_same_bytes(&site.path("root/var/lib/tally/tally-aggregator"), &binaries.join("tally-aggregator"));
    assert!(!site.path("root/usr/bin/tally").exists());
}

fn assert_holds_everything(site: &Site, prefix: &str, binaries: &Path) {
    let installed = site.path(&format!("root{prefix}"));
    for program in PROGRAMS {
        assert_same_bytes(&installed.join("bin").join(program), &binaries.join(program));
    }
    assert_same_bytes(&installed.join("share/tally/monitoring/alerts.yml"), &repository("deploy/alerts.yml"));
    let read = |file: &str| fs::read_to_string(installed.join(file)).unwrap();
    assert!(
        read("lib/systemd/system/tally@.service").contains(&format!("\nExecStart={prefix}/bin/tally run "))
    );
    assert!(read("share/bash-completion/completions/tally").contains("generate"));
    assert!(read("share/tally/examples/schema.toml").contains("[[column]]"));
    assert!(read("share/doc/tally/docs/install.md").contains("## Quick start"));
    run(Command::new(repository("tools/check-docs")).arg(installed.join("share/doc/tally")));
    // `tally` hands this command to the `tally-lab` beside it.
    assert!(run(Command::new(installed.join("bin/tally")).args(["demo", "--help"])).contains("--relay"));
}

/// Returns the running `tally up`.
fn follow_the_quick_start(site: &Site) -> Up {
    let manual = fs::read_to_string(repository("docs/install.md")).unwrap();
    let section = manual.split("\n## ").find(|section| section.starts_with("Quick start")).unwrap();
    let blocks = section.split("```sh\n").skip(1).map(|block| block.split_once("```").unwrap().0);
    let mut up = None;
    for line in blocks.flat_map(str::lines).map(|line| line.split(" #").next().unwrap().trim()) {
        match line {
            "tally init" => drop(shell(site, &format!("{line} --address {}", site.loopback.address()))),
            "tally up" => up.insert(Up::start(bash(site, "exec tally up"))).wait_for("Ready at https://"),
            // It fails until every node has caught up.
            "tally status" => drop(eventually(|| attempt(site, line))),
            _ => drop(shell(site, &line.replace("/usr/share/", "root/usr/share/"))),
        }
    }
    up.expect("the quick start starts a cluster")
}

/// The example apps, with the SDK that was packed and none other, each check in.
fn check_in_from_the_wheel_and_the_jar(site: &Site) {
    let pip = repository("target/sdk-venv/bin/pip");
    shell(site, &format!("{} install --quiet --no-index --target packages dist/*.whl", pip.display()));
    shell(site, "tally sdk generate python > packages/events.py");
    let python =
        format!("PYTHONPATH=packages {} examples/sdk/app.py", pip.with_file_name("python").display());
    let jar = PathBuf::from(shell(site, "ls \"$PWD\"/dist/*.jar").trim());
    let kotlin = format!("java -cp {} AppKt", class_path(&jar));

    for (name, app) in [("python", python), ("kotlin", kotlin)] {
        let until = |task: &str, words: &str| {
            let line = format!("{app} tally-local/public {name} {task}");
            eventually(|| {
                attempt(site, &line).and_then(|said| if said.contains(words) { Ok(said) } else { Err(said) })
            })
        };
        let credential = shell(site, &format!("tally credential {name}"));
        until(&format!("daily-work {credential}"), "Run this again in");
        until(&format!("fetch-tokens {credential}"), "stocked");
        until("warn", "");
        until("check-in", "It arrived and was counted once.");
    }
}

fn assert_same_bytes(installed: &Path, built: &Path) {
    assert!(fs::read(installed).unwrap() == fs::read(built).unwrap(), "{} differs", installed.display());
}

/// A line of shell in the site's folder, which finds `tally` where the Debian package put it.
fn bash(site: &Site, line: &str) -> Command {
    let path =
        format!("{}:{}:/usr/sbin:/sbin", site.path("root/usr/bin").display(), std::env::var("PATH").unwrap());
    let mut bash = Command::new("bash");
    bash.args(["-ec", line])
        .current_dir(&site.folder)
        .env("PATH", path)
        .env_remove("TALLY_DIR")
        .env_remove("TALLY_TOKEN")
        .env_remove("LD_LIBRARY_PATH");
    bash
}

#[track_caller]
fn shell(site: &Site, line: &str) -> String {
    run(&mut bash(site, line))
}

fn attempt(site: &Site, line: &str) -> Result<String, String> {
    let output = bash(site, line).output().unwrap();
    let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    if output.status.success() { Ok(said) } else { Err(said) }
}
