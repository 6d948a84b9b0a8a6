//! The rates, averages and percentiles of a day whose phones are not all in.

use super::*;
use crate::{Samples, Table};

/// A tenth of the punctual phones block their warning, and all the late ones do. Each late instalment is withheld.
fn with_late_phones_that_differ(late: u64) -> Vec<Crowd> {
    let blocking = stragglers(Crowd { blocked: 1, ..CALM }, 5000, late);
    Vec::from_iter(blocking.chain([Crowd { phones: 45_000, warned: 45_000, ..CALM }]))
}

#[test]
fn a_final_days_measures_allow_for_the_phones_in_its_withheld_instalments() {
    let (fleet, share) = (with_late_phones_that_differ(300), 6800.0 / 51_800.0);
    for (number, truth) in [
        ("COUNTIF(is_blocked = 1) / COUNT(*)", share),
        ("100 * COUNTIF(is_blocked = 1) / COUNT(*)", 100.0 * share),
        ("AVG(is_blocked)", share),
        ("COUNTIF(is_blocked = 1) / COUNTIF(is_blocked = 0)", 6800.0 / 45_000.0),
        ("PERCENTILE_CONT(is_blocked, 0.875)", 1.0),
    ] {
        let options = if number.starts_with("PERCENTILE") { "" } else { ", per = 'phone'" };
        let jobs = Jobs::with_options(options, &format!("event_date, {number} FROM warnings GROUP BY 1"));
        let day = |seed| jobs.sum(&jobs.week(&fleet, seed), None, &[], FIRST_DAY).rows.remove(0);
        let days = Vec::from_iter((0..20).map(day));
        assert!(days.iter().all(|it| !it.lacks.contains(&Lack::Instalments)), "{number}");
        let found = Vec::from_iter(days.iter().map(|it| it.measures[0].unwrap()));
        let held = found.iter().filter(|it| (it.low..=it.high).contains(&truth));
        assert!(held.count() > 10, "{number} is {truth}, and read {:?}", &found[..3]);
    }
}

#[test]
fn a_large_punctual_fleets_rate_stays_narrow() {
    let fleet = [Crowd { phones: 4_000_000, warned: 2_000_000, warnings: 2, blocked: 1, ..CALM }];
    let jobs = Jobs::selecting("event_date, COUNTIF(is_blocked = 1) / COUNT(*)", "GROUP BY 1");
    let rate = jobs.sum(&jobs.week(&fleet, 0), None, &[], FIRST_DAY).rows[0].measures[0].unwrap();
    assert!(rate.high - rate.low < 0.02, "{rate:?}");
}

#[test]
fn every_format_tells_a_day_that_lacks_instalments_from_a_final_one() {
    let jobs = Jobs::selecting("event_date, COUNTIF(is_blocked = 1) / COUNT(*) AS rate", "GROUP BY 1");
    let (job, week) = (&jobs.0[0], jobs.week(&with_late_phones_that_differ(0), 0));
    for (instalments, is_marked) in [(1, true), (7, false)] {
        let day = jobs.sum(&week[..instalments], None, &["event_date"], FIRST_DAY);
        let mut table = Table::default();
        table.add_rows(job, &day).unwrap();
        let row: serde_json::Value = serde_json::from_slice(&table.write(Format::JsonLines)).unwrap();
        assert_eq!(row["caveats"], if is_marked { "lacks:instalments" } else { "" }, "{row}");
        assert_eq!(day.headline().to_string().contains("lacks:instalments"), is_marked);
        let page = Samples::page(&[std::sync::Arc::new(Samples::of(job, &day, 0))]);
        let is_mark = |it: &str| {
            it.starts_with("tally_result_caveat{") && it.ends_with(",caveat=\"lacks:instalments\"} 1")
        };
        assert_eq!(page.lines().any(is_mark), is_marked, "{page}");
    }
}
