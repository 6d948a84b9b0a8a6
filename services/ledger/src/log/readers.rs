//! Which builds an offer by hand may name as readers. No I/O.

use endorsing::USUAL_QUORUM;
use protocol::{Catalog, Endorsers, Offer, Subject};
use transport::{Problem, StatusCode};

/// Refuses an offer by hand for a build that has the [usual quorum](USUAL_QUORUM), and not ours. The planner could not tell that
/// phones had refused it, and would keep that build as a reader, which stops all offers.
pub(crate) fn require_no_doubtful_reader(
    catalog: &Catalog,
    endorsers: &Endorsers,
    offer: &Offer,
) -> Result<(), Problem> {
    let (usual, day) = (Endorsers { quorum: USUAL_QUORUM, ..endorsers.clone() }, offer.slots.start.day());
    for build in offer.builds.iter().filter_map(|id| catalog.builds().get(id)) {
        let require = |by: &Endorsers| {
            by.require(Subject::Build(build.measurement), day, catalog.endorsements().values())
        };
        if let (Ok(()), Err(lack)) = (require(&usual), require(endorsers)) {
            let detail = format!(
                "that offer would stop later ones, since {lack}: ask the endorsers to run `tally endorse`"
            );
            return Err(Problem::new(StatusCode::CONFLICT, "unendorsed", detail));
        }
    }
    Ok(())
}
