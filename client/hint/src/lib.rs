//! What an issuer's 409 says of the request that the account has made. No I/O.
//!
//! A phone that has lost its token makes that request again from a recovery secret. But its device may hold other accounts'
//! secrets too, and to send one of their requests would link the accounts. With a [`Hint`] it finds the right one by itself.

use std::num::NonZeroU32;

use aws_lc_rs::pbkdf2;
use serde::{Deserialize, Serialize};

/// An account that knows its salt gets a second token if it finds another request with the same 44 bits of [`check`]. So many
/// rounds make that 2^53 blocks of SHA-256. It learns the salt only after its request is on file, so no birthday helps it.
const ROUNDS: NonZeroU32 = NonZeroU32::new(256).unwrap();

/// The first bytes of a request's [`check`], and what it takes to compute that.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hint {
    /// Each account has its own in each run.
    pub salt: [u8; 32],
    /// As much as the issuer's register gives back.
    pub check: [u8; 5],
}

/// What the issuer's register holds of a request, whose blinded message is `blinded`.
pub fn check(salt: &[u8; 32], blinded: &[u8]) -> [u8; 6] {
    let mut check = [0; 6];
    pbkdf2::derive(pbkdf2::PBKDF2_HMAC_SHA256, ROUNDS, salt, blinded, &mut check);
    check
}

impl Hint {
    /// Whether it names the request whose blinded message is `blinded`.
    pub fn names(&self, blinded: &[u8]) -> bool {
        check(&self.salt, blinded).starts_with(&self.check)
    }
}

/// The members of an issuer's 409 that a phone heeds.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Conflict {
    code: Code,
    /// An issuer of an earlier release gives none.
    pub hint: Option<Hint>,
}

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Code {
    AlreadyIssued,
}

impl Conflict {
    /// The account has had its token for another request.
    pub fn new(hint: Option<Hint>) -> Self {
        Self { code: Code::AlreadyIssued, hint }
    }

    /// `None` for any other body, such as a signature.
    pub fn parse(body: &[u8]) -> Option<Self> {
        // From text, whose parser apps carry already.
        serde_json::from_str(str::from_utf8(body).ok()?).ok()
    }

    /// A whole problem document (RFC 9457).
    pub fn body(&self) -> Vec<u8> {
        #[derive(Serialize)]
        struct Document<'a> {
            title: &'a str,
            status: u16,
            detail: &'a str,
            code: &'a Code,
            hint: Option<Hint>,
        }
        let (title, detail) = ("Conflict", "this account has had its token for those days");
        serde_json::to_vec(&Document { title, status: 409, detail, code: &self.code, hint: self.hint })
            .expect("it always encodes")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Registers hold it. The bytes are from Python's `hashlib.pbkdf2_hmac`.
    #[test]
    fn a_check_is_as_the_protocol_says() {
        assert_eq!(check(&[1; 32], &[2; 256]), [165, 159, 36, 112, 85, 41]);
    }

    #[test]
    fn a_conflict_is_read_with_or_without_a_hint() {
        let conflict = Conflict::new(Some(Hint { salt: [1; 32], check: [2; 5] }));
        assert_eq!(Conflict::parse(&conflict.body()), Some(conflict));
        assert_eq!(Conflict::parse(br#"{"status":409,"code":"already_issued"}"#), Some(Conflict::new(None)));
        assert_eq!(Conflict::parse(br#"{"status":409,"code":"other"}"#), None);
    }
}
