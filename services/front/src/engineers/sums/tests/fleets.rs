//! Drawn weeks, with waves, late cohorts, old SDKs and apps, a growing schema, retirements and lost hours.

use super::*;

/// What happens on days 8 to 14.
struct Week {
    /// For each day.
    fleets: Vec<Vec<Crowd>>,
    /// For each day, the hours in which the job was not on offer, or else why it has no release.
    missed: Vec<Result<u32, ReleaseStanding>>,
}

/// Whether each number was marked as a lower bound, and whether what it claimed was true, by its kind.
type Verdicts = BTreeMap<String, Vec<(bool, bool)>>;

fn drawn_fleet(below: &mut impl FnMut(u64) -> u64) -> Vec<Crowd> {
    let mut fleet = vec![CALM];
    for (region, platform) in (0..3).flat_map(|region| (0..3).map(move |it| (region, it))) {
        let warned = [300, 1000, 1000, 3000, 3000, 10_000, 10_000, 30_000][below(8) as usize];
        let warnings = [1, 1, 2, 4, 9][below(5) as usize];
        let crowd = Crowd { region, platform, phones: warned * (1 + below(20)), warned, warnings, ..CALM };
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
        let [warned, phones] = fleet.iter().fold([0; 2], |sum, it| [sum[0] + it.warned, sum[1] + it.phones]);
        // They are warned twice as often as the fleet. Far more often is what is left of AN22.
        let few = Crowd { phones: 2000, warned: (4000 * warned / phones).min(2000), ..like };
        fleet.extend(match below(8) {
            0 | 1 => Some(Crowd { can_answer: false, ..few }),
            2 => Some(Crowd { has_old_app: true, ..few }),
            // Nothing measures them once the schema has grown again, which is AN25.
            3 | 4 if grows >= 7 => Some(Crowd { has_old_app: true, phones: like.phones + 100_000, ..like }),
            _ => None,
        });
        let (region, hours) = (below(3) as i64, 1 + below(23) as u32);
        let on = |day| {
            let warnings =
                move |it: &Crowd| it.warnings + if day == wave && it.region == region { 6 } else { 0 };
            let present = fleet.iter().filter(|it| it.platform < 2 || day >= grows);
            present.map(|it| Crowd { warnings: warnings(it), ..*it }).collect()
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
        seed: u8,
    ) -> (Vec<ReleaseReport>, Vec<ReleaseSummary>) {
        let (mut out, mut not_out, noise) = (Vec::new(), Vec::new(), &mut Noise::from_seed([seed; 32]));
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
}

/// Holds the counts of `report` against all the events of these `days`.
fn judge(verdicts: &mut Verdicts, kind: &str, report: &ReleaseReport, days: &[Vec<Crowd>]) {
    let truths = Vec::from_iter(days.iter().map(|fleet| with_truth(report, fleet, 1)));
    let old = Vec::from_iter(days[0].iter().copied().filter(|it| it.has_old_app || !it.can_answer));
    for (at, (count, of_old_phones)) in with_truth(report, &old, 1).into_iter().enumerate() {
        let verdict = (count.at_least, holds(&(count, truths.iter().map(|it| it[at].1).sum())));
        // They are few, so the others would hide their misses.
        for kind in [kind].into_iter().chain((of_old_phones > 0).then_some("rows with old phones")) {
            verdicts.entry(kind.into()).or_default().push(verdict);
        }
    }
}

#[test]
fn unmarked_intervals_and_lower_bounds_hold_on_any_fleet() {
    let [by_upload, by_day] = ["region, platform", "event_date, region, platform"].map(Jobs::grouped_by);
    let (whole_week, verdicts) = (Selection { to: Some(15 * 24), ..FIRST_DAY }, &mut Verdicts::new());
    for seed in 0..250 {
        let mut dice = (0u8..).flat_map(|at| Hash::of(&[seed, at]).0).map(u64::from);
        let week = Week::drawn(|end| dice.next().unwrap() % end);
        let uploaded = week.releases(&by_upload, |day| &week.fleets[day], seed);
        for report in &uploaded.0 {
            judge(verdicts, "releases", report, &week.fleets[report.slots.start.day().0 as usize - 8..][..1]);
        }
        let dated = week.releases(&by_day, |_| &week.fleets[0], seed);
        for (kind, jobs, (out, not_out), selection, days) in
            [("sums", &by_upload, uploaded, whole_week, 7), ("days", &by_day, dated, FIRST_DAY, 1)]
        {
            let out = Vec::from_iter(out.iter().map(|it| (&jobs.0[0], it)));
            for by in [&["region", "platform"][..], &["region"], &["platform"], &[]] {
                let by = Vec::from_iter(by.iter().map(|it| it.to_string()));
                judge(
                    verdicts,
                    kind,
                    &sum(&out, &not_out, Some(&by), selection).unwrap(),
                    &week.fleets[..days],
                );
            }
        }
    }
    assert_eq!(verdicts.len(), 4);
    for (kind, all) in verdicts {
        for is_marked in [false, true] {
            let those: Vec<_> = all.iter().filter(|it| it.0 == is_marked).collect();
            let held = those.iter().filter(|it| it.1).count() as f64 / those.len() as f64;
            println!("{kind}, marked {is_marked}: {held:.3} of {} hold", those.len());
            assert!(held >= 0.937 && those.len() >= all.len() / 8, "{kind}");
        }
    }
}
