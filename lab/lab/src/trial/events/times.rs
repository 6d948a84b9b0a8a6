//! The time of each event. `jiff` does the parsing, and this says which spellings it is to try.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use anyhow::{Context, Result, bail, ensure};
use indexmap::IndexSet;
use jiff::{
    Timestamp,
    civil::{DateTime, Time},
    fmt::{rfc2822, strtime::BrokenDownTime},
    tz::Offset,
};
use protocol::Slot;

const DATES: &[&str] = &[
    "%Y-%m-%d",
    "%Y/%m/%d",
    "%Y.%m.%d",
    "%d.%m.%Y",
    "%d.%m.%y",
    "%Y%m%d",
    "%d %B %Y",
    "%d %b %Y",
    "%d-%b-%Y",
    "%d-%b-%y",
    "%B %d, %Y",
    "%b %d, %Y",
    "%B %d %Y",
    "%b %d %Y",
    "%A, %B %d, %Y",
];
const MONTH_FIRST: &[&str] = &["%m/%d/%Y", "%m/%d/%y", "%m-%d-%Y"];
const DAY_FIRST: &[&str] = &["%d/%m/%Y", "%d/%m/%y", "%d-%m-%Y"];
const TIMES: &[&str] = &["%H:%M:%S%.f", "%H:%M"];
const TIMES_WITH_AM_OR_PM: &[&str] = &["%I:%M:%S%.f %p", "%I:%M %p"];
const NO_BREAK_SPACES: [char; 2] = ['\u{a0}', '\u{202f}'];
/// Names such as `IST` and `CST` stand for several zones each, so only UTC may be named.
const UTC: [&str; 4] = ["Z", "UT", "UTC", "GMT"];
/// Marks a place in [`Times::undecided`], where there would be an hour.
const UNDECIDED: u32 = 1 << 31;

/// When an event happened. A phone keeps only the hour, but has its events in order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Moment {
    pub hour: Slot,
    /// Since the start of that hour.
    pub microseconds: u32,
}

/// Reads a column of times. `03/01/2030` waits for another row to show whether days or months come first.
#[derive(Default)]
pub struct Times {
    format: Option<String>,
    /// Both readings of the hours of such times, with the month first and with the day first.
    undecided: IndexSet<[Slot; 2]>,
    /// Where the first of them was.
    first_undecided: Option<String>,
    /// For each reading, the first time that has no other.
    proofs: [Option<String>; 2],
    /// The first Unix time that could also be a date and an hour, as `2030010109` could.
    first_compact: Option<String>,
    /// Whether any could not.
    is_surely_unix: AtomicBool,
}

impl Moment {
    /// So many `microseconds` after a Unix `second`.
    pub fn at(second: u64, microseconds: u32) -> Self {
        Self { hour: Slot::at(second), microseconds: (second % 3600) as u32 * 1_000_000 + microseconds }
    }
}

impl Times {
    pub fn new(format: Option<String>) -> Self {
        Self { format, ..Self::default() }
    }

    /// The time, if no other row can bear on it.
    pub fn plain(&self, text: &str) -> Option<Moment> {
        match &self.format {
            Some(format) => BrokenDownTime::parse(format, text).ok().and_then(in_its_zone),
            None if is_compact(text) => None,
            None => unix(text).inspect(|_| self.note_unix()).or_else(|| standard(text)),
        }
    }

    /// It writes only once, since every core comes here for every row.
    fn note_unix(&self) {
        if !self.is_surely_unix.load(Relaxed) {
            self.is_surely_unix.store(true, Relaxed);
        }
    }

    /// The time, whose hour means nothing until it has been through [`Self::finish`].
    pub fn read(&mut self, text: &str, place: impl Fn() -> String) -> Result<Moment> {
        if let Some(time) = self.plain(text) {
            return Ok(time);
        }
        if text.contains(NO_BREAK_SPACES) {
            return self.read(&text.replace(NO_BREAK_SPACES, " "), place);
        }
        if let Some(format) = &self.format {
            bail!("time is {text:?}, which is no date in the form {format}");
        }
        let example = || format!("{text:?} {}", place());
        if let Some(time) = unix(text) {
            self.first_compact.get_or_insert_with(example);
            return Ok(time);
        }
        match [MONTH_FIRST, DAY_FIRST].map(|dates| written(text, dates)) {
            [Some(one), Some(other)] if one == other => Ok(one),
            [Some(one), Some(other)] => {
                self.first_undecided.get_or_insert_with(example);
                let place = self.undecided.insert_full([one.hour, other.hour]).0;
                Ok(Moment { hour: Slot(UNDECIDED | place as u32), ..one })
            }
            [None, None] if let Some(zone) = named_zone(text) => {
                bail!(
                    "time is {text:.80?}, and a name such as {zone} can stand for several zones; give an offset, or UTC"
                )
            }
            [None, None] => bail!(
                "time is {text:.80?}; write it as 2030-01-31T09:30:00Z or in Unix seconds, or give --time-format"
            ),
            [month_first, day_first] => {
                self.proofs[usize::from(day_first.is_some())].get_or_insert_with(example);
                month_first.or(day_first).context("one of the two is a time")
            }
        }
    }

