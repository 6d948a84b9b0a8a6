//! ML-KEM in vector lanes, against RustCrypto's, and X25519 against aws-lc's.

use key_exchange::ml_kem::{KEY_BYTES, Key, Lanes};
use ml_kem::ml_kem_768::EncapsulationKey;
use x25519_batch::{Backend, Secret};

/// Keys, each followed by its message. An input has room for three, so its length says how many more lanes repeat them.
pub fn encapsulations(input: &[u8]) -> bool {
    let pairs = input.as_chunks::<{ KEY_BYTES + 32 }>().0.iter();
    let pairs = pairs.cycle().take(3 + input.len() % 37);
    let (keys, messages): (Vec<&Key>, Vec<[u8; 32]>) =
        pairs.map(|it| (it.first_chunk().unwrap(), *it.last_chunk().unwrap())).unzip();
    let theirs = |(key, message): (&&Key, &[u8; 32])| {
        Some(EncapsulationKey::new((*key).into()).ok()?.encapsulate_deterministic(message.into()))
    };
    let theirs = Vec::from_iter(keys.iter().zip(&messages).map(theirs));
    for lanes in Lanes::supported() {
        let ours = lanes.encapsulate_all(&keys, &messages);
        let ours = ours.iter().map(|it| it.as_ref().map(|it| (it.ciphertext.into(), (*it.shared).into())));
        assert_eq!(Vec::from_iter(ours), theirs);
    }
    theirs.iter().any(Option::is_some)
}

/// Secrets, each followed by its peer. The input's length says how many of them to take.
pub fn exchanges(input: &[u8]) -> bool {
    let pairs = input.as_chunks().0.as_chunks().0.iter().take(3 + input.len() % 9);
    let (secrets, peers): (Vec<[u8; 32]>, Vec<_>) = pairs.map(|[secret, peer]| (*secret, *peer)).unzip();
    let theirs = |(secret, peer): (Secret, _)| Some((secret.public(), secret.agree(peer)?));
    let theirs = Vec::from_iter(secrets.iter().map(Secret::new).zip(&peers).map(theirs));
    for backend in Backend::supported() {
        let ours = backend.exchange_all(&secrets, &peers).into_iter();
        assert_eq!(Vec::from_iter(ours.map(|it| it.map(|it| (it.public, it.shared)))), theirs);
    }
    theirs.iter().any(Option::is_some)
}

/// Bytes whose halves are both below 12 make coefficients that are below q.
pub fn seeds() -> Vec<Vec<u8>> {
    let seed = |keys: usize| (0..keys * (KEY_BYTES + 32)).map(|at| (at * at / 7) as u8 & 0xbb).collect();
    [1, 2, 3].map(seed).into()
}
