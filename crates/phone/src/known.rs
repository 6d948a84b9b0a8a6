//! The builds, endorsements, jobs and models of the last offer that the phone verified, with the jobs' lists, and the
//! certificates of the chips whose keys it has used.
//!
//! Each was proven to be in a checkpoint that had already been stored. Every later checkpoint extends that one,
//! so none needs proving again.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use indexmap::IndexSet;
use protocol::{
    Build, CheckedEndorsement, CheckedJob, ChipCertificate, Domain, Entry, JobError, Model, OfferError,
    decode,
};
use question::{Lists, Question};
use serde::{Deserialize, Serialize};
use tlog::Hash;

use crate::{Config, File, Refusal, endorsements, limits::Cost};

/// Entries and lists as they were served, by hash. This is what is stored.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Sources {
    pub entries: BTreeMap<Hash, Bytes>,
    /// Where in the log each of the entries was proven to be.
    pub indexes: BTreeMap<Hash, u64>,
    pub lists: BTreeMap<Hash, Bytes>,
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
    /// Of the jobs whose questions this version can read.
    pub questions: BTreeMap<Hash, Question>,
    pub models: BTreeMap<Hash, Model>,
    /// The names of each list. Finding a name, or its position, takes as long in a long list as in a short one.
    pub lists: BTreeMap<Hash, IndexSet<String>>,
}

impl Known {
    pub fn load(file: Bytes, config: &Config) -> Result<Arc<Self>, Refusal> {
        config.cache().known.try_get(&[&file], || {
            let sources: Sources = File::Entries.unframe(&file)?;
            let mut known = Self { file: file.clone(), ..Self::default() };
            for (blob, list) in &sources.lists {
                known.lists.insert(*blob, positions(list)?);
            }
            for (id, entry) in &sources.entries {
                known.add(*id, entry, &sources, config)?;
            }
            Ok(Arc::new(Self { sources, ..known }))
        })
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
                    self.lists.get(&blob).is_some_and(|list| list.len() as u64 == count)
                        && sources.lists[&blob].len() as u64 == bytes
                };
                if !lists_of(&job).all(whole) {
                    return Err(JobError::Shape("a list is not as long as its job says").into());
                }
                self.questions.extend(job.question.parse().ok().map(|question| (id, question)));
                self.jobs.insert(id, (job.clone(), Cost::of(&job)));
            }
        }
        Ok(())
    }
}

impl Lists for Known {
    fn position(&self, blob: &Hash, name: &str) -> Option<u64> {
        self.lists.get(blob)?.get_index_of(name).map(|at| at as u64)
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

fn positions(list: &[u8]) -> Result<IndexSet<String>, JobError> {
    let names: Vec<String> = decode(list).map_err(|_| JobError::Shape("a list is malformed"))?;
    let count = names.len();
    let positions: IndexSet<_> = names.into_iter().collect();
    (positions.len() == count).then_some(positions).ok_or(JobError::Shape("a list repeats a name"))
}
