//! One phone while it is awake: its attempts, the trouble that the network gives them, and their record.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use checker::history::{Answer, Carried, Drew, Event, HeldBack, Saw, Sealed};
use phone::{Destination, MemoryStorage, Outcome, Phone, Refusal, Request, Step};
use protocol::{Entry, Hash, Header, ProvenEntry, Upload, View, decode};
use rand::RngExt;
use tlog::Checkpoint;
use tokio::time::{Instant, sleep};
use tokio_util::task::task_tracker::TaskTrackerToken;

use crate::{
    accounts::day_of,
    chance::Dice,
    columns,
    handset::{Handset, Sealer, Sent},
    https::{Call, Dialer, Line, Reply},
    recorder::fingerprint,
    timeline::seconds,
    whole_days,
    workload::Network,
    world::World,
};

/// A phone that is awake. Dropping it puts the phone back in its handset.
pub struct Visit<'a> {
    /// The real thing.
    pub phone: Phone<MemoryStorage>,
    /// Its number.
    pub number: u32,
    /// What outlasts the visit.
    pub handset: &'a mut Handset,
    /// Decides the network's trouble.
    pub dice: Dice,
    /// The check-in row and the serial number that the next upload will have. The sealing takes them.
    pub next: Option<(Vec<u64>, u64)>,
    /// How much of the time so far went on delay and loss that the workload asked for.
    pub injected: Duration,
    /// Whether the last attempt was lost on purpose.
    pub lost: bool,
    /// How long the last attempt was asked to wait.
    pub retry_after: Duration,
    /// Held while the check-in waits for the servers, and not for something that the workload has lost.
    pub unanswered: Option<TaskTrackerToken>,
    world: &'a Arc<World>,
    dialer: &'a Dialer,
    skew_s: i64,
    turn: usize,
    /// The ledger entries that the present attempt was shown.
    shown: Vec<ProvenEntry>,
}

/// What an attempt is for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Goal {
    /// Only to read the ledger.
    Refresh,
    /// To get tokens for today and the coming days.
    Tokens,
    /// To get an upload's receipt.
    Upload,
}

impl<'a> Visit<'a> {
    /// Wakes the phone in `handset`.
    pub fn begin(
        world: &'a Arc<World>,
        dialer: &'a Dialer,
        number: u32,
        handset: &'a mut Handset,
        skew_s: i64,
        dice: Dice,
    ) -> Self {
        let config = world.handsets.starts.config.clone();
        let config = if world.encapsulates(number) { config.encapsulating() } else { config };
        let config = if world.workload.retry.at_once { config.persistent() } else { config };
        let phone = Phone::open(config, handset.storage.clone());
        Self {
            phone: phone.expect("storage in memory holds what the phone wrote"),
            number,
            handset,
            dice,
            next: None,
            injected: Duration::ZERO,
            lost: false,
            retry_after: Duration::ZERO,
            unanswered: None,
            world,
            dialer,
            skew_s,
            turn: number as usize,
            shown: Vec::new(),
        }
    }

    /// One attempt, on one connection, unless the phone itself tries again.
    pub async fn attempt(&mut self, goal: Goal) -> Result<Outcome, Refusal> {
        let (world, network) = (self.world, self.world.network());
        let detour = world.detour(&mut self.dice);
        self.turn += 1;
        let dialer = if goal == Goal::Tokens { &world.dialer } else { self.dialer };
        let dial = |turn| match &detour {
            Some(impostor) => dialer.line(impostor, world.timeout()),
            None => world
                .line_to_any(dialer, world.entrances(), turn)
                .through(world.pools.get(&network.connections)),
        };
        let mut line = dial(self.turn);
        (self.lost, self.retry_after) = (self.dice.random_bool(network.lost_request), Duration::ZERO);
        if self.lost {
            line.hang_up();
            self.time_out(world.timeout()).await;
        } else if goal == Goal::Upload {
            world.meter().attempt_began();
        }
        self.shown.clear();

        let now = world.timeline.protocol_now().saturating_add_signed(self.skew_s);
        let mut step = match goal {
            Goal::Refresh => self.phone.refresh(now),
            Goal::Tokens => self.phone.fetch_tokens(now),
            Goal::Upload => self.phone.check_in(now),
        };
        loop {
            match step? {
                Step::Send(requests) if requests.iter().any(|request| request.to == Destination::Issuer) => {
                    step = self.ask_issuer(requests).await;
                }
                Step::Send(requests) => {
                    // The phone's own retry. Its pause is by the protocol's clock.
                    if let Some(request) = requests.iter().find(|request| !request.pause.is_zero()) {
                        self.delay(request.pause.mul_f64(world.workload.hour_s() / 3600.0)).await;
                        self.turn += 1;
                        line = dial(self.turn);
                    }
                    step = self.serve(requests, &mut line, network).await;
                }
                Step::Done(outcome) => return Ok(outcome),
            }
        }
    }

