//! Every backend that this processor can run, against RFC 7748 and against x25519-dalek. `agree` is aws-lc on every processor.

use num_bigint::BigUint;
use rand::{RngExt, SeedableRng, rngs::StdRng};
use x25519_batch::{Backend, Point, Secret};

fn bytes(hex: &str) -> [u8; 32] {
    hex::decode(hex).unwrap().try_into().unwrap()
}

fn point(number: &BigUint) -> Point {
    let mut bytes = number.to_bytes_le();
    bytes.resize(32, 0);
    bytes.try_into().unwrap()
}

fn p() -> BigUint {
    (BigUint::from(1u8) << 255) - 19u8
}

/// Every 32 bytes that give zero: five points of the curve and its twist, two second spellings, either top bit.
fn low_order() -> Vec<Point> {
    let small = [BigUint::ZERO, 1u8.into(), p() - 1u8, p(), p() + 1u8].map(|number| point(&number));
    let order_8 = [
        bytes("e0eb7a7c3b41b8ae1656e3faf19fc46ada098deb9c32b1fd866205165f49b800"),
        bytes("5f9c95bca3508c24b1d0b1559c83ef5b04445cc4581c8e86d8224eddd09f1157"),
    ];
    with_either_top_bit(small.into_iter().chain(order_8))
}

fn with_either_top_bit(points: impl Iterator<Item = Point>) -> Vec<Point> {
    let flipped = |mut point: Point| {
        point[31] ^= 0x80;
        point
    };
    points.flat_map(|point| [point, flipped(point)]).collect()
}

/// The results for `peers`, once x25519-dalek and every backend have been seen to give them.
fn agreed(scalar: [u8; 32], peers: &[Point]) -> Vec<Option<[u8; 32]>> {
    let dalek = |peer: &Point| Some(x25519_dalek::x25519(scalar, *peer)).filter(|shared| *shared != [0; 32]);
    let (secret, expected) = (Secret::new(&scalar), peers.iter().map(dalek).collect::<Vec<_>>());
    for backend in Backend::supported() {
        let (name, results) = (backend.name(), backend.agree_all(&secret, peers));
        assert_eq!(results.len(), peers.len());
        for ((peer, result), expected) in peers.iter().zip(&results).zip(&expected) {
            assert_eq!(
                result.as_deref(),
                expected.as_ref(),
                "{name}: scalar {scalar:02x?}, peer {peer:02x?}"
            );
        }
    }
    expected
}

#[test]
fn the_vectors_of_rfc_7748() {
    let vectors = [
        [
            "a546e36bf0527c9d3b16154b82465edd62144c0ac1fc5a18506a2244ba449ac4",
            "e6db6867583030db3594c1a424b15f7c726624ec26b3353b10a903a6d0ab1c4c",
            "c3da55379de9c6908e94ea4df28d084f32eccf03491c71f754b4075577a28552",
        ],
        [
            "4b66e9d4d1b4673c5ad22691957d6af5c11b6421e0ea01d42ca4169e7918ba0d",
            "e5210f12786811d3f4b7959d0538ae2c31dbe7106fc03c3efc4cd549c715a493",
            "95cbde9476e8907d7aade45cb4b873f88b595a68799fa152e6f8f7647aac7957",
        ],
        [
            "77076d0a7318a57d3c16c17251b26645df4c2f87ebc0992ab177fba51db92c2a",
            "de9edb7d7b7dc1b4d35b61c2ece435373f8343c85b78674dadfc7e146f882b4f",
            "4a5d9d5ba4ce2de1728e3bf480350f25e07e21c947d19e3376f09b3c1e161742",
        ],
    ];
    for [scalar, peer, shared] in vectors.map(|vector| vector.map(bytes)) {
        assert_eq!(agreed(scalar, &[peer; 8]), [Some(shared); 8]);
    }
    let alice = Secret::new(&bytes(vectors[2][0]));
    assert_eq!(alice.public(), bytes("8520f0098930a754748b7ddcb43ef75a0dbf3a0d26381af4eba4a98eaa9b4e6a"));
}

#[test]
fn the_thousand_iterations_of_rfc_7748() {
    let nine = point(&9u8.into());
    let (k, _) = (0..1000).fold((nine, nine), |(k, u), _| (agreed(k, &[u; 3])[1].unwrap(), k));
    assert_eq!(k, bytes("684cf59ba83309552800ef566f2f4d3c1c3887c49360e3875f2eb94d99532c51"));
}

#[test]
fn a_peer_of_low_order_is_refused_and_spoils_no_other() {
    let mut rng = StdRng::seed_from_u64(1);
    assert_eq!(agreed(rng.random(), &low_order()), [None; 14]);
    for bad in low_order() {
        for place in 0..19 {
            let mut peers: [Point; 19] = rng.random();
            peers[place] = bad;
            let results = agreed(rng.random(), &peers);
            assert!(results.iter().enumerate().all(|(at, result)| result.is_none() == (at == place)));
        }
    }
}

