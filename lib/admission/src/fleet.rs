//! The one limit that depends on the fleet's size. Those on processor time and disks are for each upload.

use protocol::Job;

/// A release could outgrow its largest size, and would then have its threshold raised.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "with {0} uploads a day, a release could have more rows than fit in one; raise k, or lower the cohorts that one \
     upload may name"
)]
pub struct NoRoom(u64);

/// Whether every release of `job` has room for so many `phones`. Only new jobs are held to this, so a fleet that grows
/// takes none off offer.
pub fn check_room(job: &Job, phones: u64) -> Result<(), NoRoom> {
    let mut calibrations = job.releases.iter().flat_map(|kind| &kind.calibrations);
    let has_room = calibrations
        .all(|(days, it)| job.room_in(it).is_none_or(|room| room / u64::from(*days).max(1) >= phones));
    if has_room || job.budget.is_none() { Ok(()) } else { Err(NoRoom(phones)) }
}
