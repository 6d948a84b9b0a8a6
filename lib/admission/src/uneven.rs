//! The hours in which far more or fewer phones uploaded than usual.
//!
//! Each phone uploads at a random moment of each day, so every hour has about the same number of uploads. An outage
//! breaks that. Its own hours get none, and their phones land in the hour before it, where witnessed time stood still,
//! or in the hour after it. The totals of those hours then follow the outage, and not what the fleet saw.

use std::{cell::RefCell, collections::BTreeMap};

use phone::HOURS_AGO;
use protocol::{Catalog, Hash, Job, Slot, Slots};
use question::{CHECK_INS, Formula, Notes, Question};

use crate::{
    full_days::{FullDays, Spread, Turnout, are_even_around_the_clock},
    missed::charged_at,
};

/// An hour is even if its uploads are within this share of the usual number, apart from chance.
pub const EVEN_WITHIN: f64 = 0.05;
/// Chance may add this many standard deviations.
const BY_CHANCE: f64 = 3.0;
/// The usual number is the median of this many earlier hours, of those that had any uploads.
const HOURS_COMPARED: usize = 72;
/// A release has its usual uploads if it is within this share of what the same hours had on the days before it.
pub(crate) const USUAL_WITHIN: f64 = 0.01;
const DAYS_COMPARED: u32 = 3;

/// Works out [`hours_uneven`] for many releases. What they have in common is worked out once.
pub struct Evenness<'a> {
    catalog: &'a Catalog,
    full_days: RefCell<BTreeMap<Slot, FullDays>>,
}

/// How many of the hours that the release of `job` over `slots` rests on were uneven. It is 0 until the release is
/// charged, and then never changes.
///
/// A release rests on its own hours. One that counts events also rests on the day before, because an upload holds what
/// its phone has seen since its upload of that day. An estimate for each hour rests only on those hours of the day before
/// in which its events happened.
///
/// Unless the job asks when events happened, its hours need not be like each other. So none of them counts if they were
/// like the same hours of earlier days. The same goes for the day before.
///
/// Hours that lack part of the fleet are uneven for as long as that lasts, even once they are like the days before them.
pub fn hours_uneven(catalog: &Catalog, job: &Hash, slots: Slots) -> u32 {
    Evenness::of(catalog).hours_uneven(job, slots)
}

/// Whether the counts of the release of `job` over `slots` may follow the time of day at which phones upload. It is false
/// until the release is charged, and then never changes.
///
/// An outage that comes every day has the same log as a daily rhythm, so [`hours_uneven`] can take it for usual. Either
/// moves the counts of part of a day. So this is true unless the release's hours and a whole day were even.
pub fn follows_time_of_day(catalog: &Catalog, job: &Hash, slots: Slots) -> bool {
    charged_at(catalog, job, slots)
        .is_some_and(|size| may_have_a_rhythm(slots, |last| catalog.uploads_until(last, size)))
}

/// This goes by the last day before `slots` that had any uploads. `until` is as for [`count_uneven`].
fn may_have_a_rhythm<I: Iterator<Item = (Slot, u64)>>(slots: Slots, until: impl Fn(Slot) -> I) -> bool {
    let uploads = |slot| until(slot).next().filter(|it| it.0 == slot).map_or(0, |it| it.1);
    let latest = slots.start.day().slots().start.0.checked_sub(1).and_then(|last| until(Slot(last)).next());
    !slots.len().is_multiple_of(24)
        && !latest.is_some_and(|it| are_even_around_the_clock(it.0.day(), slots, uploads))
}

/// Whether the release of `job` over `slots` is of whole days, and may lack phones that waited over midnight. It is false
/// until the release is charged, and then never changes.
///
/// Such a phone uses the next day's upload, and so skips a day. If that has happened on every day, none shows the whole fleet.
pub fn may_skip_days(catalog: &Catalog, job: &Hash, slots: Slots) -> bool {
    charged_at(catalog, job, slots)
        .is_some_and(|size| end_short(slots, catalog.uploads_until(slots.end, size)))
}

/// Phones fall due evenly, so the uploads that a day's last hours lack are those that are still waiting at midnight.
/// `uploads` are those of the slots up to the end of `slots` that had any, latest first.
fn end_short(slots: Slots, uploads: impl Iterator<Item = (Slot, u64)>) -> bool {
    let mut hours = [0.0; 24];
    for (slot, count) in uploads.take_while(|it| it.0 >= slots.start).filter(|it| slots.contains(it.0)) {
        hours[slot.0 as usize % 24] += count as f64;
    }
    let (all, mut waiting): (f64, _) = (hours.iter().sum(), 0.0);
    // Chance moves a part of the day by at most half as much as it would move a number of the whole day's size.
    let allowed = EVEN_WITHIN * all + by_chance(all as u64) / 2.0;
    slots.len().is_multiple_of(24)
        && hours.iter().rev().any(|count| {
            waiting += all / 24.0 - count;
            waiting > allowed
        })
}

impl<'a> Evenness<'a> {
    /// For the releases in `catalog`.
    pub fn of(catalog: &'a Catalog) -> Self {
        Self { catalog, full_days: RefCell::default() }
    }

