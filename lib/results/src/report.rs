//! From what the ledger holds to what a person wants to read.

use protocol::{CheckedJob, CohortKey, Day, Dimension, Domain, Hash, Job, Release, Row};
use query::{
    ByClass, Caveat, Estimated, Estimator, Interval, Total, Z_95, coverage,
    days::{self, ByDay},
};
use question::{CHECK_INS, Formula, Measure, Notes, OTHER, Question, Term, Value};

use crate::{
    Column, Context, Denominator, Estimate, LabelledRow, Lack, Per, ReleaseReport,
    instalments::measure_beside,
    lacks::{Exposure, Regions},
    noisy::{Noisy, Reader},
};

/// The numbers of a labelled row. First come the release's own columns, with an estimate in place of each wide total.
/// Then come those wide totals, as they were released.
pub(crate) struct Columns {
    pub names: Vec<String>,
    /// What a row's labels are.
    pub dimensions: Vec<Dimension>,
    /// For each of the release's columns, how much a 1 in it stands for.
    pub(crate) units: Vec<u64>,
    question: Option<Question>,
    /// How many cohorts an upload may name, subtotals aside.
    pub cohorts_of_an_upload: u32,
    /// The dimension that holds the region.
    pub region: Option<usize>,
    pub by_day: Option<ByDay>,
    /// Whether each check-in that answers is in the `uploads` of one cohort, unless that is withheld.
    has_every_answer: bool,
    /// For each, the release's column that it comes from.
    sources: Vec<usize>,
    /// For each of the release's columns, whether it is only a lower bound.
    is_bounded: Vec<bool>,
    /// The same, for any other reason than its bounds.
    is_short: Vec<bool>,
    notes: Notes,
    pub rollup: bool,
    /// The dimensions in which some released row is [`OTHER`].
    pub(crate) with_others: Vec<usize>,
}

/// Names the release's cohorts from `domains`, which are the job's with any lists fetched. `None` if the
/// release does not fit the job.
pub fn label(
    job: &CheckedJob,
    domains: &[Domain],
    release: &Release,
    numbers: Hash,
    context: Context,
) -> Option<ReleaseReport> {
    label_rows(job, domains, release, &release.rows, numbers, context)
}

/// [`label`], for the rows that are to be `shown`. Their estimates rest on all the release's rows, and on no others.
pub fn label_rows(
    job: &CheckedJob,
    domains: &[Domain],
    release: &Release,
    shown: &[Row],
    numbers: Hash,
    Context { hours_missed, caveats, can_answer, coverage }: Context,
) -> Option<ReleaseReport> {
    let (scheduled, mut columns) = (job.scheduled(release.slots)?, Columns::of(job));
    let fits = |rows: &[Row]| {
        rows.is_sorted_by(|a, b| a.cohort < b.cohort)
            && rows.iter().all(|row| job.has_cohort(row.cohort) && row.values.len() == job.columns())
    };
    if release.job != job.id() || !fits(&release.rows) || !fits(shown) {
        return None;
    }
    columns.note_others(job, release.rows.iter().map(|row| row.cohort));
    let (reader, check_ins) = (Reader { job, columns: &columns, scheduled: &scheduled }, coverage.check_ins);
    let released = || {
        let rows = reader.rows(&release.rows, &release.rows, check_ins);
        rows.map(|it| (columns.level(job, it.cohort), it.totals))
    };
    let estimator = Estimator::new(job, released());
    let mut report = ReleaseReport {
        job: release.job,
        slots: release.slots,
        hours_missed,
        coverage,
        caveats: [Caveat::of(job), caveats].concat(),
        answered: None,
        can_answer: None,
        per: Per::of(job),
        per_phone: columns.is_per_phone(),
        numbers,
        dimensions: columns.dimensions.iter().map(|dimension| dimension.column.clone()).collect(),
        columns: columns.described(&scheduled.calibration.variances),
        threshold: scheduled.calibration.threshold,
        has_classes: columns.classes().is_some(),
        measures: Vec::new(),
        withheld: None,
        is_ordered: false,
        rows: Vec::new(),
        totals: Vec::new(),
        left_out: Vec::new(),
    };
    if columns.has_every_answer && !columns.is_bounded[0] && hours_missed == 0 {
        let uploads = released().map(|(level, totals)| (level, totals[0]));
        report.count_own_answers(job, &columns, &Vec::from_iter(uploads));
    }
    report.set_shares(job, can_answer);
    let mut regions = Regions::default();
    for Noisy { cohort, totals, by_class } in reader.rows(shown, &release.rows, check_ins) {
        // Enough dishonest phones can put any key into a release, and it must not spoil the rest.
        let Some(labels) = labels(job, domains, cohort, &columns) else { continue };
        let level = columns.level(job, cohort);
        let mut row = columns.row(&estimator.row(level, &totals), (&totals, by_class), 0.0, labels, &report);
        row.cohort = cohort.number().filter(|_| !job.is_opaque());
        row.key_beside = (job.is_opaque() && row.labels.len() > 1).then_some(cohort);
        let region = columns.region.and_then(|at| row.labels.get(at).cloned());
        let (mut phone_days, answered) = regions.get(&report.coverage, region.as_ref());
        if let Some(by_day) = columns.by_day {
            let Value::Integer(days_ago @ 1..=7) = row.labels[by_day.dimension] else { continue };
            row.labels[by_day.dimension] =
                days::label(Day(release.slots.start.day().0.saturating_sub(days_ago as u32)));
            phone_days = phone_days
                .and(report.coverage.of_instalment(region.as_ref(), days_ago as u32))
                .and_then(|it| it.finish());
        }
        let exposure = Exposure {
            phone_days: phone_days.filter(|_| hours_missed == 0),
            answered,
            has_region: region.is_some(),
            is_of_check_ins: hours_missed == 0 && columns.by_day.is_none(),
        };
        let lacks = [
            (Lack::Hours, hours_missed > 0),
            (Lack::Instalments, columns.by_day.is_some()),
            (Lack::Values, columns.is_of_others((0..).zip(&row.labels))),
        ];
        report.finish(&mut row, &columns, exposure, &lacks);
        if level == 0 { &mut report.rows } else { &mut report.totals }.push(row);
    }
    let withheld = || columns.cohorts(0..columns.dimensions.len()) - report.rows.len() as u64;
    report.withheld = (!job.is_opaque()).then(withheld);
    report.apply(job, &columns.notes, |_, _| None);
    Some(report)
}

