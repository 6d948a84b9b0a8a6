//! Drawn weeks, with waves, late cohorts, old SDKs and apps, a growing schema, retirements and lost hours. The phones that do not
//! answer are all in one cohort here. Each number is judged by the phones that did, and a count by all phones as well, unless the
//! absent add more to its row than their share of the phones.

use query::Interval;

use super::*;
use crate::LabelledRow;

const WEEKS: u16 = 1000;
/// The least share of each kind of claim that must be true.
const BAR: f64 = 0.937;

/// What happens on days 8 to 14.
struct Week {
    /// For each day.
    fleets: Vec<Vec<Crowd>>,
    /// For each day, the hours in which the job was not on offer, or else why it has no release.
    missed: Vec<Result<u32, ReleaseStanding>>,
}

/// The phones of some days, each with the share of them that were asked in a release that is out.
struct Truth {
    crowds: Vec<(Crowd, f64)>,
    /// The only one that the job's `WHERE` admits.
    region: Option<i64>,
}

/// For each kind of claim, and by the week, how many were made and how many of those were false.
#[derive(Default)]
struct Verdicts(BTreeMap<(String, &'static str), BTreeMap<u16, [f64; 2]>>);

fn drawn_fleet(below: &mut impl FnMut(u64) -> u64) -> Vec<Crowd> {
    let mut fleet = vec![CALM];
    for (region, platform) in (0..3).flat_map(|region| (0..3).map(move |it| (region, it))) {
        let warned = [300, 1000, 1000, 3000, 3000, 10_000, 10_000, 30_000][below(8) as usize];
        let warnings = [1, 1, 2, 4, 9][below(5) as usize];
        let (phones, blocked) = (warned * (1 + below(20)), below(1 + warnings as u64) as usize);
        let crowd = Crowd { region, platform, phones, warned, warnings, blocked, ..CALM };
        fleet.push(Crowd { delay: 1 + u32::from(below(6) == 0), ..crowd });
        fleet.extend(stragglers(crowd, 0, [0, 0, 100, 500][below(4) as usize]).filter(|it| it.phones > 0));
    }
    fleet.extend((below(5) == 0).then_some(Crowd { can_answer: false, ..CALM }));
    fleet
}

impl Week {
    fn drawn(mut below: impl FnMut(u64) -> u64) -> Self {
        let mut fleet = drawn_fleet(&mut below);
        // Days of 7 or more never come.
        let [grows, retires, is_lost, is_partial, wave] = [21, 35, 35, 35, 10].map(&mut below);
        let like = fleet[below(fleet.len() as u64) as usize];
        // All are warned and in one cohort. With a wave they come near the wide cap. Those that noise hides are like their cohort.
        let (phones, warnings) = [(300, like.warnings), (2000, 1), (2000, 15), (6000, 4)][below(4) as usize];
        let few = Crowd { phones, warned: phones, warnings, blocked: warnings * below(2) as usize, ..like };
        fleet.extend(match below(8) {
            0 | 1 => Some(Crowd { can_answer: false, ..few }),
            2 => Some(Crowd { has_old_app: true, ..few }),
            3 | 4 => Some(Crowd { has_old_app: true, phones: like.phones + 100_000, ..like }),
            _ => None,
        });
        let (region, hours) = (below(3) as i64, 1 + below(23) as u32);
        let on = |day| {
            let warnings =
                move |it: &Crowd| it.warnings + if day == wave && it.region == region { 6 } else { 0 };
            let present = fleet.iter().filter(|it| it.platform < 2 || day >= grows);
            // The apps that have the new value have a newer schema.
            present.map(|it| Crowd { warnings: warnings(it), newer_by: it.platform / 2, ..*it }).collect()
        };
        let missed = |day| match day {
            1.. if day > retires => Err(ReleaseStanding::NotCollected),
            1.. if day == is_lost => Err(ReleaseStanding::Lost),
            _ => Ok(if day == retires || day == is_partial { hours } else { 0 }),
        };
        Self { fleets: (0..7).map(on).collect(), missed: (0..7).map(missed).collect() }
    }

    /// Those that are out and those that are not, if each day's uploads are from its `fleet`.
    fn releases<'a>(
        &self,
        jobs: &Jobs,
        fleet: impl Fn(usize) -> &'a [Crowd],
        noise: &mut Noise,
    ) -> (Vec<ReleaseReport>, Vec<ReleaseSummary>) {
        let (mut out, mut not_out) = (Vec::new(), Vec::new());
        for (at, missed) in self.missed.iter().enumerate() {
            let (day, job, share) = (Day(8 + at as u32), jobs.0[0].id(), privacy::Fraction::ONE);
            match *missed {
                Ok(hours) => out.push(jobs.day(day, fleet(at), hours, noise)),
                Err(standing) => {
                    not_out.push(ReleaseSummary { job, slots: day.slots(), share, standing, hours_missed: 0 })
                }
            }
        }
        (out, not_out)
    }

    fn share_asked(&self, day: usize) -> f64 {
        self.missed[day].map_or(0.0, |hours| 1.0 - f64::from(hours) / 24.0)
    }

    /// The phones that uploaded on these `days`.
    fn uploaded(&self, days: std::ops::Range<usize>) -> Vec<(Crowd, f64)> {
        days.flat_map(|day| self.fleets[day].iter().map(move |it| (*it, self.share_asked(day)))).collect()
    }

    /// Those of day 7, which each sends after its delay.
    fn dated(&self) -> Vec<(Crowd, f64)> {
        self.fleets[0].iter().map(|it| (*it, self.share_asked(it.delay as usize - 1))).collect()
    }
}

impl Truth {
    /// Each claim that `row` makes, and whether it is true. With them comes whether the row has silent phones.
    fn of(&self, report: &ReleaseReport, row: &LabelledRow) -> (Vec<(&'static str, bool)>, bool) {
        let label = |name: &str| report.dimensions.iter().position(|it| it == name).map(|at| &row.labels[at]);
        // The jobs list two platforms.
        let has = |name, value| match label(name) {
            Some(Value::Name(other)) => name == "platform" && other == question::OTHER && value >= 2,
            label => label.is_none_or(|it| *it == Value::Integer(value)),
        };
        let is_own = |it: &Crowd| {
            has("region", it.region)
                && has("platform", it.platform)
                && self.region.is_none_or(|only| only == it.region)
        };
        let events = |it: &Crowd, each: usize| if is_own(it) { it.warned as f64 * each as f64 } else { 0.0 };
        let all = |of: &dyn Fn(&Crowd) -> f64| self.crowds.iter().map(|(it, _)| of(it)).sum::<f64>();
        let answered =
            |of: &dyn Fn(&Crowd) -> f64| all(&|it| f64::from(it.can_answer && !it.has_old_app) * of(it));
        let asked = |of: &dyn Fn(&Crowd) -> f64| {
            self.crowds.iter().filter(|it| it.0.can_answer).map(|(it, share)| share * of(it)).sum::<f64>()
        };
        let warnings = |it: &Crowd| events(it, it.warnings);
        let phones = |it: &Crowd| if has("region", it.region) { it.phones as f64 } else { 0.0 };
        let days = |it: &Crowd| f64::from(!it.has_old_app) * phones(it);
        let holds = |it: Interval, truth: f64| (it.low..=it.high).contains(&truth);

        let count = row.estimates[1];
        let mut claims = vec![match count.at_least {
            true => ("at least a count", count.low as f64 <= all(&warnings)),
            false => ("count", holds(count.interval(), answered(&warnings))),
        }];
        // Old SDKs tell no job their region, so they are allowed for by their share of the whole fleet.
        let spread = all(&|it| it.phones as f64) / all(&|it| f64::from(it.can_answer) * it.phones as f64);
        let at_most = spread * all(&|it| f64::from(it.can_answer) * phones(it)) / answered(&phones);
        if !count.at_least && all(&warnings) <= at_most * answered(&warnings) {
            claims.push(("whole count", holds(count.interval(), all(&warnings))));
        }
        if row.lacks.is_empty() {
            let blocked = answered(&|it| events(it, it.blocked));
            let [share, allowed] = [blocked / answered(&warnings), answered(&warnings) - blocked];
            claims.extend(row.measures[0].map(|it| ("quotient", holds(it, share))));
            claims.extend(row.measures[1].map(|it| ("arithmetic", holds(it, allowed))));
        }
        // In a row that lacks hours, a rate is of the rest.
        let sent = |it: &Crowd| f64::from(!it.has_old_app) * warnings(it);
        let of_all = answered(&warnings) / answered(&days);
        let [of_all, of_asked] = [of_all, asked(&sent) / asked(&days)].map(|it| 1000.0 * it);
        claims.extend(row.per_1000.first().map(|it| match (it.at_least, row.lacks.is_empty()) {
            (true, _) => ("at least a rate", it.interval.low <= of_asked),
            (false, true) => ("rate", holds(it.interval, of_all)),
            (false, false) => ("rate of the rest", holds(it.interval, of_asked)),
        }));
        (claims, all(&|it| warnings(it) * f64::from(it.has_old_app || !it.can_answer)) > 0.0)
    }
}

impl Verdicts {
    fn judge(&mut self, week: u16, form: &str, report: &ReleaseReport, truth: &Truth) {
        for row in &report.rows {
            let (claims, has_silent) = truth.of(report, row);
            // They are few, so the others would hide their misses.
            for form in [form].into_iter().chain(has_silent.then_some("rows with silent phones")) {
                for (claim, is_true) in &claims {
                    let [made, wrong] =
                        self.0.entry((form.into(), claim)).or_default().entry(week).or_default();
                    (*made, *wrong) = (*made + 1.0, *wrong + f64::from(!is_true));
                }
            }
        }
    }
}

/// A week's claims share their noise, but weeks are independent. So each share is printed with its distance from the bar in
/// standard errors, which come from the spread of the weeks.
#[test]
fn unmarked_intervals_and_lower_bounds_hold_on_any_fleet() {
    let numbers =
        "COUNT(*) AS n, COUNTIF(is_blocked = 1) / n AS share, n - COUNTIF(is_blocked = 1) AS allowed";
    let [by_upload, filtered, by_day] = [
        "GROUP BY region, platform",
        "WHERE region = 1 GROUP BY platform",
        "GROUP BY event_date, region, platform",
    ]
    .map(|clauses| Jobs::selecting(numbers, clauses));
    let (whole_week, mut verdicts) = (Selection { to: Some(15 * 24), ..FIRST_DAY }, Verdicts::default());
    for seed in 0..WEEKS {
        let mut dice = (0..).flat_map(|at| Hash::of(format!("{seed} {at}").as_bytes()).0).map(u64::from);
        let week = Week::drawn(|end| dice.next().unwrap() % end);
        let noise = &mut Noise::from_seed(Hash::of(&seed.to_le_bytes()).0);
        for (jobs, region) in [(&by_upload, None), (&filtered, Some(1)), (&by_day, None)] {
            let is_dated = std::ptr::eq(jobs, &by_day);
            let (out, not_out) =
                week.releases(jobs, |day| &week.fleets[if is_dated { 0 } else { day }], noise);
            for report in out.iter().filter(|_| !is_dated) {
                let day = report.slots.start.day().0 as usize - 8;
                verdicts.judge(
                    seed,
                    "releases",
                    report,
                    &Truth { crowds: week.uploaded(day..day + 1), region },
                );
            }
            let (form, selection, crowds) = match is_dated {
                true => ("days", FIRST_DAY, week.dated()),
                false => ("sums", whole_week, week.uploaded(0..7)),
            };
            let (out, truth) =
                (Vec::from_iter(out.iter().map(|it| (&jobs.0[0], it))), Truth { crowds, region });
            for by in [&["platform"][..], &[], &["region", "platform"], &["region"]] {
                let by = Vec::from_iter(by.iter().map(|it| it.to_string()));
                if by.iter().all(|name| out[0].1.dimensions.contains(name)) {
                    verdicts.judge(seed, form, &sum(&out, &not_out, Some(&by), selection).unwrap(), &truth);
                }
            }
        }
    }
    let mut failed = Vec::new();
    for (kind, weeks) in &verdicts.0 {
        let [made, wrong] = [0, 1].map(|at| weeks.values().map(|it| it[at]).sum::<f64>());
        let held = 1.0 - wrong / made;
        let error =
            weeks.values().map(|[made, wrong]| (wrong - (1.0 - held) * made).powi(2)).sum::<f64>().sqrt()
                / made;
        println!(
            "{kind:?}: {held:.4} of {made} in {} weeks, {:.1} errors over the bar",
            weeks.len(),
            (held - BAR) / error
        );
        failed.extend((held < BAR).then_some(kind));
    }
    // No single release has a rate of the rest.
    assert!(failed.is_empty() && verdicts.0.len() == 4 * 8 - 1, "{failed:?}");
    // Marks on everything would be true too, and marks on nothing would leave them untested. One release lacks less than a sum.
    for (form, one_in) in [("releases", 25.0), ("sums", 8.0), ("days", 8.0)] {
        let [whole, marked] = ["count", "at least a count"]
            .map(|claim| verdicts.0[&(form.into(), claim)].values().map(|it| it[0]).sum::<f64>());
        assert!(
            whole >= (whole + marked) / 3.0 && marked >= (whole + marked) / one_in,
            "{form}: {whole} and {marked}"
        );
    }
}
