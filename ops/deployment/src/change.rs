//! Changing a running deployment. Each procedure works out what is left to do from the topology and the ledger,
//! so one that was interrupted can simply be run again.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    io::ErrorKind,
    path::PathBuf,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use configuration::Configuration;
use front::api;
use ledger::Lineup;
use ledger_client::Visibility;
use protocol::{Day, GroupId, Hash, Slot, Slots, Weight};
use tokio::time::timeout;
use transport::Bytes;

use crate::{
    Binaries, Group, Machine, NodeStatus, Operator, Phase, Role, Survey,
    extend::{Editing, groups_of},
    survey::{follow_to_the_end, lacks_group, persist},
    triples::triples_of,
};

/// Phones are offered the first build a moment after `tally build publish` has returned.
const FIRST_OFFER_WITHIN: Duration = Duration::from_secs(5);
const NOWHERE_TO_UPLOAD: &str =
    "no other group is serving, so phones would have nowhere to upload; add one, or upgrade, first";

impl Survey {
    /// Makes a group of the build that phones are offered, with a node at each of `at`, or if that is empty
    /// beside those of a serving group. It can be offered, under `weight`, once someone has started it. Until
    /// [`finish_adding`](Self::finish_adding), the same request gives the same group.
    pub async fn add_group(&mut self, at: &[String], weight: Weight) -> Result<Group> {
        let groups = self.undrained_groups()?;
        let one_serves =
            |survey: &Self| groups.is_empty() || groups.iter().any(|group| survey.is_ready(group.id));
        timeout(FIRST_OFFER_WITHIN, self.wait_until(one_serves)).await.unwrap_or(Ok(()))?;

        let mut editing = self.begin_change().await?;
        // A group that has given a key may run a newer build than any that this folder knows.
        self.require_groups(|id| self.keys_of(id).next().is_some())?;
        let request = format!("at = {at:?}\nweight = {weight}\n");
        // A request with no particulars also finishes what another command made, and was stopped before it could list.
        let is_bare = at.is_empty() && weight == Weight::default();
        let is_unfinished = |group: &Group| {
            let is_unlisted = !self.config.document.groups.contains_key(&group.id);
            is_unlisted && is_bare
                || fs::read_to_string(self.unfinished_note(group.id)).is_ok_and(|it| it == request)
        };
        let id = match self.undrained_groups()?.into_iter().find(is_unfinished) {
            Some(interrupted) => interrupted.id,
            None => {
                let (like, binary) = self.newest_serving_group().await?;
                let (at, beside) =
                    if at.is_empty() { (like.addresses(), Some(like.id)) } else { (at.to_vec(), None) };
                self.make_way_for_a_triple().await?;
                let id = self.claim_id(&editing, &at).await?;
                self.have_first_shard_run(Hash::of(&binary)).await?;
                platform::replace_file(self.unfinished_note(id), request.as_bytes())?;
                editing.add_group(id, weight, &at, &binary, beside)?;
                id
            }
        };
        self.list_groups().await?;
        self.group(id)
    }