/// How many numbers a labelled row has, and the length of all their names.
pub fn numbers_of(job: &CheckedJob) -> (usize, usize) {
    let (columns, Notes { measures, derived, order, .. }) = (Columns::of(job), Notes::of(job));
    let worked_out = derived.iter().map(|(name, _)| name).chain(order.iter().map(|it| &it.column));
    let names = columns.names.iter().chain(measures.iter().map(|measure| &measure.name)).chain(worked_out);
    // A class's total takes a third of the room of an estimate that is written out.
    let of_classes = columns.classes().map_or(0, |it| it as usize * job.columns() / 3);
    names.fold((of_classes, 0), |(count, bytes), name| (count + 1, bytes + name.len()))
}

impl Columns {
    pub fn of(job: &Job) -> Self {
        let (notes, question) = (query::notes_for_results(job), job.question.parse::<Question>().ok());
        let counters = job.counters.iter().map(|counter| counter.name.clone());
        let mut names: Vec<_> = ["uploads".to_owned()].into_iter().chain(counters).collect();
        for pair in &notes.pairs {
            let mut name = format!("{}_wide", names[pair.wide]);
            while names.contains(&name) {
                name.push('_');
            }
            names.push(name);
        }
        let unit = |counter| question.as_ref().map_or(1, |it| it.unit_of(counter));
        Self {
            names,
            dimensions: notes.shown_dimensions(job),
            units: [1].into_iter().chain(job.counters.iter().map(unit)).collect(),
            region: question.as_ref().and_then(|it| it.dimension_of(job, coverage::REGION)),
            by_day: ByDay::of(job),
            has_every_answer: question.as_ref().is_some_and(|it| it.from == CHECK_INS && it.filter.is_none())
                && notes.classes.is_none(),
            cohorts_of_an_upload: job.max_cohorts / question.as_ref().map_or(1, |it| it.levels(job) as u32),
            sources: (0..job.columns()).chain(notes.pairs.iter().map(|pair| pair.wide)).collect(),
            is_bounded: Caveat::bounded_columns(job),
            is_short: Caveat::short_columns(job),
            rollup: question.as_ref().is_some_and(|it| it.rollup),
            question,
            notes,
            with_others: Vec::new(),
        }
    }

    /// Whether each phone counts once a day in its measures, however many rows it has.
    pub fn is_per_phone(&self) -> bool {
        self.question.as_ref().is_some_and(Question::has_means)
    }

    /// How many of a raw release's cohorts make one row, if its percentiles are in classes.
    pub(crate) fn classes(&self) -> Option<u64> {
        self.notes.classes.as_ref().map(|it| it.positions())
    }

    /// Whether the number at this place is there only for others, and was not selected itself.
    pub fn is_part(&self, at: usize) -> bool {
        at != self.sources[at] || self.notes.parts.contains(&self.names[at])
    }

