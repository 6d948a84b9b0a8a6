//! Reading what the log holds: its entries, and the builds that they name. Everything is first checked against a
//! witnessed checkpoint, so the server that it came from need not be trusted.

use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use audit::Auditor;
use protocol::{Catalog, Endorsement, Entry, Hash, Slots, Withdrawal, decode};
use segment::{Record, Round};
use serde_json::json;

use super::{
    Verdict,
    print::{Printer, harmless},
};
use crate::{
    files::write,
    output::{date, period, table},
};

/// A number with fewer digits than this is an index, and anything else is the start of an id.
const LEAST_ID_DIGITS: usize = 8;

/// Prints a line for each entry.
pub async fn list(mut auditor: Auditor, printer: &Printer) -> Result<Verdict> {
    auditor.catch_up().await?;
    let (catalog, mut rows, mut documents) = (auditor.catalog(), Vec::new(), Vec::new());
    for (index, bytes) in (0..).zip(catalog.entries()) {
        let (id, no_effect) = (Hash::leaf(bytes), why_no_effect(catalog, index));
        let (kind, about) = match round_in(bytes) {
            Some(round) => ("segments", Vec::from_iter(round.records.iter().map(in_words)).join(", ")),
            None => decode(bytes).map_or(("malformed", String::new()), |entry| summary(&entry)),
        };
        documents.push(json!({ "index": index, "id": id, "kind": kind, "no_effect": no_effect }));
        let about = no_effect.map_or(about, |why| format!("has no effect: {why}"));
        rows.push(vec![index.to_string(), id.short(), kind.to_owned(), harmless(&about)]);
    }
    let text = table(["INDEX", "ID", "KIND", "ABOUT"], rows);
    Ok(printer.conclude(Verdict::Passed, &text, json!({ "entries": documents })))
}

/// Prints the entry that `wanted` names, by its index or by the start of its id.
pub async fn show(mut auditor: Auditor, wanted: &str, printer: &Printer) -> Result<Verdict> {
    auditor.catch_up().await?;
    let (catalog, entries) = (auditor.catalog(), auditor.catalog().entries());
    let index = match wanted.parse::<u64>() {
        Ok(index) if wanted.len() < LEAST_ID_DIGITS => index,
        _ => {
            let id = only_match(entries.iter().map(|bytes| Hash::leaf(bytes)), wanted, "entry")?;
            entries.iter().position(|bytes| Hash::leaf(bytes) == id).expect("it was found there") as u64
        }
    };
    let bytes = entries
        .get(index as usize)
        .with_context(|| format!("the log has {} entries, numbered from 0", entries.len()))?;
    let (id, no_effect) = (Hash::leaf(bytes), why_no_effect(catalog, index));
    let segments = || json!(round_in(bytes).map(|round| json!({ "segments": round })));
    let entry = decode::<Entry>(bytes).map_or_else(|_| segments(), |entry| json!(entry));
    let hex: String = bytes.iter().map(|byte| format!("{byte:02x}")).collect();
    let effect = no_effect.as_ref().map(|why| format!("\nIt has no effect: {}", harmless(why)));
    let contents = if entry.is_null() { hex.clone() } else { format!("{entry:#}") };
    let asks = match decode(bytes) {
        Ok(Entry::Job(job)) => format!("\n{}", harmless(&question::sentence(&job))),
        _ => String::new(),
    };
    let text = format!("Entry {index}, {id}{}{asks}\n\n{contents}", effect.unwrap_or_default());
    let fields = json!({ "index": index, "id": id, "no_effect": no_effect, "entry": entry, "hex": hex });
    Ok(printer.conclude(Verdict::Passed, &text, fields))
}

