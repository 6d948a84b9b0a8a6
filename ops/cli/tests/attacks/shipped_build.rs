//! P8, for the very bytes that are shipped: `tally-aggregator` runs in a real cluster under Valgrind, which follows the marks
//! that it puts on its secrets. `make oblivious` builds it and runs this. See `docs/oblivious.md`.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    path::{Path, PathBuf},
    process::Command,
};

use deployment::Shape;
use privacy::Budget;
use protocol::{Cell, CheckedJob, CohortKey, Counter, Domain, Hash, Header, Job};
use transport::Bytes;

use crate::toolkit::{jobs::*, *};

/// The first group fills a block of 512 and begins another.
const UPLOADS: [u64; 2] = [532, 30];
const K: u64 = 7;

/// Small jobs and large, with noise and without. The sort is compiled once for each width of cell, so all eight are here.
fn jobs() -> Vec<Job> {
    let range = |count| Domain::Range { first: 0, count };
    let narrow =
        [(range(10), 1), (range(300), 2), (range(1 << 40), 1), (range(1 << 40), 4), (range(1 << 40), 8)];
    let shapes = narrow.into_iter().chain([0, 4, 8, 12, 16].map(|counters| (Domain::Opaque, counters)));
    let job = |(number, (domain, counters)): (usize, (Domain, usize))| {
        edited(|job| {
            let counter = |number: usize| Counter { name: number.to_string(), cap: 65_535 };
            (job.name, job.k, job.max_cohorts) = (number.to_string(), K, 2);
            (job.dimensions[0].domain, job.counters) = (domain, (0..counters).map(counter).collect());
            job.budget = [1, 2, 5].contains(&number).then_some(Budget { epsilon: 20.0, delta: 1e-6 });
        })
    };
    shapes.enumerate().map(job).collect()
}

