//! Every replica plays a phone, to learn when each group's slots have had their grace. The rules are in [`probe`].

mod sending;

use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    path::Path,
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use anyhow::{Context, Result, anyhow, ensure};
use axum::{Router, extract, routing::get};
use bytes::Bytes;
use futures_util::{StreamExt, stream::FuturesUnordered};
use platform::Clock;
use probe::{Answers, FLOOR_PATH, Pace, Target, groups_to_probe};
use protocol::{Catalog, GroupId, Slot, View, decode, encode};
use tlog::{Ed25519, Policy};
use tokio::sync::watch;
use transport::{Client, Method, Problem};

use crate::{Config, log::local::LocalLog};

/// In a replica's working folder: the relays that phones call, or else the fronts, as one `host:port` on each line.
pub const PROBES_FILE: &str = "probes.txt";
/// Beside it: the certificate authorities that may vouch for them.
pub const PROBES_CA_FILE: &str = "probes-ca.pem";

const VIEW_PATIENCE: Duration = Duration::from_secs(2);
/// The most that an hour is taken to last under a clock that runs fast, since its test may move it by hand as well.
const LONGEST_FAST_HOUR: Duration = Duration::from_secs(15);
/// What it is taken to last under a test's clock that is only moved by hand.
const SKIPPED_HOUR: Duration = Duration::from_secs(1);
/// So many failures in a row are more than an hour has room for.
const FAILURES_THAT_DELAY: u32 = 6;

pub(crate) struct Prober {
    log: Arc<LocalLog>,
    /// Or why the files that name them cannot be used.
    entrances: Result<Entrances>,
    policy: Policy,
    test_clock: Option<Clock>,
    test_hour: Option<Duration>,
    answers: Mutex<BTreeMap<GroupId, Answers>>,
    /// For each group whose last probe failed: how many have in a row, and why that one did.
    failing: watch::Sender<BTreeMap<GroupId, (u32, String)>>,
}

struct Entrances {
    client: Client,
    addresses: Vec<String>,
}

impl Prober {
    pub fn new(config: &Config, clock: &Clock, log: Arc<LocalLog>) -> Self {
        Self {
            log,
            entrances: Entrances::read(),
            policy: config.trust.ledger.clone(),
            test_clock: config.clock_plan.is_some().then(|| clock.clone()),
            test_hour: config.probe_hour_ms.map(Duration::from_millis),
            answers: Mutex::default(),
            failing: watch::Sender::default(),
        }
    }

    /// For `tally status`.
    pub fn problem(&self) -> Option<String> {
        let why = self.entrances.as_ref().err()?;
        Some(format!(
            "it cannot probe the groups, so releases may come a day late ({why:#}); copy public/relays.txt, or public/fronts.txt \
             if that is empty, to {PROBES_FILE} in its folder, and public/ca.pem to {PROBES_CA_FILE}, and restart it"
        ))
    }

    /// For `tally status` too.
    pub fn failure(&self) -> Option<String> {
        let failing = self.failing.borrow();
        let (group, (_, why)) = failing.iter().find(|(_, (count, _))| *count >= FAILURES_THAT_DELAY)?;
        Some(format!("its probes of group {group} fail, so releases may come a day late: {why}"))
    }

    fn note(&self, group: GroupId, outcome: Result<()>) {
        self.failing.send_modify(|failing| match (outcome, failing.remove(&group)) {
            (Ok(()), None) => {}
            (Ok(()), Some(_)) => tracing::info!("group {group} answers probes again"),
            (Err(why), before) => {
                let (why, (count, last)) = (format!("{why:#}"), before.unwrap_or_default());
                // The first reason may be a passing one, such as a view that is a moment old.
                if why != last {
                    tracing::warn!(
                        "group {group}'s open slots will stay open until it answers probes: {why}"
                    );
                }
                failing.insert(group, (count.saturating_add(1), why));
            }
        });
    }

    pub fn pace(&self) -> Pace {
        let hour = Duration::from_secs(Slot(1).time());
        Pace::for_hour_of(self.test_hour.unwrap_or_else(|| match &self.test_clock {
            None => hour,
            Some(clock) if clock.speed() > 1.0 => clock.real(hour).min(LONGEST_FAST_HOUR),
            Some(_) => SKIPPED_HOUR,
        }))
    }

    /// The floor of `group` by this proposer's probes, while witnessed time is in the slot `now`.
    pub fn floor_at(&self, group: GroupId, catalog: &Catalog, now: Slot) -> Slot {
        Target::of(group, catalog, now).map_or(now, |_| self.floor(group))
    }

