//! Whose a credential is: the one place where a messenger's account service is plugged in.

use std::{sync::Mutex, time::Duration};

use anyhow::{Context, Result};
use aws_lc_rs::hmac;
use http::{HeaderMap, HeaderValue, Request, StatusCode, header::AUTHORIZATION};
use platform::Seed;
use protocol::{Day, Slot};
use rustls::{ClientConfig, RootCertStore, crypto::aws_lc_rs::default_provider};
use serde::{Deserialize, Serialize};
use transport::{BearerToken, Bytes, Client, Problem};

const ACCOUNT_PATH: &str = "/v1/account";
/// The header in which the service gives [`Account::handset_replaced`], in Unix seconds.
const HANDSET_REPLACED: &str = "tally-handset-replaced";
const SERVICE_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_ANSWER_BYTES: usize = 4096;

/// Who says whose a credential is.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields, rename_all = "snake_case")]
pub enum Accounts {
    /// Whoever has this seed makes each account's [`credential`]. None expires or can be revoked.
    Signed {
        /// Of no use for anything else.
        seed: Seed,
    },
    /// A service answers `GET /v1/account`, which carries the phone's `Authorization` header. 200 and a body that is
    /// always the same for one account, and never for two, grants the token. 401 or 403 refuses it. After anything
    /// else the phone is told to try later. With 200, the header `Tally-Handset-Replaced` may say when this handset took
    /// the place of the account's last one. It then need not wait for the tokens that the last one fetched to run out.
    Service {
        /// As `host:port`.
        address: String,
        /// The authority behind its HTTPS. Without one, this machine's authorities vouch for it, unless it is on this machine.
        ca_pem: Option<String>,
    },
}

impl Accounts {
    /// What the ledger knows them by, under that `accounts_revision`.
    pub fn hash(&self, revision: u32) -> protocol::Hash {
        protocol::Hash::of(&protocol::encode(&("tally issuer accounts", self, revision)))
    }
}

/// Whose a credential is.
#[derive(Debug, PartialEq)]
pub(crate) struct Account {
    pub name: Bytes,
    /// The day on which the handset that shows it took the place of the account's last one, if the service says so.
    pub handset_replaced: Option<Day>,
}

/// [`Accounts`], ready to be asked.
pub(crate) enum Doorman {
    Signed(Seed),
    Service {
        client: Client,
        address: String,
        /// Why the last question to it got no verdict, if it got none.
        failure: Mutex<Option<String>>,
    },
}

/// The credential that [`Accounts::Signed`] takes for `account`: both it and its HMAC-SHA256 in hex, with a dot between.
pub fn credential(seed: &Seed, account: &[u8]) -> BearerToken {
    let signature = hmac::sign(&signing_key(seed), account);
    format!("{}.{}", hex::encode(account), hex::encode(signature)).parse().expect("hex is printable")
}

impl Doorman {
    pub fn new(accounts: Accounts) -> Result<Self> {
        match accounts {
            Accounts::Signed { seed } => Ok(Self::Signed(seed)),
            Accounts::Service { address, ca_pem } => {
                let client = match ca_pem {
                    Some(pem) => authorities(&pem).and_then(https),
                    None if is_on_this_machine(&address) => Ok(Client::plain()),
                    None => platform::system_authorities(None).and_then(https),
                };
                let client = client.context("the account service's ca_pem is not a certificate")?;
                // A 429 may be about one account, which must not shut out the others.
                let client = client.heeding_retry_after_of(&[StatusCode::SERVICE_UNAVAILABLE]);
                Ok(Self::Service {
                    client: client.with_response_limit(MAX_ANSWER_BYTES),
                    address,
                    failure: Mutex::default(),
                })
            }
        }
    }

    /// The account whose credential is in `headers`.
    pub async fn account(&self, headers: &HeaderMap) -> Result<Account, Problem> {
        let shown = headers.get(AUTHORIZATION).ok_or_else(unknown)?;
        match self {
            Self::Signed(seed) => signed_account(seed, shown)
                .map(|name| Account { name, handset_replaced: None })
                .ok_or_else(unknown),
            Self::Service { client, address, failure } => {
                let verdict = ask(client, address, shown).await;
                *failure.lock().expect("no holder panics") = verdict.as_ref().err().cloned();
                verdict.map_err(|_| silent())?.ok_or_else(unknown)
            }
        }
    }

    /// For `tally status`.
    pub fn problem(&self) -> Option<String> {
        let Self::Service { failure, .. } = self else { return None };
        let failure = failure.lock().expect("no holder panics").clone()?;
        Some(format!("the account service gives no verdict: {failure}"))
    }
}

fn signed_account(seed: &Seed, shown: &HeaderValue) -> Option<Bytes> {
    let (account, signature) = transport::shown_bearer(shown)?.split_once('.')?;
    let account = hex::decode(account).ok()?;
    hmac::verify(&signing_key(seed), &account, &hex::decode(signature).ok()?).ok().map(|()| account.into())
}

/// The account, or `None` if the credential is refused. What the service says in refusing may name the account, so none
/// of it is passed on.
async fn ask(client: &Client, address: &str, shown: &HeaderValue) -> Result<Option<Account>, String> {
    let request = Request::get(ACCOUNT_PATH).header(AUTHORIZATION, shown).body(Bytes::new());
    let Ok(request) = request else { return Ok(None) };
    let answer = client.send(address, request, SERVICE_TIMEOUT).await.map_err(|error| error.to_string())?;
    match answer.status {
        StatusCode::OK if !answer.body.is_empty() => {
            let handset_replaced = answer.headers.get(HANDSET_REPLACED).map(day_of).transpose()?;
            Ok(Some(Account { name: answer.body, handset_replaced }))
        }
        StatusCode::UNAUTHORIZED | StatusCode::FORBIDDEN => Ok(None),
        status => Err(format!("{address} answers {status}, and names no account")),
    }
}

