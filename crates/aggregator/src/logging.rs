//! Log lines in logfmt, as the other roles write them. Written out here, it spares the measured binary four libraries.

use std::{
    fmt::{Debug, Write as _},
    io::Write as _,
    time::{Duration, SystemTime},
};

use tracing::{Event, Level, Metadata, Subscriber, field::Field, level_filters::LevelFilter, span};

/// Prints our own events to standard error. A library's could hold anything, and are dropped (P7).
pub struct Logger;

impl Subscriber for Logger {
    fn enabled(&self, about: &Metadata<'_>) -> bool {
        let ours = matches!(about.target().split("::").next(), Some("aggregator" | "replica"));
        ours && about.is_event() && *about.level() <= Level::INFO
    }

    fn max_level_hint(&self) -> Option<LevelFilter> {
        Some(LevelFilter::INFO)
    }

    fn event(&self, event: &Event<'_>) {
        let (now, about) = (SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default(), event.metadata());
        let mut line = format!("time={} level={} target={}", timestamp(now), about.level(), about.target());
        event.record(&mut |field: &Field, value: &dyn Debug| {
            _ = write!(line, " {field}={:?}", format!("{value:?}"));
        });
        _ = std::io::stderr().write_all((line + "\n").as_bytes());
    }

    // No span is ever enabled.
    fn new_span(&self, _: &span::Attributes<'_>) -> span::Id {
        span::Id::from_u64(1)
    }
    fn record(&self, _: &span::Id, _: &span::Record<'_>) {}
    fn record_follows_from(&self, _: &span::Id, _: &span::Id) {}
    fn enter(&self, _: &span::Id) {}
    fn exit(&self, _: &span::Id) {}
}

/// RFC 3339, in UTC. It takes every fourth year for a leap year, which holds until 2100.
fn timestamp(since_epoch: Duration) -> String {
    let (days, seconds) = (since_epoch.as_secs() / 86_400, since_epoch.as_secs() % 86_400);
    // Years are counted from March 1968, so that a leap day is the last of its year.
    let quarter_days = 4 * (days + 671) + 3;
    let (years, day_of_year) = (quarter_days / 1461, quarter_days % 1461 / 4);
    let months = (5 * day_of_year + 2) / 153;
    let day = day_of_year - (153 * months + 2) / 5 + 1;
    let (year, month) = (1968 + years + (months + 2) / 12, (months + 2) % 12 + 1);
    let (hour, minute, second) = (seconds / 3600, seconds / 60 % 60, seconds % 60);
    format!(
        "{year}-{month:02}-{day:02}T{hour:02}:{minute:02}:{second:02}.{:06}Z",
        since_epoch.subsec_micros()
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn timestamps_are_right_around_a_leap_day_and_a_new_year() {
        let at = |seconds| timestamp(Duration::new(seconds, 1000));
        assert_eq!(at(0), "1970-01-01T00:00:00.000001Z");
        assert_eq!(at(1_835_481_599), "2028-02-29T23:59:59.000001Z");
        assert_eq!(at(1_835_481_600), "2028-03-01T00:00:00.000001Z");
        assert_eq!(at(1_893_455_999), "2029-12-31T23:59:59.000001Z");
    }
}
