//! Bearer secrets, which keep strangers out of the operator's and the engineers' routes.

use std::{fmt, str::FromStr};

use aws_lc_rs::hmac;
use http::HeaderValue;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};
use zeroize::Zeroizing;

const MIN_LENGTH: usize = 16;
const SCHEME: &str = "Bearer ";

/// A bearer secret. It is serialised as its text, and `Debug` shows nothing of it.
#[derive(Clone)]
pub struct BearerToken(Zeroizing<String>);

/// The text was not a [`BearerToken`].
#[derive(Debug, thiserror::Error)]
#[error("a token is at least {MIN_LENGTH} printable ASCII characters, with no spaces")]
pub struct NotABearerToken;

impl BearerToken {
    /// A fresh secret: 256 bits in hex.
    pub fn generate() -> Self {
        let mut secret = Zeroizing::new([0; 32]);
        aws_lc_rs::rand::fill(secret.as_mut()).expect("the system has randomness");
        Self(Zeroizing::new(hex::encode(secret.as_slice())))
    }

    /// Another token, for `purpose`. This one cannot be worked out from it.
    pub(crate) fn derive(&self, purpose: &str) -> Self {
        let key = hmac::Key::new(hmac::HMAC_SHA256, self.0.as_bytes());
        Self(Zeroizing::new(hex::encode(hmac::sign(&key, purpose.as_bytes()))))
    }

    pub(crate) fn prefixed(&self, prefix: &str) -> Self {
        Self(Zeroizing::new([prefix, &self.0].concat()))
    }

    /// The secret itself, to hand to whoever should have it.
    pub fn reveal(&self) -> &str {
        &self.0
    }

    /// As the value of `Authorization`.
    pub fn header(&self) -> HeaderValue {
        let mut value = HeaderValue::try_from([SCHEME, &self.0].concat()).expect("a token is printable");
        value.set_sensitive(true);
        value
    }
}

/// The token in this value of `Authorization`. The scheme may be in any case, with any number of spaces after it (RFC 9110).
pub fn shown_bearer(authorization: &HeaderValue) -> Option<&str> {
    let (scheme, token) = authorization.to_str().ok()?.split_at_checked(SCHEME.len())?;
    scheme.eq_ignore_ascii_case(SCHEME).then(|| token.trim_start_matches(' '))
}

impl FromStr for BearerToken {
    type Err = NotABearerToken;

    fn from_str(text: &str) -> Result<Self, NotABearerToken> {
        let fit = text.len() >= MIN_LENGTH && text.bytes().all(|byte| byte.is_ascii_graphic());
        fit.then(|| Self(Zeroizing::new(text.to_owned()))).ok_or(NotABearerToken)
    }
}

impl fmt::Debug for BearerToken {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("BearerToken").finish_non_exhaustive()
    }
}

impl Serialize for BearerToken {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&self.0)
    }
}

impl<'de> Deserialize<'de> for BearerToken {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Zeroizing::new(String::deserialize(deserializer)?).parse().map_err(D::Error::custom)
    }
}
