//! Rearranging sealed files, and watching them change.

use std::{collections::BTreeSet, path::Path};

use protocol::Job;

use super::toolkit::*;
use crate::toolkit::{files::Files, jobs::*, *};

/// The outline, the ledger's entries, the day's ids, and each of two small jobs' tables.
const PARTS: usize = 5;
/// Uploads that say nothing, and are enough for the tables to be made.
const FIRST_BLOCK: usize = counting::Block::RECORDS;

/// Changes a disk, given an older copy of it.
type Tampering = fn(&mut Files, &Files);

#[test]
fn a16_repeated_omitted_or_swapped_files_and_records_are_detected_and_rebuilt() {
    let tamperings: [(&str, Tampering); 7] = [
        ("omit a part", |disk, _| {
            drop(disk.remove(&disk.keys().find(|path| is_part(path)).unwrap().clone()))
        }),
        ("repeat a part", |disk, _| edit_parts(disk, |parts| parts[1] = parts[0].clone())),
        ("swap parts between jobs", |disk, _| edit_parts(disk, |parts| parts.rotate_left(1))),
        ("swap parts between times", |disk, old| {
            let old = old.iter().filter(|(path, _)| is_part(path)).map(|(_, bytes)| bytes.clone());
            edit_parts(disk, |parts| *parts = old.collect());
        }),
        ("omit a record", |disk, _| edit_records(disk, |records| drop(records.remove(0)))),
        ("repeat a record", |disk, _| edit_records(disk, |records| records.insert(1, records[0].clone()))),
        ("swap two records", |disk, _| edit_records(disk, |records| records.swap(0, 1))),
    ];
    let operator = three_jobs_checkpointed_always();
    let (group, victim) = (operator.group(), &operator.group().replicas[1]);
    let (mut sites, mut old) = (0, Files::new());
    for (done, (name, tamper)) in tamperings.into_iter().enumerate() {
        for upload in operator.uploads(sites..sites + 3) {
            group.save(&[upload]);
            sites += 1;
            group.holds(FIRST_BLOCK + sites as usize);
        }
        let genuine = persist("a copy that holds one whole checkpoint", || {
            let parts = checkpoint_parts(&victim.process.data_folder(), PARTS);
            let disk = victim.disk();
            let same = disk.keys().filter(|path| is_part(path)).eq(parts.keys());
            same.then_some(disk).ok_or("another was begun")
        });
        let mut disk = genuine.clone();
        tamper(&mut disk, &old);
        assert!(disk != genuine, "{name} changes the disk");
        group.kill();
        victim.set_disk(&disk);
        group.start();
        assert_eq!(victim.disks_refused(), done + 1, "{name} is detected");
        group.holds(FIRST_BLOCK + sites as usize);
        old = genuine;
    }
    // What he rebuilt is what counts now.
    group.replicas[0].process.kill();
    operator.end_first_hour();
    assert_eq!(uploads(&operator.census().unwrap()), once_each(0..sites));
}

#[test]
fn a17_a_checkpoint_after_one_upload_has_the_same_files_whatever_it_held() {
    let operator = three_jobs_checkpointed_always();
    let (group, sealed) =
        (operator.group(), operator.uploads_to(0, [vec![0], vec![], vec![0], vec![1, 2, 3, 1 << 61]]));
    let parts = |group: &Group| checkpoint_parts(&group.replicas[0].process.data_folder(), PARTS);
    group.save(&sealed[..1]);
    group.holds(FIRST_BLOCK + 1);
    group.kill();

    // Nothing at all; a cohort that was there already; and four that were not.
    // Each clone's start adds an entry to the log, which is part of a checkpoint. So all of them start first.
    let clones = [(); 3].map(|()| group.duplicate());
    clones.iter().for_each(Group::start);
    clones.iter().for_each(|clone| clone.follow(&operator.log()));
    let change = |(clone, target): (&Group, &transport::Bytes)| {
        // A retry changes nothing, and is followed by a checkpoint that holds the whole log.
        let earlier = parts(clone);
        clone.save(&sealed[..1]);
        let before = find("a checkpoint", || Some(parts(clone)).filter(|parts| *parts != earlier));
        clone.save(std::slice::from_ref(target));
        let total = |parts: &std::collections::BTreeMap<_, usize>| parts.values().sum::<usize>();
        let after =
            find("the next checkpoint", || Some(parts(clone)).filter(|after| total(after) > total(&before)));
        let kept: BTreeSet<_> =
            after.iter().filter(|(path, _)| before.contains_key(*path)).map(|(_, size)| *size).collect();
        let mut sizes: Vec<_> = after.into_values().collect();
        sizes.sort();
        (sizes, kept)
    };
    let changes: Vec<_> = clones.iter().zip(&sealed[1..]).map(change).collect();
    assert!(changes.iter().all(|change| *change == changes[0]), "{changes:?}");
}

fn three_jobs_checkpointed_always() -> Operator {
    let jobs = vec![census(), dense(), Job { name: "another".into(), ..dense() }];
    let operator = Setup { jobs, ..setup() }.prepare();
    operator.group().checkpoint_always();
    operator.open();
    operator.group().save(&operator.uploads_to(0, vec![vec![]; FIRST_BLOCK]));
    operator
}

/// Changes the contents of the checkpoint's parts, and leaves their names.
fn edit_parts(disk: &mut Files, edit: impl FnOnce(&mut Vec<Vec<u8>>)) {
    let mut parts: Vec<_> = of_kind(disk, is_part).map(std::mem::take).collect();
    edit(&mut parts);
    of_kind(disk, is_part).zip(parts).for_each(|(file, bytes)| *file = bytes);
}

/// Changes the records of every log segment that has a few.
fn edit_records(disk: &mut Files, edit: impl Fn(&mut Vec<Vec<u8>>)) {
    for segment in of_kind(disk, is_segment) {
        let records = records(segment).into_iter().filter_map(|(place, _)| segment.get(place));
        let mut records: Vec<_> = records.map(<[u8]>::to_vec).collect();
        if records.len() >= 3 {
            edit(&mut records);
            *segment = records.concat();
        }
    }
}

fn of_kind(disk: &mut Files, is_wanted: fn(&Path) -> bool) -> impl Iterator<Item = &mut Vec<u8>> {
    disk.iter_mut().filter(move |(path, _)| is_wanted(path)).map(|(_, bytes)| bytes)
}
