//! The decisions of a cold start, as pure functions of what the machines report.
//!
//! A coordinator goes through three steps, and gives up if any of them fails:
//! 1. It polls every machine, which changes nothing, and calls [`decide`].
//! 2. It asks those that answered to promise [`next_generation`]. Each stops its Raft id for good,
//!    makes the promise durable, and reports again under a new id. It calls [`decide`] once more.
//! 3. It gives the [`Plan`] to each loser and, only when all have confirmed that they still hold
//!    the promise, to the winner. So there was a moment when all were stopped at the reported logs.
//!
//! A winner that cannot dial, or whose disk hangs, could never be elected. Between steps 2 and 3 the coordinator then copies
//! its log, and wins in its place. That log holds every commit, so the copy overwrites nothing committed, wherever it breaks off.
//!
//! # Why nothing acknowledged is lost
//!
//! Call a disk *bad* from when it is emptied, rolled back or declared lost, until its machine has synced a later
//! admission of its own and votes. Assume that only a minority is bad at any time. The invariant is this:
//!
//! > **Whatever is committed, and whatever generation is founded, was first stored or promised by a majority of all
//! > the group's machines, every one of which is in the last committed membership.**
//!
//! That is the true last membership, and not merely the last that some machine knows to be committed. Such a majority
//! includes a good disk, and that disk names whoever came next, in [`Report::pending`] or [`RecoveryState::invited`]. So a
//! cold start that begins from any committed membership, however old, and waits for all whom the reports name, reaches
//! every later commit, and the most advanced log holds them all. That is `awaited`. Three rules follow.
//!
//! 1. **A machine is either excused or counted, never both.** Once a cold start may go ahead without a machine, that
//!    machine must not stand in for a member. So there is no way round `awaited`, even for a majority of machines whose
//!    processes have never stopped: their own start would be safe, but the next might hear of it from no good disk.
//! 2. **One process speaks for each machine.** It is the one that answers a new call to the machine's address. A leader
//!    admits no other, and a coordinator checks itself and all who promised, between steps 2 and 3.
//! 3. **No timer matters.** Any member may be removed and any leader deposed at any moment, and it is always safe to
//!    wait for more machines. To wait for fewer needs a proof, and the checks of `lab/model-check`.
//!
//! A machine whose disk hangs is awaited like any other. It stops its id and reports from its memory, which holds all that it
//! ever acknowledged. But its disk may never learn of the promise, so the others must keep the invariant alone: see `keepers`.
//!
//! All this goes by the disks alone. A group that has a [record](crate::record) elsewhere need not wait as long.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

pub use crate::ids::{Generation, MachineId, Machines, NodeId, Position, fewest_voters, majority};
pub use crate::lineage::Lineage;

/// What one machine knows.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Report {
    /// The id that it is running, or holds ready for the generation that it promised.
    pub id: Option<NodeId>,
    /// The generation that it is leading with a quorum at this moment, unless it can commit nothing.
    pub leads: Option<Generation>,
    /// Whether its disk hangs, so that it promises only in memory, and has no vote in the new generation.
    pub withdrawn: bool,
    /// The machines that were declared lost and have not been replaced, by its configuration. Unlike [`RecoveryState::lost`], this
    /// outlasts a restart and the loss of its data.
    pub written_off: Machines,
    /// The end of its log.
    pub last: Option<Position>,
    /// The last entry that it knows to be committed.
    pub committed: Option<Position>,
    /// The last entry of its history, committed or not, that is a [vital](crate::StateMachine::is_vital) command or a cold start
    /// that reported a loss. A history that has this entry has all such entries of this disk.
    pub last_vital: Option<Position>,
    /// If that entry is an *alarm*, the last vital entry that is not.
    ///
    /// An alarm is a cold start that found most disks empty, other than a history's first. It names nothing that was lost, and a
    /// copy that is started from one backup raises it too. So it gives way to a majority of whole disks that lack it.
    #[serde(skip)] // It is sent as an appendix.
    pub before_alarm: Option<Position>,
    /// Where each earlier leader's entries end in its log.
    pub lineage: Lineage,
    /// The last membership that it knows to be committed.
    pub settled: Option<Roll>,
    /// The later memberships in its log.
    pub pending: Vec<Roll>,
    /// What it keeps on disk besides the log.
    pub standing: RecoveryState,
}

/// A membership.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Roll {
    /// The entry that holds it.
    pub at: Position,
    /// One set of voters, or two during a change. A quorum is a majority of each.
    pub voters: Vec<BTreeSet<NodeId>>,
    /// The machines of all its voters and learners, except for empty seats.
    pub machines: Machines,
}

impl Roll {
    /// An empty seat stores nothing and promises nothing. So every quorum is of real members, and the invariant holds without it.
    pub fn new(at: Position, voters: Vec<BTreeSet<NodeId>>, members: &BTreeSet<NodeId>) -> Self {
        let machines = members.iter().filter(|id| !id.is_empty_seat()).map(|id| id.machine).collect();
        Self { at, voters, machines }
    }
}

/// What a machine keeps on disk besides its log.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RecoveryState {
    /// The highest generation that it promised.
    pub promised: Generation,
    /// The machines invited to the generations that it promised since it last caught up. Any of
    /// those generations may have gone on to commit without it.
    pub invited: Machines,
    /// Whether the disk has ever caught up. Until then it counts as empty, whatever it holds.
    pub whole: bool,
    /// The machines that an operator declared lost, and that it has not heard from since.
    pub lost: Machines,
}

