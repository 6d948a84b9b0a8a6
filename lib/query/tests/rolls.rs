//! Which jobs get a roll, which share one, and whom it counts.

use std::collections::BTreeMap;

use protocol::{Day, Job, Slot};
use query::{
    Caveat, Schema, compile, coverage,
    rolls::{self, Class},
};
use question::{Question, Value};

const BY_REGION: &str = "region, COUNT(*) FROM warnings GROUP BY 1";
const BY_SENDER: &str = "sender, COUNT(*) FROM warnings GROUP BY 1";
const OF_A_DOMAIN: &str = "region, COUNT(*) FROM warnings WHERE link_domain = 'example.com' GROUP BY 1";

struct CheckIn(BTreeMap<&'static str, Value>);

impl question::Row for CheckIn {
    fn get(&self, column: &str) -> Option<&Value> {
        self.0.get(column)
    }
}

fn schema() -> Schema {
    Schema::EXAMPLE.parse().unwrap()
}

fn job(options: &str, rest: &str) -> Job {
    let sql = format!("SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 1, {options}) {rest}");
    compile("a", &sql, &schema(), Slot(0)).unwrap()
}

/// The last, which has the regions if any does.
fn class(options: &str, rest: &str) -> Option<Class> {
    Class::of(&job(options, rest), &schema(), schema().size()).pop()
}

#[test]
fn a_job_has_one_only_if_coverage_does_not_give_its_phone_days() {
    for (options, rest, has_one) in [
        ("days = 28", BY_REGION, false),
        ("days = 28", "event_date, COUNT(*) FROM warnings WHERE link_domain = 'a.com' GROUP BY 1", true),
        ("days = 28", "event_date, region, COUNT(*) FROM warnings GROUP BY ALL", false),
        ("days = 29", "region, COUNT(*) FROM check_ins GROUP BY 1", true),
        ("releases = '6h'", "region, COUNT(*) FROM check_ins GROUP BY 1", false),
        ("releases = '6h', max_groups_contributed = 1", BY_REGION, false),
        ("releases = '6h, 1d'", BY_REGION, true),
        ("days = 29", BY_REGION, true),
        ("days = 28", OF_A_DOMAIN, true),
    ] {
        assert_eq!(class(options, rest).is_some(), has_one, "{options}: {rest}");
    }
    let after_growth = |rest| Class::of(&job("days = 28", rest), &schema(), schema().size() - 1).len();
    assert_eq!([BY_REGION, "region FROM check_ins GROUP BY 1", OF_A_DOMAIN].map(after_growth), [1, 1, 2]);
}

#[test]
fn jobs_share_one_only_if_the_same_phones_answer_them() {
    let all = [
        ("releases = '6h'", BY_REGION),
        ("releases = '6h, 1d'", BY_SENDER),
        ("releases = '3h'", BY_SENDER),
        ("releases = '6h'", "COUNT(*) FROM warnings"),
        ("releases = '6h'", OF_A_DOMAIN),
    ];
    let classes = all.map(|(options, rest)| class(options, rest).unwrap());
    for (at, own) in classes.iter().enumerate() {
        let roll = own.roll(None, Day(0), rolls::EPSILON).unwrap().check_for(false).unwrap();
        let served = Vec::from_iter((0..all.len()).filter(|it| classes[*it].is_counted_by(&roll)));
        assert_eq!(served, if at == 0 { vec![0, 1] } else { vec![at] });

        assert!(coverage::is_measuring(&roll) && Caveat::of(&roll).is_empty());
        assert!(
            rolls::lacking(&roll, Day(0), &schema(), &[]).is_empty() && !coverage::needs_newer_sdk(&roll)
        );
        // A phone that reaches every cap each day stays within it, so none holds back, however new.
        let daily = admission::spending::daily_rho_at_bounds(&roll);
        assert!(
            28.0 * daily <= roll.budget.unwrap().rho()
                && phone::Limits::default().share_of_day(&roll) < 0.0027
        );
    }
}

#[test]
fn it_counts_the_hours_of_apps_whose_schema_is_new_enough_in_their_region_and_in_the_total() {
    let roll = class("releases = '6h'", BY_REGION)
        .unwrap()
        .roll(None, Day(0), rolls::EPSILON)
        .unwrap()
        .check_for(false)
        .unwrap();
    let sent = |size: Option<i64>, region: &str| {
        let columns = [("region", Value::Name(region.into())), ("hours_covered", Value::Integer(30))];
        let row =
            CheckIn(columns.into_iter().chain(size.map(|it| ("schema_size", Value::Integer(it)))).collect());
        let cells =
            roll.question.parse::<Question>().unwrap().cells(&roll, [row].into_iter(), &(), rand::random);
        Vec::from_iter(cells.iter().map(|it| it.counts[0] - 1))
    };
    let size = schema().size();
    assert_eq!([Some(size), Some(size + 1), None].map(|it| sent(it, "BR")), [[30, 30]; 3]);
    assert_eq!((sent(Some(size - 1), "BR"), sent(Some(size), "a later region")), (vec![], vec![30]));
}

#[test]
fn one_for_domains_by_region_has_a_cohort_for_each_region() {
    let roll = class("days = 28", OF_A_DOMAIN).unwrap().roll(None, Day(0), rolls::EPSILON).unwrap();
    let (roll, listed) = (roll.clone().check_for(false).unwrap(), coverage::listed_regions(&roll));
    assert!(roll.is_opaque() && !rolls::has_total(&roll) && admission::check_size(&roll).is_ok());
    assert_eq!(listed.len() as u64 + 1, coverage::regions(&schema()).unwrap().domain.size());
    let question = roll.question.parse::<Question>().unwrap();
    for (cohort, region) in listed {
        let row = CheckIn([("region", region), ("hours_covered", Value::Integer(30))].into());
        assert_eq!(question.cells(&roll, [row].into_iter(), &(), rand::random)[0].cohort, cohort);
    }
}

#[test]
fn one_that_lacks_a_region_of_a_job_does_not_serve_it() {
    let of = |last: u32| {
        let schema =
            format!("column = [{{ name = 'region', of = 'phone', from = 0, to = {last} }}]").parse().unwrap();
        let sql =
            format!("SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 1, releases = '6h') {BY_REGION}");
        let job = compile("a", &sql, &schema, Slot(0)).unwrap();
        let notes = question::Notes { least_schema: Some(1), ..question::Notes::of(&job) };
        Class::of(&Job { notes: notes.text(), ..job }, &schema, 1).remove(0)
    };
    let serves =
        |roll: u32, job| of(job).is_counted_by(&of(roll).roll(None, Day(0), rolls::EPSILON).unwrap());
    assert_eq!([serves(2, 2), serves(3, 2), serves(2, 3)], [true, true, false]);
}

#[test]
fn an_app_that_answers_a_job_answers_its_rolls() {
    for rest in ["COUNT(*) FROM warnings", BY_SENDER, BY_REGION, OF_A_DOMAIN] {
        let rolls = rolls::lacking(&job("releases = '1h'", rest), Day(0), &schema(), &[]);
        let is_answered = |roll: &Job| schema().can_answer(roll, &roll.question.parse().unwrap());
        assert!(!rolls.is_empty() && rolls.iter().all(is_answered), "{rest}");
    }
}
