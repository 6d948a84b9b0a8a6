//! A workload file: phones, analysts and faults. `workloads/README.md` explains every key.

mod rules;
mod tables;

use std::{fs, path::Path};

use anyhow::{Context, Result};
use deployment::Shape;
use serde::{Serialize, de::DeserializeOwned};
pub use tables::*;

use crate::Schedule;

/// The dimension that a published model extends.
pub const MODEL_VERSION: &str = "model_version";

/// A workload that obeys every rule of the format.
#[derive(Clone, Debug)]
pub struct Workload {
    file: File,
    /// Each phase's settings, with its overrides applied.
    conditions: Vec<Conditions>,
}

/// What holds during one phase.
#[derive(Clone, Debug)]
pub struct Conditions {
    /// How many warnings a check-in has.
    pub warnings: Warnings,
    /// What the network does to it.
    pub network: Network,
    /// (dimension, value), both by position, forced on the phase's `pin_share` of check-ins.
    pub pin: Vec<(usize, u64)>,
}

impl Workload {
    /// Reads and checks the file at `path`.
    pub fn read(path: &Path) -> Result<Self> {
        let text = fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
        Self::parse(&text).with_context(|| format!("{} is not a valid workload", path.display()))
    }

    /// Parses and checks a file's text.
    pub fn parse(text: &str) -> Result<Self> {
        Self::new(toml::from_str(text)?)
    }

    /// The same workload with every rate multiplied by `scale`. The fleet grows if it has to.
    pub fn scaled(self, scale: f64) -> Result<Self> {
        anyhow::ensure!(scale.is_finite() && scale > 0.0, "the rate scale must be above 0");
        let mut file = self.file;
        for phase in &mut file.phase {
            phase.rate *= scale;
            phase.end_rate = phase.end_rate.map(|rate| rate * scale);
        }
        file.hostile.rate *= scale;
        file.ledger.poll_rate *= scale;
        file.analysts.rate *= scale;
        file.phones = (f64::from(file.phones) * scale.max(1.0)).ceil() as u32;
        Self::new(file)
    }

    /// The same workload with the faults of `schedule` as well, for a cluster of `shape`, and with its seed.
    pub fn with_faults(self, schedule: &Schedule, shape: Shape) -> Result<Self> {
        anyhow::ensure!(schedule.every_s >= 0.1, "faults must be at least 0.1 s apart on average");
        let mut file = self.file;
        file.seed = schedule.seed.into();
        file.fault.extend(schedule.faults(shape, file.duration_s()));
        if schedule.rolls_back {
            file.retry.late = file.retry.late.max(Schedule::LATE_RETRIES);
        }
        Self::new(file)
    }

    /// What holds during the phase numbered `phase`.
    pub fn conditions(&self, phase: usize) -> &Conditions {
        &self.conditions[phase]
    }

    fn new(mut file: File) -> Result<Self> {
        file.publish.sort_by(|a, b| a.at_s.total_cmp(&b.at_s));
        rules::check(&file)?;
        let conditions = (file.phase.iter().zip(1..))
            .map(|(phase, number)| conditions(&file, phase).with_context(|| format!("in phase {number}")))
            .collect::<Result<_>>()?;
        Ok(Self { file, conditions })
    }
}

impl std::ops::Deref for Workload {
    type Target = File;

    fn deref(&self) -> &File {
        &self.file
    }
}

impl File {
    /// Real seconds in all the phases.
    pub fn duration_s(&self) -> f64 {
        self.phase.iter().map(|phase| phase.duration_s).sum()
    }

    /// The second at which the drain ends, whatever is still under way.
    pub fn deadline_s(&self) -> f64 {
        self.duration_s() + self.drain_s + self.overtime_s
    }

    /// Real seconds in one simulated hour.
    pub fn hour_s(&self) -> f64 {
        self.duration_s() / (24.0 * self.days)
    }

    /// Each phase, after the second at which it starts.
    pub fn phases(&self) -> impl Iterator<Item = (f64, &Phase)> {
        self.phase
            .iter()
            .scan(0.0, |end, phase| Some((std::mem::replace(end, *end + phase.duration_s), phase)))
    }

    /// The number of the phase that holds the second `at_s`. The last lasts through the drain.
    pub fn phase_at(&self, at_s: f64) -> usize {
        self.phases().skip(1).take_while(|(start_s, _)| *start_s <= at_s).count()
    }

    /// The position of the dimension called `name`.
    pub fn dimension_named(&self, name: &str) -> Result<usize> {
        let position = self.dimension.iter().position(|dimension| dimension.name == name);
        position.with_context(|| format!("there is no dimension called {name:?}"))
    }

    /// The models that are published during the run, in order, each after its version.
    pub fn models(&self) -> impl Iterator<Item = (u64, &Publish)> {
        let first = self.dimension_named(MODEL_VERSION).map_or(1, |position| self.dimension[position].size());
        (first..).zip(self.publish.iter().filter(|publish| publish.kind == PublishKind::Model))
    }

    /// How many values `dimension` has once every model is published.
    pub fn final_size(&self, dimension: &Dimension) -> u64 {
        let added = if dimension.name == MODEL_VERSION { self.models().count() } else { 0 };
        dimension.size().saturating_add(added as u64)
    }
}

impl Phase {
    /// Check-ins per second, `after_s` into the phase.
    pub fn rate_at(&self, after_s: f64) -> f64 {
        self.rate + (self.end_rate.unwrap_or(self.rate) - self.rate) * after_s / self.duration_s
    }
}

impl Dimension {
    /// How many values it has at the start.
    pub fn size(&self) -> u64 {
        self.values.as_ref().map_or(self.cardinality.unwrap_or(0), |values| values.len() as u64)
    }
}

fn conditions(file: &File, phase: &Phase) -> Result<Conditions> {
    let warnings = overridden(&file.warnings, &phase.warnings).context("in its `warnings`")?;
    let network = overridden(&file.network, &phase.network).context("in its `network`")?;
    rules::check_warnings(&warnings)?;
    rules::check_network(&network)?;
    let pin = phase.pin.iter().map(|(name, value)| pinned(file, name, value)).collect::<Result<_>>()?;
    Ok(Conditions { warnings, network, pin })
}

fn overridden<T: Serialize + DeserializeOwned>(base: &T, overrides: &toml::Table) -> Result<T> {
    let mut table = toml::Table::try_from(base)?;
    table.extend(overrides.clone());
    Ok(table.try_into()?)
}

fn pinned(file: &File, name: &str, value: &Pin) -> Result<(usize, u64)> {
    let position = file.dimension_named(name)?;
    let dimension = &file.dimension[position];
    let index = match value {
        Pin::Index(index) => Some(*index).filter(|index| *index < file.final_size(dimension)),
        Pin::Name(name) => {
            dimension.values.iter().flatten().position(|value| value == name).map(|at| at as u64)
        }
    };
    Ok((position, index.with_context(|| format!("`pin` gives {name:?} a value that it does not have"))?))
}
