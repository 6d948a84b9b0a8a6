//! `tally-age FOLDER FIRST_DAY DAYS JOB.sql...` adds a made-up past to a stopped test deployment, whose nodes have never run.
//! `tools/age/run` calls it.

use std::{
    env,
    fs::{self, File},
    io::Write,
    path::{Path, PathBuf},
};

use aging::{Authors, History};
use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use deployment::{Deployment, Role};
use platform::DataFolder;
use protocol::{Build, Day, Entry, Hash, decode, encode};

fn main() -> Result<()> {
    let [folder, first_day, days, jobs @ ..] = &Vec::from_iter(env::args().skip(1))[..] else {
        bail!("usage: tally-age FOLDER FIRST_DAY DAYS JOB.sql...");
    };
    let (deployment, day) = (Deployment::open(folder)?, Day(first_day.parse()?));
    let (trust, nodes) = (deployment.trust()?, deployment.topology()?.nodes());
    ensure!(trust.no_noise_jobs, "only a deployment that was made with --test-clock may be given a past");
    let data = |role| -> Vec<PathBuf> {
        nodes
            .iter()
            .filter(|it| it.role == role)
            .map(|it| deployment.machine(&it.machine).data(role))
            .collect()
    };
    let (ledgers, front) = (data(Role::Ledger), DataFolder::claim(&data(Role::Front)[0], &trust.deployment)?);
    let begun = ledgers.iter().map(|it| fs::read(it.join("log/entries"))).collect::<Result<Vec<_>, _>>()?;
    let begun = begun.into_iter().max_by_key(Vec::len).context("it has no ledger")?;
    let (mut rest, mut subjects, mut build) = (&begun[..], std::collections::BTreeSet::new(), None);
    while let Ok(((_, entry), after)) = postcard::take_from_bytes::<(Hash, Bytes)>(rest) {
        match decode(&entry) {
            Ok(Entry::Endorsement(it)) => subjects.extend(it.terms.subjects),
            Ok(Entry::Build(it)) => build = Some(Build { commit: "aged".into(), ..it }),
            _ => {}
        }
        rest = after;
    }
    for node in nodes.iter().filter(|it| it.role == Role::Aggregator) {
        let chip = deployment.machine(&node.machine).chip_evidence()?.certificate;
        subjects.insert(protocol::Subject::Chip(protocol::chip_id(&chip)));
    }
    let authors = Authors {
        trust: trust.into(),
        chip: deployment.vendor()?.make_chip(),
        endorsers: deployment.trial_endorsers()?,
        subjects,
        build: build.context("publish its build first")?,
        shards: data(Role::Aggregator).len() as u32 / 3,
    };
    let compile = |file: &String| {
        let sql = fs::read_to_string(file)?.replace("OPTIONS (", "OPTIONS (renew = TRUE, ");
        let name = Path::new(file).file_stem().context("a job's file has a name")?.to_string_lossy();
        Ok(query::compile(&name, &sql, &query::Schema::EXAMPLE.parse()?, day.slots().start)?)
    };
    let mut history = History::new(authors, day, jobs.iter().map(compile).collect::<Result<_>>()?);
    let mut log = File::create(ledgers[0].join("log/entries"))?;
    log.write_all(&begun)?;
    let (mut entries, mut releases) = (0, 0);
    for _ in 0..days.parse()? {
        let logged = history.next_day();
        log.write_all(
            &Vec::from_iter(logged.entries.iter().map(|it| encode(&(Hash::leaf(it), it)))).concat(),
        )?;
        for blob in &logged.blobs {
            let hash = Hash::of(blob);
            let path = |ledger: &Path| ledger.join(format!("private/blobs/{hash}.v1"));
            fs::write(path(&ledgers[0]), blob)?;
            ledgers[1..].iter().try_for_each(|it| fs::hard_link(path(&ledgers[0]), path(it)))?;
            front.store(&format!("private-{hash}"), blob)?;
        }
        (entries, releases) = (entries + logged.entries.len(), releases + logged.blobs.len());
    }
    for ledger in &ledgers[1..] {
        fs::copy(ledgers[0].join("log/entries"), ledger.join("log/entries"))?;
    }
    println!("{entries} entries, {releases} releases, {} MB of log", log.metadata()?.len() >> 20);
    Ok(())
}
