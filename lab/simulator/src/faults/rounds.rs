//! The kinds of round. Most are random. The others each set up one delicate situation, and vary it by the seed.

use std::{thread::sleep, time::Duration};

use anyhow::{Result, ensure};
use clap::ValueEnum;
use rand::{
    RngExt, SeedableRng,
    seq::{IndexedRandom, SliceRandom},
};

use super::{Faults, Peers, kinds::Fault, sickness::GOES_ON_WITHIN};
use crate::{
    kernel::{DiskHealth, Random, Stop, kernel, wait_for_line},
    pick, pick_ms,
};

/// How soon a group must give receipts again after a cut has moved.
const RESUMES_WITHIN: Duration = Duration::from_secs(2);

/// How soon a cold start must be over once every machine is back. Its steps may each take ten seconds.
const COLD_START_ENDS_WITHIN: Duration = Duration::from_secs(5);

/// Longer than a voter whose process has ended keeps its vote.
pub(super) const UNTIL_IT_LOSES_ITS_VOTE: Duration = Duration::from_millis(4200);

/// How one round goes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Round {
    /// A few random faults that overlap
    Random,
    /// One replica after another is cut off. Receipts must resume within two seconds of each move
    MovingCut,
    /// All peers restart, which is a cold start, and one loses power in the middle of it. The others must not wait for its old process
    InterruptedColdStart,
    /// A replica that has just rejoined comes to hold the only good copy of some commits. The others must wait for it
    LastGoodCopy,
    /// Replicas are killed between a write and its sync, or their syncs fail, and soon afterwards they lose power
    UnsyncedWrites,
    /// Every replica's disk drops a write that can still be read, and the group runs on before it loses power
    DroppedWrites,
    /// Random faults, among which a group loses most of its disks. Once that has happened, such a round brings back an old disk
    LostMajority,
    /// Every disk is rolled back. After the recovery, one disk of the abandoned history returns, which must lose nothing further
    AbandonedDisk,
    /// Half of the witnesses freeze while a release is being made, for longer than anyone waits for the ledger
    StalledRelease,
    /// The issuer keeps losing power, alone or with the ledger and the witnesses, and sometimes loses its disk as well
    IssuerPowerCuts,
    /// Replicas leave and return one by one, up to sixty times, while one minority loses disks
    LongChain,
    /// For minutes, a minority is dead, has hung disks, cannot dial or cannot be dialled. The others must serve, and restart
    SickMinority,
    /// A minority's disks hang, or it cannot dial, just as others restart. The cold start needs it, and must go on all the same
    SickAtARestart,
    /// A replica with an empty disk takes up to two minutes to be refilled. It must catch up while writes go on
    SlowRestore,
    /// A minority dies for good while the others restart. It is declared lost, or replaced, or first one and then the other
    ReplacedMachine,
    /// A replacement waits for its endorsers. The others must serve, and restart in turn
    UnendorsedChip,
    /// Several short faults a second, mostly of nodes and keepers. A disk is lost whenever its peers say that they are ready
    Storm,
    /// One disk after another is wiped or restored, each as soon as the last server says that it is ready
    RestoresInTurn,
    /// A store confirms a batch and is wiped before another gets it. It must not be ready until it has that batch again
    StaleConfirmation,
    /// The same, and the other store is wiped at the instant when the first is ready
    HastyRestore,
    /// Both stores of a new segment lose their disks in turn, the first before the segment is logged. Nothing may be lost
    LateOpen,
    /// A site dies, hangs or is cut off. Receipts and releases must go on
    LostSite,
    /// A site returns on old disks while another is away. Receipts must resume
    RestoredSite,
    /// Every proposer is down, or two witnesses are. Receipts must go on while nodes restart
    LedgerDown,
    /// No proposer or keeper has the witnessed entries, until a copy turns up
    LostLog,
    /// Several keepers are wiped or restored at once. Nothing may be lost
    ForgetfulKeepers,
    /// Too few keepers run, until empty ones start
    KeepersDown,
    /// The keepers lose power, and a node dies for good. Receipts must resume, and releases once it is declared lost
    FatalPowerCut,
    /// Several keepers and most stores forget together. Only what no mark covered may be missing from a release
    ForgetfulEveryone,
    /// Most of a triple dies for good, and is replaced
    ReplacedTriple,
    /// A copy of one node runs beside it. Nothing may be lost
    Twin,
    /// A copy of a whole triple runs beside it, and takes uploads. They must be counted, unless it ends within seconds
    CopiedTriple,
    /// Most of a triple's disks are lost as the load ends. The hours after its recovery have no uploads, and must not be lost
    LossBeforeALull,
    /// No enclave can count one slot until a later one is counted. Every release must be whole
    UncountableSlot,
    /// The same, and every enclave ends as it closes that slot
    FatalSlot,
    /// Every enclave ends as it drafts one release, until later ones are drafted. Every release must be whole
    FatalDraft,
    /// Every store takes seconds to read a batch. Receipts and releases must go on
    SlowReads,
}

