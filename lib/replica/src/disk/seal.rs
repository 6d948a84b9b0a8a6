//! AES-256-GCM under one key for each file.
//!
//! A disk may be rolled back or cloned, so no counter on it can be trusted as a nonce. Instead every
//! file gets a fresh random salt, and only the process that drew the salt ever writes under it.

use std::io;
use std::path::Path;
use std::sync::Arc;

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use aws_lc_rs::{digest, hkdf};
use serde::Serialize;
use serde::de::DeserializeOwned;
use zeroize::Zeroizing;

use super::{damaged, read_if_present, replace};

pub(crate) const TAG_BYTES: usize = 16;
const SALT_BYTES: usize = 24;

pub(crate) type Salt = [u8; SALT_BYTES];

/// A hash of every tag so far, and so of every byte sealed so far, in order.
pub(crate) type Chain = [u8; 32];

pub(crate) fn extend(chain: &Chain, tag: &[u8]) -> Chain {
    let mut next = Chain::default();
    next.copy_from_slice(digest::digest(&digest::SHA256, &[chain, tag].concat()).as_ref());
    next
}

pub(crate) fn random<const N: usize>() -> [u8; N] {
    let mut bytes = [0; N];
    aws_lc_rs::rand::fill(&mut bytes).expect("the system has a source of randomness");
    bytes
}

/// The key of one folder.
#[derive(Clone)]
pub(crate) struct Sealer(Arc<hkdf::Prk>);

impl Sealer {
    /// Files of a folder with another label do not unseal.
    pub fn new(sealing_key: &[u8; 32], label: &str) -> Self {
        Self(Arc::new(hkdf::Salt::new(hkdf::HKDF_SHA256, label.as_bytes()).extract(sealing_key)))
    }

    pub fn key(&self, kind: &str, salt: &Salt) -> FileKey {
        let info = [salt, kind.as_bytes()];
        let key = self.0.expand(&info, &AES_256_GCM).expect("one key is within HKDF's limit");
        FileKey(LessSafeKey::new(UnboundKey::from(key)))
    }

    /// Replaces a small file atomically and durably.
    pub fn write(&self, folder: &Path, name: &str, value: &impl Serialize) -> io::Result<()> {
        let salt: Salt = random();
        let mut body = postcard::to_stdvec(value).map_err(io::Error::other)?;
        let tag = self.key(name, &salt).seal(0, &[], &mut body);
        replace(folder, name, &[&salt[..], &body, &tag].concat())
    }

    pub fn read<T: DeserializeOwned>(&self, folder: &Path, name: &str) -> io::Result<Option<T>> {
        let Some(mut file) = read_if_present(&folder.join(name))?.map(Zeroizing::new) else {
            return Ok(None);
        };
        let opened =
            file.split_first_chunk_mut().and_then(|(salt, body)| self.key(name, salt).open(0, &[], body));
        let value = opened.and_then(|body| postcard::from_bytes(body).ok());
        value.map(Some).ok_or_else(|| damaged(&format!("its {name} does not unseal")))
    }
}

/// The key of one file.
pub(crate) struct FileKey(LessSafeKey);

impl FileKey {
    /// Encrypts in place. No `counter` may be sealed twice.
    pub fn seal(&self, counter: u64, context: &[u8], bytes: &mut [u8]) -> [u8; TAG_BYTES] {
        let sealed = self.0.seal_in_place_separate_tag(nonce(counter), Aad::from(context), bytes);
        let mut tag = [0; TAG_BYTES];
        tag.copy_from_slice(sealed.expect("the length is within AES-GCM's limit").as_ref());
        // The host sees it on the disk, and it is compared with what is read back.
        constant_time::declassify(tag)
    }

    /// Decrypts in place bytes that end in their tag, and leaves the tag as it was.
    pub fn open<'a>(&self, counter: u64, context: &[u8], sealed: &'a mut [u8]) -> Option<&'a [u8]> {
        self.0.open_in_place(nonce(counter), Aad::from(context), sealed).ok().map(|plain| &*plain)
    }
}

fn nonce(counter: u64) -> Nonce {
    let mut nonce = [0; 12];
    nonce[4..].copy_from_slice(&counter.to_be_bytes());
    Nonce::assume_unique_for_key(nonce)
}
