//! Proofs of whether an upload counted, which a phone takes from anyone.

use std::sync::LazyLock;

use bytes::Bytes;
use digests::{Digest, Excerpt, Index, Page, Proof, Query, Shown, Stretch};
use protocol::{Close, Closing, Entry, Hash, ProvenEntry, PublicKey, Slot, Slots, Verdict, decode, encode};
use tlog::Checkpoint;

const COUNTED: u8 = 200;

/// A log of some entry and one close, and the proof for each upload.
static CLOSED: LazyLock<(Checkpoint, Vec<Proof>)> = LazyLock::new(|| {
    let (Query { key, slot, .. }, digests) = (query(0), (0..COUNTED).map(|it| query(it).digest));
    let pages = Page::all_of(digests.collect());
    let index = Index::of(slot, &pages).encode();
    let root = Bytes::from(Hash::of(&index).0.to_vec());
    let closing = Closing::Frozen { mark: Hash::of(&root), uploads: COUNTED.into() };
    let entry = Entry::Close(Close { key, slots: Slots::starting(slot, 1), closing });
    let first = Bytes::from("any entry");
    let proof = |upload| Proof {
        close: ProvenEntry { index: 1, entry: encode(&entry).into(), proof: vec![Hash::leaf(&first)] },
        before: Stretch { entries: vec![first.clone()], ..Stretch::default() },
        excerpt: pages[0].prove(query(upload).digest).map(|leaf| Excerpt {
            root: root.clone(),
            index: index.clone(),
            leaf,
        }),
    };
    let head = Hash::node(&Hash::leaf(&first), &entry.id());
    (Checkpoint { origin: "log".into(), size: 2, root: head }, (0..=u8::MAX).map(proof).collect())
});

fn query(upload: u8) -> Query {
    Query { key: PublicKey([1; 32]), slot: Slot(2), digest: Digest::of(&[upload]), size: 2, since: 0 }
}

/// Whatever is shown, a verdict that is believed is true.
pub fn proofs(input: &[u8]) -> bool {
    if let Ok(query) = String::from_utf8_lossy(input).parse::<Query>() {
        assert_eq!(query.to_string().parse().ok(), Some(query));
        return true;
    }
    let Ok((upload, proof)) = decode::<(u8, Proof)>(input) else { return false };
    let lie = if upload < COUNTED { Verdict::Refused } else { Verdict::Saved };
    assert_ne!(proof.check(&query(upload), &CLOSED.0), Ok(Shown::Verdict(lie)));
    true
}

pub fn seeds() -> Vec<Vec<u8>> {
    let [counted, absent] = [0, COUNTED].map(|upload| encode(&(upload, &CLOSED.1[usize::from(upload)])));
    vec![counted, absent, query(0).to_string().into()]
}
