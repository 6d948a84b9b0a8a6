//! Just enough DER to read AMD's X.509 certificates.
//!
//! A certificate's signature is checked before anything inside it is read, so a stranger's bytes meet only [`take`].

use aws_lc_rs::signature::{RSA_PSS_2048_8192_SHA384, UnparsedPublicKey};

const INTEGER: u8 = 0x02;
const BIT_STRING: u8 = 0x03;
const OCTET_STRING: u8 = 0x04;
const OBJECT_ID: u8 = 0x06;
const SEQUENCE: u8 = 0x30;
const VERSION: u8 = 0xa0;
const EXTENSIONS: u8 = 0xa3;

/// The parts of a certificate that we use. Its dates are not among them, since the host owns the clock.
pub(crate) struct Contents<'a> {
    /// The subject's public key: PKCS #1 for RSA, or an uncompressed point.
    pub key: &'a [u8],
    /// The signer's name, which ends with its common name.
    pub issuer: &'a [u8],
    extensions: &'a [u8],
}

impl<'a> Contents<'a> {
    /// Those of `certificate`, if the RSA key `signer` signed it as AMD does, with PSS and SHA-384.
    pub fn signed_by(signer: &[u8], certificate: &'a [u8]) -> Option<Self> {
        let (certificate, []) = take(SEQUENCE, certificate)? else { return None };
        let (body, rest) = take(SEQUENCE, certificate)?;
        let signed = &certificate[..certificate.len() - rest.len()];
        let (algorithm, rest) = take(SEQUENCE, rest)?;
        let ([0, signature @ ..], []) = take(BIT_STRING, rest)? else { return None };
        UnparsedPublicKey::new(&RSA_PSS_2048_8192_SHA384, signer).verify(signed, signature).ok()?;
        // The algorithm is named twice, and the signature covers only the copy in the body.
        let (signed_algorithm, _) = take(SEQUENCE, skip(&[VERSION, INTEGER], body)?)?;
        Self::of_body(body).filter(|_| algorithm == signed_algorithm)
    }

    /// Those of a root certificate, which its own key must have signed.
    pub fn self_signed(certificate: &'a [u8]) -> Option<Self> {
        let (body, _) = take(SEQUENCE, take(SEQUENCE, certificate)?.0)?;
        Self::signed_by(Self::of_body(body)?.key, certificate)
    }

    /// The value of the extension whose object id is `id`.
    pub fn extension(&self, id: &[u8]) -> Option<&'a [u8]> {
        let mut extensions = self.extensions;
        loop {
            let (extension, rest) = take(SEQUENCE, extensions)?;
            let (name, value) = take(OBJECT_ID, extension)?;
            if name == id {
                return Some(take(OCTET_STRING, value)?.0);
            }
            extensions = rest;
        }
    }

    /// The value of an extension that holds an integer from 0 to 255.
    pub fn small_integer(&self, id: &[u8]) -> Option<u8> {
        match take(INTEGER, self.extension(id)?)? {
            ([value] | [0, value], []) => Some(*value),
            _ => None,
        }
    }

    fn of_body(body: &'a [u8]) -> Option<Self> {
        // The issuer follows the version, serial number and algorithm. The dates and the subject follow it.
        let (issuer, rest) = take(SEQUENCE, skip(&[VERSION, INTEGER, SEQUENCE], body)?)?;
        let rest = skip(&[SEQUENCE, SEQUENCE], rest)?;
        let (key_info, rest) = take(SEQUENCE, rest)?;
        let ([0, key @ ..], _) = take(BIT_STRING, skip(&[SEQUENCE], key_info)?)? else { return None };
        let (extensions, _) = take(SEQUENCE, take(EXTENSIONS, rest)?.0)?;
        Some(Self { key, issuer, extensions })
    }
}

/// What follows the elements with these `tags`.
fn skip<'a>(tags: &[u8], bytes: &'a [u8]) -> Option<&'a [u8]> {
    tags.iter().try_fold(bytes, |bytes, tag| Some(take(*tag, bytes)?.1))
}

/// The contents of the element that begins `bytes`, and what follows it. Its length must be in the shortest form.
fn take(tag: u8, bytes: &[u8]) -> Option<(&[u8], &[u8])> {
    let (length, rest) = match bytes.strip_prefix(&[tag])? {
        [length @ 0..=0x7f, rest @ ..] | [0x81, length @ 0x80..=0xff, rest @ ..] => {
            (u16::from(*length), rest)
        }
        [0x82, high @ 1..=0xff, low, rest @ ..] => (u16::from_be_bytes([*high, *low]), rest),
        _ => return None,
    };
    rest.split_at_checked(length.into())
}
