//! Those who read: analysts asking for releases, and an observer of every front's checkpoints.

use std::{
    sync::{Arc, Mutex},
    time::Duration,
};

use anyhow::Result;
use checker::history::{Asked, Event, Reply, Saw};
use front::api::{self};
use futures_util::{StreamExt, future::join_all, stream};
use protocol::{GRACE_SECONDS, Slots, View, decode};
use rand::{RngExt, seq::IndexedRandom};
use results::ReleaseStanding;
use tlog::Ed25519;
use tokio::{
    sync::Semaphore,
    task::JoinSet,
    time::{Instant, sleep},
};

use crate::{
    chance::{Purpose, dice, poisson},
    https::{self, Call},
    meter::{Counts, count},
    recorder,
    world::World,
};

const TIMEOUT: Duration = Duration::from_secs(10);
/// How often a release that is due is asked for, and so how finely its delay is known.
const ASK_EVERY: Duration = Duration::from_millis(100);
/// How many releases are asked for at a time, so that waiting for hundreds does not become the load.
const AT_ONCE: usize = 32;
const WATCH_CLOCK_EVERY: Duration = Duration::from_millis(10);
const OBSERVE_EVERY: Duration = Duration::from_millis(250);

/// A job's number, and what one of its releases covers.
type Release = (usize, Slots);

/// The analysts of one run.
pub struct Analysts {
    world: Arc<World>,
    /// One for each front.
    clients: Vec<api::Client>,
    /// Every release, in the order in which they fall due. Only the share that leads asks for any.
    schedule: Vec<Release>,
    /// Those whose answer is final.
    settled: Mutex<Vec<(Release, Reply)>>,
    turns: Semaphore,
}

impl Analysts {
    /// Before any request.
    pub fn new(world: Arc<World>) -> Result<Self> {
        let (tls, token) = (world.deployment.tls()?, world.deployment.token(api::Role::Reader)?);
        let client = |front: &String| {
            api::Client::new(vec![front.clone()], tls.clone(), token.clone()).with_timeout(TIMEOUT)
        };
        let releases = |(number, job): (usize, &Arc<protocol::CheckedJob>)| -> Vec<Release> {
            job.schedule().iter().map(|release| (number, release.slots)).collect()
        };
        let jobs = if world.share.leads() { &world.jobs[..] } else { &[] };
        let mut schedule: Vec<_> = jobs.iter().enumerate().flat_map(releases).collect();
        schedule.sort_by_key(|(_, slots)| slots.end);
        let clients = world.fronts.iter().map(client).collect();
        Ok(Self { world, clients, schedule, settled: Mutex::default(), turns: Semaphore::new(AT_ONCE) })
    }

    /// How many releases have a final answer, and how many there are.
    pub fn progress(&self) -> (usize, usize) {
        (self.settled.lock().unwrap().len(), self.schedule.len())
    }

    /// How many releases that were due by the protocol time `time` have no final answer yet.
    pub fn unsettled_by(&self, time: u64) -> usize {
        let is_due = |(_, slots): &&Release| slots.end.time() + GRACE_SECONDS <= time;
        let settled = self.settled.lock().unwrap().iter().map(|(release, _)| release).filter(is_due).count();
        self.schedule.iter().filter(is_due).count() - settled
    }

    /// How the releases stand, the serial job's included.
    pub fn standings(&self) -> Counts {
        let ((settled, all), mut counts) = (self.progress(), Counts::new());
        for (_, reply) in &*self.settled.lock().unwrap() {
            let standing = match reply {
                Reply::Released(_) => ReleaseStanding::Released,
                Reply::Lost => ReleaseStanding::Lost,
                Reply::NotCollected => ReleaseStanding::NotCollected,
                Reply::Unaffordable => ReleaseStanding::Unaffordable,
                Reply::Pending | Reply::Failed(_) => ReleaseStanding::Pending,
            };
            count(&mut counts, standing.code());
        }
        (settled..all).for_each(|_| count(&mut counts, ReleaseStanding::Pending.code()));
        counts
    }

    /// Asks for each release from when it is due until its answer is final.
    pub async fn collect(self: Arc<Self>) {
        let mut waits = JoinSet::new();
        for &(job, slots) in &self.schedule {
            while self.world.timeline.protocol_now() < slots.end.time() + GRACE_SECONDS {
                sleep(WATCH_CLOCK_EVERY).await;
            }
            waits.spawn(self.clone().wait_for((job, slots), Instant::now()));
        }
        waits.join_all().await;
    }

