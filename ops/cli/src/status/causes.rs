//! From the nodes' answers to what is wrong with the deployment. No I/O.
//!
//! One fault has many symptoms: a full disk stops the nodes, so fronts cannot reach their group,
//! so no upload is saved. The checks run from causes to symptoms, so the first sentence names what must be mended.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use deployment::{FrontStatus, Node, NodeStatus, Role};
use ledger::{Missing, Why};
use protocol::{Endorsers, GroupId};
use transport::{CallError, Problem, StatusCode};

use crate::run::DISK_FULL;

/// As in the alert TallyUploadsStopped: this long with no receipt is an outage, after an hour that had this many.
const SILENT_SECONDS: u64 = 120;
const BUSY_HOUR_RECEIPTS: u64 = 600;
/// An idle log is cosigned every five minutes, so a node that lacks two checkpoints in a row is not following it.
const BEHIND_SECONDS: u64 = 10 * 60;
const OWN_TOKEN_REVOKED: &str = "this folder's operator's token was rotated away; use the newest copy of `admin/`. If that is lost, rotate the tokens \
     again, starting with `tally role-tokens add`";

/// All that `tally status` has learnt.
pub struct Findings<'a> {
    pub nodes: &'a [Node],
    /// One for each node.
    pub answers: &'a [Result<NodeStatus>],
    pub wrong_clocks: &'a BTreeMap<String, String>,
    pub missing: &'a [Missing],
    pub witness_quorum: usize,
    /// Those of `public/endorsers.toml`.
    pub endorsers: &'a Result<Endorsers>,
}

impl<'a> Findings<'a> {
    /// A sentence for each thing that is wrong, causes before symptoms.
    pub fn causes(&self) -> Vec<String> {
        // Nodes then say nothing of themselves, so every other finding would be a guess.
        if self.answers.iter().filter_map(refusal).any(|problem| problem.code == "revoked_token") {
            return vec![OWN_TOKEN_REVOKED.to_owned()];
        }
        [
            Vec::from_iter(self.unknown_group()),
            Vec::from_iter(self.other_tokens()),
            Vec::from_iter(self.wrong_clocks()),
            Vec::from_iter(self.full_disks()),
            Vec::from_iter(self.hung_disks()),
            self.mixed_builds(),
            Vec::from_iter(self.no_leader()),
            Vec::from_iter(self.too_few_ledger_stores()),
            Vec::from_iter(self.too_few(Role::Keeper)),
            Vec::from_iter(self.too_few(Role::Witness)),
            Vec::from_iter(self.no_writer()),
            Vec::from_iter(self.too_few_stock_witnesses()),
            Vec::from_iter(self.ledger_stalled()),
            self.roles_down(),
            self.reported_by(&[Role::Issuer, Role::Front]),
            self.fronts_cut_off(),
            self.groups_behind(),
            Vec::from_iter(self.no_offer()),
            Vec::from_iter(self.unendorsed_offer()),
            self.reported_by(&[Role::Relay]),
            Vec::from_iter(self.uploads_stopped()),
            self.said_by(&[Role::Ledger], |status| status.probe_failure.as_slice()),
            Vec::from_iter(self.overdue_releases()),
            // These warn of what is to come, so they must not hide an outage.
            self.reported_by(&[Role::Witness, Role::Keeper, Role::Ledger, Role::Aggregator]),
            Vec::from_iter(self.not_serving()),
        ]
        .concat()
    }

    /// Its machines were not asked, so nothing else here can be trusted to be the whole story.
    fn unknown_group(&self) -> Option<String> {
        let known = self.groups();
        let ledger = self.leader(None)?;
        let is_known =
            |shard: &GroupId| known.contains(shard) || known.contains(&configuration::group_of(*shard));
        let unknown = ledger.weights.keys().chain(&ledger.undrained_groups).find(|it| !is_known(it))?;
        Some(deployment::lacks_group(configuration::group_of(*unknown)))
    }

    fn other_tokens(&self) -> Option<String> {
        let refusing = self.all().filter(|(node, answer)| !node.role.is_outside() && refuses_token(answer));
        let names = list(refusing.map(|(node, _)| &node.name))?;
        Some(format!(
            "this folder's tokens are unknown to {names}; if it is the newest copy of `admin/`, run `tally machine update` \
             there, and restart"
        ))
    }

    fn wrong_clocks(&self) -> Option<String> {
        let names = list(self.wrong_clocks.keys())?;
        Some(see("TallyClockWrong", format!("the clock is wrong on {names}")))
    }

