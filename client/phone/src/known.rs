//! The builds, endorsements, jobs and models of the last offer that the phone verified, with the jobs' lists, and the
//! certificates of the chips whose keys it has used.
//!
//! Each was proven to be in a checkpoint that had already been stored. Every later checkpoint extends that one,
//! so none needs proving again.

use std::{
    collections::BTreeMap,
    sync::{Arc, OnceLock},
};

use bytes::Bytes;
use protocol::{
    Build, CheckedEndorsement, CheckedJob, ChipCertificate, Domain, Entry, JobError, Model, OfferError,
    decode,
};
use question::{Lists, Question, Stage};
use serde::{Deserialize, Serialize};
use tlog::Hash;

use crate::{
    Config, File, Refusal,
    attachments::Attached,
    endorsements,
    limits::Cost,
    list::{self, List},
};

/// Entries and lists as they were served, by hash. This is what is stored.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Sources {
    pub entries: BTreeMap<Hash, Bytes>,
    /// Where in the log each of the entries was proven to be.
    pub indexes: BTreeMap<Hash, u64>,
    pub lists: BTreeMap<Hash, Bytes>,
    /// Since format 2.
    pub attached: Attached,
}

/// [`Sources`], decoded and checked.
#[derive(Default)]
pub(crate) struct Known {
    pub file: Bytes,
    pub sources: Sources,
    pub builds: BTreeMap<Hash, Build>,
    pub chips: BTreeMap<Hash, ChipCertificate>,
    pub endorsements: BTreeMap<Hash, CheckedEndorsement>,
    pub jobs: BTreeMap<Hash, (Arc<CheckedJob>, Cost)>,
    /// Of the jobs whose questions this version can read: each as it was logged, and [as it is counted](Question::for_counting).
    pub questions: BTreeMap<Hash, [Question; 2]>,
    /// The jobs that are stages of a rollout.
    pub stages: BTreeMap<Hash, Stage>,
    /// What each job attaches.
    pub attachments: BTreeMap<Hash, Vec<Hash>>,
    pub models: BTreeMap<Hash, Model>,
    /// Indexed when an offer is checked, so that opening the phone does not pay for it.
    lists: OnceLock<Result<BTreeMap<Hash, List>, JobError>>,
}

impl Known {
    pub fn load(file: Bytes, config: &Config) -> Result<Arc<Self>, Refusal> {
        config.cache().known.try_get(&[&file], || {
            let body = File::Entries.open_frame(&file)?;
            let sources: Sources = File::Entries.decode(body).or_else(|_| {
                let format_1 = File::Entries.decode(body);
                format_1.map(|(entries, indexes, lists)| Sources {
                    entries,
                    indexes,
                    lists,
                    attached: Attached::new(),
                })
            })?;
            let mut known = Self { file: file.clone(), ..Self::default() };
            for (id, entry) in &sources.entries {
                known.add(*id, entry, &sources, config)?;
            }
            Ok(Arc::new(Self { sources, ..known }))
        })
    }

    /// Checks the lists, and makes them ready for counting.
    pub fn index_lists(&self) -> Result<(), JobError> {
        let index = |(blob, list): (&Hash, &Bytes)| Ok((*blob, List::index(list.clone())?));
        let lists = self.lists.get_or_init(|| self.sources.lists.iter().map(index).collect());
        lists.as_ref().map(drop).map_err(JobError::clone)
    }

    /// `None` until the lists have been indexed.
    pub fn list(&self, blob: &Hash) -> Option<&List> {
        self.lists.get()?.as_ref().ok()?.get(blob)
    }

    fn add(&mut self, id: Hash, entry: &[u8], sources: &Sources, config: &Config) -> Result<(), Refusal> {
        // The file's checksum says only that it is as it was written.
        if Hash::leaf(entry) != id {
            return Err(Refusal::NotLogged(id));
        }
        match decode(entry) {
            Ok(Entry::Build(build)) => drop(self.builds.insert(id, build)),
            Ok(Entry::Endorsement(endorsement)) => {
                self.endorsements.insert(id, endorsements::stored(endorsement, config)?);
            }
            Ok(Entry::Chip(certificate)) => drop(self.chips.insert(id, certificate)),
            Ok(Entry::Model(model)) => drop(self.models.insert(id, model)),
            _ => {
                let job = check_job(id, entry, config)?;
                let whole = |(blob, count, bytes)| {
                    sources.lists.get(&blob).is_some_and(|it| {
                        it.len() as u64 == bytes && list::count(it).is_some_and(|names| names as u64 == count)
                    })
                };
                if !lists_of(&job).all(whole) {
                    return Err(JobError::Shape("a list is not as long as its job says").into());
                }
                if let Ok(question) = job.question.parse::<Question>() {
                    self.stages.extend(question.stage(&job).map(|it| (id, it)));
                    let counted = question.for_counting(&job);
                    self.questions.insert(id, [question, counted]);
                }
                self.attachments.insert(id, question::attachments(&job.question));
                self.jobs.insert(id, (job.clone(), Cost::of(&job)));
            }
        }
        Ok(())
    }
}

impl Lists for Known {
    fn position(&self, blob: &Hash, name: &str) -> Option<u64> {
        self.list(blob)?.position(name).map(|at| at as u64)
    }
}

pub(crate) fn check_job(id: Hash, entry: &[u8], config: &Config) -> Result<Arc<CheckedJob>, Refusal> {
    config.cache().jobs.try_get(&[entry], || match decode(entry) {
        Ok(Entry::Job(job)) => Ok(Arc::new(job.check(config.trust())?)),
        _ => Err(OfferError::Missing(id).into()),
    })
}

/// The blob, the number of names and the length in bytes of each list that `job` uses.
pub(crate) fn lists_of(job: &CheckedJob) -> impl Iterator<Item = (Hash, u64, u64)> {
    job.dimensions.iter().filter_map(|dimension| match dimension.domain {
        Domain::Listed { blob, count, bytes } => Some((blob, count, bytes)),
        _ => None,
    })
}
