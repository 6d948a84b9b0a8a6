//! The phone's checkpoint, which only ever moves forward along one history (P3).

use std::sync::Arc;

use bytes::Bytes;
use protocol::{MAX_ENTRY_BYTES, ProvenEntry, View};
use tlog::{Checkpoint, Hash, verify_consistency, verify_inclusion};

use crate::{Config, Evidence, File, Finding, Phone, Refusal, Storage, StorageError};

/// A witnessed checkpoint that extends every earlier one that the phone accepted.
pub(crate) struct Head {
    pub checkpoint: Checkpoint,
    /// The latest witnessed time that the phone believed.
    pub time: u64,
    pub note: String,
    file: Bytes,
}

impl Head {
    /// The stored checkpoint, or else its copy. `None` if there is neither file.
    pub fn open(storage: &mut impl Storage, config: &Config) -> Result<Option<Arc<Self>>, StorageError> {
        let mut found = Ok(None);
        // The first is written first, and nothing relies on a checkpoint until both are. So either will do.
        for file in [File::Checkpoint, File::CheckpointCopy] {
            match file
                .read(storage)
                .and_then(|bytes| bytes.map(|bytes| Self::load(bytes, config)).transpose())
            {
                Ok(Some(head)) => return Ok(Some(head)),
                Ok(None) => {}
                Err(error @ StorageError::UnknownFormat(_)) => return Err(error),
                Err(error) => found = found.and(Err(error)),
            }
        }
        found
    }

    fn load(file: Bytes, config: &Config) -> Result<Arc<Self>, StorageError> {
        config.cache().heads.try_get(&[&file], || {
            let (checkpoint, time, note) = File::Checkpoint.unframe(&file)?;
            Ok(Arc::new(Self { checkpoint, time, note, file: file.clone() }))
        })
    }

    /// The id of `entry`, if its proof shows it to be in this checkpoint.
    pub fn includes(&self, entry: &ProvenEntry) -> Result<Hash, Refusal> {
        // No log can publish a longer one, and this is all that bounds how many jobs an offer names.
        if entry.entry.len() > MAX_ENTRY_BYTES {
            return Err(Refusal::Malformed);
        }
        let id = Hash::leaf(&entry.entry);
        verify_inclusion(&id, entry.index, &entry.proof, &self.checkpoint)
            .map_err(|_| Refusal::NotLogged(id))?;
        Ok(id)
    }
}

impl<S: Storage> Phone<S> {
    /// Verifies the view's checkpoint and durably makes it the phone's, before anything relies on it.
    ///
    /// One that is too far ahead of `now` is refused. The phone has seen it, so it is kept, but without its time: that would
    /// make every true checkpoint look older until the time had come.
    pub(crate) fn advance(&mut self, view: &View, now: u64) -> Result<Arc<Head>, Refusal> {
        let witnessed = match self.config.trust().ledger.verify(&view.checkpoint, self.config.cache()) {
            Ok(witnessed) => witnessed,
            Err(error) => return Err(self.accuse(view, error.into())),
        };
        let (theirs, time) = (witnessed.checkpoint(), witnessed.time());
        if let Some(ours) = &self.head {
            if theirs.size < ours.checkpoint.size {
                return Err(Refusal::Older);
            }
            if verify_consistency(&ours.checkpoint, theirs, &view.consistency).is_err() {
                return Err(self.accuse(view, Refusal::Inconsistent));
            }
            if time < ours.time {
                return Err(Refusal::Older);
            }
        }
        let ahead = time.saturating_sub(now);
        let is_early = ahead > self.config.limits().max_lead_seconds;
        let time = if is_early { self.head.as_ref().map_or(0, |ours| ours.time) } else { time };
        let head = Head::load(File::Checkpoint.frame(&(theirs, time, witnessed.note())), &self.config)?;
        if self.head.is_none() {
            // So that a checkpoint without a state always means that the state was lost.
            self.commit(|_| ())?;
        }
        File::Checkpoint.write(&mut self.storage, head.file.clone())?;
        File::CheckpointCopy.write(&mut self.storage, head.file.clone())?;
        self.head = Some(head.clone());
        if is_early { Err(Refusal::Early { hours: ahead / 3600 }) } else { Ok(head) }
    }

    /// Keeps a refused checkpoint if the log signed it. The refusal is `otherwise` unless a fork is proven.
    fn accuse(&mut self, view: &View, otherwise: Refusal) -> Refusal {
        let Some(ours) = &self.head else { return otherwise };
        let evidence = Evidence::new(&ours.note, &view.checkpoint, &view.consistency);
        let Ok(finding) = evidence.judge(&self.config.trust().ledger, self.config.cache()) else {
            return otherwise;
        };
        match (evidence.keep(finding, &mut self.storage), finding) {
            (Err(error), _) => error.into(),
            (Ok(()), Finding::Fork) => Refusal::Fork,
            (Ok(()), Finding::Undecided) => otherwise,
        }
    }
}
