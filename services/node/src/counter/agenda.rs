//! What there is to do and to keep, as a function of the witnessed log and the configuration. No I/O.
//!
//! So a node needs no handover from another, and remembers nothing of its work across a restart.

use std::collections::{BTreeMap, BTreeSet};

use configuration::Configuration;
use protocol::{
    Catalog, CheckedKey, Close, Closing, Day, GroupId, Hash, PublicKey, ReleaseEntry, Slot, Slots, encode,
};
use segment::Segments;
use serde::Serialize;

use super::{
    files::{Kind, RootName},
    release_plans::ReleasePlans,
};

/// The mark of a close that names no checkpoint, since the key has had no uploads so far.
pub(super) const NO_CHECKPOINT: Hash = Hash([0; 32]);

/// Something that any node can do, and that several may do at once.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub(super) enum Task {
    /// Logs closes that follow from the log alone.
    Close(GroupId, Vec<Close>),
    Count(Count),
    /// Draws a release's noise, stores the sealed numbers, and logs the charge.
    Draft {
        shard: GroupId,
        job: Hash,
        slots: Slots,
    },
    /// Gives the ledger the numbers of a charged release.
    Publish(GroupId, ReleaseEntry),
    /// Sees whether a checkpoint that other work waits for still exists, and logs its loss if not.
    Check(Check),
}

/// A shard's first slot of a day that is not closed, or the next after one that is passed over. It is the same task before and
/// after that slot is finished.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub(super) struct Count {
    pub shard: GroupId,
    pub slot: Slot,
    /// Those of one build for which it is open.
    pub keys: Vec<PublicKey>,
    /// The day's latest checkpoint.
    pub previous: Option<RootName>,
    /// Whether an earlier slot of that day is still open. Other counts keep the ids that earlier releases give them.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub passes_over: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub(super) struct Check {
    /// For a count, the day's earlier checkpoints follow, latest first, since it would fall back on them.
    pub roots: Vec<RootName>,
    pub needs: Needs,
}

/// What is needed of a checkpoint, besides its root.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub(super) struct Needs {
    counts: bool,
    ids: bool,
    digests: bool,
}

/// Needs only end as the log grows, so an old agenda never lets a store delete too much.
#[derive(Debug, PartialEq)]
pub(super) struct Agenda {
    /// How many entries it follows from.
    pub read: u64,
    pub tasks: Vec<Task>,
    pub checkpoints: BTreeMap<RootName, Needs>,
    /// The ranges of the releases that may yet need counts of finished slots.
    pub unreleased: BTreeSet<Slots>,
    pub finished_below: Slot,
    /// The first finished slot that waits for a count, of each shard that has one.
    uncounted: BTreeMap<GroupId, Slot>,
    /// Keys that end by this slot are closed and have expired.
    pub keys_settled_below: Slot,
    pub releases: ReleasePlans,
}

impl Needs {
    pub const OF_A_COUNT: Self = Self { counts: true, ids: true, digests: false };
    pub const OF_A_RELEASE: Self = Self { counts: true, ids: false, digests: false };
    const OF_A_LATE_RETRY: Self = Self { counts: false, ids: false, digests: true };

    pub fn include(self, kind: Kind) -> bool {
        match kind {
            Kind::Mutable | Kind::Cells(_) => self.counts,
            Kind::Ids(_) => self.ids,
            Kind::Digests(_) => self.digests,
        }
    }
}

impl Task {
    /// The same on every node.
    pub fn id(&self) -> Hash {
        Hash::of(&encode(self))
    }
}

impl Default for Agenda {
    fn default() -> Self {
        Self {
            read: 0,
            tasks: Vec::new(),
            checkpoints: BTreeMap::new(),
            unreleased: BTreeSet::new(),
            finished_below: Slot(0),
            uncounted: BTreeMap::new(),
            keys_settled_below: Slot(0),
            releases: ReleasePlans::default(),
        }
    }
}