impl RecoveryState {
    /// What a new process may believe of it. The disk may be an old copy, from before a machine that
    /// was declared lost was replaced, so a declaration lasts only as long as the process that heard it.
    pub fn after_restart(self) -> Self {
        Self { lost: Machines::new(), ..self }
    }

    /// A machine that a committed membership admits under a new id is no longer lost, even if it never calls this one.
    pub fn note_admissions(&mut self, before: &BTreeSet<NodeId>, after: &BTreeSet<NodeId>) {
        for id in after.difference(before).filter(|id| !id.is_empty_seat()) {
            self.lost.remove(&id.machine);
        }
    }
}

/// What the reports call for.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Decision {
    /// This machine leads a quorum in this generation. Join it.
    Join(MachineId, Generation),
    /// Nothing can be done without some or all of these machines.
    Wait(Machines),
    /// A cold start would be safe.
    Start(Plan),
}

/// How a generation begins.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Plan {
    /// The machine whose log is kept.
    pub winner: MachineId,
    /// The machines that vote. To keep the quorum a majority, one may be a machine that is absent or withdrawn.
    pub voters: Machines,
    /// The new generation's history.
    pub lineage: Lineage,
    /// What the winner's log may lack, of the entries that were acknowledged.
    pub loss: Option<Loss>,
}

impl Plan {
    /// Logs that end alike are the same log. Of those, the coordinator's is best, since it can dial all who take part.
    pub fn preferring(self, coordinator: MachineId, reports: &BTreeMap<MachineId, Report>) -> Self {
        let last = |machine| reports.get(&machine).map(|report| report.last);
        if last(coordinator) == last(self.winner) { Self { winner: coordinator, ..self } } else { self }
    }
}

/// Which acknowledged entries a new generation may lack.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Loss {
    /// Some disks hold commits that the kept history lacks, and these are all the generations that wrote them. The group may
    /// have been rolled back long ago and dealt with it then, in which case such a disk is only a leftover. Clocks number
    /// the generations, so the highest need not be the latest.
    ///
    /// If a majority of whole disks vouch for the kept history, a disk is left out unless it holds a vital entry that this lacks,
    /// other than an [alarm](Report::before_alarm).
    Of(BTreeSet<Generation>),
    /// Most disks are empty or gone, so any entry may be missing. A group's first start looks like this too.
    Anything,
}

/// Decides from the reports of those that answered, in a group of `size` machines.
pub fn decide(size: usize, reports: &BTreeMap<MachineId, Report>) -> Decision {
    let leaders = reports.iter().filter_map(|(machine, report)| Some((report.leads?, *machine)));
    if let Some((generation, machine)) = leaders.max() {
        return Decision::Join(machine, generation);
    }

    let (as_given, reports) = (reports, &without_abandoned_histories(size, reports));
    let absent: Machines = everyone(size).filter(|machine| !reports.contains_key(machine)).collect();
    let lost: Machines = absent.iter().copied().filter(|machine| is_lost(*machine, reports)).collect();
    let members = awaited(size, reports);
    let is_suspect = must_hear_everyone(size, reports) || may_hold_an_idle_copy(size, reports);
    let asked = if is_suspect { &absent } else { &members };
    let missing = &(asked & &absent) - &lost;
    if !missing.is_empty() {
        return Decision::Wait(missing);
    }
    let Some((winner, best)) = most_advanced(reports).filter(|_| reports.len() >= majority(size)) else {
        return Decision::Wait(absent);
    };
    let withdrawn: Machines = reports.iter().filter(|(_, it)| it.withdrawn).map(|(at, _)| *at).collect();
    if !withdrawn.is_empty() && keepers(reports).count() < majority(size) {
        return Decision::Wait(withdrawn);
    }
    let fuller = behind_idle_copies(size, reports);
    // A disk that hangs cannot be set aside, and `keepers` has relied on its memberships. To go on would let the copy win.
    if fuller.is_some() && !withdrawn.is_empty() {
        return Decision::Wait(withdrawn);
    }
    let (winner, best) = fuller.unwrap_or((winner, best));

    let lineage = best.history();
    // A machine that is no member can have helped to commit nothing that the members lack.
    let empty = reports.values().filter(|report| !report.standing.whole).count();
    let loss = if empty + lost.intersection(&members).count() >= majority(size) {
        Some(Loss::Anything)
    } else {
        // A disk that adds nothing vital may be taken for an empty one, unless that would leave too few to vouch for the winner.
        let agrees = |it: &&Report| it.vouches_for(&lineage);
        let is_vouched_for = reports.values().filter(agrees).count() >= majority(size);
        let matters = |it: &&Report| !(is_vouched_for && it.adds_nothing_to(&lineage));
        let disks = without_other_first_starts(size, reports, best);
        // A disk that was passed over may be the good one, if most were put back to a history that it had left.
        let branches = as_given.values().filter(|report| report.first_start() == best.first_start());
        let commits = disks.chain(branches).filter(matters).flat_map(Report::last_commits);
        let commits = commits.filter(|at| !lineage.has_fenced_off(at.generation));
        let lacking: BTreeSet<_> = commits.filter(|at| !lineage.holds(*at)).map(|at| at.generation).collect();
        (!lacking.is_empty()).then_some(Loss::Of(lacking))
    };
    let able = reports.keys().filter(|machine| !withdrawn.contains(machine));
    let away = lost.iter().chain(absent.difference(&lost)).chain(&withdrawn);
    let empty_seats = away.take(fewest_voters(size).saturating_sub(able.clone().count()));
    Decision::Start(Plan { winner, voters: able.chain(empty_seats).copied().collect(), lineage, loss })
}

