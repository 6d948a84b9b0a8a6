//! Trees, proofs and tiles, held against `ct-merkle`, which shares no code with them.

use ct_merkle::mem_backed_tree::MemoryBackedTree;
use log_copy::TileId;
use merkle_tree::Tree;
use rand::{RngExt, SeedableRng, rngs::StdRng};
use tlog::*;

type Oracle = MemoryBackedTree<sha2::Sha256, Vec<u8>>;

fn entry(index: u64) -> Vec<u8> {
    format!("entry {index}").into_bytes()
}

fn tree(size: u64) -> Tree {
    (0..size).map(|index| Hash::leaf(&entry(index))).collect()
}

fn head(tree: &Tree, size: u64) -> Checkpoint {
    Checkpoint { origin: "example.com/log".into(), size, root: tree.root(size).unwrap() }
}

fn flat(hashes: &[Hash]) -> Vec<u8> {
    hashes.iter().flat_map(|hash| hash.0).collect()
}

/// Every proof that differs from `proof` by one hash changed, dropped, added or moved.
fn forgeries(proof: &[Hash]) -> Vec<Vec<Hash>> {
    let edited = |edit: &dyn Fn(&mut Vec<Hash>)| {
        let mut forged = proof.to_vec();
        edit(&mut forged);
        forged
    };
    let changed = (0..proof.len()).map(|at| edited(&|forged| forged[at].0[at] ^= 1));
    let dropped = (0..proof.len()).map(|at| edited(&|forged| _ = forged.remove(at)));
    let added = (0..=proof.len()).map(|at| edited(&|forged| forged.insert(at, Hash::default())));
    let moved = (1..proof.len()).map(|at| edited(&|forged| forged.swap(at - 1, at)));
    changed.chain(dropped).chain(added).chain(moved).collect()
}

#[test]
fn roots_match_the_vectors() {
    let tree = tree(70_000);
    assert!(head(&tree, 0).text().ends_with("\n47DEQpj8HBSa+/TImW+5JCeuQeRkm5NMpJWZG3hSuFU=\n"));
    assert!(head(&tree, 300).text().ends_with("\nyjk9Apa+xeC43KuYO9H7fRRh9RLnJny4ljGtJv1m2Eg=\n"));
    assert!(head(&tree, 70_000).text().ends_with("\no5IPun8jmgcam9EHIfE0Gt3vuu3ttBx+JEN6nRa98Ao=\n"));
}

#[test]
fn roots_and_proofs_match_another_implementation_at_every_size() {
    let mut rng = StdRng::seed_from_u64(6962);
    let entries: Vec<Vec<u8>> =
        (0..2_100).map(|_| (0..rng.random_range(0..40)).map(|_| rng.random()).collect()).collect();
    let tree: Tree = entries.iter().map(|entry| Hash::leaf(entry)).collect();
    let (mut oracle, mut frontier) = (Oracle::new(), Frontier::default());
    assert_eq!(frontier.root(), tree.root(0).unwrap());

    for (size, entry) in (1..).zip(entries) {
        frontier.push(Hash::leaf(&entry));
        oracle.push(entry);
        let at = head(&tree, size);
        assert_eq!(at.root.0[..], oracle.root().as_bytes()[..]);
        assert_eq!((frontier.size(), frontier.root()), (size, at.root));

        let every = (0..size).filter(|_| size <= 70);
        for index in every.chain((0..8).map(|_| rng.random_range(0..size))) {
            let proof = tree.inclusion(index, size).unwrap();
            assert_eq!(flat(&proof), oracle.prove_inclusion(index as usize).as_bytes());
            verify_inclusion(&tree.leaf(index).unwrap(), index, &proof, &at).unwrap();

            let old = index + 1;
            let proof = tree.consistency(old, size).unwrap();
            assert_eq!(flat(&proof), oracle.prove_consistency((size - old) as usize).as_bytes());
            verify_consistency(&head(&tree, old), &at, &proof).unwrap();
        }
    }
}

