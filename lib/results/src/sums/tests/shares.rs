//! Drawn fleets in which some phones of every cohort do not answer, judged by the whole fleet's events.

use query::Interval;

use super::*;

/// Of each kind. If each of 7,000 claims holds 95 times in 100, under 93.7% do with a chance of less than one in a million.
const FLEETS: u32 = 10_000;
const BAR: f64 = 0.937;

/// Adds to each of a fleet's `crowds` so many in 1,000 more phones, which are `changed`.
fn with_some(crowds: &[Crowd], in_1000: u64, changed: impl Fn(Crowd) -> Crowd) -> Vec<Crowd> {
    let part =
        |it: &Crowd| Crowd { phones: it.phones * in_1000 / 1000, warned: it.warned * in_1000 / 1000, ..*it };
    crowds.iter().flat_map(|it| [*it, changed(part(it))]).collect()
}

/// Draws fleets of 100,000 to 40 million phones, which are `changed` by a number from 50 to 1,499, and checks their counts, rates
/// and shares. Half of the releases have no census of their own day. Returns the share of rows that have any mark.
fn share_marked(jobs: &Jobs, changed: impl Fn(&[Crowd], u64) -> Vec<Crowd>) -> f64 {
    let (mut claims, mut marked) = (BTreeMap::<_, Vec<bool>>::new(), Vec::new());
    for seed in 0..FLEETS {
        let mut dice = (0..).flat_map(|at| Hash::of(format!("{seed} {at}").as_bytes()).0).map(u64::from);
        let mut below = |end: u64| (256 * dice.next().unwrap() + dice.next().unwrap()) % end;
        let unit = [100, 400, 2000, 10_000, 40_000][below(5) as usize];
        let crowd = |(region, in_1000): (i64, u64)| {
            let (phones, warnings) = (unit * in_1000, [1, 1, 2, 4][below(4) as usize]);
            Crowd { region, phones, warned: phones * (2 + below(8)) / 100, warnings, ..CALM }
        };
        let healthy = [(0, 700), (1, 250), (2, 50)].map(crowd);
        let fleet = changed(&healthy, 50 + below(1450));
        let noise = &mut Noise::from_seed(Hash::of(&seed.to_le_bytes()).0);
        let report = jobs.day_after(Day(9), (Day(8 + seed % 2), &fleet), &fleet, 0, noise);

        let answering = Vec::from_iter(fleet.iter().copied().filter(|it| it.can_answer && !it.has_old_app));
        let phones = |crowds: &[Crowd], region: Option<&Value>| {
            let own = crowds.iter().filter(|it| region.is_none_or(|only| *only == Value::Integer(it.region)));
            own.map(|it| it.phones as f64).sum::<f64>()
        };
        let mut claim = |kind, it: Interval, truth: f64| {
            claims.entry(kind).or_default().push((it.low..=it.high).contains(&truth));
        };
        claim("shares", report.answered.unwrap(), phones(&answering, None) / phones(&fleet, None));
        let truths = with_truth(&report, &fleet, 1).into_iter().zip(with_truth(&report, &answering, 1));
        for (row, ((count, of_all), (_, of_answering))) in report.rows.iter().zip(truths) {
            claim("counts", count.interval(), if row.partial { of_answering } else { of_all } as f64);
            let truth = 1000.0 * of_answering as f64 / phones(&answering, row.labels.first());
            // Even a partial row reaches the whole count, if the absent are like the rest.
            if (1000.0 * of_all as f64 / phones(&fleet, row.labels.first()) / truth - 1.0).abs() < 0.01 {
                claim("whole counts", count.interval(), of_all as f64);
            }
            row.rates.iter().for_each(|rate| claim("rates", rate.interval, truth));
            assert!(!row.lacks.contains(&Lack::Phones) && row.phone_days.is_some() == (seed % 2 == 1));
            let is_explained = |it: &Caveat| matches!(it, Caveat::Partial | Caveat::Unmeasured);
            marked.push(row.partial || report.caveats.iter().any(is_explained));
        }
    }
    let share = |found: &[bool]| found.iter().filter(|it| **it).count() as f64 / found.len() as f64;
    for (kind, found) in &claims {
        println!("{kind}: {:.4} of {} hold", share(found), found.len());
    }
    println!("{:.4} of rows are marked", share(&marked));
    assert!(claims.len() == 4 && claims.values().all(|it| it.len() >= 7000 && share(it) >= BAR));
    share(&marked)
}

