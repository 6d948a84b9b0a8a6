//! A store on a real disk, through power cuts, damage, a full disk and HTTP.

use std::{
    fs,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
        mpsc,
    },
    time::Duration,
};

use bytes::Bytes;
use futures_util::{FutureExt, future::join_all};
use platform::DataFolder;
use power_cut::{Disk, Survivors, Syncs};
use protocol::{Hash, Slot};
use segment::{Ballot, BatchName, Listing, MAX_BATCH_BYTES, NodeId, ProcessId, Purpose, SegmentId};
use store::{Error, FileName, MAX_LABEL_BYTES, Remote, RemoteError, Store, record::BLOCK};
use tempfile::tempdir;
use tokio::runtime::Builder;
use transport::{Client, Method, Party, RoleToken};

const BALLOT: Ballot = Ballot { number: 0, process: ProcessId(7) };
const PATIENCE: Duration = Duration::from_secs(60);

fn segment(number: u8) -> SegmentId {
    SegmentId { first_slot: Slot(9), nonce: [number; 16] }
}

fn name(number: u8, index: u64) -> BatchName {
    BatchName { segment: segment(number), ballot: BALLOT, index }
}

/// Of several sizes: within a block, typical, empty, exactly a block, and too large for zeros to be written ahead.
fn bytes(name: BatchName) -> Bytes {
    let length = [700, 12_000, 0, BLOCK - 128, 300_000][name.index as usize % 5];
    (0..length).map(|it| (it % 251) as u8 ^ name.index as u8 ^ name.segment.nonce[0]).collect()
}

fn open(folder: &Path, reserve: u64) -> anyhow::Result<Store> {
    Store::open(DataFolder::claim(folder, "test")?, reserve)
}

/// One process's life. All its threads have ended on return.
fn run<T>(folder: &Path, work: impl AsyncFnOnce(Store) -> T) -> T {
    Builder::new_current_thread().build().unwrap().block_on(work(open(folder, 0).unwrap()))
}

async fn put(store: &Store, name: BatchName) -> Result<(), Error> {
    store.put_batch(name, bytes(name), Purpose::Write).await
}

/// The indexes that it lists, each of which must read back whole.
async fn held(store: &Store, number: u8) -> Vec<u64> {
    let listing = store.list_batches(segment(number)).await.unwrap();
    let indexes = Vec::from_iter(listing.runs().flat_map(|(_, run)| run));
    for name in indexes.iter().map(|index| name(number, *index)) {
        assert!(store.get_batch(name).await == Ok(Some(bytes(name))), "{name:?} is listed, and not whole");
    }
    indexes
}

fn files(folder: &Path, kind: &str) -> Vec<PathBuf> {
    let mut files = Vec::from_iter(fs::read_dir(folder.join(kind)).unwrap().map(|it| it.unwrap().path()));
    files.sort();
    files
}

fn flip(file: &Path, offset: usize) {
    let (file, mut byte) = (fs::File::options().read(true).write(true).open(file).unwrap(), [0]);
    file.read_exact_at(&mut byte, offset as u64).unwrap();
    file.write_all_at(&[byte[0] ^ 1], offset as u64).unwrap();
}

#[test]
fn equal_files_under_two_labels_are_kept_and_deleted_apart() {
    let folder = tempdir().unwrap();
    let file = |length| FileName { label: vec![7; length].into(), hash: Hash::of(b"same") };
    run(folder.path(), async |store| {
        for length in [1, MAX_LABEL_BYTES] {
            store.put_file(file(length), "same".into()).await.unwrap();
        }
        let refusal = store.put_file(file(MAX_LABEL_BYTES + 1), "same".into()).await;
        assert_eq!(refusal, Err(Error::TooLarge { limit: MAX_LABEL_BYTES }));
        store.delete_file(file(1)).await.unwrap();
    });
    run(folder.path(), async |store| {
        assert_eq!((store.list_files(), store.list_blobs()), (vec![file(MAX_LABEL_BYTES)], vec![]));
        assert_eq!(store.get_file(file(MAX_LABEL_BYTES)).await, Ok(Some("same".into())));
    });
}

