//! One slot's digests, as a Merkle tree of buckets. A digest can be in only one bucket, so that bucket proves its absence too.

use protocol::{Entry, PublicKey, Slot, Verdict, encode};
use serde::{Deserialize, Serialize};
use tlog::{Checkpoint, Hash, Tree, verify_inclusion};

use crate::Digest;

/// On average. A bucket then takes about as many bytes as its way to the root.
const DIGESTS_PER_BUCKET: usize = 32;

/// An [`Index`] keeps one hash for so many buckets. As that is a power of two, they are a whole subtree, or the tree's end.
const BUCKETS_PER_SUBTREE: u64 = 1024;

/// It has every upload that one key counted in one closed slot.
pub struct List {
    /// In order, each once.
    digests: Vec<Digest>,
    index: Index,
}

/// The top of a list's tree, at 64 bytes for about 32,000 digests. With one subtree's digests, it makes any proof in that subtree.
pub struct Index {
    subtrees: Tree,
    summary: Summary,
}

/// Makes an [`Index`] from a list that comes a piece at a time.
pub struct Indexer {
    buckets: u32,
    subtrees: Tree,
    /// Those of the subtree that is not whole yet.
    digests: Vec<Digest>,
}

/// What the ledger is told of a list.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Summary {
    /// If not, it also has some uploads that were refused for their tokens, or that were never committed.
    is_exact: bool,
    buckets: u32,
    root: Hash,
}

/// One bucket of a [`List`], and its way to the root.
#[derive(Clone, Serialize, Deserialize)]
pub struct Proof {
    summary: Summary,
    bucket: Vec<Digest>,
    path: Vec<Hash>,
}

impl List {
    /// `digests` may repeat, in any order. `uploads` is how many were counted, as the slot's close says.
    pub fn new(mut digests: Vec<Digest>, uploads: u64) -> Self {
        digests.sort_unstable_by_key(|digest| u128::from_be_bytes(digest.0));
        digests.dedup();
        let mut indexer = Indexer::new(digests.len());
        indexer.push(digests.iter().copied());
        Self { index: indexer.finish(digests.len() as u64 == uploads), digests }
    }

    /// For any digest with this `prefix`, listed or not.
    pub fn prove(&self, prefix: u32) -> Proof {
        self.index.prove(prefix, &self.digests).expect("the index is of these digests")
    }
}

impl Indexer {
    /// For a list of so many digests.
    pub fn new(length: usize) -> Self {
        Self {
            buckets: (length / DIGESTS_PER_BUCKET + 1) as u32,
            subtrees: Tree::default(),
            digests: Vec::new(),
        }
    }

    /// Takes the list's next digests, which are in order, each once.
    pub fn push(&mut self, digests: impl IntoIterator<Item = Digest>) {
        self.digests.extend(digests);
        if let Some(last) = self.digests.last() {
            let open = subtree_of(last.prefix(), self.buckets);
            self.hash_subtrees_below(open);
            self.digests
                .drain(..self.digests.partition_point(|it| subtree_of(it.prefix(), self.buckets) < open));
        }
    }

    /// `is_exact` says whether each of its uploads was told `saved`.
    pub fn finish(mut self, is_exact: bool) -> Index {
        self.hash_subtrees_below(u64::from(self.buckets).div_ceil(BUCKETS_PER_SUBTREE));
        Index {
            summary: Summary { is_exact, buckets: self.buckets, root: root(&self.subtrees) },
            subtrees: self.subtrees,
        }
    }

    fn hash_subtrees_below(&mut self, end: u64) {
        for number in self.subtrees.size()..end {
            self.subtrees.push(root(&subtree(&self.digests, number, self.buckets)));
        }
    }
}

impl Index {
    /// The number of the subtree in which digests with this `prefix` belong. It never falls as the prefix grows.
    pub fn subtree_of(&self, prefix: u32) -> u64 {
        subtree_of(prefix, self.summary.buckets)
    }

    /// For any digest with this `prefix`. There is none unless the `sorted` digests include just the list's in that subtree.
    pub fn prove(&self, prefix: u32, sorted: &[Digest]) -> Option<Proof> {
        let (summary, number) = (self.summary, self.subtree_of(prefix));
        let (place, subtree) = (place_of(prefix, summary.buckets), subtree(sorted, number, summary.buckets));
        let mut path = subtree.inclusion(place % BUCKETS_PER_SUBTREE, subtree.size())?;
        path.extend(self.subtrees.inclusion(number, self.subtrees.size())?);
        let bucket = bucket(sorted, place, summary.buckets).to_vec();
        (self.subtrees.leaf(number) == Some(root(&subtree))).then_some(Proof { summary, bucket, path })
    }
}

impl Proof {
    /// The entry by which a host says that this is the list of `key` and `slot`.
    pub fn entry(&self, key: PublicKey, slot: Slot) -> Entry {
        Entry::Nonce(Hash::of_parts(&[b"tally digests v1\n", &encode(&(key, slot, self.summary))]))
    }

