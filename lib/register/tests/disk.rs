//! A keeper's file under power cuts, damage and other versions.

use std::{fs, os::unix::fs::FileExt, path::Path, time::Duration};

use power_cut::Survivors;
use register::{
    Ballot, Change, Condition, Disk, Draft, End, Horizon, Keys, List, Name, OpenError, Owner, Page,
    PublicKey, Seat, Server, Setup, Stored, VACANT, Vote,
};
use tlog::Hash;

const RUN: Name = Name::Issuer { run: 1, part: 0 };

/// Every kind of change, with entries that span sectors.
fn history() -> Vec<Change> {
    let (keys, mut list) = (Keys::of_owner(Owner::Issuer, &[1; 32]), List::default());
    let old = Name::Issuer { run: 0, part: 0 };
    let mut changes = vec![Change::CaughtUp, Change::Promise(old, keys.sign_ballot(old, Ballot::FENCE))];
    for from in 0..4 {
        let page = Page {
            from,
            previous: list.hash_at(from).unwrap(),
            entries: vec![vec![from as u8 + 1; 1200].into()],
        };
        list.extend(page.entries.clone());
        let end = End { length: from + 1, hash: list.hash_at(from + 1).unwrap(), slot: 0 };
        changes.push(Change::Vote(RUN, keys.sign_vote(RUN, Vote { ballot: Ballot::default(), end }), page));
    }
    changes.insert(4, Change::Finish(keys.sign_horizon(Horizon::Runs(1))));
    changes
}

/// As a keeper does when it starts.
fn open(folder: &Path) -> Result<(Disk, Stored, Condition), OpenError> {
    let (stored, condition) = Disk::read(folder)?;
    Ok((Disk::create(folder, &stored)?, stored, condition))
}

fn after(changes: &[Change]) -> Stored {
    let mut stored = Stored::default();
    assert!(changes.iter().all(|change| stored.apply(change.clone())));
    stored
}

/// The file's bytes, and where its last frame begins.
fn written(folder: &Path) -> (Vec<u8>, usize) {
    let (mut disk, ..) = open(folder).unwrap();
    let starts = history().into_iter().map(|change| (disk.length(), disk.append(&[change]).unwrap()).0);
    let last = starts.collect::<Vec<_>>().pop().unwrap();
    (fs::read(folder.join("registers")).unwrap(), last as usize)
}

#[test]
fn a_power_cut_at_any_sync_loses_no_confirmed_change_and_is_never_called_damage() {
    let (root, history) = (tempfile::tempdir().unwrap(), history());
    let folder = root.path().join("keeper");
    let platter = power_cut::Disk::holding(&folder).unwrap();
    platter.take_crash_points();
    let work = || {
        let (mut disk, mut points) = (open(&folder).unwrap().0, Vec::new());
        for (done, change) in history.chunks(1).enumerate() {
            match done {
                3 => disk = Draft::write(&folder, &after(&history[..done])).unwrap().install(change).unwrap(),
                5 => {
                    disk = open(&folder).unwrap().0;
                    disk.append(change).unwrap();
                }
                _ => disk.append(change).unwrap(),
            }
            points.extend(platter.take_crash_points().into_iter().map(|image| (done, image)));
            assert_eq!(platter.unsynced().unwrap(), [] as [&Path; 0]);
        }
        points
    };
    let (points, mut torn) = (platter.run(work).unwrap(), 0);
    for (confirmed, image) in points {
        platter.restore(&image).unwrap();
        let (_, stored, condition) = platter.run(|| open(&folder)).unwrap().unwrap();
        assert!(
            [confirmed, confirmed + 1].iter().any(|count| stored == after(&history[..*count])),
            "{confirmed}"
        );
        assert_ne!(condition, Condition::Damaged);
        torn += usize::from(condition == Condition::Torn);
        platter.lose_unsynced(Survivors::Nothing).unwrap();
        assert_eq!(open(&folder).unwrap().1, stored, "what was read once is not lost again");
    }
    assert!(torn > 0);
}

#[test]
fn a_flipped_bit_before_the_last_frame_is_damage_and_makes_the_keeper_empty() {
    let folder = tempfile::tempdir().unwrap();
    let (whole, last) = written(folder.path());
    for at in 0..whole.len() {
        let mut bytes = whole.clone();
        bytes[at] ^= 2;
        let (stored, condition) = Disk::parse(&bytes).unwrap();
        assert_eq!(condition, if at < last { Condition::Damaged } else { Condition::Torn }, "byte {at}");
        assert_eq!(stored.snapshot().contains(&Change::CaughtUp), at >= last);
    }
}

#[test]
fn a_damaged_file_is_set_aside_and_what_came_before_the_damage_is_kept() {
    let folder = tempfile::tempdir().unwrap();
    let (mut bytes, last) = written(folder.path());
    bytes[last - 1] ^= 1;
    fs::write(folder.path().join("registers"), &bytes).unwrap();
    for expected in [Condition::Damaged, Condition::Whole] {
        let (_, stored, condition) = open(folder.path()).unwrap();
        assert_eq!((stored, condition), (after(&history()[1..5]), expected));
    }
    assert_eq!(fs::read(folder.path().join("registers.damaged")).unwrap(), bytes);
}

