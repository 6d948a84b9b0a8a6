//! Where each group stands, judged from the ledger.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt::Display,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Result, bail};
use configuration::Configuration;
use ledger::Lineup;
use ledger_client::{Ledger, Visibility};
use protocol::{
    Catalog, CheckedKey, CheckedOffer, Day, Endorsers, Entry, GRACE_SECONDS, GroupId, Hash, ReleaseEntry,
    ReleaseStatus, Slot, Slots, Weight, Withdrawal, decode,
    service::{GROUP_HEADER, UNPUBLISHED_PATH, Unpublished},
};
use tokio::time::sleep;
use transport::{Bytes, Client, Method, Party, Replicas};

use crate::{
    Deployment, Machine,
    extend::{Editing, unknown_groups},
};

/// Outlasts an election in the ledger, and a restart of all of it.
const PATIENCE: Duration = Duration::from_secs(30);
const ASK_TIMEOUT: Duration = Duration::from_secs(2);
const PAUSE: Duration = Duration::from_millis(200);

/// The operator's copy of a running deployment's log and configuration.
pub struct Survey {
    pub(crate) deployment: Deployment,
    pub(crate) ledger: Ledger,
    pub(crate) catalog: Catalog,
    pub(crate) config: Configuration,
    /// Releases known to be in the blob store.
    stored: BTreeSet<Hash>,
    /// Whose endorsements phones demand. The ledger demands more while an endorser is being replaced.
    endorsers: Endorsers,
}

/// One group of the topology.
#[derive(Clone, Debug)]
pub struct Group {
    /// Its number.
    pub id: GroupId,
    /// Where its replicas run.
    pub machines: Vec<Machine>,
    /// The measurement of what they run. Unknown for one of the first groups until it has given a key.
    pub build: Option<Hash>,
    /// The last that the operator gave it.
    pub weight: Weight,
}

/// Where a group stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Phase {
    /// It is not drained, but has given no key that phones can be offered.
    Joining,
    /// It has given a key, and waits for a day whose groups are not settled yet.
    Ready {
        /// That day.
        from: Day,
    },
    /// Phones are offered its key.
    Serving,
    /// It is drained, and must keep running: it has slots to close, verdicts to give, or counts that releases need.
    Draining {
        /// How many releases need it.
        releases: usize,
        /// When the last of its work falls due, in Unix seconds.
        until: u64,
    },
    /// It is drained, but the witnessed log does not show that yet, and so may lack its keys too.
    Unwitnessed,
    /// Its own work is done, but its triple stores uploads or counts that other groups need.
    Storing,
    /// It is drained, and nothing will ever need it again.
    Finished,
}

impl Survey {
    /// Reads the whole log. Needs the deployment's `admin/` folder.
    pub async fn of(deployment: &Deployment) -> Result<Self> {
        let mut survey = Self::empty(deployment)?;
        survey.refresh().await.map(|()| survey)
    }

    /// The same, only for showing: it works while the configuration cannot be confirmed, and then also says why not.
    pub async fn unconfirmed(deployment: &Deployment) -> Result<(Self, Option<String>)> {
        let mut survey = Self::empty(deployment)?;
        survey.follow().await?;
        let reading = persist(|| survey.ledger.reading()).await?;
        Ok((Self { config: reading.configuration, ..survey }, reading.doubt))
    }

    fn empty(deployment: &Deployment) -> Result<Self> {
        Ok(Self {
            deployment: deployment.clone(),
            ledger: deployment.ledger()?,
            catalog: Catalog::new(Arc::new(deployment.trust()?)),
            endorsers: deployment.endorsers()?,
            config: Configuration::default(),
            stored: BTreeSet::new(),
        })
    }

    /// The groups of the topology, in order.
    pub fn groups(&self) -> Result<Vec<Group>> {
        let (topology, mut groups) = (self.deployment.topology()?, BTreeMap::new());
        for machine in topology.machines.iter().cloned() {
            let Some(id) = machine.aggregator.map(|aggregator| aggregator.group) else { continue };
            let newest_key = || self.keys_of(id).max_by_key(|key| key.slots.start);
            let of_shards = self.config.document.build.filter(|_| self.config.document.is_shard(id));
            let build = of_shards.or(machine.build).or_else(|| newest_key().map(|key| key.build()));
            let weight = self.config.document.groups.get(&id).map_or(topology.weight(id), |it| it.weight);
            groups
                .entry(id)
                .or_insert(Group { id, machines: Vec::new(), build, weight })
                .machines
                .push(machine);
        }
        Ok(groups.into_values().collect())
    }

