//! The state that a change to a job or a rollout was decided on.

use axum::extract::FromRequestParts;
use http::request::Parts;
use protocol::Hash;
use query::verdict::Verdict;
use results::RolloutState;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};
use transport::Problem;

/// What a request's query says that its caller saw. If that no longer holds, the answer is 409 `changed`. Whatever it leaves
/// out may be anything.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Seen {
    /// The newest job of the name, or a rollout's last stage.
    #[serde(rename = "seen")]
    pub job: Option<Hash>,
    /// A rollout's. `scheduled` and `running` count as one.
    pub state: Option<RolloutState>,
    /// A rollout's.
    pub verdict: Option<Verdict>,
}

impl Seen {
    /// That of a request with this `query`. Other parameters have always been ignored.
    pub fn parse(query: &str) -> Result<Self, Problem> {
        let pairs = query.split('&').map(|it| it.split_once('=').unwrap_or((it, "")));
        let members = Map::from_iter(pairs.map(|(name, value)| (name.into(), value.into())));
        serde_json::from_value(members.into()).map_err(|why| {
            let detail =
                format!("`seen` is a job's whole id, and `state` and `verdict` are a rollout's: {why}");
            Problem::bad_request("bad_query", detail)
        })
    }

    /// `path`, with this as its query.
    pub fn added_to(self, path: &str) -> String {
        let Ok(Value::Object(members)) = serde_json::to_value(self) else { unreachable!("it is a struct") };
        let pairs =
            Vec::from_iter(members.iter().filter_map(|(name, it)| Some(format!("{name}={}", it.as_str()?))));
        if pairs.is_empty() { path.into() } else { format!("{path}?{}", pairs.join("&")) }
    }
}

impl<S: Sync> FromRequestParts<S> for Seen {
    type Rejection = Problem;

    async fn from_request_parts(request: &mut Parts, _: &S) -> Result<Self, Problem> {
        Self::parse(request.uri.query().unwrap_or_default())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_query_is_read_back_and_no_damage_to_it_passes_for_another_state() {
        let seen = Seen {
            job: Some(Hash([7; 32])),
            state: Some(RolloutState::RolledBack),
            verdict: Some(Verdict::Worse),
        };
        let query = seen.added_to("").split_off(1);
        assert_eq!((Seen::parse(&query).unwrap(), Seen::default().added_to("/path")), (seen, "/path".into()));
        for (at, other) in (0..query.len()).flat_map(|at| ["", "=", "&", "%", "é"].map(|other| (at, other)))
        {
            let Ok(read) = Seen::parse(&[&query[..at], other, &query[at + 1..]].concat()) else { continue };
            let whole = Seen {
                job: read.job.or(seen.job),
                state: read.state.or(seen.state),
                verdict: read.verdict.or(seen.verdict),
            };
            assert_eq!(whole, seen);
        }
        assert_eq!(Seen::parse("seen=").unwrap_err().code, "bad_query");
    }
}
