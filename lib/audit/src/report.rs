//! What the log adds up to. No I/O.

use attest::ChipCertificate;
use protocol::{Build, Catalog, CheckedJob, Day, Endorsers, Hash, LoggedJob, Model, Slot, Slots};
use serde::Serialize;
use tlog::Witnessed;

use admission::spending::{Loss, Spending, loss_until, spending, worst_loss};

use crate::{Endorser, Finding, FormerEndorser, Reader, Review, WitnessAnswer};

/// The result of auditing a log that is whole, witnessed and consistent with the last one seen.
#[derive(Clone, Debug, Serialize)]
pub struct Report {
    /// The deployment's name.
    pub deployment: String,
    /// How many entries were replayed.
    pub size: u64,
    /// Their root.
    pub root: Hash,
    /// In Unix seconds.
    pub witnessed_time: u64,
    /// The size of the earlier checkpoint that this one is proven to extend. `None` on a first audit.
    pub extends: Option<u64>,
    /// What each witness that was asked said, just before the log was read.
    pub witnesses: Vec<WitnessAnswer>,
    /// What each endorser vouches for now.
    pub endorsers: Vec<Endorser>,
    /// Every build, oldest first.
    pub builds: Vec<Build>,
    /// Every build that any logged key names as a reader.
    pub readers: Vec<Reader>,
    /// Every model, oldest first.
    pub models: Vec<Model>,
    /// How many blobs were found to have their hashes.
    pub blobs_checked: usize,
    /// How many keys have genuine quotes.
    pub keys_checked: usize,
    /// Every job, oldest first.
    pub jobs: Vec<JobAccount>,
    /// In the 28 days that end with that of witnessed time.
    pub loss_now: Loss,
    /// In the costliest 28 days, past or to come, renewals included.
    pub loss_worst: Loss,
    /// What is odd but harms nobody, or has an innocent cause.
    pub notes: Vec<String>,
    /// Empty if the audit passed.
    pub findings: Vec<Finding>,
}

/// A job, and what the log has charged to it.
#[derive(Clone, Debug, Serialize)]
pub struct JobAccount {
    /// The id of its entry.
    pub id: Hash,
    /// As the operator wrote it.
    pub name: String,
    /// What it asks of each phone, as a sentence.
    pub question: String,
    /// When it collects.
    pub slots: Slots,
    /// How many releases were charged.
    pub releases: usize,
    /// `None` for a job without noise.
    pub spending: Option<Spending>,
}

impl Report {
    /// All that needs only the entries.
    pub(crate) fn of(
        catalog: &Catalog,
        endorsers: &Endorsers,
        former: &[FormerEndorser],
        head: &Witnessed,
    ) -> Self {
        let jobs: Vec<_> = catalog.in_log_order(catalog.jobs()).map(|(_, logged)| logged).collect();
        let checked: Vec<&CheckedJob> = jobs.iter().map(|logged| &*logged.job).collect();
        let builds: Vec<_> = catalog.in_log_order(catalog.builds()).map(|(_, build)| build.clone()).collect();
        let models: Vec<_> = catalog.in_log_order(catalog.models()).map(|(_, model)| model.clone()).collect();
        let Review { readers, mut notes, findings } = Review::with_former(catalog, endorsers, former);
        notes.extend(trust_in_the_operator(catalog, endorsers));
        Self {
            deployment: catalog.trust().deployment.clone(),
            size: head.checkpoint().size,
            root: head.checkpoint().root,
            witnessed_time: head.time(),
            extends: None,
            witnesses: Vec::new(),
            endorsers: Endorser::all(catalog, endorsers, Slot::at(head.time()).day()),
            blobs_checked: 0,
            keys_checked: catalog.keys().count(),
            jobs: jobs.into_iter().map(|it| JobAccount::of(catalog, it)).collect(),
            loss_now: loss_until(&checked, Slot::at(head.time()).day()),
            loss_worst: worst_loss_with_renewals(catalog, Slot::at(head.time()).day()),
            readers,
            notes,
            findings,
            builds,
            models,
        }
    }
}

/// The ways in which a deployment that passes still rests on its operator's word.
fn trust_in_the_operator(catalog: &Catalog, endorsers: &Endorsers) -> impl Iterator<Item = String> {
    let is_emulated =
        |chip: &ChipCertificate| chip.verify(&catalog.trust().vendor).is_ok_and(|it| it.is_emulated());
    let own = endorsers.keys.keys().filter(|name| name.starts_with(endorsing::TRIAL_PREFIX)).count();
    let endorsers = (own > 0).then(|| {
        let all = endorsers.keys.len();
        format!("{own} of the {all} endorsers are trial ones: their keys are the operator's own, and they rebuild nothing")
    });
    let vendor = catalog.chips().values().any(is_emulated).then(|| {
        "the chips' vendor is emulated, and is not AMD: whoever runs an aggregator can read its memory"
            .to_owned()
    });
    endorsers.into_iter().chain(vendor)
}

/// The loss in the costliest 28 days, if every job that asks to be renewed is. The log does not say which are retired.
pub fn worst_loss_with_renewals(catalog: &Catalog, today: Day) -> Loss {
    let coming = admission::coming_terms(catalog, today);
    let jobs = catalog.jobs().values().map(|logged| &logged.job).chain(&coming);
    worst_loss(&jobs.map(|job| &**job).collect::<Vec<_>>())
}

impl JobAccount {
    fn of(catalog: &Catalog, LoggedJob { job, releases, .. }: &LoggedJob) -> Self {
        let candidate = question::Rollout::of(job).and_then(|it| catalog.models().get(&it.candidate));
        let version = candidate.map(|it| format!(" That is model {}.", it.version)).unwrap_or_default();
        Self {
            id: job.id(),
            name: job.name.clone(),
            question: question::sentence(job) + &version,
            slots: job.slots,
            releases: releases.len(),
            spending: spending(job, releases.values().map(|entry| (entry.slots, entry.share))),
        }
    }
}
