//! Taking nodes' records of their segments.

use std::{sync::Arc, time::Duration};

use axum::{body::Body, extract::State};
use protocol::decode;
use segment::Record;
use transport::{Problem, read_body};

use super::readiness::Readiness;
use crate::segments::records::Records;

const MAX_RECORD_BYTES: usize = 1024;
const BODY_TIMEOUT: Duration = Duration::from_secs(5);

pub(super) async fn take_record(
    readiness: State<Arc<Readiness>>,
    records: State<Arc<Records>>,
    body: Body,
) -> Result<(), Problem> {
    match decode(&read_body(body, MAX_RECORD_BYTES, BODY_TIMEOUT).await?) {
        Ok(Record::Floor(_)) | Err(_) => {
            Err(Problem::bad_request("malformed", "the body must be a segment's open, seal or mark"))
        }
        Ok(record) => {
            readiness.require_in_touch()?;
            records.log(record).await
        }
    }
}