/// About half of these are on the twist, and those from p up are not canonical.
#[test]
fn peers_near_zero_p_and_each_power_of_two() {
    let near_zero = (0..40u8).map(BigUint::from);
    let near_p = (0..40u8).map(|n| p() + 18u8 - n);
    let powers = (0..255).map(|bit| BigUint::from(1u8) << bit).flat_map(|n| [&n - 1u8, p() - &n, n]);
    let peers = with_either_top_bit(near_zero.chain(near_p).chain(powers).map(|number| point(&number)));
    for scalar in [[0; 32], [0xff; 32], [0x55; 32], StdRng::seed_from_u64(2).random()] {
        agreed(scalar, &peers);
    }
}

/// Results below 19 have a second spelling below 2^255. To get one, divide it by the scalar in the prime subgroup.
#[test]
fn a_small_result_is_canonical() {
    let order = (BigUint::from(1u8) << 252) + 27742317777372353535851937790883648493u128;
    let mut rng = StdRng::seed_from_u64(3);
    let clamped = |n: &BigUint| n.bits() == 255 && n.trailing_zeros() >= Some(3);
    let pairs = std::iter::repeat_with(|| {
        let scalar: BigUint = BigUint::from_bytes_le(&rng.random::<[u8; 32]>()) >> 4 << 3;
        let inverse = scalar.modinv(&order)?;
        let inverse = (0..8u8).map(|n| &inverse + &order * n).find(clamped)?;
        clamped(&scalar).then(|| (point(&scalar), point(&inverse)))
    });
    let nine = point(&9u8.into());
    for (scalar, inverse) in pairs.flatten().take(20) {
        assert_eq!(agreed(scalar, &[x25519_dalek::x25519(inverse, nine); 8]), [Some(nine); 8]);
    }
}

/// Set `X25519_ROUNDS` for a longer run. A round is 3,415 points.
#[test]
fn random_batches_of_every_size() {
    let rounds = std::env::var("X25519_ROUNDS").map_or(1, |rounds| rounds.parse().unwrap());
    let (mut rng, bad) = (StdRng::seed_from_u64(4), low_order());
    for size in (0..rounds).flat_map(|_| (0..=60).chain([512, 513, 560])) {
        let mut peer = || if rng.random_ratio(1, 50) { bad[rng.random_range(0..14)] } else { rng.random() };
        let peers: Vec<Point> = (0..size).map(|_| peer()).collect();
        agreed(rng.random(), &peers);
    }
}

#[test]
fn each_exchange_uses_its_own_secret() {
    let (mut rng, bad) = (StdRng::seed_from_u64(5), low_order());
    for (backend, size) in Backend::supported().flat_map(|backend| (0..=40).map(move |size| (backend, size)))
    {
        let secrets: Vec<[u8; 32]> = (0..size).map(|_| rng.random()).collect();
        let mut peer = || if rng.random_ratio(1, 8) { bad[rng.random_range(0..14)] } else { rng.random() };
        let peers: Vec<Point> = (0..size).map(|_| peer()).collect();
        let exchanges = backend.exchange_all(&secrets, &peers);
        assert_eq!(exchanges.len(), size);
        for (at, exchange) in exchanges.iter().enumerate() {
            let dalek = [point(&9u8.into()), peers[at]].map(|u| x25519_dalek::x25519(secrets[at], u));
            let ours = exchange.as_ref().map(|exchange| [exchange.public, *exchange.shared]);
            assert_eq!(ours, Some(dalek).filter(|[_, shared]| *shared != [0; 32]), "{}", backend.name());
        }
    }
}

/// Public keys come from a table, so each of its entries is tried with both signs, in each lane. So are the RFC's keys.
#[test]
fn every_digit_in_every_place_gives_the_right_public_key() {
    let mut secrets = vec![[0; 32], [0xff; 32]];
    for (place, digit) in (0..63).flat_map(|place| (0..16u8).map(move |digit| (place, digit))) {
        secrets.push(point(&(BigUint::from(digit) << (3 + 4 * place))));
    }
    let nine = point(&9u8.into());
    let mut expected = Vec::from_iter(secrets.iter().map(|it| x25519_dalek::x25519(*it, nine)));
    secrets.push(bytes("77076d0a7318a57d3c16c17251b26645df4c2f87ebc0992ab177fba51db92c2a"));
    expected.push(bytes("8520f0098930a754748b7ddcb43ef75a0dbf3a0d26381af4eba4a98eaa9b4e6a"));
    secrets.push(bytes("5dab087e624a8a4b79e17f8b83800ee66f3bb1292618b6fd1c2f8b27ff88e0eb"));
    expected.push(bytes("de9edb7d7b7dc1b4d35b61c2ece435373f8343c85b78674dadfc7e146f882b4f"));
    for (backend, skipped) in Backend::supported().flat_map(|backend| (0..8).map(move |n| (backend, n))) {
        let exchanges = backend.exchange_all(&secrets[skipped..], &vec![nine; secrets.len() - skipped]);
        let publics = Vec::from_iter(exchanges.iter().flatten().map(|it| it.public));
        assert!(publics == expected[skipped..], "{}", backend.name());
    }
}