    /// Fails if the ledger knows of a group that is not removed and that the topology lacks, as in an old copy of `admin/`.
    pub fn require_every_group(&self) -> Result<()> {
        self.require_groups(|_| true)
    }

    /// The same, for those that `matter`.
    pub(crate) fn require_groups(&self, matter: impl Fn(GroupId) -> bool) -> Result<()> {
        match unknown_groups(&self.deployment.topology()?, &self.config.document).find(|id| matter(*id)) {
            Some(id) => bail!(lacks_group(id)),
            None => Ok(()),
        }
    }

    /// Where `group` stands.
    pub async fn phase(&mut self, group: GroupId) -> Result<Phase> {
        if !self.config.drained.contains(&group) {
            let waiting = self.ready_from(group).map_or(Phase::Joining, |from| Phase::Ready { from });
            return Ok(if self.is_offered(group) { Phase::Serving } else { waiting });
        }
        let catalog = &self.catalog;
        let mut ends: Vec<_> = self.open_keys(group).map(|key| key.slots.end).collect();
        // While it keeps a place in some day's lineup, it may be asked for another key.
        ends.extend(self.drained_from(group).map(|day| day.slots().start));
        let open_keys = ends.len();
        for ((_, slots), standing) in self.releases_of(group) {
            let needed = match standing {
                // Until its numbers are stored, only the group that drew them has them.
                ReleaseStatus::Charged(entry) => {
                    catalog.drafter(&entry).is_some_and(|key| self.home_of(key.group) == group)
                        && !catalog.draft_is_lost(&entry)
                        && !is_stored(&self.ledger, &mut self.stored, entry.numbers).await?
                        && !self.has_handed_over(group, &entry).await?
                }
                standing => standing.needs_counts(),
            };
            ends.extend(needed.then_some(slots.end));
        }
        let idle = if self.shows_drain(group) { Phase::Finished } else { Phase::Unwitnessed };
        let until = ends.iter().map(|end| end.time() + GRACE_SECONDS).chain(self.verdicts_end(group)).max();
        if (until, idle) == (None, Phase::Finished)
            && (self.stores_uncounted_uploads(group)?
                || matches!(self.stores_others_counts(group).await, Ok(true)))
        {
            return Ok(Phase::Storing);
        }
        Ok(until.map_or(idle, |until| Phase::Draining { releases: ends.len() - open_keys, until }))
    }

    /// When the lists of the last day on which `group` was offered expire, unless they have. Until then a phone with no receipt may
    /// ask, and only this group can tell it whether its upload counted. That holds for a retired build too.
    fn verdicts_end(&self, group: GroupId) -> Option<u64> {
        let catalog = &self.catalog;
        let was_offered = |key: &&Arc<CheckedKey>| {
            let mut offered = catalog.offers_during(key.slots).flat_map(|offer| offer.keys());
            offered.any(|it| it.public == key.public)
        };
        let days = self.keys_of(group).filter(was_offered).map(|key| key.slots.start.day());
        let last = days.max().filter(|day| digests::are_kept(*day, catalog.position().time()))?;
        Some(Day(last.0 + digests::DAYS_KEPT).slots().end.time())
    }

    /// Whether our copy of the log reaches the drain of `group`. The configuration has it sooner, since that needs no witness.
    pub(crate) fn shows_drain(&self, group: GroupId) -> bool {
        self.catalog.index_of(&Entry::Withdrawal(Withdrawal::Drained(group)).id()).is_some()
    }

    /// The weight under which phones are offered `group` now, if they are.
    pub fn offered_weight(&self, group: GroupId) -> Option<Weight> {
        self.offer()?.weights().find_map(|(id, weight)| (id == group).then_some(weight))
    }

    /// The day for which the weight of `group` waits, if tokens have been offered another until then.
    pub fn weighed_from(&self, group: &Group) -> Option<Day> {
        let has_other_weight = |(id, weight): &(GroupId, Weight)| *id == group.id && *weight != group.weight;
        self.day_after(|lineup| lineup.iter().any(has_other_weight))
    }

    /// The day from which the drained `group` is left out, if tokens have been offered it until then.
    pub fn drained_from(&self, group: GroupId) -> Option<Day> {
        self.day_after(|lineup| self.names(lineup, group))
    }

