//! A slot's sorted digests. They are stored in pages, and proven in leaves, each of which says what range it is all of.

use bytes::Bytes;
use merkle_tree::Tree;
use protocol::{Malformed, Slot, decode, encode};
use serde::{Deserialize, Serialize};
use tlog::{Checkpoint, Hash, verify_inclusion};

use crate::Digest;

/// 1 MiB, so that a late retry reads little.
const DIGESTS_PER_PAGE: usize = 1 << 16;
const DIGESTS_PER_LEAF: usize = 64;
const INDEX_LABEL: &[u8] = b"tally digest index v1\n";

/// Digests in order, with nothing between them.
#[derive(Clone, Debug)]
pub struct Page(pub Bytes);

/// Vouches for all of a slot's pages.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Index {
    pub(crate) slot: Slot,
    /// Each page's first digest, and the root of the tree of its leaves.
    pages: Vec<(Digest, Hash)>,
}

/// A leaf, with its place in its page's tree.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ProvenLeaf {
    leaf: Leaf,
    index: u64,
    size: u64,
    proof: Vec<Hash>,
}

/// Every digest of a page that is at least `from`, and below `to`.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Leaf {
    from: Digest,
    to: Option<Digest>,
    digests: Bytes,
}

impl Page {
    /// Sorts `digests`, drops repeats, and cuts them into pages.
    pub fn all_of(mut digests: Vec<Digest>) -> Vec<Self> {
        digests.sort_unstable_by_key(|digest| u128::from_be_bytes(digest.0));
        digests.dedup();
        let page = |digests: &[Digest]| Vec::from_iter(digests.iter().map(|it| it.0)).into_flattened();
        digests.chunks(DIGESTS_PER_PAGE).map(|digests| Self(page(digests).into())).collect()
    }

    /// Its least digest.
    pub fn first(&self) -> Digest {
        self.0.first_chunk().copied().map(Digest).unwrap_or_default()
    }

    /// Whether `digest` is on it.
    pub fn holds(&self, digest: Digest) -> bool {
        self.0.as_chunks().0.binary_search(&digest.0).is_ok()
    }

    /// The leaf that would hold `digest`. It hashes the whole page.
    pub fn prove(&self, digest: Digest) -> Option<ProvenLeaf> {
        let ((index, leaf), tree) =
            ((0..).zip(self.leaves()).find(|(_, it)| it.covers(digest))?, self.tree());
        Some(ProvenLeaf { leaf, index, size: tree.size(), proof: tree.inclusion(index, tree.size())? })
    }

    fn tree(&self) -> Tree {
        self.leaves().map(|leaf| leaf.hash()).collect()
    }

    fn leaves(&self) -> impl Iterator<Item = Leaf> {
        let digests: &[[u8; 16]] = self.0.as_chunks().0;
        digests.chunks(DIGESTS_PER_LEAF).enumerate().map(|(place, own)| Leaf {
            from: if place == 0 { Digest::default() } else { Digest(own[0]) },
            to: digests.get((place + 1) * DIGESTS_PER_LEAF).copied().map(Digest),
            digests: self.0.slice_ref(own.as_flattened()),
        })
    }
}

impl Index {
    /// Of all the `pages` of `slot`, in order.
    pub fn of(slot: Slot, pages: &[Page]) -> Self {
        let root = |tree: Tree| tree.root(tree.size()).expect("that is its size");
        Self { slot, pages: pages.iter().map(|page| (page.first(), root(page.tree()))).collect() }
    }

    /// Its file.
    pub fn encode(&self) -> Bytes {
        [INDEX_LABEL, &encode(self)].concat().into()
    }

    pub(crate) fn decode(bytes: &[u8]) -> Result<Self, Malformed> {
        decode(bytes.strip_prefix(INDEX_LABEL).ok_or(Malformed("index"))?)
    }

    /// Whether the slot has `digest`, if `shown` is the leaf that would hold it.
    pub(crate) fn lists(&self, digest: Digest, shown: &ProvenLeaf) -> Option<bool> {
        let (_, root) = self.pages.iter().rfind(|(first, _)| *first <= digest).or(self.pages.first())?;
        // A false size or index cannot make anything but a leaf of that tree hash to its root.
        let tree = Checkpoint { origin: String::new(), size: shown.size, root: *root };
        verify_inclusion(&shown.leaf.hash(), shown.index, &shown.proof, &tree).ok()?;
        shown.leaf.covers(digest).then(|| Page(shown.leaf.digests.clone()).holds(digest))
    }
}

impl Leaf {
    fn covers(&self, digest: Digest) -> bool {
        self.from <= digest && self.to.is_none_or(|to| digest < to)
    }

    fn hash(&self) -> Hash {
        Hash::leaf(&encode(self))
    }
}
