//! What a host can do to sealed files, and what is decoded once they unseal.

use std::sync::LazyLock;

use aggregator::fuzzing::{Counter, Saved};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    operator::{BUILD, OPERATOR},
    script, write_script,
};

const MAX_DAMAGES: usize = 8;

/// Sealed bytes differ in every process, so an input says what to do to them. Places count round.
#[derive(Serialize, Deserialize)]
enum Damage {
    Flip {
        at: u16,
        bits: u8,
    },
    Zero {
        at: u16,
        length: u16,
    },
    /// Within the file: a replay or a reordering. Both places are in units of 16 bytes, so they meet frames often.
    Copy {
        from: u16,
        to: u16,
        length: u16,
    },
    Cut {
        at: u16,
    },
    Append(Bytes),
}

pub fn damage_seeds() -> Vec<Vec<u8>> {
    let damages = [
        Damage::Flip { at: 30, bits: 1 },
        Damage::Zero { at: 4096, length: 4096 },
        Damage::Copy { from: 0, to: 257, length: 4096 },
        Damage::Cut { at: 8200 },
        Damage::Append(vec![1; 4].into()),
    ];
    crate::numbered(damages.map(|damage| write_script(&[damage])))
}

pub fn damaged(file: &[u8], damages: &[u8]) -> Vec<u8> {
    let mut file = file.to_vec();
    for damage in script(damages).take(MAX_DAMAGES) {
        let size = file.len();
        let place = |at: u16, unit: usize| usize::from(at) * unit % (size + 1);
        match damage {
            Damage::Flip { at, bits } => {
                file[place(at, 1)..].iter_mut().take(1).for_each(|byte| *byte ^= bits)
            }
            Damage::Zero { at, length } => {
                file[place(at, 1)..size.min(place(at, 1) + usize::from(length))].fill(0)
            }
            Damage::Copy { from, to, length } => {
                let (from, to) = (place(from, 16), place(to, 16));
                file.copy_within(from..from + usize::from(length).min(size - from.max(to)), to);
            }
            Damage::Cut { at } => file.truncate(place(at, 1)),
            Damage::Append(bytes) => file.extend(bytes),
        }
    }
    file
}

/// The parts of an enclave's checkpoint, as they are once unsealed. What restores can be written out again.
pub fn restore(input: &[u8]) -> bool {
    let parts = input.split(|byte| *byte == *PART_END).map(<[u8]>::to_vec).collect();
    let restored = Counter::restore(OPERATOR.catalog.clone(), &Saved { parts, chunks: Vec::new() });
    restored.map(|state| state.save()).is_some()
}

pub fn restore_seeds() -> Vec<Vec<u8>> {
    vec![RESTORE_SEED.join(&*PART_END)]
}

static RESTORE_SEED: LazyLock<Vec<Vec<u8>>> = LazyLock::new(|| {
    let (mut state, header) = (Counter::new(OPERATOR.catalog.clone()), OPERATOR.header());
    let record_bytes = OPERATOR.catalog.offer(&header.offer).unwrap().layout().bytes();
    state.count(header, BUILD, vec![0x55; 16 + record_bytes]);
    state.close(vec![(header.key, header.slot)]);
    state.save().parts
});

/// A byte that the seed lacks. With lengths in its place, no number in a part could grow by a byte.
static PART_END: LazyLock<u8> =
    LazyLock::new(|| (0..=u8::MAX).rev().find(|byte| !RESTORE_SEED.concat().contains(byte)).unwrap());