#[test]
fn forged_inclusion_proofs_are_refused() {
    let tree = tree(40);
    for (size, index) in (1..=40).flat_map(|size| (0..size).map(move |index| (size, index))) {
        let (at, leaf) = (head(&tree, size), tree.leaf(index).unwrap());
        let proof = tree.inclusion(index, size).unwrap();
        for forged in forgeries(&proof) {
            assert!(verify_inclusion(&leaf, index, &forged, &at).is_err());
        }
        for elsewhere in (0..=size).filter(|other| *other != index) {
            assert!(verify_inclusion(&leaf, elsewhere, &proof, &at).is_err());
        }
        assert_eq!(verify_inclusion(&Hash::leaf(b"forged"), index, &proof, &at), Err(ProofError::WrongRoot));
    }
}

#[test]
fn forged_consistency_proofs_and_forks_are_refused() {
    let tree = tree(40);
    for (size, old) in (0..=40).flat_map(|size| (0..=size).map(move |old| (size, old))) {
        let (from, to, proof) = (head(&tree, old), head(&tree, size), tree.consistency(old, size).unwrap());
        verify_consistency(&from, &to, &proof).unwrap();
        for forged in forgeries(&proof) {
            assert!(verify_consistency(&from, &to, &forged).is_err());
        }
        assert_eq!(verify_consistency(&to, &from, &proof).is_ok(), old == size);
        assert!(
            verify_consistency(&Checkpoint { root: Hash::default(), ..from.clone() }, &to, &proof).is_err()
        );
        for changed in 0..old {
            let fork: Tree =
                (0..size).map(|i| Hash::leaf(&entry(if i == changed { 99 } else { i }))).collect();
            for proof in [&proof, &fork.consistency(old, size).unwrap()] {
                assert_eq!(verify_consistency(&from, &head(&fork, size), proof), Err(ProofError::WrongRoot));
            }
        }
    }
    let other = Checkpoint::empty("another/log");
    assert_eq!(verify_consistency(&other, &head(&tree, 1), &[]), Err(ProofError::DifferentLogs));
}

#[test]
fn extreme_numbers_are_refused_without_a_panic() {
    let (tree, edges) = (tree(5), [6, 1 << 32, 1 << 63, u64::MAX - 1, u64::MAX]);
    let claim = |size| Checkpoint { size, ..head(&tree, 5) };
    for (a, b) in edges.into_iter().flat_map(|a| edges.map(|b| (a, b))) {
        assert_eq!((tree.leaf(a), tree.root(a)), (None, None));
        assert_eq!((tree.inclusion(a, b), tree.consistency(a, b)), (None, None));
        assert_eq!(TileId { level: a as u8, index: b, width: a as u16 }.hashes(&tree), None);
        for proof in [0, 1, 64, 70].map(|length| vec![Hash::default(); length]) {
            assert!(verify_inclusion(&Hash::default(), a, &proof, &claim(b)).is_err());
            assert!(a == b || verify_consistency(&claim(a), &claim(b), &proof).is_err());
        }
    }
}

#[test]
fn tiles_hold_the_roots_that_another_implementation_computes() {
    let (size, tree) = (70_000, tree(70_000));
    for id in TileId::all(size) {
        let span = 256u64.pow(id.level.into());
        let root = |place| {
            let mut oracle = Oracle::new();
            (place * span..(place + 1) * span).for_each(|index| oracle.push(entry(index)));
            oracle.root().as_bytes().to_vec()
        };
        assert_eq!(id.hashes(&tree).unwrap(), id.range().flat_map(root).collect::<Vec<_>>());
        assert_eq!(TileId { width: id.width + 1, ..id }.hashes(&tree), None);
    }
    assert_eq!(TileId::all(size).count(), 274 + 2 + 1);
}
