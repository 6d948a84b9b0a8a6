//! Picking a key by weight.

use protocol::{Hash, OfferedKey, Weight, decode, encode, pick};

fn keys(weights: &[u8]) -> Vec<OfferedKey> {
    let key = |weight: &u8| OfferedKey { id: Hash([7; 32]), weight: Weight::new(*weight).unwrap() };
    weights.iter().map(key).collect()
}

#[test]
fn each_key_takes_a_run_of_lots_as_long_as_its_weight() {
    let keys = keys(&[2, 1, 3]);
    let places: Vec<_> = (0..8).map(|lot| pick(&keys, lot).unwrap()).collect();
    assert_eq!(places, [0, 0, 1, 2, 2, 2, 0, 0]);
    // The last lot of all leaves 3.
    assert_eq!((pick(&keys, u64::MAX - 1), pick(&keys, u64::MAX)), (Some(1), Some(2)));
    assert_eq!(pick(&[], 0), None);
}

#[test]
fn any_whole_round_of_lots_is_shared_exactly() {
    for weights in [&[1][..], &[255], &[1, 255], &[255, 1, 255], &[29, 54, 41, 33], &[255; 64]] {
        let (keys, total) = (keys(weights), weights.iter().copied().map(u64::from).sum::<u64>());
        for first in [0, 12_345, u64::from(u32::MAX), u64::MAX - total] {
            let mut taken = vec![0; weights.len()];
            (first..first + total).for_each(|lot| taken[pick(&keys, lot).unwrap()] += 1);
            assert_eq!(taken, weights);
        }
    }
}

#[test]
fn a_weight_is_one_byte_that_cannot_be_zero_or_left_out() {
    let bytes = encode(&keys(&[255]));
    assert_eq!(bytes, [&[1][..], &[7; 32], &[255]].concat());
    assert_eq!(decode(&bytes), Ok(keys(&[255])));
    for end in [&[][..], &[0], &[1, 1]] {
        assert!(decode::<Vec<OfferedKey>>(&[&bytes[..33], end].concat()).is_err());
    }
    assert!(["0", "256", "-1", "1.5"].iter().all(|text| text.parse::<Weight>().is_err()));
}