#[test]
fn a_file_that_cannot_be_read_is_damage_too() {
    let folder = tempfile::tempdir().unwrap();
    written(folder.path());
    let unreadable = || {
        power_cut::fail_reads_of_this_thread(&folder.path().join("registers"), 100).unwrap();
        open(folder.path()).unwrap().2
    };
    assert_eq!(std::thread::scope(|scope| scope.spawn(unreadable).join().unwrap()), Condition::Damaged);
}

#[test]
fn a_newer_format_is_refused_and_left_as_it_is() {
    let folder = tempfile::tempdir().unwrap();
    let (mut bytes, _) = written(folder.path());
    bytes[16] = 2;
    let sum = Hash::of(&bytes[..28]);
    bytes[28..44].copy_from_slice(&sum.0[..16]);
    fs::write(folder.path().join("registers"), &bytes).unwrap();
    assert!(matches!(open(folder.path()), Err(OpenError::Newer(2))));
    assert_eq!(fs::read(folder.path().join("registers")).unwrap(), bytes);
    assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 1);
}

/// Its signatures are compared too, so this also pins what is signed.
#[test]
fn a_file_of_format_1_opens_whole() {
    let read = Disk::parse(include_bytes!("format-1.registers")).unwrap();
    assert_eq!(read, (after(&history()), Condition::Whole));
}

#[test]
fn a_draft_that_finds_the_disk_full_is_removed() {
    let folder = tempfile::tempdir().unwrap();
    std::os::unix::fs::symlink("/dev/full", folder.path().join("registers.new")).unwrap();
    assert!(Draft::write_within(folder.path(), &after(&history()), u64::MAX).is_err());
    assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 0);
}

#[test]
fn a_draft_that_would_take_the_last_of_the_room_is_not_begun() {
    let folder = tempfile::tempdir().unwrap();
    let length = Disk::create(folder.path(), &after(&history())).unwrap().length();
    let refusal =
        Draft::write_within(folder.path(), &after(&history()), length).err().expect("it fills the disk");
    assert_eq!(refusal.kind(), std::io::ErrorKind::StorageFull);
    assert!(Draft::write_within(folder.path(), &after(&history()), length + (1 << 20)).is_ok());
}

#[test]
fn a_long_list_is_read_whole_or_its_vote_is_forgotten() {
    let (folder, keys) = (tempfile::tempdir().unwrap(), Keys::of_owner(Owner::Issuer, &[1; 32]));
    let page =
        Page { entries: (0..700_u32).map(|n| n.to_le_bytes().to_vec().into()).collect(), ..Page::default() };
    let end = End { length: 700, hash: List::from_iter(page.entries.clone()).hash_at(700).unwrap(), slot: 0 };
    let vote = keys.sign_vote(RUN, Vote { ballot: Ballot::default(), end });
    let whole = after(&[Change::Vote(RUN, vote, page), Change::CaughtUp]);
    Disk::create(folder.path(), &whole).unwrap();
    for _ in 0..2 {
        let stored = open(folder.path()).unwrap().1;
        assert_eq!(stored.snapshot(), whole.snapshot());
        assert_eq!(List::from_iter(stored.entries(RUN).unwrap().unwrap()).hash_at(700), Some(end.hash));
    }
    let bytes = fs::read(folder.path().join("registers")).unwrap();
    let archived = Disk::read(folder.path()).unwrap().0;
    let has_room =
        |spare: usize| Draft::write_within(folder.path(), &archived, (bytes.len() + spare) as u64).is_ok();
    assert_eq!([(64 << 10) - 1, 72 << 10].map(has_room), [false, true]);
    for length in 0..bytes.len() - 100 {
        assert_eq!(Disk::parse(&bytes[..length]).unwrap().0.snapshot(), [], "{length} bytes");
    }
}

/// Its peers are away, so it has only its memory to mend the file from.
#[tokio::test(start_paused = true)]
async fn a_running_keeper_mends_rot_anywhere_in_its_file_and_leaves_a_whole_one_alone() {
    let root = tempfile::tempdir().unwrap();
    let (folder, path) = (root.path(), root.path().join("registers"));
    written(folder);
    let seats = [1, 2, 3, 4].map(|byte| Seat { key: PublicKey::of(&[byte; 32]), address: VACANT.into() });
    let owners = [(Owner::Issuer, PublicKey::of(&[1; 32]))].into();
    let setup = Setup { folder: folder.into(), seed: [2; 32].into(), seats: seats.into(), owners };
    tokio::spawn(Server::open(setup).unwrap().1);
    let (a_pass, whole) = (|| tokio::time::sleep(Duration::from_secs(630)), fs::read(&path).unwrap());
    a_pass().await;
    assert!(fs::read(&path).unwrap() == whole, "a whole file was written anew");

    for at in [3, whole.len() / 2, whole.len() - 1] {
        let flipped = fs::read(&path).unwrap()[at] ^ 1;
        fs::File::options().write(true).open(&path).unwrap().write_all_at(&[flipped], at as u64).unwrap();
        assert!(!Disk::is_whole(folder));
        a_pass().await;
        assert!(Disk::is_whole(folder), "rot at byte {at} was not mended");
        assert!(Disk::parse(&fs::read(&path).unwrap()).unwrap().0 == Disk::parse(&whole).unwrap().0);
    }
}
