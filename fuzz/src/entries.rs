//! The protocol's messages, and what the operator can put in the ledger.

use std::sync::Arc;

use privacy::Fraction;
use protocol::{service::*, *};
use question::{Question, Value, domain_name};
use serde::{Serialize, de::DeserializeOwned};

use crate::{
    numbered,
    operator::{self, BUILD, OPERATOR, TODAY, TRUST},
    phones, script,
};

/// A longer job differs only in taking longer to check.
const MAX_JOB_SLOTS: u32 = 24 * 10;

/// Whatever decodes has exactly one spelling.
pub fn messages(input: &[u8]) -> bool {
    fn reads<T: Serialize + DeserializeOwned>(bytes: &[u8]) -> bool {
        decode::<T>(bytes).inspect(|value| assert_eq!(encode(value), bytes)).is_ok()
    }
    match input {
        [0, rest @ ..] => reads::<View>(rest),
        [1, rest @ ..] => reads::<LogUpdate>(rest),
        [2, rest @ ..] => reads::<Batch>(rest),
        [3, rest @ ..] => reads::<Vec<Outcome>>(rest),
        [4, rest @ ..] => reads::<KeyRequest>(rest),
        [5, rest @ ..] => reads::<AttestedRelease>(rest),
        [6, rest @ ..] => reads::<Trust>(rest) && decode::<Trust>(rest).unwrap().ledger.check().is_ok(),
        [_, rest @ ..] => reads::<Entry>(rest),
        [] => false,
    }
}

pub fn message_seeds() -> Vec<Vec<u8>> {
    let entries = OPERATOR.catalog.entries().to_vec();
    let rows = vec![Row { cohort: 1.into(), values: vec![3, -1] }];
    let others = [
        phones::Front::new(&OPERATOR).view(0).to_vec(),
        encode(&LogUpdate { checkpoint: "note".into(), size: 2, entries: entries[..2].to_vec() }),
        encode(&entries[..2].to_vec()),
        encode(&vec![Outcome::Receipt([1; 17]), Outcome::Retry]),
        encode(&KeyRequest { slots: TODAY, readers: [BUILD].into() }),
        encode(&AttestedRelease {
            release: Release { salt: BUILD, job: BUILD, slots: TODAY, rows },
            attestation: Attestation {
                terms: AttestationTerms {
                    keys: BUILD,
                    builds: [BUILD].into(),
                    is_too_large: false,
                    raised_by: 0,
                },
                quote: crate::operator::QUOTE.clone(),
            },
        }),
        encode(&**TRUST),
    ];
    numbered(others.into_iter().chain(entries.into_iter().map(Vec::from)))
}

/// A job, as it stands or else calibrated, and then a record. A job that passes has a schedule of whole windows,
/// and no record for it can exceed its bounds.
pub fn jobs(input: &[u8]) -> bool {
    let Ok((job, record)) = postcard::take_from_bytes::<Job>(input) else { return false };
    let checked = job.clone().check(&TRUST).or_else(|_| job.calibrated()?.check(&TRUST));
    let Ok(job) = checked.map(Arc::new) else { return false };
    for release in job.schedule_during(Slots::starting(job.slots.start, MAX_JOB_SLOTS)) {
        assert!(job.windows_in(release.slots).is_some());
        assert_eq!(job.window_at(release.slots.start).unwrap().start, release.slots.start);
    }
    _ = phone::Limits::default().would_accept(&job, []);
    let layout = Layout::new(vec![job.clone()]).expect("one job always fits");
    let cells = cells(&layout, record, 0);
    if let Ok(question) = job.question.parse::<Question>() {
        let rows = [
            Value::Integer(i64::MIN),
            Value::Integer(1),
            Value::Name(String::from_utf8_lossy(record).into()),
        ];
        let counted = question.for_counting(&job).cells(&job, rows.into_iter().map(EveryColumn), &(), || {
            record.iter().fold(0, |coin, byte| coin << 8 | u64::from(*byte))
        });
        cells.iter().for_each(|cell| drop(question.unpack(cell.cohort)));
        _ = (question.fits(&job), question::Notes::of(&job).shown_dimensions(&job));
        assert!(
            counted.len() <= job.max_cohorts as usize && counted.iter().all(|it| job.has_cohort(it.cohort))
        );
    }
    cells.iter().for_each(|cell| drop(domain_name::unpack(cell.cohort)));
    let mut numbers = cells.iter().filter(|_| !job.is_opaque()).map(|cell| cell.cohort.number().unwrap());
    assert!(numbers.all(|number| job.cohort(&job.positions(number)) == number));
    assert!(self::cells(&layout, &layout.pack(|_| cells.clone()), 0) == cells);
    true
}

/// A row whose columns all hold the same.
struct EveryColumn(Value);

impl question::Row for EveryColumn {
    fn get(&self, _: &str) -> Option<&Value> {
        Some(&self.0)
    }
}

pub fn job_seeds() -> Vec<Vec<u8>> {
    let both = operator::jobs().into_iter().flat_map(|job| [job.clone().calibrated().unwrap(), job]);
    both.map(|job| [encode(&job), vec![0x55; 12]].concat()).collect()
}

/// What `record` says in one section, which must be within the job's bounds.
pub fn cells(layout: &Layout, record: &[u8], section: usize) -> Vec<Cell> {
    let (job, mut cells) = (layout.jobs().nth(section).unwrap(), Vec::new());
    layout.read(record, section, |cohort, counts| {
        assert!(job.has_cohort(cohort) && counts.iter().zip(&job.counters).all(|(n, c)| *n <= c.cap.into()));
        cells.push(Cell { cohort, counts: counts.iter().map(|count| *count as u32).collect() });
    });
    assert!(cells.len() <= job.max_cohorts as usize && cells.is_sorted_by(|a, b| a.cohort < b.cohort));
    cells
}

/// Whatever is logged, every release has a standing, and no window pays more than its whole budget (P2).
pub fn catalog(input: &[u8]) -> bool {
    let mut operator = OPERATOR.clone();
    if script(input).map(|step| operator.make(step)).filter(|effective| *effective).count() == 0 {
        return false;
    }
    let catalog = &operator.catalog;
    for logged in catalog.jobs().values() {
        for release in logged.job.schedule_during(Slots::starting(logged.job.slots.start, 4)) {
            if let ReleaseStatus::Charged(entry) = catalog.standing(logged, &release) {
                catalog.draft_is_lost(&entry);
            }
        }
        // What a window has paid rises only where a release starts.
        for slots in logged.releases.keys() {
            let paid = logged.releases.values().filter(|entry| entry.slots.contains(slots.start));
            assert!(Fraction::sum_is_at_most_one(paid.map(|entry| entry.share)));
        }
    }
    catalog.current_offer(Slot::at(catalog.position().time()));
    true
}
