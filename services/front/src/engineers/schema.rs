//! The schema that jobs are compiled against: the configuration's.

use std::{sync::Arc, time::Duration};

use axum::{Json, extract::State, response::IntoResponse};
use http::header::CONTENT_TYPE;
use ledger_client::LedgerError;
use query::Schema;
use tokio::time::timeout;
use transport::{Problem, StatusCode};

use super::{Shared, compute, ledger_down};

const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(1);

/// The schemas that came `before` the one with this text.
#[derive(Clone)]
pub(super) struct Earlier {
    before: String,
    schemas: Arc<[Schema]>,
}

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

    /// Those that the deployment had before the present one, oldest first.
    pub(super) async fn earlier_schemas(&self) -> Result<Arc<[Schema]>, Problem> {
        let (present, known) =
            (self.schema_text(), self.earlier_schemas.lock().expect("no holder panics").clone());
        if let Some(known) = known.filter(|it| it.before == present) {
            return Ok(known.schemas);
        }
        let mut texts = match self.ledger.schemas().await {
            // The ledger is still to be upgraded.
            Err(LedgerError::Refused(why)) if why.status == StatusCode::NOT_FOUND => {
                return Ok(Arc::default());
            }
            texts => texts.map_err(ledger_down)?,
        };
        texts.truncate(texts.iter().rposition(|it| *it == present).unwrap_or(0));
        let parse = move || {
            let mut schemas: Vec<_> = texts.iter().rev().map_while(|it| it.parse().ok()).collect();
            schemas.reverse();
            Ok(Arc::<[Schema]>::from(schemas))
        };
        let schemas = compute(parse).await?;
        *self.earlier_schemas.lock().expect("no holder panics") =
            Some(Earlier { before: present, schemas: schemas.clone() });
        Ok(schemas)
    }

    pub(super) fn schema_text(&self) -> String {
        self.groups.configuration().document.schema.clone()
    }
}
