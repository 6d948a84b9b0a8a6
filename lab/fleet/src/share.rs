//! How the machines of one run divide its work, without talking to each other.

use std::fmt::Debug;

use anyhow::{Result, ensure};
use checker::history;
use protocol::{Hash, Trust};

use crate::population::Traits;

/// One machine's part in a run.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Share {
    number: u32,
    of: u32,
}

impl Share {
    /// The only one.
    pub const WHOLE: Self = Self { number: 0, of: 1 };

    /// The one numbered `number`, from 0, of so many.
    pub fn new(number: u32, of: u32) -> Result<Self> {
        ensure!(number < of, "there are {of} shares, numbered from 0");
        Ok(Self { number, of })
    }

    /// Whether it also does what must be done once: publishing, and asking for releases.
    pub fn leads(self) -> bool {
        self.number == 0
    }

    /// What its record is marked with, so that it is added up only with those that `agreed` on the same, in the same
    /// deployment.
    pub fn label(self, agreed: &impl Debug, trust: &Trust) -> history::Share {
        let run = Hash::of(format!("{agreed:?} {}", trust.digest()).as_bytes());
        history::Share { run: run.to_string(), number: self.number, of: self.of }
    }

    /// Whether it plays the phone numbered `phone`. A phone can have an old checkpoint only by reading the ledger while
    /// its history is being logged, so those belong to the share that logs it.
    pub(crate) fn has_phone(self, phone: u32, traits: &Traits) -> bool {
        match traits.history_seen {
            Some(seen) if seen < 1.0 => self.leads(),
            _ => phone % self.of == self.number,
        }
    }

    /// Its turns among `all`, which every share draws alike.
    pub(crate) fn part_of<T>(self, all: impl Iterator<Item = T>) -> impl Iterator<Item = T> {
        all.skip(self.number as usize).step_by(self.of as usize)
    }

    /// Its `n`th number, which no other share has.
    pub(crate) fn nth(self, n: u64) -> u64 {
        n * u64::from(self.of) + u64::from(self.number)
    }
}
