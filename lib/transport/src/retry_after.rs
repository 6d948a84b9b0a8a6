//! Leaving another party's server alone for as long as it asks (RFC 9110, 10.2.3).

use std::{
    collections::HashMap,
    sync::{Mutex, MutexGuard, PoisonError},
    time::{Duration, SystemTime},
};

use http::{
    HeaderMap, StatusCode,
    header::{DATE, RETRY_AFTER},
};
use tokio::time::Instant;

use crate::Response;

/// So that one mistaken answer cannot shut us out for good.
const LONGEST_WAIT: Duration = Duration::from_secs(3600);

/// For each address that has asked us to wait, until when, and its answer.
pub(crate) struct Waits {
    heeded: &'static [StatusCode],
    asked: Mutex<HashMap<String, (Instant, Response)>>,
}

impl Waits {
    pub fn after(heeded: &'static [StatusCode]) -> Self {
        Self { heeded, asked: Mutex::default() }
    }

    /// The answer in which `address` asked for a wait that has not ended.
    pub fn standing_answer(&self, address: &str) -> Option<Response> {
        self.asked().get(address).filter(|(until, _)| Instant::now() < *until).map(|(_, it)| it.clone())
    }

    pub fn note(&self, address: &str, answer: &Response) {
        if let Some(wait) = wait_in(&answer.headers).filter(|_| self.heeded.contains(&answer.status)) {
            let until = Instant::now() + wait.min(LONGEST_WAIT);
            self.asked().insert(address.to_owned(), (until, answer.clone()));
        }
    }

    fn asked(&self) -> MutexGuard<'_, HashMap<String, (Instant, Response)>> {
        self.asked.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// A date is read by the server's own clock, if the answer gives that.
fn wait_in(headers: &HeaderMap) -> Option<Duration> {
    let text = |name| headers.get(name)?.to_str().ok();
    let date = |name| httpdate::parse_http_date(text(name)?).ok();
    match text(RETRY_AFTER)?.parse() {
        Ok(seconds) => Some(Duration::from_secs(seconds)),
        Err(_) => date(RETRY_AFTER)?.duration_since(date(DATE).unwrap_or_else(SystemTime::now)).ok(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_wait_lasts_as_long_as_was_asked_and_at_most_an_hour() {
        let noon = "Thu, 10 Jan 2030 12:00:00 GMT";
        for (asked, seconds) in [
            ("600", 600),
            ("18446744073709551615", 3600),
            ("Thu, 10 Jan 2030 12:02:00 GMT", 120),
            ("Thu, 10 Jan 2030 11:00:00 GMT", 0),
            ("-1", 0),
            ("soon", 0),
        ] {
            let headers = [(RETRY_AFTER, asked.parse().unwrap()), (DATE, noon.parse().unwrap())];
            let (status, waits) =
                (StatusCode::TOO_MANY_REQUESTS, Waits::after(&[StatusCode::TOO_MANY_REQUESTS]));
            waits.note(
                "a",
                &Response { status, headers: HeaderMap::from_iter(headers), body: "".into(), peer: None },
            );
            assert!(waits.standing_answer("b").is_none());
            let mut waited = 0;
            while waits.standing_answer("a").is_some() {
                tokio::time::advance(Duration::from_secs(1)).await;
                waited += 1;
            }
            assert_eq!(waited, seconds, "{asked}");
        }
    }
}
