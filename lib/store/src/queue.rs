//! The puts that wait for one segment's log. All that arrive during one sync share the next.

use std::{
    collections::BTreeMap,
    mem,
    sync::{Arc, Mutex},
};

use bytes::Bytes;
use segment::{BatchName, Purpose};
use tokio::{
    sync::{OwnedSemaphorePermit, oneshot},
    task::spawn_blocking,
};

use crate::{Error, lock, log::Log, record::size_on_disk};

pub(crate) struct Queue {
    log: Log,
    reserve_bytes: u64,
    /// `None` while no thread is at work.
    waiting: Mutex<Option<Vec<Put>>>,
}

struct Put {
    name: BatchName,
    bytes: Bytes,
    purpose: Purpose,
    _room: OwnedSemaphorePermit,
    answer: oneshot::Sender<Result<(), Error>>,
}

impl Queue {
    pub fn new(log: Log, reserve_bytes: u64) -> Self {
        Self { log, reserve_bytes, waiting: Mutex::default() }
    }

    pub fn log(&self) -> &Log {
        &self.log
    }

    pub async fn put(
        self: Arc<Self>,
        name: BatchName,
        bytes: Bytes,
        purpose: Purpose,
        room: OwnedSemaphorePermit,
    ) -> Result<(), Error> {
        let (answer, answered) = oneshot::channel();
        let was_idle = {
            let mut waiting = lock(&self.waiting);
            let was_idle = waiting.is_none();
            waiting.get_or_insert_default().push(Put { name, bytes, purpose, _room: room, answer });
            was_idle
        };
        if was_idle {
            spawn_blocking(move || std::iter::from_fn(|| self.take()).for_each(|puts| self.store(puts)));
        }
        answered.await.map_err(|_| Error::stopped())?
    }

    fn take(&self) -> Option<Vec<Put>> {
        let mut waiting = lock(&self.waiting);
        waiting.take_if(|puts| puts.is_empty());
        waiting.as_mut().map(mem::take)
    }

    fn store(&self, puts: Vec<Put>) {
        let mut free = self.log.load().and_then(|()| Ok(self.log.free_bytes()?));
        let (mut new, mut held) = (BTreeMap::new(), BTreeMap::new());
        let mut admit = |put: &Put| {
            let free = free.as_mut().map_err(|error| error.clone())?;
            self.admit(put, &mut new, &mut held, free)
        };
        let admitted: Vec<_> = puts.iter().map(&mut admit).collect();
        let written = if new.is_empty() { Ok(()) } else { self.log.append(&Vec::from_iter(new)) };
        for (put, admitted) in puts.into_iter().zip(admitted) {
            let outcome = admitted.and_then(|is_new| if is_new { written.clone() } else { Ok(()) });
            let _ = put.answer.send(outcome);
        }
    }

    /// Says whether `put` depends on the writing of `new`, to which it is added if need be. Each name is read into `held`
    /// only once, or the repeats that gather behind a slow read would each add another.
    fn admit(
        &self,
        put: &Put,
        new: &mut BTreeMap<BatchName, Bytes>,
        held: &mut BTreeMap<BatchName, Option<Bytes>>,
        free: &mut u64,
    ) -> Result<bool, Error> {
        let left = free.saturating_sub(size_on_disk(put.bytes.len()) as u64);
        // Even if it is here already: a writer must not go on by way of the copies that repair makes in the reserve.
        if put.purpose != Purpose::Copy && left < self.reserve_bytes {
            return Err(Error::Full);
        }
        // A copy that cannot be read is written again.
        let durable =
            held.entry(put.name).or_insert_with(|| self.log.get_if_indexed(put.name).ok().flatten());
        if let Some(earlier) = durable.as_ref().or(new.get(&put.name)) {
            return if *earlier == put.bytes { Ok(durable.is_none()) } else { Err(Error::Conflict) };
        }
        *free = left;
        new.insert(put.name, put.bytes.clone());
        Ok(true)
    }
}