    fn full_disks(&self) -> Option<String> {
        // A node goes on running.
        let says_so = |status: &NodeStatus| {
            status.problems.iter().any(|it| it.starts_with("its store takes no new batches"))
        };
        let full =
            self.all().filter(|(_, answer)| has_full_disk(answer) || answer.as_ref().is_ok_and(says_so));
        let names = list(full.map(|(node, _)| &node.name))?;
        Some(see("TallyDiskFull", format!("the disk is full on {names}")))
    }

    fn hung_disks(&self) -> Option<String> {
        let hangs = |status: &NodeStatus| {
            status.waiting_for().is_some_and(|it| it.starts_with("its disk, which hangs"))
        };
        let hung = self.all().filter(|(_, answer)| answer.as_ref().is_ok_and(hangs));
        let names = list(hung.map(|(node, _)| &node.name))?;
        Some(format!("the disk hangs on {names}; a node goes on by itself once its write ends"))
    }

    fn mixed_builds(&self) -> Vec<String> {
        let describe = |group: GroupId| {
            let mut builds = BTreeMap::<_, Vec<_>>::new();
            for (node, status) in self.up(Role::Aggregator).filter(|(node, _)| node.group == Some(group)) {
                builds.entry(status.measurement?).or_default().push(&*node.name);
            }
            let each =
                builds.iter().map(|(build, names)| format!("{} on {}", build.short(), names.join(" and ")));
            let each = list(each).filter(|_| builds.len() > 1)?;
            Some(see(
                "TallyMixedBuilds",
                format!("group {group} runs different builds, which cannot work together: {each}"),
            ))
        };
        self.groups().into_iter().filter_map(describe).collect()
    }

    fn no_leader(&self) -> Option<String> {
        // One that refuses our token may be the leader.
        let is_hidden = self.all().any(|(node, it)| node.role == Role::Ledger && refuses_token(it));
        let why = match self.down(|node| node.role == Role::Ledger) {
            Some(names) => format!("there is no answer from {names}"),
            None => "its replicas all answer, so they are starting or cannot reach each other".to_owned(),
        };
        (self.leader(None).is_none() && !is_hidden)
            .then(|| see("TallyNoLeader", format!("the ledger has no leader, so nothing is released: {why}")))
    }

    fn no_writer(&self) -> Option<String> {
        let shards = self.groups().into_iter().filter(|it| self.leader(Some(*it)).is_none());
        let why = self.all().filter(|(node, _)| node.role == Role::Aggregator).map(|(node, answer)| {
            match answer.as_ref().ok().and_then(NodeStatus::waiting_for) {
                Some(what) => format!("{} waits for {what}", node.name),
                None => format!("{} does not answer", node.name),
            }
        });
        let what = format!("no aggregator of group(s) {} is serving: {}", list(shards)?, list(why)?);
        Some(if what.contains("waits for the keepers") { see("TallyTooFewWitnesses", what) } else { what })
    }

    fn too_few_ledger_stores(&self) -> Option<String> {
        let all = self.nodes.iter().filter(|node| node.role == Role::Ledger).count();
        let down = self
            .down(|node| node.role == Role::Ledger)
            .filter(|_| self.up(Role::Ledger).count() <= all / 2)?;
        self.leader(None)?;
        Some(see(
            "TallyNoLeader",
            format!("releases need most of the ledger's replicas, but there is no answer from {down}"),
        ))
    }

    fn too_few(&self, role: Role) -> Option<String> {
        let (count, need) = (self.up(role).count(), self.witness_quorum);
        let down = self.down(|node| node.role == role).filter(|_| count < need)?;
        let what = match role {
            Role::Keeper => format!("uploads and releases need {need} keepers"),
            _ if self.nodes.iter().any(|node| node.role == Role::Keeper) => {
                format!("releases need {need} witnesses")
            }
            _ => format!("uploads and releases need {need} witnesses"),
        };
        Some(see("TallyTooFewWitnesses", format!("{what}, but there is no answer from {down}")))
    }

    /// One that is down beside a quorum is not the operator's to mend, and is only shown.
    fn too_few_stock_witnesses(&self) -> Option<String> {
        let (all, need) = (&self.leader(None)?.stock_witnesses, self.witness_quorum);
        let down = Vec::from_iter(all.iter().filter(|(_, heard)| heard.is_down).map(|(name, _)| name));
        let down = list(down.iter()).filter(|_| all.len() - down.len() < need)?;
        Some(see(
            "TallyTimeStopped",
            format!("releases need {need} witnesses, but there is no answer from {down}"),
        ))
    }