    /// Asks at the workload's rate for earlier releases, and for windows that are still open.
    pub async fn browse(self: Arc<Self>) {
        let (world, workload) = (&self.world, &self.world.workload);
        for (at_s, mut dice) in
            poisson(workload.analysts.rate, workload.duration_s(), dice(workload, Purpose::Analysts, 0))
        {
            world.timeline.until(at_s).await;
            let now = protocol::Slot::at(world.timeline.protocol_now());
            let mut choices: Vec<Release> = if dice.random_bool(workload.analysts.early) {
                self.schedule.iter().filter(|(_, slots)| slots.contains(now)).copied().collect()
            } else {
                self.settled.lock().unwrap().iter().map(|(release, _)| *release).collect()
            };
            // The serial job is not the workload's, and its releases can be huge.
            choices.retain(|(job, _)| *job != 0);
            if let Some(&release) = choices.choose(&mut dice) {
                let (analysts, turn) = (self.clone(), dice.random::<u32>() as usize);
                world.spawn(async move { drop(analysts.ask(release, turn).await) });
            }
        }
    }

    /// Asks once more for every release, now that all faults are over.
    pub async fn ask_again(&self) {
        let asks = self.schedule.iter().enumerate().map(|(turn, release)| self.ask(*release, turn));
        stream::iter(asks).buffer_unordered(AT_ONCE).count().await;
    }

    async fn wait_for(self: Arc<Self>, release: Release, due: Instant) {
        let racers = if release.0 == 0 { 1 } else { self.world.workload.analysts.racers as usize };
        for round in 0.. {
            let _turn = self.turns.acquire().await;
            let replies = join_all((0..racers).map(|racer| self.ask(release, round + racer))).await;
            if let Some(reply) =
                replies.into_iter().find(|reply| !matches!(reply, Reply::Pending | Reply::Failed(_)))
            {
                if matches!(reply, Reply::Released(_)) {
                    self.world.meter().release_delay.add(due.elapsed());
                    self.world.served.release_came();
                }
                self.world.served.release_settled(release.1.end);
                return self.settled.lock().unwrap().push((release, reply));
            }
            sleep(ASK_EVERY).await;
        }
    }

    async fn ask(&self, (job, slots): Release, turn: usize) -> Reply {
        let (world, recorder) = (&self.world, &self.world.recorder);
        let sent_ms = recorder.now_ms();
        let answer = self.clients[turn % self.clients.len()].raw_release(world.jobs[job].id(), slots).await;
        let (done_ms, early) = (recorder.now_ms(), world.timeline.protocol_now() < slots.end.time());
        let reply = match answer {
            Ok(raw) => Reply::Released(recorder.numbers(&raw)),
            Err(error) => refusal(&error),
        };
        let asked = Asked {
            job: job as u32,
            slots: recorder::slots(slots),
            sent_ms,
            done_ms,
            early,
            reply: reply.clone(),
        };
        recorder.record(Event::Asked(asked));
        reply
    }
}

fn refusal(error: &api::Error) -> Reply {
    let says = |standing: ReleaseStanding| error.code() == Some(standing.code());
    let replies = [
        (ReleaseStanding::Open, Reply::Pending),
        (ReleaseStanding::Pending, Reply::Pending),
        (ReleaseStanding::Lost, Reply::Lost),
        (ReleaseStanding::NotCollected, Reply::NotCollected),
        (ReleaseStanding::Unaffordable, Reply::Unaffordable),
    ];
    let known = replies.into_iter().find(|(standing, _)| says(*standing));
    known.map_or_else(|| Reply::Failed(error.code().unwrap_or("unreachable").to_owned()), |(_, reply)| reply)
}

/// Records the checkpoints that the front numbered `front` shows, for as long as it is left to.
pub async fn observe(world: Arc<World>, front: usize) {
    let dial = || world.dialer.line(&world.fronts[front], world.timeout());
    let (mut line, mut last) = (dial(), None::<tlog::Checkpoint>);
    loop {
        if line.is_broken() {
            line = dial();
        }
        let path = format!("/v1/view/{}", last.as_ref().map_or(0, |last| last.size));
        let body = line.call(Call::Get(path)).await.and_then(https::Reply::for_phone);
        let view = body.and_then(|body| decode::<View>(&body).ok());
        if let Some(witnessed) =
            view.and_then(|view| world.trust.ledger.verify(&view.checkpoint, &Ed25519).ok())
            && last.as_ref() != Some(witnessed.checkpoint())
        {
            let (at_ms, shown) = (world.recorder.now_ms(), world.recorder.checkpoint(witnessed.checkpoint()));
            world.recorder.record(Event::Saw(Saw { at_ms, phone: None, held: None, shown, refused: None }));
            last = Some(witnessed.checkpoint().clone());
        }
        sleep(OBSERVE_EVERY).await;
    }
}