/// Whether so many voters have stopped, or do not answer, that no election can succeed. Otherwise a coordinator
/// should give Raft time; this is for speed alone, since a needless cold start is still safe.
pub fn quorum_is_gone(reports: &BTreeMap<MachineId, Report>) -> bool {
    let may_run = |id: &&NodeId| reports.get(&id.machine).is_some_and(|report| report.id == Some(**id));
    let lacks_a_quorum = |set: &BTreeSet<NodeId>| set.iter().filter(may_run).count() < majority(set.len());
    let newest = most_advanced(reports).and_then(|(_, best)| best.newest_membership());
    // If a generation's founder stops at once, the other voters may not know that they are voters.
    newest.is_none_or(|roll| roll.voters.iter().any(lacks_a_quorum))
        || !reports.values().any(Report::may_campaign)
}

/// A generation above all that the reports mention, and no lower than `clock`.
///
/// A group that has lost or restored all its disks cannot know which generations it had reached. Numbering them by the
/// time keeps its new ones above those, so that one old disk which turns up later does not pass for the newest. A
/// wrong clock leaves that to `without_abandoned_histories`, and may make a reported loss cover more than it need.
pub fn next_generation(reports: &BTreeMap<MachineId, Report>, clock: u64, tag: u64) -> Generation {
    let highest = reports.values().map(Report::highest_generation).max().unwrap_or_default();
    Generation { number: clock.max(highest.number + 1), tag }
}

impl Report {
    /// Whether a machine that now stands as `self` may promise `generation` to a coordinator that
    /// saw it as `polled`. Any progress since the poll means that the request is out of date.
    pub fn may_promise(&self, generation: Generation, polled: &Report) -> bool {
        self.leads.is_none()
            && (self.id, self.last) == (polled.id, polled.last)
            && generation > self.highest_generation()
    }

    /// Whether it may make the log of `winner` its own. If it holds commits that the winner lacks, which takes a majority of bad
    /// disks, then it must be set aside and not overwritten.
    pub fn may_copy(&self, winner: &Report) -> bool {
        self.last < winner.last && self.committed.is_none_or(|at| winner.history().holds(at))
    }

    /// Where each leader's entries end in its log, the last included.
    pub fn history(&self) -> Lineage {
        Lineage(self.lineage.0.iter().copied().chain(self.last).collect())
    }

    /// The last entry of each leader that it knows to be committed.
    fn last_commits(&self) -> impl Iterator<Item = Position> {
        let is_earlier = |end: &Position| self.committed.is_some_and(|at| *end < at);
        self.lineage.ends().filter(is_earlier).chain(self.committed)
    }

    /// Whether its disk is whole, and `history` has all that it knows to be committed.
    fn vouches_for(&self, history: &Lineage) -> bool {
        self.standing.whole && self.last_commits().all(|at| history.holds(at))
    }

    /// Its last vital entry that is no alarm.
    fn last_evidence(&self) -> Option<Position> {
        self.before_alarm.or(self.last_vital)
    }

    /// Whether `history` is known to have all its vital entries that can have been acknowledged, alarms aside.
    ///
    /// Within a generation, the log that got further has all that this disk helped to commit. A copy of the group that inherits
    /// another entry commits it after all, but gives a receipt only for a later vital one.
    fn adds_nothing_to(&self, history: &Lineage) -> bool {
        let end_from = |at: Position| {
            self.history().ends().filter(|end| end.generation == at.generation).fold(at, Position::max)
        };
        self.last_evidence().is_some_and(|at| history.holds(at) || history.reaches(end_from(at)))
    }

    fn has_an_alarm_outside(&self, history: &Lineage) -> bool {
        self.before_alarm.and(self.last_vital).is_some_and(|at| !history.holds(at))
    }

    /// Whether its log is the more advanced, and yet stops short of what `other` knows to be committed or had another first start. By
    /// the invariant, that takes a majority of bad disks at some time. Merely to lack such an entry does not, as a deposed leader may.
    fn would_undo(&self, other: &Report) -> bool {
        other.last.is_some()
            && self.last > other.last
            && (self.first_start() != other.first_start()
                || other.committed.is_some_and(|at| !self.history().reaches(at)))
    }

    /// The generation with which its history began, on empty disks.
    fn first_start(&self) -> Option<Generation> {
        self.lineage.0.first().or(self.last.as_ref()).map(|at| at.generation)
    }

    fn newest_membership(&self) -> Option<&Roll> {
        self.pending.last().or(self.settled.as_ref())
    }

    /// Whether its own log names its running id as a voter.
    fn may_campaign(&self) -> bool {
        self.newest_membership()
            .is_some_and(|roll| roll.voters.iter().flatten().any(|id| Some(*id) == self.id))
    }

    fn highest_generation(&self) -> Generation {
        self.standing.promised.max(self.last.unwrap_or_default().generation)
    }
}

pub(crate) fn everyone(size: usize) -> impl Iterator<Item = MachineId> {
    (0..=MachineId::MAX).take(size)
}