    /// See [`hours_uneven`].
    pub fn hours_uneven(&self, job: &Hash, slots: Slots) -> u32 {
        let catalog = self.catalog;
        let Some((logged, size)) = catalog.jobs().get(job).zip(charged_at(catalog, job, slots)) else {
            return 0;
        };
        let mut full_days = self.full_days.borrow_mut();
        // Uploads alone cannot tell an outage that lasts from a fleet that has shrunk for good, so only a job can say that.
        let since = Notes::of(&logged.job).fleet_since.unwrap_or(Slot(0));
        let uploads = |slot, size| {
            catalog.uploads_until(slot, size).next().filter(|it| it.0 == slot).map_or(0, |it| it.1)
        };
        let full_days =
            full_days.entry(since).or_insert_with(|| FullDays::of(catalog.first_closes(since), uploads));
        let beside_the_fleet =
            |slots, spread| full_days.compare(slots, spread, size, |slot| uploads(slot, size));
        count_uneven(&logged.job, slots, |last| catalog.uploads_until(last, size), beside_the_fleet)
    }
}

/// `until` gives the uploads of the slots up to its argument that had any, latest first. `beside_the_fleet` says whether
/// some slots had far fewer uploads than the whole fleet's, or far more.
fn count_uneven<I: Iterator<Item = (Slot, u64)>>(
    job: &Job,
    slots: Slots,
    until: impl Fn(Slot) -> I,
    beside_the_fleet: impl Fn(Slots, Spread) -> Turnout,
) -> u32 {
    let Ok(question) = job.question.parse::<Question>() else { return 0 };
    let columns = question.columns(job);
    let asks_when = columns.contains(HOURS_AGO);
    let turnout = |slot: &Slot, spread| beside_the_fleet(Slots::starting(*slot, 1), spread);
    // An estimate for each hour takes that hour's phones for a 24th of the fleet, which the median hour need not have.
    let is_uneven = |slot: &Slot| {
        !is_even(*slot, until(*slot))
            || turnout(slot, Spread::Usual) == Turnout::Short
            || (asks_when && turnout(slot, Spread::Even) != Turnout::Usual)
    };
    let were_usual = |slots: Slots| {
        is_usual(slots, until(slots.end)) && beside_the_fleet(slots, Spread::Usual) == Turnout::Usual
    };
    // An outage can make a quiet hour or a busy one like the median one.
    let has_moved = |slot: &Slot| turnout(slot, Spread::Usual) == Turnout::Moved;
    let own = match asks_when {
        true => slots.iter().filter(is_uneven).count(),
        false if were_usual(slots) => 0,
        false => slots.iter().filter(|slot| is_uneven(slot) || has_moved(slot)).count(),
    };

    let midnight = slots.start.day().slots().start;
    let day_before = Slots { start: Slot(midnight.0.saturating_sub(24)), end: midnight };
    let ages = Notes::of(job).measures.into_iter().flat_map(|measure| match measure.formula {
        Formula::Hourly { hours_ago, .. } => hours_ago,
        _ => Vec::new(),
    });
    let counts_events = question.from != CHECK_INS || columns.iter().any(|column| column.ends_with("_seen"));
    let earlier = match ages.max() {
        Some(oldest) => {
            day_before.iter().filter(|slot| slots.start.0 - slot.0 <= oldest).filter(is_uneven).count()
        }
        None if counts_events && !were_usual(day_before) => {
            // The time before a deployment's first uploads was no outage.
            let had_begun = |slot: &Slot| until(*slot).any(|(earlier, _)| earlier < *slot);
            day_before.iter().filter(had_begun).filter(is_uneven).count()
        }
        None => 0,
    };
    (own + earlier) as u32
}

/// `uploads` are those of the slots up to `slot` that had any, latest first. An hour with none is uneven, and so is the
/// first with any, since there is nothing to compare it with.
fn is_even(slot: Slot, mut uploads: impl Iterator<Item = (Slot, u64)>) -> bool {
    let Some((_, own)) = uploads.next().filter(|(latest, _)| *latest == slot) else { return false };
    let earlier = uploads.take(HOURS_COMPARED).map(|(_, count)| count).collect();
    beyond_median(own, earlier, EVEN_WITHIN) == 0.0
}

/// Whether `slots` had the `uploads` that the same hours had on the days before them. They are compared hour by hour: each
/// phone uploads once a day however late, so an outage can leave a day's number as it was, and still move its events.
fn is_usual(slots: Slots, uploads: impl Iterator<Item = (Slot, u64)>) -> bool {
    let first = slots.start.0.saturating_sub(24 * DAYS_COMPARED);
    let uploads: BTreeMap<_, _> = uploads.take_while(|(slot, _)| slot.0 >= first).collect();
    let at = |slot: u32| uploads.get(&Slot(slot)).copied().unwrap_or(0);
    let earlier = |days: u32, hour: u32| (slots.start.0 + hour % 24).checked_sub(24 * days).map_or(0, at);
    let days: Vec<_> = (1..=DAYS_COMPARED)
        .filter(|days| (0..slots.len().min(24)).any(|hour| earlier(*days, hour) > 0))
        .collect();
    let (mut all, mut moved) = (0.0, 0.0);
    for hour in 0..slots.len() {
        let own = at(slots.start.0 + hour);
        all += own as f64;
        moved += beyond_median(own, days.iter().map(|days| earlier(*days, hour)).collect(), 0.0);
    }
    all > 0.0 && moved <= USUAL_WITHIN * all
}

/// How much further `own` is from the median of `others` than chance and this `share` of it allow. Infinite if there are none.
fn beyond_median(own: u64, mut others: Vec<u64>, share: f64) -> f64 {
    others.sort_unstable();
    // An even number of them has two in the middle, and it must be near both.
    let middle = &others[others.len().saturating_sub(1) / 2..(others.len() / 2 + 1).min(others.len())];
    let beyond =
        |usual: &u64| (own.abs_diff(*usual) as f64 - share * *usual as f64 - by_chance(*usual)).max(0.0);
    middle.iter().map(beyond).reduce(f64::max).unwrap_or(f64::INFINITY)
}

