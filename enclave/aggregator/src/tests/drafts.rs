//! Releases that are drawn from partial aggregates of a test's choosing.

use std::{cell::RefCell, convert::Infallible, sync::LazyLock};

use attest::Identity;
use bytes::Bytes;
use privacy::Calibration;
use protocol::{AttestedRelease, CheckedJob, Hash, Release, Scheduled, decode};
use tee_emulator::{Chip, Vendor};
use zeroize::Zeroizing;

use super::{
    errands::Disk,
    world::{GENUINE, hour},
};
use crate::{
    Host,
    draft::{Draft, Drawn, reveal},
    scratch::SealedScratch,
};

/// A draft from tables or from the contents of chunks, as the job calls for. `None` if they are refused.
pub fn draft_of(job: &CheckedJob, release: &Scheduled<'_>, partials: &[Bytes]) -> Option<Draft> {
    let bytes: usize = partials.iter().map(Bytes::len).sum();
    // So little memory that the sort goes through the host.
    draft_within((bytes / 4).max(1024), job, release, partials)
}

/// A new release of the first hour, in which a cohort needs only a noisy count of one to appear.
pub fn release_without_threshold(job: &CheckedJob, partials: &[Bytes]) -> Release {
    let mut release = job.scheduled(hour(0)).unwrap();
    let calibration = Calibration { threshold: 1, ..release.calibration.clone() };
    release.calibration = &calibration;
    revealed(job, draft_within(usize::MAX, job, &release, partials).unwrap())
}

/// The numbers in `draft`, whose blob must have the hash that its entry names.
pub fn revealed(job: &CheckedJob, draft: Draft) -> Release {
    let blob = reveal(job, &draft.entry, draft.contents);
    assert_eq!(Hash::of(&blob), draft.entry.numbers);
    decode::<AttestedRelease>(&blob).unwrap().release
}

fn draft_within(
    memory_bytes: usize,
    job: &CheckedJob,
    release: &Scheduled<'_>,
    partials: &[Bytes],
) -> Option<Draft> {
    /// One that nobody trusts. Only clients look at a release's quote.
    static CHIP: LazyLock<Chip> = LazyLock::new(|| Vendor::generate().make_chip());
    let bytes = partials.iter().map(|partial| partial.len() as u64).sum();
    let partials = partials.iter().map(|partial| Zeroizing::new(partial.to_vec()));
    let drawn = if job.is_small() {
        Drawn::of_tables(job, release, &partials.collect::<Vec<_>>()).ok()?
    } else {
        let mut disk = Disk::default();
        let host = RefCell::new(&mut disk as &mut dyn Host);
        Drawn::of_cells(job, release, bytes, partials.map(Ok), &mut SealedScratch::new(&host, memory_bytes))
            .ok()?
    };
    let identity = Identity { measurement: GENUINE, trust: Hash::default() };
    drawn.attest(&[], |data| Ok::<_, Infallible>(CHIP.quote(identity, data))).ok()
}
