//! In a job with bounds of its own, a released number means what its SQL says. These use the phones' own counting, and no noise.

use std::collections::BTreeMap;

use protocol::{CheckedJob, CohortKey, Job, Slot};
use query::{Caveat, Schema, SqlError, Total, compile, estimate};
use question::{Notes, Question, Value};

/// A job, and the exact totals of each cohort.
struct Release(CheckedJob, BTreeMap<CohortKey, Vec<u64>>);

/// Written as `column=value column=value`.
struct Row(Vec<(String, Value)>);

impl question::Row for &Row {
    fn get(&self, column: &str) -> Option<&Value> {
        self.0.iter().find(|(name, _)| name == column).map(|(_, value)| value)
    }
}

fn row(text: &&str) -> Row {
    let value = |text: &str| text.parse().map_or(Value::Name(text.into()), Value::Integer);
    Row(text
        .split(' ')
        .filter_map(|it| it.split_once('='))
        .map(|(name, it)| (name.into(), value(it)))
        .collect())
}

fn job(what: &str) -> Result<Job, SqlError> {
    let sql =
        format!("SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 3, max_groups_contributed = 1) {what}");
    compile("a", &sql, &Schema::EXAMPLE.parse().unwrap(), Slot(0))
}

impl Release {
    /// 10,000 phones have each of the lists of rows.
    fn of(what: &str, phones: &[&[&str]]) -> Self {
        Self::counting(job(what).unwrap(), phones)
    }

    fn counting(job: Job, phones: &[&[&str]]) -> Self {
        let job = job.check_for(false).unwrap();
        let (question, mut totals) = (job.question.parse::<Question>().unwrap(), BTreeMap::new());
        for rows in phones {
            for cell in
                question.cells(&job, rows.iter().map(row).collect::<Vec<_>>().iter(), &(), rand::random)
            {
                let counts = cell.counts.iter().zip(&job.counters).map(|(count, it)| *count.min(&it.cap));
                let sums: &mut Vec<u64> = totals.entry(cell.cohort).or_insert(vec![0; job.columns()]);
                sums.iter_mut()
                    .zip([1].into_iter().chain(counts))
                    .for_each(|(sum, it)| *sum += 10_000 * u64::from(it));
            }
        }
        Self(job, totals)
    }

    /// Of the last cohort, which is the grand total if there is one.
    fn totals(&self) -> &[u64] {
        self.1.values().last().unwrap()
    }

    #[track_caller]
    fn assert_covers(&self, truth: f64) {
        let caps = [1].into_iter().chain(self.0.counters.iter().map(|it| it.cap));
        let total =
            |(value, cap): (&u64, u32)| Total { value: *value as f64, variance: 0.0, cap: cap.into() };
        let row: Vec<_> = self.totals().iter().zip(caps).map(total).collect();
        let found = estimate(&Notes::of(&self.0).measures[0].formula, &row, self.0.slots, &[]).unwrap();
        assert!(
            found.low <= truth && truth <= found.high,
            "the truth is {truth}, and the release says {found:.3?}"
        );
    }
}

#[test]
fn a_rate_whose_denominator_is_a_countif_counts_the_same_rows_on_both_sides() {
    // Each phone blocks one of every three warnings that it acts on, in its first three and in all.
    let rows = ["action=blocked", "action=trusted", "action=trusted"].repeat(3);
    let what = "COUNTIF(action = 'blocked') / COUNTIF(action <> 'none') AS blocked FROM warnings";
    Release::of(what, &[&rows]).assert_covers(1.0 / 3.0);
}

#[test]
fn a_sum_divided_by_a_count_counts_the_same_rows_on_both_sides() {
    Release::of("SUM(score) / COUNT(*) AS mean FROM warnings", &[&["score=5"; 5]]).assert_covers(5.0);
    // The side with the tighter bounds decides for both, whichever it is.
    let what = "COUNT(*, contribution_bounds_per_group => (0, 9)) / SUM(score, contribution_bounds_per_group => (0, 20))";
    Release::of(&format!("{what} AS inverse FROM warnings"), &[&["score=5"; 9]]).assert_covers(0.2);
    let cut = job("SUM(score, contribution_bounds_per_group => (0, 6)) / COUNT(*) AS mean FROM warnings");
    assert!(cut.unwrap_err().message.contains("one row can add 9"));
}

#[test]
fn a_quotient_of_check_ins_is_refused_if_its_bounds_would_cut_either_side() {
    let cut = "SUM(links_scanned_seen, contribution_bounds_per_group => (0, 5))";
    for what in [format!("SUM(warnings_seen) / {cut}"), format!("{cut} / COUNTIF(warnings_seen > 0)")] {
        let refusal = job(&format!("{what} AS m FROM check_ins")).err();
        assert!(refusal.is_some_and(|it| it.message.contains("its bounds would cut that")), "{what}");
    }
    assert!(job("SUM(warnings_seen) / SUM(links_scanned_seen) AS m FROM check_ins").is_ok());
}

