//! Random histories of the real [`is_safe`] and the witnesses' real [`EntryStore`].
//!
//! Any number of ledgers bid at once, each from any earlier log. Every request may be lost, late or repeated, and the power may
//! fail in any write. The fourth witness always says whatever helps a ledger most, which covers one that forgets.

use std::{fs, os::unix::fs::MetadataExt, path::Path};

use bytes::Bytes;
use keeper::EntryStore;
use tlog::{Checkpoint, Hash, Signer, Tree};
use witness_client::{AddEntries, Ballot, Held, LogKey, Proposal};

use super::is_safe;

const SEED: [u8; 32] = [1; 32];
const HONEST: usize = 3;
const QUORUM: usize = 3;

/// One ledger's attempt to have `log` signed.
struct Attempt {
    log: Vec<Bytes>,
    tree: Tree,
    ballot: Ballot,
    /// The vote that each honest witness showed with its promise.
    promises: [Option<Option<Ballot>>; HONEST],
    is_won: bool,
    holders: [bool; HONEST],
}

struct Dice(Hash);

impl Dice {
    fn below(&mut self, bound: usize) -> usize {
        self.0 = Hash::of(&self.0.0);
        u32::from_le_bytes(*self.0.0.first_chunk().unwrap()) as usize % bound
    }

    /// Mostly one of the last few.
    fn recent(&mut self, bound: usize) -> usize {
        let reach = [1, 2, 3, bound][self.below(4)].min(bound);
        bound - 1 - self.below(reach)
    }
}

impl Attempt {
    fn after(earlier: &[Self], dice: &mut Dice) -> Self {
        let mut log = match earlier.len() {
            0 => Vec::new(),
            count => earlier[dice.recent(count)].log.clone(),
        };
        log.truncate(dice.recent(log.len() + 1));
        log.extend((0..dice.below(3)).map(|_| Bytes::from(vec![dice.below(2) as u8])));
        let tree: Tree = log.iter().map(|entry| Hash::leaf(entry)).collect();
        let number = (earlier.len() + dice.below(2)) as u64;
        let ballot = Ballot { number, size: tree.size(), root: tree.root(tree.size()).unwrap() };
        Self { log, tree, ballot, promises: [None; _], is_won: false, holders: [false; _] }
    }

    /// The liar shows no vote, and the ledger may know of any lower ballot that was `won`.
    fn wins(&self, won: &[Ballot], quorum: usize) -> bool {
        let votes = Vec::from_iter(self.promises.into_iter().flatten().chain([None]));
        let mut known = won.iter().copied().map(Some).chain([None]).filter(|it| *it <= Some(self.ballot));
        known.any(|known| is_safe(&self.tree, self.ballot.size, known, &votes, quorum))
    }

    fn is_signed(&self) -> bool {
        self.holders.iter().filter(|holds| **holds).count() + 1 >= QUORUM
    }
}

