//! How commands talk to people.

use std::process::ExitCode;

use comfy_table::{Row, Table, presets::NOTHING};
use front::api;
use jiff::Timestamp;
use phone::Value;
use protocol::Slots;

/// `println!` that does not panic when the reader has gone, as `head` does.
#[macro_export]
macro_rules! say {
    ($($text:tt)*) => {{
        use std::io::Write as _;
        writeln!(std::io::stdout(), $($text)*).ok();
    }};
}
pub use crate::say;

/// What `--json` prints.
pub fn json(document: &impl serde::Serialize) -> anyhow::Result<()> {
    say!("{}", serde_json::to_string_pretty(document)?);
    Ok(())
}

/// Reports the error that ends a command.
pub fn fail(error: &anyhow::Error) -> ExitCode {
    eprintln!("error: {error:#}");
    if let Some(api::Error::Unreachable(_)) = error.downcast_ref() {
        eprintln!("No front answers. Is the deployment running? `tally up` starts it.");
    }
    ExitCode::FAILURE
}

/// Columns with a heading and no rules, which `grep` and `awk` can read.
pub fn table(heading: impl Into<Row>, rows: impl IntoIterator<Item = Vec<String>>) -> String {
    let mut table = Table::new();
    table.load_style(NOTHING).set_header(heading).add_rows(rows);
    table.column_iter_mut().for_each(|column| _ = column.set_padding((0, 2)));
    table.trim_fmt()
}

/// Unix seconds as a date and time in UTC.
pub fn date(seconds: u64) -> String {
    let time = i64::try_from(seconds).ok().and_then(|seconds| Timestamp::from_second(seconds).ok());
    time.map_or_else(|| format!("@{seconds}"), |time| time.strftime("%Y-%m-%d %H:%M").to_string())
}

/// From when to when.
pub fn period(slots: Slots) -> String {
    format!("{} to {} UTC", date(slots.start.time()), date(slots.end.time()))
}

/// A number of hours, as a job file would give it.
pub fn length(hours: u32) -> String {
    if hours.is_multiple_of(24) { format!("{}d", hours / 24) } else { format!("{hours}h") }
}

/// A column's value.
pub fn value(value: &Value) -> String {
    match value {
        Value::Name(name) => name.clone(),
        Value::Integer(number) => number.to_string(),
    }
}

/// A rate in percent, or any other measure as it is, with enough decimals to give its interval's `width` two digits.
pub fn measured(value: f64, is_rate: bool, width: f64) -> String {
    let (scale, unit) = if is_rate { (100.0, "%") } else { (1.0, "") };
    let decimals = (1.0 - (scale * width).max(1e-3).log10().floor()).max(0.0) as usize;
    format!("{:.decimals$}{unit}", scale * value)
}
