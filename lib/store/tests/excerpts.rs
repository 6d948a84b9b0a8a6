//! Reading one shard's sections out of a chain, from stores with gaps, damage and other writers' branches.

use std::{fs, os::unix::fs::FileExt, path::Path, time::Duration};

use axum::{Router, extract::Request, middleware::Next, response::IntoResponse};
use platform::DataFolder;
use protocol::{Hash, Header, PublicKey, Slot};
use segment::{
    Ballot, Batch, BatchError, Digest, Excerpt, NodeId, ProcessId, Purpose, Reading, Section, SegmentId,
};
use store::{Error, Remote, Store};
use tempfile::{TempDir, tempdir};
use transport::{Client, Party, RoleToken, StatusCode};

const SEGMENT: SegmentId = SegmentId { first_slot: Slot(5), nonce: [1; 16] };
const OURS: PublicKey = PublicKey([1; 32]);
const THEIRS: PublicKey = PublicKey([2; 32]);

/// A first batch, and then one for each ballot and slot, with a section of `length` for each of `keys`.
fn chain_of(batches: impl IntoIterator<Item = (u64, u32)>, keys: &[PublicKey], length: usize) -> Vec<Batch> {
    let ballot = |number| Ballot { number, process: ProcessId(1) };
    let mut chain = vec![Batch::first(SEGMENT, ballot(0))];
    for (number, slot) in batches {
        let section = |(place, key): (usize, &PublicKey)| {
            let name = format!("<section {place} of batch {} under {number}>", chain.len());
            let header = Header { offer: Hash::default(), key: *key, slot: Slot(slot) };
            let sealed = [name.as_bytes(), &vec![0; length]].concat().into();
            Section { header, digests: vec![Digest::of(name.as_bytes())], sealed }
        };
        let sections = keys.iter().enumerate().map(section).collect();
        chain.push(Batch::new(SEGMENT, ballot(number), chain.last().map(Batch::tip), sections).unwrap());
    }
    chain
}

fn chain(batches: impl IntoIterator<Item = (u64, u32)>) -> Vec<Batch> {
    chain_of(batches, &[OURS, THEIRS, OURS], 0)
}

fn open(folder: &Path) -> Store {
    Store::open(DataFolder::claim(folder, "test").unwrap(), 0).unwrap()
}

async fn store_with(batches: &[Batch]) -> (Store, TempDir) {
    let folder = tempdir().unwrap();
    let store = open(folder.path());
    for batch in batches {
        // The first bytes under a name stay.
        _ = store.put_batch(batch.name(), batch.bytes().clone(), Purpose::Write).await;
    }
    (store, folder)
}

fn reading(chain: &[Batch], slot: u32) -> Reading {
    Reading { segment: SEGMENT, from: chain[chain.len() - 1].tip(), slot: Slot(slot), keys: vec![OURS] }
}

/// What a reading of whole batches finds.
fn plainly(chain: &[Batch], slot: u32) -> Vec<Section> {
    let all = chain.iter().rev().flat_map(Batch::sections);
    all.filter(|it| (it.header.key, it.header.slot) == (OURS, Slot(slot))).cloned().collect()
}

/// Each excerpt comes from the first store that gives one. `None` if all have a gap at one place.
async fn read(stores: &[&Store], mut reading: Reading) -> Result<Option<Vec<Section>>, Error> {
    let mut sections = Vec::new();
    'excerpts: while !reading.is_over() {
        for store in stores {
            if let Some(excerpt) = store.get_excerpt(reading.clone()).await? {
                sections.extend(excerpt.sections);
                reading.from = excerpt.rest;
                continue 'excerpts;
            }
        }
        return Ok(None);
    }
    Ok(Some(sections))
}

/// Flips a bit at `offset` from where the store's file has `bytes`.
fn damage(folder: &Path, bytes: &[u8], offset: usize) {
    let path = fs::read_dir(folder.join("batches")).unwrap().next().unwrap().unwrap().path();
    let at = fs::read(&path).unwrap().windows(bytes.len()).position(|it| it == bytes).unwrap() + offset;
    fs::File::options()
        .write(true)
        .open(path)
        .unwrap()
        .write_all_at(&[bytes[offset] ^ 1], at as u64)
        .unwrap();
}

#[tokio::test]
async fn nothing_beyond_the_seal_or_on_an_outbid_writers_branch_is_read_before_or_after_a_restart() {
    let sealed = chain([(0, 5); 100].into_iter().chain([(1, 5); 70]));
    let (store, folder) = store_with(&[chain([(0, 5); 150]), sealed.clone()].concat()).await;
    let expected = Ok(Some(plainly(&sealed[..=168], 5)));
    assert!(read(&[&store], reading(&sealed[..=168], 5)).await == expected);
    let copy = tempdir().unwrap();
    fs::rename(folder.path().join("batches"), copy.path().join("batches")).unwrap();
    assert!(read(&[&open(copy.path())], reading(&sealed[..=168], 5)).await == expected);
}

