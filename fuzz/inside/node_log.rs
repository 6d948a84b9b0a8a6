//! The fuzzer's way in to a node's copy of the log. It is compiled as a module of that crate, and only under `--cfg fuzzing`.

#![allow(missing_docs)]

use protocol::{Hash, LogUpdate, encode};

use super::{VERSION, header, parse};

/// The input is tried as a file, and as an update under its right hash. What is kept of a file reads the same again.
pub fn file(input: &[u8]) -> bool {
    let check = |bytes: &[u8]| {
        let Ok(Some((length, update))) = parse(bytes) else { return false };
        assert!(update.size >= update.entries.len() as u64);
        assert_eq!(encode(&parse(&bytes[..length]).unwrap()), encode(&Some((length, update))));
        true
    };
    check(input) | check(&file_of(input))
}

pub fn seeds() -> Vec<Vec<u8>> {
    let update =
        encode(&LogUpdate { checkpoint: "a note".into(), size: 1, entries: vec!["an entry".into()] });
    vec![file_of(&update), update]
}

fn file_of(update: &[u8]) -> Vec<u8> {
    [header(VERSION), encode(&(Hash::of(update), update))].concat()
}