#[test]
fn what_is_put_stays_until_it_is_deleted() {
    let folder = tempdir().unwrap();
    run(folder.path(), async |store| {
        for name in [name(1, 4), name(1, 0), name(2, 1), name(1, 2), name(1, 3), name(1, 0)] {
            put(&store, name).await.unwrap();
        }
        assert_eq!(store.put_blob("one".into()).await, Ok(Hash::of(b"one")));
        store.put_blob("two".into()).await.unwrap();
    });
    run(folder.path(), async |store| {
        put(&store, name(1, 5)).await.unwrap();
        assert_eq!(held(&store, 1).await, [0, 2, 3, 4, 5]);
        assert_eq!(store.get_batch(name(1, 1)).await, Ok(None));
        assert_eq!(store.list_segments(), [segment(1), segment(2)]);
        store.delete_segment(segment(1)).await.unwrap();
        store.delete_segment(segment(3)).await.unwrap();
        store.delete_blob(Hash::of(b"two")).await.unwrap();
        assert_eq!(store.get_batch(name(1, 0)).await, Ok(None));
        assert_eq!(store.get_blob(Hash::of(b"two")).await, Ok(None));
    });
    run(folder.path(), async |store| {
        assert_eq!((store.list_segments(), held(&store, 2).await), (vec![segment(2)], vec![1]));
        assert_eq!(store.list_blobs(), [Hash::of(b"one")]);
        assert_eq!(store.get_blob(Hash::of(b"one")).await, Ok(Some("one".into())));
    });
    assert_eq!(files(folder.path(), "batches").len(), 1);
}

#[test]
fn a_name_keeps_its_first_bytes() {
    let folder = tempdir().unwrap();
    for _ in 0..2 {
        run(folder.path(), async |store| {
            let other = || store.put_batch(name(1, 0), "other".into(), Purpose::Copy);
            assert_eq!(
                tokio::join!(biased; put(&store, name(1, 0)), other()),
                (Ok(()), Err(Error::Conflict))
            );
            assert_eq!(other().await, Err(Error::Conflict));
            assert_eq!(held(&store, 1).await, [0]);
        });
    }
}

#[test]
fn a_power_cut_before_any_sync_loses_nothing_that_was_acknowledged() {
    let folder = tempdir().unwrap();
    let path = folder.path().join("store");
    let disk = Disk::holding(&path).unwrap();
    // Each image comes with how many rounds had been acknowledged.
    let mut images = Vec::new();
    disk.take_crash_points();
    for rounds in [0..4, 4..6] {
        let life = async |store: Store| {
            for round in rounds {
                let names = [name(1, round), name(2, 2 * round), name(2, 2 * round + 1)];
                join_all(names.map(|name| put(&store, name))).await.into_iter().for_each(Result::unwrap);
                store.put_blob(vec![round as u8; 2000].into()).await.unwrap();
                images.extend(disk.take_crash_points().into_iter().map(|image| (round, image)));
                assert_eq!(disk.unsynced().unwrap(), [] as [PathBuf; 0]);
            }
        };
        disk.run(|| run(&path, life)).unwrap();
    }
    assert!(images.len() > 30, "{}", images.len());
    for (rounds, image) in images {
        disk.restore(&image).unwrap();
        let life = async |store: Store| {
            assert!(held(&store, 1).await.starts_with(&Vec::from_iter(0..rounds)));
            assert!(held(&store, 2).await.starts_with(&Vec::from_iter(0..2 * rounds)));
            let blobs = store.list_blobs();
            assert!((0..rounds).all(|round| blobs.contains(&Hash::of(&[round as u8; 2000]))));
            for hash in blobs {
                assert!(store.get_blob(hash).await.unwrap().is_some());
            }
            put(&store, name(1, rounds)).await.unwrap();
            assert_eq!(held(&store, 1).await, Vec::from_iter(0..=rounds));
        };
        disk.run(|| run(&path, life)).unwrap();
    }
}

