//! The floor: what bare libraries spend on a check-in that is neither checked, saved nor counted.
//!
//! One thread on a server core serves a GET and a POST with hyper and rustls, using the front's certificate and
//! the sizes of a real check-in, while the phones' cores keep it saturated. For each POST it does the least that
//! an HPKE open can: one X25519, one HKDF and one AES-GCM. With tokens on it also checks one RSA-PSS signature,
//! under a key that it has parsed beforehand.

use std::{
    convert::Infallible,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use aws_lc_rs::{
    aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey},
    agreement::{PrivateKey, UnparsedPublicKey, X25519, agree},
    hkdf::{HKDF_SHA256, Salt},
    signature::{ParsedPublicKey, RSA_PSS_2048_8192_SHA384},
};
use bytes::Bytes;
use deployment::{Role, read_toml};
use fleet::https::{Call, Dialer};
use futures_util::future::try_join_all;
use http_body_util::{BodyExt, Full};
use hyper::{
    Request, Response,
    body::Incoming,
    server::conn::{http1, http2},
    service::service_fn,
};
use hyper_util::rt::{TokioExecutor, TokioIo};
use protocol::{RSA_BYTES, TOKEN_BYTES, TokenTerms};
use rustls::crypto::{
    CryptoProvider,
    aws_lc_rs::{cipher_suite::TLS13_AES_128_GCM_SHA256, default_provider, kx_group},
};
use tokio::{net::TcpListener, time::sleep};
use tokio_rustls::TlsAcceptor;

use crate::{
    Mode, Scenario,
    cores::{never_wait_to_be_woken, run_napping_on, run_on, thread_cpu_us},
    mint::MINT,
    returning::Sizes,
    route::Route,
    stage::Stage,
};

const WARM_UP: Duration = Duration::from_millis(500);
/// The floor is the lowest of these rounds.
const ROUNDS: u32 = 5;
const ROUND: Duration = Duration::from_millis(500);
/// If the phones cannot keep the server busy, it lets their requests pile up. Waking for each would raise the floor.
const NAP: Duration = Duration::from_millis(5);
const DIRECT_CALLERS: usize = 256;
/// Enough that each read and write carries many requests.
const POOLED_CALLERS: usize = 1024;

struct Bare {
    key: PrivateKey,
    view: Bytes,
    /// The issuer's key and a good token, with tokens on.
    token: Option<(ParsedPublicKey, Vec<u8>)>,
    served: AtomicU64,
}

/// CPU microseconds for each check-in.
pub(crate) async fn floor_us(stage: &Stage, scenario: &Scenario, sizes: Sizes) -> Result<f64> {
    let (deployment, Scenario { mode, tokens, .. }) = (stage.cluster.deployment(), scenario.clone());
    let front = stage.cluster.with_role(Role::Front).next().context("the cluster has no front")?.node();
    let config: front::Config = read_toml(&deployment.machine(&front.machine).config(Role::Front))?;
    // The algorithms that the front and the phones agree on, as the library provides them.
    let (cipher_suites, kx_groups) = (vec![TLS13_AES_128_GCM_SHA256], vec![kx_group::X25519]);
    let provider = CryptoProvider { cipher_suites, kx_groups, ..default_provider() };
    let mut tls = serving::server_config(&config.certificates, provider)?;
    tls.alpn_protocols = vec![b"h2".to_vec()];
    let tls = TlsAcceptor::from(Arc::new(tls));
    let listener = transport::listen(&format!("{}:0", front.host)).await?.into_std()?;
    let address = listener.local_addr()?.to_string();
    let end = Instant::now() + WARM_UP + ROUND * (ROUNDS + 1);

    let server = run_napping_on(scenario.cores.servers[0], NAP, async move || {
        serve(TcpListener::from_std(listener)?, tls, sizes, tokens, end).await
    });
    let client_tls = deployment.tls()?;
    let callers = scenario.cores.phones.iter().map(|core| {
        let route = Route::new(mode, Dialer::new(&client_tls), vec![address.clone()]);
        let count = if mode == Mode::Direct { DIRECT_CALLERS } else { POOLED_CALLERS }
            .div_ceil(scenario.cores.phones.len());
        run_on(*core, async move || {
            never_wait_to_be_woken();
            try_join_all((0..count).map(|_| call(&route, sizes, end))).await
        })
    });
    Ok(tokio::try_join!(server, try_join_all(callers))?.0)
}

