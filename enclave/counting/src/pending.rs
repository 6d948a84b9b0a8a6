//! A release whose noise has been drawn, and which the ledger has not charged yet.

use constant_time::{Mask, classify, declassify};
use privacy::Noise;
use protocol::{CheckedJob, CohortKey, Hash, Release, Row, Scheduled, Slots, encode};
use zeroize::Zeroizing;

use crate::{Totals, bits, cells::Tag, hashing::Hasher, totals::row_words};

/// The numbers of a release in a form whose size does not depend on them.
pub struct Pending {
    /// It has taken in the encoded [`Release`].
    hasher: Hasher,
    /// The salt, then the released rows at a fixed width, then blank rows.
    pub bytes: Zeroizing<Vec<u8>>,
}

impl Pending {
    /// Adds `noise` to `totals`, and withholds what `release` says to. `salt` must be fresh and secret.
    #[inline(never)]
    pub fn new(
        job: &CheckedJob,
        release: &Scheduled<'_>,
        mut totals: Totals,
        noise: &mut Noise,
        mut salt: Hash,
    ) -> Self {
        classify(&mut salt.0);
        totals.add_noise(release.calibration, noise);
        // The rows are read in the open once they are charged. Where a row lay would show how many cells came before it.
        totals.compact();

        let mut hasher = Hasher::new();
        hasher.bytes(&salt.0);
        hasher.bytes(&encode(&(job.id(), release.slots)));
        let rows = totals.words.chunks_exact(row_words(job));
        let is_released = |row: &[u64]| Mask::new(row[0] != 0);
        hasher
            .varint(rows.clone().map(|row| is_released(row).keep(1)).fold(0, u64::wrapping_add), Mask::TRUE);
        for row in rows {
            let (columns, tag) = row.split_at(job.columns());
            let values = columns.iter().map(|value| zigzag(*value));
            for number in key_of(job, tag).0.into_iter().chain([columns.len() as u64]).chain(values) {
                hasher.varint(number, is_released(row));
            }
        }

        let mut bytes = Zeroizing::new(Vec::with_capacity(salt.0.len() + size_of_val(&totals.words[..])));
        bytes.extend_from_slice(&salt.0);
        bits::store(&totals.words, &mut bytes);
        Self { hasher, bytes }
    }

    /// The hash of the encoded [`Release`] followed by `suffix`, which is public.
    #[inline(never)]
    pub fn hash_with(&self, suffix: &[u8]) -> Hash {
        let mut hasher = self.hasher.clone();
        hasher.bytes(suffix);
        // The salt is secret, so the hash says nothing about the numbers.
        declassify(hasher.finish())
    }

    /// The release in [`Self::bytes`]. **This is not oblivious**, and is only for a release that has been charged.
    pub fn reveal(job: &CheckedJob, slots: Slots, bytes: &[u8]) -> Release {
        let (salt, rows) = bytes.split_first_chunk().expect("a pending release begins with its salt");
        let rows = rows.chunks_exact(8 * row_words(job)).map_while(|row| {
            let mut words = vec![0; row_words(job)];
            bits::load(&mut words, row);
            let (columns, tag) = words.split_at(job.columns());
            let values = columns.iter().map(|value| value.cast_signed()).collect();
            (columns[0] != 0).then(|| Row { cohort: key_of(job, tag), values })
        });
        Release { salt: Hash(*salt), job: job.id(), slots, rows: rows.collect() }
    }
}

fn key_of(job: &CheckedJob, tag: &[u64]) -> CohortKey {
    let mut words = Tag::default();
    words[..tag.len()].copy_from_slice(tag);
    words[0] = words[0].wrapping_sub(job.tag_offset());
    words.reverse();
    CohortKey(words)
}

/// How postcard encodes a signed number: 0, −1, 1, −2 and so on become 0, 1, 2, 3.
fn zigzag(twos_complement: u64) -> u64 {
    twos_complement << 1 ^ (twos_complement.cast_signed() >> 63).cast_unsigned()
}