    /// Whether the number at this place is shown, or is an operand of the job's arithmetic or clauses.
    pub(crate) fn is_in_result(&self, at: usize) -> bool {
        !self.is_part(at) || self.notes.terms().flat_map(Term::nodes).any(|it| *it == Term::Count(at))
    }

    /// The places of `uploads`, and of the other counts that are in the result or that a quotient is worked out from.
    pub(crate) fn counts(&self) -> impl Iterator<Item = usize> {
        let is_divided = |at: usize| {
            self.formulas().any(
                |it| matches!(*it, Formula::Ratio { numerator, denominator, .. } if numerator == at || denominator == at),
            )
        };
        (0..self.is_bounded.len()).filter(move |at| *at == 0 || self.is_in_result(*at) || is_divided(*at))
    }

    /// One for each measure of a row, before the job's arithmetic.
    pub(crate) fn formulas(&self) -> impl Iterator<Item = &Formula> {
        self.notes.measures.iter().map(|it| &it.formula)
    }

    /// The numbers of a row of `report`, which are `estimated` from these `totals`. Its measures allow for so many times its
    /// events again, in `withheld` instalments.
    pub(crate) fn row(
        &self,
        estimated: &Estimated,
        (totals, by_class): (&[Total], Option<ByClass>),
        withheld: f64,
        labels: Vec<Value>,
        report: &ReleaseReport,
    ) -> LabelledRow {
        let wide_totals = self.sources[totals.len()..].iter().map(|at| totals[*at].interval());
        let estimate = |(at, Interval { value, low, high })| Estimate {
            value: value.round() as i64,
            low: low.floor() as i64,
            high: high.ceil() as i64,
            at_least: self.is_bounded[self.sources[at]]
                || self.is_short[self.sources[at]]
                || self.has_measured_cut(at) && estimated.beyond_bounds.is_some()
                || by_class.as_ref().is_some_and(|it| it.withheld() > 0.0),
        };
        let phones = query::phones_behind(report.coverage.check_ins, report.slots);
        let measure = |Measure { formula, .. }: &Measure| {
            let scale = if matches!(formula, Formula::Hourly { .. }) { 1000.0 / phones } else { 1.0 };
            let is_known = !(report.coverage.is_after_outage()
                && query::rests_on_backlog(formula, report.slots, &labels));
            let released = |formula: &Formula| {
                let found = estimated.measure(formula, report.slots, &labels);
                match by_class.as_ref().zip(self.notes.classes.as_ref()) {
                    Some((by_class, classes)) => by_class.measure(formula, classes, totals, found),
                    None => found,
                }
            };
            let found = measure_beside(withheld, formula, &estimated.counts, released);
            Some(found.filter(|_| is_known)?.scaled(scale))
        };
        let mut row = LabelledRow {
            cohort: None,
            key_beside: None,
            estimates: estimated
                .counts
                .iter()
                .copied()
                .chain(wide_totals)
                .enumerate()
                .map(estimate)
                .collect(),
            measures: self.notes.measures.iter().map(measure).collect(),
            measures_at_least: Vec::new(),
            lacks: Default::default(),
            cohorts_withheld: None,
            beyond_bounds: estimated.beyond_bounds.map(|uploads| uploads as u64),
            labels,
            by_class,
            beyond_64_bits: totals
                .iter()
                .any(|it| it.value >= i64::MAX as f64)
                .then(|| totals.iter().map(|it| it.value).collect()),
            partial: false,
            answered: None,
            phone_days: None,
            divisor: None,
            rates: Vec::new(),
            base: None,
            per_1000: Vec::new(),
        };
        if report.hours_missed > 0 || phones == 0.0 {
            self.drop_hourly(&mut row);
        }
        row
    }

    /// The values from which `row` was made.
    pub(crate) fn as_released(&self, row: &LabelledRow) -> Vec<i64> {
        let mut values = vec![0; self.is_bounded.len()];
        for (source, estimate) in self.sources.iter().zip(&row.estimates) {
            let total = row.beyond_64_bits.as_ref().map_or(estimate.value as f64, |it| it[*source]);
            values[*source] = (total / self.units[*source] as f64).round() as i64;
        }
        values
    }

    /// How many combinations of values these `dimensions` of the job have. In a healthy fleet [`OTHER`] is empty, and so always
    /// withheld. So it is one of a dimension's values only once a row has been [seen](Self::note_others) to have it.
    pub(crate) fn cohorts(&self, dimensions: impl Iterator<Item = usize>) -> u64 {
        dimensions
            .map(|at| {
                self.notes
                    .listed(&self.dimensions[at], self.rollup)
                    .saturating_add(self.with_others.contains(&at).into())
            })
            .fold(1, u64::saturating_mul)
    }

