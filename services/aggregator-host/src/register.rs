//! The group's register at the witnesses: the record, outside the group, of how far its receipts have got.
//!
//! A witness here is a keeper, which by default runs in the process of a witness of the log.
//!
//! A group whose disks were restored from a backup cannot tell that from a power cut. So no receipt leaves until a quorum of
//! the witnesses, three of the four, have synced a watermark that covers it, and a new generation counts and closes nothing until
//! it has taken over the register at a quorum. To do so it must first judge what each held. Any two quorums share two witnesses,
//! so they share one that remembers even if the other has an old or empty disk. At that one:
//!
//! - if a receipt's watermark got there first, the new generation has seen it, and knows whether it lacks that upload;
//! - if the new generation got there first, the watermark is refused, and the receipt never leaves.
//!
//! A close waits for the witnesses as a receipt does. If two copies of a group run at once, only the one that started later may
//! take the register from the other, and only while that is silent. The other can then neither give a receipt nor log a close.
//!
//! Nor may the earlier copy go on writing to a witness that the later has yet to reach, since that would look like a rollback. So a
//! watermark is written only once it is *cleared*: after it was committed, a quorum said that no later generation had taken over.
//! That is recorded in the group's log, so that whatever a replica writes once it has caught up covers every receipt.
//!
//! Every replica keeps all four up to date as far as it can, which refills one that has lost its disk. But an old watermark there
//! would pass for knowledge. So each real watermark names what it replaces, and an empty register takes only a [`blank`], which asks
//! what a witness holds and hides no loss. Once a replica has seen a blank, it replaces that very one only after it has caught up
//! with its group, and has heard afresh that two other witnesses hold its generation, or has heard all four. So what it writes is no
//! older than what the witness lost, however late the write arrives.
//!
//! A new group must start even while a witness is down. So it may instead have the ledger confirm, after it has seen the blank, that
//! no other generation has started. None writes before the ledger has its first watermark, so that register has lost nothing.
//!
//! All this rests on the witnesses' disks. See [`vouching`] for a restore of those too.

mod record;
mod vouching;

use std::time::Duration;

use futures_util::future::join_all;
use protocol::{Entry, Generation, Hash, Trust, Watermark, encode};
use replica::Replica;
use tokio::{
    sync::watch,
    time::{Instant, sleep, timeout},
};
use transport::StatusCode;
use witness_client::{
    Error, Keeper, Seat, WatermarkWriter,
    watermarks::{Challenge, Contact},
};

pub(crate) use self::record::Record;
use self::record::unsealed;
use crate::{
    HostConfig,
    node::{Node, Setback},
    state::{Command, State},
};

/// How long a round's receipts wait for the witnesses.
const PATIENCE: Duration = Duration::from_secs(4);
/// While no uploads come. It refills a witness that has lost its disk, and shows which of them answer.
const REFRESH_EVERY: Duration = Duration::from_secs(1);
const TAKE_OVER_PAUSE: Duration = Duration::from_millis(20);
const FAILURE_PAUSE: Duration = Duration::from_millis(200);
/// In place of an address, the operator's word that this witness is not Tally's own program. Its refusals are not signed.
const KEEPS_NONE: &str = "none";
const TAKEN_OVER: &str = "a copy of this group that started later has taken over";
const IN_USE: &str = "an earlier start of this group has only just written to it; if that is still running, stop one of the two";
const SLOW: &str = "it answers too slowly for receipts to be given in time";
const EMPTY: &str = "its register is empty, and too few of the others answer to refill it";

pub(crate) struct Register {
    /// What the operator calls them.
    pub kept_by: &'static str,
    writer: WatermarkWriter,
    witnesses: Vec<Keeper>,
    /// How many witnesses must store a watermark, and at how many a generation must take over. It is the quorum that cosigns
    /// the log, so the register survives as many forgetful witnesses as the log does.
    quorum: usize,
    /// The furthest cleared watermark that this replica has been asked to store.
    wanted: watch::Sender<Option<Watermark>>,
    /// For each witness.
    heard: watch::Sender<Vec<Heard>>,
    wait_for_vouchers: vouching::Wait,
}

#[derive(Clone, Default)]
struct Heard {
    /// What it held when it last answered.
    held: Option<Watermark>,
    /// When it had been told that.
    contact: Contact,
    /// What a write must repeat, while its process has had no contact.
    challenge: Option<Challenge>,
    /// When it first gave that answer.
    held_since: Option<Instant>,
    /// When the call began that it last answered.
    asked_at: Option<Instant>,
    /// How long that call took.
    took: Duration,
    /// The generation that made that call.
    asked_by: Generation,
    /// What it held was blank, or of that generation or an earlier one.
    holds_nothing_later: bool,
    /// Why the last call failed, or why the witness will store nothing of ours.
    trouble: Option<String>,
    /// It is not Tally's own program, so it has nothing to tell.
    keeps_no_register: bool,
}

