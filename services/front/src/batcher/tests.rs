//! These run on one thread, so no batch's timer can fire between two submissions.

use futures_util::{FutureExt, future::join_all};
use protocol::MAX_UPLOAD_BYTES;
use tokio::time::timeout;

use super::*;
use crate::dispatch::tests::{DEADLINE, Fake, Mood, dispatcher, eventually, receipt, upload};

#[tokio::test]
async fn every_phone_gets_its_own_receipt_while_replicas_fail() {
    let fakes = Fake::group([Mood::Dead, Mood::Frozen, Mood::Well]).await;
    let batcher = Batcher::start(dispatcher(&fakes));
    join_all((0..2 * FULL_UPLOADS + 1).map(|number| deliver(&batcher, upload(number)))).await;
    assert_eq!(fakes[2].batches.lock().unwrap().iter().max(), Some(&FULL_UPLOADS));
}

#[tokio::test]
async fn a_bundle_leaves_at_once_and_those_that_follow_it_closely_share_a_batch() {
    let fakes = Fake::group([Mood::Well]).await;
    let batcher = Batcher::start(dispatcher(&fakes));
    let bundles = [0..3, 3..5, 5..9].map(|numbers| Vec::from_iter(numbers.map(upload)));
    let mut answers = Box::pin(join_all(bundles.clone().map(|bundle| batcher.deliver_bundle(bundle))));
    let began = Instant::now();
    assert!((&mut answers).now_or_never().is_none());
    let waiting = batcher.0.filling().uploads.len();
    assert!(waiting == 6 || waiting < 6 && began.elapsed() >= PACE);
    for (bundle, outcomes) in bundles.iter().zip(answers.await) {
        assert_eq!(outcomes, Some(bundle.iter().map(|upload| receipt(upload)).collect()));
    }
}

#[tokio::test]
async fn batches_of_the_largest_uploads_fit_what_an_aggregator_accepts() {
    let fakes = Fake::group([Mood::Well]).await;
    let batcher = Batcher::start(dispatcher(&fakes));
    let large = |number| Bytes::from([&upload(number)[..], &[0; MAX_UPLOAD_BYTES - 17]].concat());
    // Not retried one by one, since a batch that is too large would then pass as several small ones.
    eventually(async || {
        let outcomes: Vec<_> = (0..300).map(|number| batcher.submit(large(number)).unwrap()).collect();
        join_all(outcomes).await.iter().all(Result::is_ok).then_some(())
    })
    .await;
}

#[tokio::test]
async fn a_silent_group_holds_a_bounded_number_of_uploads_and_gives_their_places_back() {
    let fakes = Fake::group([Mood::Frozen]).await;
    let batcher = Batcher::start(dispatcher(&fakes));
    let mut waiting: Vec<_> =
        (0..MAX_WAITING).map(|number| batcher.submit(upload(number)).unwrap()).collect();
    assert!(batcher.submit(upload(0)).is_none());
    // Some phones hang up.
    waiting.drain(..100);
    assert!(timeout(DEADLINE, join_all(waiting)).await.unwrap().iter().all(Result::is_err));
    assert_eq!(batcher.0.waiting.load(Relaxed), 0);

    fakes[0].mood.send_replace(Mood::Well);
    deliver(&batcher, upload(7)).await;
}

#[tokio::test]
async fn a_group_is_backed_up_only_once_a_crowd_has_waited_for_it_a_while() {
    let fakes = Fake::group([Mood::Frozen]).await;
    let batcher = Batcher::start(dispatcher(&fakes));
    assert_eq!(batcher.is_backed_up(), None);
    let _alone = batcher.submit(upload(0));
    assert_eq!(batcher.is_backed_up(), Some(false));
    eventually(async || {
        while batcher.0.waiting.load(Relaxed) < 4 * FULL_UPLOADS {
            batcher.submit(upload(0));
        }
        batcher.is_backed_up().filter(|is_backed_up| *is_backed_up)
    })
    .await;
}

#[tokio::test]
async fn a_queue_that_stands_takes_no_more_long_before_every_place_is_taken() {
    let fakes = Fake::group([Mood::Frozen]).await;
    let batcher = Batcher::start(dispatcher(&fakes));
    eventually(async || {
        let room = (MAX_WAITING / 2).saturating_sub(batcher.0.waiting.load(Relaxed));
        (0..=room).any(|number| batcher.submit(upload(number)).is_none()).then_some(())
    })
    .await;
}

#[tokio::test]
async fn an_upload_that_was_sent_once_is_never_said_to_be_turned_away() {
    let fakes = Fake::group([Mood::Behind]).await;
    let batcher = Batcher::start(dispatcher(&fakes));
    let mut sent = Box::pin(batcher.deliver(upload(0)));
    assert_eq!((&mut sent).now_or_never(), None);
    eventually(async || batcher.is_backed_up().is_none().then_some(())).await;
    (0..MAX_WAITING).for_each(|number| drop(batcher.submit(upload(number))));
    assert_eq!(batcher.deliver(upload(1)).await, None);
    assert!(sent.await.is_some());
}

/// Sends `upload` until it has an outcome, which must be its own.
async fn deliver(batcher: &Batcher, upload: Bytes) {
    let outcome = eventually(async || batcher.submit(upload.clone())?.await.ok()).await;
    assert_eq!(outcome, receipt(&upload));
}
