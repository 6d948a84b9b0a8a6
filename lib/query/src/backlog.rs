//! How much more time than usual a day's uploads hold, because of what happened the day before.
//!
//! A phone uploads once in a UTC day, and sends all since its last upload. So whatever happens today, an upload holds the hours
//! since midnight, and its phone's *backlog*: the hours from its last upload to that midnight. The log has how many phones
//! uploaded in each hour of yesterday. See journal/bugs/h21-rates-read-high-after-an-outage.md.

/// How many days before yesterday say what is usual.
pub const USUAL_DAYS: u32 = 7;
/// So many hours move a rate by 5%.
pub const NOTABLE_HOURS: f64 = 1.2;
/// The mean backlog of phones that keep their schedule.
const ON_SCHEDULE: f64 = 12.0;
/// Over the root of a fleet's size, this is about four standard deviations of what chance does to its mean backlog.
const BY_CHANCE: f64 = 120.0;

/// The uploads of each hour of a day.
pub type Uploads = [u64; 24];

/// By how many hours the mean backlog after `yesterday` exceeds that after the `earlier` days. It is 0 if chance could explain it.
pub fn extra_hours(yesterday: &Uploads, earlier: &[Uploads]) -> f64 {
    let earlier = || earlier.iter().filter(|day| total(day) > 0.0);
    let Some(phones) = median(earlier().map(total)) else { return 0.0 };
    let usual = median(earlier().map(|day| backlog(day, phones))).unwrap_or(ON_SCHEDULE);
    // A fleet's first days are no guide to its rhythm, so the schedule is usual too.
    let found = backlog(yesterday, phones);
    let extra = found - found.clamp(usual.min(ON_SCHEDULE), usual.max(ON_SCHEDULE));
    if extra.abs() > BY_CHANCE / phones.sqrt() { extra } else { 0.0 }
}

/// Gives each hour of `day` that `is_lost` at least as many uploads as it usually had on the `earlier` days. Its phones did
/// upload, and the log has no count of them.
pub fn fill_in(day: &mut Uploads, earlier: &[Uploads], is_lost: impl Fn(usize) -> bool) {
    for hour in (0..day.len()).filter(|it| is_lost(*it)) {
        let usual = median(earlier.iter().filter(|it| total(it) > 0.0).map(|it| it[hour] as f64));
        day[hour] = day[hour].max(usual.unwrap_or_default() as u64);
    }
}

/// The mean, in a fleet of so many `phones`. Those that are missing are taken to have uploaded the day before.
fn backlog(day: &Uploads, phones: f64) -> f64 {
    let of_those_who_came: f64 =
        (0..).zip(day).map(|(hour, &count)| (23.5 - f64::from(hour)) * count as f64).sum();
    let phones = phones.max(total(day));
    (of_those_who_came + (phones - total(day)) * (24.0 + ON_SCHEDULE)) / phones
}

fn total(day: &Uploads) -> f64 {
    day.iter().map(|&count| count as f64).sum()
}

fn median(numbers: impl Iterator<Item = f64>) -> Option<f64> {
    let mut numbers = Vec::from_iter(numbers);
    numbers.sort_by(f64::total_cmp);
    numbers.get(numbers.len() / 2).copied()
}

#[cfg(test)]
mod tests {
    use super::*;

    const PHONES: usize = 48_000;

    /// Plays ten days, in which a phone that draws an `hour` of a `day` uploads as `when` says. Returns the last day's extra
    /// hours, by the log and in truth.
    fn played(when: impl Fn(usize, usize, usize) -> Option<usize>) -> (f64, f64) {
        let (mut days, mut backlogs) = ([[0; 24]; 9], Vec::new());
        for phone in 0..PHONES {
            let uploads = Vec::from_iter(
                (0..9).filter_map(|day| Some((day, when(phone / 24, day, (phone + 7 * day) % 24)?))),
            );
            uploads.iter().for_each(|&(day, hour)| days[day][hour] += 1);
            backlogs.extend(uploads.last().map(|(day, hour)| (24 * (9 - day) - hour) as f64 - 0.5));
        }
        (
            extra_hours(&days[8], &days[1..8]),
            backlogs.iter().sum::<f64>() / backlogs.len() as f64 - ON_SCHEDULE,
        )
    }

    #[test]
    fn the_log_shows_how_much_an_outage_adds_to_the_next_days_uploads() {
        let cases = [
            played(|_, day, hour| (day != 8).then_some(hour)),
            played(|_, day, hour| (day != 8 || hour < 18).then_some(hour)),
            played(|batch, day, hour| (day != 8 || batch % 10 > 0).then_some(hour)),
            played(|_, day, hour| Some(if day == 8 { hour.max(18) } else { hour })),
        ];
        assert_eq!(cases.map(|(found, _)| found.round()), [24.0, 8.0, 2.0, -7.0]);
        assert!(cases.iter().all(|(found, truth)| (found - truth).abs() < NOTABLE_HOURS), "{cases:?}");
    }

    #[test]
    fn a_launch_growth_one_busy_day_and_a_daily_rhythm_are_no_outage() {
        let cases = [
            played(|_, day, hour| (24 * day + hour >= 24 * 7 + 18).then_some(hour)),
            played(|batch, day, hour| (batch % 10 <= day).then_some(hour)),
            played(|batch, day, hour| (day == 7 || batch % 2 > 0).then_some(hour)),
            played(|_, _, hour| Some(hour.max(12))),
        ];
        assert_eq!(cases.map(|(found, _)| found), [0.0; 4]);
    }
}
