//! Log lines, in logfmt: `time=… level=… target=… message="…"`, and then any other fields.

use std::{
    env,
    fmt::{self, Debug, Write},
    io,
    sync::LazyLock,
};

use tracing::{
    Event, Level, Subscriber,
    field::{Field, Visit},
};
use tracing_subscriber::{
    filter::Targets,
    fmt::{
        FmtContext, FormatEvent, FormatFields,
        format::Writer,
        time::{FormatTime, SystemTime},
    },
    layer::SubscriberExt,
    registry::LookupSpan,
    util::SubscriberInitExt,
};

use crate::lossy_writer::LossyWriter;

static STANDARD_ERROR: LazyLock<LossyWriter> = LazyLock::new(|| LossyWriter::to(io::stderr()));

struct Logfmt;

/// How many log lines were dropped because standard error would not take them.
pub fn dropped_log_lines() -> u64 {
    STANDARD_ERROR.dropped()
}

/// Sends log lines to standard error. `TALLY_LOG` chooses which, as in `debug` or `warn,ledger=debug`.
/// Calling it again changes nothing.
pub fn init_logging() {
    let chosen = env::var("TALLY_LOG").ok().and_then(|text| text.parse().ok());
    let usual = Targets::new().with_default(Level::INFO);
    let lines = tracing_subscriber::fmt::layer().event_format(Logfmt).with_writer(|| &*STANDARD_ERROR);
    tracing_subscriber::registry().with(lines).with(chosen.unwrap_or(usual)).try_init().ok();
}

impl<S: Subscriber + for<'a> LookupSpan<'a>, N: for<'a> FormatFields<'a> + 'static> FormatEvent<S, N>
    for Logfmt
{
    fn format_event(&self, _: &FmtContext<'_, S, N>, mut line: Writer<'_>, event: &Event<'_>) -> fmt::Result {
        write!(line, "time=")?;
        SystemTime.format_time(&mut line)?;
        let mut fields = Fields(String::new());
        event.record(&mut fields);
        writeln!(line, " level={} target={}{}", event.metadata().level(), event.metadata().target(), fields.0)
    }
}

/// An event's fields, each value quoted once, so that text from the network cannot forge a field or a line.
struct Fields(String);

impl Visit for Fields {
    fn record_str(&mut self, field: &Field, value: &str) {
        _ = write!(self.0, " {field}={value:?}");
    }

    fn record_debug(&mut self, field: &Field, value: &dyn Debug) {
        self.record_str(field, &format!("{value:?}"));
    }
}