/// A chip runs nothing but an ELF file, with no arguments. This builds one that replaces itself with Valgrind.
fn launcher(aggregator: &Path, folder: &Path) -> PathBuf {
    let (source, launcher) = (folder.join("launcher.c"), folder.join("launcher"));
    let reports = format!("--log-file={}/%p.report", folder.display());
    let arguments = format!(r#""valgrind", "--quiet", "--fair-sched=yes", {reports:?}, {aggregator:?}"#);
    let program =
        format!("#include <unistd.h>\nint main() {{ return execlp(\"valgrind\", {arguments}, NULL); }}");
    fs::write(&source, program).unwrap();
    assert!(Command::new("cc").arg(source).arg("-o").arg(&launcher).status().unwrap().success());
    launcher
}

/// Valgrind's reports, one for each place in the code of each process.
fn reports(folder: &Path) -> Vec<String> {
    let files = fs::read_dir(folder).unwrap().map(|file| file.unwrap().path());
    let files = files.filter(|path| path.extension().is_some_and(|it| it == "report"));
    let texts: String = files.map(|path| fs::read_to_string(path).unwrap()).collect();
    texts.split("== \n").filter(|report| !report.trim().is_empty()).map(str::to_owned).collect()
}

fn shipped() -> PathBuf {
    std::env::var_os("SHIPPED_AGGREGATOR").expect("SHIPPED_AGGREGATOR names the binary to check").into()
}

#[test]
#[ignore = "`make oblivious` runs it, with the release build"]
fn p8_no_branch_or_address_in_the_shipped_aggregator_follows_from_a_record_or_the_noise() {
    let leaks = reports_of_a_run(&shipped());
    assert!(leaks.is_empty(), "something depends on a secret:\n{}", leaks.join("\n"));
}

/// The test above would also pass if the marks did nothing. So this runs a copy that differs only in never taking a mark off.
/// Valgrind must then take its ciphertext for a secret, and report every replica as it writes some to its host.
#[test]
#[ignore = "`make oblivious` runs it, with the release build"]
fn p8_the_marks_of_the_shipped_aggregator_reach_valgrind() {
    // Two of Valgrind's requests. The second only asks whether it is running.
    let [unmark, harmless] = [0x4d43_0002_u32, 0x1001].map(u32::to_le_bytes);
    let (mut binary, folder) = (fs::read(shipped()).unwrap(), tempfile::tempdir().unwrap());
    while let Some(at) = binary.windows(4).position(|code| code == unmark) {
        binary[at..][..4].copy_from_slice(&harmless);
    }
    let copy = folder.path().join("tally-aggregator");
    fs::write(&copy, binary).unwrap();
    fs::set_permissions(&copy, fs::metadata(shipped()).unwrap().permissions()).unwrap();

    let is_ciphertext =
        |report: &&String| report.contains("Syscall param") && report.contains("points to uninit");
    let reports = reports_of_a_run(&copy);
    // Each line of a report begins with `==`, the process's id, and `==`.
    let processes: BTreeSet<_> =
        reports.iter().filter(is_ciphertext).map(|report| report.split("==").nth(1)).collect();
    assert!(processes.len() >= 6, "not every replica marked its secrets");
}

/// Runs `aggregator` under Valgrind in two groups, until every job is released with the right totals.
fn reports_of_a_run(aggregator: &Path) -> Vec<String> {
    let folder = tempfile::tempdir().unwrap();
    let launcher = launcher(aggregator, folder.path());
    let shape = Shape { groups: 2, ..Shape::default() };
    let mut operator = Setup { shape, jobs: jobs(), ..Setup::default() }.prepare();
    operator.build.measurement = Hash::of(&fs::read(&launcher).unwrap());
    for replica in operator.groups.iter().flat_map(|group| &group.replicas) {
        replica.set_binary(&launcher);
    }
    operator.open();
    let offer = operator.catalog().current_offer(hours(0, 1).start).unwrap().clone();
    let layout = offer.layout();

    let mut expected = vec![BTreeMap::<CohortKey, Vec<i64>>::new(); layout.jobs().len()];
    for ((id, group), uploads) in (0..).zip(&operator.groups).zip(UPLOADS) {
        let key = offer.keys().iter().find(|key| key.group.0 == id).unwrap();
        let header = Header { offer: offer.id(), key: key.public, slot: hours(0, 1).start };
        let mut seal = |number: u64| {
            let record = match number % 4 {
                0 => (0..layout.bytes()).map(|_| rand::random()).collect(),
                _ => layout.pack(|job| cells(job, number)).to_vec(),
            };
            for (section, sums) in expected.iter_mut().enumerate() {
                layout.read(&record, section, |cohort, counts| {
                    let sums = sums.entry(cohort).or_insert(vec![0; 1 + counts.len()]);
                    sums.iter_mut()
                        .zip([1].iter().chain(counts))
                        .for_each(|(sum, more)| *sum += *more as i64);
                });
            }
            let sealed =
                protocol::seal(&operator.trust.digest(), &header, &key.ml_kem, &record, &rand::random());
            Bytes::from(sealed.unwrap().0)
        };
        let uploads: Vec<_> = (0..uploads).map(&mut seal).collect();
        // Each replica opens some, so that whichever counts has both its own records and its peers'.
        for (batch, replica) in uploads.chunks(20).zip(group.replicas.iter().cycle()) {
            replica.deliver_known(batch);
        }
        group.save(&uploads[..5]);
    }
    // One node comes back from its own disk, and another from its peers'.
    for (replica, is_wiped) in operator.group().replicas.iter().zip([false, true]) {
        replica.process.kill();
        if is_wiped {
            replica.set_disk(&files::Files::new());
        }
        operator.group().start();
    }

    operator.end_first_hour();
    for (job, mut expected) in layout.jobs().zip(expected) {
        let rows = operator.release(job, job.slots).unwrap().rows;
        let released: BTreeMap<_, _> = rows.into_iter().map(|row| (row.cohort, row.values)).collect();
        expected.retain(|_, sums| sums[0] >= K as i64);
        assert!(!released.is_empty() && released.keys().all(|cohort| expected.contains_key(cohort)));
        assert!(job.budget.is_some() || released == expected, "the totals are wrong");
    }
    drop(operator);
    reports(folder.path())
}

/// Up to two cells, in a few cohorts.
fn cells(job: &CheckedJob, upload: u64) -> Vec<Cell> {
    let cell = |cohort: u64| Cell { cohort: (1 + cohort % 9).into(), counts: vec![3; job.counters.len()] };
    [upload % 3, 3 + upload % 6].into_iter().take(upload as usize % 3).map(cell).collect()
}