/// Saves the build whose measurement starts with `wanted`, or else the newest. The file is not made executable.
pub async fn download_build(
    mut auditor: Auditor,
    wanted: Option<&str>,
    output: &Path,
    printer: &Printer,
) -> Result<Verdict> {
    auditor.catch_up().await?;
    let catalog = auditor.catalog();
    let builds: Vec<_> = catalog.in_log_order(catalog.builds()).map(|(_, build)| build).collect();
    let measurement = match wanted {
        Some(wanted) => only_match(builds.iter().map(|build| build.measurement), wanted, "logged build")?,
        None => builds.last().context("no build is logged yet")?.measurement,
    };
    let logged_as = builds.iter().filter(|build| build.measurement == measurement);
    let commits: Vec<_> = logged_as.map(|build| &*build.commit).collect();
    write(output, &auditor.source().blob(&measurement).await?)?;
    let text = format!(
        "Saved {}. Its SHA-256 is the logged measurement, {measurement}.\n\
         The log says that it was built from commit {}. To check that, run `make reproduce` there.",
        output.display(),
        harmless(&commits.join(" and ")),
    );
    Ok(printer.conclude(Verdict::Passed, &text, json!({ "measurement": measurement, "commits": commits })))
}

fn only_match(mut hashes: impl Iterator<Item = Hash>, start: &str, what: &str) -> Result<Hash> {
    let matches = |hash: &Hash| hash.to_string().starts_with(&start.to_lowercase());
    let Some(found) = hashes.find(matches) else {
        bail!("no {what} starts with {start}; `tally audit entries` lists them")
    };
    ensure!(
        hashes.filter(matches).all(|other| other == found),
        "more than one {what} starts with {start}; give more digits"
    );
    Ok(found)
}

fn why_no_effect(catalog: &Catalog, index: u64) -> Option<String> {
    let why = catalog.ignored().get(&index)?;
    round_in(&catalog.entries()[index as usize]).is_none().then(|| why.to_string())
}

fn round_in(entry: &[u8]) -> Option<Round> {
    Round::decode(entry).ok().flatten()
}

fn in_words(record: &Record) -> String {
    match record {
        Record::Open(open) => format!("node {} opens one", open.node.0),
        Record::Seal(_, Some(_)) => "a seal".to_owned(),
        Record::Seal(_, None) => "a loss".to_owned(),
        Record::Mark(..) => "a mark".to_owned(),
        Record::Floor(slot) => format!("the floor is {}", date(slot.time())),
    }
}

/// An entry's kind, and a few words that tell it from others of that kind.
fn summary(entry: &Entry) -> (&'static str, String) {
    match entry {
        Entry::Build(build) => {
            ("build", format!("{}, of commit {}", build.measurement.short(), build.commit))
        }
        Entry::Model(model) => ("model", format!("version {}", model.version)),
        Entry::Job(job) => ("job", format!("{}, {}", job.name, period(job.slots))),
        Entry::Key(key) => ("key", format!("group {}, {}", key.terms.group, period(key.terms.slots))),
        Entry::Chip(_) => ("chip", entry.id().short().to_string()),
        Entry::Offer(offer) => ("offer", period(offer.slots)),
        Entry::Close(close) => ("close", period(close.slots)),
        Entry::Release(release) => {
            ("release", format!("job {}, {}", release.job.short(), period(release.slots)))
        }
        Entry::Withdrawal(Withdrawal::Drained(group)) => ("withdrawal", format!("group {group} is drained")),
        Entry::Withdrawal(Withdrawal::Retired(id)) => ("withdrawal", format!("{} is retired", id.short())),
        Entry::Withdrawal(Withdrawal::Revoked(id)) if id.0.starts_with(b"gained") => {
            ("withdrawal", "only a marker of release 0.1: a node gained a power".to_owned())
        }
        Entry::Withdrawal(Withdrawal::Revoked(id)) => ("withdrawal", format!("{} is revoked", id.short())),
        Entry::Config(config) => match config.previous {
            Some(previous) if previous == Hash::default() => ("config", "the first version".to_owned()),
            Some(previous) => ("config", format!("the version after {}", previous.short())),
            None => ("config", "a part".to_owned()),
        },
        Entry::Nonce(nonce) => ("nonce", nonce.short()),
        Entry::Watermark(watermark) => ("watermark", format!("group {}", watermark.group)),
        Entry::Endorsement(Endorsement { terms, .. }) => {
            let subjects: Vec<_> = terms.subjects.iter().map(ToString::to_string).collect();
            let days = Slots { end: terms.last_day.slots().end, ..terms.first_day.slots() };
            (
                "endorsement",
                format!("by {}, of {}, {}", terms.endorser.0.short(), subjects.join(", "), period(days)),
            )
        }
    }
}
