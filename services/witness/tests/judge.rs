//! The rules alone, with no sockets or disks.

mod common;

use common::{Branch, policy, signer};
use tlog::{Hash, Signed};
use witness::{Judge, Refusal};

/// A witness that has just started with `own` on its disk, and has heard `reports`.
fn started(own: Option<&Signed>, reports: &[Option<&Signed>]) -> Judge {
    let mut judge = Judge::new(&policy(), own);
    (1..).zip(reports).for_each(|(peer, report)| judge.hear(&signer(peer).vkey(), *report));
    judge
}

/// Follows 409s from `old` as a log would. Returns how many requests it took.
fn offer(judge: &mut Judge, branch: &Branch, signed: &Signed, mut old: u64) -> Result<usize, Refusal> {
    let (size, mut tried) = (signed.checkpoint().size, Vec::new());
    loop {
        tried.push(old);
        match judge.judge(old, &branch.proof(old, size), signed.clone()) {
            Ok(approved) => {
                judge.accept(&approved);
                return Ok(tried.len());
            }
            Err(Refusal::ProveFrom(next)) if next <= size && !tried.contains(&next) => old = next,
            Err(refusal) => return Err(refusal),
        }
    }
}

#[test]
fn in_every_case_it_cosigns_exactly_when_its_disk_and_two_peers_agree() {
    let (main, fork) = (Branch::main(), Branch::fork_after(2));
    let offered = main.at(9);
    // What a disk or a peer may hold, and whether the offered checkpoint extends it.
    let mut claims = vec![(None, true), (Some(main.at(12)), false)];
    claims.extend([3, 4, 7, 9].map(|size| (Some(main.at(size)), true)));
    claims.extend([3, 5, 7, 9, 12].map(|size| (Some(fork.at(size)), false)));

    let n = claims.len();
    let mut most_requests = 0;
    for case in 0..n.pow(4) {
        let [own, peers @ ..] = [0, 1, 2, 3].map(|digit| &claims[case / n.pow(digit) % n]);
        for (answered, guess) in (0..=3).flat_map(|answered| [0, 3, 6, 9].map(|guess| (answered, guess))) {
            let peers = &peers[..answered];
            let reports: Vec<_> = peers.iter().map(|(report, _)| report.as_ref()).collect();
            let outcome = offer(&mut started(own.0.as_ref(), &reports), &main, &offered, guess);
            let expected = own.1 && peers.iter().filter(|(_, extended)| *extended).count() >= 2;
            assert_eq!(
                outcome.is_ok(),
                expected,
                "case {case}, {answered} answers, from {guess}: {outcome:?}"
            );
            most_requests = most_requests.max(outcome.unwrap_or(0));
        }
    }
    assert_eq!(most_requests, 5, "a wrong guess, and then one request for each of four sizes");
}

#[test]
fn an_ordinary_restart_costs_no_extra_request() {
    let main = Branch::main();
    let last = main.at(5);
    assert_eq!(offer(&mut started(Some(&last), &[Some(&last); 2]), &main, &main.at(6), 5), Ok(1));
    assert_eq!(offer(&mut started(None, &[Some(&last); 2]), &main, &main.at(6), 5), Ok(1));
    assert_eq!(offer(&mut started(None, &[None; 2]), &main, &main.at(0), 0), Ok(1));
}

#[test]
fn a_peer_counts_once_and_cannot_change_its_answer() {
    let main = Branch::main();
    let mut judge = started(None, &[None]);
    judge.hear(&signer(1).vkey(), Some(&main.at(50)));
    assert_eq!(offer(&mut judge, &main, &main.at(6), 0), Err(Refusal::AwaitingPeers));
    judge.hear(&signer(2).vkey(), None);
    assert_eq!(offer(&mut judge, &main, &main.at(6), 0), Ok(1));
}

#[test]
fn proofs_for_one_checkpoint_do_not_count_for_another() {
    let (main, fork) = (Branch::main(), Branch::fork_after(4));
    let mut judge = started(None, &[Some(&main.at(3)), Some(&main.at(7))]);
    assert_eq!(judge.judge(7, &main.proof(7, 9), main.at(9)).unwrap_err(), Refusal::ProveFrom(3));
    assert_eq!(judge.judge(3, &fork.proof(3, 9), fork.at(9)).unwrap_err(), Refusal::ProveFrom(7));
}

#[test]
fn a_stranger_with_junk_proofs_and_old_checkpoints_cannot_undo_progress() {
    let main = Branch::main();
    let mut judge = started(None, &[Some(&main.at(3)), Some(&main.at(7))]);
    assert_eq!(judge.judge(3, &main.proof(3, 99), main.at(99)).unwrap_err(), Refusal::ProveFrom(7));
    for (old, size) in (8..=99).flat_map(|size| [(3, size), (7, size)]) {
        assert!(judge.judge(old, &[Hash::default()], main.at(size)).is_err());
    }
    assert!(judge.judge(7, &main.proof(7, 99), main.at(99)).is_ok());
}
