//! The bars of `docs/benchmarks.md`, each with what this fleet gave.

use std::collections::BTreeMap;

use crate::{intervals::Coverage, life::Kind};

/// What has been measured so far.
#[derive(Default)]
pub struct Bars {
    figures: Vec<(String, bool)>,
    /// How many intervals covered the truth, and how many there were, for all rates together and for all percentiles.
    coverage: BTreeMap<&'static str, (usize, usize)>,
}

impl Bars {
    pub fn at_least(&mut self, what: &str, found: f64, bar: f64) {
        self.figures.push((format!("{what}: {found:.3} (at least {bar})"), found >= bar));
    }

    pub fn at_most(&mut self, what: &str, found: f64, bar: f64) {
        self.figures.push((format!("{what}: {found:.3} (at most {bar})"), found <= bar));
    }

    pub fn add_coverage(&mut self, of: &'static str, more: &Coverage) {
        let (covering, all) = self.coverage.entry(of).or_default();
        (*covering, *all) = (*covering + more.covering, *all + more.intervals);
    }

    /// Prints them. Returns false if one is missed that holds for this fleet.
    ///
    /// The bars are for the even and uneven fleets. The others are reported, and only the wave itself is judged in them.
    pub fn print(mut self, kind: Kind) -> bool {
        for (of, (covering, all)) in std::mem::take(&mut self.coverage) {
            self.at_least(
                &format!("% of intervals of {of} that cover the truth"),
                100.0 * covering as f64 / all as f64,
                94.0,
            );
        }
        println!("\nThe bars");
        let mut are_met = true;
        for (words, is_met) in &self.figures {
            let is_judged = matches!(kind, Kind::Even | Kind::Uneven) || words.contains("wave is plain");
            let verdict = match (is_met, is_judged) {
                (true, _) => "met",
                (false, true) => "MISSED",
                (false, false) => "short",
            };
            println!("  {verdict:<7}{words}");
            are_met &= *is_met || !is_judged;
        }
        are_met
    }
}
