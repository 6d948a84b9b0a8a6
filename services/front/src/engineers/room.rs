//! A bound on the memory that labelling releases takes. Admission bounds only a release's encoding, and each labelled row
//! has its own copy of every name.

use std::{cmp::Reverse, time::Duration};

use protocol::{CheckedJob, Domain, Row};
use question::Notes;
use results::numbers_of;
use tokio::{
    sync::{Semaphore, SemaphorePermit},
    time::timeout,
};
use transport::Problem;

/// For one request: about a million rows of a few columns.
const MAX_BYTES: usize = 1 << 30;
/// For one release's lines on the page for Prometheus.
const MAX_SAMPLE_BYTES: usize = 64 << 20;
/// Twice what that page shows, since some rows may turn out to have no label.
const MAX_SAMPLED_ROWS: usize = 2000;
static REQUESTS: Semaphore = Semaphore::const_new(2);
const TURN_TIMEOUT: Duration = Duration::from_secs(60);

/// One request's memory, from before it fetches anything until it has its answer.
pub(super) struct Room {
    left: usize,
    _turn: SemaphorePermit<'static>,
}

impl Room {
    pub async fn wait() -> Result<Self, Problem> {
        let busy = || Problem::unavailable("overloaded", "other large releases are being read; try again");
        let turn = timeout(TURN_TIMEOUT, REQUESTS.acquire()).await.ok().and_then(Result::ok);
        Ok(Self { left: MAX_BYTES, _turn: turn.ok_or_else(busy)? })
    }

    /// Takes what `rows` will need once they are labelled and written out.
    pub fn take(&mut self, job: &CheckedJob, domains: &[Domain], rows: &[Row]) -> Result<(), Problem> {
        let detail = "that is too large for a front to label; ask for fewer releases with `from` and `to`, or use \
                      `tally release get` or `tally release export`, which label the `/raw` numbers on your own machine";
        self.left = self
            .left
            .checked_sub(needed(job, domains, rows))
            .ok_or_else(|| Problem::bad_request("too_many_rows", detail))?;
        Ok(())
    }
}

/// Whether all `rows` may be labelled for Prometheus's page, which is made one release at a time.
pub(super) fn can_label_all(job: &CheckedJob, domains: &[Domain], rows: &[Row]) -> bool {
    needed(job, domains, rows) <= MAX_BYTES / 2
}

fn needed(job: &CheckedJob, domains: &[Domain], rows: &[Row]) -> usize {
    let ((numbers, names), label_bytes) = (numbers_of(job), label_bytes(job, domains));
    // JSON Lines repeats the columns' names in every row.
    rows.iter().map(|row| 256 + 96 * numbers + 3 * names + 4 * label_bytes(row)).sum()
}

/// Keeps the largest of `rows`, as many as Prometheus's page can use. Returns how many were dropped.
pub(super) fn keep_largest(job: &CheckedJob, domains: &[Domain], rows: &mut Vec<Row>) -> usize {
    let ((numbers, names), before, mut bytes) = (numbers_of(job), rows.len(), 0);
    let label_bytes = label_bytes(job, domains);
    rows.sort_by_key(|row| Reverse(row.values.first().copied()));
    // Each number is up to four lines, and each line repeats the labels.
    let fits = |row: &&Row| {
        bytes += 4 * (names + numbers * (64 + job.name.len() + label_bytes(row)));
        bytes <= MAX_SAMPLE_BYTES
    };
    let kept = rows.iter().take(MAX_SAMPLED_ROWS).take_while(fits).count();
    rows.truncate(kept);
    rows.sort_by_key(|row| row.cohort);
    before - kept
}

/// What gives the length of a row's labels, or for a domain the most that it can be.
fn label_bytes<'a>(job: &'a CheckedJob, domains: &'a [Domain]) -> impl Fn(&Row) -> usize {
    let longest = |domain: &Domain| {
        if let Domain::Names(names) = domain { names.iter().map(String::len).max() } else { None }
    };
    let beside = Notes::of(job).shown_dimensions(job).into_iter().skip(job.dimensions.len());
    let of_domain =
        64 + beside.map(|it| 8 + it.column.len() + longest(&it.domain).unwrap_or(0)).sum::<usize>();
    move |row| {
        let Some(number) = row.cohort.number().filter(|_| !job.is_opaque() && job.has_cohort(row.cohort))
        else {
            return of_domain;
        };
        let name = |(domain, at): (&Domain, u64)| match domain {
            Domain::Names(names) => names.get(at as usize).map_or(0, String::len),
            _ => 0,
        };
        let columns = job.dimensions.iter().map(|dimension| 8 + dimension.column.len());
        domains.iter().zip(job.positions(number)).map(name).chain(columns).sum()
    }
}

#[cfg(test)]
mod tests {
    use privacy::{Budget, Fraction};
    use protocol::{Dimension, Job, ReleaseKind, Slot, Slots};

    use super::*;

    /// A job of 40,000 cohorts, all of which have a label of `letters`, and a release of them all.
    fn release(letters: usize) -> (CheckedJob, Vec<Domain>, Vec<Row>) {
        let domains =
            vec![Domain::Names(vec!["x".repeat(letters)]), Domain::Range { first: 0, count: 40_000 }];
        let dimension =
            |(column, domain): (&str, &Domain)| Dimension { column: column.into(), domain: domain.clone() };
        let job = Job {
            name: "wide".into(),
            question: String::new(),
            notes: String::new(),
            slots: Slots::starting(Slot(0), 24),
            releases: vec![ReleaseKind::new(6, Fraction::ONE)],
            budget: Some(Budget { epsilon: 4.0, delta: 1e-9 }),
            k: 50,
            max_cohorts: 1,
            counters: Vec::new(),
            dimensions: ["label", "site"].into_iter().zip(&domains).map(dimension).collect(),
        };
        let rows = (0..40_000u64).map(|cohort| Row { cohort: cohort.into(), values: vec![cohort as i64] });
        (job.calibrated().unwrap().check(&crate::keyless_trust()).unwrap(), domains, rows.collect())
    }

    #[tokio::test]
    async fn a_short_release_with_long_labels_is_measured_before_it_is_labelled() {
        let mut room = Room::wait().await.unwrap();
        let (job, domains, mut rows) = release(10);
        room.take(&job, &domains, &rows).unwrap();
        assert_eq!((keep_largest(&job, &domains, &mut rows), rows[0].values[0]), (38_000, 38_000));

        let (job, domains, mut rows) = release(30_000);
        assert_eq!(room.take(&job, &domains, &rows).unwrap_err().code, "too_many_rows");
        keep_largest(&job, &domains, &mut rows);
        assert!((100..1000).contains(&rows.len()), "{}", rows.len());

        let _second = Room::wait().await.unwrap();
        assert!(timeout(Duration::from_millis(50), Room::wait()).await.is_err());
    }
}
