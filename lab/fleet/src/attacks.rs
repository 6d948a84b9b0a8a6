//! Hostile uploads.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use checker::history::{Answer, Event, Junk};
use protocol::{Hash, Header};
use rand::{Rng, RngExt};
use tokio::time::{sleep, timeout};

use crate::{
    aim::Aim,
    chance::{Dice, Purpose, dice, poisson},
    handset::Sent,
    https::Call,
    meter::describe,
    stuffing::buy_token,
    workload::Attack,
    world::World,
};

const OVERSIZED_BYTES: usize = 4 << 20;
const STALL: Duration = Duration::from_secs(10);
const TIMES_THE_BOUNDS: usize = 100;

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
            let connection = timeout(world.timeout(), world.dialer.connect(world.entrance(turn))).await;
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
            protocol::seal(&world.trust.digest(), &header, &aim.key.ml_kem, &record, &rand::random())?
                .0
                .into()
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
