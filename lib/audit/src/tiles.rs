//! Reading the log's entries. The tree is rebuilt from the entries alone, and the checkpoint's root and every
//! served tile of hashes are then compared with it.

use log_copy::{TilePath, decode_bundle};
use tlog::{Checkpoint, Hash, TILE_WIDTH, TileId, Tree};
use transport::Bytes;

use crate::{Error, Fault, Source};

/// The most new entries held in memory before they have been checked.
const MAX_UNCHECKED_BYTES: usize = 4 << 30;

/// Grows `tree` into the one that `head` names, which is no smaller, and returns it with the entries gained.
/// Only the files that a log of the old size lacked are fetched.
pub(crate) async fn extend(
    source: &Source,
    mut tree: Tree,
    head: &Checkpoint,
) -> Result<(Tree, Vec<Bytes>), Error> {
    let (old_size, mut gained, mut held) = (tree.size(), Vec::new(), 0);
    let new_tiles =
        || TileId::all(head.size).filter(|id| TileId::at(id.level, id.index, old_size) != Some(*id));

    for id in new_tiles().take_while(|id| id.level == 0) {
        let path = TilePath::Entries(id);
        let (bundle, width) = fetch(source, id, TilePath::Entries).await?;
        let entries = decode_bundle(&bundle).ok().filter(|entries| entries.len() == width);
        for (index, entry) in id.range().zip(entries.ok_or_else(|| forged(path))?) {
            match tree.leaf(index) {
                Some(known) if known == Hash::leaf(entry) => {}
                Some(_) => return Err(forged(path)),
                None => {
                    tree.push(Hash::leaf(entry));
                    gained.push(bundle.slice_ref(entry));
                }
            }
        }
        held += bundle.len();
        if held > MAX_UNCHECKED_BYTES {
            return Err(Error::Local("the log is too large for this auditor to hold".into()));
        }
    }
    if tree.root(head.size) != Some(head.root) {
        return Err(Fault::ForgedTile.because("the entries served do not hash to the checkpoint").into());
    }
    for id in new_tiles() {
        let (served, width) = fetch(source, id, TilePath::Hashes).await?;
        if served.len() != width * size_of::<Hash>()
            || !tree.tile(id).is_some_and(|it| served.starts_with(&it))
        {
            return Err(forged(TilePath::Hashes(id)));
        }
    }
    Ok((tree, gained))
}

/// A tile and its width. A server may delete a partial tile once it has the full one, which begins with the same.
async fn fetch(source: &Source, id: TileId, path: fn(TileId) -> TilePath) -> Result<(Bytes, usize), Error> {
    let full = (id.width < TILE_WIDTH).then_some(TileId { width: TILE_WIDTH, ..id });
    // An object store that allows no listing answers 403 for a file that it lacks. That accuses nobody.
    let mut failure = source.missing(&format!("log/{}", path(id)));
    for id in [id].into_iter().chain(full) {
        match source.find(&format!("log/{}", path(id))).await {
            Ok(Some(tile)) => return Ok((tile, id.width.into())),
            Ok(None) => {}
            Err(error) if matches!(failure, Error::Caught(_)) => failure = error,
            Err(_) => {}
        }
    }
    Err(failure)
}

fn forged(path: TilePath) -> Error {
    Fault::ForgedTile.because(format!("{path} is not of the checkpoint's tree")).into()
}
