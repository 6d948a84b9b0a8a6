//! The public record: what the ledger lists, for anyone who would rather not replay it.

use std::{
    collections::BTreeMap,
    sync::PoisonError,
    time::{Duration, Instant},
};

use admission::spending::running_cost;
use audit::{Endorser, Review};
use axum::{
    extract::State,
    response::{IntoResponse, Response},
};
use bytes::Bytes;
use http::header::{CACHE_CONTROL, CONTENT_TYPE};
use protocol::{Endorsers, Entry, Job, Slot, Subject, decode, encode};
use tlog::{Ed25519, Signed, VerifierKey};
use transport::Problem;

use super::{Shared, rollouts::stage_of, starting};
use crate::{
    api::{JobReport, JobSummary, PublicRecord, PublishedBuild, PublishedModel, SignedCheckpoint, Witness},
    mirror::Log,
};

/// Anyone can ask, so a record serves for this long, or until the next checkpoint. A retirement makes no checkpoint.
const KEEP: Duration = Duration::from_secs(1);

/// How many endorsements there were when they were last listed, by which endorsers, and that list.
pub(super) type Listed = ((usize, Endorsers), Bytes);

/// The last record that was worked out.
pub(super) struct Kept {
    note: String,
    endorsers: Endorsers,
    made: Instant,
    json: Bytes,
    /// It depends on the entries alone, and can be slow to work out, so it lasts as long as the checkpoint.
    review: Review,
}

pub(super) async fn record(State(shared): State<Shared>) -> Result<Response, Problem> {
    let endorsers = shared.endorsers()?;
    let json = shared.mirror.look(|log| {
        let mut last = shared.last_record.lock().unwrap_or_else(PoisonError::into_inner);
        last.take_if(|kept| kept.note != log.note || kept.endorsers != endorsers);
        let review = last.take_if(|kept| kept.made.elapsed() > KEEP).map(|kept| kept.review);
        let work_out = || {
            let record = shared.record(
                log,
                review.unwrap_or_else(|| Review::of(&log.catalog, &endorsers)),
                &endorsers,
            );
            let json = serde_json::to_vec(&record).expect("the record has only plain values");
            Kept {
                note: log.note.clone(),
                endorsers: endorsers.clone(),
                made: Instant::now(),
                json: json.into(),
                review: record.review,
            }
        };
        last.get_or_insert_with(work_out).json.clone()
    });
    let headers = [(CONTENT_TYPE, "application/json"), (CACHE_CONTROL, "no-cache")];
    Ok((headers, json.ok_or_else(starting)?).into_response())
}

/// The endorsers' logged endorsements, encoded. They are signed, so a client can check releases by them.
pub(super) async fn endorsements(State(shared): State<Shared>) -> Result<Bytes, Problem> {
    shared.read(|catalog| {
        // Anyone can ask, so the list is made once for all.
        let mut last = shared.last_endorsements.lock().unwrap_or_else(PoisonError::into_inner);
        let endorsers = shared.endorsers()?;
        let inputs = (catalog.endorsements().len(), endorsers.clone());
        if let Some((_, list)) = last.as_ref().filter(|(then, _)| *then == inputs) {
            return Ok(list.clone());
        }
        let known = catalog.endorsements().iter().filter(|(_, it)| endorsers.includes(&it.endorser));
        let entries =
            known.filter_map(|(id, _)| match decode(&catalog.entries()[catalog.index_of(id)? as usize]) {
                Ok(Entry::Endorsement(endorsement)) => Some(endorsement),
                _ => None,
            });
        Ok(last.insert((inputs, encode(&entries.collect::<Vec<_>>()).into())).1.clone())
    })
}

/// Each witness, and whether it signed the log's checkpoint.
pub(super) fn witnesses(log: &Log) -> Vec<Witness> {
    let policy = &log.catalog.trust().ledger;
    let signed = Signed::verify(&log.note, &policy.log, &Ed25519).ok();
    let lines = log.note.rsplit_once("\n\n").map_or("", |(_, lines)| lines);
    let cosigned_at = |key| Some(signed.as_ref()?.cosignature(lines, key, &Ed25519).ok()?.1);
    let witness = |key| Witness {
        name: VerifierKey::name(key).to_owned(),
        key: key.to_string(),
        cosigned_at: cosigned_at(key),
    };
    policy.witnesses.iter().map(witness).collect()
}

impl Shared {
    fn record(&self, log: &Log, review: Review, endorsers: &Endorsers) -> PublicRecord {
        let (catalog, trust) = (&log.catalog, log.catalog.trust());
        let (size, witnessed_time) = (catalog.position().size(), catalog.position().time());
        let (now, offer) = (Slot::at(witnessed_time), catalog.current_offer(Slot::at(witnessed_time)));
        let running = offer.into_iter().flat_map(|it| it.layout().jobs()).filter(|it| it.slots.contains(now));
        let stages = Vec::from_iter(running.filter_map(|it| stage_of(it)));
        let percent = |id: &_| stages.iter().find(|it| it.candidate == *id).map(|it| it.percent);
        let offer = offer.map(|offer| offer.offer());
        let offered = |id| offer.is_some_and(|offer| offer.builds.contains(id) || offer.models.contains(id));
        let root = log.tree.root(size).unwrap_or_default();
        let today = Slot::at(witnessed_time).day();
        let endorsed_days =
            |build| endorsing::days_endorsed(catalog, endorsers, Subject::Build(build), today);
        let jobs = self.summaries(catalog, catalog.jobs_logged_from(0));
        let mut spent = BTreeMap::<_, Vec<_>>::new();
        jobs.iter()
            .filter(|job| job.leads_into.is_none())
            .for_each(|job| spent.entry(&job.name).or_default().extend(job.spending));
        let costs: BTreeMap<_, _> =
            spent.into_iter().map(|(name, all)| (name, running_cost(all.into_iter()))).collect();
        let report = |summary: &JobSummary| {
            JobReport::new(
                summary.clone(),
                Job::clone(&catalog.jobs()[&summary.id].job),
                costs[&summary.name],
            )
        };
        PublicRecord {
            endorsers: Endorser::all(catalog, endorsers, today),
            endorsers_needed: endorsers.quorum,
            deployment: trust.deployment.clone(),
            no_noise_jobs: trust.no_noise_jobs,
            checkpoint: SignedCheckpoint { size, root, witnessed_time, note: log.note.clone() },
            witnesses: witnesses(log),
            review,
            quorum: trust.ledger.quorum,
            builds: catalog
                .in_log_order(catalog.builds())
                .map(|(id, build)| PublishedBuild {
                    build: build.clone(),
                    offered: offered(id),
                    endorsed_days: endorsed_days(build.measurement),
                })
                .collect(),
            models: catalog
                .in_log_order(catalog.models())
                .map(|(id, model)| PublishedModel {
                    model: model.clone(),
                    offered: offered(id),
                    percent: percent(id),
                })
                .collect(),
            jobs: jobs.iter().map(report).collect(),
            share_free: self.neighbours_in(catalog, Default::default()).share_free(),
        }
    }
}
