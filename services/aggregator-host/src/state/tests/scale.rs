//! P1 at sizes that the other tests do not reach: ids that collide only among millions of uploads.

use std::sync::Arc;

use protocol::CheckedJob;

use super::{group::Group, tokens::Issuer, world::*};
use crate::state::Command;

/// With fewer bits, two of a day's 40 million uploads would pass for each other more than once in a billion days.
const ID_BITS: usize = 80;

/// Makes the commands that count uploads with ids of the test's choosing, which no phone could seal.
///
/// An id is found as the bits in which opened uploads with equal records differ, so this need not know their layout.
struct Forge {
    command: Command,
    /// The one upload in that command.
    example: Vec<u8>,
    /// What says that an upload is new: its token, or without tokens its own id.
    id_bits: Vec<usize>,
    /// With tokens, what tells a retry from another upload with the same token.
    retry_bits: Vec<usize>,
}

impl Forge {
    /// With the world in which its uploads count, and their job.
    fn new(has_tokens: bool) -> (Self, World, Group, Arc<CheckedJob>) {
        let (mut world, mut groups, job) = World::collecting(job(DENSE));
        let issuer = has_tokens.then(|| Issuer::guarding(&mut world, &mut groups));
        let [group] = groups;
        let header = world.header(&group, 0);
        let token = || issuer.as_ref().map_or(Vec::new(), |issuer| issuer.token(&world, TODAY, 0));
        let command = |token: &[u8], ephemeral: &[u8; 64]| {
            let plaintext = [&world.record(&header, &[(1, 1)]), token].concat();
            group.open(&[world.seal_with(&header, &plaintext, ephemeral)]).0.remove(0)
        };
        let opened = |token: &[u8], ephemeral: &[u8; 64]| {
            group.chip.records(&command(token, ephemeral))[0].bytes.to_vec()
        };
        let (first_token, first_key) = (token(), rand::random());
        let example = opened(&first_token, &first_key);
        let of_token = varying_bits(&example, || opened(&token(), &first_key));
        let of_upload = varying_bits(&example, || opened(&first_token, &rand::random()));
        let (id_bits, retry_bits) = if has_tokens { (of_token, of_upload) } else { (of_upload, Vec::new()) };
        let command = command(&first_token, &first_key);
        (Self { command, example, id_bits, retry_bits }, world, group, job)
    }

    /// Counts, for each of `ids`, the upload whose id differs from the example's wherever that has a one.
    fn count(&self, group: &mut Group, ids: impl IntoIterator<Item = u128>) {
        let mut bytes = Vec::new();
        for id in ids {
            let start = bytes.len();
            bytes.extend_from_slice(&self.example);
            for bits in [&self.id_bits, &self.retry_bits] {
                for (place, bit) in bits.iter().take(128).enumerate() {
                    bytes[start + bit / 8] ^= ((id >> place) as u8 & 1) << (bit % 8);
                }
            }
        }
        group.apply(group.chip.forge(&self.command, |all| all[0].bytes = bytes.into()));
    }
}

fn varying_bits(example: &[u8], other: impl Fn() -> Vec<u8>) -> Vec<usize> {
    let others: Vec<_> = (0..64).map(|_| other()).collect();
    let varies = |bit: &usize| others.iter().any(|it| (it[bit / 8] ^ example[bit / 8]) >> (bit % 8) & 1 == 1);
    (0..8 * example.len()).filter(varies).collect()
}

#[test]
fn uploads_whose_ids_differ_in_a_single_bit_are_told_apart() {
    for has_tokens in [false, true] {
        let (forge, _, mut group, _) = Forge::new(has_tokens);
        assert!(forge.id_bits.len() >= ID_BITS, "an id has only {} bits", forge.id_bits.len());
        forge.count(&mut group, [0]);
        for mut group in [group.copy(), group] {
            forge.count(&mut group, (0..128).map(|bit| 1 << bit));
            let told_apart = group.state.open_ids() - 1;
            assert!(told_apart >= ID_BITS, "only {told_apart} bits of an id are compared");
        }
    }
}

/// A table that kept a hash of 36 bits for each id would count about nine of these too few.
#[test]
fn a_million_uploads_are_each_counted_once_though_some_are_retried_after_a_restart() {
    const UPLOADS: usize = 1_100_000;
    for has_tokens in [false, true] {
        let (forge, mut world, mut group, job) = Forge::new(has_tokens);
        let ids: Vec<u128> = (0..UPLOADS).map(|_| rand::random()).collect();
        ids.chunks(1000).for_each(|ids| forge.count(&mut group, ids.iter().copied()));
        group = group.copy();
        forge.count(&mut group, ids.into_iter().step_by(7));
        world.pass(0);
        world.settle(&mut [group]);
        assert_eq!(world.released(&job, hour(0)).unwrap(), [(1, [UPLOADS as i64; 2])].into());
    }
}
