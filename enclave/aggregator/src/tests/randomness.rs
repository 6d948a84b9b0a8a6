//! P2 and P7: the aggregator's secrets come from the random generator, and follow from nothing that is published.

use std::collections::BTreeSet;

use entropy::{assert_unguessable, hidden_bytes};
use privacy::Budget;
use protocol::{Job, Release};

use super::{
    drafts::release_without_threshold,
    shard::{SHARD, collecting, start},
    world::*,
};
use crate::{
    api::SealingKeyId,
    keyring::Keyring,
    seal::{Purpose, Secret, random},
};

/// Makes a new release of the same uploads each time it is called, as a clone would.
fn releaser(job: Job) -> impl Fn() -> Release {
    let (mut world, [node], job) = collecting(job);
    let upload = |number: u64| world.upload(SHARD, 0, &[0, 3, 6].map(|first| (first + number % 3, 1)));
    let uploads: Vec<_> = (0..300).map(upload).collect();
    node.save_all(&uploads);
    node.close(&mut world, &[0]);
    let partial = node.partial(&job);
    move || release_without_threshold(&job, &partial)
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

fn empty_keyring() -> Keyring {
    Keyring::load([0; 32].into(), None, Default::default()).0
}

#[test]
fn an_upload_key_and_its_secrets_are_unguessable_and_independent() {
    let draw = || {
        let mut keyring = empty_keyring();
        let key = keyring.generate_shard_key(SHARD, TODAY.slots(), [GENUINE].into()).unwrap().public;
        let [batches, checkpoints] = [SealingKeyId::of_batches, SealingKeyId::of_checkpoints]
            .map(|id| *keyring.sealing_key(id(&key, TODAY)).unwrap().bytes());
        [key.0, batches, checkpoints]
    };
    for (place, name) in
        ["an upload key", "its sections' secret", "its checkpoints' secret"].into_iter().enumerate()
    {
        assert_unguessable(name, || {
            let mut others = draw();
            let secret = std::mem::take(&mut others[place]);
            (others, secret)
        });
    }
}

#[test]
fn a_sealing_key_follows_from_nothing_that_the_host_is_told() {
    assert_unguessable("a sealing key", || {
        let mut keyring = empty_keyring();
        let id = keyring.generate_sealing_key(TODAY);
        (id, *keyring.sealing_key(id).unwrap().bytes())
    });
}

#[test]
fn an_enclaves_nonce_is_unguessable() {
    let world = World::new();
    assert_unguessable("the nonce", || ((), start(&world).1.nonce));
}

/// Clones share their secrets and every counter, so only the salt keeps two messages from sharing a key and a nonce.
#[test]
fn the_key_of_each_sealed_message_follows_from_a_salt_of_24_fresh_bytes() {
    let ciphertext = || ((), Secret::from([0; 32]).seal(Purpose::Section, &[0; 32]).slice(..32));
    assert_eq!(hidden_bytes(ciphertext), Some(24));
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