    /// Notes the dimensions in which some of these released `cohorts` is [`OTHER`].
    pub(crate) fn note_others(&mut self, job: &CheckedJob, cohorts: impl Iterator<Item = CohortKey>) {
        for cohort in cohorts.take_while(|_| !self.notes.others.is_empty()) {
            let Some((_, positions)) = self.positions(job, cohort) else { continue };
            for (at, (dimension, position)) in self.dimensions.iter().zip(positions).enumerate() {
                if self.is_other(dimension, position) && !self.with_others.contains(&at) {
                    self.with_others.push(at);
                }
            }
        }
    }

    /// The domain that `cohort` spells, if its job groups by one, and its position in each dimension. `None` if no honest phone
    /// names it.
    fn positions(&self, job: &CheckedJob, cohort: CohortKey) -> Option<(Option<String>, Vec<u64>)> {
        if !job.is_opaque() {
            return Some((None, job.positions(cohort.number()?)));
        }
        let (domain, beside) = match &self.question {
            Some(question) => question.unpack(cohort)?,
            None => (question::domain_name::unpack(cohort)?, Vec::new()),
        };
        Some((Some(domain), [vec![0], beside].concat()))
    }

    /// Whether one of a row's `labels`, each with its dimension, is [`OTHER`]. Earlier SDKs send nothing there.
    pub(crate) fn is_of_others<'a>(&self, mut labels: impl Iterator<Item = (usize, &'a Value)>) -> bool {
        labels.any(|(at, it)| self.with_others.contains(&at) && matches!(it, Value::Name(it) if it == OTHER))
    }

    fn is_other(&self, dimension: &Dimension, position: u64) -> bool {
        self.notes.has_other(dimension) && position == self.notes.listed(dimension, self.rollup)
    }

    /// For rows that have labels in only the `kept` dimensions. One with no age has the mean of all its hours.
    pub(crate) fn keeping(mut self, kept: &[usize]) -> Self {
        for measure in &mut self.notes.measures {
            if let Formula::Hourly { dimension, .. } = &mut measure.formula {
                *dimension = kept.iter().position(|at| Some(*at) == *dimension);
            }
        }
        self
    }

    pub(crate) fn drop_hourly(&self, row: &mut LabelledRow) {
        let measures = self.formulas().zip(&mut row.measures);
        measures.filter(|it| matches!(it.0, Formula::Hourly { .. })).for_each(|(_, found)| *found = None);
    }

    fn described(&self, variances: &[u64]) -> Vec<Column> {
        let column = |(at, name): (usize, &String)| Column {
            name: name.clone(),
            standard_deviation: (variances[self.sources[at]] as f64).sqrt()
                * self.units[self.sources[at]] as f64,
            is_part: self.is_part(at),
        };
        self.names.iter().enumerate().map(column).collect()
    }

    fn has_measured_cut(&self, at: usize) -> bool {
        let is_only_wide =
            self.question.as_ref().and_then(|it| it.sample.as_ref()).is_some_and(|it| it.is_only_wide());
        is_only_wide && at > 0 || self.notes.pairs.iter().any(|pair| pair.wide == self.sources[at])
    }

    /// How many dimensions are rolled up in `cohort`.
    fn level(&self, job: &CheckedJob, cohort: CohortKey) -> usize {
        let positions =
            cohort.number().filter(|_| self.rollup && !job.is_opaque()).map(|it| job.positions(it));
        let places = positions.unwrap_or_default().into_iter().zip(&job.dimensions).rev();
        places.take_while(|(at, dimension)| at + 1 == dimension.domain.size()).count()
    }
}

impl ReleaseReport {
    /// The report of a release whose quote says that its threshold was so much above its job's.
    pub fn raised_by(self, excess: u64) -> Self {
        Self { threshold: self.threshold.saturating_add(excess), ..self }
    }

    /// For a job whose `uploads`, each with its level of subtotals, count every check-in that answers.
    fn count_own_answers(&mut self, job: &Job, columns: &Columns, uploads: &[(usize, Total)]) {
        let at = |level: usize| uploads.iter().filter(move |it| it.0 == level).map(|it| it.1);
        let (count, withheld) = match at(job.dimensions.len()).next() {
            Some(all) => (all, None),
            None => {
                let withheld = columns.cohorts(0..job.dimensions.len()).saturating_sub(at(0).count() as u64);
                let each = self.threshold as f64 + Z_95 * self.columns[0].standard_deviation;
                (Total::sum(at(0)), Some(withheld as f64 * each))
            }
        };
        self.coverage.answers = std::mem::take(&mut self.coverage.answers).with_own(count, withheld);
    }