/// How far chance may move a number of uploads from this `usual` one.
pub(crate) fn by_chance(usual: u64) -> f64 {
    BY_CHANCE * (usual as f64).sqrt()
}

#[cfg(test)]
mod tests {
    use protocol::Day;

    use super::*;

    fn job(question: Question) -> Job {
        Job {
            name: "a".into(),
            question: question.text(),
            notes: String::new(),
            slots: Slots::starting(Slot(0), 24 * DAYS),
            releases: Vec::new(),
            budget: None,
            k: 50,
            max_cohorts: 1,
            counters: Vec::new(),
            dimensions: Vec::new(),
        }
    }

    /// The mark of each release of `job`, if these are the uploads of each hour. Each hour is one entry of the log.
    fn marker(job: Job, uploads: &[u64]) -> impl Fn(Slots) -> u32 {
        let of = |slot: Slot| uploads.get(slot.0 as usize).copied().unwrap_or(0);
        let closed = (0..uploads.len() as u32).map(|at| (Slot(at), u64::from(at))).filter(|it| of(it.0) > 0);
        let full_days = FullDays::of(closed, |slot, _| of(slot));
        move |slots| {
            let until =
                |last: Slot| (0..=last.0).rev().map(move |at| (Slot(at), of(Slot(at)))).filter(|it| it.1 > 0);
            count_uneven(&job, slots, until, |own, spread| {
                full_days.compare(own, spread, slots.end.0.into(), of)
            })
        }
    }

    /// The hours that are uneven, if these are the uploads of each.
    fn uneven(uploads: &[u64]) -> Vec<u32> {
        let asks_when = Question::of(CHECK_INS).selecting("age", question::Expr::Column(HOURS_AGO.into()));
        let mark = marker(job(asks_when), uploads);
        (0..uploads.len() as u32).filter(|at| mark(Slots::starting(Slot(*at), 1)) > 0).collect()
    }

    #[test]
    fn the_hours_of_an_outage_are_uneven_and_so_is_the_one_that_takes_their_phones() {
        const USUAL: u64 = 1_666_667;
        let day = |hours: &[u64]| [&[USUAL; 24], hours, &[USUAL; 3]].concat();
        assert_eq!(uneven(&day(&[USUAL + 50_000, USUAL - 50_000])), [0]);
        assert_eq!(uneven(&day(&[3 * USUAL, 0, 0])), [0, 24, 25, 26]);
        assert_eq!(uneven(&day(&[0, 0, 3 * USUAL])), [0, 24, 25, 26]);
        // Five minutes at the end of an hour.
        assert_eq!(uneven(&day(&[USUAL * 11 / 12, USUAL * 13 / 12])), [0, 24, 25]);
        // A trickle that lasts does not become the usual number.
        assert_eq!(uneven(&[[USUAL; 72].as_slice(), &[100; 36]].concat()).len(), 1 + 36);
    }

    #[test]
    fn a_day_has_its_usual_uploads_unless_an_outage_moves_some() {
        let is_usual_with = |moved_to: usize| {
            // This fleet is busier by day than by night.
            let mut uploads: Vec<u64> = (0..120).map(|hour| 1_000_000 * (1 + hour % 24 / 12)).collect();
            let moved = std::mem::take(&mut uploads[94]);
            uploads[moved_to] += moved;
            is_usual(Slots::starting(Slot(72), 24), (0..120).rev().map(|at| (Slot(at), uploads[at as usize])))
        };
        assert!(is_usual_with(94) && !is_usual_with(95) && !is_usual_with(96));
    }

    const DAYS: u32 = 10;

    /// Each hour's uploads and the events in them, if every phone sees one event an hour and keeps the SDK's schedule: it
    /// uploads at its moment of each day, or else as soon as the `outage` ends.
    fn fleet(outage: std::ops::Range<u32>) -> Vec<(u64, u64)> {
        fleet_with(&[outage])
    }

    fn fleet_with(outages: &[std::ops::Range<u32>]) -> Vec<(u64, u64)> {
        const EACH: u64 = 70_000;
        let mut hours = vec![(0, 0); 24 * DAYS as usize];
        for (on_even_days, on_odd_days) in (0..24).flat_map(|even| (0..24).map(move |odd| (even, odd))) {
            let (mut last, mut day) = (0, 0);
            while day < DAYS {
                let due = 24 * day + if day % 2 == 0 { on_even_days } else { on_odd_days };
                let now = outages.iter().find(|it| it.contains(&due)).map_or(due, |it| it.end);
                let (uploads, events) = &mut hours[now as usize];
                (*uploads, *events) = (*uploads + EACH, *events + EACH * u64::from(now - last));
                (last, day) = (now, now / 24 + 1);
            }
        }
        hours
    }

    #[test]
    fn a_count_that_an_outage_moves_is_marked_also_on_the_day_after() {
        let marks = |table, hours: &[(u64, u64)], slots| {
            marker(job(Question::of(table)), &hours.iter().map(|it| it.0).collect::<Vec<_>>())(slots)
        };
        let events =
            |hours: &[(u64, u64)], slots: Slots| slots.iter().map(|it| hours[it.0 as usize].1).sum::<u64>();
        let steady = fleet(0..0);
        // A whole day, a night, most of a day, and three days.
        for outage in [120..144, 140..146, 122..142, 100..172] {
            let hours = fleet(outage.clone());
            for length in [1, 6, 24] {
                for slots in
                    (96..24 * DAYS).step_by(length as usize).map(|at| Slots::starting(Slot(at), length))
                {
                    let (found, usual) = (events(&hours, slots), events(&steady, slots));
                    assert!(
                        found.abs_diff(usual) <= usual / 20 || marks("warnings", &hours, slots) > 0,
                        "after an outage of {outage:?}, {slots:?} has {found} events for the usual {usual}, and no mark"
                    );
                    assert_eq!(marks("warnings", &steady, slots), 0);
                }
            }
            assert_eq!(marks("warnings", &hours, Slots::starting(Slot(24 * (DAYS - 1)), 24)), 0);
        }
        // The number of phones that check in does not rest on the day before.
        let (hours, noon) = (fleet(122..142), Slots::starting(Slot(156), 1));
        assert_eq!([marks("warnings", &hours, noon), marks(CHECK_INS, &hours, noon)], [21, 0]);
    }

