//! Keeping the fronts' public answers for as long as they say, with one fetch for all who ask meanwhile.

use std::{
    collections::HashMap,
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use futures_util::{
    FutureExt,
    future::{BoxFuture, Shared},
};
use http::{StatusCode, header::CACHE_CONTROL};
use serving::refusal;
use transport::Problem;

use crate::{Response, fronts::Fronts};

/// Past either bound the cache is emptied. What phones need is small, and is soon back.
const MAX_PATHS: usize = 4096;
const MAX_BYTES: usize = 512 << 20;
/// Anyone can ask for paths that nobody has asked for, and must not so take the links that uploads need.
const MAX_FETCHES: usize = 128;
const MAX_LIFETIME: Duration = Duration::from_secs(7 * 24 * 3600);

/// A fetch, and then its result. It runs to its end even if all who asked have left.
#[derive(Clone)]
pub(crate) struct Fetch<T>(Shared<BoxFuture<'static, (T, Instant)>>);

/// Answers by path.
pub(crate) struct Cache {
    fronts: Arc<Fronts>,
    fetches: Mutex<HashMap<String, Fetch<Response>>>,
}

impl<T: Clone + Send + Sync + 'static> Fetch<T> {
    /// `work` gives a value, and how long it stays fresh.
    pub fn start(work: impl Future<Output = (T, Duration)> + Send + 'static) -> Self {
        let shared = work.map(|(value, lifetime)| (value, Instant::now() + lifetime)).boxed().shared();
        tokio::spawn(shared.clone());
        Self(shared)
    }

    /// Whether it is still under way, or still fresh.
    pub fn is_current(&self) -> bool {
        self.0.peek().is_none_or(|(_, stale_at)| Instant::now() < *stale_at)
    }

    pub async fn result(self) -> T {
        self.0.await.0
    }

    fn finished(&self) -> Option<&T> {
        self.0.peek().map(|(value, _)| value)
    }
}

impl Cache {
    pub fn new(fronts: Arc<Fronts>) -> Self {
        Self { fronts, fetches: Mutex::default() }
    }

    pub async fn get(&self, path: String) -> Response {
        match self.fetch(path) {
            Some(fetch) => fetch.result().await,
            None => refusal(Problem::unavailable("overloaded", "too much is being fetched; try again")),
        }
    }

    fn fetch(&self, path: String) -> Option<Fetch<Response>> {
        let mut fetches = self.fetches.lock().expect("no holder panics");
        if let Some(fetch) = fetches.get(&path).filter(|fetch| fetch.is_current()) {
            return Some(fetch.clone());
        }
        fetches.retain(|_, fetch| fetch.is_current());
        let sizes = || fetches.values().filter_map(Fetch::finished).map(|answer| answer.body().len());
        if fetches.len() - sizes().count() >= MAX_FETCHES {
            return None;
        }
        if fetches.len() >= MAX_PATHS || sizes().sum::<usize>() > MAX_BYTES {
            fetches.retain(|_, fetch| fetch.finished().is_none());
        }
        let (fronts, asked) = (self.fronts.clone(), path.clone());
        let fetch = Fetch::start(async move {
            let answer = fronts.get(&asked).await;
            let lifetime = lifetime(&answer);
            (answer, lifetime)
        });
        fetches.insert(path, fetch.clone());
        Some(fetch)
    }
}

/// How long `answer` may be served to others. A refusal is only for those who were already waiting.
pub(crate) fn lifetime(answer: &Response) -> Duration {
    let text = answer.headers().get(CACHE_CONTROL).and_then(|value| value.to_str().ok()).unwrap_or_default();
    let mut directives = text.split(',').map(str::trim);
    if answer.status() != StatusCode::OK
        || directives.clone().any(|it| it.starts_with("no-") || it == "private")
    {
        return Duration::ZERO;
    }
    let seconds = directives.find_map(|directive| directive.strip_prefix("max-age=")?.parse().ok());
    Duration::from_secs(seconds.unwrap_or(0)).min(MAX_LIFETIME)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_answer_lives_as_long_as_it_says_and_a_refusal_not_at_all() {
        let seconds = |status: u16, says: &str| {
            let answer = http::Response::builder().status(status).header(CACHE_CONTROL, says);
            lifetime(&answer.body(Default::default()).unwrap()).as_secs()
        };
        assert_eq!(seconds(200, "immutable, max-age=60"), 60);
        assert_eq!(seconds(200, &format!("max-age={}", u64::MAX)), MAX_LIFETIME.as_secs());
        for (status, says) in
            [(503, "max-age=60"), (200, "max-age=60, no-store"), (200, "no-cache"), (200, "")]
        {
            assert_eq!(seconds(status, says), 0);
        }
    }
}
