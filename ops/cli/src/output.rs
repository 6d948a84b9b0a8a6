//! How commands talk to people.

use std::{io, process::ExitCode, sync::OnceLock};

use comfy_table::{Table, presets::NOTHING};
use front::api;
use jiff::Timestamp;
use phone::Value;
use protocol::Slots;

/// `println!` that does not panic when the reader has gone, as `head` does, and prints only what is [`harmless`].
#[macro_export]
macro_rules! say {
    () => { $crate::say_styled!() };
    ($($text:tt)+) => { $crate::say_styled!("{}", $crate::output::harmless(&format!($($text)+))) };
}

/// The same for text that is all our own, and may have colours.
#[macro_export]
macro_rules! say_styled {
    ($($text:tt)*) => {{
        use std::io::Write as _;
        $crate::output::note(writeln!(std::io::stdout(), $($text)*));
    }};
}
pub use crate::{say, say_styled};

/// Why some output was lost. The command carries on, since it may be running servers or be halfway through a change.
static UNWRITTEN: OnceLock<io::Error> = OnceLock::new();

/// Remembers a failure to write, for [`check_written`].
pub fn note(written: io::Result<()>) {
    if let Some(error) = written.err().filter(|it| it.kind() != io::ErrorKind::BrokenPipe) {
        UNWRITTEN.get_or_init(|| error);
    }
}

/// Fails if any output was lost, other than to a reader who had gone.
pub fn check_written() -> anyhow::Result<()> {
    UNWRITTEN.get().map_or(Ok(()), |error| Err(anyhow::anyhow!("cannot write the output: {error}")))
}

/// Names and reasons come from servers and from the log. This spells out each character that could redraw a terminal
/// or reorder a line, as JSON would. So JSON keeps its meaning. Line feeds stay.
pub fn harmless(text: &str) -> String {
    let mut shown = String::with_capacity(text.len());
    for character in text.chars() {
        let reorders = matches!(character, '\u{202a}'..='\u{202e}' | '\u{2066}'..='\u{2069}');
        if character != '\n' && (character.is_control() || reorders) {
            shown += &format!("\\u{:04x}", u32::from(character));
        } else {
            shown.push(character);
        }
    }
    shown
}

/// The same for a name, which must not pass for further lines of ours either.
pub fn one_line(text: &str) -> String {
    harmless(text).replace('\n', "\\n")
}

/// What `--json` prints.
pub fn json(document: &impl serde::Serialize) -> anyhow::Result<()> {
    say!("{}", serde_json::to_string_pretty(document)?);
    Ok(())
}

/// Reports the error that ends a command.
pub fn fail(error: &anyhow::Error) -> ExitCode {
    eprintln!("error: {}", harmless(&format!("{error:#}")));
    if let Some(api::Error::Unreachable(_)) = error.downcast_ref() {
        eprintln!("No front answers. Is the deployment running? `tally up` starts it.");
    }
    ExitCode::FAILURE
}

/// Columns with a heading and no rules, which `grep` and `awk` can read.
pub fn table(
    heading: impl IntoIterator<Item = impl AsRef<str>>,
    rows: impl IntoIterator<Item = Vec<String>>,
) -> String {
    let heading: Vec<_> = heading.into_iter().map(|name| one_line(name.as_ref())).collect();
    let rows = rows.into_iter().map(|row| row.iter().map(|cell| one_line(cell)).collect::<Vec<_>>());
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

/// A value and its interval, each as `number` writes it. `±` would misstate an interval whose sides read differently, so that
/// has its ends instead.
pub fn with_margin(interval: query::Interval, number: impl Fn(f64) -> String) -> String {
    let query::Interval { value, low, high } = interval;
    let [below, above] = [value - low, high - value].map(&number);
    match below == above {
        true => format!("{} ± {}", number(value), above.trim_start_matches('+')),
        false => format!("{} ({} to {})", number(value), number(low), number(high)),
    }
}

/// What goes before a number that is only a lower bound.
pub fn at_least(is_lower_bound: bool) -> &'static str {
    if is_lower_bound { "at least " } else { "" }
}

/// What goes below a table that lacks so many released `rows`.
pub fn left_out(rows: usize) -> String {
    format!("{rows} more row(s) were released, which the job's HAVING or LIMIT leaves out.")
}

/// What goes below a table that has the column `beyond_bounds`.
pub const BEYOND_BOUNDS: &str = "Beyond bounds: in the marked cohorts, about so many uploads had more events than even the wide cap holds.";

/// A cell of that column.
pub fn beyond_bounds(uploads: Option<u64>) -> String {
    uploads.map(|it| format!("{it} uploads")).unwrap_or_default()
}
