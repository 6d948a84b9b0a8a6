use std::cell::Cell;

use protocol::{Hash, Header, PublicKey, Slot};
use segment::{Ballot, Batch, BatchName, ProcessId, Section, SegmentId};

use crate::counter::chain::{Chain, Link};

const SEGMENT: SegmentId = SegmentId { first_slot: Slot(5), nonce: [1; 16] };

/// A first batch, and then one for each ballot and slot.
fn chain(batches: impl IntoIterator<Item = (u64, u32)>) -> Vec<Batch> {
    let ballot = |number| Ballot { number, process: ProcessId(1) };
    let mut chain = vec![Batch::first(SEGMENT, ballot(0))];
    for (number, slot) in batches {
        let header = Header { offer: Hash::default(), key: PublicKey([1; 32]), slot: Slot(slot) };
        let sections = vec![Section { header, digests: Vec::new(), sealed: "sealed".into() }];
        chain.push(Batch::new(SEGMENT, ballot(number), chain.last().map(Batch::tip), sections).unwrap());
    }
    chain
}

/// What is read for `slot`, in the order written, or `None` if a batch is missing.
async fn read(stored: &[Batch], seal: &Batch, slot: u32) -> Result<Option<Vec<Batch>>, String> {
    let (mut chain, mut read) = (Chain::new(SEGMENT, seal.tip(), Slot(slot)), Vec::new());
    let fetch = |name: BatchName, _| async move { Ok(stored.iter().find(|it| it.name() == name).cloned()) };
    loop {
        match chain.next(fetch).await.map_err(|why| why.to_string())? {
            Link::Batch(batch) => read.insert(0, *batch),
            Link::Missing => return Ok(None),
            Link::End => return Ok(Some(read)),
        }
    }
}

#[tokio::test]
async fn nothing_beyond_the_seal_or_on_an_outbid_writers_branch_is_read() {
    let sealed = chain([(0, 5); 100].into_iter().chain([(1, 5); 70]));
    let stored = [chain([(0, 5); 150]), sealed.clone()].concat();
    assert!(read(&stored, &sealed[168], 5).await == Ok(Some(sealed[1..=168].to_vec())));
}

#[tokio::test]
async fn a_gap_is_never_passed_over_but_costs_no_later_slot() {
    let whole = chain([(0, 5), (0, 5), (0, 6), (0, 5), (0, 6)]);
    for gap in 0..whole.len() {
        let stored = [&whole[..gap], &whole[gap + 1..]].concat();
        assert_eq!(read(&stored, &whole[5], 5).await, Ok((gap == 0).then(|| whole[1..].to_vec())));
        assert_eq!(read(&stored, &whole[5], 6).await, Ok((gap < 3).then(|| whole[3..].to_vec())));
    }
}

#[tokio::test]
async fn another_batch_under_the_same_name_is_refused() {
    let (sealed, other) = (chain([(0, 5), (0, 5)]), chain([(0, 6)]));
    let refusal = read(&[other, sealed.clone()].concat(), &sealed[2], 5).await.unwrap_err();
    assert!(refusal.contains("not the one that its chain names"));
}

#[tokio::test]
async fn stores_that_fail_are_asked_for_one_batch_until_they_answer() {
    let stored = chain([(0, 5); 300]);
    let mut chain = Chain::new(SEGMENT, stored[300].tip(), Slot(5));
    let mut calls_for_the_next = async |is_answered: bool| {
        let (calls, stored) = (&Cell::new(0), &stored);
        let fetch = |name: BatchName, is_a_guess| async move {
            assert_eq!(is_a_guess, calls.get() > 0);
            calls.set(calls.get() + 1);
            tokio::task::yield_now().await;
            is_answered.then(|| stored.iter().find(|it| it.name() == name).cloned()).ok_or("too slow".into())
        };
        while calls.get() == 0 && chain.next(fetch).await.is_ok() {}
        calls.get()
    };
    let answered = [true; 8].into_iter().chain([false, false, true, true]);
    for (is_answered, calls) in answered.zip([1, 2, 4, 8, 16, 32, 64, 64, 64, 1, 1, 2]) {
        assert_eq!(calls_for_the_next(is_answered).await, calls);
    }
}
