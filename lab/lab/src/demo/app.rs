//! The app on the demo's phones: a real classifier that reads made-up links, and records what `examples/schema.toml`
//! describes. What the classifier does not decide, such as a phone's region, is drawn from that schema's guesses.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use classifier::{Classifier, links};
use phone::{Action, Columns, Event, MemoryStorage, Phone, Value, Warning};
use protocol::{Day, Slot, Slots};
use query::{DrawnRow, Fleet, Schema};
use question::{Row, WARNINGS};
use rand::{Rng, RngExt, SeedableRng, rngs::SmallRng, seq::IndexedRandom};

use super::outbreak;

/// The two models that are compared. The example jobs expect these numbers, so `models/1` and `models/2` are published
/// under them.
pub const VERSIONS: [u32; 2] = [3, 4];

/// The phones live in the schema's first so many regions, or else their numbers would be spread too thin to release.
const REGIONS: u64 = 12;
/// One phone in so many lives in this region instead, which shows what happens to a cohort that is too small.
pub const SMALL_REGION: (&str, u32) = ("VA", 4999);

/// In one upload. It is also the bound of the job that the story charts, so that job's bound cuts nothing.
const MOST_LINKS: usize = 6;
/// On an ordinary day. It is far above life, or a fleet this small would have little to release.
const SCAM_SHARE: f64 = 0.65;
/// The share of scams that belong to one large campaign, on a few domains.
const CAMPAIGN_SHARE: f64 = 0.25;
const CAMPAIGN_DOMAINS: [(&str, u32); 3] =
    [("redelivery.example", 6), ("customs.test", 3), ("depot.invalid", 1)];
/// The chance that the user reports a scam which the classifier missed.
const REPORTS_UNWARNED: f64 = 0.3;

pub struct App {
    guesses: query::Crowd,
    models: BTreeMap<u32, Classifier>,
    outbreak: Slots,
}

/// What some phones really saw, which no server ever learns.
#[derive(Default)]
pub struct Truth {
    pub phones: u64,
    /// Phones that showed any warning.
    pub warned: u64,
    /// By region and model.
    warnings: BTreeMap<(String, u32), u64>,
}

impl App {
    /// `models` has a classifier for each of [`VERSIONS`].
    pub fn new(models: BTreeMap<u32, Classifier>, outbreak: Slots) -> Result<Self> {
        let schema: Schema = Schema::EXAMPLE.parse()?;
        Ok(Self {
            guesses: query::Crowd::with_commonest(REGIONS, &schema, &Fleet::default()),
            models,
            outbreak,
        })
    }

    /// Has the phone with this `number`, which runs this `version`, record what it has seen since its last upload, for one in the hour of `now`.
    pub fn live_a_day(
        &self,
        phone: &mut Phone<MemoryStorage>,
        number: u32,
        version: u32,
        now: u64,
    ) -> Result<Truth> {
        // A phone is described the same way every day, and its links are new.
        let described = self.guesses.description(&mut SmallRng::seed_from_u64(number.into()));
        let dice = &mut rand::rng();
        let mut description = pick(&described, &["region", "language", "platform", "app_version"]);
        if number.is_multiple_of(SMALL_REGION.1) {
            description = description.name("region", SMALL_REGION.0);
        }
        phone.describe(description.integer("model_version", version.into()))?;
        phone.name_domains(true)?;

        let region =
            phone.description().get("region").context("the example schema has no region")?.to_string();
        let is_hit = region == outbreak::REGION && self.outbreak.contains(Slot::at(now));
        let times = if is_hit { vec![now; outbreak::LINKS] } else { times_of_links(Slot::at(now), dice) };
        let events = times.into_iter().flat_map(|time| self.meet_a_link(version, time, is_hit, dice));
        let events: Vec<_> = events.collect();
        let warnings = events.iter().filter(|event| event.table == WARNINGS).count() as u64;
        phone.record_events(events)?;

        let counted = BTreeMap::from([((region, version), warnings)]);
        Ok(Truth { phones: 1, warned: (warnings > 0).into(), warnings: counted })
    }

