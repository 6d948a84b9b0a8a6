//! No SQL takes much memory, stack or processor time. The kernel ends a test that passes its caps.

use protocol::Slot;
use query::{Fleet, Schema, SqlError, compile, plan};
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use rustix::process::{Resource, Rlimit, setrlimit};

/// Time on a processor, which a busy machine does not use up. All of these tests together take a small part of it.
const CPU_SECONDS: u64 = 240;
const MEMORY_BYTES: u64 = 1 << 30;

/// Caps this process, and gives a schema with a column of nearly as many values as can be tabulated.
fn capped() -> Schema {
    for (resource, cap) in [(Resource::Cpu, CPU_SECONDS), (Resource::Data, MEMORY_BYTES), (Resource::Core, 0)]
    {
        setrlimit(resource, Rlimit { current: Some(cap), maximum: Some(cap) }).unwrap();
    }
    let column = |name, to| format!("\n[[column]]\nname = '{name}'\nof = 'warning'\nfrom = 0\nto = {to}\n");
    [Schema::EXAMPLE, &column("wide", 500_000), &column("ms", 40_000)].concat().parse().unwrap()
}

fn attempt(schema: &Schema, rest: &str) -> Result<(), SqlError> {
    let sql = format!("SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 1) {rest}");
    compile("a", &sql, schema, Slot(0)).map(|job| drop(plan(&job, schema, &Fleet::default()).unwrap()))
}

/// `core`, put in place of the `#` of each of the `layers` in turn.
fn nested<'a>(core: &str, layers: impl IntoIterator<Item = &'a str>) -> String {
    layers.into_iter().fold(core.into(), |inner, layer| layer.replace('#', &inner))
}

#[test]
fn a_range_outside_its_operands_values_does_not_double_the_job_for_free() {
    let test = nested("score > 7", ["IF(#, 1, 0) BETWEEN 5 AND 6"; 21]);
    let refusal = attempt(&capped(), &format!("COUNT(*) FROM warnings WHERE {test}")).unwrap_err();
    assert!(refusal.message.contains("too large"), "{refusal}");
}

#[test]
fn a_clause_with_thousands_of_items_is_refused() {
    let (schema, ones) = (capped(), "1,".repeat(16_000));
    for rest in [format!("{ones}1 FROM warnings"), format!("sender FROM warnings GROUP BY {ones}1")] {
        let refusal = attempt(&schema, &rest).unwrap_err();
        assert!(refusal.message.contains("at most 128"), "{refusal}");
    }
}

#[test]
fn work_on_each_value_of_a_wide_column_is_paid_for() {
    let (schema, long, fives) = (capped(), "a".repeat(240), "5,".repeat(7000));
    let grown = |seed| nested(seed, ["REPLACE(#, '_', '______')"; 3]);
    for rest in [
        format!("COUNTIF(CONCAT(ms, {}) NOT LIKE {}) FROM warnings", grown("'_'"), grown("'_'")),
        format!("COUNTIF(CONCAT(ms, '{long}') NOT LIKE '{long}') FROM warnings"),
    ] {
        assert!(attempt(&schema, &rest).is_err_and(|it| it.message.contains("too large")), "{rest}");
    }
    let key = format!("CASE WHEN wide IN ({fives}5) THEN 1 WHEN wide NOT IN ({fives}5) THEN 2 END");
    attempt(&schema, &format!("{key} FROM warnings GROUP BY 1")).unwrap_err();
}

#[test]
fn no_keyword_makes_the_parser_go_deep_or_go_back_for_long() {
    let schema = capped();
    for word in sqlparser::keywords::ALL_KEYWORDS {
        for form in ["@ #", "@(#)", "@(#", "@(# AS INT64)", "@[#]", "@<#>", "# @ 1", "(@ #)", "@(#, 1) x"] {
            let form = form.replace('@', word);
            for depth in [11, 22, 190, 580] {
                let test = nested("nothing", vec![form.as_str(); depth]);
                attempt(&schema, &format!("COUNT(*) FROM warnings WHERE {test}")).unwrap_err();
            }
        }
    }
}

#[test]
fn random_nests_are_answered_or_refused() {
    const LAYERS: [&str; 22] = [
        "IF(# BETWEEN 50 AND 60, 1, 0)",
        "IF(# NOT BETWEEN -9 AND -8, score, 0)",
        "COALESCE(#, 0)",
        "COALESCE(#, confidence, 5)",
        "CASE # WHEN 0 THEN 1 WHEN 0 THEN 0 WHEN 0 THEN 1 END",
        "CAST(# AS INT64)",
        "CAST(# AS STRING)",
        "NULLIF(#, 1)",
        "IFNULL(NULLIF(#, 1), 2)",
        "SAFE_DIVIDE(1, #)",
        "(# IN (0, 1, 1, 1, 1, 1))",
        "(# IS NULL)",
        "(# OR NULL)",
        "# + score",
        "# * 1000000",
        "# / 3",
        "- #",
        "SUM(#)",
        "AVG(#)",
        "PERCENTILE_CONT(#, 0.5, contribution_bounds_per_row => (-99, 99))",
        "#[OFFSET(1)]",
        "#::ARRAY<INT64>",
    ];
    let (schema, mut dice, mut answered) = (capped(), ChaCha8Rng::seed_from_u64(1), 0);
    for _ in 0..400 {
        let count = dice.random_range(1..=3);
        let layers: Vec<_> = LAYERS.sample(&mut dice, count).copied().collect();
        let core = ["score", "confidence", "COUNT(*)", "SUM(score - 7)"].choose(&mut dice).unwrap();
        let nest = nested(core, layers.into_iter().cycle().take(dice.random_range(1..24)));
        let place =
            ["# FROM warnings GROUP BY ALL", "SUM(#) FROM warnings", "COUNT(*) FROM warnings HAVING # > 0"];
        answered +=
            u32::from(attempt(&schema, &place.choose(&mut dice).unwrap().replace('#', &nest)).is_ok());
    }
    assert!(answered > 20, "only {answered} were answered");
}
