//! Exact shares of a budget, so that the last release cannot overspend by rounding.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

/// A fraction above 0 and at most 1, in lowest terms. In text formats it is a string such as `"1/2"`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Fraction {
    numerator: u32,
    denominator: u32,
}

/// The input was not a fraction above 0 and at most 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("expected a fraction above 0 and at most 1, such as \"1/2\"")]
pub struct FractionError;

impl Fraction {
    /// The whole.
    pub const ONE: Self = Self { numerator: 1, denominator: 1 };

    /// `None` unless `0 < numerator <= denominator`.
    pub const fn new(numerator: u32, denominator: u32) -> Option<Self> {
        if numerator == 0 || numerator > denominator {
            return None;
        }
        let common = gcd(numerator as u64, denominator as u64) as u32;
        Some(Self { numerator: numerator / common, denominator: denominator / common })
    }

    /// The numerator and the denominator, in lowest terms.
    pub fn parts(self) -> (u32, u32) {
        (self.numerator, self.denominator)
    }

    /// The nearest float, for formulas and display. Never add budgets with it.
    pub fn to_f64(self) -> f64 {
        f64::from(self.numerator) / f64::from(self.denominator)
    }

    /// Whether the exact sum is at most 1. A sum whose denominator outgrows 64 bits counts as too much.
    pub fn sum_is_at_most_one(fractions: impl IntoIterator<Item = Self>) -> bool {
        fractions.into_iter().try_fold(Sum::ZERO, Sum::plus).is_some()
    }
}

impl fmt::Display for Fraction {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{}", self.numerator, self.denominator)
    }
}

impl FromStr for Fraction {
    type Err = FractionError;

    fn from_str(text: &str) -> Result<Self, FractionError> {
        let (numerator, denominator) = text.split_once('/').unwrap_or((text, "1"));
        let number = |part: &str| part.trim().parse().map_err(|_| FractionError);
        Self::new(number(numerator)?, number(denominator)?).ok_or(FractionError)
    }
}

impl Serialize for Fraction {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            serializer.collect_str(self)
        } else {
            (self.numerator, self.denominator).serialize(serializer)
        }
    }
}

impl<'de> Deserialize<'de> for Fraction {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            return String::deserialize(deserializer)?.parse().map_err(de::Error::custom);
        }
        // Entries are named by the hash of their bytes, so a value must have only one encoding.
        let (numerator, denominator) = Deserialize::deserialize(deserializer)?;
        Self::new(numerator, denominator)
            .filter(|reduced| reduced.numerator == numerator)
            .ok_or_else(|| de::Error::custom(FractionError))
    }
}

/// An exact sum of fractions that has not passed 1.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Sum {
    numerator: u64,
    denominator: u64,
}

impl Sum {
    pub(crate) const ZERO: Self = Self { numerator: 0, denominator: 1 };

    /// `None` if the result is above 1, or the least common denominator does not fit.
    pub(crate) fn plus(self, fraction: Fraction) -> Option<Self> {
        let (top, bottom) = (u64::from(fraction.numerator), u64::from(fraction.denominator));
        let common = gcd(self.denominator, bottom);
        let denominator = self.denominator.checked_mul(bottom / common)?;
        // Neither term is above 1, so neither product is above `denominator`.
        let numerator =
            (self.numerator * (bottom / common)).checked_add(top * (self.denominator / common))?;
        (numerator <= denominator).then_some(Self { numerator, denominator })
    }
}

const fn gcd(mut a: u64, mut b: u64) -> u64 {
    while b != 0 {
        (a, b) = (b, a % b);
    }
    a
}
