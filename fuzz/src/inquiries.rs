//! A phone's inquiry about an upload, and a front's answer to it.

use std::sync::LazyLock;

use digests::{Answer, Digest, Inquiry, List};
use protocol::{ProvenEntry, PublicKey, Slot, Verdict, decode, encode};

const INQUIRY: Inquiry = Inquiry { key: PublicKey([7; 32]), slot: Slot(9), prefix: 5, size: 3 };

static LIST: LazyLock<List> =
    LazyLock::new(|| List::new((0..100).map(|it| Digest::of(&[it])).collect(), 100));

pub fn seeds() -> Vec<Vec<u8>> {
    let proof = LIST.prove(Digest::of(&[0]).prefix());
    let entry = ProvenEntry {
        index: 0,
        entry: encode(&proof.entry(INQUIRY.key, INQUIRY.slot)).into(),
        proof: Vec::new(),
    };
    vec![INQUIRY.path().into_bytes(), encode(&Answer::Proven(proof, entry))]
}

/// No proof that leads to the list's entry denies an upload that is in it.
pub fn messages(input: &[u8]) -> bool {
    let Ok(Answer::Proven(proof, _)) = decode(input) else {
        return str::from_utf8(input).ok().and_then(Inquiry::parse).is_some();
    };
    let [theirs, ours] = [&proof, &LIST.prove(0)].map(|it| it.entry(INQUIRY.key, INQUIRY.slot).id());
    assert!(proof.verdict(Digest::of(&[0])).is_none_or(|it| it == Verdict::Saved) || theirs != ours);
    true
}
