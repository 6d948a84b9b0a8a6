//! The leader's second duty: asking the groups for keys, and logging whatever [`plan`] calls for.

use std::{
    collections::BTreeMap,
    convert::Infallible,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use endorsing::Signer;
use futures_util::{FutureExt, StreamExt, future::join_all, stream::FuturesUnordered};
use protocol::{
    GroupId, Hash, Key, Slot, Weight, decode, encode,
    service::{GROUP_HEADER, KEYS_PATH, KeyRequest},
};
use tokio::{
    sync::watch,
    time::{sleep, timeout},
};
use transport::{CallError, Client, Method, Problem, Replicas};

use super::{
    chips::{self, Chips},
    plan::{Admission, Answers, Waits, may_quote, plan},
};
use crate::{
    Config, Group,
    blobs::lost::{LostBlobs, unanswerable_jobs},
    complaints::MAX_QUOTED,
    election::elector::Elector,
    errors::Unavailable,
    log::{
        local::LocalLog,
        state::{Command, State},
    },
    replication::proposing::Proposals,
};

/// A group that has lost everything answers with a new key, and says so in no other way.
const ASK_EVERY: Duration = Duration::from_secs(3);
const RETRY_AFTER: Duration = Duration::from_millis(250);
/// For each of a group's replicas.
const ASK_TIMEOUT: Duration = Duration::from_secs(2);
/// A group that is down is silent to every replica, and each new leader begins its wait for that group's key afresh. So a replica
/// that has found a group silent, and leads again within this time, keeps the lead until then.
const GIVE_WAY_EVERY: Duration = Duration::from_secs(300);
const MAX_ANSWER_BYTES: usize = protocol::MAX_ENTRY_BYTES - 1;

/// Calls the groups whose keys are offered.
pub(crate) struct Offering {
    /// While this proposer leads: why each group that has just given no key has not.
    pub key_failures: watch::Sender<BTreeMap<GroupId, String>>,
    /// The slot and the log's size for which the planner last found nothing to do.
    pub planned: watch::Sender<Option<(Slot, u64)>>,
    config: Arc<Config>,
    log: Arc<LocalLog>,
    elector: Arc<Elector>,
    proposals: Arc<Proposals>,
    lost_blobs: watch::Receiver<LostBlobs>,
    client: Client,
    trial_endorsers: Vec<Signer>,
    /// When this replica last failed in its duty to reach a group.
    failed_at: watch::Sender<Option<Instant>>,
    /// They outlast a lead, which a rival may take every few seconds.
    waits: watch::Sender<Waits>,
}

/// Where the planner and those who call the groups leave things for each other.
#[derive(Default)]
struct Desk {
    requests: watch::Sender<Vec<(GroupId, KeyRequest)>>,
    answers: watch::Sender<Answers>,
    chips: watch::Sender<Chips>,
    /// Until then a silent group is no reason to pass the lead on.
    stays_until: Option<Instant>,
}

impl Offering {
    pub fn new(
        config: Arc<Config>,
        log: Arc<LocalLog>,
        elector: Arc<Elector>,
        proposals: Arc<Proposals>,
        lost_blobs: watch::Receiver<LostBlobs>,
    ) -> Self {
        let client = config.aggregator_client().with_response_limit(MAX_ANSWER_BYTES);
        let trial_endorsers = config.trial_endorsers.iter().map(|seed| Signer::new(seed.bytes())).collect();
        Self {
            key_failures: watch::Sender::default(),
            planned: watch::Sender::default(),
            config,
            log,
            elector,
            proposals,
            lost_blobs,
            client,
            trial_endorsers,
            failed_at: watch::Sender::new(None),
            waits: watch::Sender::default(),
        }
    }

    /// Runs for as long as this replica leads.
    pub async fn run(&self) -> Infallible {
        let stays_until = self.failed_at.borrow().map(|at| at + GIVE_WAY_EVERY);
        self.key_failures.send_replace(BTreeMap::new());
        let desk = Desk { stays_until, ..Desk::default() };
        loop {
            if let Err(error) = self.follow_configuration(&desk).await {
                tracing::debug!("offers cannot be logged just now: {error}");
                sleep(RETRY_AFTER).await;
            }
        }
    }

    /// Asks and plans until the configuration changes.
    async fn follow_configuration(&self, desk: &Desk) -> Result<(), Unavailable> {
        let look = |state: &State| Some((state.configuration().ok()?.clone(), state.groups(&self.config)));
        let (config, groups) = self.log.wait_for(look).await?;
        let weighed: Vec<_> = config.undrained_groups().collect();
        let admission = Admission {
            gateway: config.document.gateway.offered,
            issuers: config.document.issuer.as_ref().map(|issuer| &issuer.keys),
            endorsers: &config.document.endorsers,
            trial_endorsers: &self.trial_endorsers,
        };
        let replicas = groups.iter().flat_map(|group| group.addresses.clone());
        let asking_chips = join_all(
            replicas.map(|at| chips::keep_asking(&self.client, at, &self.config.trust, &desk.chips)),
        );
        let asking = join_all(groups.into_iter().map(|group| self.keep_asking(group, desk)));
        let working = async {
            tokio::try_join!(
                self.keep_planning(config.version, &weighed, admission, desk),
                asking.map(Ok),
                asking_chips.map(Ok)
            )
        };
        tokio::select! {
            biased;
            changed = self.log.wait_for(|state| (*state.config.current() != config).then_some(())) => changed,
            Err(error) = working => Err(error),
        }
    }

    async fn keep_asking(&self, Group { id, addresses, .. }: Group, desk: &Desk) {
        let group = &Replicas::new(self.client.clone().with_header(GROUP_HEADER, id.0), addresses);
        let (mut requests, mut failing) = (desk.requests.subscribe(), false);
        let mut duty = self.elector.duty("reach a group of aggregators");
        loop {
            let wanted = requests.borrow_and_update().clone();
            let wanted = wanted.iter().filter(|(asked, _)| *asked == id);
            let outcomes = join_all(wanted.map(|(_, request)| self.ask(id, group, request, desk))).await;
            let failure = outcomes.into_iter().find_map(Result::err);
            match &failure {
                Some(error) if !failing => tracing::warn!("group {id} gives no key: {error}"),
                None if failing => tracing::info!("group {id} is giving keys"),
                _ => {}
            }
            failing = failure.is_some();
            self.key_failures.send_modify(|all| match &failure {
                Some(error) => _ = all.insert(id, format!("{:.MAX_QUOTED$}", error.to_string())),
                None => _ = all.remove(&id),
            });
            let may_give_way = desk.stays_until.is_none_or(|until| until <= Instant::now());
            match failure.filter(|error| may_give_way && may_be_ours(error)) {
                Some(error) => {
                    self.failed_at.send_replace(Some(Instant::now()));
                    duty.failed(format_args!("group {id}: {error}"));
                }
                None => duty.done(),
            }
            let _ = timeout(if failing { RETRY_AFTER } else { ASK_EVERY }, requests.changed()).await;
        }
    }

    async fn ask(&self, id: GroupId, group: &Replicas, request: &KeyRequest, desk: &Desk) -> Result<()> {
        let (body, day) = (Bytes::from(encode(request)), request.slots.start.day());
        let answer = group.call(Method::POST, KEYS_PATH, body.clone(), ASK_TIMEOUT).await?;
        let answer = if answer.holds_for_all() { answer.ok()? } else { answer.ok().map_err(Unheard)? };
        let (mut key, place): (Key, _) = (decode(&answer.body)?, (day, id));
        let is_accepted = |key: &Key| {
            self.log
                .read(|state| may_quote(&state.catalog, state.endorsers(), key.chip, day))
                .unwrap_or(false)
        };
        let known = desk.answers.borrow().get(&place).filter(|known| known.terms == key.terms).cloned();
        if known.as_ref().is_some_and(is_accepted) {
            return Ok(());
        }
        // Phones would refuse this replica's chip, but any other replica can quote the same key.
        if !is_accepted(&key) {
            let (body, is_accepted) = (&body, &is_accepted);
            let ask = |address| async move {
                let answer =
                    group.client().call(Method::POST, address, KEYS_PATH, body.clone(), ASK_TIMEOUT).await;
                decode::<Key>(&answer.ok()?.ok().ok()?.body).ok().filter(is_accepted)
            };
            let mut asking: FuturesUnordered<_> =
                group.addresses().iter().map(String::as_str).map(ask).collect();
            while let Some(answer) = asking.next().await {
                if let Some(other) = answer {
                    key = other;
                    break;
                }
            }
        }
        if known.is_some() && !is_accepted(&key) {
            return Ok(());
        }
        let mut chips = desk.chips.subscribe();
        let chips = timeout(ASK_TIMEOUT, chips.wait_for(|chips| chips.contains_key(&key.chip))).await;
        let certificate =
            chips.context("the chip that quoted its key is unknown")??[&key.chip].certificate.clone();
        let checked = key.clone().check(&self.config.trust, Some(&certificate))?;
        ensure!(checked.group == id, "group {} answers at its addresses; correct `groups`", checked.group);
        ensure!(checked.slots == request.slots, "it gave a key for other slots than were asked for");
        desk.answers.send_modify(|answers| drop(answers.insert(place, key)));
        Ok(())
    }

    /// Plans again whenever the log grows, a slot begins or a group shows a new key or chip, and now and then while an offer waits.
    async fn keep_planning(
        &self,
        version: Hash,
        groups: &[(GroupId, Weight)],
        admission: Admission<'_>,
        desk: &Desk,
    ) -> Result<Infallible, Unavailable> {
        let may_plan = |state: &State| state.config.current().version == version;
        let inputs = |state: &State| Some((state.slot()?, state.tree.size())).filter(|_| may_plan(state));
        let (mut answers, mut left_out) = (desk.answers.subscribe(), BTreeMap::<Hash, _>::new());
        let (mut chips, mut lost) = (desk.chips.subscribe(), self.lost_blobs.clone());
        let inherited = self.waits.borrow().days();
        let (mut lacks_issuer, began, mut awaited) = (None, Instant::now(), BTreeMap::new());
        loop {
            let ((now, size), next) = self
                .log
                .wait_for(|state| {
                    let (now, size) = inputs(state)?;
                    let (answers, mut overdue) =
                        (answers.borrow_and_update(), self.waits.borrow().overdue(Instant::now(), now));
                    // Sound groups must first have had time to answer this leader.
                    overdue.retain(|day| !inherited.contains(day) || began.elapsed() >= ASK_EVERY);
                    let mut config = state.config.current().clone();
                    config.retired.extend(unanswerable_jobs(&lost.borrow_and_update(), state));
                    let mut next = plan(&state.catalog, now, groups, &config, &answers, admission, &overdue);
                    // A key has no effect unless its chip is logged before it, so chips go first.
                    let new_chips = chips::unlogged(&state.catalog, &chips.borrow_and_update());
                    if !new_chips.is_empty() {
                        next.entries = new_chips;
                    }
                    Some(((now, size), next))
                })
                .await?;

            self.waits.send_modify(|waits| waits.note(next.awaited.keys().copied(), Instant::now(), now));
            for (day, missing) in next.awaited.iter().filter(|(day, _)| !awaited.contains_key(*day)) {
                tracing::info!("the next offer for day {} waits for keys from {missing:?}", day.0);
            }
            for (job, why) in next.left_out.iter().filter(|(job, _)| !left_out.contains_key(job)) {
                tracing::warn!("job {} is not offered: {why}", job.short());
            }
            if let Some(day) = next.lacks_issuer.filter(|day| Some(*day) != lacks_issuer) {
                tracing::warn!("day {} is not offered until the issuer sends its key; is it running?", day.0);
            }
            (left_out, lacks_issuer, awaited) = (next.left_out, next.lacks_issuer, next.awaited);
            if *desk.requests.borrow() != next.requests {
                desk.requests.send_replace(next.requests);
                desk.answers.send_modify(|answers| answers.retain(|(day, _), _| *day >= now.day()));
            }
            let entries = next.entries.iter().map(|entry| Bytes::from(encode(entry)));
            let (entries, too_long): (Vec<_>, _) =
                entries.partition(|entry| entry.len() <= protocol::MAX_ENTRY_BYTES);
            if let Some(entry) = too_long.first() {
                tracing::error!(
                    "an entry that is called for cannot be logged, since it has {} bytes",
                    entry.len()
                );
            }
            if entries.is_empty() && awaited.is_empty() {
                self.planned.send_replace(Some((now, size)));
            }
            if !entries.is_empty() && !self.proposals.propose(Command::AppendPlanned { now, entries }).await?
            {
                continue;
            }
            tokio::select! {
                moved = self.log.wait_for(|state| (inputs(state) != Some((now, size))).then_some(())) => moved?,
                _ = answers.changed() => {}
                _ = chips.changed() => {}
                _ = lost.changed() => {}
                () = sleep(ASK_EVERY), if !awaited.is_empty() || !self.lost_blobs.borrow().is_empty() => {}
            }
        }
    }
}

/// Whether another proposer might be given the key: no replica that could speak for the group heard us, or knew our token.
/// One that is cut off from its peers answers 503.
fn may_be_ours(error: &anyhow::Error) -> bool {
    error.is::<CallError>() || error.is::<Unheard>()
}

/// The refusal that stands for those of all a group's replicas, none of which judged the request.
#[derive(Debug, thiserror::Error)]
#[error(transparent)]
struct Unheard(Problem);
