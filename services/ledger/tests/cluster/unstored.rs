//! Which releases the ledger says that it lacks. Nodes erase secrets by that.

use std::{collections::BTreeSet, fs};

use bytes::Bytes;
use ledger_client::Visibility::Private;
use privacy::{Budget, Fraction};
use protocol::{Entry, Hash, Job, ReleaseEntry, ReleaseKind, Slot, Slots};

use crate::rig::{Cluster, START, eventually};

#[tokio::test]
async fn a_release_is_unstored_until_it_is_stored_and_again_once_every_copy_has_rotted() {
    let cluster = Cluster::new().started();
    let (ledger, first) = (cluster.ledger(), Slot::at(START).day().slots().start);
    let job = Job {
        name: "daily".into(),
        question: String::new(),
        notes: String::new(),
        dimensions: Vec::new(),
        counters: Vec::new(),
        max_cohorts: 1,
        k: 100,
        slots: Slots::starting(first, 48),
        budget: Some(Budget { epsilon: 1.0, delta: 1e-9 }),
        releases: vec![ReleaseKind::new(24, Fraction::ONE)],
    };
    let job = Entry::Job(job.calibrated().unwrap());
    let [old, new] = [b"old", b"new"].map(|bytes| Hash::of(bytes));
    let release = |day: u32, numbers| {
        let slots = Slots::starting(first.plus(24 * day), 24);
        Entry::Release(ReleaseEntry {
            job: job.id(),
            slots,
            share: Fraction::ONE,
            numbers,
            is_too_large: false,
        })
    };
    let says = async |expected: &[Hash]| {
        let unstored = cluster.replica(0).unstored_releases().await.ok()?;
        (BTreeSet::from_iter(&unstored) == BTreeSet::from_iter(expected)).then_some(())
    };

    cluster.append(&[job.clone(), release(0, old)]).await;
    eventually("the first release", async || says(&[old]).await).await;
    eventually("its storing", async || ledger.put_blob(Private, Bytes::from("old")).await.ok()).await;
    let file = |n| {
        let files = fs::read_dir(cluster.config(n).folder.join("private/blobs")).ok()?;
        files
            .flatten()
            .map(|it| it.path())
            .find(|it| it.file_stem().is_some_and(|it| *it == *old.to_string()))
    };
    let files = eventually("every copy", async || (0..3).map(file).collect::<Option<Vec<_>>>()).await;
    cluster.append(&[release(1, new)]).await;
    eventually("the second release", async || says(&[new]).await).await;

    files.iter().for_each(|file| fs::write(file, "rot").unwrap());
    for n in 0..3 {
        let is_missing = async || cluster.replica(n).blob(Private, &old).await.ok()?.is_none().then_some(());
        eventually("the damage", is_missing).await;
    }
    eventually("both", async || says(&[old, new]).await).await;
}