    /// Each phone still uploads on each day, so the days' totals are as usual.
    #[test]
    fn a_count_of_events_is_marked_after_a_long_outage_although_that_came_on_three_days_running() {
        let steady = fleet(0..0);
        for days in [1..4, 3..6, 3..9] {
            let hours = fleet_with(&days.clone().map(|day| 24 * day..24 * day + 12).collect::<Vec<_>>());
            let uploads: Vec<_> = hours.iter().map(|it| it.0).collect();
            let mark = marker(job(Question::of("warnings")), &uploads);
            for length in [24, 6, 1] {
                let is_wrong = |slots: &Slots| {
                    let [found, usual] =
                        [&hours, &steady].map(|it| slots.iter().map(|at| it[at.0 as usize].1).sum::<u64>());
                    found.abs_diff(usual) > usual / 20 && mark(*slots) == 0
                };
                let mut all =
                    (0..24 * DAYS).step_by(length as usize).map(|at| Slots::starting(Slot(at), length));
                assert_eq!(all.find(is_wrong), None, "outages on days {days:?}");
            }
        }
    }

    /// The phones that wait over midnight bring a further day's events, so a small pile moves many.
    #[test]
    fn a_pile_that_comes_every_day_stays_marked_in_a_release_of_several_hours() {
        let mut uploads = vec![1_000_000; 24 * 30];
        for day in 10..30 {
            (uploads[24 * day - 1], uploads[24 * day]) = (750_000, 1_250_000);
        }
        let mark = marker(job(Question::of("warnings")), &uploads);
        assert_eq!((10..30).find(|day| mark(Slots::starting(Slot(24 * day), 6)) == 0), None);
    }

    #[test]
    fn an_outage_of_part_of_the_fleet_stays_marked_while_it_lasts() {
        const USUAL: u64 = 1_666_667;
        for left in [USUAL / 2, USUAL * 94 / 100, 100] {
            for (start, length) in [(72, 72), (250, 24 * 400)] {
                let uploads = [vec![USUAL; start], vec![left; length], vec![USUAL; 96]].concat();
                let (start, end, marked) = (start as u32, (start + length) as u32, uneven(&uploads));
                let unmarked = (start..end).find(|hour| marked.binary_search(hour).is_err());
                assert_eq!(unmarked, None, "only {left} phones get through, from hour {start} to {end}");
                assert!(marked.last() <= Some(&(end + 36)), "the marks end after the outage");
            }
        }
    }

    #[test]
    fn an_outage_that_begins_in_a_deployments_first_days_stays_marked() {
        const USUAL: u64 = 1_000_000;
        // The phones whose moment has passed upload as soon as the deployment is there.
        for launch in [0, 12, 20] {
            let first_day = [vec![0; launch], vec![USUAL * (1 + launch as u64)], vec![USUAL; 23 - launch]];
            let healthy = [first_day.concat(), vec![USUAL; 24 * 9]].concat();
            assert_eq!(uneven(&healthy).iter().find(|hour| **hour >= 30), None, "a launch at {launch}");
            for (start, left) in [(24, USUAL / 2), (24, USUAL * 94 / 100), (37, USUAL / 2), (48, USUAL / 2)] {
                let marked = uneven(&[&healthy[..start], &vec![left; 240 - start]].concat());
                let unmarked = (start as u32..240).find(|hour| !marked.contains(hour));
                assert_eq!(unmarked, None, "a launch at {launch}, and {left} phones from hour {start}");
            }
        }
        // Even what is left of a busy hour may be more than a 24th of the fleet.
        let uploads = busier_by_day(|day| if day < 1 { 1.0 } else { 0.9 });
        let mark = marker(job(Question::of(CHECK_INS)), &uploads);
        assert_eq!((48..24 * 60).find(|hour| mark(Slots::starting(Slot(*hour), 1)) == 0), None);
    }

    #[test]
    fn an_outage_that_begins_while_the_fleet_grows_fast_stays_marked() {
        for (growth, left) in [(1.1_f64, 0.8), (1.1, 0.91), (1.03, 0.94), (2.0, 0.5)] {
            let size = |day: u32| if day <= 10 { growth.powi(day as i32 - 10) } else { left };
            let mut marked = marked_days(&busier_by_day(size));
            marked.retain(|day| *day > 10);
            assert_eq!(marked, (11..60).collect::<Vec<_>>(), "{growth} times a day, and then {left}");
            let marked = uneven(&(0..24 * 20).map(|hour| (1e6 * size(hour / 24)) as u64).collect::<Vec<_>>());
            assert_eq!((24 * 11..24 * 20).find(|hour| !marked.contains(hour)), None, "{growth}, {left}");
        }
        let grown = marked_days(&busier_by_day(|day| 1.1_f64.powi(day.min(10) as i32)));
        assert!(grown.last() < Some(&14), "growth alone is no outage: {grown:?}");
    }