    /// What each hour that [`Self::read`] gave stands for.
    pub fn finish(self) -> Result<impl Fn(Slot) -> Slot> {
        if let [Some(month), Some(day)] = &self.proofs {
            bail!("the time {month} has the month first, and {day} has the day first");
        }
        if let Some(example) = self.first_compact.filter(|_| !self.is_surely_unix.load(Relaxed)) {
            bail!(
                "the time {example} could be a date and an hour, or Unix seconds; say which with --time-format \
                 '%Y%m%d%H' or '%s'"
            );
        }
        if let Some(example) = self.first_undecided {
            ensure!(
                self.proofs.iter().any(Option::is_some),
                "the time {example} could have the day or the month first; say which with --time-format, such as \
                 '%d/%m/%Y %H:%M' or '%m/%d/%Y %H:%M'"
            );
        }
        let reading = usize::from(self.proofs[1].is_some());
        Ok(move |hour: Slot| {
            hour.0.checked_sub(UNDECIDED).map_or(hour, |at| self.undecided[at as usize][reading])
        })
    }
}

/// Whether this is plainly a time. A number could be anything.
pub fn is_time(text: &str) -> bool {
    text.parse::<f64>().is_err() && Times::default().read(text, String::new).is_ok()
}

fn unix(text: &str) -> Option<Moment> {
    let mut number = text.parse::<f64>().ok().filter(|it| it.is_finite())?;
    // Data frames write seconds, or thousandths, millionths or billionths of them. Only one is a date near our own.
    while number > 1e10 {
        number /= 1000.0;
    }
    // Anything before 2001 is a date without its hyphens, such as 20300131, or a mistake.
    (number >= 1e9).then(|| Moment::at(number as u64, (number.fract() * 1e6) as u32))
}

/// Whether this number spells an hour of this century.
fn is_compact(text: &str) -> bool {
    let digits = text.strip_suffix(".0").unwrap_or(text);
    digits.len() == 10
        && digits.starts_with("20")
        && BrokenDownTime::parse("%Y%m%d%H", digits).is_ok_and(|it| it.to_datetime().is_ok())
}

/// A time that has only one reading.
fn standard(text: &str) -> Option<Moment> {
    // The commonest form has a parser of its own, which is quicker than a format. It would pass over an offset.
    let civil = text.strip_suffix(" UTC").unwrap_or(text);
    if let [_, _, _, _, b'-', _, _, _, _, _, _, clock @ ..] = civil.as_bytes()
        && clock.iter().all(|it| matches!(it, b'0'..=b'9' | b':' | b'.'))
        && let Ok(time) = civil.parse::<DateTime>()
    {
        return moment(Offset::UTC.to_timestamp(time).ok()?);
    }
    let stamp = || text.parse().ok().and_then(moment);
    // A failed attempt is slow, so the likelier goes first.
    if text.ends_with('Z') {
        stamp().or_else(|| written(text, DATES))
    } else {
        written(text, DATES).or_else(stamp)
    }
    // That parser takes any zone that it does not know for UTC.
    .or_else(|| {
        moment(rfc2822::DateTimeParser::new().parse_timestamp(text).ok()?)
            .filter(|_| named_zone(text).is_none())
    })
}

/// One of these `dates`, then perhaps a time of day, and then perhaps a zone.
fn written(text: &str, dates: &[&str]) -> Option<Moment> {
    dates.iter().find_map(|format| {
        let (date, rest) = prefix(format, text)?;
        let date = date.to_date().ok().filter(|it| it.year() >= 1970)?;
        let clock = rest.trim_start_matches(['T', ',', ' ']);
        let (time, zone) = match clock {
            "" => (Time::midnight(), ""),
            _ if clock.len() == rest.len() => return None,
            _ => time_of_day(clock)?,
        };
        moment(offset(zone.trim_start())?.to_timestamp(date.to_datetime(time)).ok()?)
    })
}

fn time_of_day(text: &str) -> Option<(Time, &str)> {
    let with = |formats: &[&str]| {
        let (time, rest) = formats.iter().find_map(|format| prefix(format, text))?;
        Some((time.to_time().ok()?, rest))
    };
    let has_half = |(_, rest): &(Time, &str)| rest.trim_start().starts_with(['A', 'P', 'a', 'p']);
    with(TIMES).filter(|it| !has_half(it)).or_else(|| with(TIMES_WITH_AM_OR_PM))
}

