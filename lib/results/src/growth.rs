//! How a deployment's schema has grown, and which of that bears on one release.

use std::{ops::RangeInclusive, sync::Arc};

use protocol::{Catalog, CheckedJob, Entry, Hash, Job, Slots};
use query::{Caveat, LARGEST_IN_EARLIER_SDKS, Schema, coverage::REGION, least_reported, reads_the_same};
use question::Notes;
use serde::{Deserialize, Serialize};

/// One that a deployment had before its present one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct EarlierSchema {
    /// In TOML.
    pub text: String,
    /// The id of the log's entry that replaced it.
    pub replaced_by: Hash,
}

/// The schemas that a reader knows of. One that knows no earlier ones gives a release more caveats, and never fewer.
#[derive(Clone)]
pub struct Schemas {
    /// The newest.
    pub present: Schema,
    /// Oldest first, each with the entry that replaced it.
    pub earlier: Arc<[(Schema, Hash)]>,
}

impl EarlierSchema {
    /// Those of `all` that follow the last one which cannot be read.
    pub fn parse(all: &[Self]) -> Arc<[(Schema, Hash)]> {
        let readable = all.iter().rev().map_while(|it| Some((it.text.parse().ok()?, it.replaced_by)));
        Vec::from_iter(readable).into_iter().rev().collect()
    }
}

impl From<Schema> for Schemas {
    fn from(present: Schema) -> Self {
        Self { present, earlier: Arc::default() }
    }
}

impl Schemas {
    /// Whether the earlier ones can bear on the releases of `job`.
    pub fn has_history_for(&self, job: &Job) -> bool {
        let Notes { schema_size, least_schema, .. } = Notes::of(job);
        Caveat::depends_on_schema(job) && (least_schema.is_some() || schema_size != Some(self.present.size()))
    }

    /// The one that was in force when the release of `job` over `slots` was charged. The configuration can be ahead of the
    /// `catalog`.
    pub(crate) fn at(&self, catalog: &Catalog, job: &CheckedJob, slots: Slots) -> &Schema {
        let entry = catalog.jobs().get(&job.id()).and_then(|it| it.releases.get(&slots));
        let charged = entry.and_then(|it| catalog.index_of(&Entry::Release(*it).id()));
        let in_force = charged
            .and_then(|at| self.earlier.iter().find(|it| catalog.index_of(&it.1).is_none_or(|it| it > at)));
        in_force.map_or(&self.present, |it| &it.0)
    }

    /// The caveats for what `job` does not cover of the schema that was `in_force`. An app can record a number beyond its range
    /// before that is widened, so ranges go by the present one.
    pub(crate) fn outgrown(&self, job: &Job, in_force: &Schema) -> impl Iterator<Item = Caveat> {
        let is_unlisted = |it: &Caveat| matches!(it, Caveat::Unlisted { .. });
        let ranges = Caveat::outgrown(job, &self.present).into_iter().filter(move |it| !is_unlisted(it));
        ranges.chain(Caveat::outgrown(job, in_force).into_iter().filter(is_unlisted))
    }

    /// Whether something that `job` reads has grown since it was made, in the schema that was `in_force`.
    pub(crate) fn has_grown(&self, job: &Job, in_force: &Schema) -> bool {
        let size = Notes::of(job).schema_size;
        let own = self.earlier.iter().rfind(|it| Some(it.0.size()) == size);
        Some(in_force.size()) > size && !own.is_some_and(|it| reads_the_same(job, [&it.0, in_force], None))
    }

    /// The sizes from the first schema that has every value which `job` reads, to the newest. Older apps may answer, and record
    /// less. Regions are left aside, since a region's row has the phone-days of the apps that can name it.
    pub(crate) fn with_all_values(&self, job: &Job) -> Option<RangeInclusive<i64>> {
        let Notes { schema_size, least_schema, .. } = Notes::of(job);
        let size = schema_size?;
        let all = || self.earlier.iter().map(|it| &it.0).chain([&self.present]);
        let own = all().rfind(|it| it.size() == size);
        let enough = all().filter(|it| own.is_some_and(|own| reads_the_same(job, [it, own], Some(REGION))));
        let mut least = enough.map(Schema::size).fold(size, i64::min);
        if own.is_some() && least_schema.is_some_and(|it| it <= LARGEST_IN_EARLIER_SDKS) {
            least = least_reported(least, all());
        }
        Some(least..=size.max(self.present.size()))
    }

    /// Whether the schema that was `in_force` had grown, and never in anything that `job` reads.
    pub(crate) fn has_only_grown_elsewhere(&self, job: &Job, in_force: &Schema) -> bool {
        self.earlier.first().is_some_and(|(first, _)| {
            first.size() < in_force.size() && reads_the_same(job, [first, in_force], None)
        })
    }
}
