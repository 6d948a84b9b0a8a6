//! One spelling for each value, and no panic for any bytes.

use std::{collections::BTreeSet, sync::Arc};

use protocol::{Catalog, CohortKey, Dimension, Domain, Entry, Malformed, Release, Row, View, decode, encode};
use rand::{RngExt, SeedableRng, rngs::StdRng};

use crate::{
    fixtures::{counter, hour, job, trust},
    vectors,
};

#[test]
fn second_spellings_are_refused() {
    assert_eq!(decode::<u32>(&[5]), Ok(5));
    assert!(
        decode::<u32>(&[0x85, 0]).is_err() && decode::<u32>(&[5, 0]).is_err() && decode::<u32>(&[]).is_err()
    );
    assert!(decode::<BTreeSet<u32>>(&[2, 1, 2]).is_ok());
    assert!(decode::<BTreeSet<u32>>(&[2, 2, 1]).is_err() && decode::<BTreeSet<u32>>(&[2, 1, 1]).is_err());
    assert!(decode::<privacy::Fraction>(&[2, 4]).is_err());
    assert_eq!(decode::<View>(&[]), Err(Malformed("View")));
    assert_eq!(decode::<Vec<Entry>>(&encode(&u64::MAX)), Err(Malformed("message")));
}

#[test]
fn no_mutated_entry_panics_a_catalog() {
    let (mut rng, entries) = (StdRng::seed_from_u64(4), vectors::entries());
    let mut whole = Catalog::new(Arc::new(trust()));
    entries.iter().for_each(|entry| whole.push(encode(entry).into()).unwrap());
    whole.witness(hour(48).time());
    let mut accepted = 0;
    for entry in entries.iter().cycle().take(20_000) {
        let mut bytes = encode(entry);
        for _ in 0..rng.random_range(1..3) {
            let at = rng.random_range(0..bytes.len());
            match rng.random_range(0..3) {
                0 => bytes[at] = rng.random(),
                1 => bytes[at] = rng.random_range(0..3),
                _ => drop(bytes.splice(at..=at, [0xff, 0xff, 0xff, 0xff, 0x0f])),
            }
        }
        if let Ok(entry) = decode::<Entry>(&bytes) {
            assert_eq!(encode(&entry), bytes);
        }
        let mut catalog = whole.clone();
        if catalog.push(bytes.into()).is_ok() {
            accepted += 1;
            for logged in catalog.jobs().values() {
                logged
                    .job
                    .schedule()
                    .iter()
                    .take(8)
                    .for_each(|release| drop(catalog.standing(logged, release)));
            }
        }
    }
    assert!(accepted > 1000, "only {accepted} mutants got past the checks");
}

#[test]
fn a_releases_bound_holds_for_the_longest_numbers() {
    let slots = protocol::Slots { start: protocol::Slot(u32::MAX), end: protocol::Slot(u32::MAX) };
    for (rows, columns, is_opaque) in [(0, 1, false), (1, 1, false), (200, 17, false), (200, 1, true)] {
        let job = job(|job| {
            job.counters = (1..columns).map(|number| counter(&number.to_string(), 1)).collect();
            if is_opaque {
                job.dimensions = vec![Dimension { column: "domain".into(), domain: Domain::Opaque }];
            }
        });
        let cohort = if is_opaque { CohortKey([u64::MAX; 4]) } else { u64::MAX.into() };
        let row = Row { cohort, values: vec![i64::MIN; columns] };
        let release =
            Release { salt: Default::default(), job: Default::default(), slots, rows: vec![row; rows] };
        assert!(encode(&release).len() <= job.max_release_bytes(rows));
    }
}
