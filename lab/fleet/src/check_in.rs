//! What phones do, and when: check-ins with their retries, and polls of the ledger.

use std::sync::Arc;

use checker::history::{Event, Loaded};
use phone::{Advice, Outcome, Refusal};
use protocol::{Hash, Slot, Verdict};
use rand::RngExt;
use tokio::time::{Instant, sleep};
use tokio_util::task::TaskTracker;

use crate::{
    chance::{Purpose, arrivals, dice, poisson},
    columns,
    population::Traits,
    publish,
    timeline::seconds,
    visit::{Goal, Visit},
    workload::MODEL_VERSION,
    world::World,
};

const MEMORY_NEVER_FAILS: &str = "storage in memory never fails";

/// Starts each check-in when it is due, whatever has become of the others, and returns when all have ended.
pub async fn check_ins(world: Arc<World>) {
    let under_way = TaskTracker::new();
    for (at_s, arrival) in arrivals(&world.workload).zip(0..) {
        let number = (arrival % u64::from(world.workload.phones)) as u32;
        let traits = world.population.phone(&world.workload, number);
        if !world.share.has_phone(number, &traits) {
            continue;
        }
        if at_s > world.timeline.now_s() {
            world.timeline.until(at_s).await;
        }
        world.meter().offered(world.workload.phase_at(at_s));
        world.spawn(under_way.track_future(check_in(world.clone(), number, traits, arrival, at_s)));
    }
    under_way.close();
    under_way.wait().await;
}

/// Has random phones read the ledger. One that is checking in already does.
pub async fn polls(world: Arc<World>) {
    let workload = &world.workload;
    for (at_s, mut dice) in
        poisson(workload.ledger.poll_rate, workload.duration_s(), dice(workload, Purpose::Polls, 0))
    {
        let number = dice.random_range(0..workload.phones);
        let traits = world.population.phone(workload, number);
        if !world.share.has_phone(number, &traits) {
            continue;
        }
        world.timeline.until(at_s).await;
        let Ok(mut handset) = world.handsets.get(number, traits.history_seen).try_lock_owned() else {
            continue;
        };
        let shared = world.clone();
        world.spawn(async move {
            let mut visit = Visit::begin(&shared, &shared.dialer, number, &mut handset, traits.skew_s, dice);
            let outcome = visit.attempt(Goal::Refresh).await;
            shared.meter().polled(outcome.err().map(|refusal| refusal.code()));
        });
    }
}

/// One turn of the phone numbered `number`, which was due at `at_s`.
pub async fn check_in(world: Arc<World>, number: u32, traits: Traits, arrival: u64, at_s: f64) {
    let (workload, due) = (&world.workload, world.timeline.at(at_s));
    world.meter().began(due.elapsed());
    let mut handset = world.handsets.get(number, traits.history_seen).lock_owned().await;
    handset.days.begin(at_s);
    let trouble = dice(workload, Purpose::Trouble, arrival);
    let mut visit = Visit::begin(&world, &world.check_ins, number, &mut handset, traits.skew_s, trouble);

    let give_tokens = world.stock.lock().unwrap().take(number);
    give_tokens(&mut visit.phone);
    adopt_model(&world, &mut visit, &traits, at_s).await;
    let row = live_a_day(&world, &mut visit, traits.row, arrival, at_s);
    let outcome = upload(&world, &mut visit, &row).await;
    world.meter().ended(
        workload.phase_at(at_s),
        world.timeline.now_s(),
        outcome,
        Instant::now() - due,
        visit.injected,
    );
}

/// Tries the newest model that the phone has been offered and does not run yet, and then older ones.
async fn adopt_model(world: &World, visit: &mut Visit<'_>, traits: &Traits, at_s: f64) {
    let models = world.workload.models().map(|(version, _)| version).zip(&traits.offered_at_s);
    let offered = models.filter(|(_, offered_s)| offered_s.is_some_and(|offered_s| offered_s <= at_s));
    let newer: Vec<u64> =
        offered.map(|(version, _)| version).filter(|v| Some(*v) > visit.handset.model).collect();
    if newer.is_empty() || visit.attempt(Goal::Refresh).await.is_err() {
        return;
    }
    for version in newer.into_iter().rev() {
        let files = publish::model_files(version);
        let ran = visit.phone.load_model(version as u32, |name, _| files.get(name).cloned()).is_ok();
        let files = files.values().map(|file| Hash::of(file).to_string()).collect();
        world.recorder.record(Event::Loaded(Loaded {
            at_ms: world.recorder.now_ms(),
            phone: visit.number,
            files,
            ran,
        }));
        world.meter().model_tried(ran);
        if ran {
            visit.handset.model = Some(version);
            return;
        }
    }
}

