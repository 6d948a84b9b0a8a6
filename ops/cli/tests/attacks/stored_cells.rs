//! A large job's cells on real disks, while the operator kills replicas and wipes or damages their disks.

use std::collections::BTreeMap;

use deployment::Shape;
use protocol::{Cell, CohortKey, Domain, Header};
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
    let folder = replica.process.data_folder().join("sealed/checkpoint");
    let files = std::fs::read_dir(folder).into_iter().flatten().flatten();
    files
        .filter(|file| file.metadata().is_ok_and(|it| it.len() > CHUNK_BYTES as u64))
        .map(|it| it.path())
        .collect()
}

/// A start ignores a chunk that was written after the manifest, so damage to that one would show nothing.
fn is_in_checkpoint(chunk: &std::path::Path) -> bool {
    let written = |path: &std::path::Path| std::fs::metadata(path).and_then(|file| file.modified()).ok();
    written(chunk).is_some_and(|at| Some(at) < written(&chunk.with_file_name("manifest")))
}

#[test]
fn p1_stored_cells_outlive_every_disk_in_turn_are_summed_exactly_and_are_then_deleted() {
    let job =
        edited(|job| (job.dimensions[0].domain, job.max_cohorts, job.k) = (Domain::Opaque, CELLS as u32, K));
    let shape = Shape { groups: 2, ..Shape::default() };
    let operator = Setup { shape, jobs: vec![job.clone()], ..Setup::default() }.prepare();
    let replicas = || operator.groups.iter().flat_map(|group| &group.replicas);
    replicas().for_each(|replica| replica.edit_host(|host| host.checkpoint_every_bytes = CHUNK_BYTES as u64));
    operator.open();
    let offer = operator.catalog().current_offer(hours(0, 1).start).unwrap().clone();

    let mut expected = BTreeMap::<CohortKey, Vec<i64>>::new();
    for (number, group) in (0..).zip(&operator.groups) {
        let key = offer.keys().iter().find(|key| u64::from(key.group.0) == number).unwrap();
        let header = Header { offer: offer.id(), key: key.public, slot: hours(0, 1).start };
        let mut seal = |upload: u64| {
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

        // A third at a time, with every batch sent twice. After each, another replica loses what it has stored.
        for (third, replica) in uploads.chunks(uploads.len() / 3).zip(&group.replicas) {
            third.chunks(200).flat_map(|batch| [batch; 2]).for_each(|batch| group.save(batch));
            let chunk = find("a chunk on disk", || {
                // Retries add to the log, and so bring the next checkpoint nearer.
                group.save(&third[..200]);
                chunk_files(replica).into_iter().find(|chunk| is_in_checkpoint(chunk))
            });
            replica.process.kill();
            if number == 0 {
                replica.set_disk(&files::Files::new());
            } else {
                let mut bytes = std::fs::read(&chunk).unwrap();
                bytes[CHUNK_BYTES / 2] ^= 1;
                std::fs::write(chunk, bytes).unwrap();
            }
            group.start();
            assert_eq!(replica.disks_refused(), number as usize);
        }
        group.kill();
        group.start();
        group.save(&uploads[..1]);
    }

    operator.end_first_hour();
    let release = operator.release(&job, job.slots).unwrap();
    let all = expected.len();
    expected.retain(|_, sums| sums[0] >= K as i64);
    assert!(expected.len() > 1000 && expected.len() < all / 2, "some keys pass k, and most do not");
    assert!(
        release.rows.into_iter().map(|row| (row.cohort, row.values)).eq(expected),
        "the totals are wrong"
    );
    until("the cells to be deleted", || replicas().all(|replica| chunk_files(replica).is_empty()));
}
