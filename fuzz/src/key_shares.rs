//! ML-KEM in vector lanes, against RustCrypto's.

use key_exchange::ml_kem::{KEY_BYTES, Key, Lanes};
use ml_kem::ml_kem_768::EncapsulationKey;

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

/// Bytes whose halves are both below 12 make coefficients that are below q.
pub fn seeds() -> Vec<Vec<u8>> {
    let seed = |keys: usize| (0..keys * (KEY_BYTES + 32)).map(|at| (at * at / 7) as u8 & 0xbb).collect();
    [1, 2, 3].map(seed).into()
}
