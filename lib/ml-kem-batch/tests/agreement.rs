//! The lanes against published vectors and against RustCrypto's `ml-kem`. Without AVX-512 there is nothing to test.

use ml_kem::{
    Decapsulate, KeyExport,
    ml_kem_768::{DecapsulationKey, EncapsulationKey},
};
use ml_kem_batch::{CIPHERTEXT_BYTES, KEY_BYTES, LANES, Lanes};
use shake::{ExtendableOutput, Shake128, Update, XofReader};

type Key = [u8; KEY_BYTES];

fn key_pair(seed: [u8; 64]) -> (DecapsulationKey, Key) {
    let secret = DecapsulationKey::from_seed(seed.into());
    let public = secret.encapsulation_key().to_bytes().into();
    (secret, public)
}

/// Returns how many of `keys` both refused.
fn compare(lanes: Lanes, keys: &[Key]) -> usize {
    let messages: Vec<[u8; 32]> = keys.iter().map(|_| rand::random()).collect();
    let results = lanes.encapsulate_all(&Vec::from_iter(keys), &messages);
    assert_eq!(results.len(), keys.len());
    for ((key, message), ours) in keys.iter().zip(messages).zip(&results) {
        let theirs =
            EncapsulationKey::new(key.into()).ok().map(|key| key.encapsulate_deterministic(&message.into()));
        assert_eq!(ours.as_ref().map(|it| (it.ciphertext.into(), (*it.shared).into())), theirs);
    }
    results.iter().filter(|it| it.is_none()).count()
}

fn set_coefficient(key: &mut Key, index: usize, value: u16) {
    let (pair, shift) = (key[index * 3 / 2..].first_chunk_mut().unwrap(), index % 2 * 4);
    *pair = (u16::from_le_bytes(*pair) & !(0xfff << shift) | value << shift).to_le_bytes();
}

/// The accumulated vectors of Go's `crypto/mlkem`: 10,000 cases are drawn from one SHAKE128, and hashed into another.
#[test]
fn it_gives_the_published_results() {
    fn draw<const BYTES: usize>(source: &mut impl XofReader) -> [u8; BYTES] {
        let mut bytes = [0; BYTES];
        source.read(&mut bytes);
        bytes
    }
    let Some(lanes) = Lanes::detect() else { return };
    let (source, mut sink) = (&mut Shake128::default().finalize_xof(), Shake128::default());
    let case = |_| (key_pair(draw(source)), draw::<32>(source), draw::<CIPHERTEXT_BYTES>(source));
    let cases: Vec<_> = (0..10_000).map(case).collect();
    let (keys, messages): (Vec<_>, Vec<_>) =
        cases.iter().map(|((_, key), message, _)| (key, *message)).unzip();
    for (((secret, key), _, noise), made) in cases.iter().zip(lanes.encapsulate_all(&keys, &messages)) {
        let made = made.unwrap();
        for part in [&key[..], &made.ciphertext, &*made.shared, &secret.decapsulate(noise.into())] {
            sink.update(part);
        }
    }
    let digest = hex::encode(draw::<32>(&mut sink.finalize_xof()));
    assert_eq!(digest, "8a518cc63da366322a8e7a818c7a0d63483cb3528d34a4cf42f35d5ad73f22fc");
}

#[test]
fn any_number_of_keys_will_do() {
    let Some(lanes) = Lanes::detect() else { return };
    let keys: Vec<_> = (0..=2 * LANES).map(|_| key_pair(rand::random()).1).collect();
    assert!((0..=keys.len()).all(|count| compare(lanes, &keys[..count]) == 0));
}

#[test]
fn a_key_with_any_coefficient_out_of_range_is_refused_and_spoils_no_other() {
    let Some(lanes) = Lanes::detect() else { return };
    let good = [(); LANES].map(|()| key_pair(rand::random()).1);
    for index in 0..768 {
        let mut keys = good;
        for (lane, value) in [(index, 3328), (index + 5, 3329), (index + 18, 4095)] {
            set_coefficient(&mut keys[lane % LANES], index, value);
        }
        assert_eq!(compare(lanes, &keys), 2);
    }
}

#[test]
fn keys_of_extreme_coefficients_overflow_nothing() {
    let Some(lanes) = Lanes::detect() else { return };
    let extreme = |number: u32| {
        let mut key: Key = rand::random();
        (0..768).for_each(|at| {
            set_coefficient(&mut key, at, 3328 * u16::from(rand::random_ratio(number % 5, 4)))
        });
        key
    };
    assert_eq!(compare(lanes, &Vec::from_iter((0..1000).map(extreme))), 0);
}
