//! Who may call the deployment's internal routes: a token for each role, and a guard that names the roles it admits.
//!
//! A role never sends its token. It sends one derived from it for the kind of server that it calls, and a server keeps
//! only the hashes of what it expects. So neither a machine's folder nor what others send it lets it act as another
//! role towards a different kind of server. Every role's token is derived from the operator's, which no machine holds.
//!
//! A server shows that it knows a token's hash before it is sent the token, since its key in TLS follows from that hash. So the
//! tokens authenticate both ends, and to rotate them rotates those keys too.

use std::{
    collections::BTreeMap,
    fmt,
    pin::Pin,
    str::FromStr,
    sync::Arc,
    task::{Context, Poll},
};

use aws_lc_rs::digest::{SHA256, digest};
use axum::{
    Router,
    body::{Body, Bytes, HttpBody},
    extract::Request,
    middleware::{Next, from_fn},
    response::IntoResponse,
};
use http::{
    HeaderMap, StatusCode,
    header::{AUTHORIZATION, WWW_AUTHENTICATE},
};
use hyper::body::{Frame, SizeHint};
use serde::{Deserialize, Deserializer, Serialize, de::Error};

use crate::{BearerToken, Identity, NotABearerToken, PlainText, Problem, Revoked, ServerKey, shown_bearer};

/// Begins every token but those made by a release without TLS.
const TLS_ONLY: &str = "tls-";

/// Whoever holds a token. All the machines of one role are one party.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Party {
    /// The person with the deployment's `admin/` folder. Every guard admits the operator.
    Operator,
    /// The ledger's replicas.
    Ledger,
    /// The aggregators' hosts.
    Aggregator,
    /// The fronts.
    Front,
    /// The issuer of phones' tokens.
    Issuer,
    /// Whatever collects metrics.
    Monitor,
}

/// One party's secret. It is serialised as its text, and `Debug` shows nothing of it.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(transparent)]
pub struct RoleToken(BearerToken);

/// How a server recognises each party: by the SHA-256, in hex, of the token that it is shown. With it, one can pose as that
/// kind of server, but as no caller.
#[derive(Clone, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Callers {
    #[serde(deserialize_with = "not_empty")]
    known: BTreeMap<String, Party>,
    #[serde(skip)]
    revoked: Revoked,
}

struct Revocable {
    body: Body,
    hash: String,
    revoked: Revoked,
}

impl RoleToken {
    /// A fresh token for an operator.
    pub fn generate() -> Self {
        Self(BearerToken::generate().prefixed(TLS_ONLY))
    }

    /// The secret itself, to put in a file.
    pub fn reveal(&self) -> &str {
        self.0.reveal()
    }

    /// Whether it is from a release without TLS.
    pub fn plain_text(&self) -> PlainText {
        self.0.plain_text()
    }

    /// What its holder sends to `server`. It is of no use at any other kind of server.
    pub fn shown_to(&self, server: Party) -> BearerToken {
        self.derive(&format!("tally token shown to {server} v1\n"))
    }

    /// From the operator's token: that of `role`.
    pub fn for_role(&self, role: Party) -> Self {
        match role {
            Party::Operator => self.clone(),
            _ => Self(self.derive(&format!("tally token of {role} v1\n"))),
        }
    }

    /// From the operator's token: what the monitor sends. It is the same for every server, as Prometheus needs.
    pub fn for_metrics(&self) -> BearerToken {
        self.for_role(Party::Monitor).0
    }

    /// From the operator's token: what `server` needs to recognise everyone.
    pub fn callers_of(&self, server: Party) -> Callers {
        use Party::{Aggregator, Front, Issuer, Ledger, Monitor, Operator};
        let shown = [Operator, Ledger, Aggregator, Front, Issuer]
            .map(|role| (role, self.for_role(role).shown_to(server)));
        let shown = shown.into_iter().chain([(Monitor, self.for_metrics())]);
        let known = shown.map(|(party, token)| (fingerprint(token.reveal().as_bytes()), party)).collect();
        Callers { known, revoked: Revoked::default() }
    }

    fn derive(&self, purpose: &str) -> BearerToken {
        self.0.derive(purpose).prefixed(if self.plain_text().is_tolerated() { "" } else { TLS_ONLY })
    }
}

impl BearerToken {
    /// The key of the servers whose [`Callers`] know this token.
    pub fn server_key(&self) -> ServerKey {
        ServerKey::of(&server_seed(&fingerprint(self.reveal().as_bytes())))
    }

    fn plain_text(&self) -> PlainText {
        if self.reveal().starts_with(TLS_ONLY) { PlainText::Refused } else { PlainText::Tolerated }
    }
}

impl Callers {
    /// Their server's keys: one for each of them.
    pub fn identity(&self) -> Identity {
        self.identity_with(None)
    }

    /// The same, with the secret of a key that no rotation changes.
    pub fn identity_with(&self, lasting: Option<[u8; 32]>) -> Identity {
        let seeds = self.known.keys().map(|hash| server_seed(hash));
        Identity::with_keys(&Vec::from_iter(seeds.chain(lasting)))
    }

    /// Recognises `others` too, as a server must while tokens are being rotated.
    pub fn extend(&mut self, others: Self) {
        self.known.extend(others.known);
    }