    /// Sets the shares of phones that answered its `job` and that could, if that is `measured`, and the caveats that go by shares.
    fn set_shares(&mut self, job: &Job, measured: Option<Interval>) {
        self.set_answered();
        self.can_answer = if coverage::needs_newer_sdk(job) { measured } else { Some(coverage::ALL) };
        if self.caveats.contains(&Caveat::DomainsOff) || coverage::edition(job) > 2 {
            self.can_answer = None;
        }
        let is_hourly = |it: &Measure| matches!(it.formula, Formula::Hourly { .. });
        if self.coverage.is_after_outage()
            && Caveat::depends_on_backlog(job)
            && (self.coverage.denominator == Denominator::CheckIns && self.coverage.phone_days.is_none()
                || Notes::of(job).measures.iter().any(is_hourly)
                // A phone adds to a mean once in an upload, whatever time that covers.
                || job.question.parse().is_ok_and(|it: Question| it.has_means()))
        {
            self.caveats.push(Caveat::AfterOutage);
        }
        if !self.coverage.has_grown && self.coverage.has_schema.is_some_and(coverage::is_nearly_all) {
            self.caveats.retain(|it| ![Caveat::OlderApps, Caveat::MayBeOutgrown].contains(it));
        }
        if self.coverage.has_no_older_apps {
            self.caveats.retain(|it| *it != Caveat::OlderApps);
        }
    }
}

/// A cohort's value in each dimension that is not rolled up. `None` if no honest phone names the cohort.
fn labels(job: &CheckedJob, domains: &[Domain], cohort: CohortKey, columns: &Columns) -> Option<Vec<Value>> {
    let (spelt, positions) = columns.positions(job, cohort)?;
    // A job's own may have a list that was fetched.
    let all = columns.dimensions.iter().enumerate().map(|(at, it)| domains.get(at).unwrap_or(&it.domain));
    let mut places: Vec<_> = all.zip(positions).collect();
    let is_rolled_up = |(domain, at): &(&Domain, u64)| columns.rollup && at + 1 == domain.size();
    while places.last().is_some_and(is_rolled_up) {
        places.pop();
    }
    let label = |(place, dimension): (&(&Domain, u64), &Dimension)| match columns.is_other(dimension, place.1)
    {
        true => Some(Value::Name(OTHER.into())),
        false if dimension.domain == Domain::Opaque => spelt.clone().map(Value::Name),
        false => value_at(place.0, place.1).filter(|_| !is_rolled_up(place)),
    };
    places.iter().zip(&columns.dimensions).map(label).collect()
}

fn value_at(domain: &Domain, position: u64) -> Option<Value> {
    match domain {
        Domain::Names(names) => names.get(usize::try_from(position).ok()?).cloned().map(Value::Name),
        Domain::Range { first, .. } => first.checked_add_unsigned(position).map(Value::Integer),
        Domain::Listed { .. } | Domain::Opaque => None,
    }
}

#[cfg(test)]
mod tests {
    use privacy::{Budget, Fraction};
    use protocol::{ReleaseKind, Slot, Slots};

    use super::*;

    /// Of one cohort and one column.
    fn job() -> CheckedJob {
        let job = Job {
            name: "narrow".into(),
            question: String::new(),
            notes: String::new(),
            slots: Slots::starting(Slot(0), 24),
            releases: vec![ReleaseKind::new(6, Fraction::new(1, 1).unwrap())],
            budget: Some(Budget { epsilon: 4.0, delta: 1e-9 }),
            k: 50,
            max_cohorts: 1,
            counters: Vec::new(),
            dimensions: Vec::new(),
        };
        job.calibrated().unwrap().check_for(false).unwrap()
    }

    #[test]
    fn a_release_that_does_not_fit_its_job_gets_no_labels() {
        let job = job();
        let fits = |rows| {
            let slots = Slots::starting(Slot(0), 6);
            let release = Release { salt: Hash::default(), job: job.id(), slots, rows };
            label(&job, &[], &release, Hash::default(), Context::default()).is_some()
        };
        let row = |cohort: u64, columns| Row { cohort: cohort.into(), values: vec![i64::MAX; columns] };
        assert!(fits(vec![row(0, 1)]));
        assert!(!fits(vec![row(1, 1)]) && !fits(vec![row(0, 2)]) && !fits(vec![row(0, 1), row(0, 1)]));
    }

