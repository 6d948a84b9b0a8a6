//! Writing X.509 certificates in DER, in the one shape that AMD uses.

/// 1.2.840.113549.1.1, under which RSA's algorithms are named.
const PKCS1: &[u8] = &[0x2a, 0x86, 0x48, 0x86, 0xf7, 0x0d, 1, 1];
const SHA_384: &[u8] = &[0x60, 0x86, 0x48, 1, 0x65, 3, 4, 2, 2];
const ELLIPTIC_CURVE_KEY: &[u8] = &[0x2a, 0x86, 0x48, 0xce, 0x3d, 2, 1];
const P_384: &[u8] = &[0x2b, 0x81, 4, 0, 0x22];
const COMMON_NAME: &[u8] = &[0x55, 4, 3];
const BASIC_CONSTRAINTS: &[u8] = &[0x55, 0x1d, 0x13];
const NULL: &[u8] = &[5, 0];
const TRUE: &[u8] = &[1, 1, 0xff];

/// What differs between certificates.
pub(crate) struct Fields {
    pub issuer: &'static str,
    pub subject: &'static str,
    pub key_info: Vec<u8>,
    pub extensions: Vec<u8>,
}

/// `sign` must sign with RSA-PSS, SHA-384 and a salt of 48 bytes.
pub(crate) fn certificate(fields: Fields, sign: impl FnOnce(&[u8]) -> Vec<u8>) -> Vec<u8> {
    let hash = sequence(&[&object_id(SHA_384), NULL]);
    let mask = sequence(&[&object_id(&[PKCS1, &[8]].concat()), &hash]);
    let parameters = sequence(&[&explicit(0, &hash), &explicit(1, &mask), &explicit(2, &integer(&[48]))]);
    let algorithm = sequence(&[&object_id(&[PKCS1, &[10]].concat()), &parameters]);
    let utc_time = |time: &str| element(0x17, time.as_bytes());
    let body = sequence(&[
        &explicit(0, &integer(&[2])),
        &integer(&[1]),
        &algorithm,
        &name(fields.issuer),
        &sequence(&[&utc_time("200101000000Z"), &utc_time("491231000000Z")]),
        &name(fields.subject),
        &fields.key_info,
        &explicit(3, &sequence(&[&fields.extensions])),
    ]);
    sequence(&[&body, &algorithm, &bit_string(&sign(&body))])
}

pub(crate) fn extension(id: &[u8], value: &[u8]) -> Vec<u8> {
    sequence(&[&object_id(id), &element(0x04, value)])
}

/// The extension that lets a key sign certificates.
pub(crate) fn is_authority() -> Vec<u8> {
    extension(BASIC_CONSTRAINTS, &sequence(&[TRUE]))
}

/// In PKCS #1.
pub(crate) fn rsa_key(modulus: &[u8], exponent: &[u8]) -> Vec<u8> {
    sequence(&[&integer(modulus), &integer(exponent)])
}

pub(crate) fn rsa_key_info(key: &[u8]) -> Vec<u8> {
    sequence(&[&sequence(&[&object_id(&[PKCS1, &[1]].concat()), NULL]), &bit_string(key)])
}

pub(crate) fn p384_key_info(point: &[u8]) -> Vec<u8> {
    sequence(&[&sequence(&[&object_id(ELLIPTIC_CURVE_KEY), &object_id(P_384)]), &bit_string(point)])
}

/// A number that is not negative, in its shortest form.
pub(crate) fn integer(big_endian: &[u8]) -> Vec<u8> {
    let digits = &big_endian[big_endian.iter().take_while(|byte| **byte == 0).count()..];
    let sign: &[u8] = if digits.first().is_none_or(|first| *first >= 0x80) { &[0] } else { &[] };
    element(0x02, &[sign, digits].concat())
}

pub(crate) fn ia5_string(text: &str) -> Vec<u8> {
    element(0x16, text.as_bytes())
}

fn name(common_name: &str) -> Vec<u8> {
    let attribute = sequence(&[&object_id(COMMON_NAME), &element(0x0c, common_name.as_bytes())]);
    sequence(&[&element(0x31, &attribute)])
}

fn sequence(parts: &[&[u8]]) -> Vec<u8> {
    element(0x30, &parts.concat())
}

fn explicit(number: u8, inner: &[u8]) -> Vec<u8> {
    element(0xa0 + number, inner)
}

fn object_id(id: &[u8]) -> Vec<u8> {
    element(0x06, id)
}

fn bit_string(bytes: &[u8]) -> Vec<u8> {
    element(0x03, &[&[0], bytes].concat())
}

fn element(tag: u8, contents: &[u8]) -> Vec<u8> {
    let length: &[u8] = match u16::try_from(contents.len()).expect("a certificate is small").to_be_bytes() {
        [0, short @ 0..=0x7f] => &[short],
        [0, low] => &[0x81, low],
        [high, low] => &[0x82, high, low],
    };
    [&[tag], length, contents].concat()
}