    /// Has every guard refuse, for good, each token whose hash `is_revoked`. A server's file may be an old copy, so it calls this
    /// whenever it learns more of the log.
    pub fn revoke<H: FromStr>(&self, is_revoked: impl Fn(H) -> bool) {
        let hashes = self.hashes().filter(|hash| hash.parse().is_ok_and(&is_revoked));
        self.revoked.extend(Vec::from_iter(hashes.map(Revoked::id)));
    }

    /// The tokens that every guard refuses, whatever the server's file says.
    pub fn revoked(&self) -> &Revoked {
        &self.revoked
    }

    /// The hashes by which it knows anyone.
    pub fn hashes(&self) -> impl Iterator<Item = &str> {
        self.known.keys().map(String::as_str)
    }

    /// The hashes by which it knows `party`.
    pub fn hashes_of(&self, party: Party) -> impl Iterator<Item = &str> {
        self.known.iter().filter(move |(_, holder)| **holder == party).map(|(hash, _)| &**hash)
    }

    /// Lets only the operator and `allowed` use the routes that `router` has now. Their handlers can extract the caller
    /// as an `Extension<Party>`. Another party is answered 403, and a stranger 401.
    pub fn guard<S: Clone + Send + Sync + 'static>(
        &self,
        allowed: &'static [Party],
        router: Router<S>,
    ) -> Router<S> {
        let callers = Arc::new(self.clone());
        router.route_layer(from_fn(move |mut request: Request, next: Next| {
            let callers = callers.clone();
            async move {
                callers.revoked.until_asked().await;
                match callers.identify(request.headers()) {
                    Ok(caller) if caller == Party::Operator || allowed.contains(&caller) => {
                        request.extensions_mut().insert(caller);
                        next.run(callers.watching_body(request)).await
                    }
                    Ok(caller) => caller.may_not("make this request").into_response(),
                    Err(problem) => ([(WWW_AUTHENTICATE, "Bearer")], problem).into_response(),
                }
            }
        }))
    }

    /// A body fails once its token is revoked, so that no request outlasts that by sending it slowly.
    fn watching_body(&self, request: Request) -> Request {
        let shown = request.headers().get(AUTHORIZATION).and_then(shown_bearer).unwrap_or_default();
        let (hash, revoked) = (fingerprint(shown.as_bytes()), self.revoked.clone());
        request.map(|body| Body::new(Revocable { body, hash, revoked }))
    }

    /// Every token follows from an operator's, and 0a02a54c logged the revocation of that one alone.
    fn are_all_retired(&self) -> bool {
        self.hashes_of(Party::Operator).map(|hash| self.revoked.has_hash(hash)).min() == Some(true)
    }

    /// Whose token a request shows.
    pub fn identify(&self, headers: &HeaderMap) -> Result<Party, Problem> {
        let refuse = |code, detail| Problem::new(StatusCode::UNAUTHORIZED, code, detail);
        let shown = headers
            .get(AUTHORIZATION)
            .and_then(shown_bearer)
            .ok_or_else(|| refuse("no_token", "this needs a token; send `Authorization: Bearer <token>`"))?;
        // Hashes are compared, so the time taken says nothing of use about a token.
        let hash = fingerprint(shown.as_bytes());
        if self.revoked.has_hash(&hash) || self.known.contains_key(&hash) && self.are_all_retired() {
            return Err(refuse(
                "revoked_token",
                "that token was rotated away; use the newest copy of `admin/`",
            ));
        }
        self.known.get(&hash).copied().ok_or_else(|| {
            refuse("wrong_token", "this server does not know that token; is it another deployment's?")
        })
    }
}

impl HttpBody for Revocable {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        if self.revoked.has_hash(&self.hash) {
            return Poll::Ready(Some(Err(axum::Error::new("its token was revoked"))));
        }
        Pin::new(&mut self.body).poll_frame(cx)
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

impl Party {
    /// The answer to this party when it tries to do `what`, which its role does not allow.
    pub fn may_not(self, what: &str) -> Problem {
        Problem::new(StatusCode::FORBIDDEN, "wrong_role", format!("the {self}'s token may not {what}"))
    }
}

/// Tokens are derived from these names, so they must not change.
impl fmt::Display for Party {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Operator => "operator",
            Self::Ledger => "ledger",
            Self::Aggregator => "aggregator",
            Self::Front => "front",
            Self::Issuer => "issuer",
            Self::Monitor => "monitor",
        })
    }
}

impl FromStr for RoleToken {
    type Err = NotABearerToken;

    fn from_str(text: &str) -> Result<Self, NotABearerToken> {
        text.parse().map(Self)
    }
}

fn not_empty<'de, D: Deserializer<'de>>(input: D) -> Result<BTreeMap<String, Party>, D::Error> {
    let known = BTreeMap::deserialize(input)?;
    if known.is_empty() {
        Err(D::Error::custom("`callers` is empty, so nobody could call"))
    } else {
        Ok(known)
    }
}

fn server_seed(hash: &str) -> [u8; 32] {
    let seed = digest(&SHA256, format!("tally server key v1\n{hash}").as_bytes());
    seed.as_ref().try_into().expect("SHA-256 has 32 bytes")
}

pub(crate) fn fingerprint(token: &[u8]) -> String {
    hex::encode(digest(&SHA256, token))
}
