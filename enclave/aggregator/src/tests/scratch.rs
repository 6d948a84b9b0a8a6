//! The tiles that a sort stores with the host.

use std::cell::RefCell;

use counting::Scratch;

use super::errands::Disk;
use crate::{Host, scratch::SealedScratch};

#[test]
fn the_key_is_unguessable() {
    entropy::assert_unguessable("the key of a sort's tiles", || {
        let mut disk = Disk::default();
        SealedScratch::new(&RefCell::new(&mut disk as &mut dyn Host), 0).write(0, &mut [0; 32]).unwrap();
        // The host sees the salt, which comes last.
        let mut ciphertext = disk.tiles.take().remove(&0).unwrap();
        (ciphertext.split_off(ciphertext.len() - 24), ciphertext)
    });
}

#[test]
fn a_tile_is_sealed_and_is_refused_if_it_is_old_or_from_another_place() {
    let mut disk = Disk::default();
    let (tiles, host) = (disk.tiles.clone(), RefCell::new(&mut disk as &mut dyn Host));
    let stored = |place| tiles.borrow()[&place].clone();
    let (mut scratch, mut earlier_sort) = (SealedScratch::new(&host, 0), SealedScratch::new(&host, 0));
    (0..3).for_each(|_| earlier_sort.write(0, &mut [1; 32]).unwrap());
    let of_another_sort = stored(0);
    scratch.write(0, &mut [1; 32]).unwrap();
    scratch.write(1, &mut [1; 32]).unwrap();
    let (old, other) = (stored(0), stored(1));
    scratch.write(0, &mut [1; 32]).unwrap();

    let mut tile = [0; 32];
    scratch.read(0, &mut tile).unwrap();
    assert!(
        tile == [1; 32] && [&tile[..], &other[..32], &stored(0)[..32]].iter().all(|it| **it != old[..32])
    );
    for forged in [old, other, of_another_sort] {
        tiles.borrow_mut().insert(0, forged);
        assert!(scratch.read(0, &mut tile).is_err());
    }
    // The host has given the sort up.
    tiles.borrow_mut().clear();
    assert!(scratch.read(1, &mut tile).is_err());
}