    #[test]
    fn an_estimate_for_each_hour_goes_by_the_phones_that_checked_in() {
        let sql = "SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 1, max_groups_contributed = 1, releases = '1h') \
                   hours_ago, COUNT(*) AS reports FROM scam_reports GROUP BY ALL";
        let job = query::compile("a", sql, &query::Schema::EXAMPLE.parse().unwrap(), Slot(48)).unwrap();
        let (domains, job) = ([job.dimensions[0].domain.clone()], job.check_for(false).unwrap());
        let rows = [3, 4].map(|age: u64| Row { cohort: age.into(), values: vec![40, 40] }).into();
        let release =
            Release { salt: Hash::default(), job: job.id(), slots: Slots::starting(Slot(48), 1), rows };
        let estimates = |hours_missed, check_ins| {
            let coverage = crate::Coverage { check_ins, ..Default::default() };
            let context = Context { hours_missed, coverage, ..Context::default() };
            let rows = label(&job, &domains, &release, Hash::default(), context).unwrap().rows;
            rows.iter().map(|row| row.measures[0].map(|it| it.value.round())).collect::<Vec<_>>()
        };
        // Some of the hour's phones had uploaded those events before midnight.
        assert_eq!(estimates(0, 100), [Some(447.0), Some(468.0)]);
        assert_eq!(estimates(0, 1000), [Some(45.0), Some(47.0)]);
        assert_eq!([estimates(1, 100), estimates(0, 0)], [[None, None], [None, None]]);
    }

    #[test]
    fn an_estimate_for_each_hour_is_added_up_over_cohorts_and_averaged_over_hours() {
        let sql = "SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 1, max_groups_contributed = 1, releases = '1h') \
                   platform, hours_ago, COUNT(*) FROM warnings WHERE hours_ago IN (1, 2) GROUP BY ALL";
        let job = query::compile("a", sql, &query::Schema::EXAMPLE.parse().unwrap(), Slot(60)).unwrap();
        let domains = Vec::from_iter(job.dimensions.iter().map(|it| it.domain.clone()));
        let (job, slots) = (job.check_for(false).unwrap(), Slots::starting(Slot(60), 1));
        let row = |(platform, age, count)| {
            let age = (0..).find(|at| value_at(&domains[1], *at) == Some(Value::Integer(age))).unwrap();
            Row { cohort: job.cohort(&[platform, age]).into(), values: vec![500, count] }
        };
        let rows = [(0, 1, 3000), (0, 2, 1000), (1, 1, 700), (1, 2, 300)].map(row).into();
        let release = Release { salt: Hash::default(), job: job.id(), slots, rows };
        let coverage = crate::Coverage { check_ins: 1000, ..Default::default() };
        let report =
            label(&job, &domains, &release, Hash::default(), Context { coverage, ..Context::default() })
                .unwrap();
        let by = |name: &str| {
            let sum = crate::sum(&[(&job, &report)], &[], Some(&[name.into()]), Default::default()).unwrap();
            Vec::from_iter(sum.rows.iter().map(|row| row.measures[0].map(|it| it.value.round())))
        };
        assert_eq!(
            [by("platform"), by("hours_ago")],
            [[2000.0, 500.0], [3700.0, 1300.0]].map(|it| it.map(Some))
        );
    }

    #[test]
    fn a_multiple_of_a_lower_bound_is_one_unless_its_weight_may_be_negative() {
        for (number, expected) in [
            ("n * IF(k = 2, 20, 5)", [true, true]),
            ("n * CASE WHEN k < 0 THEN 4 WHEN k = 2 THEN 3 END", [true, true]),
            ("n / (24 * 60)", [true, true]),
            ("n / (1 / 8)", [true, true]),
            ("IF(k = 2, n, 2 * n)", [true, true]),
            ("n * k", [false, true]),
            ("n * IF(k = 2, -20, -5)", [false, false]),
            ("n * (1 - 5)", [false, false]),
            ("(n - 900) * (n - 900)", [false, false]),
            ("IF(n > 5, 1, n)", [false, false]),
            ("9 / n", [false, false]),
        ] {
            let sql = format!(
                "SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 1, max_groups_contributed = 1) \
                 k, COUNT(*) AS n, {number} FROM warnings GROUP BY k"
            );
            let schema = "column = [{ name = 'k', of = 'phone', from = -1, to = 2 }]".parse().unwrap();
            let job = query::compile("a", &sql, &schema, Slot(0)).unwrap();
            let (domains, job) = ([job.dimensions[0].domain.clone()], job.check_for(false).unwrap());
            let rows = [0, 3].map(|at: u64| Row { cohort: at.into(), values: vec![400, 600] }).into();
            let release = Release { salt: Hash::default(), job: job.id(), slots: Day(0).slots(), rows };
            let report = label(&job, &domains, &release, Hash::default(), Context::default()).unwrap();
            assert_eq!([0, 1].map(|at| report.rows[at].measures_at_least == [0]), expected, "{number}");
            let sum = crate::sum(&[(&job, &report)], &[], Some(&[]), Default::default()).unwrap();
            assert_eq!(sum.rows[0].measures_at_least == [0], expected == [true; 2], "the sum of {number}");
        }
    }