impl Agenda {
    /// The agenda of a log that has grown since this one. This one only saves it from looking at what is settled.
    /// Later slots do not wait for those that are `stuck`, which changes nothing about what is kept.
    pub fn next(
        &self,
        catalog: &Catalog,
        segments: &Segments,
        configuration: &Configuration,
        stuck: &[(PublicKey, Slot)],
    ) -> Self {
        let finished_below = segments.finished_below();
        let mut next = Self {
            read: catalog.position().size(),
            finished_below,
            keys_settled_below: finished_below.min(Slot::first_not_overdue(catalog.position().time())),
            ..Self::default()
        };
        let mut shards = BTreeMap::<_, Vec<_>>::new();
        for key in catalog.keys().filter(|key| key.slots.end > self.keys_settled_below) {
            if may_be_shard(configuration, key.group) {
                shards.entry((key.group, key.build(), key.slots.start.day())).or_default().push(&**key);
            }
        }
        // Each build counts its own keys, with its own checkpoints. No day needs another's, so none waits for another.
        for ((shard, ..), keys) in shards {
            next.keep_checkpoints_of(catalog, &keys);
            let task = next.plan_closes(catalog, segments, shard, &keys, stuck);
            next.tasks.extend(task.into_iter().filter(|_| configuration.document.is_shard(shard)));
        }
        // Digests outlast their key, which is settled by then.
        let recent =
            catalog.keys().filter(|key| digests::are_kept(key.slots.start.day(), catalog.position().time()));
        for key in recent.filter(|key| may_be_shard(configuration, key.group)) {
            for root in key.slots.iter().filter_map(|slot| root_at(catalog, key, slot)) {
                next.keep(root, Needs::OF_A_LATE_RETRY);
            }
        }
        let (releases, mut checked) =
            (self.releases.next(catalog, configuration, finished_below), BTreeSet::new());
        for plan in releases.by_job.values() {
            next.unreleased.extend(&plan.unreleased);
            plan.needed.iter().for_each(|root| next.keep(*root, Needs::OF_A_RELEASE));
            next.tasks.extend(plan.drafts.iter().cloned());
            let roots = plan.awaited.iter().filter(|root| checked.insert(**root));
            next.tasks.extend(
                roots.map(|root| Task::Check(Check { roots: vec![*root], needs: Needs::OF_A_RELEASE })),
            );
        }
        next.releases = releases;
        next
    }

    /// No count of `shard` will ever close an earlier slot.
    pub fn counted_below(&self, shard: GroupId) -> Slot {
        self.uncounted.get(&shard).copied().unwrap_or(self.finished_below)
    }

    /// The same for every shard, so no batch is needed for an earlier slot.
    pub fn all_counted_below(&self) -> Slot {
        self.uncounted.values().copied().fold(self.finished_below, Slot::min)
    }

    /// Whether `task` may log its result. A count begins before that, once the slot before its own is finished.
    pub fn is_due(&self, task: &Task) -> bool {
        !matches!(task, Task::Count(count) if count.slot >= self.finished_below)
    }

    /// Those that a due count or a ready release is to read.
    pub fn awaited_checkpoints(&self) -> Vec<RootName> {
        let awaited = |task: &Task| if let Task::Check(check) = task { Some(check.roots[0]) } else { None };
        self.tasks.iter().filter_map(awaited).collect()
    }

    fn keep(&mut self, root: RootName, more: Needs) {
        let needs = self.checkpoints.entry(root).or_default();
        needs.counts |= more.counts;
        needs.ids |= more.ids;
        needs.digests |= more.digests;
    }

    fn keep_checkpoints_of(&mut self, catalog: &Catalog, keys: &[&CheckedKey]) {
        for key in keys {
            if let Some(open) = open_slots(catalog, key).next() {
                self.keys_settled_below = self.keys_settled_below.min(open);
            }
            let day = key.slots.start.day();
            let may_count_more =
                open_slots(catalog, key).next().is_some() || day >= self.finished_below.day();
            if let Some(latest) = roots_of(catalog, keys, day).first().filter(|_| may_count_more) {
                self.keep(*latest, Needs::OF_A_COUNT);
            }
        }
    }