#[test]
fn what_an_earlier_process_never_synced_is_durable_once_it_is_listed() {
    let folder = tempdir().unwrap();
    let path = folder.path().join("store");
    run(&path, async |_| ());
    // The disk sees none of this process's syncs, as if it had been killed before them.
    let disk = Disk::holding(&path).unwrap();
    run(&path, async |store| put(&store, name(1, 0)).await.unwrap());
    for _ in 0..2 {
        assert_eq!(disk.run(|| run(&path, async |store| held(&store, 1).await)).unwrap(), [0]);
        disk.lose_unsynced(Survivors::Nothing).unwrap();
    }
}

#[test]
fn a_failed_sync_is_never_acknowledged_and_the_store_goes_on_afterwards() {
    let folder = tempdir().unwrap();
    let disk = Disk::holding(folder.path()).unwrap();
    let life = async |store: Store| {
        put(&store, name(1, 0)).await.unwrap();
        for syncs in [Syncs::Fail, Syncs::FailForFolders, Syncs::Fail] {
            disk.set_syncs(syncs);
            assert!(matches!(put(&store, name(1, 1)).await, Err(Error::Failed(_))));
            assert!(matches!(store.put_blob("blob".into()).await, Err(Error::Failed(_))));
            assert_eq!((held(&store, 1).await, store.list_blobs()), (vec![0], vec![]));
        }
        assert_eq!(files(folder.path(), "batches").len(), 1);
        disk.set_syncs(Syncs::Work);
        put(&store, name(1, 1)).await.unwrap();
        store.put_blob("blob".into()).await.unwrap();
    };
    disk.run(|| run(folder.path(), life)).unwrap();
    disk.lose_unsynced(Survivors::Nothing).unwrap();
    let found = run(folder.path(), async |store| (held(&store, 1).await, store.list_blobs().len()));
    assert_eq!(found, (vec![0, 1], 1));
}

#[test]
fn a_hung_disk_acknowledges_nothing_and_what_waits_for_it_is_bounded() {
    let folder = tempdir().unwrap();
    let disk = Disk::holding(folder.path()).unwrap();
    let life = async |store: Store| {
        put(&store, name(1, 0)).await.unwrap();
        disk.set_syncs(Syncs::Hang);
        let (asked, mut waiting) = (disk.syncs_asked(), Box::pin(put(&store, name(1, 1))));
        while (&mut waiting).now_or_never().is_none() && disk.syncs_asked() == asked {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        let large = Bytes::from(vec![0; MAX_BATCH_BYTES]);
        let try_put = |index| store.put_batch(name(1, index), large.clone(), Purpose::Write).now_or_never();
        assert_eq!([2, 3, 4, 5].map(try_put), [None, None, None, Some(Err(Error::Busy))]);
        assert_eq!(held(&store, 1).await, [0]);
        assert_eq!(waiting.now_or_never(), None);
    };
    // The thread that hangs is never waited for.
    let runtime = std::mem::ManuallyDrop::new(Builder::new_current_thread().enable_time().build().unwrap());
    disk.run(|| runtime.block_on(life(open(folder.path(), 0).unwrap()))).unwrap();
}

#[test]
fn a_disk_whose_syncs_hang_is_still_read_however_many_files_wait() {
    let folder = tempdir().unwrap();
    let disk = Disk::holding(folder.path()).unwrap();
    let life = async |store: Store| {
        put(&store, name(1, 0)).await.unwrap();
        disk.set_syncs(Syncs::Hang);
        for number in 0..100 {
            let file = FileName { label: vec![number].into(), hash: Hash::of(b"") };
            assert_eq!(store.put_file(file, Bytes::new()).now_or_never(), None);
        }
        assert_eq!(tokio::time::timeout(PATIENCE, held(&store, 1)).await, Ok(vec![0]));
    };
    let runtime = std::mem::ManuallyDrop::new(Builder::new_current_thread().enable_time().build().unwrap());
    disk.run(|| runtime.block_on(life(open(folder.path(), 0).unwrap()))).unwrap();
}

#[test]
fn puts_that_wait_share_a_sync_and_outlast_their_callers() {
    let folder = tempdir().unwrap();
    let disk = Disk::holding(folder.path()).unwrap();
    let life = async |store: Store| {
        put(&store, name(1, 0)).await.unwrap();
        let asked = disk.syncs_asked();
        // The only thread for blocking work is held until every put is waiting.
        let ((gate, held_up), (has_begun, begun)) = (mpsc::channel::<()>(), mpsc::channel());
        tokio::task::spawn_blocking(move || has_begun.send(()).map(|()| held_up.recv()));
        // Until then, it may still be looking for more after the first put.
        begun.recv().unwrap();
        assert!((1..50).all(|index| put(&store, name(1, index)).now_or_never().is_none()));
        drop(gate);
        assert_eq!((held(&store, 1).await.len(), disk.syncs_asked()), (50, asked + 1));
    };
    let runtime = Builder::new_current_thread().max_blocking_threads(1).build().unwrap();
    disk.run(|| runtime.block_on(life(open(folder.path(), 0).unwrap()))).unwrap();
}

#[test]
fn damage_costs_only_the_batch_that_it_strikes_and_a_put_mends_it() {
    // Batch 1 takes the second block to the fourth: its check, its name, its hash and its bytes.
    for (offset, restarts) in [0, 20, 60, 128, 2 * BLOCK].into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let folder = tempdir().unwrap();
        let mend = async |store: &Store| {
            assert_eq!(held(store, 1).await, [0, 2, 3]);
            put(store, name(1, 1)).await.unwrap();
        };
        run(folder.path(), async |store| {
            for index in 0..4 {
                put(&store, name(1, index)).await.unwrap();
            }
            flip(&files(folder.path(), "batches")[0], BLOCK + offset);
            if !restarts {
                assert!(store.get_batch(name(1, 1)).await == Err(Error::Damaged));
                mend(&store).await;
            }
        });
        run(folder.path(), async |store| {
            if restarts {
                mend(&store).await;
            }
            assert_eq!(held(&store, 1).await, [0, 1, 2, 3]);
        });
    }
}

