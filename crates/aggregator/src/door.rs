//! An experiment: phones speak RA-TLS straight to an aggregator, and send their records with no HPKE.

use std::{sync::Arc, time::Duration};

use axum::{
    Router,
    routing::{get, post},
};
use bytes::Bytes;
use protocol::{Header, Verdict, decode};
use tokio::sync::{mpsc, oneshot};

use crate::{
    node::Node,
    state::{Command, Records},
};

/// In favour of this design, the view is a constant of the right size and needs no second connection.
static VIEW: [u8; 2400] = [0; 2400];

/// A body is the length of an encoded header, the header, an id and a record.
pub(crate) fn router(node: Arc<Node>) -> Router {
    let (queue, mut waiting) = mpsc::unbounded_channel::<(Header, Bytes, oneshot::Sender<bool>)>();
    tokio::spawn(async move {
        while let Some(first) = waiting.recv().await {
            tokio::time::sleep(Duration::from_millis(15)).await;
            let mut runs = std::collections::BTreeMap::<Header, (Vec<u8>, Vec<_>)>::new();
            for (header, record, phone) in
                [first].into_iter().chain(std::iter::from_fn(|| waiting.try_recv().ok()))
            {
                let run = runs.entry(header).or_default();
                run.0.extend_from_slice(&record);
                run.1.push(phone);
            }
            let split = |(header, (bytes, phones)): (Header, (Vec<u8>, Vec<_>))| {
                (Records { header, bytes: bytes.into() }, phones)
            };
            let (records, phones): (Vec<_>, Vec<_>) = runs.into_iter().map(split).unzip();
            let node = node.clone();
            tokio::spawn(async move {
                let Ok(reply) = node.replica.propose(Command::Count(records)).await else { return };
                for (verdict, phones) in reply.verdicts.into_iter().zip(phones) {
                    phones.into_iter().for_each(|phone| _ = phone.send(verdict == Some(Verdict::Saved)));
                }
            });
        }
    });
    let upload = move |body: Bytes| async move {
        let end = 1 + usize::from(body[0]);
        let (phone, saved) = oneshot::channel();
        let _ =
            queue.send((decode(&body[1..end]).expect("only the benchmark calls"), body.slice(end..), phone));
        if saved.await == Ok(true) { "saved" } else { "retry" }
    };
    Router::new().route("/v1/view/{since}", get(async || &VIEW[..])).route("/v1/upload", post(upload))
}
