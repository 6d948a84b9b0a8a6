//! Bundles on their way to a front that takes less than is sent.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use futures_util::future::join_all;
use h2::{RecvStream, server::SendResponse};
use protocol::{
    GroupId, decode, encode,
    service::{Batch, Outcome, RELAY_CHECKPOINT_PATH},
};
use rustls::{
    ClientConfig, RootCertStore, ServerConfig, crypto::aws_lc_rs::default_provider, pki_types::PrivateKeyDer,
};
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;

use crate::{
    bundles::{Bundles, Delivery},
    fronts::{Fronts, Patience},
};

const PATIENCE: Duration = Duration::from_secs(60);
/// So many uploads fill a bundle.
const IN_A_BUNDLE: usize = 65;
static UPLOAD: [u8; 16_000] = [0; 16_000];

#[derive(Clone, Copy)]
enum Manner {
    Answers,
    /// As behind a line that carries next to nothing. It still answers pings.
    ReadsNothing,
    /// It reads each bundle, and says that it took too long.
    TimesOut,
    /// It can reach no node, and says so with its checkpoint.
    CutOff,
}

#[derive(Default)]
struct Seen {
    begun: AtomicUsize,
    unfinished: AtomicUsize,
    most_unfinished: AtomicUsize,
}

async fn relay_to_a_front_that(manner: Manner) -> (Arc<Bundles>, Arc<Seen>) {
    let (fronts, mut seen) = fronts_that(&[manner]).await;
    (Bundles::new(fronts), seen.remove(0))
}

async fn fronts_that(manners: &[Manner]) -> (Arc<Fronts>, Vec<Arc<Seen>>) {
    let made = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    let (provider, mut roots) = (Arc::new(default_provider()), RootCertStore::empty());
    roots.add(made.cert.der().clone()).unwrap();
    let client = ClientConfig::builder_with_provider(provider.clone()).with_safe_default_protocol_versions();
    let client = client.unwrap().with_root_certificates(roots).with_no_client_auth();
    let server = ServerConfig::builder_with_provider(provider).with_safe_default_protocol_versions().unwrap();
    let key = PrivateKeyDer::try_from(made.signing_key.serialize_der()).unwrap();
    let server = server.with_no_client_auth().with_single_cert(vec![made.cert.der().clone()], key).unwrap();

    let tls = TlsAcceptor::from(Arc::new(server));
    let (addresses, seen) =
        join_all(manners.iter().map(|it| start_front(*it, tls.clone()))).await.into_iter().unzip();
    let fronts = Fronts::start(addresses, &[], &Arc::new(client).into());
    while fronts.links().any(|(_, links)| links == 0) {
        sleep(Duration::from_millis(5)).await;
    }
    (fronts, seen)
}

async fn start_front(manner: Manner, tls: TlsAcceptor) -> (String, Arc<Seen>) {
    let (listener, seen) = (transport::listen("127.0.0.1:0").await.unwrap(), Arc::<Seen>::default());
    let (address, noted) = (listener.local_addr().unwrap().to_string(), seen.clone());
    tokio::spawn(async move {
        while let Ok((socket, _)) = listener.accept().await {
            socket.set_nodelay(true).unwrap();
            let Ok(stream) = tls.accept(socket).await else { continue };
            let Ok(mut link) = h2::server::handshake(stream).await else { continue };
            while let Some(Ok((request, reply))) = link.accept().await {
                tokio::spawn(answer(manner, noted.clone(), request.into_body(), reply));
            }
        }
    });
    (address, seen)
}

async fn answer(manner: Manner, seen: Arc<Seen>, mut body: RecvStream, mut reply: SendResponse<Bytes>) {
    seen.begun.fetch_add(1, Relaxed);
    seen.most_unfinished.fetch_max(seen.unfinished.fetch_add(1, Relaxed) + 1, Relaxed);
    let status = match manner {
        Manner::Answers => 200,
        Manner::TimesOut => 408,
        Manner::CutOff => 203,
        Manner::ReadsNothing => std::future::pending().await,
    };
    let mut whole = Vec::new();
    while let Some(Ok(piece)) = body.data().await {
        _ = body.flow_control().release_capacity(piece.len());
        whole.extend_from_slice(&piece);
    }
    seen.unfinished.fetch_sub(1, Relaxed);
    let outcomes = vec![Outcome::Invalid; decode::<Batch>(&whole).map_or(0, |batch| batch.len())];
    let head = http::Response::builder().status(status).body(()).unwrap();
    _ = reply.send_response(head, false).map(|mut it| it.send_data(encode(&outcomes).into(), true));
}

fn submit(relay: &Arc<Bundles>, bundles: usize) -> Vec<Delivery> {
    (0..bundles * IN_A_BUNDLE).map(|_| relay.submit(GroupId(0), Bytes::from_static(&UPLOAD))).collect()
}

/// A front gives a body three seconds from its head, so bodies that shared a narrow line would all be cut off.
#[tokio::test]
async fn a_bundle_is_begun_only_when_the_one_before_it_has_been_sent() {
    let (relay, seen) = relay_to_a_front_that(Manner::Answers).await;
    let outcomes = timeout(PATIENCE, join_all(submit(&relay, 12))).await.unwrap();
    assert_eq!(outcomes[0], Ok(Some(Outcome::Invalid)));
    let most = seen.most_unfinished.load(Relaxed);
    assert!(most <= 2, "{most} bodies shared the line");
}

#[tokio::test]
async fn bundles_that_a_line_has_no_time_for_are_refused_and_never_sent() {
    let (relay, seen) = relay_to_a_front_that(Manner::ReadsNothing).await;
    let last = submit(&relay, 12).pop().unwrap();
    assert_eq!(timeout(PATIENCE / 3, last).await, Ok(Ok(None)));
    assert!(seen.begun.load(Relaxed) <= 2, "{:?} were begun", seen.begun);
}

/// Nothing else runs meanwhile, so no time passes for the relay.
#[tokio::test]
async fn bundles_take_a_bounded_room_though_their_callers_have_hung_up() {
    let (relay, _) = relay_to_a_front_that(Manner::ReadsNothing).await;
    drop(submit(&relay, 100));
    assert_eq!(submit(&relay, 2)[0].try_recv(), Ok(None), "a bundle was taken beyond 100 MiB");
}

#[tokio::test]
async fn few_of_the_bundles_that_a_front_fails_are_sent_again() {
    const BUNDLES: usize = 30;
    let (relay, seen) = relay_to_a_front_that(Manner::TimesOut).await;
    for _ in 0..BUNDLES {
        timeout(PATIENCE, join_all(submit(&relay, 1))).await.unwrap();
    }
    let sent = seen.begun.load(Relaxed);
    assert!((BUNDLES + 1..=BUNDLES + BUNDLES / 3).contains(&sent), "{BUNDLES} were sent {sent} times");
}

#[tokio::test]
async fn a_front_that_says_it_is_cut_off_is_left_though_no_copy_can_be_paid_for() {
    let (fronts, _) = fronts_that(&[Manner::CutOff, Manner::Answers]).await;
    let patience = Patience { with_silence: PATIENCE, with_progress: PATIENCE, is_download: false };
    fronts.get(0, RELAY_CHECKPOINT_PATH, patience).await.unwrap();
    assert!(fronts.copies.spend(1 << 60, std::time::Instant::now()));
    let relay = Bundles::new(fronts);
    for _ in 0..4 {
        let delivery = relay.submit(GroupId(0), Bytes::from_static(&UPLOAD));
        assert_eq!(timeout(PATIENCE, delivery).await, Ok(Ok(Some(Outcome::Invalid))));
    }
}
