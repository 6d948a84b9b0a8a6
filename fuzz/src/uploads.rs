//! Counts on their way in: sealed by a phone, in the clear, and summed by another build.

use std::sync::{
    LazyLock,
    atomic::{AtomicU64, Ordering::Relaxed},
};

use aggregator::fuzzing::{self, Node};
use bytes::Bytes;
use protocol::{
    Catalog, Layout, decode, encode,
    service::{Batch, Outcome},
};

use crate::{
    entries::cells,
    numbered,
    operator::{BUILD, CHIP, OPERATOR, TODAY, TRUST, key, secret, upload},
};

static GENUINE: LazyLock<Batch> = LazyLock::new(|| {
    let record = vec![0x55; layout().bytes()];
    [1, 2].map(|phone| upload(phone, &OPERATOR.catalog, &OPERATOR.header(), &record).0.into()).into()
});

/// An enclave that has read `catalog`, and holds the [`OPERATOR`]'s first key.
pub fn enclave(catalog: Catalog) -> Node {
    Node::new(CHIP.pretend(BUILD, &encode(&**TRUST)).unwrap(), catalog, key(0, TODAY).terms, secret(0))
}

/// A batch. Exactly the uploads that phones sealed get a receipt, and however often they come they count once.
pub fn batches(input: &[u8]) -> bool {
    static ENCLAVE: LazyLock<Node> = LazyLock::new(|| enclave(OPERATOR.catalog.clone()));
    static COUNTED: AtomicU64 = AtomicU64::new(0);
    let Ok(batch) = decode::<Batch>(input) else { return false };
    let (outcomes, counted) = ENCLAVE.take(&batch);
    assert_eq!(outcomes.len(), batch.len());
    for (upload, outcome) in batch.iter().zip(outcomes) {
        assert_eq!(matches!(outcome, Outcome::Receipt(_)), GENUINE.contains(upload));
    }
    assert!(COUNTED.fetch_add(counted, Relaxed) + counted <= GENUINE.len() as u64);
    let header = OPERATOR.header();
    batch.iter().any(|bytes| protocol::Upload::parse(bytes).is_ok_and(|upload| upload.header == header))
}

pub fn batch_seeds() -> Vec<Vec<u8>> {
    vec![encode(&GENUINE[..1].to_vec()), encode(&*GENUINE)]
}

/// What a dishonest phone may seal. It stays within each job's bounds, and packs to the same cells again.
pub fn records(input: &[u8]) -> bool {
    let layout = layout();
    let read =
        |record: &[u8]| (0..layout.jobs().len()).map(|at| cells(layout, record, at)).collect::<Vec<_>>();
    let sections = read(input);
    let mut each = sections.iter().cloned();
    assert!(read(&layout.pack(|_| each.next().unwrap())) == sections);
    sections.iter().any(|cells| !cells.is_empty())
}

pub fn record_seeds() -> Vec<Vec<u8>> {
    vec![vec![0x55; layout().bytes()]]
}

/// A partial from the operator's own build, beside an honest one. Whether a draft is made, and its size, must not
/// depend on the honest counts (P7).
pub fn partials(input: &[u8]) -> bool {
    let Some((job, partial)) = input.split_first() else { return false };
    let (job, partial) = (*job % 3, Bytes::copy_from_slice(partial));
    let size = |honest: &[Bytes; 3]| {
        let partials = [partial.clone(), honest[usize::from(job)].clone()];
        fuzzing::draft_size(OPERATOR.job(job), &partials, &crate::operator::QUOTE)
    };
    let quiet = size(&HONEST[0]);
    assert_eq!(quiet, size(&HONEST[1]));
    quiet.is_some()
}

pub fn partial_seeds() -> Vec<Vec<u8>> {
    numbered(HONEST[1].iter().map(|partial| partial.to_vec()))
}

/// Each job's partial of one upload that says nothing, and of one that says something.
static HONEST: LazyLock<[[Bytes; 3]; 2]> = LazyLock::new(|| {
    [0, 0x55]
        .map(|byte| [0, 1, 2].map(|job| fuzzing::partial_of(layout(), job, &vec![byte; layout().bytes()])))
});

fn layout() -> &'static Layout {
    OPERATOR.catalog.offer(&OPERATOR.header().offer).unwrap().layout()
}
