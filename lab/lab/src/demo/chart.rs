//! The day's releases, drawn in text.

use std::cmp::Reverse;

use console::{Style, style};
use phone::Value;
use query::Interval;
use results::{Estimate, LabelledRow, ReleaseReport};

use super::{
    app::{SMALL_REGION, Truth, VERSIONS},
    screen::{MARGIN, grouped},
};
use crate::output::table;

/// The five with most phones, and one with too few to be released.
const REGIONS: [(&str, &str); 6] = [
    ("IN", "India"),
    ("BR", "Brazil"),
    ("ID", "Indonesia"),
    ("US", "United States"),
    ("MX", "Mexico"),
    (SMALL_REGION.0, "Vatican City"),
];
const BAR_WIDTH: i64 = 34;
const DOMAINS_SHOWN: usize = 4;
/// After `uploads`.
const WARNINGS_COLUMN: usize = 1;

/// A bar for each cohort, ending in its interval.
pub fn bars(report: &ReleaseReport, truth: &Truth) -> String {
    let highs = report.rows.iter().filter_map(|row| row.estimates.get(WARNINGS_COLUMN)).map(|it| it.high);
    let most = highs.max().unwrap_or_default().max(1);
    let heading = format!("{:<14}{:<6}{:>13}{:>7}", "region", "model", "warnings", "true");
    let mut lines = vec![format!("{MARGIN}{}", style(heading).dim())];
    for (region, name) in REGIONS {
        for (version, colour) in VERSIONS.into_iter().zip([Style::new().blue(), Style::new().cyan()]) {
            let (found, label) =
                (warnings(report, region, version), if version == VERSIONS[0] { name } else { "" });
            let exact = style(grouped(truth.warnings(region, version))).dim();
            let picture = match found {
                Some(estimate) => colour.apply_to(bar(estimate, most)),
                None => style("too few phones: unknown, not zero".to_owned()).dim(),
            };
            lines.push(format!("{MARGIN}{label:<14}v{version:<5}{:>13}{exact:>7}  {picture}", cell(found)));
        }
    }
    lines.join("\n")
}

/// The same numbers, a region to a line.
pub fn grid(report: &ReleaseReport) -> String {
    let row = |(region, name): (&str, &str)| {
        let cells = VERSIONS.map(|version| format!("{:>13}", cell(warnings(report, region, version))));
        [name.to_owned()].into_iter().chain(cells).collect()
    };
    let heading =
        ["region".to_owned()].into_iter().chain(VERSIONS.map(|v| format!("{:>13}", format!("model v{v}"))));
    let table = table(heading.collect::<Vec<_>>(), REGIONS.map(row));
    let line =
        |(number, line)| format!("{MARGIN}{}", if number == 0 { style(line).dim() } else { style(line) });
    table.lines().enumerate().map(line).collect::<Vec<_>>().join("\n")
}

/// How often each model's warnings were overruled.
pub fn overruled(report: &ReleaseReport) -> String {
    let line = |row: &LabelledRow| {
        let Interval { value, low, high } = (*row.measures.first()?)?;
        let [value, low, high] = [value, low, high].map(|rate| format!("{:.1}%", 100.0 * rate));
        Some(format!("\n{MARGIN}model v{:<13}{value:>6}  ({low} to {high})", row.labels.first()?))
    };
    let lines: String = report.rows.iter().filter_map(line).collect();
    format!("{MARGIN}{}{}", style("warnings that people overruled").dim(), or_withheld(lines))
}

/// The domains that most phones named.
pub fn domains(report: &ReleaseReport) -> String {
    let mut found: Vec<_> =
        report.rows.iter().filter_map(|row| row.labels.first().zip(row.estimates.first())).collect();
    found.sort_by_key(|(_, phones)| Reverse(phones.value));
    let line = |(domain, phones): &(&Value, &Estimate)| {
        format!("\n{MARGIN}{domain:<24}{:>18} phones", cell(Some(**phones)))
    };
    let lines: String = found.iter().take(DOMAINS_SHOWN).map(line).collect();
    format!("{MARGIN}{}{}", style("domains behind the warnings").dim(), or_withheld(lines))
}

fn or_withheld(lines: String) -> String {
    if lines.is_empty() { format!("\n{MARGIN}too few phones to say") } else { lines }
}

/// `None` if the cohort was withheld.
fn warnings(report: &ReleaseReport, region: &str, version: u32) -> Option<Estimate> {
    let labels = [Value::Name(region.into()), Value::Integer(version.into())];
    report.rows.iter().find(|row| row.labels == labels)?.estimates.get(WARNINGS_COLUMN).copied()
}

fn cell(estimate: Option<Estimate>) -> String {
    estimate.map_or("withheld".into(), |Estimate { value, high, at_least, .. }| {
        format!(
            "{}{}{} ± {}",
            crate::output::at_least(at_least),
            if value < 0 { "-" } else { "" },
            grouped(value.unsigned_abs()),
            high - value
        )
    })
}

/// The interval's half-width is rounded up to whole characters.
fn bar(Estimate { value, high, .. }: Estimate, most: i64) -> String {
    let centre = value * BAR_WIDTH / most;
    let half = ((high - value) * BAR_WIDTH + most - 1) / most;
    let (from, to) = ((centre - half).max(0), centre + half);
    format!("{}├{}┤", "━".repeat(from as usize), "─".repeat((to - from - 1).max(0) as usize))
}
