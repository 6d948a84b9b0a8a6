//! Answers that are made once, and then served to everyone who asks the same.

use std::{collections::HashMap, sync::RwLock};

use bytes::Bytes;

/// Anyone can ask for the answer to every number, and one answer can be long. Past either bound, no more are kept.
const MAX_ANSWERS: usize = 4096;
const MAX_BYTES: usize = 64 << 20;

/// Answers, by a number that the caller chooses.
#[derive(Default)]
pub struct Memo(RwLock<Kept>);

#[derive(Default)]
struct Kept {
    answers: HashMap<u64, Bytes>,
    bytes: usize,
}

impl Memo {
    /// The answer that is kept for `number`, or else whatever `make` gives.
    pub fn get_or_make(&self, number: u64, make: impl FnOnce() -> Option<Vec<u8>>) -> Option<Bytes> {
        if let Some(answer) = self.0.read().expect("no writer panics").answers.get(&number) {
            return Some(answer.clone());
        }
        let answer = Bytes::from(make()?);
        let mut kept = self.0.write().expect("no writer panics");
        if kept.answers.len() < MAX_ANSWERS && kept.bytes < MAX_BYTES {
            kept.bytes += answer.len();
            kept.answers.insert(number, answer.clone());
        }
        Some(answer)
    }
}
