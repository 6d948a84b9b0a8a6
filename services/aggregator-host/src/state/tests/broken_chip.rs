//! What someone could do who had a chip's secret: open all that its enclave seals, and seal commands of his own.
//!
//! Tests use that to look inside snapshots, and to count millions of uploads without sealing each. So the enclave needs no
//! way in for them. The types here must encode as the enclave's do.

use std::collections::{BTreeMap, BTreeSet};

use aggregator::{
    Request,
    api::{KeyringSummary, SealingKeyId},
};
use aws_lc_rs::{
    aead::{AES_256_GCM, Aad, LessSafeKey, Nonce},
    hkdf::{HKDF_SHA256, Prk},
};
use bytes::Bytes;
use enclave_host::Enclave;
use protocol::{Day, GroupId, Hash, Header, UploadId, decode, encode};
use serde::{Deserialize, Serialize};

use super::{
    group::{File, Group},
    world::{World, random},
};
use crate::state::Command;

/// The numbers of the enclave's purposes for sealing.
const KEYRING: u8 = 0;
const COMMAND: u8 = 1;
const SNAPSHOT_PART: u8 = 4;
const CHUNK: u8 = 6;

pub(crate) struct BrokenChip {
    /// The group's first. These tests draw no other.
    sealing_key: Secret,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Secret([u8; 32]);

/// Opened uploads that share a header.
#[derive(Clone, Serialize, Deserialize)]
pub struct Records {
    pub header: Header,
    readers: BTreeSet<Hash>,
    storage_secret: Secret,
    /// For each upload: its id, its token's nullifier if the offer needs one, and its record.
    pub bytes: Bytes,
    ranks: Vec<usize>,
}

/// A chunk, as a partial aggregate or a snapshot names it.
#[derive(Deserialize)]
pub struct Chunk {
    pub name: Hash,
    length: usize,
    secret: Secret,
}

impl BrokenChip {
    /// Unseals the keyring of `enclave`, with the secret that its chip gave it.
    pub fn steal_from(enclave: &Enclave, chip_secret: [u8; 32]) -> Self {
        let (saved, _): (Bytes, KeyringSummary) =
            enclave.call_blocking(Request::SaveKeyring { drop_before: Day(0) }).unwrap();
        let (_identity, _group, _time, sealing_keys): (Secret, GroupId, u64, BTreeMap<SealingKeyId, Secret>) =
            postcard::from_bytes(&Secret(chip_secret).open(&[KEYRING], &saved)).unwrap();
        Self { sealing_key: sealing_keys.into_values().next().unwrap() }
    }

    /// What `command` counts.
    pub fn records(&self, command: &Command) -> Vec<Records> {
        let Command::Count { records, .. } = command else { panic!("it counts nothing") };
        decode(&self.sealing_key.open(&[COMMAND], &records.bytes)).unwrap()
    }

    /// A command like `example`, with its records changed.
    pub fn forge(&self, example: &Command, change: impl FnOnce(&mut Vec<Records>)) -> Command {
        let (mut all, mut forged) = (self.records(example), example.clone());
        change(&mut all);
        if let Command::Count { records, .. } = &mut forged {
            records.bytes = self.sealing_key.seal(&[COMMAND], encode(&all));
        }
        forged
    }

    /// The `files` of a checkpoint in the clear, less the manifest, which holds the hashes of ciphertexts.
    pub fn unseal(&self, mut files: Vec<File>) -> Vec<File> {
        files.pop();
        // Each chunk is named, with its secret, by the mutable parts before it.
        let mut seen = Vec::new();
        for (role, _, bytes) in &mut files {
            if role.starts_with("sealed ") {
                *bytes = self.sealing_key.open(&[SNAPSHOT_PART], bytes);
                seen.extend_from_slice(bytes);
            } else if role.starts_with("chunk of ") {
                let name: Hash = role.rsplit(' ').next().unwrap().parse().unwrap();
                let at = seen.windows(32).position(|it| it == name.0).unwrap();
                *bytes = postcard::from_bytes::<Chunk>(&seen[at..]).unwrap().open(bytes);
            }
        }
        files
    }
}

impl Group {
    /// Counts uploads of the first slot with these `ids`, which all say `cells`.
    pub fn count_forged(&mut self, world: &World, ids: impl Iterator<Item = u128>, cells: &[(u64, u32)]) {
        let (example, _) = self.open(&[world.upload(self.id, 0, cells)]);
        self.apply(self.chip.forge(&example[0], |all| all[0].repeat_under(ids))).unwrap();
    }

    /// A checkpoint in the clear. Those of two replicas must be equal.
    pub fn contents(&self) -> Vec<File> {
        self.chip.unseal(self.checkpoint())
    }
}

impl Records {
    /// Replaces the one upload that is here, which has no token, by a copy under each of `ids`.
    pub fn repeat_under(&mut self, ids: impl Iterator<Item = u128>) {
        let (record, mut bytes) = (&self.bytes[size_of::<UploadId>()..], Vec::new());
        for id in ids {
            bytes.extend_from_slice(&id.to_le_bytes());
            bytes.extend_from_slice(record);
        }
        self.bytes = bytes.into();
    }
}

impl Chunk {
    pub fn open(&self, sealed: &[u8]) -> Bytes {
        let contents = self.secret.open(&encode(&(CHUNK, self.name)), sealed);
        assert_eq!(contents.len(), self.length);
        contents
    }
}

impl Secret {
    fn seal(self, purpose: &[u8], mut bytes: Vec<u8>) -> Bytes {
        let salt = random();
        self.key(purpose, &salt).seal_in_place_append_tag(nonce(), Aad::empty(), &mut bytes).unwrap();
        bytes.extend(salt);
        bytes.into()
    }

    fn open(self, purpose: &[u8], sealed: &[u8]) -> Bytes {
        let (ciphertext, salt) = sealed.split_last_chunk().unwrap();
        let mut bytes = ciphertext.to_vec();
        let opened = self.key(purpose, salt).open_in_place(nonce(), Aad::empty(), &mut bytes);
        Bytes::copy_from_slice(opened.expect("the enclave seals as this file does"))
    }

    fn key(self, purpose: &[u8], salt: &[u8; 24]) -> LessSafeKey {
        let (master, info) = (Prk::new_less_safe(HKDF_SHA256, &self.0), [b"sealed", &salt[..], purpose]);
        LessSafeKey::new(master.expand(&info, &AES_256_GCM).unwrap().into())
    }
}

fn nonce() -> Nonce {
    Nonce::assume_unique_for_key([0; 12])
}
