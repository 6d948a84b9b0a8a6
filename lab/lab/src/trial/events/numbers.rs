//! Integers as spreadsheets and data frames write them. A point or a comma may mark decimals, or separate thousands.

use anyhow::{Result, bail};

/// These separate thousands wherever they are used.
const SPACERS: [char; 6] = [' ', '\u{a0}', '\u{2009}', '\u{202f}', '\'', '’'];

/// What is known of how a file writes its numbers.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Notation {
    /// The decimal mark, if the user has named it.
    pub decimal_mark: Option<char>,
    /// What separates the cells, if it is CSV.
    pub delimiter: Option<u8>,
}

impl Notation {
    /// The integer that `text` stands for, if it is one that `is_allowed`.
    ///
    /// `5,000` and `5.250` have two readings. The one that is usual in such a file is taken, but only if the other is no value
    /// of the column. Otherwise it is an error.
    pub fn integer(self, text: &str, is_allowed: impl Fn(i64) -> bool) -> Result<Option<i64>> {
        let value = |number: f64| whole(number).filter(|it| is_allowed(*it));
        if let Some(plain) = plain(text) {
            return Ok(is_allowed(plain).then_some(plain));
        }
        if let Some(mark) = self.decimal_mark {
            return Ok(number(text, mark).and_then(value));
        }
        let (by_point, by_comma) = match (number(text, '.'), number(text, ',')) {
            (Some(by_point), Some(by_comma)) if by_point != by_comma => (by_point, by_comma),
            (by_point, by_comma) => return Ok(by_point.or(by_comma).and_then(value)),
        };
        let (usual, other) = match self.delimiter {
            _ if text.contains('.') => (value(by_point), value(by_comma)),
            Some(b',') => (value(by_point), value(by_comma)),
            Some(b';') => (value(by_comma), value(by_point)),
            _ => (None, value(by_point).or(value(by_comma))),
        };
        if other.is_some() {
            bail!(
                "it could be {by_point} or {by_comma}; write it in digits alone, or say which mark comes before decimals with \
                 --decimal-mark point or --decimal-mark comma"
            );
        }
        Ok(usual)
    }
}

/// Whether some column of integers would take `text`, in some file.
pub fn may_be_an_integer(text: &str) -> bool {
    plain(text).is_some() || ['.', ','].into_iter().any(|mark| number(text, mark).and_then(whole).is_some())
}

fn plain(text: &str) -> Option<i64> {
    text.parse().ok().or_else(|| text.to_lowercase().parse::<bool>().ok().map(i64::from))
}

/// A data frame writes integers as 3.0 if their column has any gaps.
fn whole(number: f64) -> Option<i64> {
    (number.fract() == 0.0 && number.abs() < 2f64.powi(53)).then_some(number as i64)
}

/// The reading of `text` in which `mark` comes before the decimals.
fn number(text: &str, mark: char) -> Option<f64> {
    let (before, decimals) = text.split_once(mark).unwrap_or((text, ""));
    let Some(separator) = before.chars().find(|it| ".,".contains(*it) || SPACERS.contains(it)) else {
        return text.replace(mark, ".").parse().ok();
    };
    let groups = Vec::from_iter(before.strip_prefix(['-', '+']).unwrap_or(before).split(separator));
    let [first, middle @ .., last] = &groups[..] else { return None };
    // India groups all but the last three digits in twos.
    let size = middle.first().map_or(3, |it| it.len());
    let is_grouped = (1..=size).contains(&first.len())
        && !first.starts_with('0')
        && (2..=3).contains(&size)
        && middle.iter().all(|it| it.len() == size)
        && last.len() == 3;
    let are_digits = groups.iter().chain([&decimals]).all(|it| it.bytes().all(|it| it.is_ascii_digit()));
    format!("{}.{decimals}", before.replace(separator, "")).parse().ok().filter(|_| is_grouped && are_digits)
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::SmallRng, seq::IndexedRandom};

    use super::*;

    const DELIMITERS: [Option<u8>; 4] = [Some(b','), Some(b';'), Some(b'\t'), None];

    #[test]
    fn a_value_of_the_column_is_read_rightly_or_refused_however_it_is_written() {
        let mut dice = SmallRng::seed_from_u64(0);
        for _ in 0..100_000 {
            let mut draw = || dice.random_range(-999..1000) * 10i64.pow(dice.random_range(0..5));
            let (value, end) = (draw(), draw());
            let range = value.min(end)..=value.max(end);
            let &(mark, other) = [('.', ","), (',', ".")].choose(&mut dice).unwrap();
            let separator = *[other, other, "", " ", "’"].choose(&mut dice).unwrap();
            let digits = value.abs().to_string();
            let groups = digits.as_bytes().rchunks(3).rev().map(|it| str::from_utf8(it).unwrap());
            let (sign, groups) = (if value < 0 { "-" } else { "" }, Vec::from_iter(groups).join(separator));
            let text = format!("{sign}{groups}{mark}{}", "0".repeat(dice.random_range(0..5)));
            let (text, delimiter) = (text.trim_end_matches(mark), *DELIMITERS.choose(&mut dice).unwrap());
            let read =
                |decimal_mark| Notation { decimal_mark, delimiter }.integer(text, |it| range.contains(&it));
            assert_eq!(read(Some(mark)).unwrap(), Some(value), "{text}");
            assert!(read(None).ok().is_none_or(|it| it == Some(value)), "{text} in {range:?}");
        }
    }

    #[test]
    fn any_jumble_that_is_read_keeps_its_digits() {
        let mut dice = SmallRng::seed_from_u64(0);
        let letters = Vec::from_iter("000159..,,-+ ’\u{a0}".chars());
        for _ in 0..200_000 {
            let text =
                String::from_iter((0..dice.random_range(0..10)).map(|_| letters.choose(&mut dice).unwrap()));
            let notation = Notation { decimal_mark: None, delimiter: *DELIMITERS.choose(&mut dice).unwrap() };
            if let Ok(Some(value)) = notation.integer(&text, |_| true) {
                let digits = text.replace(|it: char| !it.is_ascii_digit(), "");
                assert_eq!(value.abs().to_string().trim_matches('0'), digits.trim_matches('0'), "{text}");
                assert!(may_be_an_integer(&text), "{text}");
            }
        }
    }
}
