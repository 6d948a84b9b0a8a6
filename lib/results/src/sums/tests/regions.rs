//! Fleets whose absent phones are all in one region, with the rolls that a front logs once the schema has grown.

use query::{Interval, rolls::Class};

use super::*;
use crate::LabelledRow;

/// Of each kind. If each of 7,000 claims holds 95 times in 100, under 93.7% do with a chance of less than one in a million.
const CLAIMS: usize = 10_000;
const BAR: f64 = 0.937;

const BY_UPLOAD: &str = "COUNT(*) AS n FROM warnings WHERE is_blocked = 0 GROUP BY region";
const BY_DAY: &str = "COUNT(*) AS n FROM warnings WHERE is_blocked = 0 GROUP BY event_date, region";
const CHECK_INS: &str = "COUNTIF(platform = 0) AS n FROM check_ins GROUP BY region";
const DOMAINS: &str = "COUNT(*) AS n FROM warnings WHERE link = 'a.com' GROUP BY region";

/// The deployment's first schema, which coverage was made for, had only a column of so many `regions`.
fn after_growth(what: &str, options: &str, regions: u32) -> Jobs {
    let first = format!("column = [{{ name = 'region', of = 'phone', from = 0, to = {} }}]", regions - 1);
    let link = "[{ name = 'link', of = 'warnings', domains = true }, ";
    let [first, schema] = [first, SCHEMA.replacen('[', link, 1)].map(|it| it.parse::<Schema>().unwrap());
    let sql = format!("SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 1{options}) {what}");
    let job = query::compile("a", &sql, &schema, Slot(0)).unwrap();
    let roll = |class: Class| class.roll(None, Day(0), rolls::EPSILON).unwrap().check_for(false).unwrap();
    let rolls = Class::of(&job, &schema, first.size()).into_iter().map(roll).collect();
    let respondents = query::respondents::job_for(&job, Day(0), &schema).unwrap();
    let jobs = [job, query::coverage::job("b", Slot(0), &first), respondents];
    Jobs(jobs.map(|it| it.check_for(false).unwrap()), rolls)
}

/// So many `phones` of a `region`, of which three in ten are warned.
fn crowd(region: i64, phones: u64) -> Crowd {
    Crowd { region, phones, warned: phones * 3 / 10, ..CALM }
}

/// A day's result by region. Every check-in is a row of a job on check-ins.
fn one_day(jobs: &Jobs, fleet: &[Crowd], seed: u32) -> ReleaseReport {
    let noise = &mut Noise::from_seed(Hash::of(&seed.to_le_bytes()).0);
    match query::days::ByDay::of(&jobs.0[0]) {
        Some(_) => {
            let week = Vec::from_iter((8..=14).map(|day| jobs.day(Day(day), fleet, 0, noise)));
            jobs.sum(&week, None, &["region"], FIRST_DAY)
        }
        None => jobs.day(Day(8), fleet, 0, noise),
    }
}

fn row(report: &ReleaseReport, region: i64) -> &LabelledRow {
    report.rows.iter().find(|it| it.labels == [Value::Integer(region)]).unwrap()
}

fn has(interval: Interval, truth: f64) -> bool {
    (interval.low..=interval.high).contains(&truth)
}

/// The mean of what is `found` with each of 100 seeds. Its noise is a tenth of one release's.
fn mean(found: impl Fn(u32) -> f64) -> f64 {
    (0..100).map(found).sum::<f64>() / 100.0
}