    fn ledger_stalled(&self) -> Option<String> {
        let why = self.leader(None)?.stalled.as_ref()?;
        Some(see("TallyTimeStopped", format!("the ledger can publish nothing: {why}")))
    }

    fn roles_down(&self) -> Vec<String> {
        let roles = [
            (Role::Front, "TallyNoFront", "no front is up, so no upload can be saved"),
            (Role::Relay, "TallyNoRelay", "no relay is up, so phones cannot check in"),
            (Role::Issuer, "TallyNoIssuer", "the issuer is down, so phones cannot renew their tokens"),
        ];
        let describe = |(role, alert, what)| {
            let down = self.down(|node| node.role == role).filter(|_| self.up(role).next().is_none())?;
            Some(see(alert, format!("{what}: there is no answer from {down}")))
        };
        roles.into_iter().filter_map(describe).collect()
    }

    fn reported_by(&self, roles: &[Role]) -> Vec<String> {
        self.said_by(roles, |status| &status.problems)
    }

    /// Replicas often have the same problem, which is then said once.
    fn said_by(&self, roles: &[Role], problems: fn(&NodeStatus) -> &[String]) -> Vec<String> {
        let mut reports: Vec<(&String, Vec<&str>)> = Vec::new();
        for (node, status) in roles.iter().flat_map(|role| self.up(*role)) {
            for problem in problems(status) {
                match reports.iter_mut().find(|(known, _)| *known == problem) {
                    Some((_, names)) => names.push(&node.name),
                    None => reports.push((problem, vec![&node.name])),
                }
            }
        }
        reports.into_iter().map(|(problem, names)| format!("{}: {problem}", names.join(", "))).collect()
    }

    /// A front cannot tell a cut from a group that is down. It is a cut if the other side has a leader.
    fn fronts_cut_off(&self) -> Vec<String> {
        let describe = |group: Option<GroupId>| {
            let misses = |front: &FrontStatus| {
                group.map_or(!front.follows_ledger, |it| front.unreachable_groups.contains(&it))
            };
            let names = list(self.fronts().filter(|(_, front)| misses(front)).map(|(name, _)| name))?;
            let target = group.map_or("the ledger".to_owned(), |group| format!("group {group}"));
            self.leader(group)?;
            let state = if group.is_some() { "is serving" } else { "has a leader" };
            Some(see("TallyFrontCutOff", format!("{names} cannot reach {target}, although it {state}")))
        };
        [None].into_iter().chain(self.groups().into_iter().map(Some)).filter_map(describe).collect()
    }

    /// Such a group refuses every upload under an offer that it has not read.
    fn groups_behind(&self) -> Vec<String> {
        let ledgers = || self.up(Role::Ledger).map(|(_, status)| status);
        // Under a simulation's fast clock, the answers themselves are further apart.
        let tolerance = ledgers().filter_map(|status| Some(status.clock?.tolerance)).max().unwrap_or(0);
        let describe = |group: GroupId| {
            let now = ledgers().filter_map(|status| status.witnessed_time).max()?;
            let behind = now.saturating_sub(self.leader(Some(group))?.witnessed_time?);
            let what = format!(
                "group {group} is serving, but it cannot reach the ledger, and is {} minutes behind",
                behind / 60
            );
            (behind > BEHIND_SECONDS.max(2 * tolerance)).then(|| see("TallyGroupBehind", what))
        };
        self.groups().into_iter().filter_map(describe).collect()
    }

    fn no_offer(&self) -> Option<String> {
        let names = list(self.fronts().filter(|(_, front)| !front.has_offer).map(|(name, _)| name))?;
        let why = self
            .leader(None)?
            .note
            .as_deref()
            .unwrap_or("the ledger has one, which it has not passed on yet");
        Some(see("TallyNoOffer", format!("there is no offer for phones at {names}: {why}")))
    }

    /// The ledger goes by the configuration's endorsers, and phones by their own.
    fn unendorsed_offer(&self) -> Option<String> {
        let app = match self.endorsers {
            Ok(app) => app,
            Err(why) => return Some(format!("{why:#}")),
        };
        let mut days = self.leader(None)?.signers.iter().zip(["today", "tomorrow"]);
        let (lack, day) = days.find_map(|(signers, day)| Some((signers.require(app).err()?, day)))?;
        Some(format!(
            "phones with public/endorsers.toml refuse {day}'s offer, because {lack}: see that its endorsers have signed, and \
             are in [endorsers] in `tally config show`"
        ))
    }