#[test]
fn a_list_is_firsthand_only_from_the_process_that_the_opener_reached_and_until_it_loses_a_batch() {
    let folder = tempdir().unwrap();
    let are_firsthand = async |store: &Store| {
        let lists = join_all([1, 2, 3].map(|number| store.list_batches(segment(number)))).await;
        Vec::from_iter(lists.into_iter().map(|it| it.unwrap().is_firsthand))
    };
    run(folder.path(), async |store| {
        for (number, purpose) in [(1, Purpose::Open), (2, Purpose::Open), (3, Purpose::Write)] {
            store.put_batch(name(number, 0), bytes(name(number, 0)), purpose).await.unwrap();
        }
        assert_eq!(are_firsthand(&store).await, [true, true, false]);
        flip(&files(folder.path(), "batches")[0], 200);
        assert_eq!(store.get_batch(name(1, 0)).await, Err(Error::Damaged));
        assert_eq!(are_firsthand(&store).await, [false, true, false]);
    });
    assert_eq!(run(folder.path(), async |store| are_firsthand(&store).await), [false; 3]);
}

#[test]
fn an_unreadable_block_costs_only_its_batch_and_is_never_taken_for_an_absent_one() {
    let folder = tempdir().unwrap();
    run(folder.path(), async |store| {
        for index in 0..3 {
            put(&store, name(1, index)).await.unwrap();
        }
    });
    power_cut::fail_reads_of_this_thread(&files(folder.path(), "batches")[0], 2 * BLOCK as u64).unwrap();
    run(folder.path(), async |store| {
        let (unread, listing) = (store.get_batch(name(1, 1)).await, store.list_batches(segment(1)).await);
        assert!(matches!(unread, Err(Error::Failed(_))), "{unread:?}");
        assert!(matches!(listing, Err(Error::Failed(_))), "{listing:?}");
        let readable = store.list_readable_batches(segment(1)).await.unwrap();
        assert_eq!(Vec::from_iter(readable.runs().flat_map(|(_, run)| run)), [0, 2]);
        for index in [1, 3] {
            put(&store, name(1, index)).await.unwrap();
        }
        for name in (0..4).map(|index| name(1, index)) {
            assert!(store.get_batch(name).await == Ok(Some(bytes(name))), "{name:?} is not whole");
        }
        store.delete_segment(segment(1)).await.unwrap();
        assert_eq!(store.get_batch(name(1, 1)).await, Ok(None));
    });
}