async fn call(route: &Route, sizes: Sizes, end: Instant) -> Result<()> {
    let upload: Bytes = (0..sizes.upload).map(|_| rand::random::<u8>()).collect();
    while Instant::now() < end {
        let mut connection = None;
        route.call(&mut connection, Call::Get("/v1/view/100".into())).await?;
        route.call(&mut connection, Call::upload(upload.clone())).await?;
    }
    Ok(())
}

async fn serve(
    listener: TcpListener,
    tls: TlsAcceptor,
    sizes: Sizes,
    tokens: bool,
    end: Instant,
) -> Result<f64> {
    let issuer = ParsedPublicKey::new(&RSA_PSS_2048_8192_SHA384, MINT.key.pkcs1())?;
    let token = MINT.token(&TokenTerms::new(b"floor", &MINT.key), &rand::random());
    let bare = Arc::new(Bare {
        key: PrivateKey::generate(&X25519)?,
        view: vec![0; sizes.view].into(),
        token: tokens.then_some((issuer, token)),
        served: 0.into(),
    });
    let server = bare.clone();
    tokio::spawn(async move {
        while let Ok((socket, _)) = listener.accept().await {
            let (tls, bare) = (tls.clone(), server.clone());
            tokio::spawn(async move {
                socket.set_nodelay(true).ok()?;
                let stream = tls.accept(socket).await.ok()?;
                let multiplexed = stream.get_ref().1.alpn_protocol().is_some();
                let (stream, service) =
                    (TokioIo::new(stream), service_fn(move |request| bare.clone().answer(request)));
                if multiplexed {
                    http2::Builder::new(TokioExecutor::new()).serve_connection(stream, service).await.ok()
                } else {
                    http1::Builder::new().serve_connection(stream, service).await.ok()
                }
            });
        }
    });
    sleep(WARM_UP).await;
    let mut lowest = f64::INFINITY;
    for _ in 0..ROUNDS {
        let (cpu, served) = (thread_cpu_us(), bare.served.load(Relaxed));
        sleep(ROUND).await;
        lowest = lowest.min((thread_cpu_us() - cpu) / (bare.served.load(Relaxed) - served) as f64);
    }
    // The callers finish what they have begun.
    tokio::time::sleep_until((end + ROUND).into()).await;
    Ok(lowest)
}

impl Bare {
    async fn answer(
        self: Arc<Self>,
        request: Request<Incoming>,
    ) -> Result<Response<Full<Bytes>>, Infallible> {
        let mut body =
            request.into_body().collect().await.map(|body| body.to_bytes().to_vec()).unwrap_or_default();
        let Some((peer, sealed)) = body.split_first_chunk_mut::<32>() else {
            return Ok(Response::new(self.view.clone().into()));
        };
        let _ = agree(&self.key, UnparsedPublicKey::new(&X25519, &*peer), (), |shared| {
            let secret = Salt::new(HKDF_SHA256, &[]).extract(shared);
            let key =
                LessSafeKey::new(UnboundKey::from(secret.expand(&[b"key"], &AES_128_GCM).map_err(drop)?));
            key.open_in_place(Nonce::assume_unique_for_key([0; 12]), Aad::empty(), sealed)
                .map(drop)
                .map_err(drop)
        });
        if let Some((issuer, token)) = &self.token {
            let (message, signature) = token.split_at(TOKEN_BYTES - RSA_BYTES);
            issuer.verify_sig(message, signature).expect("the mint's tokens are good");
        }
        self.served.fetch_add(1, Relaxed);
        Ok(Response::new(Bytes::from_static(&[0; 17]).into()))
    }
}
