//! The schema that jobs are compiled against: the configuration's.

use std::{sync::Arc, time::Duration};

use axum::{Json, extract::State, response::IntoResponse};
use http::header::CONTENT_TYPE;
use ledger_client::LedgerError;
use protocol::{Hash, Job};
use query::Schema;
use results::{EarlierSchema, Schemas};
use tokio::time::timeout;
use transport::{Problem, StatusCode};

use super::{Shared, compute, ledger_down};

const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(1);

/// The schemas that came `before` the one with this text.
#[derive(Clone, Default)]
pub(super) struct Earlier {
    before: String,
    texts: Arc<[EarlierSchema]>,
    schemas: Arc<[Schema]>,
    replaced: Arc<[(Schema, Hash)]>,
}

pub(super) async fn described(State(shared): State<Shared>) -> Result<Json<Schema>, Problem> {
    shared.schema().await.map(Json)
}

pub(super) async fn text(State(shared): State<Shared>) -> impl IntoResponse {
    // So that a schema which was applied a moment ago is not missed.
    timeout(CATCH_UP_TIMEOUT, shared.tokens.catch_up()).await.ok();
    ([(CONTENT_TYPE, "application/toml")], shared.schema_text())
}

pub(super) async fn earlier(State(shared): State<Shared>) -> Result<Json<Vec<EarlierSchema>>, Problem> {
    timeout(CATCH_UP_TIMEOUT, shared.tokens.catch_up()).await.ok();
    Ok(Json(shared.earlier().await?.texts.to_vec()))
}

impl Shared {
    pub(super) async fn schema(&self) -> Result<Schema, Problem> {
        let (text, unusable) =
            (self.schema_text(), |why| format!("the deployment's schema is unusable: {why}"));
        compute(move || text.parse().map_err(|why| Problem::unavailable("bad_schema", unusable(why)))).await
    }

    /// Those that the deployment had before the present one, oldest first.
    pub(super) async fn earlier_schemas(&self) -> Result<Arc<[Schema]>, Problem> {
        Ok(self.earlier().await?.schemas)
    }

    /// Those that bear on the releases of `job`.
    pub(super) async fn schemas_for(&self, job: &Job) -> Result<Schemas, Problem> {
        let mut schemas = Schemas::from(self.schema().await?);
        if schemas.has_history_for(job) {
            schemas.earlier = self.earlier().await?.replaced;
        }
        Ok(schemas)
    }

    async fn earlier(&self) -> Result<Earlier, Problem> {
        let (before, known) =
            (self.schema_text(), self.earlier_schemas.lock().expect("no holder panics").clone());
        if let Some(known) = known.filter(|it| it.before == before) {
            return Ok(known);
        }
        let all = match self.ledger.schemas().await {
            // The ledger is still to be upgraded.
            Err(LedgerError::Refused(why)) if why.status == StatusCode::NOT_FOUND => {
                return Ok(Earlier::default());
            }
            all => all.map_err(ledger_down)?,
        };
        let steps = all.windows(2).take(all.iter().rposition(|it| it.1 == before).unwrap_or(0));
        let texts: Arc<[_]> =
            steps.map(|it| EarlierSchema { text: it[0].1.clone(), replaced_by: it[1].0 }).collect();
        let parse = move || {
            let replaced = EarlierSchema::parse(&texts);
            Ok(Earlier { before, texts, schemas: replaced.iter().map(|it| it.0.clone()).collect(), replaced })
        };
        let earlier = compute(parse).await?;
        *self.earlier_schemas.lock().expect("no holder panics") = Some(earlier.clone());
        Ok(earlier)
    }

    pub(super) fn schema_text(&self) -> String {
        self.groups.configuration().document.schema.clone()
    }
}