    /// The events that follow from one link.
    fn meet_a_link(&self, version: u32, time: u64, of_outbreak: bool, dice: &mut impl Rng) -> Vec<Event> {
        let mut link = links::random(dice, scam_share(Slot::at(time).day()));
        if of_outbreak || link.is_scam && dice.random_bool(CAMPAIGN_SHARE) {
            link.is_scam = true;
            let (domain, _) =
                CAMPAIGN_DOMAINS.choose_weighted(dice, |(_, weight)| *weight).expect("the weights are sound");
            link.url = format!("https://postowl.{domain}/track/fee/{}", dice.random_range(10_000..100_000));
        }
        let drawn = self.guesses.events(&DrawnRow::default(), WARNINGS, dice);
        let message = pick(&drawn[0], &["link_category", "sender"]);
        let report = |warned| Event::new("scam_reports", message.clone().name("warned", warned));

        let mut events = vec![Event::new("links_scanned", Columns::default())];
        if let Some(verdict) = self.models[&version].warns(&link.url) {
            let likely = if link.is_scam { Action::Blocked } else { Action::Trusted };
            let action =
                *[likely, likely, likely, Action::Reported, Action::None].choose(dice).unwrap_or(&likely);
            let confidence = ((1000.0 * verdict.score) as i64).clamp(500, 999);
            let columns =
                message.clone().integer("confidence", confidence).integer("score", confidence / 100);
            events.push(Warning { columns: columns.domain("link_domain", &link.url), action }.into());
            events.extend((action == Action::Reported).then(|| report("yes")));
        } else if link.is_scam && dice.random_bool(REPORTS_UNWARNED) {
            events.push(report("no"));
        }
        events.into_iter().map(|event| event.at(time)).collect()
    }
}

impl Truth {
    /// What the charted job would release if it added no noise.
    pub fn warnings(&self, region: &str, version: u32) -> u64 {
        self.warnings.get(&(region.into(), version)).copied().unwrap_or_default()
    }

    pub fn add(&mut self, other: Self) {
        self.phones += other.phones;
        self.warned += other.warned;
        other
            .warnings
            .into_iter()
            .for_each(|(cohort, count)| *self.warnings.entry(cohort).or_default() += count);
    }
}

/// When a phone that uploads in `slot` saw the links that it has not reported yet, oldest first. Estimates for each hour
/// rest on the SDK's schedule, so the phone uploaded at a random moment of the day before, and sees four links a day.
fn times_of_links(slot: Slot, dice: &mut impl Rng) -> Vec<u64> {
    const DAY: u64 = 24 * 3600;
    let (midnight, upload) = (slot.day().slots().start.time(), slot.time() + dice.random_range(0..3600));
    // The mean time since the last upload is from half a day to a day and a half.
    let share = (upload - midnight + DAY / 2) as f64 / (DAY + DAY / 2) as f64;
    let count = (0..MOST_LINKS).filter(|_| dice.random_bool(share)).count();
    let waiting = std::iter::repeat_with(|| {
        let (time, last_upload) =
            (dice.random_range(midnight - DAY..=upload), dice.random_range(midnight - DAY..midnight));
        (time > last_upload).then_some(time)
    });
    let mut times: Vec<_> = waiting.flatten().take(count).collect();
    times.sort();
    times
}

/// Scams come in waves, which gives the charts something to show.
fn scam_share(day: Day) -> f64 {
    const WEEK: [f64; 7] = [1.0, 0.85, 0.9, 1.5, 1.2, 0.95, 0.8];
    SCAM_SHARE * WEEK[day.0 as usize % WEEK.len()]
}

fn pick(row: &DrawnRow<'_>, columns: &[&str]) -> Columns {
    columns.iter().filter_map(|name| Some((name, Value::clone(row.get(name)?)))).collect()
}

#[cfg(test)]
mod tests {
    use query::Total;
    use question::Formula;

    use super::*;
    use crate::demo::days::phones_in;

    #[test]
    fn a_day_of_the_demos_uploads_estimates_the_same_fleet_at_every_age() {
        const PHONES: u32 = 240_000;
        let (day, mut dice, mut counts) = (Day(20_000).slots(), SmallRng::seed_from_u64(1), [0.0; 49]);
        for slot in day.iter() {
            for _ in phones_in(Slots::starting(slot, 1), PHONES) {
                times_of_links(slot, &mut dice)
                    .iter()
                    .for_each(|time| counts[(slot.0 - Slot::at(*time).0) as usize] += 1.0);
            }
        }
        let truth = f64::from(PHONES) * 4.0 / 24.0;
        for (age, value) in (0..40).zip(counts) {
            let formula = Formula::Hourly { column: 0, hours_ago: vec![age], dimension: None };
            let found =
                query::estimate(&formula, &[Total { value, variance: 0.0, cap: 1.0 }], day, &[]).unwrap();
            assert!(found.low <= truth && truth <= found.high, "{age} hours ago: {found:?} is not {truth}");
        }
    }
}