/// What every enclave does with one slot.
#[derive(Clone, Copy, PartialEq)]
pub enum Sabotage {
    RefuseSections,
    EndAtCheckpoint,
    EndAtDraft,
}

impl Round {
    /// The rounds that demand service while their fault lasts.
    const LASTING: [Self; 5] = [
        Self::SickMinority,
        Self::SickAtARestart,
        Self::SlowRestore,
        Self::ReplacedMachine,
        Self::UnendorsedChip,
    ];

    /// Only load can show a stall. So there must be enough of it for the round's usual length, and for one stall.
    fn needs_load_for(self) -> Duration {
        let usual_s = match self {
            Self::SickMinority => 100,
            Self::SickAtARestart | Self::SlowRestore | Self::ReplacedMachine | Self::UnendorsedChip => 30,
            _ => return Duration::ZERO,
        };
        Duration::from_secs(usual_s) + GOES_ON_WITHIN
    }
}

/// A time during which one replica of a group was cut off, and nothing else was wrong.
pub struct Cut {
    group: Peers,
    from: Duration,
    to: Duration,
}

impl Faults<'_> {
    /// Plays one round, in which no fault begins after `deadline`. Then it repairs everything and awaits the recovery.
    pub fn play_round(&mut self, deadline: Duration) -> Result<()> {
        let (focus, random) = (self.choose_focus(), &mut Random::from_rng(&mut self.random));
        let round = self.only_round.unwrap_or(pick(random, self.system.rounds()));
        let is_aimed = self.only_round.is_some_and(|only| only != Round::Random) && !self.aims_at_any_peers;
        let focus = if is_aimed { Peers::Group(0) } else { focus };
        self.play(round, focus, deadline, random)
    }

    /// Plays one of the rounds that demand service while a fault lasts. Returns whether the load left time for one.
    pub fn play_lasting_round(&mut self, preferred: Option<Round>) -> Result<bool> {
        let (focus, random) = (self.choose_focus(), &mut Random::from_rng(&mut self.random));
        let mut rounds = Round::LASTING.to_vec();
        rounds.retain(|round| self.has_time_for(*round) && self.only_round.is_none_or(|only| only == *round));
        let Some(&drawn) = rounds.choose(random) else { return Ok(false) };
        let round = preferred.filter(|round| rounds.contains(round)).unwrap_or(drawn);
        let focus = match (round, focus) {
            (Round::SickMinority, Peers::Witnesses | Peers::Keepers) | (_, Peers::Group(_)) => focus,
            (_, Peers::Ledger) if round != Round::UnendorsedChip => focus,
            _ => Peers::Group(0),
        };
        self.play(round, focus, Duration::MAX, random).map(|()| true)
    }

    fn has_time_for(&self, round: Round) -> bool {
        self.system.load_left() >= round.needs_load_for()
    }

    fn play(&mut self, round: Round, focus: Peers, deadline: Duration, random: &mut Random) -> Result<()> {
        eprintln!("ROUND {round:?}, aimed at {focus:?}");
        self.played.push(round);
        if self.play_on_nodes(round, focus, deadline, random)? {
            return self.end_round().map(drop);
        }
        let mut replicas = self.among(focus);
        replicas.retain(|_| matches!(focus, Peers::Group(_) | Peers::Ledger) || round == Round::SickMinority);
        replicas.shuffle(random);
        let issuer = self.hosts.iter().position(|host| host.server.name.starts_with("issuer"));
        let has_lost_a_majority = self.records.iter().any(|record| record.majority_lost.is_some());
        match (round, replicas.len(), issuer) {
            (Round::MovingCut, 3.., _) => self.move_a_cut(&replicas, deadline, random),
            (Round::InterruptedColdStart, 3.., _) => return self.interrupt_a_cold_start(&replicas, random),
            (Round::LastGoodCopy, 3, _) => self.leave_one_good_copy(&replicas, random)?,
            (Round::UnsyncedWrites, 3.., _) => self.lose_unsynced_writes(&replicas, random)?,
            (Round::DroppedWrites, 3.., _) => self.drop_writes(&replicas)?,
            (Round::StalledRelease, ..) if self.system.until_next_close().is_some() => {
                self.stall_a_release(random)?
            }
            (Round::IssuerPowerCuts, _, Some(issuer)) => self.keep_cutting_power(issuer, deadline, random)?,
            (Round::SickMinority, 3.., _) => self.keep_a_minority_sick(&replicas, random)?,
            (Round::SickAtARestart, 3.., _) => self.restart_as_a_minority_falls_sick(&replicas, random)?,
            (Round::SlowRestore, 3.., _) => self.restore_slowly(&replicas, random)?,
            (Round::ReplacedMachine, 3.., _) => self.replace_a_minority(&replicas, random)?,
            (Round::UnendorsedChip, 3.., _) => self.keep_a_chip_unendorsed(&replicas, random)?,
            (Round::LongChain, 3.., _) => self.play_a_long_chain(&replicas, deadline, random)?,
            (Round::AbandonedDisk, 3.., _) if !has_lost_a_majority && !self.keepers_forget => {
                self.bring_back_an_abandoned_disk(&replicas, deadline, random)?
            }
            (Round::LostMajority, 3.., _) => {
                let fault = if has_lost_a_majority { Fault::OldDisk } else { Fault::LoseMajority };
                self.strike_at_random(focus, deadline, Some(fault))?
            }
            _ => {
                *self.played.last_mut().expect("it was just noted") = Round::Random;
                self.strike_at_random(focus, deadline, None)?
            }
        }
        self.end_round().map(drop)
    }

    /// Plays `round` if it is one that only nodes have, and this run can have it. Returns whether it did.
    fn play_on_nodes(
        &mut self,
        round: Round,
        focus: Peers,
        deadline: Duration,
        random: &mut Random,
    ) -> Result<bool> {
        let mut nodes = self.among(if let Peers::Group(_) = focus { focus } else { Peers::Group(0) });
        nodes.shuffle(random);
        match round {
            Round::Storm => self.play_a_storm(&nodes, deadline, random)?,
            Round::RestoresInTurn => self.restore_in_turn(&nodes, deadline, random)?,
            Round::LastGoodCopy if focus != Peers::Ledger => self.hide_the_last_good_store(&nodes, random)?,
            Round::UnendorsedChip => self.keep_a_chip_unendorsed(&nodes, random)?,
            Round::StaleConfirmation | Round::HastyRestore if nodes.len() == 3 => {
                self.outlive_a_confirmation(&nodes, round == Round::HastyRestore, random)?
            }
            Round::LateOpen if nodes.len() == 3 => self.refill_before_an_open(&nodes, random)?,
            Round::LostSite => self.lose_a_site(random)?,
            Round::RestoredSite => self.restore_a_site_beside_an_absent_one(random)?,
            Round::LedgerDown => self.serve_without_the_ledger(&nodes, random)?,
            Round::FatalPowerCut => self.lose_a_node_in_a_power_cut(&nodes, random)?,
            Round::UncountableSlot => self.system.sabotage_a_slot(Sabotage::RefuseSections),
            Round::FatalSlot => self.system.sabotage_a_slot(Sabotage::EndAtCheckpoint),
            Round::FatalDraft => self.system.sabotage_a_slot(Sabotage::EndAtDraft),
            Round::SlowReads => self.read_slowly()?,
            Round::Twin => self.run_a_twin(nodes[0], random)?,
            Round::LostLog if self.let_keepers_forget() => self.lose_the_log_for_a_while(random)?,
            Round::ForgetfulKeepers if self.let_keepers_forget() => {
                self.make_keepers_forget(&nodes, random)?
            }
            Round::KeepersDown if self.let_keepers_forget() => self.keep_keepers_down(random)?,
            Round::ForgetfulEveryone if !self.keepers_forget && self.let_keepers_forget() => {
                self.forget_everywhere(&nodes, random)?
            }
            Round::ReplacedTriple if !self.keepers_forget => self.replace_a_majority(&nodes, random)?,
            Round::CopiedTriple if !self.keepers_forget => self.run_a_copy_of(&nodes, random),
            Round::LossBeforeALull if !self.keepers_forget => {
                sleep(self.system.load_left().saturating_sub(pick_ms(random, &[0, 500, 2000])));
                self.lose_majority(nodes, random)?
            }
            _ => return Ok(false),
        }
        Ok(true)
    }

    /// Fails if `group` gave no receipt between these times, and a moving cut is to blame for too much of that.
    pub fn check_gap_in_receipts(&self, group: Peers, from: Duration, to: Duration) -> Result<()> {
        for cut in self.cuts.iter().filter(|cut| cut.group == group) {
            let (silence, at_s) = (to.min(cut.to).saturating_sub(from.max(cut.from)), cut.from.as_secs_f64());
            ensure!(
                silence <= RESUMES_WITHIN,
                "no receipt came for {silence:.2?} after the cut moved at {at_s:.2} s"
            );
        }
        Ok(())
    }

    fn strike_at_random(&mut self, focus: Peers, deadline: Duration, including: Option<Fault>) -> Result<()> {
        let count = self.random.random_range(2..=8);
        let mut faults: Vec<_> =
            (0..count).map(|_| pick(&mut self.random, &self.kinds)).chain(including).collect();
        faults.shuffle(&mut self.random);
        for fault in faults {
            let target = self.aim(focus);
            if kernel().now >= deadline {
                break;
            }
            self.back_up();
            self.strike(fault, target)?;
            self.follow_servers()?;
        }
        sleep(pick_ms(&mut self.random, &[0, 100, 1000, 3500]));
        Ok(())
    }

    fn move_a_cut(&mut self, replicas: &[usize], deadline: Duration, random: &mut Random) {
        for _ in 0..5 {
            let from = kernel().now;
            if from >= deadline {
                return;
            }
            kernel().cuts.clear();
            self.isolate(pick(random, replicas), random);
            sleep(pick_ms(random, &[400, 1000, 2500, 3200, 4000, 6000]));
            let to = kernel().now;
            self.cuts.push(Cut { group: self.hosts[replicas[0]].server.peers, from, to });
        }
    }

    fn interrupt_a_cold_start(&mut self, replicas: &[usize], random: &mut Random) -> Result<()> {
        self.restart(replicas, Stop::Kill)?;
        wait_for_line(super::aim::CUE_OF_A_START, Duration::from_secs(2));
        sleep(pick_ms(random, &[0, 2, 10, 40]).mul_f64(random.random()));
        self.restart(&replicas[..1], Stop::PowerCut)?;
        let took = self.end_round()?;
        ensure!(took <= COLD_START_ENDS_WITHIN, "a cold start took {took:.1?} after every machine was back");
        Ok(())
    }

    /// `keeper` loses its vote, and returns. `witness` stops when it has only just heard of that. The other two go on,
    /// until `keeper` stops and `loser` loses its disk. Only `witness` can then know that `keeper` must be awaited.
    fn leave_one_good_copy(&mut self, replicas: &[usize], random: &mut Random) -> Result<()> {
        let loser = self.spare_disk(replicas[0], random);
        let others: Vec<_> = replicas.iter().copied().filter(|replica| *replica != loser).collect();
        let [keeper, witness] = others[..] else { return Ok(()) };
        self.stop(&[keeper], Stop::Kill);
        sleep(UNTIL_IT_LOSES_ITS_VOTE);
        self.back_up();

        // Seeds keep their schedules only while this is drawn.
        let _: bool = random.random();
        let (returns_by_a_cold_start, how) = (random.random(), pick(random, &[Stop::Kill, Stop::PowerCut]));
        if returns_by_a_cold_start {
            self.restart(replicas, Stop::Kill)?;
            wait_for_line("promised a new generation", Duration::from_secs(2));
        } else {
            self.start_server(keeper)?;
            wait_for_line("joining generation", Duration::from_secs(2));
        }
        match random.random() {
            true => self.crash_soon(witness, random.random_range(0..12), how),
            false if returns_by_a_cold_start => {
                _ = wait_for_line("starts from the log", Duration::from_secs(1))
            }
            false => sleep(pick_ms(random, &[20, 100]).mul_f64(random.random())),
        }
        if kernel().machines[self.hosts[witness].machine].crash_countdown.is_none() {
            self.stop(&[witness], how);
        }
        sleep(Duration::from_millis(500));
        sleep(Duration::from_secs(1));

        self.stop(replicas, Stop::Kill);
        self.replace_disk(pick(random, &[Fault::EmptyDisk, Fault::OldDisk]), loser, random);
        [loser, witness].into_iter().try_for_each(|replica| self.start_server(replica))?;
        sleep(Duration::from_secs(2));
        Ok(())
    }

    fn lose_unsynced_writes(&mut self, replicas: &[usize], random: &mut Random) -> Result<()> {
        let syncs_fail = random.random();
        for replica in replicas {
            if syncs_fail {
                self.spoil_disk(*replica, DiskHealth::Failing);
            } else {
                self.crash_soon(*replica, random.random_range(0..8), Stop::Kill);
            }
        }
        sleep(Duration::from_millis(500));
        self.heal()?;
        self.supervise()?;
        sleep(pick_ms(random, &[0, 30, 300]));
        self.restart(replicas, Stop::PowerCut)
    }

    fn drop_writes(&mut self, replicas: &[usize]) -> Result<()> {
        replicas.iter().for_each(|replica| self.spoil_disk(*replica, DiskHealth::DroppingWrites));
        sleep(Duration::from_millis(500));
        self.heal()?;
        self.supervise()?;
        sleep(Duration::from_secs(1));
        self.restart(replicas, Stop::PowerCut)
    }

    fn bring_back_an_abandoned_disk(
        &mut self,
        replicas: &[usize],
        deadline: Duration,
        random: &mut Random,
    ) -> Result<()> {
        self.back_up();
        sleep(pick_ms(random, &[500, 2000]));
        self.back_up();
        if kernel().now >= deadline {
            return Ok(());
        }
        let victim = self.spare_disk(replicas[0], random);
        let abandoned = self.hosts[victim].backups.len() - 1;
        for replica in replicas {
            self.hosts[*replica].may_find_damage = true;
            self.restore_backup(*replica, self.hosts[*replica].backups.len() - 2, "is rolled back");
        }
        self.note_a_lost_majority(replicas);
        // The judge excuses every loss of the round in which a majority was lost.
        self.end_round()?;
        sleep(pick_ms(random, &[2000, 5000]));
        if kernel().now < deadline {
            self.stop(replicas, pick(random, &[Stop::Kill, Stop::PowerCut]));
            self.restore_backup(victim, abandoned, "gets its disk of the abandoned history");
        }
        Ok(())
    }

    fn stall_a_release(&mut self, random: &mut Random) -> Result<()> {
        let mut witnesses = self.among(Peers::Witnesses);
        witnesses.shuffle(random);
        // Several releases often follow one close, so the first is a cue for the next.
        if random.random() {
            wait_for_line("released", Duration::from_secs(4));
        } else {
            sleep(self.system.until_next_close().unwrap_or_default());
        }
        sleep(pick_ms(random, &[0, 30, 300]).mul_f64(random.random()));
        witnesses[..2].iter().try_for_each(|witness| self.strike(Fault::Pause, *witness))?;
        sleep(Duration::from_secs(9));
        Ok(())
    }

    /// First the issuer alone crashes during slow syncs, three times whatever the deadline. But the witnesses keep
    /// its register, so a line that is not durable is forgotten only if they lose power too, which follows.
    /// Attackers ask for a second token within four seconds of the first, so everything returns at once.
    fn keep_cutting_power(&mut self, issuer: usize, deadline: Duration, random: &mut Random) -> Result<()> {
        let machine = self.hosts[issuer].machine;
        let keepers = [self.among(Peers::Ledger), self.among(Peers::Witnesses)].concat();
        let all = [&[issuer], &keepers[..]].concat();
        kernel().machines[machine].slowest_sync = Duration::from_millis(400);
        for _ in 0..3 {
            self.crash_soon(issuer, random.random_range(0..8), Stop::PowerCut);
            sleep(Duration::from_secs(1));
            self.start_server(issuer)?;
        }
        for _ in 0..3 {
            if kernel().now >= deadline {
                break;
            }
            if random.random() {
                self.stop(&all, Stop::PowerCut);
            } else {
                keepers.iter().for_each(|keeper| self.spoil_disk(*keeper, DiskHealth::Hung));
                sleep(Duration::from_secs(1));
                self.stop(&all, Stop::PowerCut);
                self.replace_disk(Fault::EmptyDisk, issuer, random);
            }
            self.heal()?;
            self.supervise()?;
            sleep(Duration::from_secs(2));
        }
        Ok(())
    }
}