fn most_advanced(reports: &BTreeMap<MachineId, Report>) -> Option<(MachineId, &Report)> {
    let best = reports.iter().max_by_key(|(_, report)| (report.last, !report.withdrawn));
    best.map(|(machine, report)| (*machine, report))
}

/// The log that a majority of whole disks vouch for, if each more advanced one adds no vital entry to it, and either would lose
/// one of it or would raise an [alarm](Report::before_alarm).
///
/// A copy of the group that started later and did nothing has the most advanced log. [`without_abandoned_histories`] does not
/// pass it over if one of the good disks is behind. This loses nothing vital, since the log that is kept has every vital entry of
/// the most advanced. Nor does it excuse any machine: [`must_hear_everyone`] or [`may_hold_an_idle_copy`] has applied.
///
/// A true alarm is dropped only if a majority of the disks have been put back to before it. No disk then holds anything of what
/// was lost, and the cold start says just what it would have said if they had been put back before the alarm was raised.
fn behind_idle_copies(size: usize, reports: &BTreeMap<MachineId, Report>) -> Option<(MachineId, &Report)> {
    let should_win = |(_, kept): &(&MachineId, &Report)| {
        let history = kept.history();
        let (ahead, mut vouching): (Vec<_>, Vec<_>) = reports.values().partition(|it| it.last > kept.last);
        vouching.retain(|it| it.vouches_for(&history));
        let is_idle_copy = |copy: &&Report| {
            let lacks_something = vouching.iter().any(|good| copy.would_undo(good))
                && kept.last_evidence().is_some_and(|at| !copy.history().holds(at));
            copy.adds_nothing_to(&history) && (lacks_something || copy.has_an_alarm_outside(&history))
        };
        !ahead.is_empty() && vouching.len() >= majority(size) && ahead.iter().all(is_idle_copy)
    };
    let best = reports.iter().filter(should_win).max_by_key(|(_, report)| report.last);
    best.map(|(machine, report)| (*machine, report))
}

/// The machines of the newest committed membership, and of everything that may have followed it.
///
/// A membership that is not known to be committed excuses nobody: the machine that it leaves out
/// may have been elected instead, and hold the only good copy of later entries.
fn awaited(size: usize, reports: &BTreeMap<MachineId, Report>) -> Machines {
    let settled = reports.values().filter_map(|report| report.settled.as_ref());
    let Some(newest) = settled.max_by_key(|roll| roll.at) else { return everyone(size).collect() };
    let mut machines = newest.machines.clone();
    for report in reports.values() {
        machines
            .extend(report.pending.iter().filter(|roll| roll.at > newest.at).flat_map(|roll| &roll.machines));
        if report.standing.promised > newest.at.generation {
            machines.extend(&report.standing.invited);
        }
    }
    machines
}

/// Those whose promises are durable, and whom a later cold start is sure to await.
///
/// The last committed membership is the newest that is known to be committed, or one of those that follow it. A machine that
/// any of them leaves out may be excused, and so must not be counted.
fn keepers(reports: &BTreeMap<MachineId, Report>) -> impl Iterator<Item = MachineId> {
    let newest = reports.values().filter_map(|report| report.settled.as_ref()).max_by_key(|roll| roll.at);
    let pending = reports.values().flat_map(|report| &report.pending);
    let rolls = pending.filter(move |roll| newest.is_none_or(|newest| roll.at > newest.at)).chain(newest);
    let durable = reports.iter().filter(|(_, report)| !report.withdrawn).map(|(machine, _)| *machine);
    durable.filter(move |machine| rolls.clone().all(|roll| roll.machines.contains(machine)))
}

/// The reports, with any disk counted as empty that would undo a majority of whole disks.
///
/// A group that has lost all its disks starts afresh, and if its clock is behind, a disk from before passes for the most advanced.
/// Only this rule and [`behind_idle_copies`] let a less advanced log win. Such a majority includes a good disk, and no log of the true
/// history would undo a good disk. So the disk that is passed over is a bad one, and the invariant allows a bad disk to be empty.
fn without_abandoned_histories(
    size: usize,
    reports: &BTreeMap<MachineId, Report>,
) -> BTreeMap<MachineId, Report> {
    let mut kept = reports.clone();
    for report in kept.values_mut() {
        let undone = reports.values().filter(|other| other.standing.whole && report.would_undo(other));
        if undone.count() >= majority(size) {
            let Report { id, withdrawn, written_off, standing, .. } = std::mem::take(report);
            *report = Report {
                id,
                withdrawn,
                written_off,
                standing: RecoveryState { whole: false, ..standing },
                ..Report::default()
            };
        }
    }
    kept
}

/// The reports that can show a loss. If a majority of whole disks share the first start of `best`, a disk with another cannot.
///
/// Our first start reported that anything before it may be lost. Only clocks number the generations of two such histories, so
/// to name one of the other's could pass that loss off as a new one.
fn without_other_first_starts<'a>(
    size: usize,
    reports: &'a BTreeMap<MachineId, Report>,
    best: &'a Report,
) -> impl Iterator<Item = &'a Report> {
    let is_ours = |report: &&Report| report.first_start() == best.first_start();
    let ours = reports.values().filter(is_ours).filter(|report| report.standing.whole).count();
    reports.values().filter(move |report| ours < majority(size) || is_ours(report))
}

