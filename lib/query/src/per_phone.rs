//! The form of a job in which each phone counts once a day in rates, averages and percentiles.
//!
//! A phone sends the [mean](question::Sample::mean) of its rows, which no cap cuts, so the noise is that of one row. Counts
//! remain of all events, and their means bound them from below. See journal/rates-per-phone.md.

use protocol::{Job, JobError};
use question::{CHECK_INS, Expr, Formula, Notes, Pair, Question, Sample, Term};

use crate::{
    Fleet, Schema, Subject,
    aggregate::Count,
    amounts::ends,
    counters::MAX_COUNTERS,
    revision::Rules,
    sampling::{Draft, WIDE},
    weighted::Weighted,
};

/// The name of the mean of `COUNT(*)`. A phone adds to it on each day that it has a row.
pub(crate) const PHONES: &str = "active_phone_days";

impl Draft<'_> {
    /// A count that the result shows or works with stays where it is, as a wide counter, and gains a mean. Any other becomes one.
    pub(crate) fn per_phone(mut self, guesses: &[Weighted], schema: &Schema) -> Result<Job, JobError> {
        let used = Vec::from_iter(self.notes.terms().flat_map(Term::nodes).cloned());
        // For each count, the place of its mean.
        let (mut means, mut phones) = (Vec::new(), None);
        for (at, (name, count)) in self.counts.iter().enumerate() {
            let is_phones = count.is_plain() && phones.is_none();
            if !self.notes.parts.contains(name) || used.contains(&Term::Count(1 + at)) {
                let name = if is_phones { PHONES.into() } else { format!("{name}_mean") };
                means.push(self.add_counter(name, &count.adds));
            } else {
                if is_phones && name != PHONES {
                    self.notes.parts.remove(name);
                    self.job.counters[at].name = self.new_part(PHONES.into());
                }
                means.push(at);
            }
            phones = phones.or(is_phones.then(|| means[at]));
        }
        // Only rows that add to some counter are weighed, so without this a rate would depend on what else is selected.
        let phones = phones.unwrap_or_else(|| self.add_counter(PHONES.into(), &Expr::ONE));
        let has_wide = means.iter().enumerate().any(|(at, mean)| at != *mean);
        let cut = has_wide.then(|| self.add_counter("cut".into(), &Expr::ONE));
        let name = |at: usize| self.job.counters[at].name.clone();
        let mean = means.iter().copied().filter(|it| *it != phones).chain([phones]).map(name).collect();
        // A phone that has rows in several cohorts is shared among them.
        if self.notes.one_cohort {
            self.notes.parts.remove(&name(phones));
        }
        let sample = Sample { mean, cut: cut.map(name), ..Sample::default() };

        let (shares, unit, _) = self.divide_budget(sample, schema)?;
        for (at, (mean, guess)) in means.iter().copied().zip(guesses).enumerate() {
            self.set_cap(mean, self.amount(at, 1.0), &unit);
            if mean != at {
                self.set_cap(at, self.amount(at, WIDE * guess.mean), &unit);
                let ratio = (100.0 * guess.ratio_to_mean.clamp(1.0, 100.0)).round() / 100.0;
                self.notes.pairs.push(Pair { wide: 1 + at, narrow: 1 + mean, ratio });
            }
        }
        for measure in &mut self.notes.measures {
            if let Formula::Ratio { numerator, denominator, .. } = &mut measure.formula {
                [numerator, denominator].into_iter().for_each(|column| *column = 1 + means[*column - 1]);
            }
        }
        self.finished(shares, false)
    }
}

/// How many counters that form adds to some `counts`, of which so many are `wide`.
pub(crate) fn further_counters(counts: &[(String, Count)], wide: usize) -> usize {
    wide + usize::from(wide > 0) + usize::from(!counts.iter().any(|(_, it)| it.is_plain()))
}

/// Caps each sum of a count of events in `job`, which is on check-ins, at many times a typical day's. Such a column runs to
/// 1,000, and the noise would be for that.
pub(crate) fn cap_busy_days(job: &mut Job, question: &Question, notes: &mut Notes, schema: &Schema) {
    for (column, counter) in (1..).zip(&mut job.counters) {
        let Some(Expr::Column(name)) = question.select.get(&counter.name) else { continue };
        let subject = schema.columns(CHECK_INS).find(|it| it.name == *name).map(|it| &it.of);
        let Some(Subject::CheckIn(table)) = subject else { continue };
        let (_, again) = Fleet::default().rows_of(schema, table);
        counter.cap = counter.cap.min((WIDE / (1.0 - again)).round() as u32);
        for measure in &mut notes.measures {
            if let Formula::Ratio { numerator, most_per_row: Some(most), .. } = &mut measure.formula
                && *numerator == column
            {
                *most = counter.cap.min(*most);
            }
        }
    }
}

/// What the SQL of `job` would have become with `per = 'phone'`. `None` if it has that, cannot have it, or has percentiles.
pub(crate) fn twin(job: &Job, question: &Question, schema: &Schema) -> Option<Job> {
    let (mut job, mut question, mut notes) = (job.clone(), question.clone(), Notes::of(job));
    if notes.per_phone || notes.measures.iter().any(|it| matches!(it.formula, Formula::Percentile { .. })) {
        return None;
    }
    notes.per_phone = true;
    if question.from == CHECK_INS {
        let is_bounded = crate::Caveat::of(&job).contains(&crate::Caveat::Bounded);
        cap_busy_days(&mut job, &question, &mut notes, schema);
        return Job { notes: notes.text(), ..job }.calibrated().ok().filter(|_| !is_bounded);
    }
    let sample = question.sample.take()?;
    for added in job.counters.extract_if(.., |it| !sample.is_wide(it)) {
        question.select.remove(&added.name);
    }
    notes.pairs.clear();
    let counts = Vec::from_iter(job.counters.iter().map(|it| {
        let adds = question.select.get(&it.name).cloned().unwrap_or(Expr::ONE);
        (it.name.clone(), Count { most_per_row: ends(&adds, &notes).1.max(1), adds, cap: 1, noise: None })
    }));
    let draft = Draft {
        job,
        question,
        notes,
        counts: &counts,
        taken: &[],
        is_typical: false,
        has_units: true,
        rules: Rules::Present,
    };
    draft.sampled(schema).ok().filter(|it| it.counters.len() <= MAX_COUNTERS)
}
