//! What the promises no longer cover once most of the disks of a group are lost.
//!
//! Such a loss excuses only what those disks held. A group's disks held the counts of the slots that had begun, and the
//! numbers of releases that it had drawn. The ledger's disks held nothing that cannot be given back, so they excuse nothing.

use std::{collections::HashMap, fmt};

use crate::{
    coordinator,
    evidence::Evidence,
    history::{GRACE_SECONDS, Job, Logged, SLOT_SECONDS, Slots},
};

/// A group cannot be sure of the time that phones saw, so it also gives up a slot that begins this soon.
const LOOK_AHEAD_SECONDS: u64 = 600;

/// Every loss of a majority in a history, with the ledger's closes, which show how far each loss reached.
pub struct Losses<'a> {
    evidence: &'a Evidence,
    all: Vec<Loss>,
    /// In the ledger's order.
    closes: Vec<Close<'a>>,
    /// For each entry, when a client first saw it.
    first_seen: Vec<u64>,
}

/// One loss of a majority of disks.
pub struct Loss {
    group: u32,
    at_ms: u64,
    /// The protocol time then.
    time: u64,
    /// The last slot that the group may report lost.
    last_slot: u32,
}

/// A `close` entry.
pub struct Close<'a> {
    pub public: &'a str,
    pub slots: Slots,
    pub closing: &'a str,
    pub group: Option<u32>,
    /// Its place in the ledger.
    index: usize,
    /// When a client first saw a checkpoint that holds it. It was logged no later.
    seen_ms: u64,
    /// The same for its key's entry.
    key_seen_ms: u64,
}

impl<'a> Losses<'a> {
    pub fn new(evidence: &'a Evidence) -> Self {
        let first_seen = first_seen(evidence);
        let closes = closes(evidence, &first_seen);
        let loss = |&(group, at_ms): &(u32, u64)| {
            let last_slot = last_slot_held(evidence, &closes, group, at_ms);
            Loss { group, at_ms, time: evidence.time_at(at_ms), last_slot }
        };
        Self { evidence, all: evidence.groups_lost.iter().map(loss).collect(), closes, first_seen }
    }

    /// Every close on the ledger.
    pub fn closes(&self) -> &[Close<'a>] {
        &self.closes
    }

    /// The loss that allows a release to be reported lost at `reported_ms`, if there is one. None does once it is charged.
    pub fn of_release(&self, job: &Job, slots: Slots, reported_ms: u64) -> Option<&Loss> {
        let entry = self.first_entry(job, slots);
        let took_it = |loss: &Loss| self.reports(loss, slots).any(|close| close.index < entry);
        self.all.iter().find(|loss| loss.at_ms <= reported_ms && took_it(loss))
    }

    /// The loss that allows a charged release to be still pending at `asked_ms`, and for good, if there is one. Its coordinator
    /// must have said that it lost those slots, or the release may be merely stuck. No group may have said so before the release's
    /// entry, which would then be no charge.
    pub fn of_numbers(&self, job: &Job, slots: Slots, asked_ms: u64) -> Option<&Loss> {
        let entry = self.first_entry(job, slots);
        let drew = coordinator::candidates(self.evidence, job, slots);
        let took_it = |loss: &Loss| drew.contains(&loss.group) && self.reports(loss, slots).next().is_some();
        let mut reports = self.all.iter().flat_map(|loss| self.reports(loss, slots));
        let is_charged = reports.all(|report| report.index > entry);
        self.all.iter().find(|loss| {
            is_charged && loss.at_ms <= asked_ms && loss.came_after_the_end_of(slots) && took_it(loss)
        })
    }

    /// The loss that allows `group` to stop taking uploads for `slot` by `at_ms`, before the slot is due.
    pub fn of_slot(&self, group: Option<u32>, slot: u32, at_ms: u64) -> Option<&Loss> {
        let slots = Slots { start: slot, end: slot + 1 };
        let took_it = |loss: &Loss| self.reports(loss, slots).next().is_some();
        self.all.iter().find(|loss| Some(loss.group) == group && loss.at_ms <= at_ms && took_it(loss))
    }

    /// The loss by `at_ms` that took the key `public` before `slot` began, after which its group logged that slot as unused.
    /// Old disks may bring the key back, but nothing that is sealed for that slot can count any more. They win only if most
    /// disks are lost again, so without a second loss the group gave up a key that it still held.
    pub fn of_key(&self, public: &str, slot: u32, at_ms: u64) -> Option<&Loss> {
        let gives_it_up = |close: &&Close| {
            close.public == public && close.closing == "unused" && close.slots.contains(slot)
        };
        let close = self.closes.iter().find(gives_it_up)?;
        self.all.iter().find(|loss| {
            Some(loss.group) == close.group
                && (close.key_seen_ms..=close.seen_ms.min(at_ms)).contains(&loss.at_ms)
                && loss.time < u64::from(slot) * SLOT_SECONDS
                && self.between(close.group, loss.at_ms + 1, at_ms).is_some()
        })
    }

