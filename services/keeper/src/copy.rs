//! The keeper's copy of the entries of release 0.1's ledger, which goes on working while its witnesses are upgraded.
//!
//! A signed checkpoint binds the log to its entries for good. If the log then lost them, it would sign others in their
//! place. So it leaves them with a quorum of keepers first, under a [`Proposal`].
//!
//! The keeper is an acceptor, as in Paxos (`ledger/src/import/votes.rs`). It *promises* to heed no lower [`Ballot`] than the highest
//! that it has seen, and *votes* for a ballot by keeping all its entries. Both are on its disk before it answers. Other entries
//! give way to those of a higher ballot, but never if they are known to be cosigned, since the log's key may be in a cheat's hands.
//!
//! **Invariant.** The keeper has the entries of its vote, since a ledger may be unable to go on without them. So their file is
//! only appended to, or replaced whole. Entries that differ from it go to a *draft*, which is a second copy. Once that has a
//! whole proposal it is renamed, which changes the entries and the vote in one step.

use std::{
    fs::{self, File},
    io::{self, BufReader, Read},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use merkle_tree::Tree;
use tlog::{Checkpoint, Hash, VerifierKey, verify_consistency};
use transport::Bytes;
use witness_client::{
    AcceptorState, Ballot, Held, MAX_PAGE_BYTES, PAGE_ENTRIES, Proposal, Proven, is_entry_length,
};

/// Each entry in turn, after its length in four bytes. The last of each request has [`SEALED`] set in its length, and is
/// followed by its proposal's ballot and signature.
const FILE: &str = "entries";
/// The same for the draft. Nothing rests on it, so a restart forgets it, and the next vote or failure of the disk removes it.
const DRAFT_FILE: &str = "entries.draft";
/// An [`AcceptorState`]. A later vote may be in the last seal of the entries, which saves a second sync.
const STANDING_FILE: &str = "ballot";
const LENGTH_BYTES: usize = 4;
const SEAL_BYTES: usize = 8 + 8 + 32 + 64;
const SEALED: u32 = 1 << 31;

/// The most disk that a log can take from a keeper, and as much again for a draft. It is far more than the log's other roles can hold in memory.
const MAX_COPY_BYTES: u64 = 64 << 30;
/// The same for memory, of which each entry takes 72 bytes however short it is.
const MAX_COPY_ENTRIES: u64 = 1 << 26;

/// The entries, with the promise and the vote.
pub struct EntryStore {
    folder: PathBuf,
    kept: Entries,
    draft: Option<Entries>,
    standing: AcceptorState,
    /// Whether a draft has been renamed, and the folder not synced since. Nothing is promised or voted for meanwhile.
    is_name_unsynced: bool,
    /// How many entries have been seen to hash to a root that the witness beside this keeper cosigned.
    firm: u64,
}

/// Entries in a file.
struct Entries {
    file: File,
    tree: Tree,
    /// Where in the file each entry's record ends.
    ends: Vec<u64>,
}

/// A proposal's ballot and signature. Its other fields follow from the entries.
type Seal = (Ballot, [[u8; 32]; 2]);

impl EntryStore {
    /// Whatever `log` has not signed a proposal for is left out: a torn end, or all that follows any other damage.
    pub fn open(folder: &Path, log: &VerifierKey) -> io::Result<Self> {
        let file = open_file(&folder.join(FILE))?;
        // A process that was killed may have written entries, and not synced them.
        file.sync_all()?;
        File::open(folder)?.sync_all()?;
        let (mut reader, mut seals) = (BufReader::new(file.try_clone()?), Vec::new());
        let stored = match fs::read(folder.join(STANDING_FILE)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
            read => read?,
        };
        let standing =
            postcard::from_bytes(&stored).ok().filter(|it: &AcceptorState| it.is_by(log)).unwrap_or_default();
        let mut copy = Entries { file, tree: Tree::default(), ends: Vec::new() };
        while let Some((entry, seal)) = next_record(&mut reader) {
            copy.note(&entry, seal);
            seals.extend(seal.map(|seal| (copy.tree.size(), seal)));
        }
        let last = seals.into_iter().rev().find_map(|(size, (ballot, signature))| {
            Some(Proposal { size, root: copy.tree.root(size)?, ballot, signature }).filter(|it| it.is_by(log))
        });
        copy.truncate(last.map_or(0, |proposal| proposal.size));
        let standing = last.map_or(standing, |last| standing.after_keeping(last));
        Ok(Self {
            folder: folder.into(),
            kept: copy,
            draft: None,
            standing,
            is_name_unsynced: false,
            firm: 0,
        })
    }

    /// Heeds no lower ballot than that of `request` from now on. Blocks on the disk, unless it has promised as much.
    pub fn promise(&mut self, request: Proposal) -> io::Result<AcceptorState> {
        let stored = self.sync_name().and_then(|()| self.store(self.standing.after_seeing(request)));
        stored.inspect_err(|_| self.remove_draft())?;
        Ok(self.standing)
    }

    /// Blocks on the disk, unless nothing is new. `None` if it has promised a higher ballot, is full, or if other entries were
    /// `cosigned`.
    pub fn add(&mut self, request: Proven, cosigned: &Checkpoint) -> io::Result<Option<Held>> {
        self.try_to_add(request, cosigned).inspect_err(|_| self.remove_draft())
    }

    fn try_to_add(&mut self, request: Proven, cosigned: &Checkpoint) -> io::Result<Option<Held>> {
        let proposal = request.proposal;
        // This also stores the last vote, whose seal may be the last no longer.
        if self.promise(proposal)?.promise.is_some_and(|it| it.ballot > proposal.ballot) {
            return Ok(None);
        }
        if self.kept.tree.root(cosigned.size) == Some(cosigned.root) {
            self.firm = self.firm.max(cosigned.size);
        }
        if !self.kept.holds(&proposal) {
            let first = self.kept.first_lacking(&request);
            if first != Some(self.kept.tree.size()) {
                return self.add_to_draft(&request, first);
            }
            if !self.kept.write(self.kept.tree.size(), &request)? {
                return Ok(None);
            }
            self.standing = self.standing.after_keeping(proposal);
        }
        self.store(self.standing.after_keeping(proposal))?;
        if proposal.is_whole() {
            self.remove_draft();
        }
        Ok(self.kept.held(&proposal))
    }

    /// The first entries from number `from` on.
    pub fn page(&self, from: usize) -> io::Result<Vec<Bytes>> {
        self.kept.page(from)
    }

    /// For a request that the kept entries neither hold nor can append. If it follows them, they differ at `differs_at`.
    fn add_to_draft(&mut self, request: &Proven, differs_at: Option<u64>) -> io::Result<Option<Held>> {
        let (proposal, path) = (request.proposal, self.folder.join(DRAFT_FILE));
        let is_firm = |draft: &&Entries| draft.tree.root(self.firm) == self.kept.tree.root(self.firm);
        let in_draft = self.draft.as_ref().filter(is_firm).and_then(|draft| draft.first_lacking(request));
        let Some(first) = in_draft.or(differs_at) else { return Ok(self.kept.held(&proposal)) };
        if first < self.firm {
            return Ok(None);
        }
        let mut draft = match self.draft.take().filter(|_| in_draft.is_some()) {
            Some(draft) => draft,
            None => self.kept.copy_to(&path, first)?,
        };
        let is_written = if first < proposal.size {
            draft.write(first, request)?
        } else if proposal.is_whole() {
            // The entries came under another ballot, and the last seal must be this vote.
            let entries = draft.page(first as usize - 1)?[..1].to_vec();
            draft.write(first - 1, &Proven { proposal, consistency: Vec::new(), entries })?
        } else {
            true
        };
        let held = draft.held(&proposal).filter(|_| is_written);
        if is_written && proposal.is_whole() {
            // Commit point. Crash earlier: the old vote and its entries. Crash later: the new vote and its entries.
            fs::rename(path, self.folder.join(FILE))?;
            (self.kept, self.is_name_unsynced) = (draft, true);
            self.standing = self.standing.after_keeping(proposal);
            self.sync_name()?;
        } else {
            self.draft = Some(draft);
        }
        Ok(held)
    }

    /// After any failure too, since the draft may be what has filled the disk.
    fn remove_draft(&mut self) {
        self.draft = None;
        _ = fs::remove_file(self.folder.join(DRAFT_FILE));
    }

    fn sync_name(&mut self) -> io::Result<()> {
        if self.is_name_unsynced {
            File::open(&self.folder)?.sync_all()?;
            self.is_name_unsynced = false;
        }
        Ok(())
    }

    fn store(&mut self, standing: AcceptorState) -> io::Result<()> {
        if standing != self.standing {
            let bytes = postcard::to_stdvec(&standing).expect("bytes and numbers always encode");
            platform::replace_file(self.folder.join(STANDING_FILE), &bytes)
                .map_err(|why| io::Error::other(format!("{why:#}")))?;
            self.standing = standing;
        }
        Ok(())
    }
}

impl Entries {
    fn holds(&self, proposal: &Proposal) -> bool {
        self.tree.root(proposal.size) == Some(proposal.root)
    }

    fn held(&self, proposal: &Proposal) -> Option<Held> {
        let size = self.tree.size().min(proposal.size);
        self.tree.root(size).map(|root| Held { size, root })
    }

    /// The number of the request's first entry that is not here, or its end. `None` if those before the request are not here.
    fn first_lacking(&self, Proven { proposal, consistency, entries }: &Proven) -> Option<u64> {
        let from = proposal.size - entries.len() as u64;
        let before = Checkpoint { size: from, root: self.tree.root(from)?, ..proposal.head() };
        verify_consistency(&before, &proposal.head(), consistency).ok()?;
        let is_held = |(index, entry): &(u64, &Bytes)| self.tree.leaf(*index) == Some(Hash::leaf(entry));
        let first = from + (from..proposal.size).zip(entries).take_while(is_held).count() as u64;
        (first < proposal.size || self.holds(proposal)).then_some(first)
    }

    /// Ends the file with the request's entries from number `first` on, and syncs it. False if it is full.
    fn write(&mut self, first: u64, Proven { proposal, entries, .. }: &Proven) -> io::Result<bool> {
        let start = self.start_of(first as usize);
        if start >= MAX_COPY_BYTES || first >= MAX_COPY_ENTRIES {
            return Ok(false);
        }
        self.truncate(first);
        let new = &entries[entries.len() - (proposal.size - first) as usize..];
        let seal = Some((proposal.ballot, proposal.signature));
        let records =
            || new.iter().zip(first + 1..).map(|(it, end)| (it, seal.filter(|_| end == proposal.size)));
        self.file.set_len(start)?;
        self.file
            .write_all_at(&records().flat_map(|(it, seal)| record(it, seal)).collect::<Vec<_>>(), start)?;
        self.file.sync_data()?;
        records().for_each(|(entry, seal)| self.note(entry, seal));
        Ok(true)
    }

    /// The first `size` of them, in a file that is not yet synced.
    fn copy_to(&self, path: &Path, size: u64) -> io::Result<Self> {
        let (file, length) = (open_file(path)?, self.start_of(size as usize));
        for at in (0..length).step_by(MAX_PAGE_BYTES) {
            let mut bytes = vec![0; MAX_PAGE_BYTES.min((length - at) as usize)];
            self.file.read_exact_at(&mut bytes, at)?;
            file.write_all_at(&bytes, at)?;
        }
        let tree = (0..size).filter_map(|index| self.tree.leaf(index)).collect();
        Ok(Self { file, tree, ends: self.ends[..size as usize].to_vec() })
    }

    fn page(&self, from: usize) -> io::Result<Vec<Bytes>> {
        let read = |index| {
            let start = self.start_of(index);
            let mut record = vec![0; (self.ends[index] - start) as usize];
            self.file.read_exact_at(&mut record, start)?;
            Ok(next_record(&mut &record[..]).ok_or(io::ErrorKind::InvalidData)?.0.into())
        };
        (from..self.ends.len()).take(PAGE_ENTRIES).map(read).collect()
    }

    fn note(&mut self, entry: &[u8], seal: Option<Seal>) {
        let length = LENGTH_BYTES + entry.len() + seal.map_or(0, |_| SEAL_BYTES);
        self.tree.push(Hash::leaf(entry));
        self.ends.push(self.start_of(self.ends.len()) + length as u64);
    }

    /// In memory only. The file is cut before it is next written.
    fn truncate(&mut self, size: u64) {
        if size < self.tree.size() {
            self.tree = (0..size).filter_map(|index| self.tree.leaf(index)).collect();
            self.ends.truncate(size as usize);
        }
    }

    fn start_of(&self, index: usize) -> u64 {
        self.ends[..index].last().copied().unwrap_or(0)
    }
}

fn open_file(path: &Path) -> io::Result<File> {
    File::options().read(true).write(true).create(true).truncate(false).open(path)
}

fn record(entry: &[u8], seal: Option<Seal>) -> Vec<u8> {
    let length = entry.len() as u32 | seal.map_or(0, |_| SEALED);
    let seal = seal.map(|(Ballot { number, size, root }, signature)| {
        [&number.to_le_bytes()[..], &size.to_le_bytes(), &root.0, signature.as_flattened()].concat()
    });
    [&length.to_le_bytes(), entry, &seal.unwrap_or_default()].concat()
}

fn next_record(reader: &mut impl Read) -> Option<(Vec<u8>, Option<Seal>)> {
    let mut length = [0; LENGTH_BYTES];
    reader.read_exact(&mut length).ok()?;
    let length = u32::from_le_bytes(length);
    let mut entry = vec![0; Some((length & !SEALED) as usize).filter(|length| is_entry_length(*length))?];
    reader.read_exact(&mut entry).ok()?;
    if length & SEALED == 0 {
        return Some((entry, None));
    }
    let (mut number, mut size, mut root, mut signature) = ([0; 8], [0; 8], Hash::default(), [[0; 32]; 2]);
    for field in [&mut number[..], &mut size, &mut root.0, signature.as_flattened_mut()] {
        reader.read_exact(field).ok()?;
    }
    let ballot = Ballot { number: u64::from_le_bytes(number), size: u64::from_le_bytes(size), root };
    Some((entry, Some((ballot, signature))))
}

#[cfg(test)]
mod tests {
    use power_cut::{Disk, Survivors, Syncs};
    use tlog::Signer;
    use witness_client::{AddEntries, LogKey};

    use super::*;

    const SEED: [u8; 32] = [1; 32];

    fn open(folder: &tempfile::TempDir) -> EntryStore {
        EntryStore::open(folder.path(), &Signer::log("log", &SEED).vkey()).unwrap()
    }

    /// `log` is a ballot's number and then a letter for each entry. The request is for those from number `from` on, and leaves
    /// out any capitals at the end.
    fn request(log: &str, from: usize) -> AddEntries {
        let (number, log) = log.split_at(1);
        let entries: Vec<Bytes> =
            log.bytes().map(|letter| vec![letter.to_ascii_lowercase()].into()).collect();
        let tree: Tree = entries.iter().map(|entry| Hash::leaf(entry)).collect();
        let (size, end) = (tree.size(), log.bytes().filter(u8::is_ascii_lowercase).count());
        let ballot = Ballot { number: number.parse().unwrap(), size, root: tree.root(size).unwrap() };
        let proposal = LogKey::new(&SEED.into()).propose(end as u64, tree.root(end as u64).unwrap(), ballot);
        AddEntries::new(proposal, &tree, &entries[from..end]).unwrap()
    }

    /// Whether the copy says that it now holds `log`, and the letters that it does hold.
    fn add(copy: &mut EntryStore, log: &str, from: usize) -> (bool, String) {
        let request = request(log, from);
        let Proposal { size, root, .. } = request.proposal;
        let held = copy.add(request.prove().unwrap(), &Checkpoint::empty("log")).unwrap();
        let letters = String::from_utf8(copy.page(0).unwrap().concat()).unwrap();
        (held == Some(Held { size, root }), letters)
    }

    #[test]
    fn only_entries_that_the_log_signed_are_taken() {
        assert!(AddEntries { proposal: request("1abd", 1).proposal, ..request("1abc", 1) }.prove().is_err());
        let mut longer = request("1abc", 3);
        longer.entries.push((vec![b'd'].into(), Vec::new()));
        assert!(longer.prove().is_err());
    }

    #[test]
    fn a_replay_or_a_gap_changes_nothing_and_only_a_higher_ballot_replaces_the_end() {
        let folder = tempfile::tempdir().unwrap();
        let mut copy = open(&folder);
        assert_eq!(add(&mut copy, "2abcd", 0), (true, "abcd".into()));
        assert_eq!(add(&mut copy, "2abCD", 0), (true, "abcd".into()));
        assert_eq!(add(&mut copy, "1abx", 0), (false, "abcd".into()));
        assert_eq!(add(&mut copy, "1abcd", 4), (false, "abcd".into()));
        assert_eq!(add(&mut copy, "3abcdef", 5), (false, "abcd".into()));
        assert_eq!(add(&mut copy, "4abx", 3), (false, "abcd".into()));
        assert_eq!(add(&mut copy, "5abxde", 4), (false, "abcd".into()));
        assert_eq!(add(&mut open(&folder), "4abx", 0), (false, "abcd".into()));
        assert_eq!(add(&mut copy, "6abx", 0), (true, "abx".into()));
        assert_eq!(add(&mut open(&folder), "6abx", 3), (true, "abx".into()));
    }

    #[test]
    fn a_vote_is_only_for_a_whole_proposal_that_is_kept() {
        let folder = tempfile::tempdir().unwrap();
        let vote_after = |log, from| {
            add(&mut open(&folder), log, from);
            open(&folder).standing.vote.map(|vote| vote.ballot.number)
        };
        assert_eq!(vote_after("1abC", 0), None);
        assert_eq!(vote_after("1abc", 2), Some(1));
        assert_eq!(vote_after("2abx", 3), Some(1));
        assert_eq!(vote_after("3ab", 2), Some(3));
        assert_eq!(vote_after("4abcd", 3), Some(4));
        assert_eq!(vote_after("5abxY", 2), Some(4));
        assert_eq!(vote_after("5abxy", 3), Some(4));
        assert_eq!(vote_after("5abxy", 2), Some(5));
    }

    #[test]
    fn the_entries_of_a_vote_stay_until_all_those_of_the_next_have_come() {
        let folder = tempfile::tempdir().unwrap();
        let mut copy = open(&folder);
        add(&mut copy, "1abcd", 0);
        assert_eq!(add(&mut copy, "2abxYZ", 0), (true, "abcd".into()));
        assert_eq!(add(&mut copy, "3abxyzW", 3), (true, "abcd".into()));
        assert_eq!(add(&mut copy, "4abxy", 4), (true, "abxy".into()));
        let mut copy = open(&folder);
        assert_eq!(copy.standing.vote.map(|vote| vote.ballot.number), Some(4));
        assert_eq!(add(&mut copy, "5apQ", 0), (true, "abxy".into()));
        assert_eq!(add(&mut open(&folder), "5apq", 2), (false, "abxy".into()));
        assert!(add(&mut open(&folder), "6abxy", 4).0);
        assert!(!folder.path().join(DRAFT_FILE).exists());
    }

    /// The vote that it shows for a promise of ballot 9, and the letters that it holds.
    fn shown(copy: &mut EntryStore) -> io::Result<(u64, String)> {
        let vote = copy.promise(request("9a", 1).proposal)?.vote.unwrap();
        Ok((vote.ballot.number, String::from_utf8(copy.page(0)?.concat()).unwrap()))
    }

    fn on_a_disk(test: impl FnOnce(&tempfile::TempDir, &Disk) + Send) {
        let folder = tempfile::tempdir().unwrap();
        let disk = Disk::holding(folder.path()).unwrap();
        disk.run(|| test(&folder, &disk)).unwrap();
    }

    fn fails(copy: &mut EntryStore, log: &str, from: usize) -> bool {
        copy.add(request(log, from).prove().unwrap(), &Checkpoint::empty("log")).is_err()
    }

    #[test]
    fn a_power_cut_at_any_step_of_a_replacement_leaves_a_vote_with_its_entries() {
        on_a_disk(|folder, disk| {
            let mut copy = open(folder);
            add(&mut copy, "1abcd", 0);
            disk.take_crash_points();
            for (log, from) in [("2abxYZ", 0), ("2abxyz", 3), ("3apqR", 1), ("4apq", 3)] {
                assert!(add(&mut copy, log, from).0);
            }
            let images = disk.take_crash_points();
            disk.lose_unsynced(Survivors::Nothing).unwrap();
            assert_eq!(shown(&mut open(folder)).unwrap(), (4, "apq".into()));
            let after = |image| {
                disk.restore(image).unwrap();
                shown(&mut open(folder)).unwrap()
            };
            let expected = [(1, "abcd".into()), (2, "abxyz".into()), (4, "apq".into())];
            assert_eq!(std::collections::BTreeSet::from_iter(images.iter().map(after)), expected.into());
        });
    }

    #[test]
    fn a_vote_follows_its_entries_though_the_sync_of_their_new_name_fails() {
        for is_sent_again in [false, true] {
            on_a_disk(|folder, disk| {
                let mut copy = open(folder);
                add(&mut copy, "1abcd", 0);
                add(&mut copy, "2abxY", 0);
                disk.set_syncs(Syncs::FailForFolders);
                assert!(fails(&mut copy, "2abxy", 3) && fails(&mut copy, "2abxy", 4));
                disk.set_syncs(Syncs::Work);
                match is_sent_again {
                    true => assert!(add(&mut copy, "2abxy", 4).0),
                    false => assert_eq!(shown(&mut copy).unwrap(), (2, "abxy".into())),
                }
                disk.lose_unsynced(Survivors::Nothing).unwrap();
                assert_eq!(shown(&mut open(folder)).unwrap(), (2, "abxy".into()));
            });
        }
    }

    /// A draft can be what has filled the disk, and then no vote comes to remove it.
    #[test]
    fn a_write_that_fails_frees_the_room_that_a_draft_took() {
        for (restarts, log, from) in [(false, "2abxy", 3), (false, "3abcde", 4), (true, "3abcde", 4)] {
            on_a_disk(|folder, disk| {
                let mut copy = open(folder);
                add(&mut copy, "1abcd", 0);
                add(&mut copy, "2abxY", 0);
                if restarts {
                    copy = open(folder);
                }
                disk.set_syncs(Syncs::Fail);
                assert!(fails(&mut copy, log, from));
                assert!(!folder.path().join(DRAFT_FILE).exists(), "the draft keeps the disk full");
                disk.set_syncs(Syncs::Work);
                assert_eq!(add(&mut copy, "4abxy", 0), (true, "abxy".into()));
            });
        }
    }

    #[test]
    fn a_draft_does_not_replace_entries_that_were_cosigned_after_it_was_begun() {
        let folder = tempfile::tempdir().unwrap();
        let mut copy = open(&folder);
        add(&mut copy, "1abc", 0);
        add(&mut copy, "2axYZ", 0);
        let cosigned = request("1abc", 0).proposal.head();
        for from in [2, 0] {
            copy.add(request("2axyz", from).prove().unwrap(), &cosigned).unwrap();
            assert_eq!(copy.page(0).unwrap().concat(), b"abc");
        }
    }

    #[test]
    fn a_file_that_is_torn_or_damaged_anywhere_is_not_said_to_be_whole_and_is_mended() {
        let folder = tempfile::tempdir().unwrap();
        let (path, open) = (folder.path().join(FILE), || open(&folder));
        add(&mut open(), "1abc", 0);
        let whole = std::fs::read(&path).unwrap();
        for at in 0..whole.len() {
            let mut flipped = whole.clone();
            flipped[at] ^= 2;
            for file in [&whole[..at], &flipped] {
                std::fs::write(&path, file).unwrap();
                assert!(!add(&mut open(), "1abc", 3).0);
                assert!(add(&mut open(), "1abc", 0).0);
                assert_eq!(std::fs::read(&path).unwrap(), whole);
            }
        }
    }
}
