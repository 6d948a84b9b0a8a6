//! One slot's digests, as a Merkle tree of buckets. A digest can be in only one bucket, so that bucket proves its absence too.

use protocol::{Entry, PublicKey, Slot, Verdict, encode};
use serde::{Deserialize, Serialize};
use tlog::{Checkpoint, Hash, Tree, verify_inclusion};

use crate::Digest;

/// On average. A bucket then takes about as many bytes as its way to the root.
const DIGESTS_PER_BUCKET: usize = 32;

/// It has every upload that one key counted in one closed slot.
pub struct List {
    /// In order, each once.
    digests: Vec<Digest>,
    tree: Tree,
    summary: Summary,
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
        let (buckets, mut tree) = ((digests.len() / DIGESTS_PER_BUCKET + 1) as u32, Tree::default());
        (0..buckets).for_each(|place| tree.push(leaf(bucket(&digests, place.into(), buckets))));
        let root = tree.root(tree.size()).expect("a tree has its own size");
        Self { summary: Summary { is_exact: digests.len() as u64 == uploads, buckets, root }, digests, tree }
    }

    /// For any digest with this `prefix`, listed or not.
    pub fn prove(&self, prefix: u32) -> Proof {
        let place = place_of(prefix, self.summary.buckets);
        Proof {
            summary: self.summary,
            bucket: bucket(&self.digests, place, self.summary.buckets).to_vec(),
            path: self.tree.inclusion(place, self.tree.size()).expect("every prefix has a bucket"),
        }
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

fn bucket(sorted: &[Digest], place: u64, buckets: u32) -> &[Digest] {
    let start_of = |place| sorted.partition_point(|digest| place_of(digest.prefix(), buckets) < place);
    &sorted[start_of(place)..start_of(place + 1)]
}

fn leaf(bucket: &[Digest]) -> Hash {
    Hash::leaf(&encode(&bucket))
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
