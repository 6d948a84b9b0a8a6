//! How many check-ins answered a job, and what that means for its numbers.
//!
//! A result is about the phones that answered. The others tell no job what they saw, so each count's upper end allows for
//! them as if they were like the rest. See journal/the-share-that-answered.md.

use query::{Caveat, Interval, Total, Z_95, coverage};

use crate::bounds::{exactly, is_above, smallest};

/// If fewer may have answered, no upper end would say anything, so counts are lower bounds.
const FEWEST: f64 = 0.1;
/// The absent are notable if they surely are over this share of those that answered...
const NOTABLE: f64 = 0.02;
/// ...and would add over this part of a count's upper margin. Noise alone does that less than once in 20,000.
const OF_MARGIN: f64 = 1.0 / 3.0;

/// Bounds on how many of some check-ins answered.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Answers {
    check_ins: u64,
    least: Total,
    most: Total,
    /// So many of the `least` are in doubt beyond its noise. Unlike noise, this does not cancel in a sum.
    slack: f64,
    /// So many have no measurement of their own hours.
    unmeasured: u64,
    /// Of those, so many have none of another day either.
    unknown: u64,
    /// Why the unknown may have skipped the job. If there is no reason, they are taken to have answered.
    doubts: Vec<Caveat>,
    /// Whether no interval allows for the rest.
    is_only_stated: bool,
}

impl Answers {
    /// Of so many `check_ins`, at `least` so many answered, and at `most` so many if anything shows that.
    pub(crate) fn between(check_ins: u64, least: Total, most: Option<Total>) -> Self {
        Self { check_ins, least, most: most.unwrap_or(exactly(check_ins as f64)), ..Self::default() }
    }

    /// Nothing shows that any did.
    pub(crate) fn unknown(check_ins: u64, most: Option<Total>) -> Self {
        Self { unmeasured: check_ins, unknown: check_ins, ..Self::between(check_ins, exactly(0.0), most) }
    }

    /// Of different hours together.
    pub(crate) fn sum<'a>(parts: impl IntoIterator<Item = &'a Self>) -> Self {
        let mut sum = Self::default();
        for part in parts {
            sum.check_ins = sum.check_ins.saturating_add(part.check_ins);
            sum.least = Total::sum([sum.least, part.least].into_iter());
            sum.most = Total::sum([sum.most, part.most].into_iter());
            sum.slack += part.slack;
            sum.unmeasured = sum.unmeasured.saturating_add(part.unmeasured);
            sum.unknown = sum.unknown.saturating_add(part.unknown);
            sum.is_only_stated |= part.is_only_stated;
            let new = Vec::from_iter(part.doubts.iter().filter(|it| !sum.doubts.contains(it)).cloned());
            sum.doubts.extend(new);
        }
        sum
    }

    /// The better of each bound, if the `other` is of the same check-ins. The more precise is preferred, since to take whichever
    /// noise has favoured would narrow the interval unduly.
    pub(crate) fn narrowed_by(self, other: Self) -> Self {
        let most = smallest([self.most, other.most]);
        let rank = |it: &Self| (it.unknown, it.unmeasured, it.least.variance);
        let (first, second) = if rank(&self) <= rank(&other) { (self, other) } else { (other, self) };
        let sure = |it: &Self| Total { value: it.least.value - it.slack, ..it.least };
        Self { most, ..if is_above(sure(&second), sure(&first)) { second } else { first } }
    }

    /// The same share of so many other `check_ins`, which have no measurement of their own.
    pub(crate) fn lent_to(&self, check_ins: u64) -> Self {
        let Some(share) = self.bounds(0).filter(|_| self.unknown < self.check_ins) else {
            return Self::unknown(check_ins, None);
        };
        let Interval { value, low, high } = share.scaled(check_ins as f64);
        let lent = Self::between(check_ins, exactly(value), Some(exactly(high)));
        Self { slack: value - low, unmeasured: check_ins, ..lent }
    }

    /// If up to this `share` of the check-ins may answer the measurement and skip the job. `None` if any may.
    pub(crate) fn less(self, share: Option<f64>) -> Self {
        match share {
            Some(share) => Self { slack: self.slack + share * self.check_ins as f64, ..self },
            None => Self::unknown(self.check_ins, Some(self.most)),
        }
    }

    /// With the reasons why check-ins of which nothing is known may have skipped the job.
    pub(crate) fn doubting(self, doubts: Vec<Caveat>) -> Self {
        Self { doubts: if self.unknown > 0 { doubts } else { Vec::new() }, ..self }
    }

    /// For a job whose counts are lower bounds anyway. Its share is unknown unless all of its own hours are measured.
    pub(crate) fn only_stated(self) -> Self {
        Self { is_only_stated: true, ..self }
    }

    /// For a job that counts each check-in that answers once. Its release has so many `uploads`, and the cohorts that it
    /// withheld have up to `withheld` more. `None` if it has one cohort for all.
    pub(crate) fn with_own(self, uploads: Total, withheld: Option<f64>) -> Self {
        let own = Self::between(self.check_ins, uploads, withheld.is_none().then_some(uploads));
        let all = self.check_ins as f64;
        let (count, assumed) = (uploads.interval(), self.least_share(None) * all);
        let may_be_withheld =
            withheld.is_some_and(|it| it > 0.0 && count.low < assumed && assumed <= count.high + it);
        match self.unmeasured {
            _ if self.is_only_stated => self,
            0 => self.narrowed_by(own),
            _ if may_be_withheld => self,
            _ => own,
        }
    }

    pub(crate) fn check_ins(&self) -> u64 {
        self.check_ins
    }

    /// Whether it decides a result's caveats about who answered.
    pub(crate) fn is_in_use(&self) -> bool {
        self.check_ins > 0 && !(self.is_only_stated && self.unmeasured > 0)
    }

    pub(crate) fn unmeasured(&self) -> u64 {
        self.unmeasured
    }

    /// The share that answered, if anything is known of it.
    pub(crate) fn share(&self) -> Option<Interval> {
        let share = self.assumed().filter(|_| self.unknown < self.check_ins && self.is_in_use())?;
        // The lower end allows for none of the unknown, and the best guess is that they are like the rest.
        let in_doubt = if self.doubts.is_empty() { 0 } else { self.unknown };
        let value = share.value * (self.check_ins as f64 / (self.check_ins - in_doubt) as f64);
        Some(Interval { value: value.min(share.high), ..share })
    }

    /// The least share that intervals allow for, in a row whose region has a share of its `own` or has not.
    pub(crate) fn least_share(&self, own: Option<Interval>) -> f64 {
        own.or(self.assumed()).filter(|_| !self.is_only_stated).map_or(1.0, |it| it.low)
    }

    /// The least and the most that answered, but for those that are [in doubt](Self::share_in_doubt).
    pub(crate) fn counts(&self) -> [Total; 2] {
        let more = if self.doubts.is_empty() { self.unknown } else { 0 };
        [Total { value: self.least.value + more as f64, ..self.least }, self.most]
    }

    /// So many of the least may have skipped the job, in any region alike.
    pub(crate) fn share_in_doubt(&self) -> f64 {
        (self.slack / self.least.value.max(1.0)).min(1.0)
    }

    /// Those that say who answered. While a measurement `is_pending`, another caveat says that it is lacking.
    pub(crate) fn caveats(&self, is_pending: bool) -> Vec<Caveat> {
        let is_low = is_too_few(self.least_share(None));
        let mut caveats = if is_low { self.doubts.clone() } else { Vec::new() };
        let is_explained = !caveats.is_empty();
        caveats.extend(
            (self.share().is_some_and(is_partial) || is_low && !is_explained).then_some(Caveat::Partial),
        );
        caveats.extend((self.unmeasured > 0 && !is_explained && !is_pending).then_some(Caveat::Unmeasured));
        caveats
    }

    fn assumed(&self) -> Option<Interval> {
        self.bounds(if self.doubts.is_empty() { self.unknown } else { 0 })
    }

    /// If so many `more` answered than are shown to.
    fn bounds(&self, more: u64) -> Option<Interval> {
        let all = self.check_ins as f64;
        let least = Total { value: self.least.value + more as f64, ..self.least };
        let Interval { value, low, .. } = coverage::share(least.interval(), all)?;
        let high = coverage::share(self.most.interval(), all)?.high.max(value);
        Some(Interval { value, low: (low - self.slack / all).max(0.0), high })
    }
}