    #[test]
    fn phones_that_all_came_in_one_hour_are_missed_when_they_are_shut_out() {
        const USUAL: u64 = 1_000_000;
        let first_unmarked = |before: &[u64], left: u64| {
            let (start, marked) = (before.len() as u32, uneven(&[before, &[left; 24 * 10]].concat()));
            (start..start + 24 * 10).find(|hour| !marked.contains(hour))
        };
        let piled = |hour: usize| [vec![0; hour], vec![24 * USUAL], vec![0; 23 - hour]].concat();
        // A launch in the day's last hour, or one that an outage follows at once.
        assert_eq!([23, 12].map(|hour| first_unmarked(&piled(hour), USUAL / 2)), [None; 2]);
        // The fleet has doubled when an outage ends, and the new phones are then shut out.
        assert_eq!(first_unmarked(&[vec![USUAL / 2; 24 * 9], piled(23)].concat(), USUAL / 2), None);
    }

    #[test]
    fn a_lasting_outage_is_marked_also_in_hours_that_had_few_uploads_on_the_full_days() {
        const USUAL: u64 = 1_000_000;
        let unmarked = |before: &[u64], left: u64| {
            let (start, uploads) = (before.len() as u32, [before, &[left; 24 * 10]].concat());
            let (asks_when, plain) = (uneven(&uploads), marker(job(Question::of(CHECK_INS)), &uploads));
            let is_marked =
                |hour: &u32| asks_when.contains(hour) && plain(Slots::starting(Slot(*hour), 1)) > 0;
            (start..start + 24 * 10).filter(|hour| !is_marked(hour)).collect::<Vec<_>>()
        };
        // A launch at noon. The third day loses so few uploads to the outage's first hours that it is still full.
        let launched = [vec![0; 12], vec![13 * USUAL], vec![USUAL; 59]].concat();
        for (start, left) in [(70, USUAL / 2), (66, USUAL * 85 / 100), (55, USUAL * 94 / 100)] {
            assert_eq!(unmarked(&launched[..start], left), [0; 0], "{left} phones from hour {start}");
        }
        // On four days, most phones of the first six hours get through only in the seventh.
        let bad_night = [vec![USUAL / 4; 6], vec![USUAL * 11 / 2], vec![USUAL; 17]].concat();
        let before = [vec![USUAL; 24 * 9], bad_night.repeat(4), vec![USUAL; 24 * 3]].concat();
        assert_eq!(unmarked(&before, USUAL / 2), [0; 0]);
    }

    #[test]
    fn a_pile_is_marked_although_it_makes_a_quiet_hour_like_the_median_one() {
        // This fleet has a quiet night and a busy evening.
        let steady: Vec<u64> =
            (0..24 * 12).map(|hour| [800_000, 1_000_000, 1_200_000][hour % 24 / 8]).collect();
        let mut uploads = steady.clone();
        // An outage takes the last quarter of an hour.
        (uploads[242], uploads[243]) = (600_000, 1_000_000);
        for table in [CHECK_INS, "warnings"] {
            let marked = |uploads: &[u64]| {
                let mark = marker(job(Question::of(table)), uploads);
                (24 * 5..24 * 11).filter(|hour| mark(Slots::starting(Slot(*hour), 1)) > 0).collect::<Vec<_>>()
            };
            assert_eq!((marked(&steady), marked(&uploads)), (vec![], vec![242, 243]), "{table}");
        }
    }

    #[test]
    fn a_pile_in_a_quiet_hour_is_marked_before_the_hours_shares_are_known() {
        let steady: Vec<u64> =
            (0..24 * 6).map(|hour| [800_000, 1_000_000, 1_200_000][hour % 24 / 8]).collect();
        for pile in (1..5).map(|day| 24 * day + 3) {
            // An outage takes so much of an hour that the next is like the median one.
            let mut earlier = steady[pile.max(72) - 72..pile].to_vec();
            earlier.sort_unstable();
            let (mut uploads, moved) = (steady.clone(), earlier[earlier.len() / 2] - steady[pile]);
            (uploads[pile - 1], uploads[pile]) = (steady[pile - 1] - moved, steady[pile] + moved);
            let mark = marker(job(Question::of(CHECK_INS)), &uploads);
            assert_eq!(mark(Slots::starting(Slot(pile as u32), 1)), 1, "hour {pile}");
        }
    }

    #[test]
    fn a_pile_is_marked_although_that_hour_had_one_before_the_hours_shares_were_known() {
        let steady: Vec<u64> =
            (0..24 * 6).map(|hour| [800_000, 1_000_000, 1_200_000][hour % 24 / 8]).collect();
        for days in [[1, 2], [0, 2], [1, 3], [0, 4]] {
            let (mut uploads, piles) = (steady.clone(), days.iter().map(|day| 24 * day + 3));
            for pile in piles.clone() {
                (uploads[pile - 1], uploads[pile]) = (600_000, 1_000_000);
            }
            let mark = marker(job(Question::of(CHECK_INS)), &uploads);
            for pile in piles.skip(1) {
                assert_eq!(
                    mark(Slots::starting(Slot(pile as u32), 1)),
                    1,
                    "hour {pile}, piles on days {days:?}"
                );
            }
        }
    }

    /// Each pile is 25% too high. The third is like the median of the three days before it.
    #[test]
    fn a_pile_is_marked_although_it_comes_on_three_days_running() {
        let mut unmarked = Vec::new();
        for days in [1..4, 2..5, 9..12, 9..14] {
            let mut uploads: Vec<u64> =
                (0..24 * 15).map(|hour| [800_000, 1_000_000, 1_200_000][hour % 24 / 8]).collect();
            for day in days.clone() {
                (uploads[24 * day + 2], uploads[24 * day + 3]) = (600_000, 1_000_000);
            }
            let mark = marker(job(Question::of(CHECK_INS)), &uploads);
            unmarked.extend(days.filter(|day| mark(Slots::starting(Slot(24 * *day as u32 + 3), 1)) == 0));
        }
        assert!(unmarked.is_empty(), "the piles of days {unmarked:?} have no mark");
    }

