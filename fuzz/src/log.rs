//! The log's text formats, its proofs, and what a witness is asked.

use std::sync::LazyLock;

use bytes::Bytes;
use log_copy::{TilePath, decode_bundle, encode_bundle};
use protocol::encode;
use tlog::*;
use witness::Judge;

use crate::{
    numbered,
    operator::{LOG, ORIGIN, TRUST, head, note},
    script,
};

const SIZE: u64 = 300;

/// Two histories, which share their first five entries.
static TREES: LazyLock<[Tree; 2]> =
    LazyLock::new(|| [0, 1].map(|fork| (0..SIZE).map(|n| Hash::leaf(&entry(fork, n))).collect()));

fn entry(history: usize, n: u64) -> Bytes {
    encode(&(n, if n < 5 { 0 } else { history })).into()
}

/// Takes any signature of the right length, as if the fuzzer held every key.
pub struct AnySignature;

impl SignatureCheck for AnySignature {
    fn is_valid(&self, _: &[u8; 32], _: &[u8], signature: &[u8]) -> bool {
        signature.len() == 64
    }
}

/// What parses is written back as it was read, or, for a policy, with the same meaning.
pub fn files(input: &[u8]) -> bool {
    let Some((kind, bytes)) = input.split_first() else { return false };
    let text = str::from_utf8(bytes).unwrap_or_default();
    match kind {
        0 => Checkpoint::parse(text).map(|head| assert_eq!(head.text(), text)).is_ok(),
        1 => Policy::parse(text).map(|policy| assert_eq!(Policy::parse(&policy.text()), Ok(policy))).is_ok(),
        2 => text.parse::<VerifierKey>().map(|key| assert_eq!(key.to_string().parse(), Ok(key))).is_ok(),
        3 => text.parse().map(|(TilePath::Hashes(id) | TilePath::Entries(id))| TREES[0].tile(id)).is_ok(),
        _ => decode_bundle(bytes).map(|entries| assert_eq!(encode_bundle(entries).unwrap(), bytes)).is_ok(),
    }
}

pub fn file_seeds() -> Vec<Vec<u8>> {
    let texts =
        [head(&TREES[0], 7).text(), TRUST.ledger.text(), LOG.vkey().to_string(), "tile/0/001.p/44".into()];
    numbered(texts.map(String::into_bytes).into_iter().chain([encode_bundle(["one", "two"]).unwrap()]))
}

/// A note that passes has a line from each of a quorum of distinct witnesses, and passes again as it is kept.
pub fn notes(input: &[u8]) -> bool {
    let Ok(text) = str::from_utf8(input) else { return false };
    let Ok(witnessed) = TRUST.ledger.verify(text, &AnySignature) else { return false };
    let named = |key: &&VerifierKey| text.contains(&format!("\n— {} ", key.name()));
    assert!(TRUST.ledger.witnesses.iter().filter(named).count() >= TRUST.ledger.quorum);
    assert!(text.starts_with(&witnessed.checkpoint().text()));
    let again = TRUST.ledger.verify(witnessed.note(), &AnySignature).unwrap();
    assert_eq!((again.checkpoint(), again.time()), (witnessed.checkpoint(), witnessed.time()));
    true
}

pub fn note_seeds() -> Vec<Vec<u8>> {
    vec![note(&head(&TREES[0], 7), 1000).into_bytes()]
}

/// Two sizes and a proof. The only proof that passes is the tree's own.
pub fn proofs(input: &[u8]) -> bool {
    let Ok(((old, new), hashes)) = postcard::take_from_bytes::<(u64, u64)>(input) else { return false };
    let (tree, proof): (_, Vec<Hash>) = (&TREES[0], script(hashes).collect());
    let at = |size| Checkpoint { origin: ORIGIN.into(), size, root: tree.root(size).unwrap_or_default() };
    let (from, to) = (at(old), at(new));
    proven_old_root(old, &to, &proof);
    let included = verify_inclusion(&tree.leaf(old).unwrap_or_default(), old, &proof, &to).is_ok();
    let extended = verify_consistency(&from, &to, &proof).is_ok();
    assert!(new > SIZE || !included || tree.inclusion(old, new).as_ref() == Some(&proof));
    assert!(new > SIZE || !extended || tree.consistency(old, new).as_ref() == Some(&proof));
    included || extended
}

pub fn proof_seeds() -> Vec<Vec<u8>> {
    let seed =
        |sizes: (u64, u64), proof: Option<Vec<Hash>>| [encode(&sizes), crate::write_script(&proof.unwrap())];
    vec![
        seed((6, 13), TREES[0].inclusion(6, 13)).concat(),
        seed((6, 13), TREES[0].consistency(6, 13)).concat(),
    ]
}

/// Requests, parted by zero bytes, to a witness that has just started. Two peers report size 6 of the first
/// history, so it may cosign nothing of the second, and may never go back (P4).
pub fn witness(input: &[u8]) -> bool {
    static STARTED: LazyLock<Judge> = LazyLock::new(|| {
        let signed =
            |size| Signed::verify(&LOG.sign(&head(&TREES[0], size)), &TRUST.ledger.log, &Ed25519).ok();
        let mut judge = Judge::new(&TRUST.ledger, signed(3).as_ref());
        TRUST.ledger.witnesses[1..3].iter().for_each(|peer| judge.hear(peer, signed(6).as_ref()));
        judge
    });
    let (mut judge, mut judged) = (STARTED.clone(), false);
    for body in input.split(|byte| *byte == 0) {
        let Some(request) = str::from_utf8(body).ok().and_then(|text| AddCheckpoint::parse(text).ok()) else {
            break;
        };
        let Ok(signed) = Signed::verify(&request.note, &TRUST.ledger.log, &AnySignature) else { break };
        judged = true;
        if let Ok(approved) = judge.judge(request.old, &request.proof, signed) {
            let new = approved.signed().checkpoint();
            assert!(new.size >= judge.checkpoint().size.max(6) && TREES[1].root(new.size) != Some(new.root));
            judge.accept(&approved);
        }
    }
    judged
}

pub fn witness_seeds() -> Vec<Vec<u8>> {
    let requests = |tree: &Tree| {
        let request = |(old, new)| {
            let proof = tree.consistency(old, new).unwrap();
            AddCheckpoint { old, proof, note: LOG.sign(&head(tree, new)) }.text()
        };
        [(3, 8), (6, 8), (8, 9)].map(request).join("\0").into_bytes()
    };
    TREES.iter().map(requests).collect()
}