/// Whether there is a sign that most disks may be bad, so that the memberships which they hold may excuse nobody.
fn must_hear_everyone(size: usize, reports: &BTreeMap<MachineId, Report>) -> bool {
    // If the absent disks are empty too, that is a loss to report, and otherwise one of them may prove it.
    let few_are_whole = reports.values().filter(|report| report.standing.whole).count() < majority(size);
    // A cold start may have gone on without this machine, and with one that its memberships leave out.
    let one_is_back =
        reports.values().flat_map(|report| &report.written_off).any(|it| reports.contains_key(it));
    let two_disagree = reports.values().any(|one| reports.values().any(|other| one.would_undo(other)));
    few_are_whole || one_is_back || two_disagree
}

/// Whether a membership or an alarm is from a generation that added nothing else vital, and of which most disks have nothing. It may be that of a
/// copy of the group, and leave out the one machine whose log should be kept: see [`behind_idle_copies`].
fn may_hold_an_idle_copy(size: usize, reports: &BTreeMap<MachineId, Report>) -> bool {
    reports.values().any(|one| {
        let alarm = one.before_alarm.and(one.last_vital);
        let generation = one.settled.as_ref().map(|roll| roll.at).max(alarm).map(|at| at.generation);
        let sharing = reports.values().filter(|other| other.last.map(|at| at.generation) >= generation);
        one.last_evidence().is_some_and(|at| Some(at.generation) < generation)
            && sharing.count() < majority(size)
    })
}

/// All must have been told, and so have run ever since. Then each still holds whatever it went on to
/// acknowledge, and a replacement cannot have the only good copy of anything.
pub(crate) fn is_lost(machine: MachineId, reports: &BTreeMap<MachineId, Report>) -> bool {
    reports.values().all(|report| report.standing.lost.contains(&machine))
}

#[cfg(test)]
mod tests {
    use super::*;

    const FIRST: Generation = Generation { number: 1, tag: 0 };

    fn at(term: u64, index: u64) -> Position {
        Position { generation: FIRST, term, leader: NodeId::default(), index }
    }

    fn id(machine: MachineId) -> NodeId {
        NodeId { machine, incarnation: 1 }
    }

    fn roll(at: Position, machines: &[MachineId]) -> Roll {
        Roll {
            at,
            voters: vec![machines.iter().copied().map(id).collect()],
            machines: machines.iter().copied().collect(),
        }
    }

    /// A restarted machine whose log ends at `last`, and began with a membership of `machines`.
    fn disk(last: Position, machines: &[MachineId]) -> Report {
        let standing = RecoveryState { promised: FIRST, whole: true, ..RecoveryState::default() };
        Report { last: Some(last), settled: Some(roll(at(1, 1), machines)), standing, ..Report::default() }
    }

    fn decide_for<const N: usize>(size: usize, reports: [Report; N]) -> Decision {
        decide(size, &(0..).zip(reports).collect())
    }

    fn plan<const N: usize>(size: usize, reports: [Report; N]) -> Plan {
        let Decision::Start(plan) = decide_for(size, reports) else { panic!("no cold start") };
        plan
    }

    fn loss_of<const N: usize>(numbers: [u64; N]) -> Option<Loss> {
        Some(Loss::Of(numbers.map(|number| Generation { number, tag: 0 }).into()))
    }

    #[test]
    fn the_greatest_generation_term_and_index_wins() {
        let all = &[0, 1, 2];
        assert_eq!(plan(3, [disk(at(1, 9), all), disk(at(2, 5), all), disk(at(2, 4), all)]).winner, 1);
        let later = Position { generation: Generation { number: 2, tag: 0 }, ..at(0, 3) };
        assert_eq!(plan(3, [disk(later, all), disk(at(2, 5), all), Report::default()]).winner, 0);
    }

    /// The story of the simulator's seed 7918, when that was found.
    #[test]
    fn a_disk_of_an_abandoned_history_does_not_beat_a_majority_whose_clock_was_behind() {
        let later = Position { generation: Generation { number: 9, tag: 0 }, ..at(1, 3) };
        let abandoned =
            Report { committed: Some(later), settled: Some(roll(later, &[0, 1])), ..disk(later, &[]) };
        let good = Report { committed: Some(at(1, 9)), ..disk(at(1, 9), &[0, 1, 2]) };
        assert_eq!(decide_for(3, [abandoned.clone(), good.clone()]), Decision::Wait([2].into()));
        let plan = plan(3, [abandoned, good.clone(), good]);
        assert_eq!((plan.winner, plan.loss), (2, None));
    }

    #[test]
    fn a_disk_from_before_a_wipe_is_no_new_loss_however_the_clocks_numbered_its_generations() {
        let end = |number| Position { generation: Generation { number, tag: 0 }, ..at(1, 9) };
        let history = |first, last| Report {
            lineage: Lineage(vec![end(first)]),
            committed: Some(end(last)),
            ..disk(end(last), &[0, 1, 2])
        };
        let good = history(10, 20);
        for (first, last) in [(12, 15), (3, 15), (3, 5), (12, 25), (22, 25)] {
            let plan = plan(3, [good.clone(), good.clone(), history(first, last)]);
            assert_eq!((plan.winner, plan.loss), (1, None), "generations {first} and {last}");
        }

        // It is still evidence if it branched off this history, or if most disks do not vouch for this history.
        assert_eq!(plan(3, [good.clone(), good.clone(), history(10, 15)]).loss, loss_of([15]));
        let lost = loss_of([12, 15]);
        assert_eq!(plan(3, [good.clone(), Report::default(), history(12, 15)]).loss, lost);
        let catching_up = Report { standing: RecoveryState::default(), ..good.clone() };
        assert_eq!(plan(3, [good, catching_up, history(12, 15)]).loss, lost);
    }

