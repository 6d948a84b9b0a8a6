//! Wherever a download is cut off. Each run has a day of its own, since a later run of a day may go to a fetch of tokens.

use std::fs;

use super::{Mishap::*, *};
use crate::{
    download::{LIST, PART_BYTES, PARTIAL, partial_name},
    models::SPARE_BYTES,
};

/// As a server that follows RFC 9110 answers.
pub fn part_of(file: &[u8], range: &str) -> Response {
    let (first, last) = range.strip_prefix("bytes=").unwrap().split_once('-').unwrap();
    let (first, last): (usize, usize) = (first.parse().unwrap(), last.parse().unwrap());
    let body = file.get(first..file.len().min(last + 1)).unwrap_or_default().to_vec();
    Response { status: if body.is_empty() { 416 } else { 206 }, body }
}

/// Offers only a model of one file, in which no two parts are alike, and returns that file.
pub fn publish(life: &Life, version: u32, bytes: usize) -> Vec<u8> {
    let file = Vec::from_iter((0..bytes).map(|at| (at % 251) as u8 ^ version as u8));
    let world = &mut lock(&life.servers).world;
    let model = protocol::Model { version, files: [("weights".into(), world.blob(&file))].into() };
    world.offer.models = vec![world.log(protocol::Entry::Model(model))];
    file
}

/// In each run, `mishap` befalls the second request for a part.
fn cut_off_each_download(life: &Life, mishap: Mishap) {
    let mut parts = 0..;
    life.set_network(move |path| {
        (path.starts_with("/v1/blobs") && parts.next().unwrap() % 2 == 1).then_some(mishap)
    });
}

fn loaded(life: &Life) -> Option<Vec<u8>> {
    life.open().load_model(None).ok()?.files.into_values().next()
}

fn partial_files(life: &Life) -> Vec<String> {
    life.open().folder.names(|name| name.starts_with(PARTIAL)).unwrap()
}

#[test]
fn a_download_that_is_cut_off_in_every_run_gets_each_part_once() {
    for mishap in [LostRequest, KilledBefore, StoppedBefore] {
        for bytes in [0, 1, PART_BYTES, PART_BYTES + 1, PART_BYTES + 2, 3 * PART_BYTES, 4 * PART_BYTES - 1] {
            let mut life = Life::new().stoppable();
            let (file, parts) = (publish(&life, 1, bytes), bytes.div_ceil(PART_BYTES).max(1));
            cut_off_each_download(&life, mishap);
            (1..=parts).for_each(|day| _ = life.run_at(at(day as u64, 8)));
            assert!(loaded(&life) == Some(file), "{bytes} bytes");
            assert!(life.times_of("/v1/blobs").len() <= parts && partial_files(&life).is_empty());
        }
    }
}

#[test]
fn a_partial_file_that_is_torn_damaged_or_too_long_costs_one_try_at_most() {
    let damages: [fn(&mut Vec<u8>); 3] =
        [|it| it.push(0), |it| it[9] ^= 1, |it| it.resize(9 * PART_BYTES, 0)];
    for (damage, tries) in damages.into_iter().zip([1, 2, 2]) {
        let mut life = Life::new().stoppable();
        let file = publish(&life, 1, 3 * PART_BYTES);
        let mut partial = file[..PART_BYTES].to_vec();
        damage(&mut partial);
        fs::write(life.path("app").join(partial_name(&protocol::Hash::of(&file))), partial).unwrap();
        for day in 1..=tries {
            assert_eq!(loaded(&life), None);
            life.run_at(at(day, 8));
        }
        assert!(loaded(&life) == Some(file));
    }
}

#[test]
fn a_download_carries_on_at_a_server_that_ignores_ranges_and_is_dropped_for_a_newer_model() {
    let mut life = Life::new().stoppable();
    let file = publish(&life, 1, 3 * PART_BYTES);
    cut_off_each_download(&life, LostRequest);
    life.run_at(at(1, 8));
    assert_eq!(partial_files(&life).len(), 1);
    lock(&life.servers).serves_ranges = false;
    life.run_at(at(2, 8));
    assert!(loaded(&life) == Some(file) && partial_files(&life).is_empty());

    lock(&life.servers).serves_ranges = true;
    for version in [2, 3] {
        let file = publish(&life, version, 3 * PART_BYTES);
        cut_off_each_download(&life, LostRequest);
        life.run_at(at(u64::from(version) + 1, 8));
        assert_eq!(partial_files(&life), [partial_name(&protocol::Hash::of(&file))]);
    }
}