    /// Asks for tokens, on a connection of its own. An answer may be lost as a receipt may.
    async fn ask_issuer(&mut self, requests: Vec<Request>) -> Result<Step, Refusal> {
        let (world, mut responses) = (self.world, Vec::new());
        let accounts = world.accounts.as_ref().expect("only a deployment with an issuer offers its keys");
        let mut lines =
            Vec::from_iter(accounts.issuers.iter().map(|it| world.dialer.line(it, world.timeout())));
        lines.rotate_left(self.number as usize % accounts.issuers.len());
        for Request { path, body, .. } in requests {
            // Every phone of a short run is new. Tokens for days after it would triple the issuer's real load.
            if day_of(&path).is_some_and(|day| day.slots().start >= world.jobs[0].slots.end) {
                responses.push(None);
                continue;
            }
            let (account, body) = (self.number.into(), body.unwrap_or_default());
            let mut reply = None;
            for _ in 0..lines.len() {
                let answer =
                    accounts.ask(&mut lines[0], account, path.clone(), body.clone(), &world.recorder).await;
                reply = answer.and_then(Reply::for_phone);
                if reply.is_some() {
                    break;
                }
                lines.rotate_left(1);
            }
            let lost = self.dice.random_bool(world.network().lost_ack);
            self.lost |= lost;
            responses.push(reply.filter(|_| !lost));
        }
        self.phone.resume(responses)
    }

    /// Makes one step's requests, and gives the phone their responses.
    async fn serve(
        &mut self,
        requests: Vec<Request>,
        line: &mut Line<'_>,
        network: &Network,
    ) -> Result<Step, Refusal> {
        let (mut responses, mut view) = (Vec::new(), None);
        for Request { path, body, .. } in requests {
            // Sealed uploads enter the history before anything can cut the visit short.
            let upload = body.map(|body| (self.identify(&self.upload_in(&body), network), body));
            if network.rtt_ms > 0.0 && !line.is_broken() {
                line.connect().await;
                self.delay(seconds(network.rtt_ms / 1000.0)).await;
            }
            let reply = match upload {
                Some(_) if line.is_broken() => return self.phone.resume_unsent(),
                Some((sent, body)) => self.upload(&sent, body, line, network).await,
                None => line.call(Call::Get(path.clone())).await,
            };
            self.retry_after = reply.as_ref().and_then(|reply| reply.retry_after).unwrap_or(self.retry_after);
            let response = reply.and_then(Reply::for_phone);
            match &response {
                Some(body) if path.starts_with("/v1/view/") => view = decode::<View>(body).ok(),
                Some(body) if path.starts_with("/v1/entry/") => self.shown.extend(decode(body)),
                _ => {}
            }
            responses.push(response);
        }
        if view.is_some() && self.world.is_overdue() {
            return std::future::pending().await;
        }
        let held = self.checkpoint();
        let step = self.phone.resume(responses);
        if let Some(view) = view {
            self.record_view(view, held, step.as_ref().err());
        }
        step
    }

