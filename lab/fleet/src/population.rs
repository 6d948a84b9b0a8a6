//! What the phones are like, and what they see. A phone is a function of the seed and its number, so a fleet of
//! millions takes no memory until its phones check in.

use anyhow::Result;
use rand::{
    RngExt,
    distr::{Distribution, weighted::WeightedIndex},
};
use rand_distr::Zipf;

use crate::{
    chance::{Dice, Purpose, dice},
    workload::{Dimension, Scope, Warnings, Workload},
};

/// Draws the values of a workload's dimensions.
pub struct Population {
    /// In the order of the workload's dimensions.
    columns: Vec<(Scope, Values)>,
}

/// What never changes about one phone.
pub struct Traits {
    /// A value for each of the workload's dimensions; those of warnings are 0.
    pub row: Vec<u64>,
    /// How far its clock is ahead, in protocol seconds.
    pub skew_s: i64,
    /// How far through the ledger's history its first checkpoint lies, from 0 to 1, if it has one.
    pub history_seen: Option<f64>,
    /// For each published model, the second at which the phone is offered it, if ever.
    pub offered_at_s: Vec<Option<f64>>,
}

enum Values {
    Uniform(u64),
    Weighted(WeightedIndex<f64>),
    Zipf(Zipf<f64>, u64),
}

impl Population {
    /// The phones of `workload`.
    pub fn new(workload: &Workload) -> Result<Self> {
        let columns =
            workload.dimension.iter().map(|dimension| Ok((dimension.scope, Values::of(dimension)?)));
        Ok(Self { columns: columns.collect::<Result<_>>()? })
    }

    /// The phone numbered `phone`. Phones are drawn independently, so their numbers are already a shuffled order.
    pub fn phone(&self, workload: &Workload, phone: u32) -> Traits {
        let dice = &mut dice(workload, Purpose::Phone, phone.into());
        let mut row = vec![0; self.columns.len()];
        self.draw(Scope::Phone, &mut row, dice);
        let skew_h = (2.0 * dice.random::<f64>() - 1.0) * workload.clock.skew_h;
        let skew_s = if dice.random_bool(workload.clock.skewed) { (skew_h * 3600.0) as i64 } else { 0 };
        let (kind, point): (f64, f64) = dice.random();
        let history_seen = (kind >= workload.ledger.no_checkpoint)
            .then_some(if 1.0 - kind <= workload.ledger.old_checkpoint { point } else { 1.0 });
        let offered_at_s = workload.models().map(|(_, model)| {
            let at_s = model.at_s + dice.random::<f64>() * model.adopt_h * workload.hour_s();
            dice.random_bool(model.adopt).then_some(at_s)
        });
        Traits { row, skew_s, history_seen, offered_at_s: offered_at_s.collect() }
    }

    /// One check-in's warnings: each is the phone's `row` with the warning's own values filled in.
    pub fn warnings(&self, row: &[u64], settings: &Warnings, dice: &mut Dice) -> Vec<Vec<u64>> {
        // P(N >= n) = n^-alpha, by inversion.
        let tail = (1.0 - dice.random::<f64>()).powf(-1.0 / settings.alpha) as u32;
        let count = if dice.random_bool(settings.zero_share) { 0 } else { tail.clamp(1, settings.max) };
        let mut warnings = vec![row.to_vec(); phone::MAX_WARNINGS.min(count as usize)];
        warnings.iter_mut().for_each(|warning| self.draw(Scope::Warning, warning, dice));
        warnings
    }

    fn draw(&self, scope: Scope, row: &mut [u64], dice: &mut Dice) {
        for (value, (_, values)) in row.iter_mut().zip(&self.columns).filter(|(_, column)| column.0 == scope)
        {
            *value = values.draw(dice);
        }
    }
}

impl Values {
    fn of(dimension: &Dimension) -> Result<Self> {
        let size = dimension.size();
        Ok(match &dimension.weights {
            Some(weights) => Self::Weighted(WeightedIndex::new(weights)?),
            None if dimension.zipf == 0.0 => Self::Uniform(size),
            None => Self::Zipf(Zipf::new(size as f64, dimension.zipf)?, size),
        })
    }

    fn draw(&self, dice: &mut Dice) -> u64 {
        match self {
            Self::Uniform(size) => dice.random_range(0..*size),
            Self::Weighted(weights) => weights.sample(dice) as u64,
            Self::Zipf(ranks, size) => (ranks.sample(dice) as u64).clamp(1, *size) - 1,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PHONES: u32 = 20_000;

    fn workload() -> Workload {
        let text = "phones = 20000\njob = []\nphase = [{ duration_s = 1, rate = 1 }]\n\
            dimension = [{ name = 'region', scope = 'phone', cardinality = 3, zipf = 1.0 },\
                         { name = 'link', cardinality = 4000000000000000000, zipf = 0.5 }]\n\
            ledger = { old_checkpoint = 0.2, no_checkpoint = 0.1 }\nwarnings = { zero_share = 0.5, alpha = 2.0 }";
        Workload::parse(text).unwrap()
    }

    fn assert_share(expected: f64, holds: impl FnMut(&u32) -> bool) {
        let share = (0..PHONES).filter(holds).count() as f64 / f64::from(PHONES);
        assert!((share - expected).abs() < 0.015, "{share} is not near {expected}");
    }

    #[test]
    fn phones_follow_their_distributions() {
        let workload = workload();
        let population = Population::new(&workload).unwrap();
        let phone = |number: &u32| population.phone(&workload, *number);
        assert_share(6.0 / 11.0, |number| phone(number).row[0] == 0);
        assert_share(0.1, |number| phone(number).history_seen.is_none());
        assert_share(0.7, |number| phone(number).history_seen == Some(1.0));
    }

    #[test]
    fn warnings_have_a_heavy_tail() {
        let workload = workload();
        let population = Population::new(&workload).unwrap();
        let dice = &mut dice(&workload, Purpose::Warnings, 0);
        assert_share(0.5, |_| population.warnings(&[0, 0], &workload.warnings, dice).is_empty());
        assert_share(0.5 / 4.0, |_| population.warnings(&[0, 0], &workload.warnings, dice).len() >= 2);
    }
}