#[tokio::test]
async fn a_gap_is_never_passed_over_but_costs_no_later_slot_and_another_store_fills_it() {
    let whole = chain([(0, 5), (0, 5), (0, 6), (0, 5), (0, 6)]);
    for gap in 0..whole.len() {
        let (store, _folder) = store_with(&[&whole[..gap], &whole[gap + 1..]].concat()).await;
        assert_eq!(read(&[&store], reading(&whole, 5)).await, Ok((gap == 0).then(|| plainly(&whole, 5))));
        assert_eq!(read(&[&store], reading(&whole, 6)).await, Ok((gap < 3).then(|| plainly(&whole, 6))));
        let (other, _folder) = store_with(&whole[gap..=gap]).await;
        assert_eq!(read(&[&store, &other], reading(&whole, 5)).await, Ok(Some(plainly(&whole, 5))));
    }
}

#[tokio::test]
async fn a_store_that_lacks_the_segment_or_has_deleted_it_gives_a_gap() {
    let whole = chain_of([(0, 5)], &[THEIRS], 0);
    let [(empty, _first), (store, _second)] = [store_with(&[]).await, store_with(&whole).await];
    store.delete_segment(SEGMENT).await.unwrap();
    assert_eq!(read(&[&empty, &store], reading(&whole, 5)).await, Ok(None));
}

#[tokio::test]
async fn another_batch_under_the_same_name_or_a_newer_one_is_refused_and_is_no_gap() {
    let (sealed, other) = (chain([(0, 5), (0, 5)]), chain([(0, 6)]));
    let (store, _folder) = store_with(&[other, sealed.clone()].concat()).await;
    assert_eq!(read(&[&store], reading(&sealed, 5)).await, Err(BatchError::OffTheChain.into()));
    let (store, _folder) = store_with(&[]).await;
    store.put_batch(sealed[2].name(), vec![2, 0].into(), Purpose::Write).await.unwrap();
    assert_eq!(read(&[&store], reading(&sealed, 5)).await, Err(BatchError::Newer(2).into()));
}

#[tokio::test]
async fn damage_to_any_byte_is_a_gap_until_it_is_mended_unless_it_is_in_another_shards_section() {
    let whole = chain([(0, 5), (0, 5), (0, 5)]);
    let (bytes, theirs) = (whole[2].bytes(), &whole[2].sections()[1].sealed);
    let start = bytes.windows(theirs.len()).position(|it| it == theirs).unwrap();
    for offset in 0..bytes.len() {
        let (store, folder) = store_with(&whole).await;
        damage(folder.path(), bytes, offset);
        if !(start..start + theirs.len()).contains(&offset) {
            assert_eq!(read(&[&store], reading(&whole, 5)).await, Ok(None), "at byte {offset}");
            assert!(!store.list_batches(SEGMENT).await.unwrap().contains(whole[2].name().ballot, 2));
            store.put_batch(whole[2].name(), bytes.clone(), Purpose::Copy).await.unwrap();
        }
        assert_eq!(read(&[&store], reading(&whole, 5)).await, Ok(Some(plainly(&whole, 5))));
    }
}

#[tokio::test]
async fn batches_with_nothing_of_ours_are_passed_without_the_disk() {
    let whole = chain_of([(0, 5); 3], &[THEIRS], 0);
    let (store, folder) = store_with(&whole).await;
    fs::remove_dir_all(folder.path().join("batches")).unwrap();
    let passed = Excerpt { sections: Vec::new(), rest: whole[0].tip() };
    assert_eq!(store.get_excerpt(reading(&whole, 5)).await, Ok(Some(passed)));
}

#[tokio::test]
async fn over_http_an_excerpt_is_bounded_and_a_store_without_that_route_gives_a_batch_at_a_time() {
    let whole = chain_of([(0, 5); 6], &[OURS, THEIRS], 1 << 20);
    let ((store, _folder), operator) = (store_with(&whole[2..]).await, RoleToken::generate());
    let callers = operator.callers_of(Party::Aggregator);
    let routes = store::routes(store, NodeId(1), &callers, &[Party::Aggregator]);
    let hide = async |request: Request, next: Next| match request.uri().path().contains("/excerpts/") {
        true => StatusCode::NOT_FOUND.into_response(),
        false => next.run(request).await,
    };
    let earlier: Router = routes.clone().layer(axum::middleware::from_fn(hide));
    for (routes, rest) in [(routes, 2), (earlier, 5)] {
        let listener = transport::listen("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        tokio::spawn(transport::serve_as(listener, callers.identity(), routes));
        let client = Client::holding(operator.for_role(Party::Aggregator).shown_to(Party::Aggregator));
        let remote = Remote::new(client, NodeId(1), address, Duration::from_secs(60));
        let expected = Excerpt { sections: plainly(&whole[rest + 1..], 5), rest: whole[rest].tip() };
        assert!(remote.get_excerpt(&reading(&whole, 5)).await.unwrap() == Some(expected));
        assert!(remote.get_excerpt(&reading(&whole[..2], 5)).await.unwrap().is_none());
    }
}
