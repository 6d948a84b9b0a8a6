//! A tap on the socket between each node and its enclave. It notes what went into each checkpoint, and can make a slot uncountable.

use std::{
    collections::BTreeMap,
    io::{self, BufReader},
    net::Shutdown,
    os::unix::net::UnixStream,
    sync::{Arc, Mutex, MutexGuard},
    thread,
};

use aggregator::{
    Request,
    api::{Reply, Sealed, StateId, Uses},
    channel::{read_frame, write_frame},
};
use bytes::Bytes;
use protocol::{Hash, Header, PublicKey, Slot, decode, encode};

/// Clones share what they have seen.
#[derive(Clone, Default)]
pub struct Tap(Arc<Mutex<Seen>>);

#[derive(Default)]
struct Seen {
    /// By the sealed manifest of their checkpoint.
    histories: BTreeMap<Bytes, History>,
    sabotage: Sabotage,
}

#[derive(Clone, Copy, Default)]
enum Sabotage {
    #[default]
    None,
    OfTheNextSlot,
    Of(Slot),
}

/// All that was done to one of an enclave's states.
#[derive(Clone, Default)]
pub struct History {
    /// The mark of the checkpoint that it began as, or zeros.
    pub previous: Hash,
    /// In the order counted.
    pub sections: Vec<(Header, Bytes)>,
    pub first_uses: BTreeMap<PublicKey, u64>,
    pub closed: Vec<(PublicKey, Slot)>,
}

/// What one enclave has in hand.
#[derive(Default)]
struct Work {
    /// By lane.
    requests: BTreeMap<u32, Option<Request>>,
    states: BTreeMap<StateId, History>,
}

impl Tap {
    /// Returns what the host is to use in place of its socket to the `enclave`.
    pub fn insert(&self, enclave: UnixStream) -> io::Result<UnixStream> {
        let (for_host, host) = UnixStream::pair()?;
        let (host, enclave, work) =
            (Arc::new(host), Arc::new(enclave), Arc::new(Mutex::new(Work::default())));
        let (tap, asked) = (self.clone(), work.clone());
        pass_on(host.clone(), enclave.clone(), move |lane, message| {
            tap.ask(&mut lock(&asked), lane, message)
        });
        let tap = self.clone();
        pass_on(enclave, host, move |lane, message| {
            tap.hear(&mut lock(&work), lane, &message);
            message
        });
        Ok(for_host)
    }

    pub fn history_of(&self, manifest: &Sealed) -> Option<History> {
        lock(&self.0).histories.get(&manifest.bytes).cloned()
    }

    /// From now on, every enclave refuses the sections of the next slot that any is given.
    pub fn begin_sabotage(&self) {
        lock(&self.0).sabotage = Sabotage::OfTheNextSlot;
    }

    /// Whether a checkpoint has been made of a later slot than that.
    pub fn is_sabotage_passed(&self) -> bool {
        let seen = lock(&self.0);
        let mut closed = seen.histories.values().flat_map(|history| &history.closed);
        matches!(seen.sabotage, Sabotage::Of(refused) if closed.any(|(_, slot)| *slot > refused))
    }

    pub fn end_sabotage(&self) {
        lock(&self.0).sabotage = Sabotage::None;
    }

    /// Returns what the enclave is to get.
    fn ask(&self, work: &mut Work, lane: u32, message: Bytes) -> Bytes {
        // A lane's later messages answer the enclave's questions.
        if work.requests.contains_key(&lane) || message.is_empty() {
            return message;
        }
        let request = work.requests.entry(lane).or_insert(decode(&message).ok());
        let Some(Request::CountSections(state, sections)) = request else { return message };
        let (header, sabotage) = (sections[0].0, &mut lock(&self.0).sabotage);
        if let Sabotage::OfTheNextSlot = sabotage {
            *sabotage = Sabotage::Of(header.slot);
        }
        match *sabotage {
            Sabotage::Of(slot) if slot == header.slot => {
                encode(&Request::CountSections(*state, vec![(header, "nonsense".into())])).into()
            }
            _ => message,
        }
    }

    fn hear(&self, work: &mut Work, lane: u32, message: &[u8]) {
        let outcome = match decode(message) {
            Ok(Reply::Ask(_)) if work.requests.get(&lane).is_some_and(Option::is_some) => return,
            Ok(Reply::Done(Err(why))) => {
                // That would be taken for a slot that cannot be counted.
                assert!(
                    !why.to_string().contains("lacks a section's offer"),
                    "a count has outrun its enclave's log"
                );
                None
            }
            Ok(Reply::Done(outcome)) => outcome.ok(),
            _ => None,
        };
        let Some((request, answer)) = work.requests.remove(&lane).flatten().zip(outcome) else { return };
        match request {
            Request::Load(state, root) => {
                let previous = root.as_deref().map(Hash::of).unwrap_or_default();
                work.states.insert(state, History { previous, ..History::default() });
            }
            Request::CountSections(state, sections) => {
                let (history, uses) = (work.states.entry(state).or_default(), decode::<Uses>(&answer));
                *history.first_uses.entry(sections[0].0.key).or_default() +=
                    uses.expect("it gives uses").first;
                history.sections.extend(sections);
            }
            Request::Checkpoint { state, close, .. } => {
                let history = work.states.entry(state).or_default();
                history.closed.extend(close);
                let manifest = decode::<Sealed>(&answer).expect("it gives a manifest");
                lock(&self.0).histories.insert(manifest.bytes, history.clone());
            }
            _ => {}
        }
    }
}

/// Copies frames by way of `see`, until either end hangs up.
fn pass_on(from: Arc<UnixStream>, to: Arc<UnixStream>, see: impl Fn(u32, Bytes) -> Bytes + Send + 'static) {
    thread::spawn(move || {
        let mut from = BufReader::new(&*from);
        while read_frame(&mut from).and_then(|(lane, it)| write_frame(&*to, lane, &see(lane, it))).is_ok() {}
        _ = to.shutdown(Shutdown::Write);
    });
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no holder panics")
}
