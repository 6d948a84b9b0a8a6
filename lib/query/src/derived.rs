//! Working out a [`Term`] from a released row, with an interval.
//!
//! The interval holds every result that the term can have while each of its operands stays within its own interval. That
//! assumes nothing of how the operands' errors are correlated, which a release does not show. See journal/sql-by-habit.md.

use question::{Operation, Row, Term, Value};

use crate::Interval;

/// One row of a release, as terms see it.
#[derive(Clone, Copy)]
pub struct Released<'a> {
    /// The names of the `labels`.
    pub dimensions: &'a [String],
    /// A subtotal has fewer than there are dimensions, and the rest are NULL.
    pub labels: &'a [Value],
    /// The count in a column.
    pub count: &'a dyn Fn(usize) -> Option<Interval>,
    /// The measure that has a name.
    pub measure: &'a dyn Fn(&str) -> Option<Interval>,
}

/// The least and the greatest of some numbers.
#[derive(Clone, Copy, PartialEq)]
struct Range(f64, f64);

/// A term, worked out over some ranges of its operands.
#[derive(Clone, Copy)]
struct Worked {
    value: f64,
    range: Range,
    /// Of its derivative with respect to one chosen operand.
    slope: Range,
}

impl Released<'_> {
    /// `None` if it is NULL, which it is too if the noise hides whether a divisor is zero.
    pub fn work_out(&self, term: &Term) -> Option<Interval> {
        let Worked { value, range: Range(mut low, mut high), .. } = self.over(term, None, &[])?;
        // Plain interval arithmetic lets the two `a`s of `a / (a + b)` differ. Where the term only rises or only falls with
        // such an operand, its ends are at that operand's ends.
        let (mut lowest, mut highest) = (Vec::new(), Vec::new());
        for operand in repeated(term) {
            let Some(ends) = self.operand(operand) else { continue };
            let (least, most) = match self.over(term, Some(operand), &[])?.slope {
                Range(0.0.., _) => (ends.low, ends.high),
                Range(_, ..=0.0) => (ends.high, ends.low),
                _ => continue,
            };
            lowest.push((operand, least));
            highest.push((operand, most));
        }
        if !lowest.is_empty() {
            low = self.over(term, None, &lowest).map_or(low, |it| it.range.0);
            high = self.over(term, None, &highest).map_or(high, |it| it.range.1);
        }
        // Adding zero takes the sign off -0.
        let [value, low, high] = [value, low.min(value), high.max(value)].map(|it| it + 0.0);
        [value, low, high].iter().all(|it| it.is_finite()).then_some(Interval { value, low, high })
    }

    /// Whether `test` is true of the best guesses.
    pub fn passes(&self, test: &Term) -> bool {
        self.over(test, None, &[]).is_some_and(Worked::holds)
    }

    fn operand(&self, term: &Term) -> Option<Interval> {
        match term {
            Term::Number(number) => Some(Interval::exactly(*number)),
            Term::Count(column) => (self.count)(*column),
            Term::Measure(name) => (self.measure)(name),
            Term::Label(expr) => expr.integer(self, 0).map(|it| Interval::exactly(it as f64)),
            Term::Null | Term::Apply(..) => None,
        }
    }

    /// With some operands `held` at one number each, and the slope for the `chosen` one.
    fn over(&self, term: &Term, chosen: Option<&Term>, held: &[(&Term, f64)]) -> Option<Worked> {
        let Term::Apply(operation, operands) = term else {
            let Interval { value, low, high } = self.operand(term)?;
            let range =
                held.iter().find(|(it, _)| *it == term).map_or(Range(low, high), |(_, at)| Range(*at, *at));
            return Some(Worked {
                value,
                range,
                slope: if chosen == Some(term) { Range::ONE } else { Range::ZERO },
            });
        };
        let of = |operand| self.over(operand, chosen, held);
        match (*operation, &operands[..]) {
            (Operation::IsNull, [inner]) => Some(Worked::sure(of(inner).is_none())),
            (Operation::And, [a, b]) => {
                either(of(a).map(Worked::not), of(b).map(Worked::not)).map(Worked::not)
            }
            (Operation::Or, [a, b]) => either(of(a), of(b)),
            (Operation::If, [test, then, otherwise]) => {
                choice(of(test).unwrap_or(Worked::sure(false)), of(then), of(otherwise))
            }
            (operation, [a]) => unary(operation, of(a)?),
            (operation, [a, b]) => binary(operation, of(a)?, of(b)?),
            _ => None,
        }
    }
}

impl Row for Released<'_> {
    fn get(&self, column: &str) -> Option<&Value> {
        self.labels.get(self.dimensions.iter().position(|name| name == column)?)
    }
}

impl Interval {
    /// A number that has no error.
    pub fn exactly(value: f64) -> Self {
        Self { value, low: value, high: value }
    }
}

/// The counts and measures that `term` has more than once.
fn repeated(term: &Term) -> Vec<&Term> {
    let (mut seen, mut repeated) = (Vec::new(), Vec::new());
    for operand in term.nodes().into_iter().filter(|it| matches!(it, Term::Count(_) | Term::Measure(_))) {
        if !seen.contains(&operand) {
            seen.push(operand);
        } else if !repeated.contains(&operand) {
            repeated.push(operand);
        }
    }
    repeated
}

