//! What the register says: which accounts have had their tokens. No I/O.
//!
//! A *line* is the fingerprint of an account's one request for a run. The newest are in the register itself, and the others in
//! the *chunks* that it names. Each entry of the register is a byte for its version, and then some [`Contents`] in `postcard`.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail};
use id_table::{Fingerprint, Use};
use protocol::{Day, decode, encode};
use serde::{Deserialize, Serialize};
use transport::Bytes;
use witness_client::Manifest;

const VERSION: u8 = 1;
/// So many lines, or names of chunks, fit in an entry with room to spare.
const ITEMS_PER_ENTRY: usize = 50_000;

/// One entry of the issuer's register, or the sum of several.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contents {
    /// The older lines. It comes first, since keepers read it too.
    pub manifest: Manifest,
    /// The newer ones: for a run and an account, the request.
    lines: BTreeMap<(Day, [u8; 8]), [u8; 6]>,
}

impl Contents {
    /// The sum of `entries`.
    pub fn of<'a>(entries: impl IntoIterator<Item = &'a Bytes>) -> Result<Self> {
        let mut sum = Self::default();
        for entry in entries {
            match entry.split_first().context("an entry of the issuer's register is empty")? {
                (&VERSION, fields) => sum.add(decode(fields).context("the issuer's register is malformed")?),
                (other, _) => bail!(
                    "the issuer's register has format {other}, and this program knows only {VERSION}: upgrade it"
                ),
            }
        }
        Ok(sum)
    }

    /// The reverse of [`of`](Self::of). There is always at least one.
    pub fn entries(&self) -> Vec<Bytes> {
        let (mut chunks, mut lines) = (self.manifest.chunks.iter().copied(), self.lines.iter());
        let count = chunks.len().max(lines.len()).div_ceil(ITEMS_PER_ENTRY).max(1);
        let next = |_| {
            let manifest =
                Manifest { chunks: chunks.by_ref().take(ITEMS_PER_ENTRY).collect(), ..self.manifest };
            let lines = lines.by_ref().take(ITEMS_PER_ENTRY).map(|(name, check)| (*name, *check)).collect();
            Bytes::from(encode(&(VERSION, Self { manifest, lines })))
        };
        (0..count).map(next).collect()
    }

    /// The lines that are in no chunk yet, by run.
    pub fn lines(&self) -> impl ExactSizeIterator<Item = (Day, Fingerprint)> {
        self.lines.iter().map(|(&(run, name), &check)| (run, Fingerprint { name, check }))
    }

    /// Where both have a line for an account, that of `other` stays.
    pub(crate) fn add(&mut self, mut other: Self) {
        other.forget_before(self.manifest.first_run);
        self.forget_before(other.manifest.first_run);
        self.manifest.chunks.extend(other.manifest.chunks);
        self.lines.extend(other.lines);
    }

    /// Notes an account's request, unless it has a line here. The chunks must be asked first.
    pub(crate) fn enter(&mut self, run: Day, request: Fingerprint) -> Use {
        match self.lines.get(&(run, request.name)) {
            Some(check) if *check == request.check => Use::Retry,
            Some(_) => Use::Second,
            None => {
                self.lines.insert((run, request.name), request.check);
                Use::First
            }
        }
    }

    pub(crate) fn retain_lines(&mut self, keep: impl Fn(Day, Fingerprint) -> bool) {
        self.lines.retain(|&(run, name), &mut check| keep(run, Fingerprint { name, check }));
    }

    /// Puts the chunks of `archived` in the place of its lines.
    pub(crate) fn replace_lines(&mut self, archived: Self) {
        self.lines.retain(|name, _| !archived.lines.contains_key(name));
        self.add(archived.manifest.into());
    }

    pub(crate) fn forget_before(&mut self, first_run: u32) {
        if first_run > self.manifest.first_run {
            self.manifest.first_run = first_run;
            self.manifest.chunks.retain(|chunk| chunk.run >= first_run);
            self.lines.retain(|(run, _), _| run.0 >= first_run);
        }
    }
}

impl From<Manifest> for Contents {
    fn from(manifest: Manifest) -> Self {
        Self { manifest, lines: BTreeMap::new() }
    }
}

#[cfg(test)]
mod tests {
    use witness_client::ChunkName;

    use super::*;

    fn request(account: u64, which: u8) -> Fingerprint {
        Fingerprint { name: account.to_le_bytes(), check: [which; 6] }
    }

    #[test]
    fn an_account_has_one_line_for_each_run() {
        let mut contents = Contents::default();
        let uses = [(5, 1), (5, 2), (5, 1), (6, 2)].map(|(run, it)| contents.enter(Day(run), request(1, it)));
        assert_eq!(uses, [Use::First, Use::Second, Use::Retry, Use::First]);
    }

    #[test]
    fn any_number_of_lines_and_chunks_come_back_from_entries_that_a_keeper_takes() {
        let mut contents = Contents::default();
        for number in 0..300_000u64 {
            contents.enter(Day(u32::MAX), request(number, 0xff));
            contents.manifest.chunks.insert(ChunkName::of(u32::MAX, &(number / 2).to_le_bytes()));
        }
        let entries = contents.entries();
        assert!(entries.iter().all(|entry| entry.len() <= register::MAX_ENTRY_BYTES));
        let named = entries.iter().flat_map(|entry| Manifest::of_entry(entry).unwrap().chunks);
        assert!(named.eq(contents.manifest.chunks.iter().copied()));
        assert!(Contents::of(&entries).unwrap() == contents);
    }

    #[test]
    fn a_run_that_is_forgotten_does_not_come_back_with_an_old_disk() {
        let mut old = Contents::default();
        for run in [4, 5] {
            old.enter(Day(run), request(1, 1));
            old.manifest.chunks.insert(ChunkName::of(run, b"lines"));
        }
        let new = Contents::from(Manifest { first_run: 5, ..Manifest::default() });
        for [mut sum, other] in [[old.clone(), new.clone()], [new, old]] {
            sum.add(other);
            assert!(sum.lines().map(|(run, _)| run.0).eq([5]));
            assert!(sum.manifest.chunks.iter().map(|chunk| chunk.run).eq([5]));
            assert_eq!(sum.manifest.first_run, 5);
        }
    }

    #[test]
    fn the_format_is_fixed_and_a_newer_one_is_not_called_malformed() {
        let mut contents = Contents::from(Manifest { first_run: 3, ..Manifest::default() });
        contents.enter(Day(5), request(1, 7));
        assert_eq!(hex::encode(&contents.entries()[0]), "01030001050100000000000000070707070707");
        assert!(Contents::of(&[vec![2].into()]).unwrap_err().to_string().contains("upgrade"));
    }
}
