//! What a gateway spends on opening an upload and sealing its receipt: ours in batches, and the `ohttp` crate's.
//!
//! `cargo run --release -p ohttp-codec --example gateway_cost`

use std::{hint::black_box, time::Instant};

use ohttp::hpke::{Aead, Kdf, Kem};
use ohttp_codec::{Gateway, KeyConfig, Request, Response};
use protocol::SecretKey;

const REQUESTS: usize = 8192;

fn main() {
    let upload = Request { path: "/v1/upload".into(), body: Some(vec![7; 440].into()) };
    let receipt = Response { status: 200, headers: Vec::new(), body: vec![9; 17].into() };
    let secret = SecretKey::new(&[1; 32]);
    let (key, gateway) = (KeyConfig::of(secret.public()), Gateway::new([secret]).unwrap());
    let ours: Vec<_> = (0..REQUESTS).map(|_| key.encapsulate(&upload).unwrap().0).collect();

    let suites = vec![ohttp::SymmetricSuite::new(Kdf::HkdfSha256, Aead::Aes128Gcm)];
    let server = ohttp::Server::new(ohttp::KeyConfig::new(1, Kem::X25519Sha256, suites).unwrap()).unwrap();
    let client = || ohttp::ClientRequest::from_encoded_config(&server.config().encode().unwrap()).unwrap();
    let theirs: Vec<_> = (0..REQUESTS).map(|_| client().encapsulate(&upload.encode()).unwrap().0).collect();

    for _ in 0..3 {
        time("the ohttp crate", || {
            for request in &theirs {
                let (plaintext, answerer) = server.decapsulate(request).unwrap();
                black_box((Request::decode(&plaintext), answerer.encapsulate(&[0; 23]).unwrap()));
            }
        });
        for size in [1, 4, 8, 16, 64] {
            time(&format!("ours, {size} at a time"), || {
                for opened in ours.chunks(size).flat_map(|batch| gateway.open_all(batch)) {
                    black_box(opened.unwrap().exchange.seal(&receipt));
                }
            });
        }
    }
}

fn time(name: &str, work: impl FnOnce()) {
    let began = Instant::now();
    work();
    println!("{name:20} {:6.1} µs", began.elapsed().as_secs_f64() * 1e6 / REQUESTS as f64);
}
