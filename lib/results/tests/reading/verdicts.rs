//! How often a rollout's verdict is right, and which marks it heeds. `make verdicts` prints the figures, from more trials.

use query::{Caveat, rollout::RolloutError, verdict::Verdict};
use question::Stage;
use results::{Context, Lack, ReleaseStanding, ReleaseSummary, StageReport};

use crate::trials::{EVEN, RATES, RETURNING, TENTH, Trial, compiled};

const ANY: &[Verdict] = &[Verdict::Better, Verdict::Worse, Verdict::Unbalanced];
const HABITS: Trial = Trial { classes: RETURNING, has_habits: true, ..TENTH };
/// The candidate is plainly better by its aim.
const PLAIN: Trial = Trial { changes: [-0.05, 0.0, 0.0, 0.0], days: 4, ..TENTH };

/// The share of so many `trials` that had one of these `verdicts` on some day.
fn share_reaching(trial: Trial, verdicts: &[Verdict], trials: u64) -> f64 {
    let prepared = trial.prepare();
    let reaches = |seed: &u64| {
        let stage = prepared.judge(&prepared.releases(*seed, |_, _| Context::default()));
        stage.days.iter().any(|it| verdicts.contains(&it.verdict))
    };
    let share = (0..trials).filter(reaches).count() as f64 / trials as f64;
    println!("{:5.1}% {verdicts:?} {trial:?}", 100.0 * share);
    share
}

fn half_a_point(sign: f64, fleet: Trial) -> Trial {
    Trial { changes: [sign * 0.005, 0.0, 0.0, 0.0], days: 7, ..fleet }
}

/// In a small fleet noise outweighs chance, and the boundary is tightest. At 3.5%, over 14 of 100 comes once in a million runs.
#[test]
fn equal_models_seldom_get_a_winner_though_they_are_read_daily() {
    for trial in [Trial { phones: 60_000, percent: 50, ..TENTH }, HABITS] {
        assert!(share_reaching(trial, ANY, 100) <= 0.15);
    }
}

/// At 90%, under 150 of 200 comes less than once in a million runs.
#[test]
fn half_a_point_is_found_on_a_tenth_of_the_fleet_within_a_week() {
    for (sign, verdict) in [(-1.0, Verdict::Better), (1.0, Verdict::Worse)] {
        assert!(share_reaching(half_a_point(sign, TENTH), &[verdict], 200) >= 0.75);
    }
}

#[test]
#[ignore = "takes some minutes: `make verdicts`"]
fn equal_models_get_a_winner_in_at_most_a_twentieth_of_a_thousand_trials() {
    for (phones, percent) in [(40_000_000, 1), (40_000_000, 10), (40_000_000, 50), (60_000, 50)] {
        for fleet in [TENTH, HABITS] {
            assert!(share_reaching(Trial { phones, percent, ..fleet }, ANY, 1000) <= 0.05);
        }
    }
}

#[test]
#[ignore = "takes a minute: `make verdicts`"]
fn half_a_point_is_found_in_four_fifths_of_a_thousand_trials() {
    for fleet in [TENTH, Trial { classes: EVEN, ..HABITS }, HABITS] {
        for (sign, verdict) in [(-1.0, Verdict::Better), (1.0, Verdict::Worse)] {
            assert!(share_reaching(half_a_point(sign, fleet), &[verdict], 1000) >= 0.8);
        }
    }
    let harm = Trial { percent: 1, changes: [0.0, 0.05, 0.0, 0.0], days: 3, ..HABITS };
    assert!(share_reaching(harm, &[Verdict::Worse], 1000) >= 0.8);
}

#[test]
fn a_guard_or_a_crash_stops_a_candidate_that_is_better_by_its_aim() {
    let guarded = Trial { changes: [-0.05, 0.0, 0.05, 0.0], ..PLAIN };
    let crashing = [0.0, 0.98].map(|survivors| (Trial { survivors, ..PLAIN }, Verdict::Unbalanced, 1));
    for (trial, verdict, days) in crashing.into_iter().chain([(guarded, Verdict::Worse, 2)]) {
        let prepared = trial.prepare();
        let stage = prepared.judge(&prepared.releases(1, |_, _| Context::default()));
        assert_eq!((stage.verdict(), stage.days.len()), (verdict, days), "{trial:?}");
    }
}

fn verdicts(stage: &StageReport) -> Vec<Verdict> {
    stage.days.iter().map(|it| it.verdict).collect()
}

