//! Tokens, against RFC 9578's own vector, and against a client and an issuer written out from `docs/protocol.md`.

use num_bigint::BigUint;
use protocol::{
    Day, Hash, IssuerKey, RSA_BYTES, RunLength, TOKEN_BYTES, TokenRequest, TokenTerms, decode, encode,
    token_challenge, token_lot,
};
use serde_json::Value;
use sha2::{Digest, Sha384};

use crate::fixtures::{DAY, trust};

const PRIMES: [&str; 2] = [
    "c05e3fed38eab23087c4d8f4d8ea846ac50af8c9a64d1026536c83aa0029694190384dd9934d00da715a15fe90761fac\
     f3b5f27481203647bfe457cff25fa2db332adb8e1470edcbc5a6b745024ddf9fb23c638f2a3f179d687f23186b5f71bb\
     828815dcce98063590b4bfd206f9337c92c96ca95b0f0e0b8d2d413bbe44503d",
    "c05f44d3f40ada07b4e9ed2b6f877201b9361b4ddead4dc5faf36152b55731631f65b78c132f471a9174a2da00241a74\
     f4b471cf0841a1bd5c17cd6b26624dc383a33ce091115e91fd8613456804def1a410e5fa98560e0f672fe11748f39fe6\
     235c329640f380af24b25d4700ca6b0debf3e4251696b9dc45f4fe7132773791",
];

/// All that passes through a phone's hands as it gets one token.
pub struct Issuance {
    pub request: Vec<u8>,
    pub response: Vec<u8>,
    pub token: Vec<u8>,
}

/// A field of the first vector of RFC 9578, appendix A.2.
fn rfc(field: &str) -> Vec<u8> {
    let vector: Value = include_str!("rfc9578.json").parse().unwrap();
    hex::decode(vector[field].as_str().unwrap()).unwrap()
}

pub fn rfc_key() -> IssuerKey {
    IssuerKey::new(&rfc("pkI")[81..][..RSA_BYTES]).unwrap()
}

/// Our vectors' key, and its private exponent.
pub fn key_pair() -> (IssuerKey, Vec<u8>) {
    let [p, q] = PRIMES.map(|prime| BigUint::from_bytes_be(&hex::decode(prime).unwrap()));
    let exponent = BigUint::from(65_537u32).modinv(&((&p - 1u8) * (&q - 1u8))).unwrap();
    (IssuerKey::new(&bytes(&(p * q))).unwrap(), bytes(&exponent))
}

/// `sign` is the issuer.
pub fn issue(
    key: &IssuerKey,
    message: &[u8],
    salt: &[u8],
    blind: &[u8],
    sign: impl Fn(&[u8]) -> Vec<u8>,
) -> Issuance {
    let [n, r, m] = [key.modulus(), blind, &pad(message, salt)].map(BigUint::from_bytes_be);
    let blinded = bytes(&(m * r.modpow(&65_537u32.into(), &n) % &n));
    let response = sign(&blinded);
    let signature = BigUint::from_bytes_be(&response) * r.modinv(&n).unwrap() % &n;
    let request = TokenRequest { key: key.short_id(), blinded: blinded.try_into().unwrap() }.bytes();
    Issuance { request, response, token: [message, &bytes(&signature)].concat() }
}

/// As the holder of [`key_pair`].
pub fn sign(blinded: &[u8]) -> Vec<u8> {
    let (key, exponent) = key_pair();
    let [n, d, m] = [key.modulus(), &exponent[..], blinded].map(BigUint::from_bytes_be);
    bytes(&m.modpow(&d, &n))
}

/// EMSA-PSS.
fn pad(message: &[u8], salt: &[u8]) -> Vec<u8> {
    let hash = Sha384::digest([&[0; 8][..], &Sha384::digest(message), salt].concat());
    let mask = (0..5u32).flat_map(|counter| Sha384::digest([&hash[..], &counter.to_be_bytes()].concat()));
    let block = [&[0; 158][..], &[1], salt].concat();
    let mut masked: Vec<_> = block.iter().zip(mask).map(|(byte, mask)| byte ^ mask).collect();
    masked[0] &= 0x7f;
    [&masked[..], &hash, &[0xbc]].concat()
}

fn bytes(number: &BigUint) -> Vec<u8> {
    let digits = number.to_bytes_be();
    [vec![0; RSA_BYTES - digits.len()], digits].concat()
}

fn terms(trust: &Hash, day: Day) -> TokenTerms {
    TokenTerms::new(&token_challenge(trust, day), &key_pair().0)
}

fn token(nonce: &[u8; 32], salt: u8) -> Vec<u8> {
    issue(&key_pair().0, &terms(&trust().digest(), DAY).message(nonce), &[salt; 48], &[3], sign).token
}

