//! Bearer secrets, which keep strangers out of the operator's and the engineers' routes.

use std::{fmt, str::FromStr};

use aws_lc_rs::{constant_time::verify_slices_are_equal, hmac};
use axum::{
    Router,
    extract::Request,
    middleware::{Next, from_fn},
    response::IntoResponse,
};
use http::{
    HeaderMap, HeaderValue, StatusCode,
    header::{AUTHORIZATION, WWW_AUTHENTICATE},
};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};
use zeroize::Zeroizing;

use crate::Problem;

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

    /// A token that reads metrics and nothing else. This one cannot be worked out from it.
    pub fn for_metrics(&self) -> Self {
        let key = hmac::Key::new(hmac::HMAC_SHA256, self.0.as_bytes());
        Self(Zeroizing::new(hex::encode(hmac::sign(&key, b"tally metrics token v1\n"))))
    }

    /// The secret itself, to hand to whoever should have it.
    pub fn reveal(&self) -> &str {
        &self.0
    }

    /// Answers 401 to any request for `router` that lacks this token. Routes added later are not guarded.
    pub fn guard<S: Clone + Send + Sync + 'static>(&self, router: Router<S>) -> Router<S> {
        let token = self.clone();
        router.layer(from_fn(move |request: Request, next: Next| {
            let verdict = token.check(request.headers());
            async move {
                match verdict {
                    Ok(()) => next.run(request).await,
                    Err(problem) => ([(WWW_AUTHENTICATE, "Bearer")], problem).into_response(),
                }
            }
        }))
    }

    /// Whether a request's headers carry this token.
    pub fn check(&self, headers: &HeaderMap) -> Result<(), Problem> {
        let shown = headers
            .get(AUTHORIZATION)
            .and_then(|value| value.as_bytes().split_at_checked(SCHEME.len()))
            .filter(|(scheme, _)| scheme.eq_ignore_ascii_case(SCHEME.as_bytes()));
        let (code, detail) = match shown {
            Some((_, shown)) if verify_slices_are_equal(shown, self.0.as_bytes()).is_ok() => return Ok(()),
            Some(_) => ("wrong_token", "that is not this server's token; is it from another deployment?"),
            None => ("no_token", "this needs a token; send the header `Authorization: Bearer <token>`"),
        };
        Err(Problem::new(StatusCode::UNAUTHORIZED, code, detail))
    }

    pub(crate) fn header(&self) -> HeaderValue {
        let mut value = HeaderValue::try_from([SCHEME, &self.0].concat()).expect("a token is printable");
        value.set_sensitive(true);
        value
    }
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
