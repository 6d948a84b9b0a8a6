//! A tap on the socket between each node and its enclave. It notes what went into each checkpoint, and can make one slot fail.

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

use crate::faults::Sabotage;

/// One task may end so many enclaves: on each of five nodes two, and one more after its long pause.
const MAX_ENDS_PER_TASK: usize = 15;

/// Clones share what they have seen.
#[derive(Clone, Default)]
pub struct Tap(Arc<Mutex<Seen>>);

#[derive(Default)]
struct Seen {
    /// By the sealed manifest of their checkpoint.
    histories: BTreeMap<Bytes, History>,
    sabotage: Option<Saboteur>,
    fatal_slots_passed: usize,
}

struct Saboteur {
    how: Sabotage,
    /// The first that has come to that step.
    slot: Option<Slot>,
    /// By request.
    ends: BTreeMap<Vec<u8>, usize>,
    is_passed: bool,
}

impl Saboteur {
    /// Whether `request` is to fail.
    fn strikes(&mut self, request: &Request) -> bool {
        let slot = match (self.how, request) {
            (Sabotage::RefuseSections, Request::CountSections(_, sections)) => sections[0].0.slot,
            (Sabotage::EndAtCheckpoint, Request::Checkpoint { close, .. }) if !close.is_empty() => close[0].1,
            (Sabotage::EndAtDraft, Request::PrepareRelease { slots, .. }) => slots.start,
            _ => return false,
        };
        *self.slot.get_or_insert(slot) == slot
    }

    /// Notes that `request` has succeeded.
    fn hear(&mut self, request: &Request) {
        let slot = match (self.how, request) {
            (Sabotage::EndAtDraft, Request::PrepareRelease { slots, .. }) => Some(slots.start),
            (Sabotage::EndAtDraft, _) => None,
            (_, Request::Checkpoint { close, .. }) => close.first().map(|it| it.1),
            _ => None,
        };
        self.is_passed |= self.slot.is_some() && slot > self.slot;
    }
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
            Some(message)
        });
        Ok(for_host)
    }

    pub fn history_of(&self, manifest: &Sealed) -> Option<History> {
        lock(&self.0).histories.get(&manifest.bytes).cloned()
    }

    /// From now on, every enclave fails at the next slot that any is given for that step.
    pub fn begin_sabotage(&self, how: Sabotage) {
        lock(&self.0).sabotage = Some(Saboteur { how, slot: None, ends: BTreeMap::new(), is_passed: false });
    }

    /// Whether a later slot than that has been through the step.
    pub fn is_sabotage_passed(&self) -> bool {
        lock(&self.0).sabotage.as_ref().is_some_and(|it| it.is_passed)
    }

    pub fn end_sabotage(&self) {
        let seen = &mut *lock(&self.0);
        let was_outlived = seen.sabotage.take().is_some_and(|it| !it.ends.is_empty() && it.is_passed);
        seen.fatal_slots_passed += usize::from(was_outlived);
    }

    /// How many slots have ended enclaves until a later one passed them. A seed with a slow clock has no later one.
    pub fn fatal_slots_passed(&self) -> usize {
        lock(&self.0).fatal_slots_passed
    }

    /// Returns what the enclave is to get, or `None` if it is to end.
    fn ask(&self, work: &mut Work, lane: u32, message: Bytes) -> Option<Bytes> {
        // A lane's later messages answer the enclave's questions.
        if work.requests.contains_key(&lane) || message.is_empty() {
            return Some(message);
        }
        let (request, mut seen) = (work.requests.entry(lane).or_insert(decode(&message).ok()), lock(&self.0));
        let (Some(request), Some(saboteur)) = (request, &mut seen.sabotage) else { return Some(message) };
        match (saboteur.strikes(request), request) {
            (false, _) => Some(message),
            (true, Request::CountSections(state, sections)) => {
                Some(encode(&Request::CountSections(*state, vec![(sections[0].0, "nonsense".into())])).into())
            }
            (true, request) => {
                let work = match request {
                    Request::PrepareRelease { job, slots, .. } => encode(&(job, slots)),
                    Request::Checkpoint { close, .. } => encode(close),
                    _ => unreachable!("no other is struck"),
                };
                let ends = saboteur.ends.entry(work).or_default();
                *ends += 1;
                assert!(*ends <= MAX_ENDS_PER_TASK, "one task ends enclaves again and again");
                None
            }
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
        lock(&self.0).sabotage.iter_mut().for_each(|saboteur| saboteur.hear(&request));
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

/// Copies frames by way of `see`, until that gives none or either end hangs up.
fn pass_on(
    from: Arc<UnixStream>,
    to: Arc<UnixStream>,
    see: impl Fn(u32, Bytes) -> Option<Bytes> + Send + 'static,
) {
    thread::spawn(move || {
        let mut from = BufReader::new(&*from);
        while let Ok((lane, message)) = read_frame(&mut from)
            && see(lane, message).is_some_and(|message| write_frame(&*to, lane, &message).is_ok())
        {}
        _ = to.shutdown(Shutdown::Write);
    });
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no holder panics")
}
