//! Sharing a job's sixteen counters among its [aggregates](crate::aggregate).

use question::{Classes, Expr, Formula, Measure, Question, Term};

use crate::{
    aggregate::{Aggregate, Count, Histogram, Wanted, first, unused},
    classes::{Ranking, are_fine_enough},
    error::{Result, SqlError},
    expression::between,
    per_phone::{PHONES, further_counters},
};

pub(crate) const MAX_COUNTERS: usize = 16;
/// Of the expressions of a job's classes. Each of their buckets repeats the value, and phones allow all jobs only so much.
const MAX_CLASSES_BYTES: usize = 24 << 10;

/// A job's counters, by name, and the measures that are made of them.
#[derive(Default)]
pub(crate) struct Counters {
    pub counts: Vec<(String, Count)>,
    /// How many of `counts`, from the first, were selected. The rest are parts of measures.
    pub selected: usize,
    pub measures: Vec<Measure>,
    /// The names of those that were not selected.
    pub hidden: Vec<String>,
    /// What each aggregate has become.
    pub terms: Vec<Term>,
    /// If its percentiles are in classes.
    pub ranking: Option<Ranking>,
}

/// The forms that a job's measures may take.
#[derive(Clone, Copy)]
pub(crate) struct Forms {
    /// Whether phones send means, because the SQL says so.
    pub has_means: bool,
    /// Whether its percentiles may be in classes, if those are finer and change the meaning of nothing else.
    pub may_have_classes: bool,
    pub is_of_events: bool,
    /// Whether percentiles by rows leave a counter to measure what the caps cut.
    pub keeps_room_for_cut: bool,
    /// See [`Ranking::of`].
    pub widens_from_zero: bool,
}

impl Counters {
    /// The counters for these aggregates. Measures share counters with each other and with what is selected,
    /// since each further counter takes a part of the budget. `taken` are the names that a part cannot have.
    pub fn of(aggregates: &[Wanted], taken: &[String], forms: Forms) -> Result<Self> {
        let mut counters = Self { terms: vec![Term::Null; aggregates.len()], ..Self::default() };
        let mut others = Vec::new();
        for (at, wanted) in aggregates.iter().enumerate() {
            match &wanted.aggregate {
                Aggregate::Count(count) if wanted.is_selected => {
                    counters.counts.push((wanted.name.clone(), count.clone()));
                    counters.terms[at] = Term::Count(counters.counts.len());
                    counters.check_room(wanted)?;
                }
                _ => others.push((at, wanted)),
            }
        }
        counters.selected = counters.counts.len();
        others.sort_by_key(|(_, it)| !it.is_selected);
        let mut histograms = Vec::new();
        for (_, Wanted { name, aggregate, .. }) in &others {
            match aggregate {
                Aggregate::Count(count) => _ = counters.column(count, name.clone(), taken),
                Aggregate::Ratio { numerator, denominator, .. } => {
                    counters.column(numerator, format!("{name}_numerator"), taken);
                    counters.column(denominator, format!("{name}_denominator"), taken);
                }
                Aggregate::Percentile { histogram, .. } => {
                    histograms.extend((!histograms.contains(&histogram)).then_some(histogram))
                }
            }
        }
        // Histograms share whatever counters are left.
        let left = MAX_COUNTERS.saturating_sub(counters.counts.len());
        let room = left.saturating_sub(forms.keeps_room_for_cut.into()) / histograms.len().max(1);
        let wide = counters.wide(aggregates);
        if let [histogram] = histograms[..] {
            let has_ratio = aggregates.iter().any(|it| matches!(it.aggregate, Aggregate::Ratio { .. }));
            let stays_by_rows =
                are_fine_enough(room, (histogram.low, histogram.high)) || has_ratio && forms.is_of_events;
            let is_wanted = forms.has_means || !stays_by_rows;
            // `uploads` counts a whole class, so its last bucket needs no counter.
            let further = further_counters(&counters.counts, if forms.is_of_events { wide } else { 0 });
            let buckets = (left + 1).saturating_sub(further);
            if forms.may_have_classes && is_wanted && buckets >= Classes::FEWEST_BUCKETS {
                counters.ranking = histogram.in_classes(buckets, forms.widens_from_zero);
            }
        }
        if counters.ranking.is_some() && !counters.counts.iter().any(|(_, it)| it.is_plain()) {
            counters.column(&Count::once(Expr::ONE), PHONES.into(), taken);
        }
        for (at, wanted) in others {
            counters.terms[at] = counters.add(wanted, room.max(2), taken);
            counters.check_room(wanted)?;
        }
        if forms.has_means {
            counters.check_means(aggregates, wide)?;
        }
        Ok(counters)
    }

    /// How many of its counts the result shows or works with, and does not only divide.
    fn wide(&self, aggregates: &[Wanted]) -> usize {
        let is_operand = |(_, count): &&(String, Count)| {
            aggregates.iter().any(|it| matches!(&it.aggregate, Aggregate::Count(it) if it == count))
        };
        self.counts.iter().filter(is_operand).count()
    }

    fn check_means(&self, aggregates: &[Wanted], wide: usize) -> Result<()> {
        let percentile = aggregates.iter().find(|it| matches!(it.aggregate, Aggregate::Percentile { .. }));
        if let Some(wanted) = percentile.filter(|_| self.ranking.is_none()) {
            let message = "percentiles per phone must be of one short expression, beside few other numbers, and with no \
                           ROLLUP or domain";
            return Err(SqlError::new(wanted.at, message, "leave out per = 'phone'"));
        }
        match aggregates
            .last()
            .filter(|_| self.counts.len() + further_counters(&self.counts, wide) > MAX_COUNTERS)
        {
            Some(last) => Err(SqlError::new(
                last.at,
                "a job may have at most 16 counters, and per phone each count takes two",
                "leave out per = 'phone', or split the job",
            )),
            None => Ok(()),
        }
    }