/// Records the warnings since the phone's last turn, and returns its check-in row.
fn live_a_day(world: &World, visit: &mut Visit<'_>, mut row: Vec<u64>, arrival: u64, at_s: f64) -> Vec<u64> {
    let (workload, phase) = (&world.workload, world.workload.phase_at(at_s));
    let (conditions, dice) = (workload.conditions(phase), &mut dice(workload, Purpose::Warnings, arrival));
    let mut warnings = world.population.warnings(&row, &conditions.warnings, dice);
    let model = workload.dimension_named(MODEL_VERSION).ok().zip(visit.handset.model);
    let pin = if dice.random_bool(workload.phase[phase].pin_share) { &conditions.pin[..] } else { &[] };
    for &(dimension, value) in model.iter().chain(pin) {
        warnings.iter_mut().chain([&mut row]).for_each(|row| row[dimension] = value);
    }
    if workload.dimension.iter().any(|dimension| dimension.domains) {
        visit.phone.name_domains(true).expect(MEMORY_NEVER_FAILS);
    }
    if !warnings.is_empty() {
        let (now, numbered) =
            (world.timeline.protocol_now(), warnings.iter().zip(visit.handset.unsealed.len()..));
        let recorded =
            numbered.map(|(row, earlier)| crate::whole_days::warning(workload, row, earlier, now)).collect();
        visit.phone.record_events(recorded).expect(MEMORY_NEVER_FAILS);
        let unsealed = &mut visit.handset.unsealed;
        unsealed.append(&mut warnings);
    }
    row
}

/// A real phone does this days ahead. Ours wake only for their turns, so its time is set aside as the network's is.
async fn fetch_tokens(visit: &mut Visit<'_>) -> Result<(), Refusal> {
    let (began, injected) = (Instant::now(), visit.injected);
    let outcome = visit.attempt(Goal::Tokens).await;
    visit.injected = injected + began.elapsed();
    outcome.map(drop)
}

/// Tries until today's upload has a receipt, or returns why the phone gave up.
async fn upload(world: &World, visit: &mut Visit<'_>, row: &[u64]) -> Result<Verdict, &'static str> {
    let retry = &world.workload.retry;
    let (mut attempts, mut backoff_ms, mut sealed) = (0, retry.backoff_ms, false);
    let today = Slot::at(world.timeline.protocol_now()).day();
    let mut lacks_token = world.accounts.is_some() && !visit.phone.token_days().contains(&today);
    loop {
        visit.unanswered.get_or_insert_with(|| world.unanswered.add(Slot::at(world.timeline.protocol_now())));
        // Any attempt may seal: even a retry, if a whole day has passed and the first upload has expired.
        if visit.next.is_none() {
            let serial = world.serial();
            visit
                .phone
                .describe(columns::description(&world.workload, row, serial))
                .expect(MEMORY_NEVER_FAILS);
            visit.next = Some((row.to_vec(), serial));
        }
        let fetched = if lacks_token { fetch_tokens(visit).await } else { Ok(()) };
        let outcome = match fetched {
            // Today's may have come, though a later day's did not.
            Ok(()) | Err(Refusal::Unissued) => {
                let fetch_was_lost = lacks_token && visit.lost;
                let outcome = visit.attempt(Goal::Upload).await;
                lacks_token = matches!(outcome, Err(Refusal::NoToken));
                visit.lost |= fetch_was_lost && lacks_token;
                outcome
            }
            Err(refusal) => Err(refusal),
        };
        sealed |= visit.next.is_none();
        let refusal = match outcome {
            Ok(Outcome::Answered { verdict, .. }) if sealed => return Ok(verdict),
            // That was the receipt of an upload left over from an earlier turn.
            Ok(_) => continue,
            Err(refusal) => refusal,
        };
        let reason = if visit.lost { "lost-on-purpose" } else { refusal.code() };
        world.meter().attempt_failed(reason);
        attempts += 1;
        if attempts == retry.attempts || refusal.advice() == Advice::Wait {
            return Err(reason);
        }
        let pause_ms =
            backoff_ms.min(retry.backoff_max_ms) * (1.0 - retry.jitter * visit.dice.random::<f64>());
        let mut pause = seconds(pause_ms / 1000.0).max(visit.retry_after);
        if retry.late > 0.0 && visit.dice.random_bool(retry.late) {
            pause += seconds(visit.dice.random::<f64>() * retry.late_h * world.workload.hour_s());
            visit.unanswered = None;
        }
        if !matches!(refusal, Refusal::Unreachable | Refusal::Unanswered) {
            visit.unanswered = None;
        }
        if visit.lost {
            visit.injected += pause;
        }
        match visit.unanswered {
            // A paced clock waits for this retry.
            Some(_) => sleep(pause).await,
            None => world.timeline.sleep(pause).await,
        }
        let held = world.retries.pass().await;
        world.meter().retry_lag.add(held);
        backoff_ms = (2.0 * backoff_ms).min(retry.backoff_max_ms);
    }
}