    async fn upload(
        &mut self,
        sent: &Sent,
        body: Bytes,
        line: &mut Line<'_>,
        network: &Network,
    ) -> Option<Reply> {
        let (slow, lost_ack) = (self.dice.random_bool(network.slow), self.dice.random_bool(network.lost_ack));
        let spread = if slow { seconds(network.slow_s) } else { Duration::ZERO };
        let (flight, deadline) = (
            sent.depart(&self.upload_in(&body), &self.world.recorder),
            Instant::now() + self.world.timeout() + spread,
        );
        if network.lost_upload > 0.0 && self.dice.random_bool(network.lost_upload) {
            return self.give_up(deadline, line).await;
        }
        let is_bare = !self.world.encapsulates(self.number);
        let reply = line
            .call(if is_bare { Call::Upload { body, spread } } else { Call::Encapsulated { body, spread } })
            .await;
        let inner = reply.as_ref().and_then(|reply| Reply::from_inner(self.phone.look_inside(&reply.body)?));
        self.retry_after = inner.as_ref().and_then(|inner| inner.retry_after).unwrap_or(self.retry_after);
        self.injected += spread;
        let answer = sent.answer(inner.as_ref().or(reply.as_ref()));
        if matches!(answer, Answer::Saved | Answer::Closed | Answer::Refused) {
            self.world.receipt_came(sent, answer == Answer::Saved);
        }
        if lost_ack {
            return self.give_up(deadline, line).await;
        }
        flight.land(answer);
        reply
    }

    /// Waits for an answer that the workload has lost.
    async fn give_up(&mut self, deadline: Instant, line: &mut Line<'_>) -> Option<Reply> {
        self.lost = true;
        self.time_out(deadline.saturating_duration_since(Instant::now())).await;
        line.hang_up();
        None
    }

    /// The upload that `body` carries. Each encapsulation of it is different.
    fn upload_in(&self, body: &Bytes) -> Bytes {
        self.phone.pending().filter(|_| self.world.encapsulates(self.number)).unwrap_or(body).clone()
    }

    /// The servers owe nothing meanwhile, so a paced clock goes on.
    async fn time_out(&mut self, after: Duration) {
        self.unanswered = None;
        self.injected += after;
        self.world.timeline.sleep(after).await;
    }

    async fn delay(&mut self, delay: Duration) {
        self.injected += delay;
        sleep(delay).await;
    }

    /// Which upload `body` is: the pending one again, or one that was just sealed.
    fn identify(&mut self, body: &Bytes, network: &Network) -> Arc<Sent> {
        // Bytes that differ from the pending upload's, though nothing new was due, count as its retry. The judge
        // will see that they changed.
        let resent = |pending: &Arc<Sent>| pending.bytes == *body || self.next.is_none();
        if let Some(pending) = self.handset.pending.clone().filter(resent) {
            return pending;
        }
        let (row, serial) = self.next.take().expect("only a check-in seals, and it says what first");
        // The copy is shown bare receipts.
        let copy = Phone::open(self.world.handsets.starts.config.clone(), self.phone.clone().into_storage());
        let sent = Arc::new(Sent {
            serial,
            bytes: body.clone(),
            sealer: Sealer::Phone(Box::new(copy.expect("storage in memory holds what the phone wrote"))),
        });
        self.record_sealing(&sent, &row);
        self.handset.pending = Some(sent.clone());
        self.world.overhear(&sent);
        if self.dice.random_bool(network.duplicate) {
            self.send_again(&sent, seconds(network.rtt_ms / 1000.0));
        }
        let late_s = self.dice.random::<f64>() * network.late_h * self.world.workload.hour_s();
        if self.dice.random_bool(network.late) {
            self.send_again(&sent, seconds(late_s));
        }
        sent
    }

    fn send_again(&self, sent: &Arc<Sent>, after: Duration) {
        let (world, sent, turn) = (self.world.clone(), sent.clone(), self.turn + 1);
        self.world.spawn(async move {
            sleep(after).await;
            sent.send(world.line(turn), &world.recorder).await;
        });
    }