impl Register {
    pub fn new(config: &HostConfig, trust: &Trust) -> anyhow::Result<Self> {
        let (policy, mut witnesses, mut heard) = (&trust.ledger, Vec::new(), Vec::new());
        for seat in Seat::all(&config.keepers, policy, &config.witnesses)? {
            witnesses.push(Keeper::new(seat.client(config.token.plain_text()), &seat, policy.log.clone()));
            let keeps_no_register = seat.address == KEEPS_NONE;
            let trouble = keeps_no_register.then(|| "it keeps no watermarks".into());
            heard.push(Heard { keeps_no_register, trouble, ..Heard::default() });
        }
        Ok(Self {
            kept_by: if config.keepers.is_empty() { "witnesses" } else { "keepers" },
            writer: config.watermark_key.writer(config.group.0),
            quorum: policy.quorum,
            wanted: watch::Sender::new(None),
            heard: watch::Sender::new(heard),
            wait_for_vouchers: Default::default(),
            witnesses,
        })
    }

    /// Has a committed `watermark` sent to every witness. Returns whether enough of them synced it in time.
    pub async fn store(&self, replica: &Replica<State>, watermark: Watermark) -> bool {
        if !self.clear(replica, watermark).await {
            return false;
        }
        self.send(watermark);
        let is_stored = |heard: &Vec<Heard>| {
            let holders = heard.iter().filter(|it| it.held.is_some_and(|held| held.covers(watermark)));
            holders.count() >= self.quorum
        };
        timeout(PATIENCE, self.heard.subscribe().wait_for(is_stored)).await.is_ok_and(|it| it.is_ok())
    }

    /// The same, but only answers to new calls count, so the register was still ours after this was called. A watermark that
    /// has not moved is otherwise taken to be stored for as long as the witnesses are out of reach.
    pub async fn confirm(&self, replica: &Replica<State>, watermark: Watermark) -> bool {
        if !self.clear(replica, watermark).await {
            return false;
        }
        self.send(watermark);
        self.ask_afresh(|it| it.held.is_some_and(|held| held.covers(watermark))).await
    }

    /// Returns whether a committed `watermark` may now be written to the witnesses.
    pub async fn clear(&self, replica: &Replica<State>, watermark: Watermark) -> bool {
        replica.read(|state| state.cleared_watermark().covers(watermark)) == Ok(true)
            || self.ask_afresh(|it| it.asked_by == watermark.generation && it.holds_nothing_later).await
                && replica.propose(Command::ClearWatermark(watermark)).await.is_ok()
    }

    /// Whether a quorum give, in time, answers to new calls that are `as_hoped`.
    async fn ask_afresh(&self, as_hoped: impl Fn(&Heard) -> bool) -> bool {
        let since = Some(Instant::now());
        self.wanted.send_modify(|_| {});
        let confirms = |it: &&Heard| it.asked_at >= since && as_hoped(it);
        let is_confirmed = |heard: &Vec<Heard>| heard.iter().filter(confirms).count() >= self.quorum;
        timeout(PATIENCE, self.heard.subscribe().wait_for(is_confirmed)).await.is_ok_and(|it| it.is_ok())
    }

    /// Has a cleared `watermark` sent to every witness, and does not wait.
    pub fn send(&self, watermark: Watermark) {
        self.wanted.send_if_modified(|wanted| {
            let is_news = !wanted.is_some_and(|wanted| wanted.covers(watermark));
            if is_news {
                *wanted = Some(watermark);
            }
            is_news
        });
    }

    /// Whether `generation` has taken over at a quorum of the witnesses.
    pub fn is_taken_over_by(&self, generation: Generation) -> bool {
        let is_ours = |heard: &&Heard| heard.held.is_some_and(|held| held.generation == generation);
        self.heard.borrow().iter().filter(is_ours).count() >= self.quorum
    }

    /// Whether `generation` has judged what a witness of every quorum held, or else all that any witness can tell. Only calls that
    /// began at `since` or later count, since another copy may have taken over before then.
    fn has_heard_enough(&self, generation: Generation, since: Option<Instant>) -> bool {
        let heard = self.heard.borrow();
        let held = |heard: &Heard| heard.held.filter(|_| heard.asked_at >= since);
        let is_ours = |heard: &Heard| held(heard).is_some_and(|held| held.generation == generation);
        // One that was blank for an earlier generation may have stored its receipts since.
        let is_blank = |heard: &Heard| held(heard).is_some_and(is_blank) && heard.asked_by == generation;
        heard.iter().filter(|it| is_ours(it)).count() + self.quorum > heard.len()
            || heard.iter().all(|it| is_ours(it) || is_blank(it) || it.keeps_no_register)
    }