/// Draws fleets of 100,000 to 40 million phones. In one region, 5% to 70% are `absent`, and new and wiped phones are everywhere.
/// If coverage counts the absent, their region has its own share, and its count is judged by all its events.
fn check_drawn_fleets(what: &str, absent: impl Fn(Crowd) -> Crowd) {
    let (jobs, mut claims) = (after_growth(what, "", 3), BTreeMap::<_, Vec<bool>>::new());
    for seed in 0..CLAIMS as u32 {
        let mut dice = (0..).flat_map(|at| Hash::of(format!("{seed} {at}").as_bytes()).0).map(u64::from);
        let mut below = |end: u64| (256 * dice.next().unwrap() + dice.next().unwrap()) % end;
        let (unit, region) = ([100, 400, 2000, 10_000, 40_000][below(5) as usize], below(3) as i64);
        let (in_100, warned) = (5 + below(66), if what == CHECK_INS { 100 } else { 5 + below(26) });
        let some = |region, phones: u64| Crowd { warned: phones * warned / 100, ..crowd(region, phones) };
        let (mut fleet, mut sizes) = (Vec::new(), Vec::new());
        for (at, all) in (0..).zip([650, 250, 100].map(|it| unit * it)) {
            let skipping = if at == region { all * in_100 / 100 } else { 0 };
            let new = Crowd { can_answer: false, warned: 0, ..some(at, all * 6 / 1000) };
            fleet.extend([some(at, all - skipping), absent(some(at, skipping)), new]);
            sizes.push((all - skipping, all, all + new.phones));
        }
        let (report, is_counted) = (one_day(&jobs, &fleet, seed), absent(CALM).can_answer);
        let mut claim = |kind, is_true| claims.entry(kind).or_default().push(is_true);
        for row in &report.rows {
            let Value::Integer(at) = row.labels[0] else { unreachable!() };
            let ((answered, all, check_ins), count) = (sizes[at as usize], row.estimates[1]);
            let events = |phones: u64| (phones * warned / 100) as f64;
            // The rows that have the absent are few, so the others would hide their misses.
            let mut claim = |kind, is_true| claim((kind, at == region), is_true);
            assert!(!row.lacks.contains(&Lack::Phones), "{row:?}");
            claim("counts", has(count.interval(), events(answered)));
            if is_counted {
                claim("whole counts", has(count.interval(), events(all)));
                claim(
                    "shares",
                    has(row.answered.or(report.answered).unwrap(), answered as f64 / check_ins as f64),
                );
            }
            row.phone_days.into_iter().for_each(|it| claim("phone-days", has(it, answered as f64)));
            let rate = row.rates.first().filter(|_| what != CHECK_INS);
            rate.into_iter().for_each(|it| claim("rates", has(it.interval, 10.0 * warned as f64)));
        }
    }
    let held = |found: &[bool]| found.iter().filter(|it| **it).count() as f64 / found.len() as f64;
    for (kind, found) in &claims {
        println!("{kind:?}: {:.4} of {} hold", held(found), found.len());
    }
    assert!(claims.len() >= 6 && claims.values().all(|it| it.len() >= 7000 && held(it) >= BAR));
}

#[test]
fn old_apps_in_one_region() {
    check_drawn_fleets(BY_UPLOAD, |it| Crowd { has_old_app: true, ..it });
}

#[test]
fn old_apps_in_one_region_by_day() {
    check_drawn_fleets(BY_DAY, |it| Crowd { has_old_app: true, ..it });
}

#[test]
fn old_apps_in_one_region_on_check_ins() {
    check_drawn_fleets(CHECK_INS, |it| Crowd { has_old_app: true, ..it });
}

#[test]
fn old_apps_in_one_region_whose_check_ins_cover_more_time() {
    check_drawn_fleets(BY_UPLOAD, |it| Crowd { has_old_app: true, hours: 34, ..it });
}

#[test]
fn domains_off_in_one_region() {
    check_drawn_fleets(DOMAINS, |it| Crowd { names_domains: false, ..it });
}

#[test]
fn old_sdks_in_one_region() {
    check_drawn_fleets(BY_UPLOAD, |it| Crowd { can_answer: false, ..it });
}

#[test]
fn only_the_region_of_the_absent_is_marked_and_it_has_its_own_share_and_phone_days() {
    for what in [BY_UPLOAD, BY_DAY, CHECK_INS, DOMAINS] {
        let all = |it: Crowd| Crowd { warned: it.phones, ..it };
        let absent = Crowd { has_old_app: what != DOMAINS, names_domains: false, ..crowd(1, 10_000) };
        let (jobs, fleet) =
            (after_growth(what, "", 3), [crowd(0, 180_000), crowd(1, 10_000), absent].map(all));
        let report = one_day(&jobs, &fleet, 0);
        let [whole, half] = [0, 1].map(|it| row(&report, it));
        assert!(half.partial && !whole.partial && whole.answered.unwrap().value > 0.98, "{what}: {report:?}");
        // Each bound is over five standard deviations.
        assert!((half.answered.unwrap().value - 0.5).abs() < 0.1, "{what}: {half:?}");
        let days = mean(|seed| row(&one_day(&jobs, &fleet, seed), 1).phone_days.unwrap().value);
        assert!((days - 10_000.0).abs() < 1500.0, "{what}: {days}");
    }
}

