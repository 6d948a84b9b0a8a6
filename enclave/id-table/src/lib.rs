//! A table that makes requests idempotent. No I/O.
//!
//! Something may be used once: a token on one day, or an account in one run of days. The table remembers each use as a
//! [`Fingerprint`] of what was used and of the request that used it. When the same thing comes again, the table says
//! whether that is a retry of the same request or a second use.
//!
//! A fingerprint takes 14 to 15.5 bytes of memory. The table is cut into shards that grow one at a time, so no insert
//! moves more than a four-thousandth of it.

mod shard;

use std::sync::Mutex;

use crate::shard::Shard;

/// The top bits of a name choose its shard, so the shard need not store them.
const SHARD_BITS: u32 = 12;
const SHARDS: usize = 1 << SHARD_BITS;

/// One use. Both halves must be hashes under a secret key, or a caller could crowd one shard or grind a collision.
///
/// Two different uses pass for the same with a chance of 2^-108, and for two uses of one thing with a chance of 2^-64.
/// A second use passes for a retry with a chance of 2^-44.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fingerprint {
    /// A hash of what is used.
    pub name: [u8; 8],
    /// A hash of the request that uses it.
    pub check: [u8; 6],
}

/// What the table knew of a use.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Use {
    /// Nothing had this name. The table now remembers it.
    First,
    /// The same request has used it before.
    Retry,
    /// Another request has used it.
    Second,
}

/// A set of fingerprints, in which no two have the same name. Nothing is ever removed.
pub struct IdTable {
    shards: Box<[Mutex<Shard>]>,
}

impl Fingerprint {
    /// The size of its [bytes](Self::to_bytes).
    pub const BYTES: usize = 14;

    /// From the first bytes of two keyed hashes, which must be long enough.
    pub fn from_hashes(name: &[u8], check: &[u8]) -> Self {
        let both = name.first_chunk().zip(check.first_chunk());
        both.map(|(name, check)| Self { name: *name, check: *check }).expect("a hash is longer")
    }

    /// The name and then the check.
    pub fn to_bytes(self) -> [u8; Self::BYTES] {
        let mut bytes = [0; Self::BYTES];
        bytes[..8].copy_from_slice(&self.name);
        bytes[8..].copy_from_slice(&self.check);
        bytes
    }

    /// The reverse of [`to_bytes`](Self::to_bytes).
    pub fn from_bytes(bytes: &[u8; Self::BYTES]) -> Self {
        Self::from_hashes(bytes, &bytes[8..])
    }

    fn shard(self) -> usize {
        (u64::from_le_bytes(self.name) >> (u64::BITS - SHARD_BITS)) as usize
    }
}

impl Default for IdTable {
    fn default() -> Self {
        Self { shards: (0..SHARDS).map(|_| Mutex::default()).collect() }
    }
}

impl IdTable {
    /// Remembers `fingerprint`, unless its name is known.
    pub fn insert(&mut self, fingerprint: Fingerprint) -> Use {
        self.shards[fingerprint.shard()].get_mut().expect("no holder panics").insert(fingerprint)
    }

    /// What inserting `fingerprint` would say.
    pub fn look_up(&self, fingerprint: Fingerprint) -> Use {
        self.shards[fingerprint.shard()].lock().expect("no holder panics").look_up(fingerprint)
    }

    /// The start of the check that is remembered with the name of `fingerprint`.
    pub fn check_of(&self, fingerprint: Fingerprint) -> Option<[u8; 5]> {
        self.shards[fingerprint.shard()].lock().expect("no holder panics").check_of(fingerprint)
    }

    /// Puts back `part` of the fingerprints that a table held, of which there are `total` in all. Several threads may do
    /// this at once, in any order.
    pub fn restore(&self, part: impl Iterator<Item = Fingerprint>, total: usize) {
        self.merge(part, total, |_| {});
    }

    /// The same for fingerprints of several tables. It reports each whose name was known with another check.
    pub fn merge(
        &self,
        part: impl Iterator<Item = Fingerprint>,
        total: usize,
        mut report: impl FnMut(Fingerprint),
    ) {
        // By shard, so that each is locked once and its memory is at hand for several inserts.
        let mut part: Vec<_> = part.collect();
        part.sort_unstable_by_key(|fingerprint| fingerprint.shard());
        for fingerprints in part.chunk_by(|a, b| a.shard() == b.shard()) {
            let mut shard = self.shards[fingerprints[0].shard()].lock().expect("no holder panics");
            shard.reserve(total / SHARDS);
            fingerprints.iter().copied().filter(|it| shard.insert(*it) == Use::Second).for_each(&mut report);
        }
    }

    /// The memory that its cells take.
    pub fn bytes(&self) -> usize {
        self.shards.iter().map(|shard| shard.lock().expect("no holder panics").bytes()).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Different numbers have different names, spread as a hash would spread them.
    fn fingerprint(number: u64, check: u8) -> Fingerprint {
        let mix = |x: u64| (x ^ x >> 31).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        Fingerprint { name: mix(mix(mix(number))).to_le_bytes(), check: [check; 6] }
    }

    #[test]
    fn a_retry_is_told_from_a_second_use_while_the_table_grows() {
        let mut table = IdTable::default();
        for (check, expected) in [(0, Use::First), (7, Use::Second), (0, Use::Retry)] {
            assert!((0..3_000_000).all(|number| table.insert(fingerprint(number, check)) == expected));
        }
    }

    #[test]
    fn every_bit_of_the_name_and_44_of_the_check_tell_fingerprints_apart() {
        let (mut table, known) = (IdTable::default(), fingerprint(1, 0x5a));
        table.insert(known);
        let flipped = |bit: usize| {
            let mut bytes = known.to_bytes();
            bytes[bit / 8] ^= 1 << (bit % 8);
            Fingerprint::from_bytes(&bytes)
        };
        assert!((0..64).all(|bit| table.insert(flipped(bit)) == Use::First));
        assert!((64..108).all(|bit| table.insert(flipped(bit)) == Use::Second));
    }

    #[test]
    fn a_table_knows_nothing_of_the_one_whose_memory_it_takes_over() {
        for _ in 0..3 {
            let mut table = IdTable::default();
            assert!((0..100_000).all(|number| table.insert(fingerprint(number, 1)) == Use::First));
        }
    }

    #[test]
    fn a_table_that_several_threads_restore_knows_everything() {
        let mut table = IdTable::default();
        std::thread::scope(|scope| {
            for thread in 0..4 {
                let (table, numbers) = (&table, (thread..2_000_000).step_by(4));
                scope.spawn(move || table.restore(numbers.map(|number| fingerprint(number, 1)), 2_000_000));
            }
        });
        assert!((0..2_000_000).all(|number| table.insert(fingerprint(number, 1)) == Use::Retry));
        assert_eq!(table.insert(fingerprint(2_000_000, 1)), Use::First);
    }
}
