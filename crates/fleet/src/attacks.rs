//! Hostile uploads.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use checker::history::{Answer, Contents, Event, Junk, Sealed};
use protocol::{CheckedJob, CheckedKey, CheckedOffer, GroupId, Hash, Header, Slot};
use rand::{Rng, RngExt, seq::IndexedRandom};
use tlog::Checkpoint;
use tokio::time::{sleep, timeout};

use crate::{
    chance::{Dice, Purpose, dice, poisson},
    handset::{Sealer, Sent},
    https::Call,
    recorder::fingerprint,
    stuffing::buy_token,
    workload::Attack,
    world::World,
};

const OVERSIZED_BYTES: usize = 4 << 20;
const STALL: Duration = Duration::from_secs(10);
const TIMES_THE_BOUNDS: usize = 100;

/// What anybody can read in the ledger, and needs to seal an upload.
pub struct Aim {
    checkpoint: Checkpoint,
    pub offer: Arc<CheckedOffer>,
    key: Arc<CheckedKey>,
    slot: Slot,
}

/// A record that is written by hand, least significant bit first.
#[derive(Default)]
struct Bits(Vec<bool>);

/// Starts each attack when it is due.
pub async fn attacks(world: Arc<World>) {
    let workload = &world.workload;
    let all = poisson(workload.hostile.rate, workload.duration_s(), dice(workload, Purpose::Attacks, 0));
    for (at_s, mut dice) in world.share.part_of(all) {
        world.timeline.until(at_s).await;
        let (kind, shared) =
            (workload.hostile.kinds[dice.random_range(0..workload.hostile.kinds.len())], world.clone());
        world.spawn(async move {
            if let Some(answer) = attack(&shared, kind, &mut dice).await {
                shared.meter().attacked(kind.to_string(), &describe(answer));
            }
        });
    }
}

/// `None` if there is nothing to attack with yet, or if the attack has already been counted.
async fn attack(world: &World, kind: Attack, dice: &mut Dice) -> Option<Answer> {
    let (turn, pick) = (dice.random::<u32>() as usize, dice.random::<u32>() as usize);
    let overheard = || {
        let sample = world.overheard.lock().unwrap();
        sample.get(pick.checked_rem(sample.len())?).cloned()
    };
    // With a relay, half of the attacks on an upload's bytes are made on its encapsulation instead.
    let spoils_bytes =
        matches!(kind, Attack::Garbage | Attack::Oversized | Attack::Truncated | Attack::BitFlip);
    let gateway = world.gateway().filter(|_| spoils_bytes && pick % 2 == 0);
    let genuine = || match gateway {
        Some(key) => Some(key.encapsulate(&Call::upload(overheard()?.bytes.clone()).inner())?.0),
        None => Some(overheard()?.bytes.to_vec()),
    };
    let junk: Bytes = match kind {
        Attack::Replay => return Some(overheard()?.send(world.line(turn), &world.recorder).await),
        Attack::OverBounds => {
            return Some(over_bounds(world, dice).await?.send(world.line(turn), &world.recorder).await);
        }
        Attack::Stall => {
            let connection = timeout(world.timeout(), world.dialer.connect(world.front(turn))).await;
            world.meter().attacked(
                kind.to_string(),
                if matches!(connection, Ok(Ok(_))) { "held" } else { "no answer" },
            );
            sleep(STALL).await;
            return None;
        }
        Attack::Garbage => {
            let mut bytes = vec![0; dice.random_range(0..2048)];
            dice.fill_bytes(&mut bytes);
            bytes.into()
        }
        Attack::Oversized => {
            let mut bytes = genuine().unwrap_or_default();
            bytes.resize(OVERSIZED_BYTES, 0);
            bytes.into()
        }
        Attack::Truncated => {
            genuine().map(|bytes| Bytes::copy_from_slice(&bytes[..dice.random_range(0..bytes.len())]))?
        }
        Attack::BitFlip => {
            let mut bytes = genuine()?;
            let bit = dice.random_range(0..8 * bytes.len());
            bytes[bit / 8] ^= 1 << (bit % 8);
            bytes.into()
        }
        // Uploads name their jobs through their offer.
        Attack::UnknownJob => {
            let aim = Aim::now(world, dice)?;
            let header = Header { offer: Hash(dice.random()), ..aim.header() };
            let record = vec![0; aim.offer.plaintext_bytes()];
            protocol::seal(&world.trust.digest(), &header, &record, &rand::random())?.0.into()
        }
    };
    let at_ms = world.recorder.now_ms();
    let call = if gateway.is_some() { Call::encapsulated(junk) } else { Call::upload(junk) };
    let status = world.line(turn).call(call).await.map(|reply| reply.status.as_u16());
    world.recorder.record(Event::Junk(Junk { at_ms, kind: kind.to_string(), status }));
    Some(status.map_or(Answer::Unknown, Answer::Status))
}