/// The logs that were signed in one history, if a ballot takes `quorum` promises. With `damage`, a power cut can tear even a
/// file that was synced and renamed. Without it, each witness must always have the entries of its vote.
fn signed_logs(seed: u32, quorum: usize, damage: bool) -> Vec<Vec<Bytes>> {
    let (key, log_key) = (LogKey::new(&SEED.into()), Signer::log("log", &SEED).vkey());
    // In memory if possible, since there are thousands of syncs.
    let folder = || tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir()).unwrap();
    let open = |folder: &Path| EntryStore::open(folder, &log_key).unwrap();
    let folders = [(); HONEST].map(|()| folder());
    let mut copies = folders.each_ref().map(|folder| open(folder.path()));
    let (mut dice, mut attempts, mut won) = (Dice(Hash::of(&seed.to_le_bytes())), Vec::new(), Vec::new());
    for _ in 0..150 {
        if attempts.is_empty() || dice.below(12) == 0 {
            attempts.push(Attempt::after(&attempts, &mut dice));
        }
        let (at, n) = (dice.recent(attempts.len()), dice.below(HONEST));
        let (attempt, folder) = (&mut attempts[at], folders[n].path());
        let (ballot, size) = (attempt.ballot, attempt.log.len());
        if !attempt.is_won || dice.below(8) == 0 {
            let standing = copies[n].promise(key.prepare(ballot)).unwrap();
            if [standing.promise, standing.vote].iter().flatten().all(|it| it.ballot <= ballot) {
                attempt.promises[n] = Some(standing.vote.map(|it| it.ballot));
            }
            if !attempt.is_won && attempt.wins(&won, quorum) {
                attempt.is_won = true;
                won.push(ballot);
            }
        } else {
            let end = dice.recent(size + 1);
            let from =
                (dice.below(end + 1) * dice.below(2)).max(end.saturating_sub(witness_client::PAGE_ENTRIES));
            let proposal = key.propose(end as u64, attempt.tree.root(end as u64).unwrap(), ballot);
            let request = AddEntries::new(proposal, &attempt.tree, &attempt.log[from..end]).unwrap();
            let file = folder.join("entries");
            let inode = || fs::metadata(&file).unwrap().ino();
            let (before, old_inode) = (fs::read(&file).unwrap(), inode());
            let held = copies[n].add(request.prove().unwrap(), &Checkpoint::empty("log")).unwrap();
            if dice.below(6) == 0 {
                // The power fails before the answer, and the write of the entries has got to any point.
                let after = fs::read(&file).unwrap();
                let same = before.iter().zip(&after).take_while(|(old, new)| old == new).count();
                let torn = &after[..same + dice.below(after.len() - same + 1)];
                let torn = if damage || inode() == old_inode { torn } else { &after };
                fs::write(&file, [&before, torn][dice.below(2)]).unwrap();
                copies[n] = open(folder);
            } else if end == size && held == Some(Held { size: ballot.size, root: ballot.root }) {
                attempt.holders[n] = true;
            }
        }
        if dice.below(10) == 0 {
            copies[n] = open(folder);
        }
        assert!(
            damage || gives_its_vote(&mut copies[n], key.prepare(ballot)),
            "history {seed} lost a vote's entries"
        );
    }
    attempts.into_iter().filter(Attempt::is_signed).map(|attempt| attempt.log).collect()
}

/// `seen` is a request that it has had already, and so changes nothing.
fn gives_its_vote(copy: &mut EntryStore, seen: Proposal) -> bool {
    let mut tree = Tree::default();
    while let page @ [_, ..] = &copy.page(tree.size() as usize).unwrap()[..] {
        page.iter().for_each(|entry| tree.push(Hash::leaf(entry)));
    }
    copy.promise(seen).unwrap().vote.is_none_or(|vote| tree.root(vote.size) == Some(vote.root))
}

fn is_forked(logs: &[Vec<Bytes>]) -> bool {
    let longest = logs.iter().max_by_key(|log| log.len());
    longest.is_some_and(|longest| logs.iter().any(|log| !longest.starts_with(log)))
}

#[test]
fn p4_all_that_is_signed_is_one_history_whatever_ledgers_race_and_whatever_one_witness_says() {
    let mut signed = 0;
    for seed in 0..300 {
        let logs = signed_logs(seed, QUORUM, true);
        assert!(!is_forked(&logs), "history {seed} signed {logs:?}");
        signed += logs.len();
    }
    assert!(signed > 300, "only {signed} trees were signed");
}

#[test]
fn f10_a_witness_has_the_entries_of_its_vote_wherever_a_replacement_is_cut_short() {
    assert!((0..300).all(|seed| !is_forked(&signed_logs(seed, QUORUM, false))));
}

#[test]
fn the_histories_show_a_fork_if_a_ballot_takes_one_promise_fewer() {
    assert!((0..300).any(|seed| is_forked(&signed_logs(seed, QUORUM - 1, true))));
}