/// A time in milliseconds does not fit, and so is not taken for one in the far future.
fn day_of(time: &HeaderValue) -> Result<Day, String> {
    let seconds = time.to_str().ok().and_then(|it| it.parse::<u32>().ok());
    let seconds = seconds.ok_or("its header `Tally-Handset-Replaced` is not a time in whole Unix seconds")?;
    Ok(Slot::at(seconds.into()).day())
}

fn is_on_this_machine(address: &str) -> bool {
    address.starts_with("localhost:")
        || address.parse().is_ok_and(|it: std::net::SocketAddr| it.ip().is_loopback())
}

fn authorities(ca_pem: &str) -> Result<RootCertStore> {
    let mut roots = RootCertStore::empty();
    platform::read_pem(ca_pem.as_bytes())?.into_iter().try_for_each(|authority| roots.add(authority))?;
    anyhow::ensure!(!roots.is_empty(), "the account service's authority is not a certificate in PEM");
    Ok(roots)
}

fn https(roots: RootCertStore) -> Result<Client> {
    let tls = ClientConfig::builder_with_provider(default_provider().into())
        .with_safe_default_protocol_versions()?;
    Ok(Client::tls(tls.with_root_certificates(roots).with_no_client_auth().into()))
}

fn signing_key(seed: &Seed) -> hmac::Key {
    hmac::Key::new(hmac::HMAC_SHA256, seed.bytes())
}

fn silent() -> Problem {
    Problem::unavailable("accounts_unavailable", "the account service gave no answer; try later")
}

fn unknown() -> Problem {
    let detail = "this needs an account's credential, in the header `Authorization`";
    Problem::new(StatusCode::UNAUTHORIZED, "bad_credential", detail)
}

#[cfg(test)]
mod tests {
    use axum::{Router, routing::get};

    use super::*;

    async fn account(doorman: &Doorman, credential: &str) -> Result<Bytes, u16> {
        doorman
            .account(&showing(credential))
            .await
            .map(|it| it.name)
            .map_err(|problem| problem.status.as_u16())
    }

    fn showing(credential: &str) -> HeaderMap {
        HeaderMap::from_iter([(AUTHORIZATION, format!("Bearer {credential}").parse().unwrap())])
    }

    #[tokio::test]
    async fn a_service_says_when_a_handset_was_replaced_in_unix_seconds_or_gives_no_verdict() {
        let answer = async |headers: HeaderMap| {
            (
                [(
                    "Tally-Handset-Replaced",
                    transport::shown_bearer(&headers[AUTHORIZATION]).unwrap().to_owned(),
                )],
                "zoe",
            )
        };
        let listener = transport::listen("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        tokio::spawn(transport::serve(listener, Router::new().route(ACCOUNT_PATH, get(answer))));
        let doorman = Doorman::new(Accounts::Service { address, ca_pem: None }).unwrap();
        for (time, day) in [("1814399999", 20_999), ("1814400000", 21_000), ("0", 0)] {
            let expected = Account { name: "zoe".into(), handset_replaced: Some(Day(day)) };
            assert_eq!(doorman.account(&showing(time)).await.unwrap(), expected);
        }
        for time in ["1814400000000", "1814400000.5", "-1", "2027-07-01", "true"] {
            assert_eq!(account(&doorman, time).await, Err(503), "{time}");
            assert!(doorman.problem().unwrap().contains("Unix seconds"));
        }
    }

    #[tokio::test]
    async fn a_signed_credential_names_one_account_however_it_is_spelt() {
        let seed = Seed::generate();
        let (doorman, good) = (Doorman::Signed(seed.clone()), credential(&seed, b"zoe"));
        for spelling in [good.reveal(), &good.reveal().to_uppercase()] {
            assert_eq!(account(&doorman, spelling).await, Ok("zoe".into()));
        }
        let foreign = credential(&Seed::generate(), b"zoe");
        for bad in [foreign.reveal(), &format!("00{}", good.reveal()), "7a6f65.", ".", ""] {
            assert_eq!(account(&doorman, bad).await, Err(401));
        }
    }

    #[tokio::test]
    async fn a_service_grants_refuses_or_defers() {
        let answer = async |headers: HeaderMap| match headers[AUTHORIZATION].as_bytes() {
            b"Bearer good" => (StatusCode::OK, "zoe"),
            b"Bearer blank" => (StatusCode::OK, ""),
            b"Bearer banned" => (StatusCode::FORBIDDEN, "zoe is banned"),
            _ => (StatusCode::INTERNAL_SERVER_ERROR, "oops"),
        };
        let listener = transport::listen("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        tokio::spawn(transport::serve(listener, Router::new().route(ACCOUNT_PATH, get(answer))));
        // This name for the same server does not say that it is on this machine.
        let elsewhere = Accounts::Service { address: address.replace("127.0.0.1", "127.1"), ca_pem: None };
        let Ok(Doorman::Service { client, address: name, .. }) = Doorman::new(elsewhere) else { panic!() };
        let call = client.call(transport::Method::GET, &name, ACCOUNT_PATH, Bytes::new(), SERVICE_TIMEOUT);
        assert!(call.await.is_err(), "it was called in plain text");

        let doorman = Doorman::new(Accounts::Service { address, ca_pem: None }).unwrap();
        let cases =
            [("good", Ok("zoe".into())), ("banned", Err(401)), ("blank", Err(503)), ("other", Err(503))];
        for (credential, expected) in cases {
            assert_eq!(account(&doorman, credential).await, expected);
        }
    }
}
