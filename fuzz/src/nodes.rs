//! A node's enclave. It counts a section only after the receipts have left, so no section may make it panic.

use std::collections::BTreeSet;

use aggregator::{
    Request,
    api::{LOG, PartialId, ROOT_VERSION, SealingKeyId, Uses},
    fuzzing::Node,
};
use bytes::Bytes;
use protocol::{GroupId, Slot, UploadId, decode, encode};

use crate::{
    operator::{OPERATOR, TODAY, upload},
    uploads,
};

fn node() -> Node {
    uploads::enclave(OPERATOR.catalog.clone())
}

fn record_bytes() -> usize {
    OPERATOR.catalog.offer(&OPERATOR.header().offer).unwrap().layout().bytes()
}

fn checkpoint(closes: bool) -> Request {
    let header = OPERATOR.header();
    let close = Vec::from_iter(closes.then_some((header.key, header.slot)));
    Request::Checkpoint {
        state: LOG,
        secret: SealingKeyId::of_checkpoints(&header.key, TODAY.start.day()),
        close,
    }
}

/// Any requests at all, in any order.
pub fn requests(input: &[u8]) -> bool {
    let Ok(requests) = decode::<Vec<Request>>(input) else { return false };
    let node = node();
    requests.into_iter().filter_map(|request| node.answer(request, Vec::new())).count() > 0
}

pub fn request_seeds() -> Vec<Vec<u8>> {
    let (node, header, job) = (node(), OPERATOR.header(), OPERATOR.job(0));
    let uploads = vec![upload(1, &OPERATOR.catalog, &header, &vec![0x55; record_bytes()]).0.into()];
    let section = node.forge(header, &vec![0x55; size_of::<UploadId>() + record_bytes()]);
    let root = [&[ROOT_VERSION], &node.answer(checkpoint(false), Vec::new()).unwrap().0[..]].concat();
    let partial = PartialId { key: header.key, job: job.id(), slots: job.schedule()[0].slots };
    let erase = Request::EraseSecrets([SealingKeyId::of_batches(&header.key, TODAY.start.day())].into());
    let seeds = [
        vec![Request::OpenSections { keys: [header.key].into(), first_slot: Slot(0), uploads }],
        vec![Request::CountSections(LOG, vec![(header, section)]), checkpoint(true)],
        vec![Request::Load(1, Some(root.into())), Request::Load(2, None), Request::GivePartial(2, partial)],
        vec![Request::GenerateShardKey { shard: GroupId(1), slots: TODAY, readers: [].into() }, erase],
    ];
    seeds.iter().map(encode).collect()
}

/// Sections with any contents, between checkpoints and restores of them. The first use of each id counts, until the slot closes.
pub fn counts(input: &[u8]) -> bool {
    static NODE: std::sync::LazyLock<Node> = std::sync::LazyLock::new(node);
    let Ok(steps) = decode::<Vec<(u8, Bytes)>>(input) else { return false };
    let (header, mut ids, mut is_closed) = (OPERATOR.header(), BTreeSet::new(), false);
    let mut backup = (None, Vec::new(), ids.clone(), is_closed);
    NODE.answer(Request::Load(LOG, None), Vec::new()).unwrap();
    for (step, bytes) in steps.iter().take(16) {
        match step % 4 {
            0 => {
                let section = Request::CountSections(LOG, vec![(header, NODE.forge(header, bytes))]);
                let uses = NODE.answer(section, Vec::new()).map(|(uses, _)| decode::<Uses>(&uses).unwrap());
                let expected = (!is_closed).then(|| {
                    let uploads = bytes.chunks_exact(size_of::<UploadId>() + record_bytes());
                    let first = uploads.clone().filter(|it| ids.insert(&it[..size_of::<UploadId>()])).count();
                    Uses { first: first as u64, repeats: (uploads.len() - first) as u64 }
                });
                assert_eq!(uses, expected);
            }
            1 => {
                NODE.answer(Request::Load(LOG, backup.0.clone()), backup.1.clone()).unwrap();
                (ids, is_closed) = (backup.2.clone(), backup.3);
            }
            kind => {
                is_closed |= kind == 3;
                let (manifest, parts) = NODE.answer(checkpoint(kind == 3), Vec::new()).unwrap();
                backup =
                    (Some([&[ROOT_VERSION], &manifest[..]].concat().into()), parts, ids.clone(), is_closed);
            }
        }
    }
    !ids.is_empty()
}

pub fn count_seeds() -> Vec<Vec<u8>> {
    let section = |byte| (0u8, vec![byte; size_of::<UploadId>() + record_bytes()]);
    let step = |kind| (kind, Vec::<u8>::new());
    vec![encode(&vec![section(1), step(2), section(2), step(1), section(2), section(1), step(3), section(3)])]
}
