//! How much those who write through a front may add in a day of witnessed time. No I/O.
//!
//! The log and the blob store never shrink, and every role holds the whole log in memory. The quotas are kept in the
//! ledger's head, so that they hold however many fronts and requests there are.

use std::collections::BTreeMap;

use protocol::{Day, EndorserKey, Endorsers, Entry, decode};
use serde::{Deserialize, Serialize};
use transport::{Problem, StatusCode};

/// Whose quota a write comes from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Account {
    /// Each has its own, so that a bad one cannot keep the others from renewing.
    Endorser(EndorserKey),
    /// Those whom the ledger's configuration does not list, together.
    OtherEndorsers,
    BuildsAndModels,
    Jobs,
    Blobs,
}

/// What has been used of one day's quotas, in bytes.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Quotas {
    day: Option<Day>,
    used: BTreeMap<Account, u64>,
}

impl Account {
    /// For an entry that a front appends.
    pub fn of(entry: &[u8], endorsers: &Endorsers) -> Self {
        match decode(entry) {
            Ok(Entry::Endorsement(it)) if endorsers.includes(&it.terms.endorser) => {
                Self::Endorser(it.terms.endorser)
            }
            Ok(Entry::Endorsement(_)) => Self::OtherEndorsers,
            _ => Self::BuildsAndModels,
        }
    }

    /// What it is for, its bytes a day, and the least that one write counts for.
    fn terms(self) -> (&'static str, u64, u64) {
        match self {
            Self::Endorser(_) | Self::OtherEndorsers => ("this endorser's endorsements", 128 << 10, 512),
            Self::BuildsAndModels => ("builds and models", 1 << 20, 512),
            Self::Jobs => ("jobs", 8 << 20, 512),
            Self::Blobs => ("files", 4 << 30, 1 << 20),
        }
    }
}

impl Quotas {
    /// What is left after a write of `bytes` on `day`, or the refusal.
    pub fn after(mut self, account: Account, bytes: usize, day: Option<Day>) -> Result<Self, Problem> {
        if day > self.day {
            self = Self { day, used: BTreeMap::new() };
        }
        let ((what, quota, least), used) = (account.terms(), self.used.entry(account).or_default());
        *used += least.max(bytes as u64);
        if *used <= quota {
            return Ok(self);
        }
        let detail =
            format!("the ledger takes {} KiB a day of {what}; try again after midnight UTC", quota >> 10);
        Err(Problem::new(StatusCode::TOO_MANY_REQUESTS, "quota_used", detail))
    }
}