/// Whether counts are only lower bounds, if at `least` this share answered.
pub(crate) fn is_too_few(least: f64) -> bool {
    least < FEWEST
}

/// A `count` whose upper end reaches what all phones would have sent, if at `least` this share answered.
pub(crate) fn reaches(count: Interval, least: f64) -> Interval {
    let more = if is_too_few(least) { 0.0 } else { count.high.max(0.0) * (1.0 - least) / least };
    Interval { high: count.high + more + Z_95 * more.sqrt(), ..count }
}

/// Whether [`Answers::caveats`] can give it.
pub(crate) fn says_who_answered(caveat: &Caveat) -> bool {
    use Caveat::{DomainsOff, OlderSdks, Partial, Unmeasured, WipedMeters};
    matches!(caveat, Partial | Unmeasured | OlderSdks | DomainsOff | WipedMeters)
}

/// Whether notably many surely did not answer, if this `share` did.
pub(crate) fn is_partial(Interval { low, high, .. }: Interval) -> bool {
    let [missing, margin] = [high, low.max(FEWEST)].map(|it| (1.0 - it) / it);
    missing > NOTABLE.max(OF_MARGIN * margin)
}

/// Whether the absent would surely add much to a `count` that [reaches] them, beside its own margin, if this `share` answered.
pub(crate) fn are_notable_in(count: Interval, share: Interval) -> bool {
    let missing = count.value * (1.0 - share.high) / share.high;
    is_partial(share) && missing > OF_MARGIN * (count.high - count.value)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_best_guess_at_a_sums_share_is_that_of_its_measured_hours() {
        let unmeasured = Answers::unknown(3000, None).doubting(vec![Caveat::OlderSdks]);
        let share =
            Answers::sum(&[unmeasured, Answers::between(6000, exactly(5400.0), None)]).share().unwrap();
        assert_eq!([share.low, share.value, share.high].map(|it| (100.0 * it).round()), [60.0, 90.0, 100.0]);
    }
}