    fn uploads_stopped(&self) -> Option<String> {
        let silent = self.fronts().map(|(_, front)| front.seconds_since_receipt).min()?;
        let before: u64 = self.fronts().map(|(_, front)| front.receipts_in_hour_before).sum();
        let what = format!(
            "no upload has been saved for {} minutes, after {before} in the hour before; if nothing else is wrong, phones \
             cannot reach the relays, or refuse what they are offered",
            silent / 60
        );
        (silent >= SILENT_SECONDS && before >= BUSY_HOUR_RECEIPTS).then(|| see("TallyUploadsStopped", what))
    }

    fn overdue_releases(&self) -> Option<String> {
        let overdue: Vec<_> = self.missing.iter().filter(|missing| missing.why.is_overdue()).collect();
        let why = match overdue.first()?.why {
            Why::NotClosed => {
                "a group has not closed its slots; after an outage it first gives phones an hour to retry"
                    .to_owned()
            }
            Why::NotDrafted => "its coordinator has not logged it, and its nodes' logs say why".to_owned(),
            _ => "its numbers have not reached the ledger".to_owned(),
        };
        Some(see("TallyReleaseOverdue", format!("{} release(s) are overdue: {why}", overdue.len())))
    }

    fn not_serving(&self) -> Option<String> {
        let idle =
            self.all().filter(|(_, answer)| !answer.as_ref().is_ok_and(|it| it.waiting_for().is_none()));
        let (idle, all) = (Vec::from_iter(idle.map(|(node, _)| &node.name)), self.nodes.len());
        Some(format!("only {} of {all} nodes are serving: not {}", all - idle.len(), list(idle.iter())?))
    }

    fn all(&self) -> impl Iterator<Item = (&'a Node, &'a Result<NodeStatus>)> + use<'a> {
        self.nodes.iter().zip(self.answers)
    }

    fn up(&self, role: Role) -> impl Iterator<Item = (&'a Node, &'a NodeStatus)> + use<'a> {
        self.all()
            .filter(move |(node, _)| node.role == role)
            .filter_map(|(node, answer)| Some((node, answer.as_ref().ok()?)))
    }

    /// The names of those among the `wanted` nodes that gave no status, if there are any.
    fn down(&self, wanted: impl Fn(&Node) -> bool) -> Option<String> {
        list(self.all().filter(|(node, answer)| wanted(node) && answer.is_err()).map(|(node, _)| &node.name))
    }

    fn fronts(&self) -> impl Iterator<Item = (&'a str, &'a FrontStatus)> + use<'a> {
        self.up(Role::Front).filter_map(|(node, status)| Some((&*node.name, status.front.as_ref()?)))
    }

    fn groups(&self) -> BTreeSet<GroupId> {
        self.nodes.iter().filter_map(|node| node.group).collect()
    }

    /// Of `group`, or with `None` of the ledger. For a shard it is the serving node that has read furthest.
    fn leader(&self, group: Option<GroupId>) -> Option<&'a NodeStatus> {
        if group.is_some() {
            let writers = self.up(Role::Aggregator);
            let serving = writers.map(|(_, status)| status).filter(|status| status.takes_uploads());
            return serving.max_by_key(|status| status.witnessed_time);
        }
        self.up(Role::Ledger).map(|(_, status)| status).find(|status| status.is_leader())
    }
}

pub fn has_full_disk(answer: &Result<NodeStatus>) -> bool {
    refusal(answer).is_some_and(|problem| problem.code == DISK_FULL)
}

pub fn refuses_token(answer: &Result<NodeStatus>) -> bool {
    refusal(answer).is_some_and(|problem| problem.status == StatusCode::UNAUTHORIZED)
        || answer
            .as_ref()
            .is_err_and(|error| matches!(error.downcast_ref(), Some(CallError::Stranger { .. })))
}

fn refusal(answer: &Result<NodeStatus>) -> Option<&Problem> {
    answer.as_ref().err()?.downcast_ref()
}

fn see(alert: &str, what: String) -> String {
    format!("{what}; see {alert} in docs/runbook.md")
}

/// `None` if there are no items.
fn list(items: impl Iterator<Item = impl ToString>) -> Option<String> {
    items.map(|item| item.to_string()).reduce(|first, next| format!("{first}, {next}"))
}
