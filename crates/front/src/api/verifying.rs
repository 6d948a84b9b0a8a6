//! Reading releases without trusting the front that serves them.
//!
//! The front is the operator's, so its own checks protect nobody from him. This client takes only raw releases from it,
//! checks that an endorsed build produced each, and adds the names and intervals itself. What stays the front's word is
//! which releases exist, and their `hours_missed` and `hours_uneven`. `tally audit release` checks those too.

use std::collections::BTreeSet;

use std::collections::{BTreeMap, btree_map::Entry};

use bytes::Bytes;
use endorsing::{QuotedRelease, ReleaseError};
use futures_util::{StreamExt, TryStreamExt, stream};
use protocol::{CheckedEndorsement, CheckedJob, Domain, Endorsers, Hash, Job, Slots, Trust, decode};
use question::Notes;
use tlog::Ed25519;

use super::{
    Client, Error, JobReport, JobSummary, ReleaseReport, ReleaseStanding, ReleaseSummary, Selection, Table,
    label,
};

/// How many releases an export fetches at once.
const PARALLEL_FETCHES: usize = 8;
const LEAST_ID_DIGITS: usize = 8;

/// A [`Client`] that shows only numbers which an endorsed build produced.
pub struct VerifyingClient {
    client: Client,
    trust: Trust,
    endorsers: Endorsers,
    endorsements: Vec<CheckedEndorsement>,
    distrusted: BTreeSet<Hash>,
}

/// A job that has the id which was asked for, and its domains with any lists fetched.
pub struct VerifiedJob {
    /// The job.
    pub job: CheckedJob,
    domains: Vec<Domain>,
}

/// A release that an endorsed build produced.
pub struct VerifiedRelease {
    /// Its numbers, labelled on this machine.
    pub report: ReleaseReport,
    /// The bytes that the ledger's entry names.
    pub raw: Bytes,
}

impl VerifyingClient {
    /// `trust` and `endorsers` must not come from the front. The endorsements may, since they are signed.
    pub async fn new(client: Client, trust: Trust, endorsers: Endorsers) -> Result<Self, Error> {
        let (digest, served) = (trust.digest(), client.endorsements().await?);
        let endorsements = served.into_iter().filter_map(|it| it.check(&digest, &Ed25519).ok()).collect();
        Ok(Self { client, trust, endorsers, endorsements, distrusted: BTreeSet::new() })
    }

    /// Also refuses whatever rests on these builds and chips. One that was once endorsed could otherwise forge the releases
    /// of those days for ever.
    pub fn distrusting(self, distrusted: BTreeSet<Hash>) -> Self {
        Self { distrusted, ..self }
    }

    /// The job `id`, which the front has said is one of `series`: a name, or that same id.
    pub async fn job(&self, series: &str, id: Hash) -> Result<VerifiedJob, Error> {
        let job = check_job(self.client.job(id).await?.job, id, series, &self.trust)?;
        let mut domains = Vec::new();
        for dimension in &job.dimensions {
            domains.push(match &dimension.domain {
                Domain::Listed { blob, .. } => {
                    let list =
                        Some(self.client.public_blob(blob).await?).filter(|list| Hash::of(list) == *blob);
                    let names = list.and_then(|list| decode(&list).ok());
                    Domain::Names(names.ok_or_else(|| refused("it comes with other names than its job's"))?)
                }
                domain => domain.clone(),
            });
        }
        Ok(VerifiedJob { job, domains })
    }

    /// The release of `job` over `slots`. The hours are the front's word, and only go into the report.
    pub async fn release(
        &self,
        VerifiedJob { job, domains }: &VerifiedJob,
        slots: Slots,
        hours_missed: u32,
        hours_uneven: u32,
    ) -> Result<VerifiedRelease, Error> {
        let raw = self.client.raw_release(job.id(), slots).await?;
        let checked = QuotedRelease::check(&raw, &self.trust)?;
        let checked = checked.require_endorsed(&self.endorsers, self.endorsements.iter())?;
        if checked.rests_on_any(&self.distrusted) {
            return Err(refused("it rests on a build or a chip that you distrust"));
        }
        let report = label(job, domains, checked.release(), checked.hash(), hours_missed, hours_uneven);
        let report = report.filter(|report| report.slots == slots && !checked.is_too_large());
        let report = report.map(|report| report.raised_by(checked.raised_by()));
        Ok(VerifiedRelease {
            report: report.ok_or_else(|| refused("it is another release than was asked for"))?,
            raw,
        })
    }

