//! How many phones upload in each hour when none is shut out.
//!
//! Comparing an hour with the last few days is not enough: an outage of part of the fleet that lasts would become the
//! usual thing. So this remembers the last days on which the whole fleet uploaded, however long ago they were. A day with
//! far fewer uploads is never one of them. The fleet may still grow at any pace, and shrink slowly.
//!
//! A phone uploads once in a day of witnessed time, however long that day lasts, so one day is enough to show that the
//! fleet is at least so large. The whole fleet is therefore the largest of those days. Their medians say only how it is
//! spread over the hours.
//!
//! An outage that comes every day would become the usual spread. So once three full days running have been alike, their shares
//! are kept too, as the steady ones. Only days that are spread like them, or evenly, can change them.

use std::collections::VecDeque;

use protocol::{Day, Slot, Slots};

use crate::uneven::{EVEN_WITHIN, USUAL_WITHIN, by_chance};

/// So many full days are remembered.
const DAYS_KEPT: usize = 7;
/// Fewer days say nothing about each hour's share, since an outage can pile uploads into one of them.
const LEAST_DAYS: usize = 3;
/// A day's last closes come after midnight, so it counts only from this many days later.
const KNOWN_AFTER_DAYS: u32 = 2;

/// The uploads in each hour of a day.
type Hours = [u64; 24];

/// How some slots' uploads compare with the whole fleet's.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Turnout {
    /// Far fewer.
    Short,
    /// Far more, or spread otherwise over the hours. Until each hour's share is known, this goes by the same hours on each
    /// of the last few days, and includes far fewer.
    Moved,
    Usual,
}

/// Which share of the whole fleet each hour should have.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Spread {
    /// What it had on the full days.
    Usual,
    /// A 24th, as the SDK's schedule gives.
    Even,
}

/// The whole fleet's uploads in each hour of the day, as that has changed.
pub(crate) struct FullDays {
    /// Days before this one say nothing about the fleet.
    first: Option<Day>,
    /// Oldest first.
    levels: Vec<Level>,
}

struct Level {
    /// The first day to which it applies.
    from: Day,
    /// It follows from the entries up to this index, so that later ones never change a release's mark.
    index: u64,
    /// The most phones that uploaded on one of the full days.
    phones: u64,
    /// Each hour's median over the full days, once there are enough.
    medians: Option<Hours>,
    /// The same over the steady days, once there are any.
    steady: Option<Hours>,
}

impl FullDays {
    /// `closed` are the slots to go by, in order, each with the index of the first close that froze uploads in it.
    /// `uploads` gives a slot's number by so many of the log's entries.
    pub fn of(
        closed: impl DoubleEndedIterator<Item = (Slot, u64)>,
        uploads: impl Fn(Slot, u64) -> u64,
    ) -> Self {
        // Each day that had uploads, with the first index at which it or a later day had any.
        let mut days = VecDeque::<(Day, u64)>::new();
        for (slot, index) in closed.rev() {
            let index = days.front().map_or(index, |later| index.min(later.1));
            days.pop_front_if(|later| later.0 == slot.day());
            days.push_front((slot.day(), index));
        }
        let (mut full, mut levels) = (VecDeque::new(), Vec::<Level>::new());
        let mut steady_days = VecDeque::new();
        for (at, (day, _)) in days.iter().enumerate() {
            let from = Day(day.0 + KNOWN_AFTER_DAYS);
            let Some(&(_, index)) = days.range(at..).find(|later| later.0 >= from) else { break };
            let own = hours_of(*day, |slot| uploads(slot, index));
            let whole = levels.last().map_or(0, |level| level.phones.max(level.medians.map_or(0, sum)));
            // A day whose closes all came later than `index` must not change what was known by then.
            if sum(own) == 0 || is_short(sum(own), whole) {
                continue;
            }
            full.push_front(own);
            full.truncate(DAYS_KEPT);
            // A day with an outage shows the fleet's size, but not its spread, so it is used only if all had one.
            let had_outage = |day: &Hours| day.contains(&0) && is_short(0, sum(*day) / 24);
            let all_had = full.iter().all(had_outage);
            let medians = (full.len() >= LEAST_DAYS)
                .then(|| medians_of(full.iter().filter(|day| all_had || !had_outage(day))));
            // Their sizes must be alike too, since fast growth gives each day's last hours more than their share.
            let latest = || full.iter().take(LEAST_DAYS);
            let have_settled = || latest().all(|one| latest().all(|other| are_alike(*one, *other)));
            match levels.last().and_then(|level| level.steady) {
                Some(steady) if are_spread_alike(own, steady) || is_flat(own) => steady_days.push_front(own),
                None if full.len() >= LEAST_DAYS && have_settled() => steady_days.extend(latest()),
                _ => {}
            }
            steady_days.truncate(DAYS_KEPT);
            levels.push(Level {
                from,
                index,
                phones: full.iter().copied().map(sum).fold(0, u64::max),
                medians,
                steady: (!steady_days.is_empty()).then(|| medians_of(steady_days.iter())),
            });
        }
        Self { first: days.front().map(|it| it.0), levels }
    }

