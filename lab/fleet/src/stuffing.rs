//! Attempts to be counted more than once a day.

use std::sync::Arc;

use checker::history::{Answer, BadToken, Cheated, Event};
use phone::Blinding;
use protocol::{Day, IssuerKey, RSA_BYTES, TOKEN_BYTES, TOKENS_PATH};
use rand::{Rng, RngExt, seq::IndexedRandom};
use tokio::time::sleep;

use crate::{
    aim::Aim,
    chance::{Dice, Purpose, dice, poisson},
    handset::Sent,
    https::Reply,
    meter::describe,
    timeline::seconds,
    world::World,
};

/// These come on top of the workload's hostile rate, and are drawn apart, so a seed's other attacks stay the same.
const SHARE_OF_RATE: f64 = 0.75;
/// The second try comes up to this much later: often in another slot, and after a fault.
const WAIT_S: f64 = 4.0;
/// Attackers' accounts are numbered from here, clear of the phones'.
const FIRST_ACCOUNT: u64 = 1 << 32;

#[derive(Clone, Copy)]
enum Trick {
    Upload(BadToken),
    SecondToken,
}

const TRICKS: [(&str, Trick); 4] = [
    ("no-token", Trick::Upload(BadToken::Missing)),
    ("forged-token", Trick::Upload(BadToken::Forged)),
    ("spent-token", Trick::Upload(BadToken::Spent)),
    ("second-token", Trick::SecondToken),
];

/// A new account, which wants a token for the run that begins on `day`.
struct Applicant<'a> {
    world: &'a World,
    account: u64,
    day: Day,
    key: IssuerKey,
}

/// Starts each attempt when it is due, if uploads need tokens.
pub async fn stuffing(world: Arc<World>) {
    let (workload, Some(_)) = (&world.workload, &world.accounts) else { return };
    let rate = SHARE_OF_RATE * workload.hostile.rate;
    let all = poisson(rate, workload.duration_s(), dice(workload, Purpose::Stuffing, 0));
    for ((at_s, mut dice), (name, trick)) in world.share.part_of(all.zip(TRICKS.into_iter().cycle())) {
        world.timeline.until(at_s).await;
        let shared = world.clone();
        world.spawn(async move {
            let outcome = match trick {
                Trick::Upload(token) => cheat(&shared, token, &mut dice).await.map(describe),
                Trick::SecondToken => ask_twice(&shared, &mut dice).await.map(describe),
            };
            outcome.inspect(|outcome| shared.meter().attacked(name.to_owned(), outcome));
        });
    }
}

/// A good token for `aim`, which is turned to the key that takes it. Empty if none is needed.
pub async fn buy_token(world: &World, aim: &mut Aim) -> Option<Vec<u8>> {
    let Some(applicant) = Applicant::new(world, aim) else { return Some(Vec::new()) };
    let blinding = applicant.blind()?;
    let token = blinding.finish(&applicant.ask(&blinding).await?.for_phone()?)?.bytes().to_vec();
    aim.follow(world, &token)?;
    Some(token)
}

/// Sends an upload that is sound but for its token. `None` if it could not be set up.
async fn cheat(world: &World, flaw: BadToken, dice: &mut Dice) -> Option<Answer> {
    let (mut aim, mut spent_by) = (Aim::now(world, dice)?, None);
    let token = match flaw {
        BadToken::Missing => vec![0; *[0, TOKEN_BYTES].choose(dice)?],
        BadToken::Forged => {
            let mut token = buy_token(world, &mut aim).await?;
            match dice.random_range(0..3) {
                0 => dice.fill_bytes(&mut token[TOKEN_BYTES - RSA_BYTES + 1..]),
                // A new nonce under a real signature.
                1 => dice.fill_bytes(&mut token[2..18]),
                _ => token[dice.random_range(0..TOKEN_BYTES)] ^= 1 << dice.random_range(0..8),
            }
            token
        }
        BadToken::Spent => {
            let (token, serial) = spend_token(world, &mut aim, dice).await?;
            spent_by = Some(serial);
            token
        }
    };
    let sent = aim.seal_full(world, 1, &token)?;
    world.recorder.record(Event::Cheated(Cheated { serial: sent.serial, token: flaw, spent_by }));
    Some(send(world, &sent, dice).await)
}

/// Spends a token, waits, and aims anew: at the key that took it or, half of the time, at any. Returns the token, and
/// the serial number of the upload that spent it.
async fn spend_token(world: &World, aim: &mut Aim, dice: &mut Dice) -> Option<(Vec<u8>, u64)> {
    let token = buy_token(world, aim).await?;
    let first = aim.seal_full(world, 1, &token)?;
    if send(world, &first, dice).await != Answer::Saved {
        return None;
    }
    sleep(seconds(dice.random::<f64>() * WAIT_S)).await;
    // Each list of groups that is offered on a day may take the token once.
    let mut later = Aim::now(world, dice).filter(|later| later.groups() == aim.groups())?;
    // On another day of its run, the token is as good as new.
    let run_of = |aim: &Aim| world.trust.days_per_token.run_of(aim.day());
    if later.day() != aim.day() && run_of(&later) == run_of(aim) {
        return None;
    }
    if dice.random() {
        // In the next run it is nobody's token, and any key will do.
        _ = later.follow(world, &token);
    }
    *aim = later;
    Some((token, first.serial))
}

/// One account asks for a token, later for another, and then for the first again. Returns the second answer.
async fn ask_twice(world: &World, dice: &mut Dice) -> Option<Answer> {
    let applicant = Applicant::new(world, &Aim::now(world, dice)?)?;
    let (first, second) = (applicant.blind()?, applicant.blind()?);
    applicant.ask(&first).await?.for_phone()?;
    sleep(seconds(dice.random::<f64>() * WAIT_S)).await;
    let answer = applicant.ask(&second).await;
    applicant.ask(&first).await;
    Some(answer.map_or(Answer::Unknown, |reply| Answer::Status(reply.status.as_u16())))
}

async fn send(world: &World, sent: &Sent, dice: &mut Dice) -> Answer {
    sent.send(world.line(dice.random::<u32>() as usize), &world.recorder).await
}

impl<'a> Applicant<'a> {
    fn new(world: &'a World, aim: &Aim) -> Option<Self> {
        let (day, key) = aim.offer.offer().issuer_keys(world.trust.days_per_token).next()?;
        Some(Self { world, account: FIRST_ACCOUNT + world.serial(), day, key: key.clone() })
    }

    fn blind(&self) -> Option<Blinding> {
        Blinding::new(&self.key, &self.world.trust.digest(), self.day)
    }

    async fn ask(&self, blinding: &Blinding) -> Option<Reply> {
        let (world, accounts) = (self.world, self.world.accounts.as_ref()?);
        let (line, path) = (
            // Rival requests are random bytes, so they often go to different issuers.
            &mut world.dialer.line(
                &accounts.issuers[usize::from(blinding.request()[100]) % accounts.issuers.len()],
                world.timeout(),
            ),
            format!("{TOKENS_PATH}/{}", self.day.0),
        );
        accounts.ask(line, self.account, path, blinding.request(), &world.recorder).await
    }
}
