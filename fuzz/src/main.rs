//! Every fuzz target, in one program that `fuzz/run` builds and starts. `FUZZ_TARGET` picks one.
//!
//! A target panics if the code does, or if it breaks a rule that the target states. It returns whether the input
//! got past the outer checks, to where the real work is; a target whose seeds no longer do so fails at once.

#![no_main]

mod config;
mod disks;
mod edge;
mod entries;
mod gateway;
mod hardware;
mod inquiries;
mod key_shares;
mod log;
mod nodes;
mod operator;
mod phones;
mod registers;
mod segments;
mod signatures;
mod state_machine;
mod text;
mod tokens;
mod uploads;

use std::{
    env, fs,
    sync::{
        LazyLock,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use serde::de::DeserializeOwned;

/// A name, inputs to start from, and what to do with each input.
type Target = (&'static str, fn() -> Vec<Vec<u8>>, fn(&[u8]) -> bool);

const TARGETS: &[Target] = &[
    ("messages", entries::message_seeds, entries::messages),
    ("jobs", entries::job_seeds, entries::jobs),
    ("catalog", operator::script_seeds, entries::catalog),
    ("configuration", config::seeds, config::messages),
    ("log-files", log::file_seeds, log::files),
    ("notes", log::note_seeds, log::notes),
    ("proofs", log::proof_seeds, log::proofs),
    ("witness", log::witness_seeds, log::witness),
    ("quotes", hardware::quote_seeds, hardware::quotes),
    ("ra-tls", hardware::certificate_seeds, hardware::certificates),
    ("chip", hardware::chip_seeds, hardware::chip),
    ("phone-views", phones::view_seeds, phones::views),
    ("phone-offers", operator::script_seeds, phones::offers),
    ("phone-files", phones::file_seeds, phones::files),
    ("inquiries", inquiries::seeds, inquiries::messages),
    ("links", text::link_seeds, text::links),
    ("pem", text::pem_seeds, text::pem),
    ("tls-hellos", edge::hello_seeds, edge::hellos),
    ("tls-records", edge::record_seeds, edge::records),
    ("http1", edge::http1_seeds, edge::http1),
    ("gateway", gateway::seeds, gateway::requests),
    ("uploads", uploads::batch_seeds, uploads::batches),
    ("tokens", tokens::seeds, tokens::tokens),
    ("rsa-powers", signatures::power_seeds, signatures::powers),
    ("rsa-signing", signatures::signing_seeds, signatures::signing),
    ("ml-kem", key_shares::seeds, key_shares::encapsulations),
    ("x25519", key_shares::seeds, key_shares::exchanges),
    ("node-requests", nodes::request_seeds, nodes::requests),
    ("node-counts", nodes::count_seeds, nodes::counts),
    ("records", uploads::record_seeds, uploads::records),
    ("partials", uploads::partial_seeds, uploads::partials),
    ("restore", disks::restore_seeds, disks::restore),
    ("register-requests", registers::request_seeds, registers::requests),
    ("register-answers", registers::answer_seeds, registers::answers),
    ("register-file", registers::file_seeds, registers::file),
    ("segment-batches", segments::batch_seeds, segments::batches),
    ("segment-rounds", segments::round_seeds, segments::rounds),
    ("store-listings", segments::listing_seeds, segments::listings),
    ("store-files", disks::damage_seeds, segments::files),
    ("counter-files", node::fuzzing::file_seeds, node::fuzzing::files),
    ("counter-chains", node::fuzzing::chain_seeds, node::fuzzing::chains),
    ("node-log", node::log_fuzzing::seeds, node::log_fuzzing::file),
    ("state-machine", state_machine::seeds, state_machine::run),
];

const REPORT_EVERY: u64 = 1000;

static RUN: LazyLock<fn(&[u8]) -> bool> = LazyLock::new(choose);
static INPUTS: AtomicU64 = AtomicU64::new(0);
static DEEP: AtomicU64 = AtomicU64::new(0);

libfuzzer_sys::fuzz_target!(init: LazyLock::force(&RUN), |input: &[u8]| {
    DEEP.fetch_add(RUN(input).into(), Relaxed);
    if (INPUTS.fetch_add(1, Relaxed) + 1).is_multiple_of(REPORT_EVERY) {
        eprintln!("deep: {} of {}", DEEP.load(Relaxed), INPUTS.load(Relaxed));
    }
});

/// Puts the chosen target's seeds in `./corpus`. With none chosen, it lists them all and exits.
fn choose() -> fn(&[u8]) -> bool {
    let Ok(chosen) = env::var("FUZZ_TARGET") else {
        TARGETS.iter().for_each(|(name, ..)| println!("{name}"));
        std::process::exit(0);
    };
    let (_, seeds, run) = TARGETS.iter().find(|(name, ..)| *name == chosen).expect("no target has that name");
    for (number, seed) in seeds().iter().enumerate() {
        fs::write(format!("corpus/seed-{number}"), seed).unwrap();
        assert!(run(seed), "seed {number} of {chosen} no longer gets past the outer checks");
    }
    *run
}

/// Reads `input` as values back to back, for as long as they decode. Postcard is dense enough that changing a
/// byte mostly changes one field, so libFuzzer's mutations serve as mutations of structure.
fn script<T: DeserializeOwned>(mut input: &[u8]) -> impl Iterator<Item = T> {
    std::iter::from_fn(move || {
        let (value, rest) = postcard::take_from_bytes(input).ok()?;
        input = rest;
        Some(value)
    })
}

/// The inverse of [`script`].
fn write_script<T: serde::Serialize>(steps: &[T]) -> Vec<u8> {
    steps.iter().flat_map(protocol::encode).collect()
}

/// Seeds for a target whose first byte says how to read the rest.
fn numbered(seeds: impl IntoIterator<Item = Vec<u8>>) -> Vec<Vec<u8>> {
    (0..).zip(seeds).map(|(number, seed)| [vec![number], seed].concat()).collect()
}

/// Item `number`, counting round, so that every byte names something.
fn pick<T>(items: &[T], number: u8) -> Option<&T> {
    items.get(usize::from(number).checked_rem(items.len())?)
}