    /// One build's `keys` of one day are counted a slot at a time, so that each count begins where the last ended.
    fn plan_closes(
        &mut self,
        catalog: &Catalog,
        segments: &Segments,
        shard: GroupId,
        keys: &[&CheckedKey],
        stuck: &[(PublicKey, Slot)],
    ) -> Vec<Task> {
        let (mut before_offers, mut to_count) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
        let mut lost = Vec::new();
        let begins_early =
            std::cell::LazyCell::new(|| segments.has_leading_uploads(segments.finished_below()));
        for key in keys {
            let offered_from = std::cell::LazyCell::new(|| first_offered(catalog, key));
            let is_finished = |slot: Slot| slot < self.finished_below;
            let may_begin = |slot: &Slot| is_finished(*slot) || *slot == self.finished_below && *begins_early;
            for slot in open_slots(catalog, key).filter(may_begin) {
                match slot < *offered_from {
                    true => before_offers.extend(is_finished(slot).then_some((key.public, slot))),
                    false => to_count.entry(slot).or_default().push(key.public),
                }
            }
            // These need not be finished. The sooner phones see the close, the fewer seal for them.
            let is_lost = |slot: &Slot| segments.has_lost(*slot) && *slot >= *offered_from;
            lost.extend(open_slots(catalog, key).filter(is_lost).map(|slot| (key.public, slot)));
        }
        let first = to_count.keys().next().copied();
        if let Some(slot) = first {
            self.uncounted.insert(shard, slot.min(self.counted_below(shard)));
        }
        // These name no checkpoint, so a count that has begun goes on beside them.
        let empty = closes(before_offers, Closing::Frozen { mark: NO_CHECKPOINT, uploads: 0 });
        let mut tasks = Vec::from_iter((!empty.is_empty()).then_some(Task::Close(shard, empty)));
        if !lost.is_empty() {
            return vec![tasks.pop().unwrap_or_else(|| Task::Close(shard, closes(lost, Closing::Lost)))];
        }
        let Some(first) = first else { return tasks };
        let roots = roots_of(catalog, keys, first.day());
        let previous = roots.first().copied();
        for (slot, keys) in to_count {
            let is_stuck = keys.iter().any(|key| stuck.contains(&(*key, slot)));
            tasks.push(Task::Count(Count { shard, slot, keys, previous, passes_over: slot > first }));
            if !is_stuck {
                break;
            }
        }
        if first < self.finished_below && !roots.is_empty() {
            tasks.push(Task::Check(Check { roots, needs: Needs::OF_A_COUNT }));
        }
        tasks
    }
}

/// The checkpoint from which the partial of `key` for `slots` must come: that of the frozen close among them that was logged last.
pub(super) fn root_for(catalog: &Catalog, key: &CheckedKey, slots: Slots) -> Option<RootName> {
    let at = |slot| Some((catalog.closed_at(&key.public, slot), root_at(catalog, key, slot)?));
    key.slots.within(slots).iter().filter_map(at).max().map(|(_, root)| root)
}

/// The checkpoint that the close of `slot` names.
pub(super) fn root_at(catalog: &Catalog, key: &CheckedKey, slot: Slot) -> Option<RootName> {
    let Closing::Frozen { mark, .. } = catalog.closing(&key.public, slot)? else { return None };
    (mark != NO_CHECKPOINT).then_some(RootName { shard: key.group, day: slot.day(), mark })
}

/// As few entries as close these slots, which are in order for each key.
pub(super) fn closes(slots: impl IntoIterator<Item = (PublicKey, Slot)>, closing: Closing) -> Vec<Close> {
    let mut closes = Vec::<Close>::new();
    for (key, slot) in slots {
        match closes.last_mut() {
            Some(last) if (last.key, last.slots.end) == (key, slot) => last.slots.end = slot.plus(1),
            _ => closes.push(Close { key, slots: Slots::starting(slot, 1), closing }),
        }
    }
    closes
}

/// The checkpoints that `keys` name on `day`, latest first.
fn roots_of(catalog: &Catalog, keys: &[&CheckedKey], day: Day) -> Vec<RootName> {
    let at = |slot| {
        keys.iter().find_map(|key| Some((catalog.closed_at(&key.public, slot), root_at(catalog, key, slot)?)))
    };
    let logged = BTreeSet::from_iter(day.slots().iter().filter_map(at));
    let mut roots = Vec::from_iter(logged.into_iter().map(|(_, root)| root));
    roots.dedup();
    roots.reverse();
    roots
}

/// A node's configuration may be older than its log. A group that it does not know yet must not lose its batches.
pub(super) fn may_be_shard(configuration: &Configuration, group: GroupId) -> bool {
    match configuration.document.groups.contains_key(&group) {
        true => configuration.document.is_shard(group),
        false => !configuration.drained.contains(&group),
    }
}

fn open_slots(catalog: &Catalog, key: &CheckedKey) -> impl Iterator<Item = Slot> {
    key.slots.iter().filter(|slot| catalog.closing(&key.public, *slot).is_none())
}

/// No enclave has opened an upload to `key` for an earlier slot.
fn first_offered(catalog: &Catalog, key: &CheckedKey) -> Slot {
    let offers = catalog.offers_during(key.slots);
    let naming = offers.filter(|offer| offer.keys().iter().any(|it| it.public == key.public));
    naming.map(|offer| offer.slots().start).fold(key.slots.end, Slot::min)
}