    /// The day for which `group` waits, if it has given its keys and today's groups were settled without it.
    pub(crate) fn ready_from(&self, group: GroupId) -> Option<Day> {
        let without = self.settled_days().take_while(|(_, lineup)| !self.names(lineup, group));
        let has_keys = self.settled_days().all(|(day, _)| self.has_key(group, day));
        without.last().map(|(day, _)| Day(day.0 + 1)).filter(|_| has_keys)
    }

    /// From today on, each day that tokens have been offered for, with the groups that it keeps.
    pub(crate) fn settled_days(&self) -> impl Iterator<Item = (Day, Lineup)> {
        let days = (self.today().0..).map(Day);
        days.map_while(|day| Some((day, ledger::settled_lineup(&self.catalog, &self.config, day)?)))
    }

    /// Whether `group` has given a key for `day` that the ledger would offer and phones accept. A group whose build
    /// waits for its endorsers must not count as ready, or an upgrade would drain the only groups that can serve.
    pub(crate) fn has_key(&self, group: GroupId, day: Day) -> bool {
        let is_endorsed = |subject| {
            let mut demands = [&self.config.document.endorsers, &self.endorsers].into_iter();
            demands.all(|it| it.require(subject, day, self.catalog.endorsements().values()).is_ok())
        };
        self.keys_of(group).any(|key| key.slots == day.slots() && key.subjects().all(is_endorsed))
    }

    /// The day after the last whose settled lineup `matches`.
    fn day_after(&self, matches: impl Fn(&Lineup) -> bool) -> Option<Day> {
        self.settled_days().filter(|(_, lineup)| matches(lineup)).last().map(|(day, _)| Day(day.0 + 1))
    }

    pub(crate) fn today(&self) -> Day {
        Slot::at(self.catalog.position().time()).day()
    }

    /// Waits a little for news.
    pub(crate) async fn refresh(&mut self) -> Result<()> {
        self.follow().await?;
        self.config = persist(|| self.ledger.configuration()).await?;
        Ok(())
    }

    async fn follow(&mut self) -> Result<()> {
        let (ledger, catalog) = (&self.ledger, &self.catalog);
        let (advance, _) =
            persist(|| ledger.follow(catalog.position().clone(), &catalog.trust().ledger)).await?;
        self.catalog.advance(advance);
        Ok(())
    }

    /// Waits for the right to change the groups, and then learns of every change that was made before. The right keeps
    /// out only commands that use the same `admin/` folder.
    pub(crate) async fn begin_change(&mut self) -> Result<Editing> {
        let editing = Editing::when_free(&self.deployment).await?;
        self.refresh().await.map(|()| editing)
    }

    /// Makes `edit` to the configuration that we have read, unless that fails. If another version has come since, as from
    /// another copy of `admin/`, it is given that one.
    pub(crate) async fn configure<T>(
        &mut self,
        edit: impl Fn(&Self, &mut Configuration) -> Result<T>,
    ) -> Result<T> {
        loop {
            let mut edited = self.config.clone();
            let outcome = edit(self, &mut edited)?;
            if self.deployment.swap(&self.config, edited).await? {
                self.config = self.deployment.configuration().await?;
                return Ok(outcome);
            }
            self.refresh().await?;
        }
    }

    pub(crate) async fn wait_until(&mut self, mut done: impl FnMut(&Self) -> bool) -> Result<()> {
        while !done(self) {
            self.look_again().await?;
        }
        Ok(())
    }

    pub(crate) async fn look_again(&mut self) -> Result<()> {
        sleep(PAUSE).await;
        self.refresh().await
    }

    /// What phones are offered now.
    pub(crate) fn offer(&self) -> Option<&Arc<CheckedOffer>> {
        self.catalog.current_offer(Slot::at(self.catalog.position().time()))
    }

    pub(crate) fn is_offered(&self, group: GroupId) -> bool {
        self.offered_weight(group).is_some()
    }

    /// Whether `group` says that it no longer has the numbers of `entry`, which the blob store may have lost since.
    pub(crate) async fn has_handed_over(&self, group: GroupId, entry: &ReleaseEntry) -> Result<bool> {
        let mut nodes = Vec::from_iter(self.group(group)?.machines.iter().flat_map(Machine::nodes));
        nodes.retain(|node| node.group == Some(group));
        if nodes.iter().all(|node| self.is_removed_node(node)) {
            return Ok(true);
        }
        let hosts = nodes.iter().map(|node| node.address(crate::Service::Main)).collect();
        let client = Client::holding(self.deployment.operator_token()?.shown_to(Party::Aggregator));
        let replicas = Replicas::new(client.with_header(GROUP_HEADER, group.0), hosts);
        let answer = replicas.call(Method::GET, UNPUBLISHED_PATH, Bytes::new(), ASK_TIMEOUT).await;
        let held = answer.ok().and_then(|answer| decode::<Unpublished>(&answer.ok().ok()?.body).ok());
        let index = self.catalog.index_of(&Entry::Release(*entry).id());
        Ok(held
            .zip(index)
            .is_some_and(|(held, index)| held.log_size > index && !held.numbers.contains(&entry.numbers)))
    }