#[test]
fn selecting_a_rate_does_not_change_a_selected_count() {
    let phones: [&[&str]; 2] =
        [&["action=reported"], &["action=none", "action=none", "action=none", "action=reported"]];
    let reported = |more: &str| {
        Release::of(&format!("COUNTIF(action = 'reported') AS reported{more} FROM warnings"), &phones)
            .totals()[1]
    };
    assert_eq!(reported(""), 20_000);
    assert_eq!(reported(", reported / COUNT(*) AS share"), 20_000);
}

#[test]
fn a_measure_that_would_change_which_cohorts_a_count_is_kept_for_is_refused() {
    let phone = [
        "platform=ios sender=group action=none score=5",
        "platform=ios sender=group action=none score=5",
        "platform=ios sender=contact action=reported score=5",
    ];
    // The sum of `n` over all rows of the release, or else the refusal.
    let reported = |groups: u32, more: &str, key: &str, rest: &str| {
        let sql = format!(
            "SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 3, noise = 'worst case', max_groups_contributed = {groups}) \
             {key} AS k, COUNTIF(action = 'reported') AS n{more} FROM warnings {rest}"
        );
        let job = compile("a", &sql, &Schema::EXAMPLE.parse().unwrap(), Slot(0))?;
        Ok::<u64, SqlError>(Release::counting(job, &[&phone]).1.values().map(|sums| sums[1]).sum())
    };
    for measure in [
        ", n / COUNT(*) AS m",
        ", AVG(score) AS m",
        ", PERCENTILE_CONT(score, 0.5) AS m",
        ", SUM(score) / n AS m",
    ] {
        for (groups, key, rest, hint) in [
            (1, "sender", "GROUP BY k", Some("max_groups_contributed = 4")),
            (1, "sender", "GROUP BY ROLLUP (k)", Some("max_groups_contributed = 4")),
            (1, "sender = 'group'", "GROUP BY k", Some("max_groups_contributed = 2")),
            (1, "link_domain", "GROUP BY k", Some("put n in a job of its own")),
            (4, "sender", "GROUP BY ROLLUP (k)", None),
            (2, "sender", "WHERE sender IN ('group', 'contact') GROUP BY k", None),
            (1, "platform", "GROUP BY k", None),
        ] {
            let (alone, beside) = (reported(groups, "", key, rest), reported(groups, measure, key, rest));
            match hint {
                Some(hint) => assert!(
                    alone.is_ok() && beside.as_ref().is_err_and(|it| it.hint.ends_with(hint)),
                    "{key}{measure} {rest}: {alone:?} becomes {beside:?}"
                ),
                None => assert_eq!(beside, Ok(alone.unwrap()), "{key}{measure} {rest}"),
            }
        }
    }
    // These measures count no row that the selected counts do not.
    for counts in [", COUNT(*) AS d", ", COUNTIF(action <> 'trusted') AS d"] {
        let with = |more: &str| reported(1, &format!("{counts}{more}"), "sender", "GROUP BY k").unwrap();
        assert_eq!(with(", n / d AS m"), with(""));
    }
}

#[test]
fn a_group_that_can_be_null_is_refused() {
    let grouping = |key: &str, filter: &str| {
        job(&format!("{key} AS band, COUNT(*) AS n FROM warnings {filter} GROUP BY ROLLUP (band)")).map(drop)
    };
    for (key, filter) in [
        ("IF(confidence >= 900, 'sure', NULL)", ""),
        ("CASE WHEN score > 7 THEN 'high' END", ""),
        ("confidence", ""),
        ("confidence > 900", "WHERE confidence > 600 OR score > 7"),
        ("IF(score > 7, confidence, 0)", "WHERE NOT (confidence > 600 AND score > 7)"),
    ] {
        assert!(grouping(key, filter).is_err_and(|it| it.message.contains("can be NULL")), "{key} {filter}");
    }
    for (key, filter) in [
        ("IF(confidence >= 900, 'sure', 'other')", ""),
        ("IF(confidence >= 900, confidence, 899)", ""),
        ("confidence", "WHERE confidence >= 500"),
        ("confidence > 900", "WHERE NOT (confidence < 600 OR score > 7)"),
    ] {
        assert_eq!(grouping(key, filter), Ok(()), "{key} {filter}");
    }
}

