//! Rearranging sealed files, and watching them change.

use std::{collections::BTreeSet, path::Path};

use aggregator::api::PartName;
use protocol::{Header, Job, service::Outcome};
use segment::{Batch, BatchName, Section};
use store::record;

use crate::{
    clones::save_apart,
    toolkit::{
        files::{Files, Label},
        jobs::*,
        *,
    },
};

/// Uploads that say nothing, and are enough for the tables to be made.
const FIRST_BLOCK: usize = counting::Block::RECORDS;

/// Changes a disk, given an older copy of it.
type Tampering = fn(&mut Files, &Files);

/// A damaged upload shows whether the enclave tried to open it, since only then can it be called invalid.
#[test]
fn a_recorded_upload_is_not_opened_by_old_disks_under_the_old_ledger_or_the_present_one() {
    let operator = Operator::start();
    let (group, recorded) = (operator.group(), operator.uploads([1]).remove(0));
    let mut damaged = recorded.to_vec();
    *damaged.last_mut().unwrap() ^= 1;
    let batch = [recorded, damaged.into()];
    assert!(matches!(group.deliver_known(&batch)[..], [Outcome::Receipt(_), Outcome::Invalid]));
    let old_disks = group.back_up();
    // The old ledger holds the nonces of two earlier starts, one of them from these very disks.
    group.start();
    let old_ledger = operator.log();
    group.kill();
    operator.advance_to(48);

    operator.roll_back(&old_disks);
    group.gateway.show(Some(old_ledger.clone()));
    group.start();
    until("the old ledger to be read", || group.gateway.times_shown() > 1);
    for (replica, upload) in group.replicas.iter().flat_map(|it| batch.iter().map(move |upload| (it, upload)))
    {
        assert!(replica.leaves_unopened(std::slice::from_ref(upload)));
    }
    // It is the enclave that refuses, and not only its host.
    let host = Launch::like(&operator, &group.replicas[0]).start();
    host.follow(&old_ledger);
    host.ask_for_keys(&operator, &group.replicas[1]);
    assert_refused(host.open(&batch), "fresh time");

    group.gateway.show(None);
    group.start();
    assert_eq!(group.deliver(&batch), [Outcome::Unknown; 2]);
}

#[test]
fn a16_repeated_omitted_or_swapped_files_and_records_are_detected_and_rebuilt() {
    let tamperings: [(&str, Tampering); 7] = [
        ("omit a part", |disk, _| {
            drop(disk.remove(&disk.keys().find(|path| is_part(path)).unwrap().clone()))
        }),
        ("repeat a part", |disk, _| edit_parts(disk, |parts| parts[1] = parts[0].clone())),
        ("swap parts", |disk, _| edit_parts(disk, |parts| parts.rotate_left(1))),
        ("swap parts between times", |disk, old| {
            let old = old.iter().rev().filter(|(path, _)| is_part(path));
            of_kind(disk, is_part).rev().zip(old).for_each(|(file, (_, bytes))| file.clone_from(bytes));
        }),
        ("omit a record", |disk, _| edit_records(disk, |records, at| drop(records.remove(at)))),
        ("repeat a record", |disk, _| {
            edit_records(disk, |records, at| records.insert(at, records[at - 1].clone()))
        }),
        ("swap two records", |disk, _| edit_records(disk, |records, at| records.swap(at - 1, at))),
    ];
    let job = edited(|job| (job.slots, job.releases[0].length) = (hours(0, 12), 12));
    let operator = Setup { jobs: vec![job.clone()], ..Setup::default() }.start();
    let (group, victim, key) = (operator.group(), &operator.group().replicas[1], operator.key().terms.public);
    let (mut sites, mut old) = (0.., Files::new());
    let mut save_in = |hour| {
        operator.advance_to(hour);
        group.save(&operator.uploads(sites.by_ref().take(3)));
    };
    let whole_disk = || {
        find("the stores to agree", || {
            let mut disks = Vec::from_iter(group.replicas.iter().map(Replica::disk));
            disks.iter().all(|disk| contents(disk) == contents(&disks[1])).then(|| disks.remove(1))
        })
    };
    (0..2).for_each(&mut save_in);
    for (hour, (name, tamper)) in (0..).zip(tamperings) {
        save_in(hour + 2);
        until("a checkpoint", || operator.catalog().closing(&key, hours(hour, hour + 1).start).is_some());
        let genuine = whole_disk();
        let (mut disk, mut control) = (genuine.clone(), genuine.clone());
        edit_records(&mut control, |_, _| ());
        assert!(contents(&control) == contents(&genuine), "records that are rewritten unedited are whole");
        tamper(&mut disk, &old);
        assert!(contents(&disk) != contents(&genuine), "{name} changes the disk");
        group.kill();
        victim.set_disk(&disk);
        group.start();
        whole_disk();
        old = genuine;
    }
    // What he rebuilt is all that there is now.
    operator.roll_back(&[
        Files::new(),
        find("a disk with every batch", || all_batches_on(group, 1)),
        Files::new(),
    ]);
    group.start();
    operator.advance_to(13);
    assert_eq!(uploads(&operator.release(&job, job.slots).unwrap()), once_each(0..sites.start));
}

