//! Making a release, and letting its numbers out once the ledger has charged it.
//!
//! The host stores a pending release as sealed bytes, and logs its entry. It may have the same release prepared many times,
//! with other uploads or other noise, but the ledger charges only one entry, and only that one's numbers can be revealed.

use bytes::Bytes;
use protocol::{Hash, ReleaseEntry, ReleaseStatus, Slots};

use crate::{
    Enclave, Host,
    api::{Ask, PartialId, Refusal, Sealed, SealingKeyId, StateId},
    draft::{Drawn, reveal},
    scratch::SealedScratch,
    seal::{Purpose, parse},
    state::Chunk,
};

impl Enclave {
    pub(crate) fn prepare_release(
        &self,
        state: StateId,
        job: Hash,
        slots: Slots,
        sort_memory_bytes: usize,
        host: &mut dyn Host,
    ) -> Result<(ReleaseEntry, Sealed), Refusal> {
        let ready = self.read(state, |state| {
            let catalog = state.log.catalog();
            let logged = catalog.jobs().get(&job)?;
            let ReleaseStatus::Ready(keys) = catalog.standing(logged, &logged.job.scheduled(slots)?) else {
                return None;
            };
            Some((logged.job.clone(), keys))
        })?;
        let (job, keys) =
            ready.ok_or(Refusal::because("by the enclave's ledger, that release is not ready"))?;
        let release = job.scheduled(slots).expect("it was found to be scheduled");

        // Exactly one partial for each key. The ledger says which keys, so the host cannot have one summed twice.
        let mut partials = Vec::new();
        for key in &keys {
            let id = PartialId { key: key.public, job: job.id(), slots };
            partials.push(self.fetch_partial(key, id, host)?);
        }
        let drawn = if job.is_small() {
            Drawn::of_tables(&job, &release, &partials).map_err(Refusal::because)?
        } else {
            let mut chunks = Vec::new();
            for (key, list) in keys.iter().zip(partials) {
                chunks.extend(parse::<Vec<Chunk>>(&list)?.into_iter().map(|chunk| (key.public, chunk)));
            }
            let bytes = chunks.iter().map(|(_, chunk)| chunk.length as u64).fold(0, u64::saturating_add);
            let uploads = bytes / job.stored_bytes() as u64;
            let (sorted, memory) =
                (uploads.saturating_mul(job.sorted_bytes_per_upload()), sort_memory_bytes as u64);
            if sorted > memory && !job.is_too_large(uploads) {
                // The sort pads its rows, by less than two of the lines that fit in memory.
                host.ask::<()>(Ask::Room(sorted.saturating_add(memory.saturating_mul(2))))?;
            }
            let host = std::cell::RefCell::new(&mut *host);
            let cells = chunks.iter().map(|(key, chunk)| {
                let sealed: Bytes = host.borrow_mut().ask(Ask::Chunk(*key, chunk.name))?;
                chunk.open(&sealed)
            });
            Drawn::of_cells(&job, &release, bytes, cells, &mut SealedScratch::new(&host, sort_memory_bytes))?
        };

        let draft = drawn.attest(&keys, |data| self.hardware.quote(data)).map_err(Refusal::because)?;
        let key: SealingKeyId = host.ask(Ask::SealingKey)?;
        keys.iter().try_for_each(|summed| key.require_for(summed.slots.start.day()))?;
        let secret = self.keyring().sealing_key(key)?;
        let bytes = secret.seal_value(Purpose::PendingRelease(draft.entry), &draft.contents);
        Ok((draft.entry, Sealed { key, bytes }))
    }

    /// The only place where numbers leave the enclaves.
    pub(crate) fn reveal(
        &self,
        state: StateId,
        entry: ReleaseEntry,
        numbers: &Sealed,
    ) -> Result<Bytes, Refusal> {
        let job = self.read(state, |state| {
            let catalog = state.log.catalog();
            let logged = catalog.jobs().get(&entry.job)?;
            (logged.releases.get(&entry.slots) == Some(&entry)).then(|| logged.job.clone())
        })?;
        let job =
            job.ok_or(Refusal::because("by the enclave's ledger, those numbers have not been charged"))?;
        let secret = self.keyring().sealing_key(numbers.key)?;
        Ok(reveal(&job, &entry, secret.open_value(Purpose::PendingRelease(entry), &numbers.bytes)?))
    }
}
