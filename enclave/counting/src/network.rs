//! Batcher's bitonic sorting network. Which rows it compares depends only on how many there are.
//!
//! Every comparison puts the smaller row first. So a list whose length is no power of two behaves as if it ended in
//! rows larger than any other, and the comparisons with those can be left out.

use constant_time::Mask;

/// Sorts rows of `width` words, each a number with its least significant word first.
///
/// The rows must already be in sorted runs of `run` rows, a power of two. The last run may be short.
pub(crate) fn sort(words: &mut [u64], width: usize, run: usize) {
    // A cell has at most 256 bits of tag and 256 of counters.
    match width {
        1 => sort_rows::<1>(words.as_chunks_mut().0, run),
        2 => sort_rows::<2>(words.as_chunks_mut().0, run),
        3 => sort_rows::<3>(words.as_chunks_mut().0, run),
        4 => sort_rows::<4>(words.as_chunks_mut().0, run),
        5 => sort_rows::<5>(words.as_chunks_mut().0, run),
        6 => sort_rows::<6>(words.as_chunks_mut().0, run),
        7 => sort_rows::<7>(words.as_chunks_mut().0, run),
        8 => sort_rows::<8>(words.as_chunks_mut().0, run),
        _ => unreachable!("a cell has 1 to 8 words"),
    }
}

#[inline(never)]
fn sort_rows<const WIDTH: usize>(rows: &mut [[u64; WIDTH]], run: usize) {
    if rows.len() <= run {
        return;
    }
    let (low, high) = rows.split_at_mut(rows.len().next_power_of_two() / 2);
    sort_rows(low, run);
    sort_rows(high, run);
    low.iter_mut().rev().zip(&mut *high).for_each(|(a, b)| order(a, b));
    merge(low);
    merge(high);
}

/// Sorts rows that are bitonic: up to a rotation, they rise and then fall.
#[inline(never)]
fn merge<const WIDTH: usize>(rows: &mut [[u64; WIDTH]]) {
    match rows {
        [] | [_] => {}
        // Written out, because most of the calls are this small.
        [a, b, c, d, e, f, g, h] => {
            order(a, e);
            order(b, f);
            order(c, g);
            order(d, h);
            merge_four([a, b, c, d]);
            merge_four([e, f, g, h]);
        }
        _ => {
            let (low, high) = rows.split_at_mut(rows.len().next_power_of_two() / 2);
            low.iter_mut().zip(&mut *high).for_each(|(a, b)| order(a, b));
            merge(low);
            merge(high);
        }
    }
}

#[inline(always)]
fn merge_four<const WIDTH: usize>([a, b, c, d]: [&mut [u64; WIDTH]; 4]) {
    order(a, c);
    order(b, d);
    order(a, b);
    order(c, d);
}

#[inline(always)]
fn order<const WIDTH: usize>(a: &mut [u64; WIDTH], b: &mut [u64; WIDTH]) {
    Mask::less(b, a).swap(a, b);
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A network that sorts every list of zeros and ones sorts every list.
    #[test]
    fn every_short_list_of_zeros_and_ones_is_sorted() {
        for length in 0..=17 {
            for bits in 0..1u64 << length {
                let mut rows: Vec<u64> = (0..length).map(|bit| bits >> bit & 1).collect();
                sort(&mut rows, 1, 1);
                assert!(rows.is_sorted() && rows.iter().sum::<u64>() == bits.count_ones().into());
            }
        }
    }
}