    fn check_room(&self, latest: &Wanted) -> Result<()> {
        let hint =
            "a rate takes two, and a percentile at least two; group by a column instead, or split the job";
        match self.counts.len() {
            ..=MAX_COUNTERS => Ok(()),
            _ => Err(SqlError::new(latest.at, "a job may have at most 16 counts", hint)),
        }
    }

    /// The name of a selected count, if some part of a measure counts rows that no selected count does. A phone keeps the
    /// cohorts with most rows that add to any counter, so that part would change which cohorts the count is kept for.
    pub fn outvoted(&self) -> Option<&str> {
        let (selected, parts) = self.counts.split_at(self.selected);
        let adds_no_rows = |(_, part): &(String, Count)| {
            let adds = if let Expr::First(_, inner) = &part.adds { inner } else { &part.adds };
            selected.iter().any(|(_, count)| count.is_plain() || count.adds == *adds)
        };
        selected.first().filter(|_| !parts.iter().all(adds_no_rows)).map(|(name, _)| name.as_str())
    }

    fn add(
        &mut self,
        Wanted { name, aggregate, is_selected, .. }: &Wanted,
        buckets: usize,
        taken: &[String],
    ) -> Term {
        let formula = match *aggregate {
            Aggregate::Count(ref count) => return Term::Count(self.column(count, String::new(), taken)),
            Aggregate::Ratio { ref numerator, ref denominator, offset, most_per_row } => Formula::Ratio {
                numerator: self.column(numerator, String::new(), taken),
                denominator: self.column(denominator, String::new(), taken),
                offset,
                most_per_row,
            },
            Aggregate::Percentile { quantile, ref histogram } if let Some(ranking) = &self.ranking => {
                let tests = (1..).zip(ranking.tests.clone());
                let column =
                    |(at, test)| self.column(&Count::once(test), format!("{name}_first_{at}"), taken);
                let edges = vec![histogram.low, histogram.high + 1];
                Formula::Percentile { quantile, buckets: tests.map(column).collect(), edges }
            }
            Aggregate::Percentile { quantile, ref histogram } => {
                let edges = histogram.edges(buckets);
                let bucket = |ends: &[i64]| {
                    self.column(
                        &histogram.bucket(ends[0], ends[1] - 1),
                        format!("{name}_from_{}", ends[0]),
                        taken,
                    )
                };
                Formula::Percentile { quantile, buckets: edges.windows(2).map(bucket).collect(), edges }
            }
        };
        if let Some(same) = self.measures.iter().find(|it| !is_selected && it.formula == formula) {
            return Term::Measure(same.name.clone());
        }
        let name = if *is_selected { name.clone() } else { self.unused(name.clone(), taken) };
        self.hidden.extend((!is_selected).then(|| name.clone()));
        self.measures.push(Measure { name: name.clone(), formula });
        Term::Measure(name)
    }

    fn unused(&self, name: String, taken: &[String]) -> String {
        unused(name, taken.iter().chain(self.counts.iter().map(|(known, _)| known)).chain(&self.hidden))
    }

    /// The column of a release that holds `count`. If there is none yet, one is added under `name`.
    fn column(&mut self, count: &Count, name: String, taken: &[String]) -> usize {
        // A selected count looks at all of a phone's rows, so it cannot serve a quotient, which looks at the first ones.
        let serves = |known: &Count| {
            known.cap == count.cap
                && known.adds == count.adds
                && known.noise.zip(count.noise).is_none_or(|(one, other)| one == other)
        };
        let place = self.counts.iter().position(|(_, known)| serves(known)).unwrap_or_else(|| {
            let name = self.unused(name, taken);
            self.counts.push((name, count.clone()));
            self.counts.len() - 1
        });
        let known = &mut self.counts[place].1;
        known.noise = known.noise.or(count.noise);
        1 + place
    }
}

impl Histogram {
    /// With so many `buckets` in each, unless that would make the question too long.
    fn in_classes(&self, buckets: usize, widens_from_zero: bool) -> Option<Ranking> {
        let bytes = |expr: &Expr| Question::of("").filtered(expr.clone()).text().len();
        let ranking = (bytes(&self.of) < MAX_CLASSES_BYTES / buckets)
            .then(|| Ranking::of(&self.of, (self.low, self.high), buckets, widens_from_zero))?;
        let all: usize = ranking.tests.iter().chain([&ranking.class]).map(bytes).sum();
        (all <= MAX_CLASSES_BYTES && ranking.classes.edges.len() <= Classes::MOST_EDGES).then_some(ranking)
    }

    /// Of at most this many buckets, as nearly equal in width as integers allow.
    fn edges(&self, buckets: usize) -> Vec<i64> {
        let values = i128::from(self.high - self.low) + 1;
        let buckets = values.min(buckets as i128);
        (0..=buckets).map(|at| self.low + (at * values / buckets) as i64).collect()
    }

    /// The first and the last bucket also take the values beyond the bounds.
    fn bucket(&self, from: i64, to: i64) -> Count {
        let test =
            between(&self.of, self.ends, (from > self.low).then_some(from), (to < self.high).then_some(to));
        Count {
            adds: first(self.rows, test),
            cap: self.rows.unwrap_or(1).into(),
            noise: self.noise,
            most_per_row: 1,
        }
    }
}
