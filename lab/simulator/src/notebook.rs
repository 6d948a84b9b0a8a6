//! A state machine that remembers every command, and what its clients were told.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::{Result, ensure};
use bytes::Bytes;
use replica::{Generation, Loss, Part, StateMachine};

/// One note in so many also becomes a frozen part of the checkpoints.
const FROZEN_EVERY: usize = 97;

#[derive(Clone, Default)]
pub struct Notebook {
    /// In the order applied, repeats included.
    pub notes: Vec<u64>,
    /// The latest cold start that said that commands may have been lost, as its generation.
    pub reported_loss: Option<Generation>,
}

/// Stands for one machine's chip. While it is not endorsed the machine takes no command, as an aggregator that lacks the keys.
#[derive(Clone, Default)]
pub struct Chip {
    is_unendorsed: Arc<AtomicBool>,
}

impl Chip {
    pub fn set_endorsed(&self, is_endorsed: bool) {
        self.is_unendorsed.store(!is_endorsed, Relaxed);
    }

    fn fetch_key(&self) -> io::Result<()> {
        if self.is_unendorsed.load(Relaxed) {
            Err(io::Error::other("its chip is not endorsed"))
        } else {
            Ok(())
        }
    }
}

/// A note that a client was told is saved.
#[derive(Clone, Copy, Debug)]
pub struct Receipt {
    pub note: u64,
    pub position: usize,
    pub given_at: Duration,
}

impl Notebook {
    /// Whether the note is where its client was told that it is.
    pub fn honours(&self, receipt: &Receipt) -> bool {
        self.notes.get(receipt.position) == Some(&receipt.note)
    }

    /// Fails unless each note is where its client was told that it is.
    pub fn check(&self, receipts: &[Receipt]) -> Result<()> {
        let mut broken = receipts.iter().filter(|receipt| !self.honours(receipt));
        let first = broken.next();
        ensure!(first.is_none(), "{} acknowledged notes are missing, first {first:?}", 1 + broken.count());
        Ok(())
    }
}

impl StateMachine for Notebook {
    type Context = Chip;
    /// A note, and some ballast.
    type Command = (u64, Bytes);
    /// The note's position.
    type Reply = usize;

    fn new(_: &Chip) -> Self {
        Self::default()
    }

    fn apply(&mut self, (note, _): (u64, Bytes)) -> io::Result<usize> {
        self.notes.push(note);
        Ok(self.notes.len() - 1)
    }

    async fn prepare_for_command(chip: &Chip, _: &[u8]) -> io::Result<()> {
        chip.fetch_key()
    }

    async fn prepare_for_part(chip: &Chip, _: &str) -> io::Result<()> {
        chip.fetch_key()
    }

    fn cold_started(&mut self, generation: Generation, loss: Option<Loss>) {
        // A disk from before the last loss may turn up at any time, and that is no news.
        if loss
            .is_some_and(|loss| !matches!(loss, Loss::Of(lost) if lost.last().copied() < self.reported_loss))
        {
            self.reported_loss = Some(generation);
        }
    }

    fn checkpoint(&self) -> Vec<Part> {
        let part = |role: String, frozen, notes: &[u64], reported_loss: Option<Generation>| {
            let bytes =
                Bytes::from(postcard::to_stdvec(&(notes, reported_loss)).expect("numbers can be encoded"));
            Part { role, frozen, bytes: Box::new(|| Ok(bytes)) }
        };
        let chunks = self.notes.chunks_exact(FROZEN_EVERY);
        let rest = part("the rest".into(), false, chunks.remainder(), self.reported_loss);
        // A role always has the same bytes, even after a loss, so it is named after all of its notes.
        let name = |chunk: &[u64]| chunk.iter().fold(0u64, |hash, note| hash.wrapping_mul(1_000_003) ^ note);
        let frozen =
            chunks.enumerate().map(|(at, chunk)| part(format!("{at} {:x}", name(chunk)), true, chunk, None));
        frozen.chain([rest]).collect()
    }

    fn restore(_: &Chip, parts: Vec<(String, Bytes)>) -> io::Result<Self> {
        let mut notebook = Self::default();
        for (_, bytes) in parts {
            let (notes, reported_loss): (Vec<u64>, _) =
                postcard::from_bytes(&bytes).map_err(io::Error::other)?;
            notebook.notes.extend(notes);
            notebook.reported_loss = reported_loss;
        }
        Ok(notebook)
    }
}