    /// Whether too few witnesses serve us for any receipt to be given.
    pub fn is_out_of_reach(&self) -> bool {
        self.heard.borrow().iter().filter(|it| it.trouble.is_none()).count() < self.quorum
    }

    /// What is wrong with each witness that does not serve us, in words.
    pub fn troubles(&self) -> String {
        let heard = self.heard.borrow();
        let trouble = |(witness, heard): (&Keeper, &Heard)| {
            Some(format!("; {}: {}", witness.key().name(), heard.trouble.as_ref()?))
        };
        self.witnesses.iter().zip(&*heard).filter_map(trouble).collect()
    }
}

/// Runs for ever, on every replica. Each witness has a loop of its own, so a frozen one delays nothing.
pub(crate) async fn keep(node: &Node) {
    let keeps_one = |witness: &usize| !node.register.heard.borrow()[*witness].keeps_no_register;
    let witnesses = (0..node.register.witnesses.len()).filter(keeps_one);
    join_all(witnesses.map(|witness| keep_at(node, witness))).await;
}

async fn keep_at(node: &Node, witness: usize) {
    let mut wanted = node.register.wanted.subscribe();
    loop {
        let target = *wanted.borrow_and_update();
        match exchange(node, witness, target).await {
            Ok(true) => _ = timeout(REFRESH_EVERY, wanted.changed()).await,
            Ok(false) => sleep(TAKE_OVER_PAUSE).await,
            Err(_) => sleep(FAILURE_PAUSE).await,
        }
    }
}

/// Returns whether the witness now holds a watermark of our generation.
async fn exchange(node: &Node, witness: usize, wanted: Option<Watermark>) -> Result<bool, Setback> {
    let register = &node.register;
    let Heard { held, held_since, challenge, .. } = register.heard.borrow()[witness];
    let is_empty = held.is_some_and(is_blank);
    let (ours, replaces) = match wanted.zip(held) {
        Some((wanted, held))
            if challenge.is_none() && wanted.generation == held.generation && !held.covers(wanted) =>
        {
            (wanted, Some(held))
        }
        _ => {
            let is_ready = node.replica.read(State::awaits_ledger) == Ok(false);
            if is_ready && (is_empty || challenge.is_some()) {
                node.replica.barrier().await?;
            }
            // In one reading, so that it is the history which `ours` names that accounts for what it replaces.
            let reading = node.replica.read(|state| {
                let is_ours = |held: &Watermark| held.generation == state.watermark().generation;
                let replaces =
                    held.filter(|held| is_empty || is_ours(held) || state.may_replace(unsealed(*held)));
                (state.awaits_ledger(), state.cleared_watermark(), replaces)
            });
            // A generation writes only once the ledger has its first watermark, which says what it came after.
            let (true, Ok((false, ours, replaces))) = (is_ready, reading) else {
                // What an earlier state of this replica heard is no longer what it waits for.
                register.heard.send_if_modified(|heard| heard[witness].trouble.take().is_some());
                return Ok(false);
            };
            (wanted.filter(|wanted| wanted.covers(ours)).unwrap_or(ours), replaces)
        }
    };
    // The other witnesses have usually answered by now, and the ledger is then spared an entry.
    let is_overdue = held_since.is_some_and(|since| since.elapsed() > REFRESH_EVERY);
    // Once our watermark is in a register that was empty, nobody can tell that the witness knew nothing.
    let must_wait = is_empty
        && !register.has_heard_enough(ours.generation, held_since)
        && !(is_overdue && is_only_start(node, ours.generation, held).await);
    let only_asks = must_wait || replaces.is_none() || !vouching::may_write(node, ours.generation).await?;
    // A repeated write says that the generation lives, which only a leader knows.
    let is_spared = held.is_some_and(|held| held.covers(ours)) && !node.replica.leads();
    let (written, replaces) = if only_asks || is_spared { (blank(), None) } else { (ours, replaces) };
    let asked_at = Instant::now();
    let write = register.witnesses[witness].write_watermark_after(
        challenge,
        &register.writer,
        sent(written),
        replaces.map(sent),
    );
    let answer = write.await;
    let contact = answer.as_ref().map_or(Contact::Never, |it| it.contact);
    let challenge = answer.as_ref().ok().and_then(|it| it.challenge).filter(|_| contact == Contact::Never);
    let answer = answer.map(|it| received(it.watermark));
    if matches!(&answer, Err(Error::Refused(why)) if why.status == StatusCode::CONFLICT) && replaces.is_some()
    {
        // It has lost its disk.
        register.heard.send_modify(|heard| heard[witness].held = None);
        return Ok(false);
    }
    let found = answer.as_ref().ok().copied();
    let foreign = found.filter(|held| held.generation != ours.generation && !is_blank(*held));
    let comes_after =
        foreign.map_or(Ok(true), |held| node.replica.read(|state| state.comes_after(unsealed(held))));
    let is_later = comes_after == Ok(false);
    let is_news = found != held;
    let stays_empty = must_wait && !is_news && is_overdue;
    let trouble = is_later.then_some(TAKEN_OVER).or(stays_empty.then_some(EMPTY));
    let trouble = trouble.or(foreign.filter(|_| contact == Contact::Recent).and(Some(IN_USE)));
    register.heard.send_modify(|heard| {
        let heard = &mut heard[witness];
        // One slow call may have been a stall of our own.
        let trouble = trouble.or((heard.took.min(asked_at.elapsed()) >= PATIENCE / 2).then_some(SLOW));
        heard.trouble = answer.as_ref().err().map(ToString::to_string).or(trouble.map(Into::into));
        if let Ok(held) = answer {
            (heard.held, heard.asked_at, heard.asked_by) = (Some(held), Some(asked_at), ours.generation);
            (heard.took, heard.contact, heard.challenge) = (asked_at.elapsed(), contact, challenge);
            heard.holds_nothing_later = comes_after == Ok(true);
            heard.held_since = if is_news { Some(Instant::now()) } else { held_since };
        }
    });
    let held = answer?;
    if is_blank(held) {
        if is_news {
            // Has the others asked again at once.
            register.wanted.send_modify(|_| {});
        }
        return Ok(false);
    }
    if is_later {
        return Err(TAKEN_OVER.into());
    }
    let held = unsealed(held);
    if held.generation != ours.generation && !node.replica.read(|state| state.accounts_for(held))? {
        // This replica may only be behind, so the decision is made in the log's order.
        node.replica.propose(Command::CheckWatermark(held)).await?;
    }
    Ok(held.generation == ours.generation && !only_asks)
}

