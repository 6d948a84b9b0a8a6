//! Where phones are served: issuance and the issuer's directory (RFC 9578, sections 6 and 4).

use std::{sync::Arc, time::Duration};

use base64::{Engine, engine::general_purpose::URL_SAFE};
use hint::{Conflict, Hint};
use http::{
    HeaderValue, Method, Request, Response, StatusCode,
    header::{CACHE_CONTROL, CONTENT_TYPE},
};
use protocol::{Day, RSA_BYTES, RunLength, TOKENS_PATH, TokenRequest};
use serde_json::json;
use serving::{Drain, Outcomes, RequestBody, Site, refusal};
use tokio::{sync::Semaphore, time::timeout};
use transport::{Bytes, Health, Metrics, Problem, read_body};

use crate::{RunKey, accounts::Doorman, calendar::Calendar, clerk::Clerk, contents::Verdict, line::Line};

const DIRECTORY_PATH: &str = "/.well-known/private-token-issuer-directory";
/// Requests that may be waiting for the account service or a commit.
const MAX_WAITING: usize = 4096;
const BODY_TIMEOUT: Duration = Duration::from_secs(10);
pub(crate) const COMMIT_TIMEOUT: Duration = Duration::from_secs(5);
/// A first token, one from the spare line, the same again, the refusals that an operator should tell apart, and all others.
const OUTCOMES: [&str; 9] = [
    "issued",
    "issued_to_new_handset",
    "repeated",
    "already_issued",
    "bad_credential",
    "accounts_unavailable",
    "no_key",
    "overloaded",
    "invalid",
];

pub struct Counter {
    pub calendar: Calendar,
    pub drain: Drain,
    pub(crate) doorman: Doorman,
    pub(crate) clerk: Clerk,
    waiting: Semaphore,
    outcomes: Outcomes,
}

impl Counter {
    pub fn new(doorman: Doorman, clerk: Clerk, length: RunLength) -> Self {
        Self {
            calendar: Calendar::new(length),
            doorman,
            clerk,
            waiting: Semaphore::new(MAX_WAITING),
            drain: Drain::default(),
            outcomes: Outcomes::new(&OUTCOMES),
        }
    }

    /// `run` is what follows [`TOKENS_PATH`]. Returns the outcome's name and the answer.
    async fn issue(
        &self,
        run: &str,
        request: Request<RequestBody>,
    ) -> Result<(&'static str, Response<Bytes>), Problem> {
        let (head, body) = request.into_parts();
        if body.is_unwelcome() {
            return Err(overloaded());
        }
        let body = read_body(body, TokenRequest::BYTES, BODY_TIMEOUT).await?;
        let request = TokenRequest::parse(&body).map_err(unprocessable)?;
        let (run, key) = self.key_for(run, &request)?;

        let _waiting = self.waiting.try_acquire().map_err(|_| overloaded())?;
        if !self.calendar.accounts_are_current() {
            let detail = "the issuer cannot check credentials just now; send the same request later";
            return Err(Problem::unavailable("accounts_unavailable", detail));
        }
        let account = self.doorman.account(&head.headers).await?;
        let line = Line::of(&account, run, self.calendar.length);
        let entered = self.clerk.enter(run, key.fingerprint(line, &request.blinded));
        let outcome = match timeout(COMMIT_TIMEOUT, entered).await.ok().flatten().ok_or_else(overloaded)? {
            Verdict::First if matches!(line, Line::Spare(_)) => "issued_to_new_handset",
            Verdict::First => "issued",
            Verdict::Retry => "repeated",
            Verdict::Second(check) if key.was_checked_as(&request.blinded, check) => "repeated",
            Verdict::Second(check) => return Ok(already_issued(Some(key.hint(line, check)))),
            Verdict::Disputed => return Ok(already_issued(None)),
        };
        let signature =
            Bytes::copy_from_slice(&key.blind_sign_in_company(&request.blinded).await.ok_or_else(no_key)?);
        Ok((outcome, respond("application/private-token-response", "no-store", signature)))
    }

