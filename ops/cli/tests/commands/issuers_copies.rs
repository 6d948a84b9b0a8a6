//! The issuer's register keeps all its copies, or `tally status` fails.

use std::{
    fs,
    io::Write,
    path::{Path, PathBuf},
};

use deployment::Service;

use crate::{
    site::eventually,
    stage::{Stage, until_status_blames},
};

fn files_in(folder: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    paths.filter(|path| path.file_name().unwrap().to_string_lossy().starts_with("day-")).collect()
}

#[test]
fn an_issuer_whose_own_file_has_rotted_takes_it_back_and_refills_an_empty_replica() {
    let stage = Stage::serving("");
    stage.check_in();
    let [issuer, replica] = ["issuer-1", "ledger-3"].map(|name| stage.cluster.process(name).unwrap());
    let own = files_in(&issuer.data_folder()).remove(0);
    let whole = fs::read(&own).unwrap();
    fs::write(&own, [&[whole[0] ^ 1], &whole[1..]].concat()).unwrap();

    replica.kill();
    fs::remove_dir_all(replica.data_folder()).unwrap();
    replica.start().unwrap();
    let copy = replica.data_folder().join("issuer").join(own.file_name().unwrap());
    eventually(|| fs::read(&copy).ok().filter(|it| *it == whole).ok_or("it is not refilled".into()));
    assert_eq!(fs::read(&own).unwrap(), whole);
    stage.check_in();
}

#[test]
fn a_witness_that_can_keep_no_copy_is_blamed() {
    let stage = Stage::serving("");
    let witness = stage.cluster.process("witness-2").unwrap();
    witness.kill();
    fs::remove_dir_all(witness.data_folder().join("issuer")).unwrap();
    fs::write(witness.data_folder().join("issuer"), "in the way").unwrap();
    witness.start().unwrap();
    until_status_blames(&stage.site, &["issuer-1: its register", &witness.node().address(Service::Main)]);
}

#[test]
fn lg4_a_flipped_bit_in_any_copy_is_mended_before_the_copy_is_needed() {
    let stage = Stage::serving("");
    stage.check_in();
    let folder = |name| stage.cluster.process(name).unwrap().data_folder();
    let own = files_in(&folder("issuer-1")).remove(0);
    let copy = |name| folder(name).join("issuer").join(own.file_name().unwrap());
    for file in [copy("ledger-3"), copy("witness-2"), own.clone()] {
        let first_byte = || fs::read(&file).ok()?.first().copied();
        let good = eventually(|| first_byte().ok_or("it has no copy".into()));
        fs::File::options().write(true).open(&file).unwrap().write_all(&[good ^ 1]).unwrap();
        eventually(|| {
            first_byte().filter(|it| *it == good).ok_or(format!("{} is not mended", file.display()))
        });
    }
}