#[test]
fn batches_that_could_not_be_read_at_the_start_are_found_once_the_disk_works_again() {
    let folder = tempdir().unwrap();
    run(folder.path(), async |store| {
        for index in 0..5 {
            put(&store, name(1, index)).await.unwrap();
        }
    });
    let is_failing = Arc::new(AtomicBool::new(true));
    let (file, fails) = (files(folder.path(), "batches").remove(0), is_failing.clone());
    power_cut::fail_reads_of_this_thread_while(&file, move |_| fails.load(SeqCst)).unwrap();
    run(folder.path(), async |store| {
        put(&store, name(1, 5)).await.unwrap();
        let unread = store.get_batch(name(1, 4)).await;
        is_failing.store(false, SeqCst);
        assert_eq!(held(&store, 1).await, [0, 1, 2, 3, 4, 5]);
        assert_eq!(store.get_batch(name(1, 6)).await, Ok(None));
        assert!(matches!(unread, Err(Error::Failed(_))), "{unread:?}");
    });
}

#[test]
fn a_damaged_blob_is_never_served_and_a_put_mends_it() {
    let folder = tempdir().unwrap();
    run(folder.path(), async |store| {
        let hash = store.put_blob("blob".into()).await.unwrap();
        for is_noticed in [true, false] {
            flip(&files(folder.path(), "blobs")[0], 2);
            if is_noticed {
                assert_eq!(store.get_blob(hash).await, Err(Error::Damaged));
                assert_eq!((store.get_blob(hash).await, store.list_blobs()), (Ok(None), vec![]));
            }
            store.put_blob("blob".into()).await.unwrap();
            assert_eq!(store.get_blob(hash).await, Ok(Some("blob".into())));
        }
    });
}

#[test]
fn a_full_disk_is_refused_clearly_and_loses_nothing() {
    let (folder, is_full) = (tempdir().unwrap(), Arc::new(AtomicBool::new(false)));
    let asked = is_full.clone();
    power_cut::fill_disk_of_this_thread(folder.path(), move || asked.load(SeqCst)).unwrap();
    run(folder.path(), async |store| {
        put(&store, name(1, 0)).await.unwrap();
        put(&store, name(2, 0)).await.unwrap();
        is_full.store(true, SeqCst);
        for name in [name(1, 1), name(1, 1), name(3, 0)] {
            assert_eq!(put(&store, name).await, Err(Error::Full));
        }
        assert_eq!(store.put_blob("blob".into()).await, Err(Error::Full));
        assert_eq!((files(folder.path(), "batches").len(), files(folder.path(), "blobs").len()), (2, 0));
    });
    run(folder.path(), async |store| {
        assert_eq!((held(&store, 1).await, put(&store, name(1, 0)).await), (vec![0], Ok(())));
        assert_eq!(put(&store, name(1, 1)).await, Err(Error::Full));
        store.delete_segment(segment(2)).await.unwrap();
        is_full.store(false, SeqCst);
        put(&store, name(1, 1)).await.unwrap();
        assert_eq!((held(&store, 1).await, store.list_segments()), (vec![0, 1], vec![segment(1)]));
    });
}

#[tokio::test]
async fn the_reserve_is_kept_for_what_lets_slots_be_counted() {
    let folder = tempdir().unwrap();
    let store = open(folder.path(), u64::MAX).unwrap();
    assert_eq!(put(&store, name(1, 0)).await, Err(Error::Full));
    store.put_batch(name(1, 1), bytes(name(1, 1)), Purpose::Copy).await.unwrap();
    assert_eq!(put(&store, name(1, 1)).await, Err(Error::Full));
    store.put_blob("a checkpoint".into()).await.unwrap();
    assert_eq!(held(&store, 1).await, [1]);
}