/// The guards are far better, so that none is worse by chance.
#[test]
fn a_verdict_has_the_estimates_and_marks_of_its_sums() {
    use Verdict::{Better, Undecided};
    let prepared = Trial { changes: [-0.05; 4], ..PLAIN }.prepare();
    let with = |place, caveat: Caveat| {
        let caveats = |at, day| Vec::from_iter(((at, day) == (place, 2)).then(|| caveat.clone()));
        prepared.releases(1, |at, day| Context { caveats: caveats(at, day), ..Context::default() })
    };
    let mut evidence = with(0, Caveat::Unverified);
    let stage = prepared.judge(&evidence);
    assert_eq!(verdicts(&stage), [Undecided, Better, Better, Better]);
    let releases = Vec::from_iter(evidence["trial.overruled"].0[1..].iter().map(|(job, it)| (*job, it)));
    let sum = results::sum(&releases, &[], None, Default::default()).unwrap();
    let aim = stage.rates[0].reading.as_ref().unwrap();
    assert_eq!(aim.arms.map(Some), [0, 1].map(|arm| sum.rows[arm].measures[0]));
    assert!(
        aim.caveats == sum.caveats
            && aim.caveats.contains(&Caveat::Unverified)
            && aim.lacks.contains(&Lack::Hours)
    );

    let outgrown = Caveat::Outgrown { column: "score".into(), from: 5, to: 9 };
    assert_eq!(verdicts(&prepared.judge(&with(2, outgrown))), [Undecided, Better, Undecided, Undecided]);

    // A day waits for its guards, and a guard that has no numbers at all keeps the verdict back.
    let (job, last) = evidence.get_mut("trial.missed").unwrap().0.pop().unwrap();
    for (standing, days) in [(ReleaseStanding::Pending, 3), (ReleaseStanding::Lost, 4)] {
        let (slots, share) = (last.slots, privacy::Fraction::ONE);
        evidence.get_mut("trial.missed").unwrap().1 =
            vec![ReleaseSummary { job: job.id(), slots, share, standing, hours_missed: 0 }];
        assert_eq!(prepared.judge(&evidence).days.len(), days);
    }
    let guard = prepared.judge(&evidence).rates.remove(1).reading.unwrap();
    assert!(guard.days == 2 && guard.headline.contains("missing_releases:lost"), "{guard:?}");
    evidence.get_mut("trial.missed").unwrap().0.iter_mut().for_each(|(_, it)| it.rows.truncate(1));
    assert_eq!(verdicts(&prepared.judge(&evidence)), [Undecided; 4]);
}

#[test]
fn only_up_to_four_rates_with_daily_releases_can_judge() {
    let [aim, guard, ..] = RATES;
    let two = "COUNTIF(action = 'trusted') / COUNT(*) AS overruled, AVG(score) AS score FROM warnings";
    let jobs = compiled(&[(", days = 7", two), (", days = 7", guard)], 1).unwrap();
    assert_eq!(Vec::from_iter(jobs.iter().map(|it| &*it.name)), ["trial.overruled", "trial.missed", "trial"]);
    assert_eq!(Vec::from_iter(jobs.iter().map(|it| Stage::of(it).is_some())), [false, false, true]);
    for what in [
        "COUNT(*) AS n FROM warnings",
        "PERCENTILE_CONT(score, 0.5) AS m FROM warnings",
        "100 * COUNTIF(score = 9) / COUNT(*) AS r FROM warnings",
        &aim.replace("overruled", "arm"),
        &format!("platform, {aim} GROUP BY platform"),
    ] {
        assert!(matches!(compiled(&[("", what)], 1), Err(RolloutError::NotRates)), "{what}");
    }
    for options in [
        ", days = 1",
        ", days = 29",
        ", releases = '6h'",
        ", renew = TRUE",
        ", start = '2030-01-01T05:00:00Z'",
    ] {
        assert!(matches!(compiled(&[(options, aim)], 1), Err(RolloutError::Schedule)), "{options}");
    }
    assert!(matches!(compiled(&[("", aim), (", days = 7", guard)], 1), Err(RolloutError::Schedule)));
    assert!(matches!(compiled(&[("", aim), ("", aim)], 1), Err(RolloutError::Count)));
    assert!(matches!(
        compiled(&[two, guard, RATES[2], RATES[3]].map(|it| ("", it)), 1),
        Err(RolloutError::Count)
    ));
    assert!(matches!(compiled(&[("", aim), ("", "x FROM y")], 1), Err(RolloutError::Sql(1, _))));
    assert!(matches!(compiled(&[(", max_groups_contributed = 1", aim)], 1), Err(RolloutError::Sql(0, _))));
    assert!(matches!(compiled(&[(", per = 'row'", aim)], 1), Err(RolloutError::PerRow)));
    assert!([0, 100].iter().all(|it| matches!(compiled(&[("", aim)], *it), Err(RolloutError::Percent))));
}