fn unary(operation: Operation, a: Worked) -> Option<Worked> {
    let Range(low, high) = a.range;
    Some(match operation {
        Operation::Not => a.not(),
        Operation::Floor => a.rising(f64::floor),
        Operation::Ceil => a.rising(f64::ceil),
        Operation::Sqrt if high >= 0.0 => a.rising(|it| it.max(0.0).sqrt()),
        Operation::Ln if low > 0.0 => a.rising(f64::ln),
        Operation::Abs => Worked {
            value: a.value.abs(),
            range: Range(low.max(-high).max(0.0), high.max(-low)),
            slope: a.slope.times(Range(low.signum(), high.signum())),
        },
        _ => return None,
    })
}

fn binary(operation: Operation, a: Worked, b: Worked) -> Option<Worked> {
    let worked = |value, range, slope| Worked { value, range, slope };
    let pick = |pick: fn(f64, f64) -> f64| {
        let range = Range(pick(a.range.0, b.range.0), pick(a.range.1, b.range.1));
        worked(pick(a.value, b.value), range, a.slope.or(b.slope))
    };
    let rounded = |round: fn(f64) -> f64| {
        let unit = 10f64.powi(b.value.abs().min(15.0) as i32);
        a.rising(|it| if b.value < 0.0 { round(it / unit) * unit } else { round(it * unit) / unit })
    };
    let test = |holds, surely, possibly| Worked::test(holds, surely, possibly, a.slope.or(b.slope));
    let Range(least, most) = a.range.minus(b.range);
    Some(match operation {
        Operation::Add => worked(a.value + b.value, a.range.plus(b.range), a.slope.plus(b.slope)),
        Operation::Subtract => worked(a.value - b.value, Range(least, most), a.slope.minus(b.slope)),
        Operation::Multiply => {
            let slope = a.slope.times(b.range).plus(a.range.times(b.slope));
            worked(a.value * b.value, a.range.times(b.range), slope)
        }
        Operation::Divide if b.range.0 > 0.0 || b.range.1 < 0.0 => {
            let range = a.range.over(b.range);
            worked(a.value / b.value, range, a.slope.minus(range.times(b.slope)).over(b.range))
        }
        Operation::Least => pick(f64::min),
        Operation::Greatest => pick(f64::max),
        Operation::Round => rounded(f64::round),
        Operation::Trunc => rounded(f64::trunc),
        Operation::Less => test(a.value < b.value, most < 0.0, least < 0.0),
        Operation::AtMost => test(a.value <= b.value, most <= 0.0, least <= 0.0),
        Operation::Equal => {
            test(a.value == b.value, least == 0.0 && most == 0.0, least <= 0.0 && 0.0 <= most)
        }
        _ => return None,
    })
}

/// SQL's `OR`.
fn either(a: Option<Worked>, b: Option<Worked>) -> Option<Worked> {
    match (a, b) {
        (Some(a), Some(b)) => binary(Operation::Greatest, a.not().not(), b.not().not()),
        _ => a.or(b).filter(|it| it.holds()),
    }
}

/// Where the noise leaves `test` in doubt, the truth may be in the branch that is not taken.
fn choice(test: Worked, then: Option<Worked>, otherwise: Option<Worked>) -> Option<Worked> {
    let (taken, other) = if test.holds() { (then?, otherwise) } else { (otherwise?, then) };
    let doubt = test.not();
    Some(other.filter(|_| doubt.range.0 < doubt.range.1).map_or(taken, |other| Worked {
        range: taken.range.or(other.range),
        slope: taken.slope.or(other.slope).plus(doubt.slope),
        ..taken
    }))
}

impl Worked {
    fn sure(holds: bool) -> Self {
        Self::test(holds, holds, holds, Range::ZERO)
    }

    /// A test that is in doubt jumps, unless what it tests has no `slope`.
    fn test(holds: bool, surely: bool, possibly: bool, slope: Range) -> Self {
        let slope = slope.times(if surely == possibly { Range::ZERO } else { Range::ANY });
        Self { value: holds.into(), range: Range(surely.into(), possibly.into()), slope }
    }

    fn holds(self) -> bool {
        self.value != 0.0
    }

    fn not(self) -> Self {
        let Range(low, high) = self.range;
        Self::test(!self.holds(), self.range == Range::ZERO, low <= 0.0 && 0.0 <= high, self.slope)
    }

    /// Through a `function` that never falls.
    fn rising(self, function: impl Fn(f64) -> f64) -> Self {
        Self {
            value: function(self.value),
            range: Range(function(self.range.0), function(self.range.1)),
            slope: self.slope.times(Range(0.0, f64::INFINITY)),
        }
    }
}

impl Range {
    const ZERO: Self = Self(0.0, 0.0);
    const ONE: Self = Self(1.0, 1.0);
    const ANY: Self = Self(f64::NEG_INFINITY, f64::INFINITY);

    fn or(self, other: Self) -> Self {
        Self(self.0.min(other.0), self.1.max(other.1))
    }

    fn plus(self, other: Self) -> Self {
        Self(self.0 + other.0, self.1 + other.1)
    }

    fn minus(self, other: Self) -> Self {
        Self(self.0 - other.1, self.1 - other.0)
    }

    fn times(self, other: Self) -> Self {
        self.corners(other, |a, b| if a == 0.0 || b == 0.0 { 0.0 } else { a * b })
    }

    /// `other` must not hold zero.
    fn over(self, other: Self) -> Self {
        self.corners(other, |a, b| a / b)
    }

    fn corners(self, other: Self, operation: fn(f64, f64) -> f64) -> Self {
        let at = |a, b| Self(operation(a, b), operation(a, b));
        at(self.0, other.0).or(at(self.0, other.1)).or(at(self.1, other.0)).or(at(self.1, other.1))
    }
}
