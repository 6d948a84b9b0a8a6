use merkle_tree::Tree;
use protocol::{Close, encode};

use super::*;

const KEY: PublicKey = PublicKey([1; 32]);
const SLOT: Slot = Slot(5);

/// A log whose only entry closes a slot with so many uploads.
struct Closed {
    pages: Vec<Page>,
    index: Bytes,
    root: Bytes,
    close: ProvenEntry,
    checkpoint: Checkpoint,
}

impl Closed {
    fn with(uploads: u32) -> Self {
        let pages = Page::all_of((0..uploads).map(|number| query(number).digest).collect());
        let index = Index::of(SLOT, &pages).encode();
        let root = Bytes::from([b"any parts", &Hash::of(&index).0[..]].concat());
        let closing = Closing::Frozen { mark: Hash::of(&root), uploads: uploads.into() };
        let entry = Entry::Close(Close { key: KEY, slots: Slots::starting(SLOT, 1), closing });
        let head = Tree::from_iter([entry.id()]).root(1).unwrap();
        let close = ProvenEntry { index: 0, entry: encode(&entry).into(), proof: Vec::new() };
        Self {
            pages,
            index,
            root,
            close,
            checkpoint: Checkpoint { origin: "log".into(), size: 1, root: head },
        }
    }

    fn proof(&self, page: usize, digest: Digest) -> Proof {
        let (root, index) = (self.root.clone(), self.index.clone());
        let excerpt = self.pages.get(page).map(|it| Excerpt { root, index, leaf: it.prove(digest).unwrap() });
        Proof { close: self.close.clone(), excerpt, before: Stretch::default() }
    }
}

fn query(number: u32) -> Query {
    Query { key: KEY, slot: SLOT, digest: Digest::of(&number.to_le_bytes()), size: 1, since: 0 }
}

#[test]
fn one_page_proves_each_verdict_and_no_other_page_proves_any() {
    let closed = Closed::with(140_000);
    let listed = closed.pages.iter().flat_map(|it| [it.first(), Digest(*it.0.last_chunk().unwrap())]);
    let absent = [Digest([0; 16]), Digest([255; 16]), query(140_000).digest];
    for (digest, verdict) in
        listed.map(|it| (it, Verdict::Saved)).chain(absent.map(|it| (it, Verdict::Refused)))
    {
        let says = |page| closed.proof(page, digest).check(&Query { digest, ..query(0) }, &closed.checkpoint);
        assert_eq!(Vec::from_iter((0..3).flat_map(says)), [Shown::Verdict(verdict)]);
    }
}

#[test]
fn nobody_on_the_way_can_show_a_counted_upload_as_absent() {
    let (closed, counted) = (Closed::with(200), query(7));
    let denies =
        |proof: Proof| proof.check(&counted, &closed.checkpoint) == Ok(Shown::Verdict(Verdict::Refused));
    assert!(!(0..400).any(|other| denies(closed.proof(0, query(other).digest))));
    let (genuine, shorter) = (closed.proof(0, counted.digest), Closed::with(5).proof(0, counted.digest));
    let grafted = Excerpt { root: closed.root.clone(), ..shorter.excerpt.clone().unwrap() };
    for excerpt in [None, shorter.excerpt.clone(), Some(grafted)] {
        assert!(!denies(Proof { excerpt, ..genuine.clone() }));
    }
    assert!(!denies(shorter) && !denies(Closed::with(0).proof(0, counted.digest)));
    for place in 0..encode(&genuine).len() {
        let mut bytes = encode(&genuine);
        bytes[place] ^= 1;
        assert!(!decode(&bytes).is_ok_and(denies), "{place}");
    }
}

#[test]
fn a_close_speaks_only_for_its_own_key_and_slot() {
    for closed in [0, 5].map(Closed::with) {
        let says = |query: Query| closed.proof(0, query.digest).check(&query, &closed.checkpoint);
        assert_eq!(says(query(7).to_string().parse().unwrap()), Ok(Shown::Verdict(Verdict::Refused)));
        assert_eq!(says(Query { slot: SLOT.plus(1), ..query(7) }), Err(Unproven));
        assert_eq!(says(Query { key: PublicKey([2; 32]), ..query(7) }), Err(Unproven));
    }
}

#[test]
fn a_denial_needs_every_entry_from_the_sealing_to_the_close_and_no_other_close_among_them() {
    let [counted, empty] = [200, 0].map(|uploads| Closed::with(uploads).close.entry);
    for (third, verdict) in [(Bytes::from("other"), Some(Verdict::Refused)), (counted, None)] {
        let log = ["a".into(), "b".into(), third, "c".into(), empty.clone(), "d".into()];
        let tree = Tree::from_iter(log.iter().map(|entry| Hash::leaf(entry)));
        let checkpoint = Checkpoint { origin: "log".into(), size: 6, root: tree.root(6).unwrap() };
        let close = ProvenEntry { index: 4, entry: empty.clone(), proof: tree.inclusion(4, 6).unwrap() };
        let check =
            |before, asked| Proof { close: close.clone(), excerpt: None, before }.check(&asked, &checkpoint);
        let stretch = |asked: Query, room| {
            Stretch::of(&asked, &tree, log[asked.since as usize..4].iter().cloned(), room).unwrap()
        };
        let first = Query { size: 6, since: 1, ..query(7) };
        for room in [0, 1000] {
            let mut shown = Ok(Shown::Part(first));
            while let Ok(Shown::Part(asked)) = shown {
                shown = check(stretch(asked, room), asked);
            }
            assert_eq!(shown.ok(), verdict.map(Shown::Verdict));
        }
        let mut gapped = stretch(first, 1000);
        gapped.entries.remove(1);
        for forged in [Stretch::default(), gapped, stretch(Query { since: 3, ..first }, 1000)] {
            assert_eq!(check(forged, first), Err(Unproven));
        }
    }
}