/// Each forgery has the right name and the right checks, and agrees with its own header.
#[test]
fn a66_a_batch_that_is_rewritten_on_every_store_is_not_counted() {
    let operator = Operator::start();
    let (group, host, sealed) = (operator.group(), OwnHost::start(&operator), operator.uploads([1, 666]));
    let genuine = save_apart(group, &sealed[..1]).remove(0);
    let own = Section { sealed: host.open(&sealed[1..]).unwrap().remove(0).1, ..genuine.clone() };
    let rewrite = |from: &Section, to: &Section| {
        let mut disks = group.back_up();
        for file in disks.iter_mut().flat_map(|disk| of_kind(disk, files::has_batches)) {
            for batch in files::batches_in(&std::mem::take(file)) {
                let sections = batch.sections().iter().map(|it| if it == from { to } else { it }).cloned();
                let name = batch.name();
                let forged =
                    Batch::new(name.segment, name.ballot, batch.previous(), sections.collect()).unwrap();
                record::write(file, file.len() as u64, name, forged.bytes());
            }
        }
        operator.roll_back(&disks);
        group.start();
    };
    rewrite(&genuine, &own);
    operator.end_first_hour();
    until("the forgery to be found", || {
        assert_eq!(operator.catalog().closing(&genuine.header.key, genuine.header.slot), None);
        group.replicas.iter().any(|replica| replica.output().contains("not the one that its chain names"))
    });
    rewrite(&own, &genuine);
    assert_eq!(uploads(&operator.census().unwrap()), once_each([1]));
}

/// A host of his own needs no chain. He would move a section to a job without noise, or have it counted in every hour.
#[test]
fn a66_a_sealed_section_counts_once_and_only_under_its_own_header() {
    let operator = Setup { jobs: vec![dense()], ..Setup::default() }.start();
    let other_offer = protocol::Entry::Offer(operator.offer());
    let section = save_apart(operator.group(), &operator.uploads([1])).remove(0);
    operator.append(std::slice::from_ref(&other_offer));
    let (host, header) = (OwnHost::start(&operator), section.header);
    let mut flipped = section.sealed.to_vec();
    *flipped.last_mut().unwrap() ^= 1;
    let count = host.count(None, &[section.clone(), section.clone()]).unwrap();
    assert!(matches!(count.close.closing, protocol::Closing::Frozen { uploads: 1, .. }));
    for forgery in [
        Section { header: Header { slot: header.slot.plus(1), ..header }, ..section.clone() },
        Section { header: Header { offer: other_offer.id(), ..header }, ..section.clone() },
        Section { sealed: flipped.into(), ..section.clone() },
        Section { sealed: count.parts[0].1.clone(), ..section.clone() },
    ] {
        assert_refused(host.count(None, &[forgery]), "cannot unseal");
    }
}

/// He files another draft of the same release under the label of the one that is charged, with its own true hash.
#[test]
fn a66_a_draft_that_is_filed_as_the_charged_one_is_not_revealed() {
    let operator = Operator::start();
    let group = operator.group();
    group.save(&operator.uploads([1]));
    group.gateway.hold(Held::Releases);
    operator.end_first_hour();
    let charged = group.gateway.draft();
    let is_draft = |path: &Path| files::label(path) == Some(Label::Draft);
    let is_charged =
        |path: &Path| is_draft(path) && path.to_string_lossy().contains(&charged.numbers.to_string());
    let (_, rival) = find("another node's draft", || {
        group.replicas.iter().flat_map(Replica::disk).find(|(path, _)| is_draft(path) && !is_charged(path))
    });
    let mut disks = group.back_up();
    let (path, genuine) = disks.iter().flat_map(Files::clone).find(|(path, _)| is_charged(path)).unwrap();
    let [own_hash, rival_hash] = [&genuine, &rival].map(|bytes| protocol::Hash::of(bytes).to_string());
    for disk in &mut disks {
        disk.remove(&path);
        disk.insert(path.to_string_lossy().replace(&own_hash, &rival_hash).into(), rival.clone());
    }
    operator.roll_back(&disks);
    operator.append(&[protocol::Entry::Release(charged)]);
    group.start();
    group.says("the enclave cannot unseal");
    assert!(group.gateway.numbers().is_empty());

    let mut disks = group.back_up();
    for disk in &mut disks {
        disk.retain(|path, _| !is_draft(path));
        disk.insert(path.clone(), genuine.clone());
    }
    operator.roll_back(&disks);
    group.start();
    assert_eq!(uploads(&operator.census().unwrap()), once_each([1]));
}

