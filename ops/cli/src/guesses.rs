//! The options that say what a fleet is like, for plans and trials.

use front::api::Client;
use query::Fleet;

#[derive(clap::Args)]
pub struct Guesses {
    /// Phones that check in each day [default: the deployment's `phones`; with none, 40000000]
    #[arg(long)]
    phones: Option<u64>,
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

impl Guesses {
    /// The fleet, with the size that `deployment` is set to unless another is given. An earlier release's has no such setting.
    pub async fn fleet(self, deployment: Option<&Client>) -> Fleet {
        let Self { phones, warned, warnings_each, skew } = self;
        let phones = match (phones, deployment) {
            (Some(given), _) => given,
            (None, Some(client)) => client.fleet().await.unwrap_or_default().phones,
            (None, None) => Fleet::default().phones,
        };
        Fleet { phones, warned, warnings_each, skew }
    }
}
