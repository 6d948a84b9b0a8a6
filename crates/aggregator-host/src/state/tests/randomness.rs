//! P2 and P7: the aggregator's secrets come from the random generator, and follow from nothing that is published.

use std::collections::BTreeSet;

use entropy::assert_unguessable;
use privacy::Budget;
use protocol::{Job, Release};

use super::world::*;
use crate::{node::random, state::Secret};

/// Makes a new release of the same uploads each time it is called, as a clone of the group would.
fn releaser(job: Job) -> impl Fn() -> Release {
    let (mut world, [mut group], _) = World::collecting(job);
    let upload = |number: u64| world.upload(&group, 0, &[0, 3, 6].map(|first| (first + number % 3, 1)));
    let uploads: Vec<_> = (0..300).map(upload).collect();
    group.send_all(&uploads);
    world.pass(0);
    group.close(&mut world);
    move || group.draft_without_threshold()
}

#[test]
fn the_noise_follows_from_nothing_in_the_release_and_the_salt_from_nothing_known_before() {
    for cohorts in [DENSE, SPARSE] {
        // The noise is wide enough that no two draws of it come out alike.
        let release = releaser(Job { budget: Some(Budget { epsilon: 2.0, delta: 1e-3 }), ..job(cohorts) });
        assert_eq!(release().rows.len(), 9);
        assert_unguessable("the noise", || {
            let Release { salt, rows, .. } = release();
            (salt, rows.into_iter().map(|row| row.values).collect::<Vec<_>>())
        });
        assert_unguessable("the salt", || ((), release().salt));
    }
}

#[test]
fn an_upload_key_is_unguessable() {
    assert_unguessable("an upload key", || ((), Secret::generate().key().public()));
}

/// The tests above replace the generator's output, so this one looks at the real thing.
#[test]
fn every_bit_from_the_generator_varies_and_no_value_comes_twice() {
    const DRAWS: usize = 4096;
    let draws: Vec<[u8; 32]> = (0..DRAWS).map(|_| *random()).collect();
    let words: BTreeSet<_> = draws.iter().flat_map(|draw| draw.as_chunks::<8>().0).collect();
    assert_eq!(words.len(), 4 * DRAWS);
    for bit in 0..256 {
        let ones = draws.iter().filter(|draw| draw[bit / 8] >> (bit % 8) & 1 == 1).count();
        // Eight standard deviations.
        assert!(ones.abs_diff(DRAWS / 2) < 256, "bit {bit} was set in {ones} of {DRAWS} draws");
    }
}