#[test]
fn the_rfc_s_key_request_and_token_are_ours_to_the_byte() {
    let (key, nonce) = (rfc_key(), rfc("nonce").try_into().unwrap());
    let terms = TokenTerms::new(&rfc("token_challenge"), &key);
    let issued = issue(&key, &terms.message(&nonce), &rfc("salt"), &rfc("blind"), |_| rfc("token_response"));
    assert_eq!([key.spki(), issued.request, issued.token], ["pkI", "token_request", "token"].map(rfc));
    assert_eq!(TokenRequest::parse(&rfc("token_request")).unwrap().bytes(), rfc("token_request"));
    assert_eq!(terms.check(&rfc("token")).unwrap().lot(DAY), token_lot(&nonce, DAY));
}

#[test]
fn no_changed_bit_other_length_day_deployment_or_key_passes() {
    let (digest, token) = (trust().digest(), token(&[7; 32], 1));
    let ours = terms(&digest, DAY);
    assert!(ours.check(&token).is_some() && token.len() == TOKEN_BYTES);
    for bit in 0..8 * TOKEN_BYTES {
        let mut changed = token.clone();
        changed[bit / 8] ^= 1 << (bit % 8);
        assert!(ours.check(&changed).is_none(), "bit {bit}");
    }
    assert!((0..TOKEN_BYTES).all(|length| ours.check(&token[..length]).is_none()));
    assert!(ours.check(&[&token[..98], &[0], &token[98..]].concat()).is_none());
    let other_key = TokenTerms::new(&token_challenge(&digest, DAY), &rfc_key());
    for other in [terms(&digest, Day(DAY.0 + 1)), terms(&Hash::default(), DAY), other_key] {
        assert!(other.check(&token).is_none());
    }
}

#[test]
fn tokens_that_are_checked_together_fare_as_each_does_alone() {
    let (terms, mut tokens) = (terms(&trust().digest(), DAY), Vec::new());
    let good = [1, 2, 3].map(|number| token(&[number; 32], number));
    for bit in 0..8 * TOKEN_BYTES {
        let mut changed = good[0].clone();
        changed[bit / 8] ^= 1 << (bit % 8);
        tokens.extend([changed, good[bit % 3].clone(), good[0][..bit / 8].to_vec()]);
    }
    let together = terms.check_all(&Vec::from_iter(tokens.iter().map(Vec::as_slice)));
    let lot = |token: Option<protocol::CheckedToken>| token.map(|it| it.lot(DAY));
    assert_eq!(together.iter().flatten().count(), 8 * TOKEN_BYTES);
    assert!(together.into_iter().map(lot).eq(tokens.iter().map(|token| lot(terms.check(token)))));
}

#[test]
fn a_second_signature_of_one_nonce_is_the_same_token() {
    let (terms, nonce) = (terms(&trust().digest(), DAY), std::array::from_fn(|at| at as u8));
    let tokens = [1, 2].map(|salt| token(&nonce, salt));
    assert_ne!(tokens[0], tokens[1]);
    let [first, second] = tokens.map(|token| terms.check(&token).unwrap());
    assert_eq!((first.nullifier(DAY), first.lot(DAY)), (second.nullifier(DAY), second.lot(DAY)));
    assert_ne!(first.nullifier(DAY), first.nullifier(Day(DAY.0 + 1)));
}

/// The operator sees which group each upload goes to.
#[test]
fn the_group_that_a_token_picks_on_one_day_says_nothing_of_the_next() {
    let mut pairs = [[0u32; 4]; 4];
    for number in 0..16_000u32 {
        let nonce = Hash::of(&number.to_le_bytes()).0;
        let [today, tomorrow] = [0, 1].map(|ahead| token_lot(&nonce, Day(DAY.0 + ahead)) % 4);
        pairs[today as usize][tomorrow as usize] += 1;
    }
    assert!(pairs.as_flattened().iter().all(|count| count.abs_diff(1000) < 150), "{pairs:?}");
}

#[test]
fn an_offer_names_its_own_run_and_the_next_and_reaches_two_days_ahead() {
    let offered = |days: u8, day| -> Vec<_> {
        RunLength::try_from(days).unwrap().runs_offered(Day(day)).map(|run| run.0).collect()
    };
    assert_eq!(offered(1, 33), [33, 34, 35]);
    assert_eq!([offered(2, 32), offered(2, 33)], [[32, 34]; 2]);
    assert_eq!([offered(16, 32), offered(16, 47), offered(16, 48)], [[32, 48], [32, 48], [48, 64]]);
    assert!(["0", "65", "-1"].iter().all(|days| days.parse::<RunLength>().is_err()));
}

#[test]
fn only_odd_moduli_of_2048_bits_and_whole_requests_of_type_2_are_read() {
    assert_eq!(decode(&encode(&rfc_key())), Ok(rfc_key()));
    assert_eq!(serde_json::from_value::<IssuerKey>(serde_json::json!(rfc_key())).unwrap(), rfc_key());
    for modulus in [vec![0x81; 255], vec![0x81; 257], vec![0x7f; 256], vec![0x82; 256]] {
        assert!(decode::<IssuerKey>(&encode(&modulus)).is_err());
    }
    let request = rfc("token_request");
    for bad in [&request[..258], &[&request[..], &[0]].concat(), &[&[0, 1], &request[2..]].concat()] {
        assert!(TokenRequest::parse(bad).is_err());
    }
}