    #[test]
    fn a_machine_that_was_removed_does_not_stand_in_for_a_member() {
        let running = |machine, report| Report { id: Some(id(machine)), ..report };
        let (member, removed) = (disk(at(1, 9), &[0, 2]), disk(at(1, 5), &[0, 1, 2]));
        let member = Report { settled: Some(roll(at(1, 6), &[0, 2])), ..member };
        assert_eq!(decide_for(3, [running(0, member), running(1, removed)]), Decision::Wait([2].into()));
    }

    #[test]
    fn only_members_go_on_without_a_machine_whose_disk_hangs() {
        let member = disk(at(1, 5), &[0, 1, 2]);
        let hung = Report { withdrawn: true, ..member.clone() };
        let equal = plan(3, [member.clone(), member.clone(), hung.clone()]);
        assert_eq!((equal.winner, equal.voters), (1, [0, 1].into()));
        let ahead = Report { last: Some(at(1, 6)), ..hung.clone() };
        assert_eq!(plan(3, [member.clone(), member.clone(), ahead.clone()]).winner, 2);

        let waits = Decision::Wait([2].into());
        let removing = Report { pending: vec![roll(at(1, 6), &[0, 2])], ..ahead.clone() };
        assert_eq!(decide_for(3, [member.clone(), member.clone(), removing]), waits);
        let removed = Report { settled: Some(roll(at(1, 6), &[0, 2])), ..ahead };
        assert_eq!(decide_for(3, [member.clone(), member.clone(), removed]), waits);
        assert_eq!(decide_for(3, [member, hung.clone(), hung]), Decision::Wait([1, 2].into()));
    }

    #[test]
    fn a_commit_that_the_winner_lacks_is_a_loss_that_names_its_generation() {
        let in_generation =
            |number, index| Position { generation: Generation { number, tag: 0 }, ..at(1, index) };
        let first = in_generation(1, 9);
        let good = Report {
            lineage: Lineage(vec![first, in_generation(5, 50)]),
            ..disk(in_generation(7, 9), &[0, 1, 2])
        };
        let loss = |committed| {
            let other = Report {
                lineage: Lineage(vec![first]),
                committed: Some(committed),
                ..disk(committed, &[0, 1, 2])
            };
            plan(3, [good.clone(), good.clone(), other]).loss
        };
        let commits = [in_generation(4, 99), in_generation(5, 50), in_generation(5, 51), in_generation(6, 1)];
        assert_eq!(commits.map(loss), [loss_of([4]), None, loss_of([5]), loss_of([6])]);
    }

    #[test]
    fn a_loss_names_every_generation_whose_commits_the_winner_lacks_on_any_disk() {
        let end = |number, index| Position { generation: Generation { number, tag: 0 }, ..at(1, index) };
        let history = |earlier: &[Position], last| Report {
            lineage: Lineage(earlier.into()),
            committed: Some(last),
            ..disk(last, &[0, 1, 2])
        };
        let winner = history(&[end(1, 9), end(2, 20)], end(9, 30));
        let rolled_back = history(&[end(1, 9)], end(2, 25));
        let abandoned = history(&[end(1, 9), end(5, 15)], end(6, 20));
        let disks = [winner.clone(), winner.clone(), winner.clone(), rolled_back, abandoned.clone()];
        assert_eq!(plan(5, disks).loss, loss_of([2, 5, 6]));

        // An entry that a cold start inherited is not committed until that start is.
        let unfinished = Report { committed: Some(end(1, 9)), ..abandoned };
        assert_eq!(plan(3, [winner.clone(), winner, unfinished]).loss, None);
    }

    #[test]
    fn a_copy_that_adds_nothing_vital_does_not_win_beside_a_disk_that_is_behind() {
        let end = |number, index| Position { generation: Generation { number, tag: 0 }, ..at(1, index) };
        let log = |last, last_vital| Report {
            committed: Some(last),
            last_vital: Some(last_vital),
            ..disk(last, &[0, 1, 2])
        };
        let (good, behind) = (log(end(1, 30), end(1, 25)), log(end(1, 7), end(1, 5)));
        let copy = |last_vital| Report { lineage: Lineage(vec![end(1, 9)]), ..log(end(7, 20), last_vital) };
        let idle = copy(end(1, 9));
        let outcome = |reports: [&Report; 3]| {
            let Plan { winner, loss, .. } = plan(3, reports.map(Report::clone));
            (winner, loss)
        };
        assert_eq!(outcome([&good, &idle, &behind]), (0, None));
        let five = plan(5, [idle.clone(), behind.clone(), good.clone(), idle.clone(), behind.clone()]);
        assert_eq!((five.winner, five.loss), (2, None));
        // The only upload that the copy lacks is on a disk that does not know of any later commit.
        let (unaware, aware) =
            (Report { committed: behind.committed, ..good.clone() }, log(end(1, 20), end(1, 9)));
        assert_eq!(outcome([&unaware, &idle, &aware]), (0, None));

        // It wins if it adds something vital, if it lacks nothing vital, or if too few vouch for the other.
        assert_eq!(outcome([&good, &copy(end(7, 15)), &behind]), (1, loss_of([1])));
        assert_eq!(outcome([&log(end(1, 30), end(1, 9)), &idle, &behind]), (1, None));
        assert_eq!(outcome([&good, &idle, &Report::default()]), (1, loss_of([1])));
        assert_eq!(outcome([&good, &idle, &idle]), (2, loss_of([1])));
        // A disk that hangs is waited for.
        let hung = Report { withdrawn: true, ..behind.clone() };
        assert_eq!(decide(3, &[(0, good), (1, idle.clone()), (2, hung)].into()), Decision::Wait([2].into()));

        // Nor does its word alone excuse the good disk.
        let without_good = Report { settled: Some(roll(end(7, 15), &[1, 2])), ..idle };
        assert_eq!(decide(3, &[(1, without_good), (2, behind)].into()), Decision::Wait([0].into()));
    }