    fn floor(&self, group: GroupId) -> Slot {
        self.answers().get(&group).map_or(Slot(0), |answers| answers.floor(self.pace()))
    }

    /// Like a phone, it goes on to another entrance if one gives no view.
    async fn check_in(&self, entrances: &Entrances, turn: usize, group: GroupId) -> Result<()> {
        let (earlier, later) = entrances.addresses.split_at(turn % entrances.addresses.len());
        let mut failure = anyhow!("it knows of no relay or front");
        for address in later.iter().chain(earlier) {
            let shown = match self.slot_shown(&entrances.client, address).await {
                Ok(shown) => shown,
                Err(why) => {
                    failure = why.context(format!("{address} gives no view"));
                    continue;
                }
            };
            let target = look(&self.log, |catalog, _| Target::of(group, catalog, shown))?;
            let probe = Bytes::from(target.with_context(|| format!("{address} shows an old view"))?.probe());
            let key = look(&self.log, |catalog, _| catalog.current_offer(shown)?.offer().gateway)?;
            sending::both_ways(&entrances.client, address, probe, key).await?;
            self.answers().entry(group).or_default().note(shown);
            return Ok(());
        }
        Err(failure)
    }

    async fn slot_shown(&self, client: &Client, address: &str) -> Result<Slot> {
        // While nothing is on offer there are no views, and phones send only retries.
        if let Some(now) =
            look(&self.log, |catalog, now| catalog.current_offer(now).is_none().then_some(now))?
        {
            return Ok(now);
        }
        let answer = client.call(Method::GET, address, "/v1/view/0", Bytes::new(), VIEW_PATIENCE).await?;
        let view: View = decode(&answer.ok()?.body)?;
        Ok(Slot::at(self.policy.verify(&view.checkpoint, &Ed25519)?.time()))
    }

    fn answers(&self) -> MutexGuard<'_, BTreeMap<GroupId, Answers>> {
        self.answers.lock().expect("no holder panics")
    }
}

impl Entrances {
    fn read() -> Result<Self> {
        let addresses = platform::read_addresses(Path::new(PROBES_FILE))?;
        ensure!(!addresses.is_empty(), "{PROBES_FILE} is empty");
        let authorities = platform::system_authorities(Some(Path::new(PROBES_CA_FILE)))?;
        Ok(Self { client: Client::tls(platform::tls_client_of(authorities)?), addresses })
    }
}

/// Each group has at most one probe on its way, so one that hangs delays no other, and answers cannot come in a burst.
pub(crate) async fn keep_probing(prober: &Prober) -> Infallible {
    let Ok(entrances) = &prober.entrances else { return std::future::pending().await };
    let (mut probes, mut under_way) = (FuturesUnordered::new(), BTreeSet::new());
    let mut turns = BTreeMap::<GroupId, usize>::new();
    loop {
        // Once the floor has reached the present slot, more answers would show nothing.
        let wanted = look(&prober.log, |catalog, now| {
            Vec::from_iter(
                groups_to_probe(catalog, now).into_iter().filter(|group| prober.floor(*group) < now),
            )
        });
        let wanted = wanted.unwrap_or_default();
        prober.failing.send_modify(|failing| failing.retain(|group, _| wanted.contains(group)));
        for group in wanted.into_iter().filter(|group| under_way.insert(*group)) {
            let turn = *turns.entry(group).and_modify(|turn| *turn += 1).or_default();
            probes.push(async move { (group, prober.check_in(entrances, turn, group).await) });
        }
        let mut pause = std::pin::pin!(tokio::time::sleep(prober.pace().every));
        loop {
            let (group, outcome) = tokio::select! {
                () = &mut pause => break,
                Some(ended) = probes.next() => ended,
            };
            under_way.remove(&group);
            prober.note(group, outcome);
        }
    }
}

pub(crate) fn router(prober: Arc<Prober>) -> Router {
    Router::new().route(&format!("{FLOOR_PATH}/{{group}}"), get(floor)).with_state(prober)
}

async fn floor(
    extract::State(prober): extract::State<Arc<Prober>>,
    extract::Path(group): extract::Path<u32>,
) -> Result<Vec<u8>, Problem> {
    let floor = look(&prober.log, |catalog, now| prober.floor_at(GroupId(group), catalog, now));
    Ok(encode(&floor.map_err(|why| Problem::unavailable("behind", why))?))
}

/// Looks at the log, and at the slot of its witnessed time.
fn look<T>(log: &LocalLog, look: impl FnOnce(&Catalog, Slot) -> T) -> Result<T> {
    let seen = log.read(|state| Some(look(&state.catalog, Slot::at(state.head.published.as_ref()?.time))));
    seen?.context("this replica has no witnessed checkpoint yet")
}
