//! Small dimensions beside a domain.
//!
//! An opaque dimension is a job's only one, since aggregators give its keys no meaning. So the question lists the others, and
//! a row's position in them takes the end of its key. See journal/domains-beside-a-dimension.md.

use protocol::{CohortKey, Dimension, Domain, Job};

use crate::{Question, domain_name};

/// The most dimensions beside a domain. The time that a phone allows for packing a domain covers so many.
pub const MAX_BESIDE: usize = 8;

impl Question {
    /// Those of `job`, and then those [beside](Self::beside) its domain, if it has room for them.
    pub fn dimensions<'a>(&'a self, job: &'a Job) -> impl Iterator<Item = &'a Dimension> + Clone {
        job.dimensions.iter().chain(if self.has_room_beside(job) { &self.beside[..] } else { &[] })
    }

    /// The domain in the key of an opaque job's `cohort`, and its position in each dimension beside that. `None` if no honest
    /// phone could have made the key.
    pub fn unpack(&self, cohort: CohortKey) -> Option<(String, Vec<u64>)> {
        if self.beside.is_empty() {
            return Some((domain_name::unpack(cohort)?, Vec::new()));
        }
        let (domain, mut number) = domain_name::unpack_numbered(cohort)?;
        let mut positions = vec![0; self.beside.len()];
        for (position, dimension) in positions.iter_mut().zip(&self.beside).rev() {
            *position = number.checked_rem(dimension.domain.size())?;
            number /= dimension.domain.size();
        }
        (number == 0).then_some((domain, positions))
    }

    /// The key of a row that has `link`, and a `place` in each dimension beside it.
    pub(crate) fn pack(&self, link: &str, place: impl Fn(&Dimension) -> Option<u64>) -> Option<CohortKey> {
        if self.beside.is_empty() {
            return domain_name::pack(link);
        }
        let next =
            |number: u64, it: &Dimension| number.checked_mul(it.domain.size())?.checked_add(place(it)?);
        domain_name::pack_numbered(link, self.beside.iter().try_fold(0, next)?)
    }

    /// Whether the keys of `job` have room for the dimensions beside its domain, if it has any.
    pub(crate) fn has_room_beside(&self, job: &Job) -> bool {
        let size = |it: &Dimension| match it.domain {
            Domain::Names(_) | Domain::Range { .. } => it.domain.size(),
            Domain::Listed { .. } | Domain::Opaque => 0,
        };
        self.beside.is_empty()
            || job.is_opaque()
                && !self.rollup
                && self.beside.len() <= MAX_BESIDE
                && (1..=domain_name::NUMBERS)
                    .contains(&self.beside.iter().map(size).fold(1, u64::saturating_mul))
    }
}