    /// The loss that allows the entry at `index` to repeat a release's draw, after `earlier` other repeats. Each takes a loss of
    /// its own, between the release's due time and that entry, of a group that closed one of the release's slots.
    pub fn of_noise(&self, slots: Slots, earlier: usize, index: usize) -> Option<&Loss> {
        let took_part = |loss: &Loss| {
            let mut its = self.closes.iter().filter(|close| close.group == Some(loss.group));
            its.any(|close| close.slots.start < slots.end && slots.start < close.slots.end)
        };
        let seen_ms = *self.first_seen.get(index)?;
        let in_time = |loss: &Loss| loss.came_after_the_end_of(slots) && loss.at_ms <= seen_ms;
        self.all.iter().filter(|loss| in_time(loss) && took_part(loss)).nth(earlier)
    }

    /// A loss of `group`'s disks between two moments.
    pub fn between(&self, group: Option<u32>, from_ms: u64, to_ms: u64) -> Option<&Loss> {
        self.all.iter().find(|loss| Some(loss.group) == group && (from_ms..=to_ms).contains(&loss.at_ms))
    }

    /// The closes in which the group that suffered `loss` afterwards logged as lost one of `slots` that its disks held.
    fn reports(&self, loss: &Loss, slots: Slots) -> impl Iterator<Item = &Close<'a>> {
        self.closes.iter().filter(move |close| {
            let first = close.slots.start.max(slots.start);
            let is_its =
                close.closing == "lost" && close.group == Some(loss.group) && close.seen_ms >= loss.at_ms;
            is_its && first < close.slots.end.min(slots.end) && first <= loss.last_slot
        })
    }

    /// Where the ledger first has an entry for this release, which charges it unless one of its slots was lost by then.
    fn first_entry(&self, job: &Job, slots: Slots) -> usize {
        let is_its = |logged: &Logged| match logged {
            Logged::Release { job: id, slots: charged, .. } => *id == job.id && *charged == slots,
            _ => false,
        };
        self.evidence.entries.iter().position(|entry| is_its(&entry.logged)).unwrap_or(usize::MAX)
    }
}

impl Loss {
    /// Whether a release of `slots` could have been made by the time of this loss.
    fn came_after_the_end_of(&self, slots: Slots) -> bool {
        u64::from(slots.end) * SLOT_SECONDS + GRACE_SECONDS <= self.time
    }
}

impl fmt::Display for Loss {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "group {} lost most of its disks at {} ms", self.group, self.at_ms)
    }
}

/// The last slot that `group` may give up after it lost its disks at `lost_ms`.
///
/// A group that comes back cannot tell when the loss happened, so it gives up every slot that has begun. The ledger shows
/// that it was back as soon as it logs either a loss or the close of a newer slot. Evidence of the same loss may reach the
/// group later still, from a front or on an old disk, but that excuses no slot which began after it was back.
fn last_slot_held(evidence: &Evidence, closes: &[Close], group: u32, lost_ms: u64) -> u32 {
    let slot_at = |at_ms| {
        let slot = evidence.time_at(at_ms).saturating_add(LOOK_AHEAD_SECONDS) / SLOT_SECONDS;
        u32::try_from(slot).unwrap_or(u32::MAX)
    };
    let own = evidence.faults.iter().filter(|fault| fault.at_ms == lost_ms);
    let undone_ms = own.map(|fault| fault.undone_ms).max().unwrap_or(lost_ms);
    let shows_it_is_back = |close: &&Close| match close.closing {
        _ if close.group != Some(group) => false,
        "unused" => false,
        "lost" => close.seen_ms >= undone_ms,
        _ => close.slots.end - 1 > slot_at(undone_ms),
    };
    let back_ms = closes.iter().find(shows_it_is_back).map_or(u64::MAX, |close| close.seen_ms);
    slot_at(back_ms.max(undone_ms))
}

/// For each entry, when a client first accepted a checkpoint that holds it.
fn first_seen(evidence: &Evidence) -> Vec<u64> {
    let mut first_seen = vec![u64::MAX; evidence.entries.len()];
    for sighting in &evidence.sightings {
        let size = evidence.checkpoints[&sighting.checkpoint].size as usize;
        if let Some(last) = size.min(first_seen.len()).checked_sub(1) {
            first_seen[last] = first_seen[last].min(sighting.at_ms);
        }
    }
    for index in (1..first_seen.len()).rev() {
        first_seen[index - 1] = first_seen[index - 1].min(first_seen[index]);
    }
    first_seen
}

fn closes<'a>(evidence: &'a Evidence, first_seen: &[u64]) -> Vec<Close<'a>> {
    let (mut keys, mut closes) = (HashMap::new(), Vec::new());
    for (index, (entry, &seen_ms)) in evidence.entries.iter().zip(first_seen).enumerate() {
        match &entry.logged {
            Logged::Key { public, group, .. } => {
                keys.entry(public).or_insert((*group, seen_ms));
            }
            Logged::Close { public, slots, closing } if slots.start < slots.end => {
                let (group, key_seen_ms) = keys.get(public).copied().unzip();
                let key_seen_ms = key_seen_ms.unwrap_or(u64::MAX);
                closes.push(Close { public, slots: *slots, index, closing, group, seen_ms, key_seen_ms });
            }
            _ => {}
        }
    }
    closes
}