    #[test]
    fn a_busy_hour_that_loses_uploads_is_marked_before_the_hours_shares_are_known() {
        for days in [1..2, 2..3, 3..4, 1..4] {
            let mut uploads: Vec<u64> =
                (0..24 * 6).map(|hour| [800_000, 1_000_000, 1_200_000][hour % 24 / 8]).collect();
            // What is left of it is like the median hour, and a 24th of the fleet.
            for day in days.clone() {
                (uploads[24 * day + 20], uploads[24 * day + 21]) = (1_000_000, 1_400_000);
            }
            let mark = marker(job(Question::of(CHECK_INS)), &uploads);
            for day in days.clone() {
                assert_eq!(mark(Slots::starting(Slot(24 * day as u32 + 20), 1)), 1, "day {day} of {days:?}");
            }
        }
    }

    /// The first of the `days` with an hour that has no mark, if on each an outage moves a quarter of one hour into the next.
    fn first_unmarked_of_a_daily_outage(
        days: std::ops::Range<u32>,
        size: impl Fn(u32) -> f64,
    ) -> Option<u32> {
        let mut uploads = busier_by_day(size);
        for hour in days.clone().map(|day| 24 * day as usize + 2) {
            let moved = uploads[hour] / 4;
            (uploads[hour], uploads[hour + 1]) = (uploads[hour] - moved, uploads[hour + 1] + moved);
        }
        let mark = marker(job(Question::of(CHECK_INS)), &uploads);
        let is_marked = |day: u32, hour: u32| mark(Slots::starting(Slot(24 * day + hour), 1)) > 0;
        assert!(!is_marked(59, 10), "the other hours have no mark");
        assert!(days.end > 50 || !(is_marked(59, 2) || is_marked(59, 3)), "the marks end after the outages");
        days.into_iter().find(|day| !(is_marked(*day, 2) && is_marked(*day, 3)))
    }

    #[test]
    fn an_outage_that_comes_every_day_stays_marked_once_the_fleet_has_had_a_steady_week() {
        for change in [1.0_f64, 0.997, 1.004] {
            for days in [7..60, 20..60, 9..40] {
                let unmarked = first_unmarked_of_a_daily_outage(days.clone(), |day| change.powi(day as i32));
                assert_eq!(unmarked, None, "days {days:?}, of a fleet that changes {change} times a day");
            }
        }
    }

    #[test]
    fn an_outage_that_comes_every_day_from_a_deployments_first_week_stays_marked() {
        assert_eq!(first_unmarked_of_a_daily_outage(3..60, |_| 1.0), None, "the outage has become usual");
    }

    #[test]
    fn an_outage_that_comes_every_day_stays_marked_although_the_fleet_grows_or_its_weekends_differ() {
        let growing = first_unmarked_of_a_daily_outage(20..60, |day| 1.025_f64.powi(day.min(50) as i32));
        assert_eq!(growing, None);
        // This fleet's weekends begin later in the day.
        let mut uploads = busier_by_day(|_| 1.0);
        for day in 0..60 {
            if day % 7 >= 5 {
                uploads.swap(24 * day + 6, 24 * day + 12);
            }
            if day >= 20 {
                (uploads[24 * day + 2], uploads[24 * day + 3]) = (750_000, 1_250_000);
            }
        }
        let mark = marker(job(Question::of(CHECK_INS)), &uploads);
        assert_eq!((20..60).find(|day| mark(Slots::starting(Slot(24 * day + 3), 1)) == 0), None);
    }

    /// Its hours have only the caveat, which this fleet's hours have without the outage too.
    #[test]
    #[should_panic(expected = "the outage has become usual")]
    fn known_issue_h1q_an_outage_that_comes_every_day_from_a_deployments_second_day_stays_marked() {
        assert_eq!(first_unmarked_of_a_daily_outage(1..60, |_| 1.0), None, "the outage has become usual");
    }

    #[test]
    fn the_marks_end_with_an_outage_that_came_on_each_of_an_even_fleets_first_days() {
        for days in [3, 10] {
            let mut uploads = vec![1_000_000; 24 * 40];
            for day in 0..days {
                (uploads[24 * day + 2], uploads[24 * day + 3]) = (750_000, 1_250_000);
            }
            assert_eq!(uneven(&uploads).into_iter().find(|hour| *hour >= 24 * 20), None, "{days} days");
        }
    }

    /// By chance, the pilot's hours differ by a fifth.
    #[test]
    fn chance_in_a_small_pilot_does_not_mark_the_fleet_that_follows_it() {
        for mut uploads in [vec![1_000_000; 24 * 60], busier_by_day(|_| 1.0)] {
            for (hour, count) in uploads[..24 * 10].iter_mut().enumerate() {
                *count = *count / 50_000 + [0, 4, 2][hour % 3] - 2;
            }
            let mark = marker(job(Question::of(CHECK_INS)), &uploads);
            assert_eq!((24 * 20..24 * 60).find(|hour| mark(Slots::starting(Slot(*hour), 1)) > 0), None);
        }
    }

    fn has_the_caveat_of_whole_days(uploads: &[u64], slots: Slots) -> bool {
        end_short(slots, (0..uploads.len()).rev().map(|at| (Slot(at as u32), uploads[at])))
    }