    /// Whether `node` is of a triple that was removed, and that a restore has put back in the topology. It can never serve
    /// again, or hand anything over.
    pub(crate) fn is_removed_node(&self, node: &crate::Node) -> bool {
        let configuration::Document { removed, triples, .. } = &self.config.document;
        node.group.is_some_and(|group| removed.contains(&group) && !triples.contains_key(&group))
    }

    /// The group whose triple is home to `shard`.
    pub(crate) fn home_of(&self, shard: GroupId) -> GroupId {
        self.config.document.home_of(shard)
    }

    fn names(&self, lineup: &Lineup, group: GroupId) -> bool {
        lineup.iter().any(|(shard, _)| self.home_of(*shard) == group)
    }

    /// Those of all its shards.
    pub(crate) fn keys_of(&self, group: GroupId) -> impl Iterator<Item = &Arc<CheckedKey>> {
        self.catalog.keys().filter(move |key| self.home_of(key.group) == group)
    }

    /// Those with a slot that is not closed.
    pub(crate) fn open_keys(&self, group: GroupId) -> impl Iterator<Item = &Arc<CheckedKey>> {
        self.keys_of(group)
            .filter(|key| key.slots.iter().any(|slot| self.catalog.closing(&key.public, slot).is_none()))
    }

    /// Every release that sums a key of `group`. An offer that was replaced counts too: a phone may have used it.
    fn releases_of(&self, group: GroupId) -> BTreeMap<(Hash, Slots), ReleaseStatus> {
        let days: BTreeSet<_> = self.keys_of(group).map(|key| key.slots).collect();
        let offers = days.into_iter().flat_map(|slots| self.catalog.offers_during(slots));
        let mut releases = BTreeMap::new();
        for offer in offers.filter(|offer| offer.keys().iter().any(|key| self.home_of(key.group) == group)) {
            for job in offer.layout().jobs() {
                for release in job.schedule_during(offer.slots()) {
                    let standing = || self.catalog.standing(&self.catalog.jobs()[&job.id()], &release);
                    releases.entry((job.id(), release.slots)).or_insert_with(standing);
                }
            }
        }
        releases
    }
}

/// What to tell an operator whose topology lacks a `group` that is in use.
pub fn lacks_group(group: GroupId) -> String {
    format!(
        "this folder's topology lacks group {group}, which was added from another copy of `admin/`; use that copy, \
         or bring the group's machines into this one, as docs/changing.md says. If their disks are lost too, run \
         `tally group rebuild {group}`"
    )
}

async fn is_stored(ledger: &Ledger, known: &mut BTreeSet<Hash>, numbers: Hash) -> Result<bool> {
    if !known.contains(&numbers) && persist(|| ledger.has_blob(Visibility::Private, &numbers)).await? {
        known.insert(numbers);
    }
    Ok(known.contains(&numbers))
}

/// Brings `catalog` past all that the ledger has logged by now. A command must do so before it deletes what the log seems not to
/// need: the checkpoint that is served leaves out entries that await the witnesses, and after a restore it is an old one.
pub(crate) async fn follow_to_the_end(ledger: &Ledger, catalog: &mut Catalog) -> Result<()> {
    let nonce = [Entry::Nonce(Hash(rand::random()))];
    persist(|| ledger.append(&nonce)).await?;
    while catalog.index_of(&nonce[0].id()).is_none() {
        let (advance, _) =
            persist(|| ledger.follow(catalog.position().clone(), &catalog.trust().ledger)).await?;
        catalog.advance(advance);
    }
    Ok(())
}

/// Repeats a call that is safe to repeat, through a short outage.
pub(crate) async fn persist<T, E: Display, F>(mut call: impl FnMut() -> F) -> Result<T>
where
    F: Future<Output = Result<T, E>>,
{
    let deadline = Instant::now() + PATIENCE;
    loop {
        match call().await {
            Ok(value) => return Ok(value),
            Err(error) if Instant::now() > deadline => {
                bail!("{error}; see `tally status`, and then give the same command again")
            }
            Err(_) => {}
        }
        sleep(PAUSE).await;
    }
}
