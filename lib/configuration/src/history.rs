//! The document's versions as entries of the log: sealing one, and replaying them all.
//!
//! An entry has at most 64 KiB, so a version may name parts, which are logged before it. The schema always goes into parts.
//! Equal parts are equal entries, so a schema is logged once however many versions have it.

use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
};

use aws_lc_rs::aead::{AES_256_GCM_SIV, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use bytes::Bytes;
use protocol::{ConfigEntry, Entry, Hash, Withdrawal, decode, encode};
use serde::{Deserialize, Serialize};

use crate::{Configuration, Document, FORMAT, PLAIN_FORMAT, Swap, Unreadable};

/// Leaves a version's entry room to name hundreds of parts.
const PART_BYTES: usize = 48 << 10;
/// The document is padded to a multiple of this, so that its length says little about an edit.
const PADDED_TO: usize = 1 << 10;
/// Of all the schemas that are remembered, since they go in one message.
const MAX_SCHEMAS_BYTES: usize = 2 << 20;

/// Seals and opens the configuration's entries.
pub struct Key(LessSafeKey);

/// What a version's entry encrypts.
#[derive(Serialize, Deserialize)]
struct Sealed {
    salt: Hash,
    /// The ids of the parts that make up the schema.
    schema: Vec<Hash>,
    /// How the JSON of all else begins.
    start: Bytes,
    /// The ids of the parts that make up its rest.
    rest: Vec<Hash>,
}

/// The log's configuration, replayed.
#[derive(Clone, Default)]
pub struct History {
    current: Configuration,
    /// Set while the last version that named the current one could not be opened, or needs the bridge.
    unreadable: Option<Unreadable>,
    /// Every version that has taken effect.
    versions: HashSet<Hash>,
    parts: HashMap<Hash, Vec<u8>>,
    /// The texts of the latest schemas, oldest first, each with the version that brought it.
    schemas: Vec<(Hash, Arc<str>)>,
}

impl Key {
    /// Follows from a secret that all the ledger's machines have, and that outlives their disks.
    pub fn new(secret: &[u8; 32]) -> Self {
        let key = Hash::of_parts(&[b"tally configuration key v1\n", secret]);
        Self(LessSafeKey::new(UnboundKey::new(&AES_256_GCM_SIV, &key.0).expect("it has 32 bytes")))
    }

    /// The entries that make `swap`, to be logged in one commit, and the id of its version. A retry gives the same.
    pub fn seal(&self, swap: &Swap) -> (Vec<Entry>, Hash) {
        let rest = Document { schema: String::new(), ..swap.document.clone() };
        let mut json = serde_json::to_vec(&rest).expect("strings and numbers always encode");
        json.resize(json.len().next_multiple_of(PADDED_TO), b' ');
        let (start, rest) = json.split_at(json.len().min(PART_BYTES));
        let [schema, rest] = [swap.document.schema.as_bytes(), rest].map(|bytes| {
            Vec::from_iter(bytes.chunks(PART_BYTES).map(|part| self.encrypt(PLAIN_FORMAT, None, part.into())))
        });
        let ids = |parts: &[Entry]| parts.iter().map(Entry::id).collect();
        let sealed =
            Sealed { salt: swap.salt, schema: ids(&schema), start: start.to_vec().into(), rest: ids(&rest) };
        let version = self.encrypt(swap.document.format(), Some(swap.previous), encode(&sealed));
        let id = version.id();
        let withdrawals = swap.withdrawals.iter().copied().map(Entry::Withdrawal);
        (withdrawals.chain(schema).chain(rest).chain([version]).collect(), id)
    }

    /// With a fixed nonce, AES-GCM-SIV (RFC 8452) shows which texts are equal, as we want, and nothing more.
    fn encrypt(&self, format: u32, previous: Option<Hash>, mut text: Vec<u8>) -> Entry {
        let (nonce, header) = (Nonce::assume_unique_for_key([0; NONCE_LEN]), encode(&(format, previous)));
        self.0.seal_in_place_append_tag(nonce, Aad::from(header), &mut text).expect("the text is short");
        Entry::Config(ConfigEntry { format, previous, ciphertext: text.into() })
    }

    fn decrypt(&self, entry: &ConfigEntry) -> Option<Vec<u8>> {
        let (nonce, header) =
            (Nonce::assume_unique_for_key([0; NONCE_LEN]), encode(&(entry.format, entry.previous)));
        Some(self.0.open_in_place(nonce, Aad::from(header), &mut entry.ciphertext.to_vec()).ok()?.to_vec())
    }
}

impl History {
    /// Takes in the log's next entry, whose id is `id`.
    pub fn apply(&mut self, key: &Key, id: Hash, entry: &Entry) {
        match entry {
            Entry::Withdrawal(withdrawal) => self.withdraw(*withdrawal),
            Entry::Config(part @ ConfigEntry { previous: None, .. }) => {
                self.parts.extend(key.decrypt(part).map(|text| (id, text)));
            }
            Entry::Config(version) if version.previous == Some(self.current.version) => {
                (self.current.document, self.unreadable) = match self.open(key, version) {
                    Ok(document) => {
                        let unbridged = document.require_bridged().err();
                        (document, unbridged.map(Unreadable::from))
                    }
                    Err(why @ Unreadable::Newer(_)) => (Document::default(), Some(why)),
                    Err(why) => return self.unreadable = Some(why),
                };
                self.current.version = id;
                self.versions.insert(id);
                self.note_schema();
            }
            _ => {}
        }
    }

    /// Takes something out of use.
    pub fn withdraw(&mut self, withdrawal: Withdrawal) {
        self.current.withdraw(withdrawal);
    }

    /// As the log has it. The document is empty if there is none yet, and means nothing unless it is [readable](Self::require_readable).
    pub fn current(&self) -> &Configuration {
        &self.current
    }

    /// Fails if the log has a later version than this process can open, or the current one needs the bridge.
    pub fn require_readable(&self) -> Result<(), Unreadable> {
        self.unreadable.clone().map_or(Ok(()), Err)
    }

    /// Whether the log has no version at all, not even one that cannot be opened.
    pub fn is_empty(&self) -> bool {
        !self.current.exists() && self.unreadable.is_none()
    }

    /// Whether `version` is the current one, or once was.
    pub fn took_effect(&self, version: &Hash) -> bool {
        self.versions.contains(version)
    }

    /// The texts of the schemas that have taken effect, oldest first, each with the version that brought it. The oldest of many are
    /// left out.
    pub fn schemas(&self) -> Vec<(Hash, &str)> {
        self.schemas.iter().map(|(version, text)| (*version, &**text)).collect()
    }

    fn note_schema(&mut self) {
        let text = &*self.current.document.schema;
        if !text.is_empty() && self.schemas.last().is_none_or(|last| *last.1 != *text) {
            self.schemas.push((self.current.version, text.into()));
        }
        while self.schemas.iter().map(|it| it.1.len()).sum::<usize>() > MAX_SCHEMAS_BYTES {
            self.schemas.remove(0);
        }
    }

    fn open(&self, key: &Key, version: &ConfigEntry) -> Result<Document, Unreadable> {
        fn malformed(why: impl ToString) -> Unreadable {
            Unreadable::Malformed(why.to_string())
        }
        if version.format > FORMAT {
            return Err(Unreadable::Newer(version.format));
        }
        let sealed = key.decrypt(version).ok_or(Unreadable::WrongKey)?;
        let Sealed { schema, start, rest, .. } = decode(&sealed).map_err(malformed)?;
        let joined = |ids: &[Hash]| {
            let parts: Option<Vec<_>> = ids.iter().map(|id| self.parts.get(id).map(Vec::as_slice)).collect();
            parts.map(|parts| parts.concat()).ok_or_else(|| malformed("the log lacks a part of it"))
        };
        let document = serde_json::from_slice(&[&start[..], &joined(&rest)?].concat()).map_err(malformed)?;
        Ok(Document { schema: String::from_utf8(joined(&schema)?).map_err(malformed)?, ..document })
    }
}