/// The name of a zone, other than UTC, that follows the time of day.
fn named_zone(text: &str) -> Option<&str> {
    let is_any = |word: &str, names: &[&str]| names.iter().any(|it| it.eq_ignore_ascii_case(word));
    let mut after = text.split([' ', '\t', '(']).skip_while(|word| !word.contains(':')).skip(1);
    let word = after.find(|word| !is_any(word, &["", "AM", "PM"]))?;
    (word.starts_with(char::is_alphabetic) && !is_any(word, &UTC)).then_some(word)
}

fn offset(zone: &str) -> Option<Offset> {
    if zone.is_empty() || UTC.contains(&zone) {
        return Some(Offset::UTC);
    }
    let zone = zone.strip_suffix(" UTC").unwrap_or(zone);
    ["%:z", "%z", "%:::z"].iter().find_map(|format| BrokenDownTime::parse(format, zone).ok()?.offset())
}

fn prefix<'a>(format: &str, text: &'a str) -> Option<(BrokenDownTime, &'a str)> {
    let (time, length) = BrokenDownTime::parse_prefix(format, text).ok()?;
    Some((time, text.get(length..)?))
}

fn in_its_zone(mut time: BrokenDownTime) -> Option<Moment> {
    if time.offset().is_none() && time.iana_time_zone().is_some() {
        return moment(time.to_zoned().ok()?.timestamp());
    }
    time.set_offset(time.offset().or(Some(Offset::UTC)));
    moment(time.to_timestamp().ok()?)
}

fn moment(time: Timestamp) -> Option<Moment> {
    Some(Moment::at(time.as_second().try_into().ok()?, time.subsec_microsecond().try_into().ok()?))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read(format: Option<&str>, texts: &[&str]) -> Result<Vec<String>> {
        let mut times = Times::new(format.map(String::from));
        let hours = texts.iter().map(|text| times.read(text, String::new)).collect::<Result<Vec<_>>>()?;
        let shown = |hour: Slot| {
            Timestamp::from_second(i64::from(hour.0) * 3600).unwrap().strftime("%F %H").to_string()
        };
        Ok(hours.into_iter().map(|it| it.hour).map(times.finish()?).map(shown).collect())
    }

    #[test]
    fn times_are_read_as_databases_and_spreadsheets_write_them() {
        for text in [
            "2030-01-23T14:30:00Z",
            "2030-01-23T14:30:00.123456789",
            "2030-01-23 14:30:00.123456 UTC",
            "2030-01-23 14:30:00+00",
            "2030-01-23 9:30:00-05",
            "2030-01-23 06:30:00.000 -0800",
            "2030-01-23 14:30:00 +0000 UTC",
            "2030-01-23T20:00:00+05:30",
            "2030-01-23T15:30:00+01:00[Europe/Berlin]",
            "20300123T143000Z",
            "2030/1/23 14:30",
            "23.01.2030 14:30",
            "23.1.30, 14:30",
            "1/23/2030 2:30:00 PM",
            "1/23/30 14:30",
            "23/01/2030 14:30",
            "23-01-2030 14:30",
            "23-Jan-30 2:30 pm",
            "23 January 2030 14:30",
            "Jan 23, 2030, 2:30 PM",
            "Wed, 23 Jan 2030 14:30:00 GMT",
            "1895409000",
            "1895409000.25",
            "1.895409E9",
            "1895409000000",
            "1895409000000000000",
        ] {
            assert_eq!(read(None, &[text]).unwrap(), ["2030-01-23 14"], "{text}");
        }
        for text in ["2030-01-23", "20300123", "1/23/2030 12:05 AM"] {
            assert_eq!(read(None, &[text]).unwrap(), ["2030-01-23 00"], "{text}");
        }
    }

    #[test]
    fn what_could_be_several_times_or_none_is_refused() {
        for text in [
            "",
            "14:30",
            "2030",
            "203011",
            "47506.6",
            "2030-02-30",
            "2030-01-23 14:30 IST",
            "2030-01-23T14:30[Asia/Tokyo]",
            "inf",
        ] {
            assert!(read(None, &[text]).is_err(), "{text}");
        }
    }

    #[test]
    fn the_whole_column_shows_whether_days_or_months_come_first() {
        assert_eq!(read(None, &["03/01/2030", "13/01/2030"]).unwrap()[0], "2030-01-03 00");
        assert_eq!(read(None, &["03/01/2030", "03/13/2030"]).unwrap()[0], "2030-03-01 00");
        assert_eq!(read(Some("%d/%m/%Y"), &["03/01/2030"]).unwrap()[0], "2030-01-03 00");
        assert!(read(None, &["03/01/2030"]).unwrap_err().to_string().contains("--time-format"));
        assert!(read(None, &["13/01/2030", "01/13/2030"]).is_err());
    }
}