    #[test]
    fn a_lower_bound_times_a_column_that_is_never_negative_is_one_in_a_sum_over_that_column() {
        for (number, expected) in [
            ("n * score", true),
            ("n * (score + 1)", true),
            ("n * (score - 4)", true),
            ("n / score", true),
            ("n * (score - 6)", false),
        ] {
            let sql = format!(
                "SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 1, max_groups_contributed = 1) \
                 score, COUNT(*) AS n, {number} FROM warnings GROUP BY score"
            );
            let job = query::compile("a", &sql, &query::Schema::EXAMPLE.parse().unwrap(), Slot(0)).unwrap();
            let (domains, job) = ([job.dimensions[0].domain.clone()], job.check_for(false).unwrap());
            let rows = [2, 4].map(|at: u64| Row { cohort: at.into(), values: vec![400, 600] }).into();
            let release = Release { salt: Hash::default(), job: job.id(), slots: Day(0).slots(), rows };
            let report = label(&job, &domains, &release, Hash::default(), Context::default()).unwrap();
            let sum = crate::sum(&[(&job, &report)], &[], Some(&[]), Default::default()).unwrap();
            assert_eq!(sum.rows[0].measures_at_least == [0], expected, "{number}: {}", job.notes);
        }
    }

    #[test]
    fn measures_that_would_take_a_front_too_long_are_refused_and_never_worked_out() {
        let percentile = |buckets| Formula::Percentile {
            quantile: 0.5,
            buckets: vec![0; buckets],
            edges: (0..=buckets as i64).collect(),
        };
        let hourly = |ages| Formula::Hourly { column: 0, hours_ago: vec![1; ages], dimension: None };
        for (count, formula, fits) in [
            (48, percentile(16), true),
            (49, percentile(16), false),
            (1, percentile(5000), false),
            (1, hourly(49), true),
            (1, hourly(5000), false),
        ] {
            let notes =
                Notes { measures: vec![Measure { name: "a".into(), formula }; count], ..Notes::default() };
            let job =
                Job { question: Question::of("warnings").text(), notes: notes.text(), ..Job::clone(&job()) };
            assert_eq!(Notes::excess(&job).is_none(), fits);
            // The operator can log it anyway.
            let job = job.check_for(false).unwrap();
            let rows = vec![Row { cohort: 0.into(), values: vec![1000] }];
            let release =
                Release { salt: Hash::default(), job: job.id(), slots: Slots::starting(Slot(0), 6), rows };
            let report = label(&job, &[], &release, Hash::default(), Context::default()).unwrap();
            assert_eq!(report.rows[0].measures.len(), if fits { count } else { 0 });
        }
    }

    /// Each phone is active with a chance of a half, stays as it is, and uploads daily. The noise is the aggregators'.
    #[test]
    fn the_interval_of_a_rate_covers_the_truth_in_a_release_of_several_days() {
        const PHONES: u64 = 64 * 2000;
        for days in [1, 7, 28] {
            let sql = format!(
                "SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 1, releases = '{days}d') \
                 COUNTIF(links_scanned_seen > 0) / COUNT(*) AS active FROM check_ins"
            );
            let job = query::compile("a", &sql, &query::Schema::EXAMPLE.parse().unwrap(), Slot(0)).unwrap();
            let (job, slots) = (job.check_for(false).unwrap(), Slots::starting(Slot(0), 24 * days));
            let (calibration, mut noise) =
                (job.scheduled(slots).unwrap().calibration, privacy::Noise::from_seed([1; 32]));
            let covers = |trial: &u32| {
                let dice = (0..PHONES / 256).flat_map(|at| Hash::of(format!("{trial} {at}").as_bytes()).0);
                let active: u64 = dice.map(|byte| u64::from(byte.count_ones())).sum();
                let exact = [PHONES, active, PHONES].map(|phones| phones * u64::from(days));
                let rows =
                    vec![Row { cohort: 0.into(), values: calibration.release(&exact, &mut noise).unwrap() }];
                let release = Release { salt: Hash::default(), job: job.id(), slots, rows };
                let report = label(&job, &[], &release, Hash::default(), Context::default()).unwrap();
                report.rows[0].measures[0].is_some_and(|it| it.low <= 0.5 && 0.5 <= it.high)
            };
            let covered = (0..1000).filter(covers).count();
            assert!(
                covered >= 930,
                "in releases of {days} days, {covered} of 1,000 intervals held the truth"
            );
        }
    }