    #[test]
    fn an_alarm_gives_way_only_to_a_majority_of_whole_disks_that_have_all_else_that_is_vital() {
        let end = |number, index| Position { generation: Generation { number, tag: 0 }, ..at(1, index) };
        let log = |last, last_vital| Report {
            committed: Some(last),
            last_vital: Some(last_vital),
            ..disk(last, &[0, 1, 2])
        };
        let (good, behind) = (log(end(1, 30), end(1, 25)), log(end(1, 9), end(1, 5)));
        let copy = Report {
            lineage: Lineage(vec![end(1, 9)]),
            before_alarm: Some(end(1, 5)),
            ..log(end(7, 20), end(7, 10))
        };
        let outcome = |reports: [&Report; 3]| {
            let Plan { winner, loss, .. } = plan(3, reports.map(Report::clone));
            (winner, loss)
        };
        assert_eq!(outcome([&good, &copy, &behind]), (0, None));
        assert_eq!(outcome([&good, &copy, &good]), (2, None));
        assert_eq!(outcome([&behind, &copy, &behind]), (2, None));
        assert_eq!(decide(3, &[(1, copy.clone()), (2, behind.clone())].into()), Decision::Wait([0].into()));

        // It stands beside an empty disk, on a majority of disks, or if its history has an upload that the others lack.
        assert_eq!(outcome([&good, &copy, &Report::default()]), (1, loss_of([1])));
        assert_eq!(outcome([&good, &copy, &copy]), (2, loss_of([1])));
        let older = log(end(1, 4), end(1, 3));
        assert_eq!(outcome([&older, &copy, &older]), (1, None));
        // A cold start that named what was lost is no mere alarm.
        let evidence = Report { before_alarm: None, ..copy };
        assert_eq!(outcome([&good, &evidence, &behind]), (1, loss_of([1])));
        assert_eq!(outcome([&good, &evidence, &good]), (2, loss_of([7])));
    }

    #[test]
    fn a_disk_that_adds_nothing_vital_is_no_loss_unless_an_empty_disk_in_its_place_would_be() {
        let end = |number, index| Position { generation: Generation { number, tag: 0 }, ..at(1, index) };
        let branch = |number, last_vital| Report {
            lineage: Lineage(vec![end(1, 9)]),
            committed: Some(end(number, 20)),
            last_vital,
            ..disk(end(number, 25), &[0, 1, 2])
        };
        let good = branch(5, Some(end(5, 15)));
        // The later copy's disk is passed over, and the earlier one's merely loses.
        for copy in [3, 7] {
            let loss = |last_vital| plan(3, [good.clone(), good.clone(), branch(copy, last_vital)]).loss;
            assert_eq!(loss(Some(end(1, 9))), None);
            for lacking in [Some(end(1, 10)), Some(end(copy, 15)), Some(end(copy, 25)), None] {
                assert_eq!(loss(lacking), loss_of([copy]), "{lacking:?}");
            }
        }

        let idle = |number| branch(number, Some(end(1, 9)));
        assert_eq!(plan(3, [good.clone(), Report::default(), idle(3)]).loss, loss_of([3]));
        assert_eq!(plan(3, [good.clone(), idle(2), idle(3)]).loss, loss_of([2, 5]));
        assert_eq!(plan(3, [good, idle(7), idle(7)]).loss, loss_of([5]));
    }

    /// Term 2's leader wrote entries that nobody else stored. Term 1's then led again, and committed its own in their place.
    #[test]
    fn a_later_leaders_uncommitted_entry_does_not_pass_for_an_earlier_commit() {
        let all = &[0, 1, 2];
        for (end, commit) in [(6, 9), (6, 6), (8, 7)] {
            let deposed = Report {
                lineage: Lineage(vec![at(1, 5)]),
                committed: Some(at(1, 5)),
                ..disk(at(2, end), all)
            };
            let follower = Report { committed: Some(at(1, commit)), ..disk(at(1, commit), all) };
            let restored = plan(3, [deposed.clone(), follower.clone(), disk(at(1, 5), all)]);
            assert_eq!((restored.winner, restored.loss), (0, loss_of([1])));
            assert!(!follower.may_copy(&deposed));

            // With the good disk of the last leader, that is an ordinary restart.
            let leader = Report { lineage: Lineage(vec![at(1, 9)]), ..disk(at(3, 10), all) };
            let ordinary = plan(5, [deposed, follower.clone(), follower.clone(), leader.clone(), leader]);
            assert_eq!((ordinary.winner, ordinary.loss), (4, None));
        }
    }