#[test]
fn version_1_keeps_its_bytes_and_a_newer_file_is_refused_untouched() {
    let folder = tempdir().unwrap();
    run(folder.path(), async |store| {
        put(&store, name(1, 0)).await.unwrap();
        store.put_blob("blob".into()).await.unwrap();
    });
    let [batches, blob] = ["batches", "blobs"].map(|kind| files(folder.path(), kind).remove(0));
    assert!(batches.ends_with(format!("09{}-0.v1", "01".repeat(16))));
    assert!(blob.ends_with(format!("{}.v1", Hash::of(b"blob"))));
    assert_eq!(
        Hash::of(&fs::read(&batches).unwrap()[..BLOCK]).to_string(),
        "0510a80ee0a978138157563da02e38a4966553707c7d9ee0ccfc8246b1f0dba5"
    );
    for file in [batches, blob] {
        let newer = file.with_extension("v2");
        fs::write(&newer, "whatever comes next").unwrap();
        let refusal = format!("{:#}", open(folder.path(), 0).err().unwrap());
        assert!(refusal.contains("version 2") && refusal.contains("newer release"), "{refusal}");
        fs::remove_file(newer).unwrap();
    }
}

#[tokio::test]
async fn over_http_only_the_named_store_answers_and_only_to_its_roles() {
    let (folder, operator) = (tempdir().unwrap(), RoleToken::generate());
    let listener = transport::listen("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let (store, callers) = (open(folder.path(), u64::MAX).unwrap(), operator.callers_of(Party::Aggregator));
    let (identity, routes) =
        (callers.identity(), store::routes(store, NodeId(1), &callers, &[Party::Aggregator]));
    tokio::spawn(transport::serve_as(listener, identity.clone(), routes));
    let client = |role| Client::holding(operator.for_role(role).shown_to(Party::Aggregator));
    let remote = |client, node| Remote::new(client, NodeId(node), &address, PATIENCE);
    let code = |error| match error {
        RemoteError::Refused(problem) => problem.code,
        other => panic!("{other}"),
    };

    let (ours, batch) = (remote(client(Party::Aggregator), 1), name(1, 4));
    assert_eq!(code(ours.put_batch(batch, bytes(batch), Purpose::Write).await.unwrap_err()), "disk_full");
    ours.put_batch(batch, bytes(batch), Purpose::Copy).await.unwrap();
    let hash = ours.put_blob("blob".into()).await.unwrap();

    let strangers = [(client(Party::Front), 1, "wrong_role"), (identity.client(), 1, "no_token")];
    for (client, node, why) in strangers.into_iter().chain([(client(Party::Aggregator), 2, "other")]) {
        let theirs = remote(client, node);
        assert_eq!(code(theirs.get_batch(batch).await.unwrap_err()), why);
        assert_eq!(code(theirs.list_batches(segment(1)).await.unwrap_err()), why);
        assert_eq!(code(theirs.delete_blob(hash).await.unwrap_err()), why);
    }
    let wrong = [("batches/zz".into(), "bad_name"), (format!("blobs/{}", Hash::default()), "wrong_hash")];
    for (path, why) in wrong {
        let (path, client) = (format!("/store/v1/1/{path}"), client(Party::Aggregator));
        let answer = client.call(Method::PUT, &address, &path, "other".into(), PATIENCE).await;
        assert_eq!(answer.unwrap().ok().unwrap_err().code, why);
    }

    assert!(ours.get_batch(batch).await.unwrap() == Some(bytes(batch)));
    assert_eq!(ours.list_batches(segment(1)).await.unwrap(), Listing::from_iter([(BALLOT, 4)]));
    assert_eq!(
        (ours.list_segments().await.unwrap(), ours.list_blobs().await.unwrap()),
        (vec![segment(1)], vec![hash])
    );
    assert_eq!(ours.get_blob(hash).await.unwrap(), Some("blob".into()));
    let file = FileName { label: "label".into(), hash };
    assert_eq!(ours.get_file(file.clone()).await.unwrap(), None);
    assert_eq!(code(ours.put_file(file.clone(), "other".into()).await.unwrap_err()), "wrong_hash");
    ours.put_file(file.clone(), "blob".into()).await.unwrap();
    assert_eq!(ours.get_file(file.clone()).await.unwrap(), Some("blob".into()));
    assert_eq!(ours.list_files().await.unwrap(), [file]);
    ours.delete_segment(segment(1)).await.unwrap();
    ours.delete_blob(hash).await.unwrap();
    assert_eq!((ours.get_batch(batch).await.unwrap(), ours.get_blob(hash).await.unwrap()), (None, None));
}