/// A record has no room for a hundred times its bounds. So half of these are a hundred times too long, and the
/// others are as full as can be.
async fn over_bounds(world: &World, dice: &mut Dice) -> Option<Sent> {
    let mut aim = Aim::now(world, dice)?;
    let token = buy_token(world, &mut aim).await?;
    aim.seal_full(world, if dice.random() { TIMES_THE_BOUNDS } else { 1 }, &token)
}

impl Aim {
    /// At any key of the current offer.
    pub fn now(world: &World, dice: &mut Dice) -> Option<Self> {
        let mirror = world.mirror.borrow();
        let (note, offer) = mirror.as_it_was(Duration::ZERO)?;
        let key = offer.keys().choose(dice)?.clone();
        Some(Self {
            checkpoint: note.checkpoint().clone(),
            offer: offer.clone(),
            key,
            slot: Slot::at(note.time()),
        })
    }

    /// Turns to the key that takes `token`, if it is good.
    pub fn follow(&mut self, world: &World, token: &[u8]) -> Option<()> {
        let (keys, token) = (self.offer.keys(), self.offer.token_terms(&world.trust.digest())?.check(token)?);
        self.key = keys[token.place(keys.len())].clone();
        Some(())
    }

    /// Those on offer, in order.
    pub fn groups(&self) -> Vec<GroupId> {
        self.offer.keys().iter().map(|key| key.group).collect()
    }

    /// Seals so many `copies` of a record, and then `token`. Every cell of every job is in use, and every bit of every
    /// count is set.
    pub fn seal_full(&self, world: &World, copies: usize, token: &[u8]) -> Option<Sent> {
        let (serial, recorder) = (world.serial(), &world.recorder);
        let (mut record, mut cells) = (Bits::default(), Vec::new());
        for job in self.offer.layout().jobs() {
            let number = world.jobs.iter().position(|ours| ours.id() == job.id());
            let cohorts = match number {
                None => 0..0,
                Some(0) => serial..serial + 1,
                Some(_) => 0..job.cohorts().min(job.max_cohorts.into()),
            };
            let count = job.counters.first().map_or(0, |counter| (1 << width(counter.cap.into())) - 1);
            cells.extend(
                number
                    .into_iter()
                    .flat_map(|number| cohorts.clone().map(move |cohort| (number as u32, cohort, count))),
            );
            record.section(job, cohorts);
        }
        let plaintext = [&record.bytes().repeat(copies), token].concat();
        let (bytes, receipt_key) =
            protocol::seal(&world.trust.digest(), &self.header(), &plaintext, &rand::random())?;
        recorder.record(Event::Sealed(Sealed {
            serial,
            at_ms: recorder.now_ms(),
            phone: None,
            slot: self.slot.0,
            key: recorder.key(self.key.public, || Some(CheckedKey::clone(&self.key))),
            offer: recorder.offer(self.offer.id(), || self.offer.offer().jobs.clone()),
            checkpoint: recorder.checkpoint(&self.checkpoint),
            contents: Contents::Cells(cells),
            hash: fingerprint(&bytes),
            size: bytes.len() as u32,
        }));
        Some(Sent { serial, bytes: bytes.into(), sealer: Sealer::Attacker(receipt_key) })
    }

    fn header(&self) -> Header {
        Header { offer: self.offer.id(), key: self.key.public, slot: self.slot }
    }
}

impl Bits {
    /// Adds a job's section, with a full cell for each of `cohorts` and then empty ones.
    fn section(&mut self, job: &CheckedJob, mut cohorts: std::ops::Range<u64>) {
        for _ in 0..job.max_cohorts {
            let cohort = cohorts.next();
            self.put(width(job.cohorts()), cohort.map_or(0, |cohort| cohort + 1));
            for counter in &job.counters {
                self.put(width(counter.cap.into()), cohort.map_or(0, |_| u64::MAX));
            }
        }
    }

    fn put(&mut self, bits: u32, value: u64) {
        self.0.extend((0..bits).map(|bit| value >> bit & 1 == 1));
    }

    fn bytes(&self) -> Vec<u8> {
        self.0.chunks(8).map(|bits| bits.iter().rfold(0, |byte, bit| byte << 1 | u8::from(*bit))).collect()
    }
}

fn width(most: u64) -> u32 {
    u64::BITS - most.leading_zeros()
}

/// As the report names it.
pub fn describe(answer: Answer) -> String {
    match answer {
        Answer::Saved => "saved".into(),
        Answer::Closed => "closed".into(),
        Answer::Refused => "refused".into(),
        Answer::Forged => "forged".into(),
        Answer::Status(status) => status.to_string(),
        Answer::Unknown => "no answer".into(),
    }
}
