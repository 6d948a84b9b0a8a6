//! What a store may delete, and which of its drafts are still to publish. No I/O.
//!
//! Nothing goes for its age, or because the log does not mention it: its close or its charge may be on the way. The witnessed
//! log must show that it can never be needed.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use configuration::Configuration;
use protocol::{Catalog, Day, GroupId, Hash, ReleaseEntry, ReleaseStatus, Slot, Slots};
use segment::{Seal, SegmentId, Segments};
use store::FileName;

use super::{
    agenda::{Agenda, Task},
    files::{Label, Root, RootName, numbers_of},
};

/// By then every front that runs has had its copy of a release for weeks.
const NUMBERS_KEPT_FOR_SLOTS: u32 = 30 * 24;

pub(super) struct Retention {
    agenda: Arc<Agenda>,
    parts: BTreeSet<FileName>,
    /// The days of which a needed root is not at hand, so that any part may be needed.
    unknown: BTreeSet<(GroupId, Day)>,
}

impl Retention {
    /// `roots` are any of those that the agenda needs.
    pub fn new(agenda: Arc<Agenda>, roots: &BTreeMap<RootName, Arc<Root>>) -> Self {
        let (mut parts, mut unknown) = (BTreeSet::new(), BTreeSet::new());
        for (name, needs) in &agenda.checkpoints {
            let Some(root) = roots.get(name) else {
                unknown.insert((name.shard, name.day));
                continue;
            };
            let needed = root.parts.iter().filter(|it| needs.include(it.kind));
            parts.extend(needed.map(|part| part.file(name.shard)));
        }
        Self { agenda, parts, unknown }
    }

    /// Whether a store that has the files `held` has no use for `file`.
    pub fn is_spent(&self, catalog: &Catalog, held: &BTreeSet<FileName>, file: &FileName) -> bool {
        match Label::of(file) {
            None => false,
            Some(Label::Root { shard, day }) => {
                day.slots().end <= self.agenda.counted_below(shard)
                    && !self.agenda.checkpoints.contains_key(&RootName { shard, day, mark: file.hash })
            }
            Some(Label::Part { shard, slot, .. }) => {
                slot < self.agenda.counted_below(shard)
                    && !self.unknown.contains(&(shard, slot.day()))
                    && !self.parts.contains(file)
            }
            Some(Label::Draft { job, slots, numbers }) => match standing(catalog, job, slots) {
                Some(ReleaseStatus::Charged(entry)) if entry.numbers == numbers => {
                    held.contains(&numbers_of(&entry))
                }
                standing => standing.is_some_and(|it| !it.needs_counts()),
            },
            // The caller must still see that the ledger has them.
            Some(Label::Numbers { end }) => !is_kept(catalog, end),
        }
    }
}

/// The shards' recent releases that the ledger lacks, and the charged drafts among the sorted files `held` that have not
/// been replaced by their numbers.
pub(super) fn publications(
    catalog: &Catalog,
    configuration: &Configuration,
    held: &[FileName],
    unstored: &BTreeMap<Hash, ReleaseEntry>,
) -> Vec<Task> {
    let unrevealed = held.iter().filter_map(|file| {
        let Label::Draft { job, slots, numbers } = Label::of(file)? else { return None };
        let entry = catalog.jobs().get(&job)?.releases.get(&slots)?;
        (entry.numbers == numbers && held.binary_search(&numbers_of(entry)).is_err()).then_some(entry)
    });
    let may_be_held = |entry: &&ReleaseEntry| {
        is_kept(catalog, entry.slots.end) || held.binary_search(&numbers_of(entry)).is_ok()
    };
    let task = |entry: &ReleaseEntry| {
        let shard = catalog.drafter(entry)?.group;
        configuration.document.is_shard(shard).then_some(Task::Publish(shard, *entry))
    };
    unstored.values().filter(may_be_held).chain(unrevealed).filter_map(task).collect()
}

/// The entries that charged these `numbers`.
pub(super) fn charged(catalog: &Catalog, numbers: &BTreeSet<Hash>) -> BTreeMap<Hash, ReleaseEntry> {
    numbers.iter().flat_map(|it| catalog.releases_of(it)).map(|entry| (entry.numbers, *entry)).collect()
}

/// Whether the numbers of a release that ended before `end` are still kept.
pub(super) fn is_kept(catalog: &Catalog, end: Slot) -> bool {
    Slot::at(catalog.position().time()) <= end.plus(NUMBERS_KEPT_FOR_SLOTS)
}

/// Whether no count can need any batch of the segment `id`.
pub(super) fn is_segment_spent(agenda: &Agenda, segments: &Segments, id: SegmentId) -> bool {
    match segments.get(id).map(|segment| segment.seal()) {
        // It was counted and forgotten, or it can never open.
        None => id.first_slot < segments.floor(),
        Some(None) => false,
        Some(Some(Seal::At(tip))) => tip.end.slot < agenda.all_counted_below().0.into(),
        Some(Some(Seal::Lost(_))) => true,
    }
}

/// Where the release of `job` over `slots` stands, if the log knows of it.
pub(super) fn standing(catalog: &Catalog, job: Hash, slots: Slots) -> Option<ReleaseStatus> {
    let logged = catalog.jobs().get(&job)?;
    Some(catalog.standing(logged, &logged.job.scheduled(slots)?))
}
