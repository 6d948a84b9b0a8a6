//! Rates per phone, units, classes and dimensions beside a domain, from the phones' counting to each form of a result.

use query::{Interval, rolls::Class};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::LogNormal;

use super::*;
use crate::{LabelledRow, Presented, Samples};

const FETCHES: &str = "table = [{ name = 'fetches', expect = { share = 0.5, each = 2 } }]
    column = [{ name = 'region', of = 'phone', values = ['IN', 'BR'] },
              { name = 'link', of = 'fetches', domains = true },
              { name = 'ms', of = 'fetches', from = 0, to = 5000, optional = true },
              { name = 'bytes', of = 'fetches', from = 0, to = 100000000 }]";

/// Draws one phone's value.
type Shape<'a> = &'a dyn Fn(&mut ChaCha8Rng) -> f64;

/// A job, and the exact totals of a day's uploads.
struct Sent(CheckedJob, BTreeMap<CohortKey, Vec<u64>>);

fn fetch(region: &str, link: &str, ms: Option<i64>, bytes: i64) -> Columns {
    let names = [("region", region), ("link", link)].map(|(column, it)| (column, Value::Name(it.into())));
    let numbers = [("bytes", bytes), ("event_date", 1)].into_iter().chain(ms.map(|it| ("ms", it)));
    let all = names.into_iter().chain(numbers.map(|(column, it)| (column, Value::Integer(it))));
    Columns(all.map(|(column, it)| (column.into(), it)).collect())
}

impl Sent {
    /// Each of the `phones` has its rows, and stands for so many.
    fn of(options: &str, what: &str, phones: &[(Vec<Columns>, u64)]) -> Self {
        let sql = format!("SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 1{options}) {what}");
        let job = query::compile("a", &sql, &FETCHES.parse().unwrap(), Slot(0)).unwrap();
        let (question, job) = (job.question.parse::<Question>().unwrap(), job.check_for(false).unwrap());
        let (question, mut coins, mut sums) =
            (question.for_counting(&job), ChaCha8Rng::seed_from_u64(1), BTreeMap::new());
        for (rows, copies) in phones {
            for cell in question.cells(&job, rows.iter(), &(), || coins.random()) {
                let sums: &mut Vec<u64> = sums.entry(cell.cohort).or_insert(vec![0; job.columns()]);
                let sent = [1].into_iter().chain(cell.counts.iter().copied());
                sums.iter_mut().zip(sent).for_each(|(sum, it)| *sum += copies * u64::from(it));
            }
        }
        Self(job, sums)
    }

    fn day(&self, day: u32, noise: &mut Noise) -> ReleaseReport {
        let (Self(job, sums), slots) = (self, Day(day).slots());
        let calibration = job.scheduled(slots).unwrap().calibration;
        let row = |(cohort, sums): (&CohortKey, &Vec<u64>)| {
            Some(Row { cohort: *cohort, values: calibration.release(sums, noise)? })
        };
        let release = Release {
            salt: Hash::default(),
            job: job.id(),
            slots,
            rows: sums.iter().filter_map(row).collect(),
        };
        let domains = Vec::from_iter(job.dimensions.iter().map(|it| it.domain.clone()));
        label(job, &domains, &release, Hash::default(), Context::default()).unwrap()
    }

    /// Of two days.
    fn sum(&self, by: &[&str]) -> ReleaseReport {
        let noise = &mut Noise::from_seed([2; 32]);
        let (days, by) =
            ([8, 9].map(|day| self.day(day, noise)), Vec::from_iter(by.iter().map(|it| it.to_string())));
        sum(&days.each_ref().map(|it| (&self.0, it)), &[], Some(&by), Selection::default()).unwrap()
    }

    fn csv(&self, report: ReleaseReport) -> String {
        let mut export = Export::new([&self.0].into_iter(), Selection::default()).unwrap();
        export.add(&self.0, report).unwrap();
        String::from_utf8(export.finish(&[]).unwrap().write(Format::Csv)).unwrap()
    }
}

fn labels(row: &LabelledRow) -> String {
    Vec::from_iter(row.labels.iter().map(Value::to_string)).join(" ")
}

fn is_near(found: Interval, truth: f64, share: f64) -> bool {
    [found.value, found.low, found.high].iter().all(|it| (it / truth - 1.0).abs() <= share)
}

