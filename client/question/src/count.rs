//! From a phone's rows to its cells for one job.

use std::{cell::LazyCell, cmp::Reverse, collections::BTreeSet, iter};

use protocol::{Cell, CheckedJob, CohortKey, Dimension, Domain, Hash};
use zeroize::Zeroizing;

use crate::{Expr, Question, Row, Value};

/// The long lists of names that jobs keep in blobs.
pub trait Lists {
    /// Where `name` is in the list `blob`.
    fn position(&self, blob: &Hash, name: &str) -> Option<u64>;
}

/// For jobs that have no such lists.
impl Lists for () {
    fn position(&self, _: &Hash, _: &str) -> Option<u64> {
        None
    }
}

/// A cohort that some of a phone's rows fall in, before any bound. It has no `Debug`: these are one phone's counts.
#[derive(Clone)]
pub struct Touched {
    /// The cohort, and what the rows add to each counter.
    pub cell: Cell,
    /// How many rows fall in it.
    pub rows: u32,
    /// How many of them add to some counter. In a job without counters, all do.
    pub counted_rows: u32,
    /// How many dimensions are rolled up in it.
    pub level: usize,
    /// The cell's counts in 64 bits, if some counter has a [unit](crate::Sample::unit). Otherwise it is empty.
    large: Zeroizing<Vec<u64>>,
}

impl Touched {
    /// What the rows add to the counter at this place.
    pub fn sum(&self, counter: usize) -> u64 {
        self.large.get(counter).copied().unwrap_or_else(|| self.cell.counts[counter].into())
    }
}

impl Question {
    /// The cells that a phone with these `rows`, oldest first, sends to `job`. Packing cuts the counts to their caps.
    ///
    /// `coins` gives uniform, secret random numbers. How many are taken depends on the job alone.
    pub fn cells(
        &self,
        job: &CheckedJob,
        rows: impl Iterator<Item = impl Row>,
        lists: &impl Lists,
        coins: impl FnMut() -> u64,
    ) -> Vec<Cell> {
        self.choose(job, self.touched(job, rows, lists), coins)
    }

    /// The cells that a phone sends, of the cohorts that it has [touched](Self::touched).
    pub fn choose(
        &self,
        job: &CheckedJob,
        mut touched: Vec<Touched>,
        coins: impl FnMut() -> u64,
    ) -> Vec<Cell> {
        // Each level of subtotals has an equal share of the cells.
        let share = job.max_cohorts as usize / self.levels(job);
        if let Some(sample) = self.sample.as_ref().filter(|_| share > 0) {
            return sample.draw(job, &touched, self.levels(job), coins);
        }
        let mut room = vec![share; self.levels(job)];
        touched.retain(|it| room[it.level].checked_sub(1).map(|left| room[it.level] = left).is_some());
        touched.into_iter().map(|it| it.cell).collect()
    }

    /// Every cohort to which `rows` add something: those with the most such rows first, and among equals the one that
    /// was seen first.
    pub fn touched(
        &self,
        job: &CheckedJob,
        rows: impl Iterator<Item = impl Row>,
        lists: &impl Lists,
    ) -> Vec<Touched> {
        let (mut touched, steps) = (Vec::<Touched>::new(), LazyCell::new(|| self.steps()));
        let large = if self.has_units() { job.counters.len() } else { 0 };
        // Their places, in the order of their cohorts. Without it, a thousand rows could take half a million comparisons.
        let mut by_cohort = Zeroizing::new(Vec::<u32>::new());
        for row in rows.filter(|row| self.selects(row)) {
            let earlier: Vec<_> =
                iter::successors(row.as_counted(), Row::as_counted).filter(|it| self.selects(it)).collect();
            // Neither its place nor its weight among an earlier upload's rows is known, and no count can be taken back.
            let has_fallen = |earlier| {
                job.counters.iter().any(|it| self.amount(it, &row, 0) < self.amount(it, earlier, 0))
            };
            if row.as_counted().is_some()
                && (self.has_means() || !steps.is_empty() || earlier.iter().any(has_fallen))
            {
                continue;
            }
            let earlier: Vec<_> =
                earlier.into_iter().filter_map(|it| Some((self.cohorts(job, &it, lists)?, it))).collect();
            for (level, cohort) in self.cohorts(job, &row, lists).into_iter().flatten().enumerate() {
                let counted = earlier.iter().filter_map(|(cohorts, it)| Some((cohorts[level]?, it)));
                // No count can be taken back, so a row that has moved to another cohort would count twice.
                let Some(cohort) = cohort.filter(|it| counted.clone().all(|(earlier, _)| earlier == *it))
                else {
                    continue;
                };
                let counted: Vec<_> = counted.map(|(_, it)| it).collect();
                let found =
                    by_cohort.binary_search_by_key(&cohort, |place| touched[*place as usize].cell.cohort);
                let place = found.map(|at| by_cohort[at] as usize).unwrap_or_else(|at| {
                    by_cohort.insert(at, touched.len() as u32);
                    let cell = Cell { cohort, counts: vec![0; job.counters.len()] };
                    touched.push(Touched {
                        cell,
                        rows: 0,
                        counted_rows: 0,
                        level,
                        large: vec![0; large].into(),
                    });
                    touched.len() - 1
                });
                let (to, mut left) = (&mut touched[place], row.times());
                while left > 0 {
                    let step = if left > 1 { steps.iter().find(|step| **step > to.rows) } else { None };
                    let alike = step.map_or(left, |step| left.min(step - to.rows));
                    self.add(job, &row, &counted, alike, to);
                    left -= alike;
                }
            }
        }
        touched.retain(|it| it.counted_rows > 0);
        touched.sort_by_key(|it| Reverse(it.counted_rows));
        touched
    }

