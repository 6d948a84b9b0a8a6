//! A job needs only the first schema whose apps answer it.

use protocol::Slot;
use query::{Schema, compile, with_least_schema};
use question::Notes;

const FIRST: &str = "column = [
  { name = 'region', of = 'phone', values = ['IN', 'BR'] },
  { name = 'score', of = 'warnings', from = 0, to = 10 },
]";

/// It gains a column, a region, a table, and then a wider range.
fn schemas() -> Vec<Schema> {
    let mut text = FIRST.to_owned();
    let steps = [
        ("", ""),
        ("[\n", "[{ name = 'theme', of = 'phone', values = ['light', 'dark'] },\n"),
        ("'BR'", "'BR', 'US'"),
        ("column", "table = [{ name = 'taps' }]\ncolumn"),
        ("to = 10", "to = 20"),
    ];
    let step = |(old, new)| {
        text = text.replacen(old, new, 1);
        text.parse().unwrap()
    };
    steps.map(step).into()
}

fn needed(rest: &str, present: &Schema, earlier: &[Schema]) -> Option<i64> {
    let sql = format!("SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 1) {rest}");
    let job = compile("a", &sql, present, Slot(0)).unwrap();
    Notes::of(&with_least_schema(job, present, earlier)).needed_schema()
}

#[test]
fn it_is_the_one_that_brought_the_last_table_column_or_value_without_which_an_app_skips_the_job() {
    let all = schemas();
    for (rest, first) in [
        ("COUNT(*) FROM warnings", 0),
        ("theme, COUNT(*) FROM warnings GROUP BY 1", 1),
        ("theme, COUNT(*) FROM warnings WHERE region = 'IN' GROUP BY 1", 1),
        ("theme, COUNT(*) FROM warnings WHERE region = 'US' GROUP BY 1", 2),
        ("theme, region, COUNT(*) FROM warnings GROUP BY ALL", 1),
        ("COUNT(*) FROM taps", 3),
        ("COUNTIF(taps_seen > 0) FROM check_ins", 3),
        ("score, COUNT(*) FROM warnings GROUP BY 1", 0),
        ("COUNTIF(score > 7) FROM warnings", 0),
        ("COUNTIF(score > 12) FROM warnings", 4),
        ("COUNT(*), COUNTIF(score > 7) FROM warnings", 4),
    ] {
        assert_eq!(needed(rest, &all[4], &all[..4]), Some(all[first].size()), "{rest}");
        assert_eq!(needed(rest, &all[4], &[]), Some(all[4].size()), "{rest}");
    }
}

#[test]
fn no_schema_counts_from_before_one_that_was_replaced() {
    let (all, other) = (schemas(), FIRST.replace("score", "mark").parse().unwrap());
    let earlier = [all[0].clone(), other, all[1].clone()];
    assert_eq!(needed("COUNT(*) FROM warnings", &all[4], &earlier), Some(all[1].size()));
}

/// SDKs up to `7b0cf15e` report no size above 2^32 − 1.
#[test]
fn an_earlier_sdk_is_counted_with_the_first_schema_of_over_32_bits_and_with_no_later_one() {
    let large = FIRST.replace("[\n", "[{ name = 'bytes', of = 'warnings', from = 0, to = 10000000000 },\n");
    let later = large.replacen("[{", "[{ name = 'theme', of = 'phone', values = ['light', 'dark'] }, {", 1);
    let all = [FIRST, &large, &later].map(|it| it.parse::<Schema>().unwrap());
    let most = Some(u32::MAX.into());
    assert_eq!(needed("region, COUNT(*) FROM warnings GROUP BY 1", &all[1], &[]), most);
    assert_eq!(needed("SUM(bytes) FROM warnings", &all[1], &all[..1]), most);
    assert_eq!(needed("SUM(bytes) FROM warnings", &all[2], &all[..2]), most);
    assert_eq!(needed("COUNT(*) FROM warnings", &all[2], &all[..2]), Some(all[0].size()));
    assert_eq!(needed("theme, COUNT(*) FROM warnings GROUP BY 1", &all[2], &all[..2]), Some(all[2].size()));
}