    /// The turnout of `slots`, by the log's first `size` entries. `uploads` gives a slot's number by those.
    pub fn compare(&self, slots: Slots, spread: Spread, size: u64, uploads: impl Fn(Slot) -> u64) -> Turnout {
        // By the last full days' shares, and by the steady ones. The slots must be like both.
        let (mut whole_fleet, mut displaced, mut has_shares) = ([0.0; 2], [0.0; 2], true);
        for day in (0..slots.days_touched()).map(|number| Day(slots.start.day().0 + number)) {
            let known = self.levels.partition_point(|level| level.from <= day && level.index < size);
            let (phones, medians, steady) =
                self.levels[..known].last().map_or((0, None, None), |it| (it.phones, it.medians, it.steady));
            // No level has the day before yet, and a fleet that grows fast was larger then.
            let before =
                day.0.checked_sub(1).map(Day).filter(|before| self.first.is_some_and(|it| it <= *before));
            let before = before.map_or([0; 24], |before| hours_of(before, &uploads));
            // Any hour may be the one that lacks the phones which the day before lacked. An hour's share cannot rule
            // that out while the last 24 hours lack them too, since outages on the full days may have lowered it.
            let end = slots.within(day.slots()).end;
            let last_24_hours = || sum((end.0.saturating_sub(24)..end.0).map(|hour| uploads(Slot(hour))));
            if is_short(sum(before), phones) && (medians.is_none() || is_short(last_24_hours(), phones)) {
                return Turnout::Short;
            }
            let phones = phones.max(sum(before)).max(medians.map_or(0, sum));
            let (medians, steady) = match spread {
                Spread::Usual => (medians, steady),
                Spread::Even => ((phones > 0).then_some([1; 24]), None),
            };
            has_shares &= medians.is_some();
            for (by, shares) in [medians, steady.or(medians)].into_iter().enumerate() {
                let shares = shares.filter(|it| sum(*it) > 0).unwrap_or([1; 24]);
                for slot in slots.within(day.slots()).iter() {
                    let usual = phones as f64 * shares[slot.0 as usize % 24] as f64 / sum(shares) as f64;
                    whole_fleet[by] += usual;
                    displaced[by] += beyond(uploads(slot), usual as u64);
                }
            }
        }
        let own = sum(slots.iter().map(&uploads));
        // An outage can leave the total as it was, and still move the events in it.
        let is_much = |displaced: f64| displaced > USUAL_WITHIN * own as f64;
        let has_moved = if has_shares {
            displaced.into_iter().any(is_much)
                || whole_fleet.iter().any(|it| own as f64 > (1.0 + EVEN_WITHIN) * it + by_chance(*it as u64))
        } else {
            // A long release must not be compared with time before the deployment began.
            let had_begun = |days: &u32| {
                let start = slots.start.0.checked_sub(24 * days);
                start.is_some_and(|start| sum(hours_of(Slot(start).day(), &uploads)) > 0)
            };
            // Any one of them, since the others may have had the same outage.
            (1..LEAST_DAYS as u32 + KNOWN_AFTER_DAYS).filter(had_begun).any(|days| {
                let then = |slot: Slot| uploads(Slot(slot.0 - 24 * days));
                let displaced = slots.iter().map(|slot| beyond(uploads(slot), then(slot))).sum();
                let earlier = sum(slots.iter().map(then));
                earlier > 0 && (is_unlike(own, earlier) || is_much(displaced))
            })
        };
        if whole_fleet.iter().any(|it| is_short(own, *it as u64)) {
            Turnout::Short
        } else if has_moved {
            Turnout::Moved
        } else {
            Turnout::Usual
        }
    }
}

/// Whether each hour of `day`, and each of `slots`, had a 24th of that day's uploads, as the SDK's schedule gives.
pub(crate) fn are_even_around_the_clock(day: Day, slots: Slots, uploads: impl Fn(Slot) -> u64) -> bool {
    let hours = hours_of(day, &uploads);
    is_flat(hours) && slots.iter().all(|slot| is_a_24th(uploads(slot), hours))
}

fn is_flat(day: Hours) -> bool {
    day.into_iter().all(|own| is_a_24th(own, day))
}

fn is_a_24th(own: u64, day: Hours) -> bool {
    let even = sum(day) / 24;
    own.abs_diff(even) as f64 <= EVEN_WITHIN * even as f64 + by_chance(even)
}

/// The lower, if there are two.
fn medians_of<'a>(days: impl Iterator<Item = &'a Hours> + Clone) -> Hours {
    std::array::from_fn(|hour| {
        let mut counts: Vec<_> = days.clone().map(|day| day[hour]).collect();
        let middle = (counts.len() - 1) / 2;
        *counts.select_nth_unstable(middle).1
    })
}

/// They are compared at the size of the smaller, in which chance counts for more.
fn are_spread_alike(one: Hours, other: Hours) -> bool {
    let phones = sum(one).min(sum(other)) as f64;
    let scaled = |hours: Hours| hours.map(|count| (count as f64 * phones / sum(hours) as f64) as u64);
    are_alike(scaled(one), scaled(other))
}

/// Each is held against the other's allowance for chance, or an hour that had no uploads could never gain one.
fn are_alike(one: Hours, other: Hours) -> bool {
    one.into_iter().zip(other).all(|(one, other)| !is_unlike(one, other) || !is_unlike(other, one))
}

fn is_unlike(own: u64, other: u64) -> bool {
    beyond(own, other) > 0.0
}

/// How much further `own` is from `other` than in an even hour. Chance moves both numbers.
fn beyond(own: u64, other: u64) -> f64 {
    (own.abs_diff(other) as f64 - EVEN_WITHIN * other as f64 - by_chance(sum([other; 2]))).max(0.0)
}

fn hours_of(day: Day, uploads: impl Fn(Slot) -> u64) -> Hours {
    std::array::from_fn(|hour| uploads(day.slots().start.plus(hour as u32)))
}

fn is_short(own: u64, full: u64) -> bool {
    (own as f64) < (1.0 - EVEN_WITHIN) * full as f64 - by_chance(full)
}

/// The numbers come from the log, in which anything may be written.
fn sum(counts: impl IntoIterator<Item = u64>) -> u64 {
    counts.into_iter().fold(0, u64::saturating_add)
}