    /// A warning: whether it was blocked, and its score.
    struct Warning([Value; 2]);

    impl question::Row for &Warning {
        fn get(&self, column: &str) -> Option<&Value> {
            ["action", "score"].iter().position(|it| *it == column).map(|at| &self.0[at])
        }
    }

    /// Each phone sees the same on every day, which is the worst case, and one in eight passes every bound. The counting is
    /// the phones', and the noise the aggregators'. The truths are worked out here by hand.
    #[test]
    fn intervals_of_counts_sums_rates_and_averages_hold_the_truth_over_an_hour_a_day_and_a_week() {
        // Equally likely kinds of phone: how many warnings, whether they are blocked or else trusted, and their score.
        const KINDS: [(u64, bool, u64); 8] = [
            (1, true, 9),
            (1, false, 5),
            (1, false, 7),
            (1, true, 6),
            (2, false, 8),
            (2, true, 9),
            (3, false, 5),
            (20, true, 9),
        ];
        // Of each kind's first three rows, 14 in all, 7 are blocked. Their scores add up to 103.
        const TRUTHS: [f64; 4] = [0.5, 0.5, 103.0 / 14.0, 103.0 / 14.0];
        for (length, hours, days) in [("1h", 1, 1), ("1d", 24, 1), ("1w", 168, 7)] {
            let sql = format!(
                "SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 4, max_groups_contributed = 1, releases = '{length}') \
                 COUNT(*) AS n, SUM(score) AS scores, COUNTIF(action = 'blocked') / n AS rate, \
                 COUNTIF(action = 'blocked') / COUNTIF(action <> 'none') AS of_those_who_acted, \
                 scores / n AS quotient, AVG(score) AS mean FROM warnings"
            );
            let job = query::compile("a", &sql, &query::Schema::EXAMPLE.parse().unwrap(), Slot(0)).unwrap();
            let (job, slots) = (job.check_for(false).unwrap(), Slots::starting(Slot(0), hours));
            let uploads = KINDS.map(|(count, is_blocked, score)| {
                let action = Value::Name(if is_blocked { "blocked" } else { "trusted" }.into());
                let warning = Warning([action, Value::Integer(score as i64)]);
                let rows = std::iter::repeat_n(&warning, count as usize);
                let cell = job.question.parse::<Question>().unwrap().cells(&job, rows, &(), || 0).remove(0);
                let counts = cell.counts.iter().zip(&job.counters).map(|(count, it)| *count.min(&it.cap));
                [1].into_iter().chain(counts).map(u64::from).collect::<Vec<_>>()
            });
            let (mut noise, mut covered) = (privacy::Noise::from_seed([2; 32]), [0; 6]);
            for trial in 0..1000 {
                let mut phone_days = [0; 8];
                let dice = (0..600).flat_map(|at| Hash::of(format!("{length} {trial} {at}").as_bytes()).0);
                dice.for_each(|byte| phone_days[usize::from(byte % 8)] += days);
                let sum =
                    |of: &dyn Fn(usize) -> u64| (0..8).map(|kind| phone_days[kind] * of(kind)).sum::<u64>();
                let exact: Vec<_> =
                    (0..job.columns()).map(|column| sum(&|kind| uploads[kind][column])).collect();
                let values = job.scheduled(slots).unwrap().calibration.release(&exact, &mut noise).unwrap();
                let rows = vec![Row { cohort: 0.into(), values }];
                let release = Release { salt: Hash::default(), job: job.id(), slots, rows };
                let row =
                    label(&job, &[], &release, Hash::default(), Context::default()).unwrap().rows.remove(0);
                let totals = [sum(&|at| KINDS[at].0.min(3)), sum(&|at| (KINDS[at].0 * KINDS[at].2).min(27))];
                let counts = row.estimates[1..]
                    .iter()
                    .zip(totals)
                    .map(|(it, truth)| (it.low..=it.high).contains(&(truth as i64)));
                let measures = row
                    .measures
                    .iter()
                    .zip(TRUTHS)
                    .map(|(it, truth)| it.is_some_and(|it| (it.low..=it.high).contains(&truth)));
                covered
                    .iter_mut()
                    .zip(counts.chain(measures))
                    .for_each(|(count, holds)| *count += u32::from(holds));
            }
            assert!(covered.iter().all(|count| *count >= 930), "of 1,000 releases of {length}: {covered:?}");
        }
    }
}