    /// From the first day on, the phones that are due in a day's last hours get through only after midnight.
    #[test]
    fn whole_days_that_lack_the_phones_that_waited_over_midnight_are_marked_or_have_a_caveat() {
        const FLEET: f64 = 24e6;
        for (hours, share, until) in [(2, 1.0, 0), (5, 1.0, 0), (8, 1.0, 3), (6, 0.4, 7), (12, 0.2, 0)] {
            let (mut uploads, mut waiting) = (Vec::new(), 0.0);
            for _ in 0..30 {
                let due = (FLEET - waiting) / 24.0;
                for hour in 0..24 {
                    let held = if hour < until || hour >= 24 - hours { share * due } else { 0.0 };
                    let arrived = if hour == until { std::mem::take(&mut waiting) } else { 0.0 };
                    waiting += held;
                    uploads.push((due - held + arrived) as u64);
                }
            }
            let mark = marker(job(Question::of(CHECK_INS)), &uploads);
            for (start, days) in (0..20).flat_map(|day| [(24 * day, 1), (24 * day + 5, 1), (24 * day, 7)]) {
                let slots = Slots::starting(Slot(start), 24 * days);
                let counted = slots.iter().map(|it| uploads[it.0 as usize]).sum::<u64>() as f64;
                assert!(
                    counted > 0.94 * FLEET * f64::from(days)
                        || mark(slots) > 0
                        || has_the_caveat_of_whole_days(&uploads, slots),
                    "{slots:?} has {counted} uploads, if {share} of the last {hours} hours' phones wait"
                );
            }
        }
    }

    #[test]
    fn whole_days_have_no_caveat_if_every_phone_gets_through_by_midnight() {
        let after_a_bad_morning: Vec<_> = fleet(120..132).iter().map(|it| it.0).collect();
        for uploads in [vec![1_000_000; 24 * 10], busier_by_day(|_| 1.0), after_a_bad_morning] {
            assert!((0..10).all(|day| !has_the_caveat_of_whole_days(&uploads, Day(day).slots())));
        }
    }

    #[test]
    fn a_day_without_the_outage_does_not_take_the_caveat_from_the_next() {
        let mut uploads = vec![1_000_000; 24 * 30];
        for day in (0..30).filter(|day| day % 3 != 2) {
            (uploads[24 * day + 2], uploads[24 * day + 3]) = (750_000, 1_250_000);
        }
        assert!(has_the_caveat(&uploads, Slots::starting(Slot(24 * 27 + 3), 1)));
        assert!(!has_the_caveat(&uploads, Slots::starting(Slot(24 * 27 + 4), 1)));
    }

    /// Whether the release over `slots` says that it follows the time of day, if these are the uploads of each hour.
    fn has_the_caveat(uploads: &[u64], slots: Slots) -> bool {
        let until = |last: Slot| (0..=last.0).rev().map(|at| (Slot(at), uploads[at as usize]));
        may_have_a_rhythm(slots, |last| until(last).filter(|it| it.1 > 0))
    }

    #[test]
    fn an_outage_that_comes_every_day_is_marked_or_has_a_caveat_whenever_it_began() {
        let growing = |day: u32| 1.03_f64.powi(day as i32);
        let fleets = [busier_by_day(|_| 1.0), busier_by_day(growing), vec![1_000_000; 24 * 60]];
        for (number, healthy) in fleets.iter().enumerate() {
            // It takes a quarter of an hour at once, or a hundredth more on each day.
            for (first, step) in [(0, 25), (1, 25), (3, 25), (20, 25), (20, 1)] {
                let mut uploads = healthy.clone();
                for day in first..60 {
                    let moved = healthy[24 * day + 2] * (step * (1 + day - first) as u64).min(25) / 100;
                    uploads[24 * day + 2] -= moved;
                    uploads[24 * day + 3] += moved;
                }
                let mark = marker(job(Question::of(CHECK_INS)), &uploads);
                let is_wrong = |hour: &usize| {
                    let slots = Slots::starting(Slot(*hour as u32), 1);
                    uploads[*hour].abs_diff(healthy[*hour]) > healthy[*hour] * 6 / 100
                        && mark(slots) == 0
                        && !has_the_caveat(&uploads, slots)
                };
                assert_eq!((0..24 * 60).find(is_wrong), None, "fleet {number}, from day {first} by {step}%");
            }
        }
    }

    #[test]
    fn whole_days_do_not_follow_the_time_of_day_and_nor_do_the_hours_after_an_even_day() {
        let (noon, mut uploads) =
            (|day: u32| Slots::starting(Slot(24 * day + 12), 6), vec![1_000_000; 24 * 9]);
        (uploads[74], uploads[75]) = (750_000, 1_250_000);
        // A day with no uploads shows nothing, so the day before it still counts.
        uploads[96..120].fill(0);
        let days: Vec<_> = (0..9).filter(|day| has_the_caveat(&uploads, noon(*day))).collect();
        assert_eq!(days, [0, 4, 5]);
        assert!((0..9).all(|day| !has_the_caveat(&uploads, Day(day).slots())));
    }

    /// An estimate for each hour takes that hour's phones for a 24th of the fleet.
    #[test]
    fn an_hour_that_is_not_a_24th_of_the_fleet_gives_no_estimate_although_most_hours_are_like_it() {
        const EVEN: u64 = 1_000_000;
        let quiet_night = [[EVEN * 6 / 10; 8].as_slice(), &[EVEN * 12 / 10; 16]].concat();
        let busy_evening = [[EVEN / 2; 20].as_slice(), &[EVEN * 7 / 2; 4]].concat();
        // A fifth of the phones of 15 hours get through only in the next.
        let outage = [[EVEN * 8 / 10; 15].as_slice(), &[4 * EVEN], &[EVEN; 8]].concat();
        let mut unmarked = Vec::new();
        for (even_days, day) in [(0, &quiet_night), (0, &busy_evening), (3, &outage), (9, &quiet_night)] {
            let uploads = [vec![EVEN; 24 * even_days], day.repeat(20)].concat();
            let marked = uneven(&uploads);
            let is_wrong = |hour: &u32| uploads[*hour as usize] != EVEN && !marked.contains(hour);
            unmarked.push((24..uploads.len() as u32).filter(is_wrong).count());
        }
        assert_eq!(unmarked, [0; 4], "so many hours have a wrong estimate, and no mark");
    }