/// It has too few phones for the roll, and the absent of the other region are more than all of them.
#[test]
fn a_region_of_which_nothing_shows_that_any_answered_has_lower_bounds() {
    let small = Crowd { warned: 1000, ..crowd(1, 1000) };
    let fleet = [
        CALM,
        Crowd { has_old_app: true, ..CALM },
        small,
        Crowd { has_old_app: true, phones: 9000, ..small },
    ];
    let Jobs(jobs, _) = after_growth(BY_UPLOAD, "", 3);
    let report = one_day(&Jobs(jobs, Vec::new()), &fleet, 0);
    let row = row(&report, 1);
    assert!(row.estimates[1].at_least && row.rates[0].at_least && row.phone_days.is_none(), "{row:?}");
}

/// A false mark takes four standard deviations of the fleet's noise, and then as many of the region's.
#[test]
fn a_healthy_fleet_has_no_mark_in_any_region() {
    let fleet = [crowd(0, 100_000), crowd(1, 4000), Crowd { warned: 1500, ..crowd(2, 1500) }];
    for what in [BY_UPLOAD, BY_DAY, CHECK_INS, DOMAINS] {
        let jobs = after_growth(what, "", 3);
        for seed in 0..100 {
            let report = one_day(&jobs, &fleet, seed);
            assert!(report.rows.iter().all(|it| !it.partial && it.lacks.is_empty()), "{report:?}");
            assert!(report.caveats.is_empty(), "{what}: {:?}", report.caveats);
        }
    }
}

#[test]
fn the_lower_end_of_a_rate_for_domains_does_not_divide_by_the_phones_that_have_them_off() {
    let jobs = after_growth("COUNT(*) AS n FROM warnings WHERE link = 'a.com'", "", 3);
    let fleet = [crowd(0, 600_000), Crowd { names_domains: false, ..crowd(0, 900_000) }];
    let rate = one_day(&jobs, &fleet, 0).rows[0].rates[0].interval;
    assert!(rate.low > 270.0 && rate.high < 330.0, "{rate:?}");
}

/// Each day's 2,100 phone-days are about 3.5 standard deviations of their noise.
#[test]
fn a_sum_over_days_has_the_phone_days_of_every_instalment_whose_events_it_has() {
    let (jobs, fleet) =
        (Jobs::grouped_by("event_date, region"), [CALM, Crowd { warned: 1260, ..crowd(1, 2100) }]);
    let days = mean(|seed| {
        let noise = &mut Noise::from_seed([seed as u8; 32]);
        let all = Vec::from_iter((8..22).map(|day| jobs.day(Day(day), &fleet, 0, noise)));
        let eight_days = Selection { to: Some(15 * 24), ..FIRST_DAY };
        row(&jobs.sum(&all, None, &["region"], eight_days), 1).phone_days.unwrap().value
    });
    assert!((days - 16_800.0).abs() < 1000.0, "{days}");
}

#[test]
fn the_absent_may_all_be_in_a_region_that_coverage_does_not_list() {
    for what in [BY_UPLOAD, BY_DAY] {
        let absent = Crowd { has_old_app: true, ..crowd(2, 20_000) };
        let (jobs, fleet) = (after_growth(what, "", 2), [crowd(0, 60_000), crowd(2, 20_000), absent]);
        let least = mean(|seed| row(&one_day(&jobs, &fleet, seed), 2).answered.unwrap().low);
        let most = mean(|seed| row(&one_day(&jobs, &fleet, seed), 2).estimates[1].interval().high);
        assert!((0.35..=0.5).contains(&least) && most >= 12_000.0, "{what}: {least} {most}");
        let report = one_day(&jobs, &fleet, 0);
        assert!(row(&report, 2).partial, "{what}: {:?} {:?}", row(&report, 2).answered, report.answered);
    }
}

#[test]
fn a_region_that_coverage_does_not_list_has_its_own_share_and_mark() {
    let absent = |region| Crowd { has_old_app: true, ..crowd(region, 40_000) };
    let jobs = after_growth(BY_UPLOAD, "", 2);
    for (absent, truth) in [(absent(2), 0.5), (absent(0), 1.0)] {
        let fleet = [crowd(0, 120_000), crowd(2, 40_000), absent];
        let own = |seed| row(&one_day(&jobs, &fleet, seed), 2).clone();
        let share = mean(|seed| own(seed).answered.unwrap().value);
        let held = mean(|seed| has(own(seed).answered.unwrap(), truth).into());
        assert!((share - truth).abs() < 0.03 && held > 0.8, "{share} for {truth}, and {held} hold");
        assert_eq!(mean(|seed| own(seed).partial.into()), f64::from(truth < 1.0));
    }
}

