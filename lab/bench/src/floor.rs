//! The floor: what a check-in would cost if the servers did only the work that no design can avoid.
//!
//! That work is the kernel's share of a connection, the public-key operations of its TLS handshake, opening the upload,
//! checking its token, and a share of the issuer's signature and connection. Each part is timed alone on a server core,
//! with the fastest code that we have for it. The floor leaves out HTTP, replication, disks and counting.

use std::{
    hint::black_box,
    io::{Read, Write},
    net::{TcpListener, TcpStream},
};

use anyhow::{Context, Result};
use aws_lc_rs::{
    rand::SystemRandom,
    signature::{ECDSA_P256_SHA256_ASN1_SIGNING, EcdsaKeyPair, Ed25519KeyPair},
};
use issuer::RunKey;
use platform::Seed;
use protocol::{
    Day, Hash, Header, Opener, RSA_BYTES, Slot, TokenTerms, UPLOAD_OVERHEAD_BYTES, Upload, UploadSecret,
    Verdict, seal,
};
use rustls::crypto::aws_lc_rs::kx_group::{X25519, X25519MLKEM768};
use serde::Serialize;

use crate::{
    Mode, Scenario, Tls,
    cores::{run_on, thread_cpu_us},
    mint::MINT,
    returning::Sizes,
};

/// Each part is done for this many phones at a time, as on a busy server.
const BATCH: usize = 64;
/// The floor of a part is its fastest batch out of this many.
const ROUNDS: usize = 20;
/// What TLS and HTTP add to a request or a response, at the least.
const FRAMING_BYTES: usize = 64;

/// CPU microseconds for each check-in. A part that the scenario does not need is 0.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Floor {
    /// Accepting a connection, reading from and writing to it three times, and closing it.
    pub kernel: f64,
    /// The handshake's key exchange and signature.
    pub handshake: f64,
    /// Opening the upload and writing its receipt.
    pub open: f64,
    /// Checking its token.
    pub token: f64,
    /// This check-in's share of the signature and the connection that its token took.
    pub issuer: f64,
}

impl Floor {
    pub(crate) async fn measure(scenario: &Scenario, sizes: Sizes) -> Result<Self> {
        let Scenario { mode, tls, tokens, .. } = *scenario;
        let fetches_each = scenario.fetches_per_check_in();
        run_on(scenario.cores.servers[0], async move || {
            let mut floor = Self { open: open_us(sizes)?, ..Self::default() };
            if mode == Mode::Direct {
                (floor.kernel, floor.handshake) = (kernel_us(tls, sizes)?, handshake_us(tls)?);
            }
            if tokens {
                floor.token = token_us()?;
                floor.issuer = (signature_us()? + floor.kernel + floor.handshake) * fetches_each;
            }
            Ok(floor)
        })
        .await
    }

    /// All the parts together.
    pub fn total(&self) -> f64 {
        self.kernel + self.handshake + self.open + self.token + self.issuer
    }
}

/// One thread plays both ends over loopback, and only the server's calls are timed. So none of them ever waits.
fn kernel_us(tls: Tls, sizes: Sizes) -> Result<f64> {
    let listener = TcpListener::bind("127.0.0.1:0")?;
    let exchanges = [
        tls.hello_bytes(),
        (FRAMING_BYTES, FRAMING_BYTES + sizes.view),
        (FRAMING_BYTES + sizes.upload, FRAMING_BYTES),
    ];
    let mut buffer = vec![0; exchanges.iter().map(|(asked, answered)| asked + answered).sum()];
    lowest(|| {
        let phones = (0..BATCH).map(|_| TcpStream::connect(listener.local_addr()?));
        let (mut phones, mut accepted) = (phones.collect::<Result<Vec<_>, _>>()?, Vec::new());
        let mut spent = timed(|| {
            accepted = listener.incoming().take(BATCH).collect::<Result<_, _>>()?;
            Ok(())
        })?;
        for (asked, answered) in exchanges {
            phones.iter_mut().try_for_each(|phone| phone.write_all(&buffer[..asked]))?;
            spent += timed(|| {
                accepted.iter_mut().try_for_each(|socket| {
                    socket.read_exact(&mut buffer[..asked])?;
                    Ok(socket.write_all(&buffer[..answered])?)
                })
            })?;
            phones.iter_mut().try_for_each(|phone| phone.read_exact(&mut buffer[..answered]))?;
        }
        drop(phones);
        spent += timed(|| {
            drop(accepted);
            Ok(())
        })?;
        Ok(spent)
    })
}

fn handshake_us(tls: Tls) -> Result<f64> {
    let phone = if tls == Tls::Phone { X25519MLKEM768 } else { X25519 }.start()?;
    let (p256, ed25519) =
        (EcdsaKeyPair::generate(&ECDSA_P256_SHA256_ASN1_SIGNING)?, Ed25519KeyPair::generate()?);
    let transcript = [0; 130];
    fastest(|| {
        black_box(key_exchange::answer_all(&[(phone.group(), phone.pub_key()); BATCH]));
        for _ in 0..BATCH {
            match tls {
                Tls::Phone => _ = black_box(p256.sign(&SystemRandom::new(), &transcript)?),
                Tls::Light => _ = black_box(ed25519.sign(&transcript)),
            }
        }
        Ok(())
    })
}

fn open_us(sizes: Sizes) -> Result<f64> {
    let (key, trust) = (UploadSecret::new(&rand::random()), Hash(rand::random()));
    let header = Header { offer: Hash(rand::random()), key: key.public(), slot: Slot(1) };
    let (sealed, _) =
        seal(&trust, &header, &key.ml_kem(), &vec![0; sizes.upload - UPLOAD_OVERHEAD_BYTES], &rand::random())
            .expect("the key is honest");
    let uploads = (0..BATCH).map(|_| Upload::parse(&sealed)).collect::<Result<Vec<_>, _>>()?;
    let opener = Opener::new(&key, &trust, &header);
    fastest(|| {
        for opened in opener.open_all(&uploads) {
            black_box(opened?.receipt_key.write(Verdict::Saved));
        }
        Ok(())
    })
}

fn token_us() -> Result<f64> {
    let terms = TokenTerms::new(b"floor", &MINT.key);
    let token = MINT.token(&terms, &rand::random());
    let tokens = Vec::from_iter((0..BATCH).map(|_| &token[..]));
    fastest(|| {
        terms
            .check_all(&tokens)
            .into_iter()
            .try_for_each(|it| it.map(drop).context("a good token was refused"))
    })
}

fn signature_us() -> Result<f64> {
    let key = RunKey::derive(&Seed::generate(), Day(0));
    let is_signed = |it: Option<_>| it.map(drop).context("a good request was not signed");
    fastest(|| key.blind_sign_all(&[&[0x55; RSA_BYTES]; BATCH]).into_iter().try_for_each(is_signed))
}

/// The least that `batch` took for each phone.
fn fastest(mut batch: impl FnMut() -> Result<()>) -> Result<f64> {
    lowest(|| timed(&mut batch))
}

/// The same, for a batch that times itself.
fn lowest(mut batch_us: impl FnMut() -> Result<f64>) -> Result<f64> {
    (0..ROUNDS).try_fold(f64::INFINITY, |lowest, _| Ok(lowest.min(batch_us()? / BATCH as f64)))
}

fn timed(work: impl FnOnce() -> Result<()>) -> Result<f64> {
    let before = thread_cpu_us();
    work()?;
    Ok(thread_cpu_us() - before)
}