    /// While a fleet grows fast, each day's last hours have more than their share.
    #[test]
    fn the_hours_shares_during_a_launch_do_not_mark_the_days_after_it() {
        let uploads: Vec<_> = (0..24 * 40)
            .map(|hour| (1e4 * 1.3_f64.powf(f64::from(hour.min(24 * 12)) / 24.0)) as u64)
            .collect();
        let mark = marker(job(Question::of(CHECK_INS)), &uploads);
        assert_eq!((24 * 20..24 * 40).find(|hour| mark(Slots::starting(Slot(*hour), 1)) > 0), None);
    }

    #[test]
    fn a_long_release_is_not_taken_for_a_pile_because_the_deployment_is_young() {
        let uploads = busier_by_day(|_| 1.0);
        let mark = marker(job(Question::of(CHECK_INS)), &uploads);
        for (day, days) in [(1, 7), (2, 7), (3, 2)] {
            assert_eq!(mark(Slots::starting(Slot(24 * day), 24 * days)), 0, "{days} days from day {day}");
        }
    }

    #[test]
    fn time_that_stands_still_over_midnight_does_not_enlarge_the_fleet() {
        for (first, hours, trickle) in
            [(23, 2, 0), (20, 14, 0), (24, 50, 0), (47, 30, 0), (245, 40, 0), (260, 14, 900)]
        {
            let mut uploads = vec![1_000_000; 24 * 60];
            stand_still(&mut uploads, first, first + 1 + hours);
            // Time may pass through the hours between too quickly for more than a few uploads.
            uploads[first + 1..][..hours].fill(trickle);
            let last = uneven(&uploads).pop().unwrap() as usize;
            assert!(last <= first + hours + 48, "{hours} hours piled into hour {first} mark hour {last}");
        }
    }

    /// Witnessed time stays in the hour `first` until the hour `resumes`, which is on a later day. A phone uploads once in
    /// each witnessed day, so the first takes the rest of its day, and the other takes those that are overdue on its own.
    fn stand_still(uploads: &mut [u64], first: usize, resumes: usize) {
        for hour in first + 1..resumes {
            let moved = std::mem::take(&mut uploads[hour]);
            if let Some(to) = [first, resumes].into_iter().find(|to| to / 24 == hour / 24) {
                uploads[to] += moved;
            }
        }
    }

    /// Each hour's uploads in 60 days of a fleet that is busier by day, if `size` is its size on each day.
    fn busier_by_day(size: impl Fn(u32) -> f64) -> Vec<u64> {
        (0..24 * 60).map(|hour| (1e6 * f64::from(1 + hour % 24 / 12) * size(hour / 24)) as u64).collect()
    }

    /// The days after the first whose release of phones that check in is marked.
    fn marked_days(uploads: &[u64]) -> Vec<u32> {
        let mark = marker(job(Question::of(CHECK_INS)), uploads);
        (1..60).filter(|day| mark(Day(*day).slots()) > 0).collect()
    }

    /// Each hour's uploads in 60 days, if 6% more phones upload on the days that are `busy`.
    fn with_busy_days(busy: impl Fn(u32) -> bool) -> Vec<u64> {
        (0..24 * 60).map(|hour| if busy(hour / 24) { 1_060_000 } else { 1_000_000 }).collect()
    }

    /// The busy days' further phones see warnings every day, and are shut out on all others. Those then lack over 5%.
    #[test]
    fn phones_that_get_through_only_once_or_once_a_week_are_missed_on_the_other_days() {
        for every in [7, 60] {
            let is_busy = |day: u32| day % every == 6;
            let marked = marked_days(&with_busy_days(is_busy));
            assert_eq!(
                (7..60).find(|day| !is_busy(*day) && !marked.contains(day)),
                None,
                "every {every} days"
            );
        }
    }

    /// Here they are switched off, and see nothing. The log is the same as in the test above, so only one of the two can pass.
    #[test]
    #[should_panic(expected = "ordinary days are marked")]
    fn known_issue_h1j_the_days_between_a_fleets_ordinary_peaks_are_not_marked() {
        let marked = [7, 60].map(|every| marked_days(&with_busy_days(|day| day % every == 6)));
        assert!(marked.iter().all(|days| !days.contains(&52)), "ordinary days are marked");
    }

    #[test]
    fn a_daily_release_stays_marked_although_it_is_like_the_days_before() {
        let marked = marked_days(&busier_by_day(|day| if day < 10 { 1.0 } else { 0.9 }));
        assert_eq!(marked, (10..60).collect::<Vec<_>>());
    }

    #[test]
    fn a_fleet_may_shrink_slowly_and_piled_up_uploads_do_not_become_its_size() {
        assert_eq!(marked_days(&busier_by_day(|day| 0.997_f64.powi(day as i32))), [0; 0]);
        // Witnessed time stands still for a day, twice. Uploads pile up if it stops and resumes at midday.
        for (from, until) in [(23, 48), (12, 36)] {
            let mut uploads = busier_by_day(|_| 1.0);
            for day in [9, 11] {
                stand_still(&mut uploads, 24 * day + from, 24 * day + until);
            }
            assert!(marked_days(&uploads).last() < Some(&16));
        }
    }
}