    fn record_sealing(&mut self, sent: &Sent, row: &[u64]) {
        let (world, recorder) = (self.world, &self.world.recorder);
        let Header { offer, key, slot } = Upload::parse(&sent.bytes).expect("a phone seals uploads").header;
        let entries = || {
            self.shown.iter().filter_map(|shown| Some((Hash::leaf(&shown.entry), decode(&shown.entry).ok()?)))
        };
        let jobs = || match entries().find(|(id, _)| *id == offer) {
            Some((_, Entry::Offer(offer))) => offer.jobs,
            _ => Vec::new(),
        };
        let checked = || {
            entries().find_map(|(_, entry)| match entry {
                Entry::Key(entry) if entry.terms.public == key => {
                    let certificate = self.phone.chip(&entry.chip);
                    entry.check(&world.trust, certificate).ok()
                }
                _ => None,
            })
        };
        // The phone holds the newest, which include those of an upload that did not count.
        let erased = self.handset.unsealed.len().saturating_sub(self.phone.sealed_events().count());
        let by_day = whole_days::dimension(&world.workload)
            .map(|date| whole_days::sealed(&self.phone, &self.handset.unsealed, date));
        if by_day.is_none() {
            self.handset.unsealed.drain(..erased);
        }
        self.handset.days.hold(self.phone.held_uploads());
        let mut earlier = self.handset.days.seal(slot, sent.serial);
        let before = self.handset.last_sealed.replace((sent.serial, self.handset.unsealed.len()));
        // Dated warnings may wait for a later upload, so only their places tell which were sealed before.
        let places = whole_days::sealed_places(&self.phone).into_iter();
        earlier.extend(places.filter_map(|place| self.handset.sealed_in.insert(place, sent.serial)));
        let is_carried = |warnings| by_day.is_none() && warnings > erased;
        earlier.extend(before.filter(|(_, warnings)| is_carried(*warnings)).map(|(serial, _)| serial));
        recorder.record(Event::Sealed(Sealed {
            serial: sent.serial,
            at_ms: recorder.now_ms(),
            phone: Some(self.number),
            slot: slot.0,
            key: recorder.key(key, checked),
            offer: recorder.offer(offer, jobs),
            checkpoint: self.checkpoint().expect("a phone seals only after it has read the ledger"),
            contents: columns::contents(
                &world.workload,
                row,
                by_day.as_ref().unwrap_or(&self.handset.unsealed),
            ),
            hash: fingerprint(&sent.bytes),
            size: sent.bytes.len() as u32,
        }));
        if !earlier.is_empty() {
            recorder
                .record(Event::Carried(Carried { serial: sent.serial, earlier: Vec::from_iter(earlier) }));
        }
        let answers = self.phone.disclosure().and_then(|it| it.read()).into_iter().flat_map(|it| it.answers);
        for answer in answers {
            let Some(place) = world.jobs.iter().position(|job| job.id() == answer.job) else { continue };
            let (serial, job) = (sent.serial, place as u32);
            if answer.held_back {
                recorder.record(Event::HeldBack(HeldBack { serial, job }));
            }
            for drawn in &answer.cohorts {
                if let [(_, wide), (_, narrow), (_, cut)] = drawn.counts[..] {
                    let cohort = columns::cohort_labelled(&world.jobs[place], &drawn.labels);
                    recorder.record(Event::Drew(Drew { serial, job, cohort, counts: [wide, narrow, cut] }));
                }
            }
        }
    }

    /// A view counts as accepted if the phone holds its checkpoint afterwards, whatever it made of the offer.
    fn record_view(&mut self, view: View, held: Option<u32>, refusal: Option<&Refusal>) {
        let recorder = &self.world.recorder;
        let text = view.checkpoint.split_once("\n\n").map(|(text, _signatures)| format!("{text}\n"));
        if let Some(checkpoint) = text.and_then(|text| Checkpoint::parse(&text).ok()) {
            let shown = recorder.checkpoint(&checkpoint);
            let refused =
                refusal.filter(|_| self.checkpoint() != Some(shown)).map(|refusal| refusal.code().into());
            recorder.record(Event::Saw(Saw {
                at_ms: recorder.now_ms(),
                phone: Some(self.number),
                held,
                shown,
                refused,
            }));
        }
        self.shown.push(view.offer);
        self.shown.extend(view.entries);
    }

    /// The number of the phone's checkpoint.
    fn checkpoint(&self) -> Option<u32> {
        self.phone.checkpoint().map(|(checkpoint, _)| self.world.recorder.checkpoint(checkpoint))
    }
}

impl Drop for Visit<'_> {
    fn drop(&mut self) {
        self.handset.storage = self.phone.clone().into_storage();
        self.handset.days.hold(self.phone.held_uploads());
        self.handset.pending.take_if(|_| self.phone.pending().is_none());
    }
}