    /// Whatever is wrong with a request is found here, before it costs the account its token.
    fn key_for(&self, run: &str, request: &TokenRequest) -> Result<(Day, Arc<RunKey>), Problem> {
        let open = self.calendar.open_runs().ok_or_else(no_key)?;
        let run = match run.strip_prefix('/').and_then(|number| number.parse().ok()).map(Day) {
            Some(run) if open.contains(&run) => run,
            // The phone may have seen midnight before the issuer has.
            Some(run) if Some(&run) > open.last() && self.calendar.length.run_of(run) == run => {
                return Err(no_key());
            }
            _ => {
                let days: Vec<_> = open.iter().map(|run| run.0).collect();
                let detail = format!("tokens are given for the runs that begin on the days {days:?}");
                return Err(Problem::not_found("no_such_run", detail));
            }
        };
        let key = self.calendar.key(run).ok_or_else(no_key)?;
        let in_range = [0; RSA_BYTES] < request.blinded && request.blinded < *key.public().modulus();
        if request.key != key.public().short_id() || !in_range {
            return Err(unprocessable("the request is not for that run's key"));
        }
        Ok((run, key))
    }

    /// For standard clients, which are shown today's key. Phones take theirs from the ledger.
    fn directory(&self) -> Result<Response<Bytes>, Problem> {
        let run = self.calendar.length.run_of(self.calendar.today().ok_or_else(no_key)?);
        let key = URL_SAFE.encode(self.calendar.key(run).ok_or_else(no_key)?.public().spki());
        let directory = json!({
            "issuer-request-uri": format!("{TOKENS_PATH}/{}", run.0),
            "token-keys": [{ "token-type": 2, "token-key": key, "not-before": run.slots().start.time() }],
        });
        Ok(respond("application/private-token-issuer-directory", "max-age=60", directory.to_string().into()))
    }
}

impl Site for Counter {
    async fn answer(&self, request: Request<RequestBody>) -> Response<Bytes> {
        let Some(_in_hand) = self.drain.admit() else {
            return refusal(Problem::unavailable(
                "stopping",
                "the issuer is stopping; send the same request later",
            ));
        };
        let uri = request.uri().clone();
        let answer = match (request.method(), uri.path().strip_prefix(TOKENS_PATH)) {
            (&Method::POST, Some(run)) => {
                let issued = self.issue(run, request).await;
                self.outcomes
                    .count(issued.as_ref().map_or_else(|problem| &problem.code[..], |(outcome, _)| outcome));
                issued.map(|(_, response)| response)
            }
            (&Method::GET | &Method::HEAD, None) if uri.path() == DIRECTORY_PATH => self.directory(),
            _ => {
                Err(Problem::not_found("no_such_path", "nothing is served at this path; see docs/tokens.md"))
            }
        };
        answer.unwrap_or_else(refusal)
    }
}

impl Health for Counter {
    fn is_ready(&self) -> bool {
        !self.drain.has_begun()
            && self.calendar.is_complete()
            && self.calendar.accounts_are_current()
            && self.clerk.lacks().is_none()
            && !self.clerk.disk_hangs()
    }

    fn measure(&self, metrics: &mut Metrics) {
        if let Some((entries, time)) = self.calendar.witnessed() {
            metrics.log(entries, time);
        }
        let foreign = self.calendar.foreign_runs() as u64;
        metrics.gauge(
            "issuer_foreign_keys",
            "Runs of days whose key on the ledger is from none of its seeds.",
            foreign,
        );
        self.clerk.measure(metrics);
        self.outcomes.measure(metrics, "token_requests_total", "Requests for tokens, by answer.");
    }
}

fn respond(content_type: &'static str, cache_control: &'static str, body: Bytes) -> Response<Bytes> {
    let mut response = Response::new(body);
    response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static(content_type));
    response.headers_mut().insert(CACHE_CONTROL, HeaderValue::from_static(cache_control));
    response
}

fn already_issued(hint: Option<Hint>) -> (&'static str, Response<Bytes>) {
    let mut response = respond("application/problem+json", "no-store", Conflict::new(hint).body().into());
    *response.status_mut() = StatusCode::CONFLICT;
    ("already_issued", response)
}

fn unprocessable(detail: impl ToString) -> Problem {
    Problem::new(StatusCode::UNPROCESSABLE_ENTITY, "invalid", detail)
}

fn no_key() -> Problem {
    Problem::unavailable("no_key", "the issuer cannot sign for that run yet; send the same request later")
}

fn overloaded() -> Problem {
    Problem::unavailable("overloaded", "the issuer is busy; send the same request later")
}
