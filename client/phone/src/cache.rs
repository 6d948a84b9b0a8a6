//! What simulated phones share, so that one machine can run hundreds of thousands of them.
//!
//! Every value is a function of the exact bytes whose hash is its key, and of the one trust configuration that
//! the cache belongs to. What a particular phone has seen proven is never shared.

use std::{
    collections::HashMap,
    convert::Infallible,
    sync::{Arc, PoisonError, RwLock},
};

use protocol::{CheckedJob, CheckedKey};
use tlog::{Ed25519, Hash, SignatureCheck};

use crate::{head::Head, known::Known};

/// A full memo starts again from nothing.
const MAX_REMEMBERED: usize = 1 << 14;

#[derive(Default)]
pub(crate) struct Cache {
    signatures: Memo<bool>,
    pub jobs: Memo<Arc<CheckedJob>>,
    pub keys: Memo<Arc<CheckedKey>>,
    pub heads: Memo<Arc<Head>>,
    pub known: Memo<Arc<Known>>,
}

/// Remembers results by the hash of their input. The default one, a real phone's, remembers nothing.
pub(crate) struct Memo<T>(Option<RwLock<HashMap<Hash, T>>>);

impl Cache {
    pub fn remembering() -> Self {
        Self {
            signatures: Memo::new(),
            jobs: Memo::new(),
            keys: Memo::new(),
            heads: Memo::new(),
            known: Memo::new(),
        }
    }
}

impl SignatureCheck for Cache {
    fn is_valid(&self, public_key: &[u8; 32], message: &[u8], signature: &[u8]) -> bool {
        let input = [public_key, &signature.len().to_le_bytes()[..], signature, message];
        self.signatures.get(&input, || Ed25519.is_valid(public_key, message, signature))
    }
}

impl<T: Clone> Memo<T> {
    fn new() -> Self {
        Self(Some(RwLock::default()))
    }

    pub fn get(&self, input: &[&[u8]], compute: impl FnOnce() -> T) -> T {
        let Ok(value) = self.try_get(input, || Ok::<_, Infallible>(compute()));
        value
    }

    pub fn try_get<E>(&self, input: &[&[u8]], compute: impl FnOnce() -> Result<T, E>) -> Result<T, E> {
        let Some(values) = &self.0 else { return compute() };
        let key = Hash::of_parts(input);
        if let Some(value) = values.read().unwrap_or_else(PoisonError::into_inner).get(&key) {
            return Ok(value.clone());
        }
        let value = compute()?;
        let mut values = values.write().unwrap_or_else(PoisonError::into_inner);
        if values.len() >= MAX_REMEMBERED {
            values.clear();
        }
        Ok(values.entry(key).or_insert(value).clone())
    }
}

impl<T> Default for Memo<T> {
    fn default() -> Self {
        Self(None)
    }
}
