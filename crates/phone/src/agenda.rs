//! Which of an offer's jobs a phone answers, and how long it takes over them. All of it is public: it is settled from the
//! offer and the phone's limits, before the phone looks at anything that it recorded.

use std::time::Duration;

use protocol::CheckedJob;

use crate::{Excess, Limits, pace::counting_time, reading::Verified};

/// The work of one upload.
pub(crate) struct Agenda<'a> {
    /// The jobs that run in the slot, in the offer's order.
    pub items: Vec<Item<'a>>,
    /// How long counting takes.
    pub time: Duration,
}

/// One job that runs in the slot.
pub(crate) struct Item<'a> {
    /// The number of its section in the record.
    pub section: usize,
    pub job: &'a CheckedJob,
    /// The limit for which its section stays empty, if there is one.
    pub declined: Option<Excess>,
}

impl<'a> Agenda<'a> {
    /// Jobs draw on the day's allowance in the offer's order, whether or not the phone has anything to tell them.
    pub fn of(verified: &'a Verified, limits: &Limits) -> Self {
        let mut allowance = limits.allowance();
        let jobs = verified.offer.layout().jobs().enumerate();
        let items = jobs.filter(|(_, job)| job.slots.contains(verified.slot)).map(|(section, job)| {
            let (_, cost) = verified.known.jobs[&job.id()];
            Item { section, job, declined: allowance.spend(job, cost).err() }
        });
        Self { items: items.collect(), time: counting_time(allowance.work()) }
    }

    pub fn answered(&self) -> impl Iterator<Item = &Item<'a>> {
        self.items.iter().filter(|item| item.declined.is_none())
    }
}