    /// The numbers of earlier rows at which a row begins to add something else, in order. Only so many are heeded that the time
    /// to count a row which stands for many is bounded, and that is one for each counter that a job can have.
    fn steps(&self) -> Vec<u32> {
        const MOST: usize = 16;
        let nodes = self.select.values().flat_map(Expr::nodes);
        let steps = nodes.filter_map(|node| if let Expr::First(rows, _) = node { Some(*rows) } else { None });
        steps.collect::<BTreeSet<_>>().into_iter().take(MOST).collect()
    }

    fn selects(&self, row: &impl Row) -> bool {
        self.filter.as_ref().is_none_or(|test| test.holds(row, 0) == Some(true))
    }

    fn amount(&self, counter: &protocol::Counter, row: &impl Row, earlier_rows: u32) -> i64 {
        self.select
            .get(&counter.name)
            .map_or(Some(1), |expr| expr.integer(row, earlier_rows))
            .unwrap_or(0)
            .max(0)
    }

    /// Adds what `row` has more of than it had whenever it was `counted`.
    fn add<R: Row>(&self, job: &CheckedJob, row: &R, counted: &[&R], times: u32, to: &mut Touched) {
        let mut is_counted = job.counters.is_empty() && counted.is_empty();
        for (at, (count, counter)) in to.cell.counts.iter_mut().zip(&job.counters).enumerate() {
            let most = match &self.sample {
                None => counter.cap.into(),
                Some(sample) if sample.is_cut(counter) => 0,
                // The draw must see that a count is over its cap.
                Some(_) => i64::MAX,
            };
            let amount_of = |row| self.amount(counter, row, to.rows).min(most) as u64;
            let amount =
                amount_of(row).saturating_sub(counted.iter().copied().map(amount_of).max().unwrap_or(0));
            let more = amount.saturating_mul(times.into());
            *count = count.saturating_add(more.try_into().unwrap_or(u32::MAX));
            to.large.get_mut(at).into_iter().for_each(|sum| *sum = sum.saturating_add(more));
            is_counted |= amount > 0;
        }
        to.rows = to.rows.saturating_add(times * u32::from(counted.is_empty()));
        to.counted_rows = to.counted_rows.saturating_add(u32::from(is_counted) * times);
    }

    /// The row's own cohort, and then its subtotals. A row that has no place in some dimension has no cohort of its own,
    /// and is only in the subtotals that roll that dimension up.
    fn cohorts(
        &self,
        job: &CheckedJob,
        row: &impl Row,
        lists: &impl Lists,
    ) -> Option<Vec<Option<CohortKey>>> {
        let value = |dimension: &Dimension| match self.select.get(&dimension.column) {
            Some(expr) => expr.value(row, 0),
            None => row.get(&dimension.column).map(std::borrow::Cow::Borrowed),
        };
        let place = |dimension: &Dimension| {
            let values = dimension.domain.size().saturating_sub(self.rollup.into());
            let listed = value(dimension).and_then(|it| position(&dimension.domain, &it, lists));
            listed.filter(|it| *it < values).or_else(|| self.other_in(dimension))
        };
        if job.is_opaque() {
            let Value::Name(name) = &*value(&job.dimensions[0])? else { return None };
            return Some(vec![self.pack(name, place)]);
        }
        let mut positions = Zeroizing::new(Vec::with_capacity(job.dimensions.len()));
        // How many dimensions, from the first, the row has a place in.
        let mut placed = job.dimensions.len();
        for (at, dimension) in job.dimensions.iter().enumerate() {
            let place = place(dimension);
            if place.is_none() {
                placed = placed.min(at);
            }
            positions.push(place.unwrap_or(0));
        }
        let mut cohorts = vec![(placed == positions.len()).then(|| job.cohort(&positions).into())];
        for (at, dimension) in job.dimensions.iter().enumerate().rev().filter(|_| self.rollup) {
            positions[at] = dimension.domain.size() - 1;
            cohorts.push((at <= placed).then(|| job.cohort(&positions).into()));
        }
        Some(cohorts)
    }
}

fn position(domain: &Domain, value: &Value, lists: &impl Lists) -> Option<u64> {
    match (domain, value) {
        (Domain::Names(names), Value::Name(name)) => {
            names.iter().position(|it| it == name).map(|at| at as u64)
        }
        (Domain::Listed { blob, .. }, Value::Name(name)) => lists.position(blob, name),
        (Domain::Range { first, .. }, Value::Integer(integer)) => {
            (integer >= first).then(|| integer.abs_diff(*first))
        }
        _ => None,
    }
}
