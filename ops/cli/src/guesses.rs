//! The options that say what a fleet is like, for plans and trials.

use query::Fleet;

#[derive(clap::Args)]
pub struct Guesses {
    /// Phones that check in each day
    #[arg(long, default_value_t = Fleet::default().phones)]
    phones: u64,
    /// The share of them that saw a warning
    #[arg(long, value_name = "SHARE", default_value_t = Fleet::default().warned)]
    warned: f64,
    /// Warnings on such a phone, on average
    #[arg(long, value_name = "MEAN", default_value_t = Fleet::default().warnings_each)]
    warnings_each: f64,
    /// A column's nth value is 1/n^SKEW as common as its first, unless the schema says what to expect
    #[arg(long, default_value_t = Fleet::default().skew)]
    skew: f64,
}

impl From<Guesses> for Fleet {
    fn from(Guesses { phones, warned, warnings_each, skew }: Guesses) -> Self {
        Self { phones, warned, warnings_each, skew }
    }
}