/// So many `phones` of one region with one fetch each, which stand for so many `copies`, and their p50, p95 and p99.
fn timed(
    phones: usize,
    copies: u64,
    mut ms: impl FnMut(&mut ChaCha8Rng) -> f64,
) -> (Vec<(Vec<Columns>, u64)>, [f64; 3]) {
    let dice = &mut ChaCha8Rng::seed_from_u64(3);
    let mut all = Vec::from_iter((0..phones).map(|_| ms(dice) as i64));
    all.sort_unstable();
    let truths = [50, 95, 99].map(|it| all[phones * it / 100].min(5000) as f64);
    let alike = all
        .chunk_by(|a, b| a == b)
        .map(|it| (vec![fetch("IN", "a.com", Some(it[0]), 0)], copies * it.len() as u64));
    (alike.collect(), truths)
}

const PERCENTILES: &str = "region, PERCENTILE_CONT(ms, 0.5) AS p50, PERCENTILE_CONT(ms, 0.95) AS p95, PERCENTILE_CONT(ms, 0.99) AS p99";

/// If each of 2,000 intervals holds 95 times in 100, under 1,850 do with a chance of less than one in a million.
#[test]
fn percentiles_are_within_a_tenth_in_a_large_cohort_and_their_intervals_hold_in_any() {
    let around = |median: f64, spread| LogNormal::new(median.ln(), spread).unwrap();
    let shapes: [(&str, Shape<'_>); 4] = [
        ("log-normal", &|dice| dice.sample(around(51.0, 0.8))),
        ("two peaks", &|dice| {
            let is_slow = dice.random_bool(0.03);
            dice.sample(if is_slow { around(4000.0, 0.5) } else { around(40.0, 0.4) })
        }),
        ("a heavy tail", &|dice| 5001f64.powf(dice.random())),
        ("even", &|dice| dice.random_range(0.0..5001.0)),
    ];
    for (shape, ms) in shapes {
        for (phones, copies) in [(100_000, 34), (100_000, 2), (20_000, 1), (4000, 1)] {
            let (fleet, truths) = timed(phones, copies, ms);
            let sent = Sent::of("", &format!("{PERCENTILES} FROM fetches GROUP BY 1"), &fleet);
            let (noise, mut held, mut worst) = (&mut Noise::from_seed([1; 32]), [0; 3], [0f64; 3]);
            for _ in 0..2000 {
                let report = sent.day(8, noise);
                for (at, (found, truth)) in report.rows[0].measures.iter().zip(truths).enumerate() {
                    let found = found.unwrap();
                    held[at] += u32::from((found.low..=found.high).contains(&truth));
                    worst[at] = worst[at].max((found.value / truth - 1.0).abs());
                    assert!(copies < 34 || is_near(found, truth, 0.2), "{shape}: {found:?} for {truth}");
                }
            }
            println!(
                "{shape}, {} phones: {held:?} of 2,000 hold, and are at worst {worst:.3?} off",
                phones as u64 * copies
            );
            assert!(held.iter().all(|it| *it >= 1850) && (copies < 34 || worst.iter().all(|it| *it < 0.1)));
        }
    }
}

#[test]
fn no_form_of_a_result_shows_the_classes() {
    let (mut fleet, [median, ..]) = timed(20_000, 100, |dice| dice.random_range(0.0..400.0));
    // These have no value, and are in the count but in no percentile.
    fleet.push((vec![fetch("IN", "a.com", None, 0)], 1_000_000));
    fleet.push((vec![fetch("BR", "a.com", Some(3000), 0)], 2_000_000));
    let sent = Sent::of("", &format!("{PERCENTILES}, COUNT(*) AS n FROM fetches GROUP BY 1"), &fleet);
    let day = sent.day(8, &mut Noise::from_seed([1; 32]));
    assert_eq!(
        (&day.dimensions[..], day.withheld, day.per_phone),
        (&["region".to_owned()][..], Some(0), true)
    );
    for (report, days) in [(&day, 1.0), (&sent.sum(&["region"]), 2.0)] {
        let [india, brazil] = &report.rows[..] else { panic!("{report:?}") };
        assert!(
            is_near(india.measures[0].unwrap(), median, 0.1)
                && is_near(brazil.measures[0].unwrap(), 3000.0, 0.1)
        );
        assert!(
            is_near(india.estimates[1].interval(), days * 3e6, 0.05) && india.estimates[1].at_least,
            "{india:?}"
        );
    }
    let [p50, p95, _] = sent.sum(&[]).rows[0].measures[..] else { panic!() };
    assert!(p50.unwrap().low < 400.0 && p50.unwrap().high > 2750.0 && is_near(p95.unwrap(), 3000.0, 0.1));
    let (page, csv) = (Samples::page(&[Box::new(Samples::of(&sent.0, &day, 0))]), sent.csv(day.clone()));
    assert!(
        !page.contains("class") && !csv.lines().next().unwrap().contains("class") && csv.lines().count() == 3
    );
}

#[test]
fn percentiles_by_the_day_of_the_event_are_put_together() {
    let (fleet, [median, ..]) = timed(20_000, 100, |dice| dice.random_range(0.0..400.0));
    let sent = Sent::of("", &format!("event_date, {PERCENTILES} FROM fetches GROUP BY 1, 2"), &fleet);
    let report = sent.sum(&["event_date"]);
    assert_eq!(Vec::from_iter(report.rows.iter().map(labels)), ["1970-01-08", "1970-01-09"]);
    assert!(report.rows.iter().all(|it| is_near(it.measures[0].unwrap(), median, 0.1)));
}

/// The slow phones are too few for their class to be released, and are most of the average.
#[test]
fn an_average_beside_percentiles_allows_for_withheld_classes() {
    let fleet =
        [(5, 20_000), (5000, 60)].map(|(ms, phones)| (vec![fetch("IN", "a.com", Some(ms), 0)], phones));
    let sent = Sent::of(
        ", per = 'phone'",
        "AVG(IF(ms > 100, 1, 0)), PERCENTILE_CONT(ms, 0.999) FROM fetches",
        &fleet,
    );
    let [share, slowest] = sent.day(8, &mut Noise::from_seed([1; 32])).rows[0].measures[..] else { panic!() };
    assert!(share.unwrap().high > 0.1 && slowest.unwrap().high == 5000.0, "{share:?} {slowest:?}");
}

#[test]
fn a_sum_in_units_is_shown_and_added_up_in_full() {
    let fleet = Vec::from_iter((0..5000).map(|at| (vec![fetch("IN", "a.com", None, 20_000 * at)], 400)));
    let (sent, truth) =
        (Sent::of("", "region, SUM(bytes) AS b, AVG(bytes) FROM fetches GROUP BY 1", &fleet), 1e14);
    let day = sent.day(8, &mut Noise::from_seed([1; 32]));
    for (report, days) in [(&day, 1.0), (&sent.sum(&["region"]), 2.0)] {
        let (row, wide) =
            (&report.rows[0], report.columns.iter().position(|it| it.name == "b_wide").unwrap());
        assert!(
            [1, wide].iter().all(|at| is_near(row.estimates[*at].interval(), days * truth, 0.03)),
            "{row:?}"
        );
        assert!(
            is_near(row.measures[0].unwrap(), 5e7, 0.03) && !row.estimates[1].at_least && !report.per_phone
        );
        assert!((1e11..1e12).contains(&report.columns[1].standard_deviation), "{:?}", report.columns);
    }
}

#[test]
fn every_form_of_a_result_says_that_its_rates_are_per_phone() {
    let busy = Vec::from_iter((0..50).map(|_| fetch("IN", "a.com", Some(900), 0)));
    let fleet = [(busy, 100_000), (vec![fetch("IN", "a.com", Some(1), 0)], 300_000)];
    let what = "region, COUNTIF(ms > 100) / COUNT(*) AS slow FROM fetches GROUP BY 1";
    for (options, is_per_phone) in [(", per = 'phone'", true), ("", false)] {
        let sent = Sent::of(options, what, &fleet);
        for report in [sent.day(8, &mut Noise::from_seed([1; 32])), sent.sum(&[])] {
            let json = serde_json::to_string(&Presented::of(&sent.0, report.clone())).unwrap();
            let labels = [
                json.contains(r#""per_phone":true"#),
                report.heading_of(&report.measures[0]) == "slow (per phone)",
                Samples::page(&[Box::new(Samples::of(&sent.0, &report, 0))])
                    .contains("tally_result_per_phone{"),
                report.counts().any(|at| report.columns[at].name == "active_phone_days"),
                is_near(report.rows[0].measures[0].unwrap(), 0.25, 0.02),
            ];
            assert_eq!(labels, [is_per_phone; 5], "{report:?}");
        }
        let csv = sent.csv(sent.day(8, &mut Noise::from_seed([1; 32])));
        assert_eq!(csv.lines().next().unwrap().ends_with(",per_phone"), is_per_phone);
    }
}

#[test]
fn domains_are_counted_and_added_up_by_what_is_beside_them() {
    let long = "a-name-that-has-forty-eight-letters-in-all.co.uk";
    let fleet = [("IN", "a.com", 9000), ("BR", "a.com", 6000), ("BR", long, 4000), ("MX", "a.com", 3000)];
    let fleet = fleet.map(|(region, link, phones)| (vec![fetch(region, link, None, 0)], 100 * phones));
    let sent = Sent::of("", "region, link, COUNT(*) AS n FROM fetches GROUP BY 1, 2", &fleet);
    let found = |report: &ReleaseReport| {
        let row = |it: &LabelledRow| {
            (labels(it), (it.estimates[1].value + 50_000) / 100_000, it.estimates[1].at_least)
        };
        BTreeMap::from_iter(
            report.rows.iter().map(row).map(|(labels, count, is_low)| (labels, (count, is_low))),
        )
    };
    let day = sent.day(8, &mut Noise::from_seed([1; 32]));
    let short =
        format!("a-name-that-has-forty-..-all.co.uk..{} BR", &Hash::of(long.as_bytes()).to_string()[..10]);
    let expected = [
        ("a.com IN", (9, false)),
        ("a.com BR", (6, false)),
        (&short, (4, false)),
        ("a.com (other)", (3, true)),
    ];
    assert_eq!(
        (found(&day), &day.dimensions[..]),
        (expected.map(|(labels, it)| (labels.into(), it)).into(), &["link".into(), "region".into()][..])
    );
    assert_eq!(found(&sent.sum(&["link"]))["a.com"], (36, true));
    assert_eq!(found(&sent.sum(&["region"]))["BR"], (20, true));
    assert!(sent.csv(day).contains(",a.com,IN,"));
}

/// Their SDK reads coverage and the count by schema, and skips the job and its roll.
#[test]
fn phones_that_lack_a_jobs_edition_are_not_among_those_that_answered() {
    let schema: Schema = SCHEMA.parse().unwrap();
    let sql = "SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 1, per = 'phone') COUNT(*) AS n FROM warnings GROUP BY region";
    let job = query::compile("a", sql, &schema, Slot(0)).unwrap();
    let roll = |class: Class| class.roll(None, Day(0), rolls::EPSILON).unwrap().check_for(false).unwrap();
    let rolls = Vec::from_iter(Class::of(&job, &schema, schema.size()).into_iter().map(roll));
    assert!(matches!(&rolls[..], [roll] if roll.question.parse::<Question>().unwrap().edition() == 3));
    let others = [
        query::coverage::job("b", Slot(0), &schema),
        query::respondents::job_for(&job, Day(0), &schema).unwrap(),
    ];
    let [job, coverage, by_schema] =
        [job, others[0].clone(), others[1].clone()].map(|it| it.check_for(false).unwrap());
    let fleet = [CALM, Crowd { region: 1, ..CALM }, Crowd { region: 1, edition: 2, ..CALM }];
    let report =
        Jobs([job, coverage, by_schema], rolls).day(Day(8), &fleet, 0, &mut Noise::from_seed([1; 32]));
    let [whole, half] = &report.rows[..] else { panic!("{report:?}") };
    assert!(is_near(report.answered.unwrap(), 2.0 / 3.0, 0.01) && report.caveats.contains(&Caveat::Partial));
    assert!(
        !whole.partial && half.partial && half.estimates[1].high >= 24_000 && report.can_answer.is_none()
    );
    assert!(
        is_near(half.answered.unwrap(), 0.5, 0.02) && is_near(half.phone_days.unwrap(), 200_000.0, 0.1),
        "{half:?}"
    );
}

/// Anybody can write a job's question and notes.
#[test]
fn classes_and_dimensions_that_do_not_fit_their_job_are_passed_over() {
    let fleet = [(vec![fetch("IN", "a.com", Some(1), 0)], 100_000)];
    let Sent(job, sums) = Sent::of("", "event_date, COUNT(*) FROM fetches GROUP BY 1", &fleet);
    let (mut question, mut notes) = (job.question.parse::<Question>().unwrap(), Notes::of(&job));
    question.beside = vec![protocol::Dimension { column: "region".into(), ..job.dimensions[0].clone() }];
    notes.classes = Some(question::Classes { buckets: 8, edges: (0..=48).collect() });
    let mut odd = protocol::Job { question: question.text(), notes: notes.text(), ..(*job).clone() };
    odd.dimensions[0].domain = protocol::Domain::Range { first: 0, count: 7 };
    let sums = sums.into_values().map(|it| (1.into(), it)).collect();
    let sent = Sent(odd.check_for(false).unwrap(), sums);
    let day = sent.day(8, &mut Noise::from_seed([1; 32]));
    assert!(!question.fits(&sent.0) && day.dimensions == ["event_date"] && day.rows.len() == 1);
    assert_eq!(sent.csv(day).lines().count(), 2);
}