#[test]
fn a_grand_total_includes_rows_that_have_no_cohort() {
    // After the job was made, the schema gained a value, and made the column optional.
    let phones: [&[&str]; 3] = [&["sender=contact"], &["sender=robot"], &[""]];
    let release = Release::of("sender, COUNT(*) AS n FROM warnings GROUP BY ROLLUP (sender)", &phones);
    assert_eq!((release.1.len(), release.totals()[1]), (2, 30_000));
}

#[test]
fn an_average_leaves_out_rows_that_lack_its_column() {
    // Such rows come from an app whose newer schema has made `score` optional.
    Release::of("AVG(score) AS mean FROM warnings", &[&["score=9"], &[""]]).assert_covers(9.0);
}

#[test]
fn a_job_that_would_cut_the_values_of_a_widened_range_is_marked() {
    let outgrown = |what: &str, range: &str| {
        let schema = Schema::EXAMPLE.replace("from = 5\nto = 9", range).parse().unwrap();
        Caveat::outgrown(&job(&format!("{what} AS a FROM warnings")).unwrap(), &schema)
    };
    for what in [
        "AVG(score)",
        "SUM(score)",
        "PERCENTILE_CONT(score, 0.5)",
        "COUNT(*) / SUM(score)",
        "AVG(IF(sender = 'group', score, 0))",
        // Phones have its results only for the values that the column had.
        "COUNTIF(DIV(score, 2) >= 4)",
    ] {
        assert_eq!(outgrown(what, "from = 5\nto = 9"), [], "{what}");
        for wider in ["from = 5\nto = 15", "from = -1\nto = 9"] {
            assert_eq!(
                outgrown(what, wider),
                [Caveat::Outgrown { column: "score".into(), from: 5, to: 9 }],
                "{what}"
            );
        }
    }
    let filtered = job("COUNT(*) AS a FROM warnings WHERE 10 - score > 3").unwrap();
    assert!(Caveat::can_be_outgrown(&filtered));
    // A test needs no bounds, so it stays right.
    for what in ["COUNTIF(score >= 9) / COUNT(*)", "AVG(IF(score >= 9, 1, 0))"] {
        assert_eq!(outgrown(what, "from = 5\nto = 15"), []);
        Release::of(&format!("{what} AS a FROM warnings"), &[&["score=15"], &["score=5"]]).assert_covers(0.5);
    }
}

/// Phones would take such a range to be from a newer schema, and skip the job.
#[test]
fn no_job_names_a_range_that_lies_outside_its_own_schema() {
    let what = "COUNTIF(score > 9 OR score BETWEEN 1 AND 3 OR score = 7) AS n, \
                PERCENTILE_CONT(score, 0.5, contribution_bounds_per_row => (0, 12)) AS median FROM warnings";
    let release = Release::of(what, &[&["score=7"], &["score=9"]]);
    assert_eq!(release.totals()[1], 10_000);
    let question: Question = release.0.question.parse().unwrap();
    for node in question.select.values().flat_map(question::Expr::nodes) {
        if let question::Expr::Between(_, low, high) = node {
            assert!(low.is_none_or(|low| low <= 9) && high.is_none_or(|high| high >= 5), "{node}");
        }
    }
}

#[test]
fn no_argument_is_accepted_and_then_ignored() {
    for selected in [
        "COUNT(*, contribution_bounds_per_group => (0, 5)) AS uploads",
        "COUNT(*, noise => 50) AS uploads",
        "AVG(score, contribution_bounds_per_row => (5, 7), contribution_bounds_per_group => (5, 9)) AS mean",
    ] {
        assert!(job(&format!("{selected} FROM warnings")).is_err(), "{selected}");
    }
    let sql = "SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 1) COUNT(*, noise => 50) AS n, \
               COUNTIF(score > 7) AS high, high / COUNT(*, noise => 90) AS a, n / high AS b FROM warnings";
    let job = compile("a", sql, &Schema::EXAMPLE.parse().unwrap(), Slot(0)).unwrap();
    let names: Vec<_> = job.counters.iter().map(|counter| counter.name.as_str()).collect();
    assert_eq!(names, ["n", "high", "a_numerator", "a_denominator"]);
    assert_eq!([1, 4].map(|column| job.releases[0].calibrations[&1].variances[column]), [50 * 50, 90 * 90]);
}

#[test]
fn a_list_that_is_too_long_for_its_entry_is_marked_once_the_schema_has_more_names() {
    let mut job = job("platform, COUNT(*) AS n FROM warnings GROUP BY 1").unwrap();
    let all = job.dimensions[0].domain.size();
    for (count, marks) in [(all, vec![]), (all - 1, vec![Caveat::Unlisted { column: "platform".into() }])] {
        job.dimensions[0].domain = protocol::Domain::Listed { blob: Default::default(), count, bytes: 1 };
        assert_eq!(Caveat::outgrown(&job, &Schema::EXAMPLE.parse().unwrap()), marks);
    }
}