    /// Notes that the operator has been told that `group` is ready, so that his next request is for another.
    pub fn finish_adding(&self, group: GroupId) -> Result<()> {
        let note = self.unfinished_note(group);
        match fs::remove_file(&note) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            removed => removed.with_context(|| format!("cannot remove {}", note.display())),
        }
    }

    /// With the binary that it runs. If every group is drained, it is the newest whose build is not retired.
    pub async fn newest_serving_group(&self) -> Result<(Group, Bytes)> {
        let undrained = self.undrained_groups()?;
        let group = if undrained.is_empty() {
            let is_usable = |group: &Group| {
                self.was_ever_offered(group.id)
                    && group.build.is_some_and(|it| !self.config.retired.contains(&it))
            };
            let group = self.groups()?.into_iter().rfind(is_usable);
            group.context(
                "every group is drained, and no build that has served is left; run `tally upgrade`",
            )?
        } else {
            let group = undrained.into_iter().rfind(|group| self.is_ready(group.id));
            group.context("no group is serving yet; `tally status` says why")?
        };
        let build = group.build.expect("it has given a key");
        let binary = match persist(|| self.ledger.blob(Visibility::Public, &build)).await? {
            Some(binary) => binary,
            None => self.local_copy(&group, build).context(
                "neither the ledger nor this machine has the serving build's binary; \
                 publish it again with `tally build publish`",
            )?,
        };
        Ok((group, binary))
    }

    /// A ledger that has lost every disk gets its entries back from the witnesses, but not the binaries.
    fn local_copy(&self, group: &Group, build: Hash) -> Option<Bytes> {
        let own = group.machines.iter().map(|machine| self.deployment.machine(&machine.name).own_build());
        let installed = Binaries::current().ok().map(|binaries| binaries.aggregator);
        let mut copies = own.chain(installed).filter_map(|path| fs::read(path).ok());
        copies.find(|binary| Hash::of(binary) == build).map(Bytes::from)
    }

    /// As [`begin_upgrade_as`](Self::begin_upgrade_as), with the folder's own publisher's token.
    pub async fn begin_upgrade(&mut self, binary: Bytes, commit: &str) -> Result<Vec<Group>> {
        self.begin_upgrade_as(&self.deployment.api(api::Role::Publisher)?, binary, commit).await
    }

    /// Logs `binary`, to which the shards can then be [switched](Self::switch_shards). If every group is drained, it also makes one
    /// of that build. It returns the groups that were made for the build, unless one of them is [ready](Self::wait_until_ready).
    pub async fn begin_upgrade_as(
        &mut self,
        publisher: &api::Client,
        binary: Bytes,
        commit: &str,
    ) -> Result<Vec<Group>> {
        let build = Hash::of(&binary);
        ensure!(!self.config.retired.contains(&build), "build {} is retired for good", build.short());
        let publish = || async {
            match self.deployment.publish_build_as(publisher, binary.clone(), commit).await {
                Err(error) if error.downcast_ref().is_some_and(api::Error::is_transient) => Err(error),
                outcome => Ok(outcome),
            }
        };
        persist(publish).await??;
        let mut editing = self.begin_change().await?;
        ensure!(!self.config.retired.contains(&build), "build {} is retired for good", build.short());
        self.require_every_group()?;
        if self.undrained_groups()?.is_empty()
            && let Some(last) = self.groups()?.pop()
        {
            self.make_way_for_a_triple().await?;
            let id = self.claim_id(&editing, &last.addresses()).await?;
            self.finish_adding(id)?;
            editing.add_group(id, last.weight, &last.addresses(), &binary, Some(last.id))?;
        }
        self.list_groups().await?;
        let mut made = self.undrained_groups()?;
        made.retain(|group| group.machines[0].build == Some(build));
        Ok(if made.iter().any(|group| self.is_ready(group.id)) { Vec::new() } else { made })
    }

    /// Waits for as long as it takes for each of `groups` to be [serving](Phase::Serving) or [ready](Phase::Ready). It
    /// fails if one is drained meanwhile, since the ledger asks such a group for no key.
    pub async fn wait_until_ready(&mut self, groups: &[Group]) -> Result<()> {
        loop {
            self.require_undrained(groups)?;
            let mut are_ready = true;
            for group in groups {
                are_ready = are_ready && self.is_ready(group.id) && self.has_started(group.id).await?;
            }
            if are_ready {
                return Ok(());
            }
            self.look_again().await?;
        }
    }

    /// Takes the drained `groups` out of the days that are on offer already, except a day that would have no other, and
    /// waits for those offers. Their places stay vacant. Without tokens no drain waits, and this changes nothing.
    pub async fn hurry(&mut self, groups: &[Group]) -> Result<()> {
        let hurried: BTreeSet<_> = groups.iter().map(|group| group.id).collect();
        self.amend(|config| config.document.hurried.extend(&hurried)).await?;
        let lags = |survey: &Self, (day, staying): (Day, Lineup)| {
            let offer = survey.catalog.offers_during(day.slots()).next_back();
            let mut offered = offer.into_iter().flat_map(|offer| offer.weights());
            offered.any(|place| hurried.contains(&place.0) && !staying.contains(&place))
        };
        self.wait_until(|survey| !survey.settled_days().any(|settled| lags(survey, settled))).await
    }

    /// Whether today's uploads need tokens, so that a change of the groups waits for a later day.
    pub fn needs_tokens(&self) -> bool {
        self.settled_days().next().is_some()
    }

    /// The day from which every phone has a group again, if some have none today or tomorrow.
    pub fn vacant_until(&self) -> Option<Day> {
        let has_vacancy = |day: &Day| {
            self.catalog.offers_during(day.slots()).next_back().is_some_and(|it| it.offer().has_vacancy())
        };
        self.settled_days().map(|(day, _)| day).filter(has_vacancy).last().map(|day| Day(day.0 + 1))
    }

    /// Gives groups new weights. Waits for an offer that has them, except those that are
    /// [for a later day](Self::weighed_from), and returns the groups.
    pub async fn weigh(&mut self, weights: &BTreeMap<GroupId, Weight>) -> Result<Vec<Group>> {
        self.configure(|survey, config| {
            for (id, weight) in weights {
                ensure!(!config.drained.contains(&survey.group(*id)?.id), "group {id} is drained for good");
                let unlisted = || format!("group {id} was not finished; give `tally group add` again");
                config.document.groups.get_mut(id).with_context(unlisted)?.weight = *weight;
            }
            Ok(())
        })
        .await?;
        loop {
            let groups = weights.keys().map(|id| self.group(*id)).collect::<Result<Vec<_>>>()?;
            let lags = |group: &Group| self.offered_weight(group.id).is_some_and(|now| now != group.weight);
            if !groups.iter().any(|group| lags(group) && self.weighed_from(group).is_none()) {
                return Ok(groups);
            }
            self.look_again().await?;
        }
    }

    /// Gives every group that is not drained `count` shards, and so every later one too. Returns the day for which the new shards
    /// wait, if tokens have been offered others until then.
    pub async fn split(&mut self, count: u32) -> Result<Option<Day>> {
        let most = configuration::MAX_SHARDS_PER_GROUP;
        ensure!((1..=most).contains(&count), "a group can have from 1 to {most} shards");
        self.configure(|_, config| {
            let have = config.document.shards_per_group();
            ensure!(count >= have, "each group has {have} shards already, and they cannot be joined again");
            ensure!(
                config.document.can_be_split(),
                "a group's number is too high to leave room for further shards"
            );
            config.align_shards(count);
            Ok(())
        })
        .await?;
        follow_to_the_end(&self.ledger, &mut self.catalog).await?;
        let lacks_one = |(_, lineup): &(Day, Lineup)| {
            self.config.undrained_groups().any(|(shard, _)| lineup.iter().all(|it| it.0 != shard))
        };
        Ok(self.settled_days().filter(lacks_one).last().map(|(day, _)| Day(day.0 + 1)))
    }

    /// Has offers leave `groups` out for good. Waits for the first that does, unless that is
    /// [for a later day](Self::drained_from).
    pub async fn drain(&mut self, groups: &[Group]) -> Result<()> {
        let editing = self.begin_change().await?;
        self.require_another_running(groups, false).await?;
        self.withdraw(editing, groups).await
    }

    /// Whether `group` has been removed, both from the configuration and from this folder's topology.
    pub fn is_removed(&self, group: GroupId) -> Result<bool> {
        let document = &self.config.document;
        Ok(document.removed.contains(&group)
            && !document.groups.contains_key(&group)
            && !groups_of(&self.deployment.topology()?).contains_key(&group))
    }

    /// Waits for as long as it takes for the drained `group` to be [finished](Phase::Finished).
    pub async fn wait_until_finished(&mut self, group: GroupId) -> Result<()> {
        while self.phase(group).await? != Phase::Finished {
            self.look_again().await?;
        }
        Ok(())
    }

    /// Takes a finished group out of the topology, and returns the machines that ran it.
    pub async fn remove_group(&mut self, group: GroupId) -> Result<Vec<Machine>> {
        // First by the log as we have it, so that a request that is refused logs nothing.
        self.require_finished(group).await?;
        follow_to_the_end(&self.ledger, &mut self.catalog).await?;
        self.require_finished(group).await?;
        // A triple stands in for others that are down, so it may be given something at any moment. It is first closed, and only a
        // check that follows that can be relied on.
        if self.config.document.triples.contains_key(&group) {
            self.amend(|config| _ = config.document.removed.insert(group)).await?;
            self.wait_until_closed(group).await?;
            follow_to_the_end(&self.ledger, &mut self.catalog).await?;
            self.require_finished(group).await?;
        }
        self.amend(|config| {
            config.document.groups.remove(&group);
            // Its stores may still be named by segments of other shards.
            let gone = config.document.triples.remove(&group).unwrap_or_default();
            config.document.lost_nodes.extend(gone.nodes.into_keys());
            config.document.removed.insert(group);
        })
        .await?;
        self.finish_adding(group)?;
        let mut editing = Editing::when_free(&self.deployment).await?;
        // A new group takes its secrets from another's folders.
        ensure!(
            editing.topology.shards() != [group].into(),
            "the ledger no longer has group {group}, but this folder needs it until there is another; run `tally group add`, \
             and then this command again"
        );
        editing.remove_group(group)
    }

    async fn require_finished(&mut self, group: GroupId) -> Result<()> {
        let phase = self.phase(self.group(group)?.id).await?;
        ensure!(
            matches!(phase, Phase::Finished | Phase::Storing),
            "group {group} is still needed; once it is drained, `tally group list` says until when"
        );
        ensure!(
            phase == Phase::Finished && !self.stores_others_counts(group).await?,
            "group {group} is still needed, since it stores other groups' uploads or counts until their releases are out, and for a week for phones' verdicts"
        );
        Ok(())
    }

    /// Drains the groups of the build whose measurement starts so, and keeps its keys from being offered again. This
    /// cannot wait for a later day. Returns those groups, once no offer names them and every front and relay knows it.
    pub async fn retire_build(&mut self, start: &str) -> Result<Vec<Group>> {
        let editing = self.begin_change().await?;
        let builds = self.catalog.builds().values().map(|build| build.measurement);
        let builds: BTreeSet<_> = builds.filter(|build| build.to_string().starts_with(start)).collect();
        ensure!(builds.len() < 2, "several builds start with {start}; give more digits");
        let build = *builds.first().with_context(|| format!("no logged build starts with {start}"))?;
        let groups = self.configure(|survey, config| survey.retire(build, config)).await?;
        drop(editing);
        let changes = Configuration { retired: [build].into(), ..Configuration::default() };
        // It is by the entry in the log that fronts refuse what was sealed to the build earlier.
        self.wait_until(|survey| {
            survey.catalog.is_retired(&build)
                && ledger::retired_on_offer(&survey.catalog, &changes, survey.slots_ahead()).is_none()
        })
        .await?;
        self.wait_until_shown().await?;
        Ok(groups)
    }

    /// Retires `build` in `config` and drains its groups, unless that would leave phones with none. Returns them.
    fn retire(&self, build: Hash, config: &mut Configuration) -> Result<Vec<Group>> {
        let (groups, others): (Vec<_>, Vec<_>) =
            self.groups()?.into_iter().partition(|group| group.build == Some(build));
        let changes = Configuration { retired: [build].into(), ..Configuration::default() };
        // An offer ends only when another replaces it, and that needs some other group's key for the day.
        let is_named =
            |slot| ledger::retired_on_offer(&self.catalog, &changes, Slots::starting(slot, 1)).is_some();
        let has_successor =
            |day| others.iter().any(|group| self.is_in_use(group) && self.has_key(group.id, day));
        let is_last = groups.iter().any(|group| !config.drained.contains(&group.id))
            && !has_successor(self.slots_ahead().start.day());
        ensure!(
            !is_last && self.slots_ahead().iter().all(|slot| !is_named(slot) || has_successor(slot.day())),
            NOWHERE_TO_UPLOAD
        );
        config.retired.insert(build);
        config.drained.extend(groups.iter().map(|group| group.id));
        Ok(groups)
    }

    fn slots_ahead(&self) -> Slots {
        ledger::slots_ahead(Slot::at(self.catalog.position().time()))
    }

    /// A build that was retired from another copy of `admin/` may have groups which that copy did not know, and so did not drain.
    fn is_in_use(&self, group: &Group) -> bool {
        !self.config.drained.contains(&group.id)
            && group.build.is_none_or(|build| !self.config.retired.contains(&build))
    }

    /// Waits until every front and relay has followed the log as far as we have. One that we cannot reach may be cut off
    /// from the ledger too, and still be reached by phones.
    async fn wait_until_shown(&self) -> Result<()> {
        let (operator, mut nodes) = (Operator::new(&self.deployment)?, self.deployment.topology()?.nodes());
        nodes.retain(|node| matches!(node.role, Role::Front | Role::Relay));
        persist(|| async {
            for (node, status) in nodes.iter().zip(operator.statuses(&nodes).await) {
                let Ok(status) = status else {
                    anyhow::bail!(
                        "the build is retired, but {} does not answer, and if it is running it may still show phones \
                         the old offer",
                        node.name
                    );
                };
                let size = status.log_size.filter(|size| *size > 0);
                ensure!(
                    size.is_none_or(|size| size >= self.catalog.position().size()),
                    "{} is behind the ledger, and may still show phones the old offer",
                    node.name
                );
            }
            Ok(())
        })
        .await
    }

    /// Has offers leave a model out for good, and waits for the first that does.
    pub async fn retire_model(&mut self, version: u32) -> Result<()> {
        let models = self.catalog.models().iter().filter(|(_, model)| model.version == version);
        let mut retired: BTreeSet<_> = models.map(|(id, _)| *id).collect();
        ensure!(!retired.is_empty(), "no model of version {version} is logged");
        // A rollout would go on giving it to phones.
        let is_given = |job| question::Rollout::of(job).is_some_and(|it| retired.contains(&it.candidate));
        let jobs = self.catalog.jobs().iter().filter(|(_, it)| is_given(&it.job));
        retired.extend(Vec::from_iter(jobs.map(|(id, _)| *id)));
        self.amend(|config| config.retired.extend(&retired)).await?;
        self.wait_until(|survey| {
            survey.offer().is_none_or(|offer| {
                !offer.offer().models.iter().chain(&offer.offer().jobs).any(|id| retired.contains(id))
            })
        })
        .await
    }

    /// The group `id` of the topology.
    pub fn group(&self, id: GroupId) -> Result<Group> {
        let group = self.groups()?.into_iter().find(|group| group.id == id);
        if group.is_none() {
            self.require_no_further_shard(id)?;
        }
        group.with_context(|| match self.config.document.groups.contains_key(&id) {
            true => lacks_group(id),
            false => format!("there is no group {id}; `tally group list` shows them"),
        })
    }

    /// A group's further shards have numbers too, but no machines of their own.
    pub(crate) fn require_no_further_shard(&self, id: GroupId) -> Result<()> {
        let home = self.home_of(id);
        let is_shard = home != id && self.config.document.groups.contains_key(&id);
        ensure!(!is_shard, "{id} is a shard of group {home}, and no group of its own; name group {home}");
        Ok(())
    }

    /// Fails if one of `groups` runs, and all that would be left are down. If their drain `is_hurried`, one that waits for a later
    /// day is no help.
    pub async fn require_another_running(&self, groups: &[Group], is_hurried: bool) -> Result<()> {
        let (mut leaving, mut staying) = (BTreeSet::new(), BTreeSet::new());
        for Group { id, .. } in self.groups()?.into_iter().filter(|it| {
            self.is_in_use(it) && if is_hurried { self.is_offered(it.id) } else { self.is_ready(it.id) }
        }) {
            if groups.iter().any(|group| group.id == id) { &mut leaving } else { &mut staying }.insert(id);
        }
        // It outlasts a restart.
        persist(|| async {
            ensure!(
                staying.is_empty()
                    || self.statuses_of(&staying).await?.iter().any(NodeStatus::takes_uploads)
                    || self.statuses_of(&leaving).await?.is_empty(),
                "no other group is serving, since all are down, so phones would have nowhere to upload"
            );
            Ok(())
        })
        .await
    }

    async fn withdraw(&mut self, editing: Editing, groups: &[Group]) -> Result<()> {
        let drained: BTreeSet<_> = groups.iter().map(|group| group.id).collect();
        // A drained triple stops at once if there is another, so one of those must be running.
        let triples = BTreeSet::from_iter(self.config.document.triples.keys().copied());
        let in_use = &triples - &self.config.drained;
        let mut has_successor = in_use.is_disjoint(&drained) || in_use.is_subset(&drained);
        for other in &in_use - &drained {
            has_successor = has_successor || self.has_started(other).await?;
        }
        ensure!(has_successor, NOWHERE_TO_UPLOAD);
        let check = |survey: &Self, config: &mut Configuration| {
            let remains = |group: &Group| {
                !drained.contains(&group.id) && survey.is_in_use(group) && survey.is_ready(group.id)
            };
            ensure!(
                drained.is_subset(&survey.config.drained) || survey.groups()?.iter().any(remains),
                NOWHERE_TO_UPLOAD
            );
            config.drained.extend(&drained);
            Ok(())
        };
        self.configure(check).await?;
        drop(editing);
        let lags = |survey: &Self, group| {
            !survey.shows_drain(group) || survey.is_offered(group) && survey.drained_from(group).is_none()
        };
        self.wait_until(|survey| !groups.iter().any(|group| lags(survey, group.id))).await
    }

    /// Whether `group` is [serving](Phase::Serving) or [ready](Phase::Ready), unless it is drained.
    pub fn is_ready(&self, group: GroupId) -> bool {
        self.is_offered(group) || self.ready_from(group).is_some()
    }

    pub(crate) fn undrained_groups(&self) -> Result<Vec<Group>> {
        Ok(self.groups()?.into_iter().filter(|group| !self.config.drained.contains(&group.id)).collect())
    }

    fn require_undrained(&self, groups: &[Group]) -> Result<()> {
        for Group { id, .. } in groups {
            ensure!(
                !self.config.drained.contains(id),
                "group {id} was drained meanwhile, so this change is called off; see `tally group list`"
            );
        }
        Ok(())
    }

    /// The last triple leaves its segments open when it is finished, and may then be stopped. A new one would wait for their stores,
    /// and lose its own first hours without them. The ledger seals them when the old one is removed.
    async fn make_way_for_a_triple(&mut self) -> Result<()> {
        let triples = BTreeSet::from_iter(self.config.document.triples.keys().copied());
        if triples.is_subset(&self.config.drained) {
            for group in triples {
                ensure!(
                    self.phase(group).await? != Phase::Finished,
                    "new nodes would wait for the stores of group {group}, which is finished; run `tally group remove {group}` first"
                );
            }
        }
        Ok(())
    }

    fn was_ever_offered(&self, group: GroupId) -> bool {
        let mut offers = self.keys_of(group).flat_map(|key| self.catalog.offers_during(key.slots));
        offers.any(|offer| offer.keys().iter().any(|key| key.group == group))
    }

    /// Takes a number for a group that is to run `at` those addresses, before anything can run under it. The ledger gives each
    /// number once, so a command from another copy of `admin/` cannot make a second group that speaks for the first.
    async fn claim_id(&mut self, editing: &Editing, at: &[String]) -> Result<GroupId> {
        self.configure(|_, config| {
            let last = groups_of(&editing.topology)
                .into_keys()
                .fold(config.document.last_group, |last, id| last.max(id.0));
            let id = GroupId(last.checked_add(1).context("no number is left for another group")?);
            // A request that is refused uses up no number.
            editing.with_group(id, Weight::default(), at, Hash::default())?;
            config.document.last_group = id.0;
            Ok(id)
        })
        .await
    }

    /// It holds the request for `group` from just before the group is made until it is ready.
    fn unfinished_note(&self, group: GroupId) -> PathBuf {
        self.deployment.path().join(format!("admin/adding-group-{group}.txt"))
    }

    /// Puts into the configuration each group that this folder has made, and that has never been there.
    async fn list_groups(&mut self) -> Result<()> {
        let topology = self.deployment.topology()?;
        let (made, triples) = (groups_of(&topology), triples_of(&topology)?);
        self.amend(|Configuration { document, .. }| {
            for (id, group) in made.iter().filter(|(id, _)| !document.removed.contains(id)) {
                document.groups.entry(*id).or_insert_with(|| group.clone());
                if let Some(triple) = triples.get(id) {
                    document.triples.entry(*id).or_insert_with(|| triple.clone());
                }
            }
        })
        .await
    }

    pub(crate) async fn amend(&mut self, edit: impl Fn(&mut Configuration)) -> Result<()> {
        self.configure(|_, config| {
            edit(config);
            Ok(())
        })
        .await
    }
}

impl Group {
    fn addresses(&self) -> Vec<String> {
        self.machines.iter().map(crate::regions::place_of).collect()
    }
}