    /// The selected releases of `series` that are out. One that fails its check fails the whole export.
    pub async fn export(&self, series: &str, selection: Selection) -> Result<Table, Error> {
        let current = self.client.job(series).await?.job;
        let hours = selection.hours.or(current.releases.first().map(|kind| kind.length));
        let (selection, mut releases) =
            (Selection { hours, ..selection }, self.client.releases(series).await?);

        let (mut table, mut jobs) = (Table::default(), BTreeMap::new());
        let has_length = |job: &CheckedJob| job.releases.iter().any(|kind| Some(kind.length) == hours);
        for release in &releases {
            if let Entry::Vacant(place) = jobs.entry(release.job) {
                let verified = self.job(series, release.job).await?;
                if has_length(&verified.job) {
                    table.add_columns(&verified.job);
                }
                place.insert(verified);
            }
        }
        if !jobs.values().any(|verified| has_length(&verified.job)) {
            return Err(Selection::no_such_length(&current).into());
        }

        releases.retain(|it| {
            it.standing == ReleaseStanding::Released && selection.includes(&jobs[&it.job].job, it.slots)
        });
        // A front that listed a release twice would double its numbers in every sum over the table.
        releases.sort_by_key(|it| (it.slots, it.job));
        releases.dedup_by_key(|it| (it.slots, it.job));
        refuse_overlaps(&releases)?;
        let fetches = releases
            .into_iter()
            .map(|it| self.release(&jobs[&it.job], it.slots, it.hours_missed, it.hours_uneven));
        let mut fetched = stream::iter(fetches.collect::<Vec<_>>()).buffered(PARALLEL_FETCHES);
        while let Some(VerifiedRelease { report, .. }) = fetched.try_next().await? {
            table
                .add_rows(&jobs[&report.job].job, &report)
                .ok_or_else(|| refused("it does not fit its job"))?;
        }
        Ok(table)
    }
}

impl JobReport {
    /// Checks that the job is the one with the report's id, and one of `series`. Whatever the summary repeats of the
    /// job is then taken from the job. Its state and its spending stay the front's word.
    pub fn verified(self, series: &str, trust: &Trust) -> Result<Self, Error> {
        let job = Job::clone(&*check_job(self.job, self.summary.id, series, trust)?);
        let Notes { owner, description, .. } = Notes::of(&job);
        let summary =
            JobSummary { name: job.name.clone(), slots: job.slots, owner, description, ..self.summary };
        Ok(Self { summary, job, ..self })
    }
}

/// Whether `text` is a job's id or enough of its start to be taken for one. Such a text never stands for a name.
pub fn looks_like_id(text: &str) -> bool {
    text.len() >= LEAST_ID_DIGITS && text.bytes().all(|digit| digit.is_ascii_hexdigit())
}

fn check_job(job: Job, id: Hash, series: &str, trust: &Trust) -> Result<CheckedJob, Error> {
    // The operator can log a job under any name, even another job's id.
    let is_of_series = |job: &CheckedJob| match looks_like_id(series) {
        true => id.to_string().eq_ignore_ascii_case(series),
        false => job.name == series,
    };
    let job = job.check(trust).ok().filter(|job| job.id() == id && is_of_series(job));
    job.ok_or_else(|| refused("it comes with another job than was asked for"))
}

/// A name has one job at a time. Two of its releases share hours only if one job was retired and the other took its
/// place, and then each of those hours is missed by one of them. `releases` are of one length, and in order.
fn refuse_overlaps(releases: &[ReleaseSummary]) -> Result<(), Error> {
    for (at, first) in releases.iter().enumerate() {
        for second in releases[at + 1..].iter().take_while(|it| it.slots.start < first.slots.end) {
            if second.slots.within(first.slots).len() > first.hours_missed.saturating_add(second.hours_missed)
            {
                let (one, other) = (first.job, second.job);
                return Err(refused(&format!(
                    "jobs {one} and {other} have one name and the same hours (ask for one by its id)"
                )));
            }
        }
    }
    Ok(())
}

impl From<ReleaseError> for Error {
    fn from(why: ReleaseError) -> Self {
        refused(&why.to_string())
    }
}

fn refused(why: &str) -> Error {
    Error::Unattested(why.to_owned())
}
