//! The schema that jobs are compiled against: the configuration's.

use std::time::Duration;

use axum::{Json, extract::State, response::IntoResponse};
use http::header::CONTENT_TYPE;
use query::Schema;
use tokio::time::timeout;
use transport::Problem;

use super::{Shared, compute};

const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(1);

pub(super) async fn described(State(shared): State<Shared>) -> Result<Json<Schema>, Problem> {
    shared.schema().await.map(Json)
}

pub(super) async fn text(State(shared): State<Shared>) -> impl IntoResponse {
    // So that a schema which was applied a moment ago is not missed.
    timeout(CATCH_UP_TIMEOUT, shared.tokens.catch_up()).await.ok();
    ([(CONTENT_TYPE, "application/toml")], shared.schema_text())
}

impl Shared {
    pub(super) async fn schema(&self) -> Result<Schema, Problem> {
        let (text, unusable) =
            (self.schema_text(), |why| format!("the deployment's schema is unusable: {why}"));
        compute(move || text.parse().map_err(|why| Problem::unavailable("bad_schema", unusable(why)))).await
    }

    pub(super) fn schema_text(&self) -> String {
        self.groups.configuration().document.schema.clone()
    }
}
