//! The hours in which far more or fewer phones uploaded than usual.
//!
//! Each phone uploads at a random moment of each day, so every hour has about the same number of uploads. An outage
//! breaks that. Its own hours get none, and their phones land in the hour before it, where witnessed time stood still,
//! or in the hour after it. The totals of those hours then follow the outage, and not what the fleet saw.

use std::collections::BTreeMap;

use phone::{HOURS_AGO, MAX_HOURS_AGO};
use protocol::{Catalog, Entry, Hash, Slot, Slots};
use question::{Formula, Notes, Question};

/// An hour is even if its uploads are within this share of the usual number, apart from chance.
pub const EVEN_WITHIN: f64 = 0.05;
/// Chance may add this many standard deviations.
const BY_CHANCE: f64 = 3.0;
/// The usual number is the median of this many earlier hours, of those that had any uploads.
const HOURS_COMPARED: usize = 72;
/// A release has its usual uploads if it is within this share of what the same hours had on the days before it.
const USUAL_WITHIN: f64 = 0.01;
const DAYS_COMPARED: u32 = 3;

/// How many of the hours that the release of `job` over `slots` rests on were uneven. It is 0 until the release is
/// charged, and then never changes.
///
/// A release rests on its own hours. An estimate for each hour also rests on those of the day before in which its events
/// happened, because uploads in them took away some of the events.
///
/// Unless the job asks when events happened, it does not matter how uploads fall within a release. So none of its hours
/// counts if together they had their usual uploads.
pub fn hours_uneven(catalog: &Catalog, job: &Hash, slots: Slots) -> u32 {
    let Some(logged) = catalog.jobs().get(job) else { return 0 };
    let charged = logged.releases.get(&slots).and_then(|it| catalog.index_of(&Entry::Release(*it).id()));
    let Some(size) = charged else { return 0 };
    let question = logged.job.question.parse::<Question>();
    let reads_ages = question.is_ok_and(|question| question.columns(&logged.job).contains(HOURS_AGO));
    if !reads_ages && is_usual(slots, catalog.uploads_until(slots.end, size)) {
        return 0;
    }
    let ages = Notes::of(&logged.job).measures.into_iter().flat_map(|measure| match measure.formula {
        Formula::Hourly { hours_ago, .. } => hours_ago,
        _ => Vec::new(),
    });
    let oldest = ages.max().unwrap_or(0).min(MAX_HOURS_AGO);
    let midnight = slots.start.day().slots().start.0;
    let earlier = (slots.start.0.saturating_sub(oldest).max(midnight.saturating_sub(24))..midnight).map(Slot);
    earlier.chain(slots.iter()).filter(|slot| !is_even(*slot, catalog.uploads_until(*slot, size))).count()
        as u32
}

/// `uploads` are those of the slots up to `slot` that had any, latest first. An hour with none is uneven, and so is the
/// first with any, since there is nothing to compare it with.
fn is_even(slot: Slot, mut uploads: impl Iterator<Item = (Slot, u64)>) -> bool {
    let Some((_, own)) = uploads.next().filter(|(latest, _)| *latest == slot) else { return false };
    is_near_median(own, uploads.take(HOURS_COMPARED).map(|(_, count)| count).collect(), EVEN_WITHIN)
}

/// Whether `slots` had as many `uploads` as the same hours of the day had on the days before them.
fn is_usual(slots: Slots, uploads: impl Iterator<Item = (Slot, u64)>) -> bool {
    let first = slots.start.0.saturating_sub(24 * DAYS_COMPARED);
    let uploads: BTreeMap<_, _> = uploads.take_while(|(slot, _)| slot.0 >= first).collect();
    let sum = |at: &dyn Fn(u32) -> Option<u32>| {
        let counts = (0..slots.len()).filter_map(|hour| uploads.get(&Slot(at(hour)?)));
        counts.copied().fold(0, u64::saturating_add)
    };
    let earlier =
        (1..=DAYS_COMPARED).map(|days| sum(&|hour| (slots.start.0 + hour % 24).checked_sub(24 * days)));
    let own = sum(&|hour| Some(slots.start.0 + hour));
    own > 0 && is_near_median(own, earlier.filter(|sum| *sum > 0).collect(), USUAL_WITHIN)
}

fn is_near_median(own: u64, mut others: Vec<u64>, share: f64) -> bool {
    others.sort_unstable();
    // An even number of them has two in the middle, and it must be near both.
    let middle = &others[others.len().saturating_sub(1) / 2..(others.len() / 2 + 1).min(others.len())];
    let is_near = |usual: &u64| {
        own.abs_diff(*usual) as f64 <= share * *usual as f64 + BY_CHANCE * (*usual as f64).sqrt()
    };
    !middle.is_empty() && middle.iter().all(is_near)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The hours that are uneven, if these are the uploads of each.
    fn uneven(uploads: &[u64]) -> Vec<u32> {
        let until = |last: u32| (0..=last).rev().map(|at| (Slot(at), uploads[at as usize]));
        let is_even = |at: &u32| is_even(Slot(*at), until(*at).filter(|(_, count)| *count > 0));
        (0..uploads.len() as u32).filter(|at| !is_even(at)).collect()
    }

    #[test]
    fn the_hours_of_an_outage_are_uneven_and_so_is_the_one_that_takes_their_phones() {
        const USUAL: u64 = 1_666_667;
        let day = |hours: &[u64]| [&[USUAL; 24], hours, &[USUAL; 3]].concat();
        assert_eq!(uneven(&day(&[USUAL + 50_000, USUAL - 50_000])), [0]);
        assert_eq!(uneven(&day(&[3 * USUAL, 0, 0])), [0, 24, 25, 26]);
        assert_eq!(uneven(&day(&[0, 0, 3 * USUAL])), [0, 24, 25, 26]);
        // Five minutes at the end of an hour.
        assert_eq!(uneven(&day(&[USUAL * 11 / 12, USUAL * 13 / 12])), [0, 24, 25]);
        // A trickle that lasts does not become the usual number.
        assert_eq!(uneven(&[[USUAL; 72].as_slice(), &[100; 36]].concat()).len(), 1 + 36);
    }

    #[test]
    fn a_day_has_its_usual_uploads_unless_an_outage_moves_some_across_midnight() {
        let is_usual_with = |moved_to: usize| {
            // This fleet is busier by day than by night.
            let mut uploads: Vec<u64> = (0..120).map(|hour| 1_000_000 * (1 + hour % 24 / 12)).collect();
            uploads[moved_to] += std::mem::take(&mut uploads[94]);
            is_usual(Slots::starting(Slot(72), 24), (0..120).rev().map(|at| (Slot(at), uploads[at as usize])))
        };
        assert!(is_usual_with(95) && !is_usual_with(96));
    }
}