#[test]
fn a17_a_checkpoint_after_one_upload_has_the_same_files_whatever_it_held() {
    let large = edited(|job| (job.slots, job.releases[0].length) = (hours(0, 2), 2));
    let jobs = vec![large, dense(), Job { name: "another".into(), ..dense() }];
    let operator = Setup { jobs, ..Setup::default() }.start();
    let (group, host) = (operator.group(), OwnHost::start(&operator));
    group.save(&operator.uploads_to(0, vec![vec![]; FIRST_BLOCK].into_iter().chain([vec![0]])));
    group.holds(FIRST_BLOCK + 1);
    let before = group.replicas[0].sections();

    // Nothing at all; a cohort that was there already; and four that were not.
    let targets = save_apart(group, &operator.uploads_to(0, [vec![], vec![0], vec![1, 2, 3, 1 << 61]]));
    let parts = |target: &[Section]| host.count(None, &[&before, target].concat()).unwrap().parts;
    let name = |part: &PartName| protocol::encode(part);
    let without = parts(&[]);
    let change = |parts: &[(PartName, transport::Bytes)]| {
        let is_kept = |part| without.iter().any(|(old, _)| name(old) == name(part));
        Vec::from_iter(parts.iter().map(|(part, bytes)| (name(part)[0], bytes.len(), is_kept(part))))
    };
    let changes = Vec::from_iter(targets.chunks(1).map(|target| change(&parts(target))));
    assert!(changes.iter().all(|change| *change == changes[0]), "{changes:?}");
    assert_ne!(changes[0], change(&without), "the upload was counted");
}

/// A store's files, and its batches of uploads.
fn contents(disk: &Files) -> BTreeSet<(Option<&Path>, Vec<u8>)> {
    let named = disk.iter().filter(|(path, _)| files::label(path).is_some());
    let batches = files::batches(disk).into_iter().map(|batch| (None, batch.bytes().to_vec()));
    named.map(|(path, bytes)| (Some(path.as_path()), bytes.clone())).chain(batches).collect()
}

/// Kills `group`, and returns the disk at `place` if it has even the empty batches of the others. If not, it starts it again.
fn all_batches_on(group: &Group, place: usize) -> Option<Files> {
    let mut disks = group.back_up();
    let names = |disk: &mut Files| {
        BTreeSet::from_iter(
            of_kind(disk, files::has_batches)
                .flat_map(|it| files::batches_in(it))
                .filter(|it| it.previous().is_some())
                .map(|it| it.name()),
        )
    };
    let names = Vec::from_iter(disks.iter_mut().map(names));
    if names.iter().all(|others| others.is_subset(&names[place])) {
        return Some(disks.remove(place));
    }
    group.start();
    None
}

fn is_part(path: &Path) -> bool {
    files::label(path) == Some(Label::Part)
}

/// Changes the contents of the checkpoints' parts, and leaves their names.
fn edit_parts(disk: &mut Files, edit: impl FnOnce(&mut Vec<Vec<u8>>)) {
    let mut parts: Vec<_> = of_kind(disk, is_part).map(std::mem::take).collect();
    edit(&mut parts);
    of_kind(disk, is_part).zip(parts).for_each(|(file, bytes)| *file = bytes);
}

/// Changes the records of every segment that has uploads, given the place of the first that does. Each fills one block here.
fn edit_records(disk: &mut Files, edit: impl Fn(&mut Vec<Vec<u8>>, usize)) {
    for file in of_kind(disk, files::has_batches) {
        let mut batches = files::batches_in(file);
        let Some(upload) = batches.iter().find(|it| !it.sections().is_empty()).cloned() else { continue };
        // A second copy of it would hide the edit. And in a file that a restart began, no record need precede it.
        batches.retain(|it| it.name() != upload.name());
        let (name, mut whole) = (upload.name(), Vec::new());
        record::write(&mut whole, 0, BatchName { ballot: register::Ballot::FENCE, index: 0, ..name }, &[]);
        for batch in [upload].iter().chain(&batches) {
            let offset = whole.len() as u64;
            record::write(&mut whole, offset, batch.name(), batch.bytes());
        }
        let mut records = Vec::from_iter(whole.chunks(record::BLOCK).map(<[u8]>::to_vec));
        edit(&mut records, 1);
        *file = records.concat();
    }
}

fn of_kind(disk: &mut Files, is_wanted: fn(&Path) -> bool) -> impl DoubleEndedIterator<Item = &mut Vec<u8>> {
    disk.iter_mut().filter(move |(path, _)| is_wanted(path)).map(|(_, bytes)| bytes)
}
