//! The bars of `docs/jobs.md`, each with what this fleet gave.

use crate::life::Kind;

/// What has been measured so far.
#[derive(Default)]
pub struct Bars(Vec<(String, bool)>);

impl Bars {
    pub fn at_least(&mut self, what: &str, found: f64, bar: f64) {
        self.0.push((format!("{what}: {found:.3} (at least {bar})"), found >= bar));
    }

    pub fn at_most(&mut self, what: &str, found: f64, bar: f64) {
        self.0.push((format!("{what}: {found:.3} (at most {bar})"), found <= bar));
    }

    /// Prints them. Returns false if one is missed that holds for this fleet.
    ///
    /// The bars are for the even and uneven fleets. The others are reported, and only the wave itself is judged in them.
    pub fn print(&self, kind: Kind) -> bool {
        println!("\nThe bars");
        let mut are_met = true;
        for (words, is_met) in &self.0 {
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
