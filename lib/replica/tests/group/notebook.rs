//! A state machine that remembers everything, so that tests can see what was kept.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use bytes::Bytes;
use replica::{Generation, Loss, Part, StateMachine};
use serde::{Deserialize, Serialize};

#[derive(Clone, Serialize, Deserialize)]
pub enum Command {
    /// Remembers a number. The bytes are only ballast.
    Note(u64, Bytes),
    /// Adds a frozen part.
    Freeze(Bytes),
}

/// What is wrong with one machine.
#[derive(Default)]
pub struct Ailments {
    /// It takes no command into its log, like an aggregator whose peers will not give it the keys.
    pub takes_no_command: AtomicBool,
    pub commands_offered: AtomicU64,
    /// No restore ends, as if its checkpoint had gigabytes.
    pub restores_slowly: AtomicBool,
    pub restores_begun: AtomicU64,
}

#[derive(Default)]
pub struct Notebook {
    /// In the order applied, repeats included.
    pub notes: Vec<u64>,
    /// The generation that each cold start began, and the loss that it reported.
    pub cold_starts: Vec<(Generation, Option<Loss>)>,
    pub frozen: Vec<Bytes>,
}

impl Notebook {
    /// What each cold start said about losses.
    pub fn losses(&self) -> Vec<Option<Loss>> {
        self.cold_starts.iter().map(|(_, loss)| loss.clone()).collect()
    }

    pub fn lacks(&self, wanted: &BTreeSet<u64>) -> BTreeSet<u64> {
        wanted - &self.notes.iter().copied().collect()
    }
}

impl StateMachine for Notebook {
    type Context = Arc<Ailments>;
    type Command = Command;
    /// How many notes there now are.
    type Reply = usize;

    fn new(_: &Arc<Ailments>) -> Self {
        Self::default()
    }

    fn apply(&mut self, command: Command) -> std::io::Result<usize> {
        match command {
            Command::Note(number, _) => self.notes.push(number),
            Command::Freeze(bytes) if self.frozen.contains(&bytes) => {}
            Command::Freeze(bytes) => self.frozen.push(bytes),
        }
        Ok(self.notes.len())
    }

    async fn prepare_for_command(ailments: &Arc<Ailments>, _: &[u8]) -> std::io::Result<()> {
        ailments.commands_offered.fetch_add(1, Ordering::Relaxed);
        match ailments.takes_no_command.load(Ordering::Relaxed) {
            true => Err(std::io::Error::other("it is sick")),
            false => Ok(()),
        }
    }

    fn cold_started(&mut self, generation: Generation, loss: Option<Loss>) {
        self.cold_starts.push((generation, loss));
    }

    fn era(&self) -> u64 {
        self.frozen.iter().filter(|part| part.starts_with(b"a new day")).count() as u64
    }

    fn checkpoint(&self) -> Vec<Part> {
        let live = Bytes::from(postcard::to_stdvec(&(&self.notes, &self.cold_starts)).unwrap());
        let part = |(number, bytes): (usize, Bytes)| Part {
            // A few such parts make as long a list as half a million ordinary ones.
            role: format!("part {number}")
                + &" ".repeat(if bytes.starts_with(b"a long name") { 4 << 20 } else { 0 }),
            frozen: number > 0,
            bytes: Box::new(|| Ok(bytes)),
        };
        [live].into_iter().chain(self.frozen.iter().cloned()).enumerate().map(part).collect()
    }

    fn restore(ailments: &Arc<Ailments>, parts: Vec<(String, Bytes)>) -> std::io::Result<Self> {
        ailments.restores_begun.fetch_add(1, Ordering::Relaxed);
        while ailments.restores_slowly.load(Ordering::Relaxed) {
            std::thread::sleep(std::time::Duration::from_millis(10));
        }
        let mut parts = parts.into_iter().map(|(_, bytes)| bytes);
        let (notes, cold_starts) =
            postcard::from_bytes(&parts.next().unwrap_or_default()).map_err(std::io::Error::other)?;
        Ok(Self { notes, cold_starts, frozen: parts.collect() })
    }
}