    /// What the list says of `digest`, unless this proves nothing about it. Believe that only if the [entry](Self::entry) is logged.
    pub fn verdict(&self, digest: Digest) -> Option<Verdict> {
        let Summary { is_exact, buckets, root } = self.summary;
        let list = Checkpoint { origin: String::new(), size: buckets.into(), root };
        verify_inclusion(&leaf(&self.bucket), place_of(digest.prefix(), buckets), &self.path, &list).ok()?;
        Some(match self.bucket.contains(&digest) {
            false => Verdict::Refused,
            true if is_exact => Verdict::Saved,
            true => Verdict::Closed,
        })
    }
}

fn place_of(prefix: u32, buckets: u32) -> u64 {
    (u64::from(prefix) * u64::from(buckets)) >> u32::BITS
}

fn subtree_of(prefix: u32, buckets: u32) -> u64 {
    place_of(prefix, buckets) / BUCKETS_PER_SUBTREE
}

fn subtree(sorted: &[Digest], number: u64, buckets: u32) -> Tree {
    let places = (number * BUCKETS_PER_SUBTREE..buckets.into()).take(BUCKETS_PER_SUBTREE as usize);
    places.map(|place| leaf(bucket(sorted, place, buckets))).collect()
}

fn root(tree: &Tree) -> Hash {
    tree.root(tree.size()).expect("a tree has its own size")
}

fn bucket(sorted: &[Digest], place: u64, buckets: u32) -> &[Digest] {
    let start_of = |place| sorted.partition_point(|digest| place_of(digest.prefix(), buckets) < place);
    &sorted[start_of(place)..start_of(place + 1)]
}

/// Of the bucket's encoding. The encoder would go a byte at a time.
fn leaf(bucket: &[Digest]) -> Hash {
    let digests = Vec::from_iter(bucket.iter().map(|digest| digest.0));
    Hash::leaf(&[&encode(&bucket.len()), digests.as_flattened()].concat())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn digest(number: u64) -> Digest {
        Digest::of(&number.to_le_bytes())
    }

    #[test]
    fn a_list_of_any_length_proves_what_it_has_and_what_it_lacks() {
        for length in [0, 1, 31, 32, 100, 1000] {
            let list = List::new((0..length).chain(0..length / 2).map(digest).collect(), length);
            for (number, digest) in
                (0..).zip((0..1100).map(digest).chain([0, 255].map(|it| Digest([it; 16]))))
            {
                let verdict = if number < length { Verdict::Saved } else { Verdict::Refused };
                assert_eq!(list.prove(digest.prefix()).verdict(digest), Some(verdict));
            }
        }
    }

    /// Phones in the field and logged entries rely on these bytes.
    #[test]
    fn an_index_gives_the_proofs_of_one_tree_over_all_buckets() {
        // The last is so uneven that whole subtrees are empty.
        for (length, shift) in
            [(32_735, 0), (32_736, 0), (32_768, 0), (65_504, 0), (170_000, 0), (170_000, 3)]
        {
            let crowded = |Digest(bytes)| Digest((u128::from_be_bytes(bytes) >> shift).to_be_bytes());
            let mut sorted = Vec::from_iter((0..length).map(digest).map(crowded));
            sorted.sort();
            let buckets = (sorted.len() / 32 + 1) as u32;
            let tree = Tree::from_iter(
                (0..buckets.into()).map(|place| Hash::leaf(&encode(&bucket(&sorted, place, buckets)))),
            );
            let mut indexer = Indexer::new(sorted.len());
            sorted.chunks(50_000).for_each(|page| indexer.push(page.iter().copied()));
            let index = indexer.finish(true);
            for prefix in (0..=u32::MAX).step_by(u32::MAX as usize / 15) {
                let place = place_of(prefix, buckets);
                let path = tree.inclusion(place, tree.size()).unwrap();
                let expected = (true, buckets, root(&tree), bucket(&sorted, place, buckets), path);
                assert_eq!(encode(&index.prove(prefix, &sorted).unwrap()), encode(&expected));
            }
            assert!(index.prove(0, &sorted[1..]).is_none());
        }
    }

    #[test]
    fn no_other_bucket_and_no_part_of_its_own_proves_a_digest_absent() {
        let (list, listed) = (List::new((0..1000).map(digest).collect(), 1000), digest(7));
        assert_eq!(list.prove(listed.prefix() ^ 1 << 31).verdict(listed), None);
        let mut proof = list.prove(listed.prefix());
        proof.bucket.retain(|it| *it != listed);
        assert_eq!(proof.verdict(listed), None);
    }

    #[test]
    fn a_list_with_more_than_was_counted_calls_nothing_saved() {
        let list = List::new((0..3).map(digest).collect(), 2);
        let verdicts = [0, 3].map(|number| list.prove(digest(number).prefix()).verdict(digest(number)));
        assert_eq!(verdicts, [Some(Verdict::Closed), Some(Verdict::Refused)]);
    }
}
