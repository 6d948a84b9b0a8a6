//! What the register says: which accounts have had their tokens. No I/O.
//!
//! A *line* is the fingerprint of an account's one request for a run. The newest are in the register itself, and the others in
//! the *chunks* that it names. Each entry of the register is a byte for its version, and then some [`Contents`] in `postcard`.
//!
//! Contents hold only lines that were committed, so any two can be added, in either order. If keepers have forgotten a line, two may
//! name different requests of one account. We cannot tell which was signed, so that account is *disputed*, and neither is now.

use std::collections::{BTreeMap, btree_map::Entry};

use anyhow::{Context, Result, bail};
use id_table::Fingerprint;
use protocol::{Day, decode, encode};
use register::ProcessId;
use serde::{Deserialize, Serialize};
use transport::Bytes;
use witness_client::Manifest;

const VERSION: u8 = 1;
/// So many lines, or names of chunks, fit in an entry with room to spare.
const ITEMS_PER_ENTRY: usize = 10_000;
/// The check of a line that is disputed.
pub(crate) const DISPUTED: [u8; 6] = [0xff; 6];

/// One entry of the issuer's register, or the sum of several.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contents {
    /// The older lines. It comes first, since keepers read it too.
    pub manifest: Manifest,
    /// The newer ones: for a run and an account, the request.
    lines: BTreeMap<(Day, [u8; 8]), [u8; 6]>,
    /// By seat, keepers' processes that were running before these contents were last complete. See [`crate::continuity`].
    pub(crate) processes: Vec<Option<ProcessId>>,
}

/// What is known of an account's request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Verdict {
    /// The account has no line.
    First,
    /// Its line is of this request.
    Retry,
    /// Its line is of another request, whose check begins so.
    Second([u8; 5]),
    Disputed,
}

impl Verdict {
    /// The verdict of two places that may each hold a line of the account.
    pub fn and(self, other: Self) -> Self {
        match (self, other) {
            (Self::First, only) | (only, Self::First) => only,
            _ if self == other => self,
            _ => Self::Disputed,
        }
    }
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

    /// The reverse of [`of`](Self::of). There is always at least one. Only the last names processes, since that speaks for the whole.
    pub fn entries(&self) -> Vec<Bytes> {
        let (mut chunks, mut lines) = (self.manifest.chunks.iter().copied(), self.lines.iter());
        let count = chunks.len().max(lines.len()).div_ceil(ITEMS_PER_ENTRY).max(1);
        let next = |number| {
            let manifest =
                Manifest { chunks: chunks.by_ref().take(ITEMS_PER_ENTRY).collect(), ..self.manifest };
            let lines = lines.by_ref().take(ITEMS_PER_ENTRY).map(|(name, check)| (*name, *check)).collect();
            let processes = if number == count { self.processes.clone() } else { Vec::new() };
            Bytes::from(encode(&(VERSION, Self { manifest, lines, processes })))
        };
        (1..=count).map(next).collect()
    }

    /// The lines that are in no chunk yet, by run.
    pub fn lines(&self) -> impl ExactSizeIterator<Item = (Day, Fingerprint)> {
        self.lines.iter().map(|(&(run, name), &check)| (run, Fingerprint { name, check }))
    }

    /// How many keepers' processes it names.
    pub fn keepers_noted(&self) -> usize {
        self.processes.iter().flatten().count()
    }

    pub(crate) fn add(&mut self, mut other: Self) {
        other.forget_before(self.manifest.first_run);
        self.forget_before(other.manifest.first_run);
        other.lines().for_each(|(run, line)| self.enter(run, line));
        self.manifest.chunks.extend(other.manifest.chunks);
        if !other.processes.is_empty() {
            self.processes = other.processes;
        }
    }

    pub(crate) fn enter(&mut self, run: Day, line: Fingerprint) {
        match self.lines.entry((run, line.name)) {
            Entry::Vacant(place) => _ = place.insert(line.check),
            Entry::Occupied(mut held) if *held.get() != line.check => _ = held.insert(DISPUTED),
            Entry::Occupied(_) => {}
        }
    }

    /// What the lines say, without the chunks.
    pub(crate) fn look_up(&self, run: Day, request: Fingerprint) -> Verdict {
        match self.lines.get(&(run, request.name)) {
            None => Verdict::First,
            Some(&DISPUTED) => Verdict::Disputed,
            Some(check) if *check == request.check => Verdict::Retry,
            Some(&[start @ .., _]) => Verdict::Second(start),
        }
    }

    pub(crate) fn retain_lines(&mut self, keep: impl Fn(Day, Fingerprint) -> bool) {
        self.lines.retain(|&(run, name), &mut check| keep(run, Fingerprint { name, check }));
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
        Self { manifest, ..Self::default() }
    }
}

#[cfg(test)]
mod tests {
    use witness_client::ChunkName;

    use super::*;

    fn request(account: u64, which: u8) -> Fingerprint {
        Fingerprint { name: account.to_le_bytes(), check: [which; 6] }
    }

    fn with_line(run: u32, line: Fingerprint) -> Contents {
        let mut contents = Contents::default();
        contents.enter(Day(run), line);
        contents
    }

    #[test]
    fn an_account_has_one_line_for_each_run() {
        let contents = with_line(5, request(1, 1));
        let verdicts = [(5, 2), (5, 1), (6, 2)].map(|(run, it)| contents.look_up(Day(run), request(1, it)));
        assert_eq!(verdicts, [Verdict::Second([1; 5]), Verdict::Retry, Verdict::First]);
    }

    #[test]
    fn a_lost_request_that_turns_up_later_is_not_signed_beside_the_one_that_took_its_place() {
        let [lost, new] = [1, 2].map(|which| with_line(5, request(1, which)));
        let mut sum = new.clone();
        for other in [&lost, &new, &lost] {
            sum.add(other.clone());
            for asked in [1, 2, 3].map(|which| request(1, which)) {
                assert_eq!(sum.look_up(Day(5), asked), Verdict::Disputed);
                assert_eq!(lost.look_up(Day(5), asked).and(new.look_up(Day(5), asked)), Verdict::Disputed);
            }
        }
    }

    #[test]
    fn any_number_of_lines_and_chunks_come_back_from_entries_that_a_keeper_takes() {
        let mut contents = Contents { processes: vec![Some(ProcessId(u64::MAX)); 6], ..Contents::default() };
        for number in 0..100_000u64 {
            contents.enter(Day(u32::MAX), request(number, 0xfe));
            contents.manifest.chunks.insert(ChunkName::of(u32::MAX, &(number / 2).to_le_bytes()));
        }
        let entries = contents.entries();
        assert!(entries.iter().all(|entry| entry.len() <= register::MAX_ENTRY_BYTES));
        let named = entries.iter().flat_map(|entry| Manifest::of_entry(entry).unwrap().chunks);
        assert!(named.eq(contents.manifest.chunks.iter().copied()));
        assert!(Contents::of(&entries).unwrap() == contents);
        assert_eq!(Contents::of(&entries[..entries.len() - 1]).unwrap().processes, []);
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
        let mut contents = with_line(5, request(1, 7));
        (contents.manifest.first_run, contents.processes) = (3, vec![None, Some(ProcessId(9))]);
        assert_eq!(hex::encode(&contents.entries()[0]), "0103000105010000000000000007070707070702000109");
        assert!(Contents::of(&[vec![2].into()]).unwrap_err().to_string().contains("upgrade"));
    }
}