    #[test]
    fn a_fenced_start_needs_any_majority_of_whole_disks_and_settles_what_its_generation_acknowledged() {
        let fenced =
            |reports: &[Report]| crate::record::decide_fenced(3, &(0..).zip(reports.to_vec()).collect());
        let starts = |reports: &[Report]| matches!(fenced(reports), Decision::Start(plan) if plan.voters == [0, 1].into());
        let member = disk(at(1, 5), &[0, 2]);
        let hung = Report { withdrawn: true, ..member.clone() };
        assert!(starts(&[member.clone(), member.clone()]));
        assert!(starts(&[member.clone(), member.clone(), hung.clone()]));
        for other in [Report::default(), hung] {
            assert!(matches!(fenced(&[member.clone(), other]), Decision::Wait(_)));
        }

        let absent = Report { committed: Some(at(1, 6)), ..disk(at(1, 6), &[0, 1, 2]) };
        let next = Generation { number: 2, tag: 7 };
        for (generation, loss) in [(next, loss_of([1])), (next.fenced(), None)] {
            let went_on = Report {
                lineage: Lineage(vec![at(1, 5)]),
                ..disk(Position { generation, ..at(1, 9) }, &[0, 1])
            };
            assert_eq!(plan(3, [went_on.clone(), went_on, absent.clone()]).loss, loss);
        }
    }

    #[test]
    fn only_a_committed_removal_excuses_a_machine() {
        let removing = Report { pending: vec![roll(at(1, 5), &[0, 1])], ..disk(at(1, 5), &[0, 1, 2]) };
        assert_eq!(decide_for(3, [removing.clone(), removing.clone()]), Decision::Wait([2].into()));
        let removed = Report { settled: Some(roll(at(1, 5), &[0, 1])), ..disk(at(1, 5), &[]) };
        assert_eq!(plan(3, [removing, removed]).voters, [0, 1].into());
    }

    #[test]
    fn without_a_majority_of_whole_disks_even_a_removed_machine_is_awaited() {
        let (mut whole, mut empty) = (disk(at(1, 5), &[0, 1]), Report::default());
        assert_eq!(decide_for(3, [whole.clone(), empty.clone()]), Decision::Wait([2].into()));
        assert_eq!(plan(3, [whole.clone(), empty.clone(), empty.clone()]).loss, Some(Loss::Anything));
        (whole.standing.lost, empty.standing.lost) = ([2].into(), [2].into());
        assert_eq!(plan(3, [whole, empty]).loss, None);
    }

    #[test]
    fn a_machine_that_may_have_returned_is_awaited() {
        let stale = disk(at(1, 5), &[0, 1]);
        let admitting = Report { pending: vec![roll(at(1, 6), &[0, 1, 2])], ..disk(at(1, 6), &[0, 1]) };
        assert_eq!(decide_for(3, [stale.clone(), admitting]), Decision::Wait([2].into()));

        let mut promising = stale.clone();
        (promising.standing.promised.number, promising.standing.invited) = (2, [0, 1, 2].into());
        assert_eq!(decide_for(3, [stale, promising]), Decision::Wait([2].into()));
    }

    #[test]
    fn f2_a_promise_is_refused_once_the_group_has_moved_on() {
        let polled = Report { id: Some(id(0)), ..disk(at(1, 5), &[0, 1, 2]) };
        let next = next_generation(&[(0, polled.clone())].into(), 0, 0);
        assert!(polled.may_promise(next, &polled));
        assert!(!polled.may_promise(FIRST, &polled));
        assert!(!Report { last: Some(at(2, 6)), ..polled.clone() }.may_promise(next, &polled));
        assert!(!Report { leads: Some(FIRST), ..polled.clone() }.may_promise(next, &polled));
    }

    #[test]
    fn f2_one_restart_does_not_end_the_quorum_but_two_do() {
        let restarted = disk(at(1, 5), &[0, 1, 2]);
        let running = |machine| Report { id: Some(id(machine)), ..restarted.clone() };
        assert!(!quorum_is_gone(&[(0, running(0)), (1, running(1)), (2, restarted.clone())].into()));
        assert!(quorum_is_gone(&[(0, running(0)), (1, restarted.clone()), (2, restarted.clone())].into()));
    }

    #[test]
    fn lost_machines_leave_a_quorum_that_is_still_a_majority() {
        let unaware = disk(at(1, 5), &[0, 1, 2, 3, 4]);
        let mut aware = unaware.clone();
        aware.standing.lost = [2, 3, 4].into();
        assert_eq!(decide_for(5, [aware.clone(), aware.clone(), unaware]), Decision::Wait([3, 4].into()));
        assert_eq!(decide_for(5, [aware.clone(), aware.clone()]), Decision::Wait([2, 3, 4].into()));
        let whole = plan(5, [aware.clone(), aware.clone(), aware.clone()]);
        assert_eq!((whole.voters.len(), whole.loss), (4, None));
        let mut empty = Report::default();
        assert_eq!(
            decide_for(5, [aware.clone(), aware.clone(), empty.clone()]),
            Decision::Wait([3, 4].into())
        );
        empty.standing.lost = aware.standing.lost.clone();
        assert_eq!(plan(5, [aware.clone(), aware, empty]).loss, Some(Loss::Anything));
    }
}
