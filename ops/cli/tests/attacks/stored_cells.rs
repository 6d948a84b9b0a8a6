//! A large job's cells on real disks, while the operator kills replicas and wipes or damages their disks.

use std::collections::BTreeMap;

use deployment::Shape;
use protocol::{Cell, Closing, CohortKey, Domain, Hash, Header};
use transport::Bytes;

use crate::toolkit::{jobs::*, *};

const CELLS: u64 = 64;
const K: u64 = 20;
/// Both groups' cells together are more than an aggregator sorts in memory.
const UPLOADS_PER_GROUP: u64 = 7_200;
const CHUNK_BYTES: usize = 4 << 20;

/// A few keys are named by most uploads, and most keys by few. They differ in every word.
fn keys_of(upload: u64) -> impl Iterator<Item = CohortKey> {
    (1..=CELLS - upload % 3).map(move |cell| {
        let number = upload % (cell * cell);
        CohortKey([(number % 2) << 63, cell, number / 2, u64::MAX - cell])
    })
}

fn chunk_files(replica: &Replica) -> Vec<std::path::PathBuf> {
    let folder = replica.process.data_folder().join("store/files");
    let files = std::fs::read_dir(folder).into_iter().flatten().flatten();
    files
        .filter(|file| file.metadata().is_ok_and(|it| it.len() > CHUNK_BYTES as u64))
        .map(|it| it.path())
        .filter(|path| path.extension().is_some_and(|it| it == "v1"))
        .collect()
}

/// A chunk that the root with one of the `marks` names. Those of a count that lost the race are soon deleted.
fn counted_chunk(replica: &Replica, marks: &[Hash]) -> Option<(std::path::PathBuf, Vec<u8>)> {
    let roots = Vec::from_iter(replica.disk().into_iter().filter(|(path, bytes)| {
        files::label(path) == Some(files::Label::Root) && marks.contains(&Hash::of(bytes))
    }));
    let is_named = |hash: Hash| roots.iter().any(|(_, root)| root.array_windows().any(|it| *it == hash.0));
    let mut chunks =
        chunk_files(replica).into_iter().filter_map(|path| Some((path.clone(), std::fs::read(path).ok()?)));
    chunks.find(|(_, bytes)| is_named(Hash::of(bytes)))
}

#[test]
fn p1_stored_cells_outlive_every_disk_in_turn_are_summed_exactly_and_are_then_deleted() {
    let job = edited(|job| {
        (job.dimensions[0].domain, job.max_cohorts, job.k) = (Domain::Opaque, CELLS as u32, K);
        (job.slots, job.releases[0].length) = (hours(0, 4), 4);
    });
    let shape = Shape { groups: 2, ..Shape::default() };
    let operator = Setup { shape, jobs: vec![job.clone()], ..Setup::default() }.start();
    let replicas = || operator.groups.iter().flat_map(|group| &group.replicas);
    let offer = operator.catalog().current_offer(hours(0, 1).start).unwrap().clone();

    let mut expected = BTreeMap::<CohortKey, Vec<i64>>::new();
    for (number, group) in (0..).zip(&operator.groups) {
        let key = offer.keys().iter().find(|key| u64::from(key.group.0) == number).unwrap();
        // A third in each hour.
        let mut seal = |upload: u64| {
            let slot = hours(0, 1).start.plus((upload % UPLOADS_PER_GROUP * 3 / UPLOADS_PER_GROUP) as u32);
            let header = Header { offer: offer.id(), key: key.public, slot };
            let count = 1 + upload % 3;
            for key in keys_of(upload) {
                let sums = expected.entry(key).or_insert(vec![0, 0]);
                (sums[0], sums[1]) = (sums[0] + 1, sums[1] + count as i64);
            }
            let cell = |cohort| Cell { cohort, counts: vec![count as u32] };
            let record = offer.layout().pack(|_| keys_of(upload).map(cell).collect());
            Bytes::from(
                protocol::seal(&operator.trust.digest(), &header, &key.ml_kem, &record, &rand::random())
                    .unwrap()
                    .0,
            )
        };
        let uploads: Vec<_> =
            (number * UPLOADS_PER_GROUP..).take(UPLOADS_PER_GROUP as usize).map(&mut seal).collect();
        uploads.chunks(200).flat_map(|batch| [batch; 2]).for_each(|batch| group.save(batch));
    }

    // After each hour's count, another node of each triple loses what it has stored.
    for hour in 0..3 {
        operator.advance_to(hour + 2);
        let slot = hours(hour, hour + 1).start;
        until("the count", || {
            offer.keys().iter().all(|key| operator.catalog().closing(&key.public, slot).is_some())
        });
        let catalog = operator.catalog();
        let marks = Vec::from_iter(offer.keys().iter().map(|key| match catalog.closing(&key.public, slot) {
            Some(Closing::Frozen { mark, .. }) => mark,
            other => panic!("hour {hour} was closed as {other:?}"),
        }));
        for (number, group) in operator.groups.iter().enumerate() {
            let replica = &group.replicas[hour as usize];
            let (chunk, genuine) = find("a chunk on disk", || counted_chunk(replica, &marks));
            replica.process.kill();
            if number == 0 {
                replica.set_disk(&files::Files::new());
            } else {
                let mut bytes = genuine.clone();
                bytes[CHUNK_BYTES / 2] ^= 1;
                std::fs::write(&chunk, bytes).unwrap();
            }
            group.start();
            until("the chunk's repair", || std::fs::read(&chunk).is_ok_and(|bytes| bytes == genuine));
        }
    }
    operator.groups.iter().for_each(Group::kill);
    operator.groups.iter().for_each(Group::launch);

    operator.advance_to(5);
    let release = operator.release(&job, job.slots).unwrap();
    let all = expected.len();
    expected.retain(|_, sums| sums[0] >= K as i64);
    assert!(expected.len() > 1000 && expected.len() < all / 2, "some keys pass k, and most do not");
    assert!(
        release.rows.into_iter().map(|row| (row.cohort, row.values)).eq(expected),
        "the totals are wrong"
    );
    // Until its day ends, a count might begin from the last checkpoint.
    operator.advance_to(26);
    until("the cells to be deleted", || replicas().all(|replica| chunk_files(replica).is_empty()));
}
