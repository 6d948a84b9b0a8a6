//! The blob store. A blob is kept as pieces named by their hashes, so that a large one travels as many
//! small commands, a retry adds nothing twice, and no piece is written to a checkpoint more than once.
//!
//! A piece is in memory only until the next checkpoint. From then on it is read from the checkpoint's file.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use ledger_client::Visibility;
use replica::{Part, Replica, Unavailable};
use serde::{Deserialize, Serialize};
use tlog::Hash;

use crate::state::State;

/// Small enough that heartbeats and checkpoints pass between two pieces.
const PIECE_BYTES: usize = 1 << 20;
/// Starts the role of a piece in a checkpoint. Its hash follows.
const PIECE_ROLE: &str = "piece-";

/// Both shelves.
#[derive(Default)]
pub(crate) struct Blobs {
    /// With its bytes, while no checkpoint has them.
    pieces: BTreeMap<Hash, Option<Bytes>>,
    index: Index,
}

/// The pieces of each blob, in order.
pub(crate) type Index = BTreeMap<(Visibility, Hash), Vec<Hash>>;

/// Stores one piece.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Command {
    piece: Bytes,
    /// Comes with the last piece. Until then the blob cannot be read.
    completes: Option<((Visibility, Hash), Vec<Hash>)>,
}

/// The name of `blob`, and the commands that store it when applied in order.
pub(crate) fn split(shelf: Visibility, blob: &[u8]) -> (Hash, Vec<Command>) {
    let mut pieces: Vec<Bytes> = blob.chunks(PIECE_BYTES).map(Bytes::copy_from_slice).collect();
    let (name, hashes) = (Hash::of(blob), pieces.iter().map(|piece| Hash::of(piece)).collect());
    let last = Command { piece: pieces.pop().unwrap_or_default(), completes: Some(((shelf, name), hashes)) };
    (name, pieces.into_iter().map(|piece| Command { piece, completes: None }).chain([last]).collect())
}

/// A blob's pieces, in order, or `None` if this replica has no such blob.
pub(crate) async fn read(
    replica: &Replica<State>,
    shelf: Visibility,
    name: Hash,
) -> Result<Option<Vec<Bytes>>, Unavailable> {
    let Some(found) = replica.read(|state| state.blobs.find(shelf, name))? else { return Ok(None) };
    let mut pieces = Vec::new();
    for (hash, in_memory) in found {
        pieces.push(match in_memory {
            Some(piece) => piece,
            // It is gone only if the replica has set its folder aside since we looked.
            None => replica.read_part(role_of(&hash)).await?.ok_or(Unavailable::CatchingUp)?,
        });
    }
    Ok(Some(pieces))
}

/// The piece that plays `role` in a checkpoint, if one does.
pub(crate) fn piece_in(role: &str) -> Option<Hash> {
    role.strip_prefix(PIECE_ROLE)?.parse().ok()
}

fn role_of(piece: &Hash) -> String {
    format!("{PIECE_ROLE}{piece}")
}

impl Blobs {
    /// False if an earlier piece is missing, which takes a rollback or a [`free`](Self::free) in mid-upload.
    pub fn apply(&mut self, Command { piece, completes }: Command) -> bool {
        self.pieces.entry(Hash::of(&piece)).or_insert(Some(piece));
        let Some((blob, hashes)) = completes else { return true };
        let whole = self.has_all(&hashes);
        if whole {
            self.index.insert(blob, hashes);
        }
        whole
    }

    /// False for a piece that an earlier upload left here.
    pub fn needs(&self, command: &Command) -> bool {
        command.completes.is_some() || !self.pieces.contains_key(&Hash::of(&command.piece))
    }

    pub fn has(&self, shelf: Visibility, name: Hash) -> bool {
        self.index.contains_key(&(shelf, name))
    }

    /// The blob's size, rounded up to whole pieces.
    pub fn most_bytes(&self, shelf: Visibility, name: Hash) -> usize {
        self.index.get(&(shelf, name)).map_or(0, |pieces| pieces.len() * PIECE_BYTES)
    }

    /// Lets go of the bytes of a piece that is on disk.
    pub fn shelved(&mut self, is_on_disk: &dyn Fn(&str) -> bool) {
        let on_disk =
            self.pieces.iter_mut().filter(|(hash, bytes)| bytes.is_some() && is_on_disk(&role_of(hash)));
        on_disk.for_each(|(_, bytes)| *bytes = None);
    }

    /// The pieces that belong to no blob: their upload is under way, or was abandoned.
    pub fn loose(&self) -> BTreeSet<Hash> {
        let used: BTreeSet<_> = self.index.values().flatten().collect();
        self.pieces.keys().filter(|hash| !used.contains(hash)).copied().collect()
    }

    /// Drops those of `pieces` that are still loose.
    pub fn free(&mut self, pieces: &BTreeSet<Hash>) {
        self.loose().intersection(pieces).for_each(|hash| drop(self.pieces.remove(hash)));
    }

    pub fn bytes_in_memory(&self) -> u64 {
        self.pieces.values().flatten().map(|piece| piece.len() as u64).sum()
    }

    pub fn index(&self) -> &Index {
        &self.index
    }

    /// A frozen part for each piece.
    pub fn parts(&self) -> impl Iterator<Item = Part> {
        self.pieces.iter().map(|(hash, piece)| {
            // If that ever fails, a restart is better than a file that would pass for the piece for good.
            let piece = piece.clone();
            let bytes =
                Box::new(|| piece.ok_or(std::io::Error::other("a piece that is on disk was asked for")));
            Part { role: role_of(hash), frozen: true, bytes }
        })
    }

    /// `pieces` are those on disk. `None` if one is missing.
    pub fn restore(index: Index, pieces: impl Iterator<Item = Hash>) -> Option<Self> {
        let blobs = Self { pieces: pieces.map(|piece| (piece, None)).collect(), index };
        blobs.index.values().all(|hashes| blobs.has_all(hashes)).then_some(blobs)
    }

    fn find(&self, shelf: Visibility, name: Hash) -> Option<Vec<(Hash, Option<Bytes>)>> {
        self.index
            .get(&(shelf, name))?
            .iter()
            .map(|hash| Some((*hash, self.pieces.get(hash)?.clone())))
            .collect()
    }

    fn has_all(&self, hashes: &[Hash]) -> bool {
        hashes.iter().all(|hash| self.pieces.contains_key(hash))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_pieces_that_no_blob_came_to_need_are_freed() {
        let [(_, abandoned), (name, slow)] =
            [1, 2].map(|byte| split(Visibility::Public, &vec![byte; PIECE_BYTES + 1]));
        let mut blobs = Blobs::default();
        assert!(blobs.apply(abandoned[0].clone()) && blobs.apply(slow[0].clone()));
        let loose = blobs.loose();
        assert!(blobs.apply(slow[1].clone()));
        blobs.free(&loose);
        assert_eq!(blobs.parts().count(), 2);
        let pieces =
            blobs.find(Visibility::Public, name).unwrap().into_iter().map(|(_, piece)| piece.unwrap());
        assert_eq!(pieces.collect::<Vec<_>>().concat(), vec![2; PIECE_BYTES + 1]);
        assert!(!blobs.apply(abandoned[1].clone()), "a blob that lacks a piece is refused");
    }
}