#[test]
fn a_new_region_that_the_roll_withholds_has_lower_bounds() {
    let few = Crowd { warned: 1000, ..crowd(2, 1000) };
    let fleet = [CALM, few, Crowd { has_old_app: true, ..crowd(2, 30_000) }];
    let report = one_day(&after_growth(BY_UPLOAD, "", 2), &fleet, 0);
    assert!(row(&report, 2).estimates[1].at_least, "{:?}", row(&report, 2));
}

#[test]
fn a_region_that_coverage_does_not_list_has_its_rate() {
    for what in [BY_UPLOAD, BY_DAY] {
        let (jobs, fleet) = (after_growth(what, "", 2), [crowd(0, 48_000), crowd(2, 24_000)]);
        let rate = mean(|seed| row(&one_day(&jobs, &fleet, seed), 2).rates[0].interval.value);
        assert!((rate - 300.0).abs() < 30.0, "{what}: {rate}");
    }
}

/// The third period is `quiet`. The last comes with the day's coverage.
fn six_hourly(jobs: &Jobs, usual: &[Crowd], quiet: &[Crowd], seed: u32) -> Vec<ReleaseReport> {
    let (periods, noise) = ([usual, usual, quiet, usual], &mut Noise::from_seed([seed as u8; 32]));
    let whole_day = periods.concat();
    let period = |at: u32| {
        let slots = Slots::starting(Day(8).slots().start.plus(6 * at), 6);
        jobs.over(slots, (Day(7 + at / 3), &whole_day), periods[at as usize], 0, noise)
    };
    (0..4).map(period).collect()
}

#[test]
fn a_quiet_period_leaves_a_sum_of_short_releases_its_rates() {
    let jobs = after_growth(BY_UPLOAD, ", releases = '6h'", 3);
    let usual = [crowd(0, 40_000), Crowd { warned: 1800, ..crowd(1, 1800) }];
    let of = |periods: usize, region, seed| {
        let all = six_hourly(&jobs, &usual, &[crowd(0, 500)], seed);
        row(&jobs.sum(&all[..periods], None, &["region"], Selection::default()), region).divisor
    };
    let [of_three, of_day] =
        [(3, 0), (4, 1)].map(|it| mean(|seed| of(it.0, it.1, seed).map_or(0.0, |it| it.value)));
    assert!((of_three - 80_500.0).abs() < 2500.0, "{of_three}");
    // No period has enough of this region's phones, and the whole day has.
    assert!((of_day - 5400.0).abs() < 800.0, "{of_day}");
}

#[test]
fn a_short_release_whose_rates_are_by_the_phone_day_is_not_marked_after_an_outage() {
    let jobs = after_growth(BY_UPLOAD, ", releases = '6h'", 3);
    let (job, usual) = (&jobs.0[0], [crowd(0, 40_000)]);
    let is_marked = |mut coverage: Coverage| {
        coverage.extra_hours = 20.0;
        let slots = Slots::starting(Day(8).slots().start, 6);
        let release = Release { salt: Hash::default(), job: job.id(), slots, rows: Vec::new() };
        let report = label(job, &[], &release, Hash::default(), Context { coverage, ..Context::default() });
        report.unwrap().caveats.contains(&Caveat::AfterOutage)
    };
    let periods = six_hourly(&jobs, &usual, &[crowd(0, 500)], 0);
    assert!((periods[0].coverage.phone_days.unwrap().value - 40_000.0).abs() < 15_000.0);
    assert_eq!([0, 2].map(|at| is_marked(periods[at].coverage.clone())), [false, true]);
}

#[test]
fn a_day_without_check_ins_withholds_nothing_from_a_sum() {
    let (jobs, noise) = (Jobs::grouped_by("region"), &mut Noise::from_seed([0; 32]));
    let days = [jobs.day(Day(8), &[], 0, noise), jobs.day(Day(9), &[CALM], 0, noise)];
    let [sum, alone] =
        [&days[..], &days[1..]].map(|it| jobs.sum(it, None, &["region"], Selection::default()));
    assert!(!sum.rows[0].estimates[1].at_least && sum.caveats.is_empty(), "{sum:?}");
    assert_eq!(sum.rows[0].rates, alone.rows[0].rates);
}