#[test]
fn parts_leave_the_phone_its_spare_room_and_a_model_that_fits_only_alone_still_comes() {
    let mut life = Life::new().stoppable();
    fs::write(life.path("app.quota"), (7 << 20).to_string()).unwrap();
    publish(&life, 1, 2 << 20);
    life.run_at(at(1, 8));
    let (file, mut parts) = {
        let older = lock(&life.servers).world.offer.models.clone();
        let file = publish(&life, 2, 2 << 20);
        lock(&life.servers).world.offer.models.extend(older);
        (file, 0..)
    };
    life.set_network(move |path| {
        (path.starts_with("/v1/blobs") && parts.next() == Some(7)).then_some(LostRequest)
    });
    life.run_at(at(2, 8));
    assert!(life.open().folder.free_bytes().unwrap() >= SPARE_BYTES && partial_files(&life).len() == 1);
    life.run_at(at(3, 8));
    assert!(loaded(&life) == Some(file));
}

/// Offers a job with a list of two and a half parts too, and returns the list.
fn offer_a_list(life: &Life, number: usize) -> Vec<u8> {
    let count = 5 * PART_BYTES / 2 / 10;
    let list = protocol::encode(&Vec::from_iter((0..count).map(|at| format!("{number}{at:08}"))));
    let world = &mut lock(&life.servers).world;
    let domain =
        protocol::Domain::Listed { blob: world.blob(&list), count: count as u64, bytes: list.len() as u64 };
    let job = crate::world::job_with(&format!("listed-{number}"), |job| job.dimensions[0].domain = domain);
    let id = world.log(protocol::Entry::Job(job));
    world.offer.jobs.push(id);
    list
}

fn list_files(life: &Life) -> Vec<String> {
    life.open().folder.names(|name| name.starts_with(LIST)).unwrap()
}

#[test]
fn a_phone_that_gets_one_part_of_an_offers_lists_in_each_run_checks_in() {
    for mishap in [LostRequest, KilledBefore, StoppedBefore] {
        let mut life = Life::new().stoppable();
        (0..2).for_each(|number| drop(offer_a_list(&life, number)));
        for day in 1..=6 {
            assert!(life.times_of("/v1/upload").is_empty());
            let mut parts = 0..;
            life.set_network(move |path| {
                (path.starts_with("/v1/blobs") && parts.next() > Some(0)).then_some(mishap)
            });
            life.run_at(at(day, 8));
        }
        assert_eq!((life.times_of("/v1/upload").len(), life.times_of("/v1/blobs").len()), (1, 6));
        assert_eq!((life.missing_warnings(), list_files(&life)), (0, Vec::new()));
    }
}

#[test]
fn a_list_that_the_disk_has_spoilt_is_fetched_again_and_a_forged_one_is_reported() {
    for (is_forged, code) in [(false, "saved"), (true, "not-logged")] {
        let mut life = Life::new().stoppable();
        let mut list = offer_a_list(&life, 0);
        let hash = protocol::Hash::of(&list);
        list[9] ^= 1;
        fs::write(life.path("app").join(format!("{LIST}{hash}")), &list[..PART_BYTES]).unwrap();
        lock(&life.servers).world.blobs.extend(is_forged.then(|| (hash, list.into())));
        assert_eq!(life.run_at(at(1, 8)).unwrap().check_in.unwrap().code, code);
        life.open().opt_out().unwrap();
        assert_eq!(list_files(&life), [""; 0]);
    }
}

#[test]
fn a_list_takes_no_room_that_the_phone_needs_for_its_own_copy() {
    let mut life = Life::new().stoppable();
    fs::write(life.path("app.quota"), (30 << 20).to_string()).unwrap();
    offer_a_list(&life, 0);
    life.befall("/v1/upload", Some(KilledAfter));
    life.run_at(at(1, 8));
    assert_eq!((life.times_of("/v1/upload").len(), list_files(&life)), (1, Vec::new()));
}
