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
    read_on(&mut Chain::new(SEGMENT, seal.tip(), Slot(slot)), stored).await
}

async fn read_on(chain: &mut Chain, stored: &[Batch]) -> Result<Option<Vec<Batch>>, String> {
    let mut read = Vec::new();
    let fetch = |name: BatchName| async move { Ok(stored.iter().find(|it| it.name() == name).cloned()) };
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
async fn an_outline_spares_later_slots_all_but_their_own_batches_and_hides_none() {
    let whole = chain((0..400).map(|index| (index / 150, 5 + index as u32 % 3)));
    let begin = |slot| Chain::new(SEGMENT, whole[400].tip(), Slot(slot));
    let (mut first, mut cut_short) = (begin(6), begin(6));
    assert_eq!(read_on(&mut cut_short, &whole[9..]).await, Ok(None));
    assert!(cut_short.into_outline().is_none());
    read_on(&mut first, &whole).await.unwrap();
    let outline = first.into_outline().unwrap();
    let own = Vec::from_iter(whole.iter().step_by(3).skip(1).cloned());
    for (slot, stored, expected) in
        [(7, &own[..], Some(&own[..])), (7, &own[1..], None), (5, &whole, Some(&whole[1..]))]
    {
        let mut chain = begin(slot);
        chain.follow(&outline);
        assert!(read_on(&mut chain, stored).await.unwrap().as_deref() == expected);
        assert_eq!(chain.into_outline().is_some(), slot == 5);
    }
}
