//! A relay's bundle: many uploads for one group, in one request. It stays together on its way to the group, so each
//! upload costs a front only a look at its header.

use std::time::{Duration, Instant};

use protocol::{
    Catalog, Upload, encode,
    service::{MAX_BUNDLE_BYTES, MAX_BUNDLE_UPLOADS, Outcome, decode_batch},
};
use serving::RequestBody;
use transport::{Problem, read_body};

use crate::phones::{Phones, Response, group_of, overloaded};

/// A relay sends a bundle all at once. A stranger must not be able to keep many long, unfinished ones in our memory.
const BODY_TIMEOUT: Duration = Duration::from_secs(3);

pub async fn answer(phones: &Phones, body: RequestBody) -> Result<Response, Problem> {
    let body = read_body(body, MAX_BUNDLE_BYTES, BODY_TIMEOUT).await?;
    let arrived = Instant::now();
    // A list begins with its length, and a megabyte could otherwise decode to a million empty uploads.
    let is_short =
        postcard::take_from_bytes::<usize>(&body).is_ok_and(|(count, _)| count <= MAX_BUNDLE_UPLOADS);
    let malformed =
        || Problem::bad_request("malformed", format!("send a list of at most {MAX_BUNDLE_UPLOADS} uploads"));
    let uploads = is_short.then(|| decode_batch(&body).ok()).flatten().ok_or_else(malformed)?;
    drop(body);
    let are_probes: Vec<_> = uploads.iter().map(|upload| probe::is_probe(upload)).collect();

    // The first upload that we know says which group the bundle is for. Those that go to it are marked `Retry`.
    let (mut outcomes, mut group, mut batch) = (vec![Outcome::Unknown; uploads.len()], None, Vec::new());
    let sort = |catalog: &Catalog| {
        for (upload, outcome) in uploads.into_iter().zip(&mut outcomes) {
            match Upload::parse(&upload).map(|parsed| group_of(&parsed.header, catalog)) {
                Ok(Some(its)) if its == *group.get_or_insert(its) => {
                    *outcome = Outcome::Retry;
                    batch.push(upload);
                }
                Ok(_) => {}
                Err(_) => *outcome = Outcome::Invalid,
            }
        }
    };
    phones.mirror.read(sort);
    if let Some(route) = group.and_then(|group| phones.route_for_uploads(group)) {
        let Some(answered) = route.batcher.deliver_bundle(batch).await else {
            are_probes
                .iter()
                .filter(|is_probe| !**is_probe)
                .for_each(|_| phones.vitals.count_refusal("overloaded"));
            return Err(overloaded());
        };
        let sent = outcomes.iter_mut().filter(|outcome| **outcome == Outcome::Retry);
        sent.zip(answered).for_each(|(outcome, answered)| *outcome = answered);
    } else {
        // As for a single upload. `Retry` would blame a group that may have been removed long ago.
        outcomes.iter_mut().filter(|it| **it == Outcome::Retry).for_each(|it| *it = Outcome::Unknown);
    }
    let of_phones = outcomes.iter().zip(are_probes).filter_map(|(it, is_probe)| (!is_probe).then_some(*it));
    phones.vitals.count_outcomes(arrived, &Vec::from_iter(of_phones));
    Ok(Response::new(encode(&outcomes).into()))
}
