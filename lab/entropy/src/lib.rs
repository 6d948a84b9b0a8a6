//! Measures how much unpublished randomness a secret depends on.
//!
//! A weak secret looks as random as a good one. It may be the hash of a published salt, or come from the clock, or
//! from four random bytes. So these tests do not look at the secret's value. They replay the random generator's
//! output with one byte changed at a time, and count the bytes that change the secret and nothing public.

use std::cell::RefCell;

/// A secret must depend on at least this many hidden bytes.
pub const ENOUGH_BYTES: usize = 32;

/// What the generator gives, in order. It grows when more is asked for.
#[derive(Default)]
pub struct Tape {
    bytes: Vec<u8>,
    position: usize,
}

thread_local! {
    static PLAYING: RefCell<Option<Tape>> = const { RefCell::new(None) };
}

impl Tape {
    /// Does `work` with this tape, from its start, as the calling thread's generator.
    pub fn play<T>(&mut self, work: impl FnOnce() -> T) -> T {
        PLAYING.set(Some(Self { bytes: std::mem::take(&mut self.bytes), position: 0 }));
        let outcome = work();
        *self = PLAYING.take().expect("tapes are not played inside each other");
        outcome
    }
}

/// The generator under test calls this first. If a tape is playing, it fills `bytes` from that and returns true.
pub fn fill_from_tape(bytes: &mut [u8]) -> bool {
    let fill = |tape: &mut Tape| {
        let end = tape.position + bytes.len();
        tape.bytes.resize_with(end.max(tape.bytes.len()), rand::random);
        bytes.copy_from_slice(&tape.bytes[tape.position..end]);
        tape.position = end;
    };
    PLAYING.try_with(|playing| playing.borrow_mut().as_mut().map(fill).is_some()).unwrap_or(false)
}

/// How many of the generator's bytes change the secret, and leave what is public as it was. `make` returns what is
/// public, and then the secret or something that shows when it changes.
///
/// `None` means that they change even when the generator's bytes do not, so that nothing can be measured.
pub fn hidden_bytes<P: PartialEq, S: PartialEq>(make: impl Fn() -> (P, S)) -> Option<usize> {
    let mut tape = Tape::default();
    let first = tape.play(&make);
    if tape.play(&make) != first {
        return None;
    }
    let is_hidden = |place: &usize| {
        let mut bytes = tape.bytes.clone();
        // Bits that X25519 ignores in no byte of a key.
        bytes[*place] ^= 0b0001_1000;
        let (public, secret) = Tape { bytes, position: 0 }.play(&make);
        public == first.0 && secret != first.1
    };
    Some((0..tape.bytes.len()).filter(is_hidden).count())
}

/// Demands that the secret which `make` returns depends on [`ENOUGH_BYTES`] [hidden bytes](hidden_bytes).
#[track_caller]
pub fn assert_unguessable<P: PartialEq, S: PartialEq>(what: &str, make: impl Fn() -> (P, S)) {
    let Some(bytes) = hidden_bytes(make) else {
        panic!("{what} depends on something other than this thread's calls to the random generator");
    };
    assert!(bytes >= ENOUGH_BYTES, "{what} depends on only {bytes} random bytes that are not published");
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use super::*;

    fn random<const N: usize>() -> [u8; N] {
        let mut bytes = [0; N];
        assert!(fill_from_tape(&mut bytes));
        bytes
    }

    #[test]
    fn only_bytes_that_reach_the_secret_and_nothing_public_are_counted() {
        assert_eq!(hidden_bytes(|| (random::<32>(), random::<32>())), Some(32));
        assert_eq!(hidden_bytes(|| ((), random::<32>()[..4].to_vec())), Some(4));
        assert_eq!(hidden_bytes(|| ((), 7)), Some(0));
        assert_eq!(hidden_bytes(|| ((), Instant::now())), None);
        let from_the_salt = || {
            let salt = random::<32>();
            (salt, salt.map(|byte| !byte))
        };
        assert_eq!(hidden_bytes(from_the_salt), Some(0));
    }
}