#[test]
fn a_healthy_fleet_has_no_mark() {
    assert_eq!(share_marked(&Jobs::grouped_by("region"), |fleet, _| fleet.into()), 0.0);
}

#[test]
fn new_and_wiped_phones_mark_nothing() {
    let marked = share_marked(&Jobs::grouped_by("region"), |fleet, _| {
        let wiped = with_some(fleet, 3, |it| Crowd { can_answer: false, ..it });
        with_some(&wiped, 3, |it| Crowd { can_answer: false, warned: 0, ..it })
    });
    assert_eq!(marked, 0.0);
}

/// The job was made during one rollout, and another follows it.
#[test]
fn the_rollout_of_a_column_that_the_job_does_not_read_marks_nothing() {
    let Jobs([job, coverage, respondents], rolls) = Jobs::grouped_by("region");
    let notes = Notes { least_schema: Notes::of(&job).schema_size.map(|it| it - 3), ..Notes::of(&job) };
    let job = protocol::Job { notes: notes.text(), ..protocol::Job::clone(&job) }.check_for(false).unwrap();
    let rollout = |fleet: &[Crowd], in_1000| {
        with_some(fleet, in_1000, |it| Crowd { newer_by: [-3, 3][in_1000 as usize % 2], ..it })
    };
    assert_eq!(share_marked(&Jobs([job, coverage, respondents], rolls), rollout), 0.0);
}

#[test]
fn the_rollout_of_a_column_that_it_reads_is_marked() {
    let rollout =
        |fleet: &[Crowd], in_1000| with_some(fleet, in_1000, |it| Crowd { has_old_app: true, ..it });
    assert!(share_marked(&Jobs::grouped_by("region"), rollout) > 0.99);
}

#[test]
fn a_twentieth_on_an_old_sdk_is_marked_and_may_be_thrice_as_busy() {
    let marked = share_marked(&Jobs::grouped_by("region"), |fleet, drawn| {
        with_some(fleet, 53, |it| Crowd { can_answer: false, warned: it.warned * (1 + drawn % 3), ..it })
    });
    assert!(marked > 0.5);
}

/// SDKs up to `7b0cf15e` report no size above 2^32 − 1.
#[test]
fn earlier_sdks_count_among_those_that_answered_where_the_schema_has_over_32_bits() {
    let large = SCHEMA.replacen('[', "[{ name = 'bytes', of = 'warnings', from = 0, to = 10000000000 }, ", 1);
    let schema: Schema = large.parse().unwrap();
    let sql =
        "SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 1) region, COUNT(*) FROM warnings GROUP BY 1";
    let job = query::with_least_schema(query::compile("a", sql, &schema, Slot(0)).unwrap(), &schema, &[]);
    let respondents = query::respondents::job_for(&job, Day(0), &schema).unwrap();
    let all = [job, query::coverage::job("b", Slot(0), &schema), respondents];
    let jobs = Jobs(all.map(|it| it.check_for(false).unwrap()), Vec::new());
    let earlier = Crowd { newer_by: i64::from(u32::MAX) - schema.size(), ..CALM };
    for fleet in [[earlier; 2], [earlier, CALM]] {
        let report = jobs.day(Day(8), &fleet, 0, &mut Noise::from_seed([0; 32]));
        let (row, answered) = (&report.rows[0], report.answered.unwrap());
        assert!(answered.low > 0.98 && !row.estimates[1].at_least, "{answered:?}");
        assert!((row.rates[0].interval.value - 60.0).abs() < 6.0, "{:?}", row.rates);
    }
}