/// Whether no generation outside the history of `ours` had started, and ours had given no receipt, when the blank that is `held`
/// was written. One that ours came from may still be running, but it and its backups lack ours, and so take that for a loss.
async fn is_only_start(node: &Node, ours: Generation, held: Option<Watermark>) -> bool {
    let read = node.replica.read(|state| {
        let is_new = state.watermark().generation == ours && !state.must_hear_the_witnesses();
        is_new.then(|| state.catalog().position().size())
    });
    let (Ok(Some(read)), Some(blank)) = (read, held) else { return false };
    // It cannot be logged before the blank is known. Every replica's every try names the same, so it is logged once.
    let nonce = Hash::of(&encode(&(Watermark { generation: ours, batches: 0 }, blank)));
    node.ledger.append_fenced(&[Entry::Nonce(nonce)], node.group, read).await.is_ok()
}

/// It acknowledges nothing and replaces nothing, so only an empty register takes it. No two are alike, so a write that replaces
/// one is refused by a witness that has lost its disk again.
fn blank() -> Watermark {
    let nonce =
        u64::from_le_bytes(*platform::Seed::generate().bytes().first_chunk().expect("a seed is longer"));
    Watermark { generation: Generation { number: 0, nonce }, batches: 0 }
}

/// Real generations are numbered from 1.
fn is_blank(watermark: Watermark) -> bool {
    watermark.generation.number == 0
}

fn sent(Watermark { generation, batches }: Watermark) -> witness_client::Watermark {
    witness_client::Watermark { generation: (generation.number, generation.nonce), batches }
}

fn received(
    witness_client::Watermark { generation: (number, nonce), batches }: witness_client::Watermark,
) -> Watermark {
    Watermark { generation: Generation { number, nonce }, batches }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_witness_that_was_blank_for_an_earlier_generation_has_not_been_heard() {
        let [earlier, ours] = [1, 2].map(|number| Generation { number, nonce: 0 });
        let blank = |asked_by| Heard { held: Some(blank()), asked_by, ..Heard::default() };
        let register = |fourth| Register {
            kept_by: "keepers",
            writer: witness_client::WatermarkKey::generate(&platform::Seed::generate()).writer(0),
            witnesses: Vec::new(),
            quorum: 3,
            wait_for_vouchers: Default::default(),
            wanted: watch::Sender::new(None),
            heard: watch::Sender::new(vec![blank(ours), blank(ours), blank(ours), blank(fourth)]),
        };
        assert!(register(ours).has_heard_enough(ours, None));
        assert!(!register(earlier).has_heard_enough(ours, None));
        assert!(!register(ours).has_heard_enough(ours, Some(Instant::now())), "older answers do not count");
    }
}
