//! The routes that `ledger-client` documents, and the roles that may call each.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};

use axum::{
    Router,
    extract::{FromRef, Request, State},
    middleware::map_request_with_state,
    routing::{get, post, put},
};
use ledger_client::{REVOCATIONS_PATH, SEGMENTS_PATH};
use protocol::service::STATUS_PATH;
use transport::{Callers, Party};

use super::{
    blobs::{self, Blobs},
    configuring::{self, Settings},
    entries::{self, Entries},
    readiness::Readiness,
    revocations::{self, Orders},
    segments,
    status::{self, Monitor},
    stores::{self, Forwarding},
};
use crate::segments::records::Records;

/// Each handler is given only the parts that it names.
#[derive(Clone)]
pub(crate) struct Api {
    pub entries: Arc<Entries>,
    pub blobs: Arc<Blobs>,
    pub settings: Arc<Settings>,
    pub orders: Arc<Orders>,
    pub records: Arc<Records>,
    pub forwarding: Arc<Forwarding>,
    pub readiness: Arc<Readiness>,
    pub monitor: Arc<Monitor>,
}

macro_rules! give_to_handlers {
    ($($field:ident: $part:ty),*) => {$(
        impl FromRef<Api> for Arc<$part> {
            fn from_ref(api: &Api) -> Self {
                api.$field.clone()
            }
        }
    )*};
}
give_to_handlers!(entries: Entries, blobs: Blobs, settings: Settings, orders: Orders, records: Records);
give_to_handlers!(forwarding: Forwarding, readiness: Readiness, monitor: Monitor);

pub(crate) fn router(api: Api, callers: &Callers) -> Router {
    use Party::{Aggregator, Front, Issuer};
    let confirmed = |routes: Router<Api>| {
        routes.route_layer(map_request_with_state(api.settings.clone(), configuring::confirm_for_operator))
    };
    // What is written through these is checked again, by `permissions`.
    let for_followers = Router::new()
        .route("/v1/entries", post(entries::append))
        .route("/v1/blobs/{shelf}", put(blobs::put_blob))
        .route("/v1/config", get(configuring::read))
        .route("/v1/config/schema-versions", get(configuring::schemas))
        .route("/v1/config/changes", post(configuring::change));
    let for_groups = Router::new()
        .route("/v1/entries/{group}/{read}", post(entries::append_fenced))
        .route("/v1/builds/{hash}", get(blobs::get_build))
        .route(SEGMENTS_PATH, post(segments::take_record))
        // It deletes nothing.
        .route("/store/v1/{node}/{*rest}", get(stores::forward).put(stores::forward));
    let for_fronts = Router::new()
        .route("/v1/jobs/{count}", post(entries::append_job))
        .route("/v1/blobs/{shelf}/{hash}", get(blobs::get_blob).head(blobs::head_blob));
    let for_the_operator = Router::new()
        .route("/v1/config", put(configuring::swap))
        .route("/v1/time/{time}", post(entries::confirm_time));
    // These say only what the log does.
    let reading = Router::new()
        .route("/v1/follow/{size}/{time}", get(entries::follow))
        .route("/v1/unstored", get(blobs::unstored_releases))
        .route("/v1/endorsers", get(configuring::endorsers))
        .route("/v1/chips/{id}", get(entries::chip_standing));
    // The operator needs these, and the status, to bring back a ledger that can confirm nothing.
    let mending = Router::new()
        .route("/v1/refill", post(entries::refill))
        .route("/v1/config/held", get(configuring::held))
        .route(REVOCATIONS_PATH, post(revocations::take_order))
        .route("/v1/backlog", get(status::missing_releases));
    callers
        .guard(&[Front, Aggregator, Issuer], confirmed(for_followers))
        .merge(callers.guard(&[Aggregator], confirmed(for_groups)))
        .merge(callers.guard(&[Front], confirmed(for_fronts)))
        .merge(callers.guard(&[], confirmed(for_the_operator)))
        .merge(callers.guard(&[Front, Aggregator, Issuer], reading))
        .merge(callers.guard(&[Front], Router::new().route(STATUS_PATH, get(status::status))))
        .merge(callers.guard(&[], mending))
        .route_layer(map_request_with_state(api.monitor.requests.clone(), count))
        .with_state(api)
}

async fn count(requests: State<Arc<AtomicU64>>, request: Request) -> Request {
    requests.fetch_add(1, Relaxed);
    request
}
