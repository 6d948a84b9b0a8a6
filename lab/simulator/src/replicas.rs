//! The scenario with one group of replicas, each of whose processes is also a client that keeps writing.
//!
//! It demands what the `replica` crate promises: an acknowledged command stays where it was put, a read is never
//! older than its process or its barrier, a loss is reported only after most disks were lost, and the group recovers.

use std::{
    cell::RefCell,
    collections::{BTreeSet, VecDeque},
    env, fs,
    path::PathBuf,
    rc::Rc,
    thread::sleep,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use rand::RngExt;
use replica::{Config, Generation, Machine, Replica, Status};

use crate::{
    Choices, conclude,
    faults::{Faults, Peers, Round, Server, Service, System},
    kernel::{MachineId, Random, kernel},
    notebook::{Chip, Notebook, Receipt},
    pick, pick_ms,
};

const ROUNDS: usize = 4;
const FIRST_PORT: usize = 7000;
const LOOK_EVERY: Duration = Duration::from_millis(25);
/// A replica may apply a note before it has written it. This many looks later it has, unless it still waits for a sync.
const WRITTEN_WITHIN_LOOKS: usize = 8;
const COMMAND_TIMEOUT: Duration = Duration::from_secs(10);

/// The group's settings, and all that its processes have seen.
struct Group {
    size: usize,
    checkpoint_every_bytes: u64,
    /// The longest that a client pauses between two commands.
    pause: Duration,
    /// By machine.
    chips: Vec<Chip>,
    /// The machines that were declared lost, and have not been replaced.
    written_off: RefCell<BTreeSet<usize>>,
    seen: RefCell<Seen>,
}

#[derive(Default)]
struct Seen {
    notes_sent: u64,
    /// Every receipt that must still be honoured.
    receipts: Vec<Receipt>,
    /// How often receipts have been voided, by a loss that was reported or by a rollback.
    losses: u32,
    /// When each receipt came.
    receipt_times: Vec<Duration>,
    writes_are_held: bool,
    /// The first machine of each pair has yet to be told that the second is lost.
    declarations: BTreeSet<(usize, usize)>,
    /// While this is set, most disks are gone, and receipts need not be honoured.
    lost_majority: Option<LostMajority>,
    /// The report of a loss that the group had made by the end of the last round.
    reported_loss: Option<Generation>,
    /// By machine: how many notes its disk has been seen to hold since receipts were last voided.
    on_disk: Vec<usize>,
    /// When the faults were last repaired.
    repaired_at: Duration,
    /// By machine: its latest status.
    statuses: Vec<Option<Status>>,
    /// By machine: its state after a barrier. A process fills in its own whenever it is missing.
    states: Vec<Option<Notebook>>,
}

/// The loss of most disks, in the round that is being played. The group must report it, or else honour every receipt.
struct LostMajority {
    at: Duration,
    /// Whether a process that started after it has passed a barrier. The group has then had its chance to report it.
    has_served: bool,
    /// The last note that had been sent by then.
    last_note: u64,
    /// By machine: how many notes its disk held by then, at least.
    on_disk: Vec<usize>,
    /// Set if old copies took the place of the emptied disks before the group had served again. The disks then
    /// look just as if the latest notes had never been acknowledged, and only a minority had been emptied. No replica
    /// can see such a rollback, and this scenario has no witnesses. So those notes may go unreported, but no others.
    rollback: Option<Rollback>,
}

struct Rollback {
    /// When the oldest of the copies was taken. Every note that had been acknowledged by then must survive.
    to: Duration,
    /// So must this many of the first notes, which are on every intact disk. A cold start must hear one of those.
    kept: usize,
}

/// The receipts that had been given by some moment. They are void if a loss is reported later.
struct Owed {
    receipts: Vec<Receipt>,
    losses: u32,
}

/// Plays a few rounds of faults.
pub fn play(choices: Choices, random: &mut Random) -> Result<String> {
    let size = pick(random, &[3, 3, 5]);
    let group = Group::new(size, random);
    let mut faults = Faults::start(&group, choices, random)?;
    for _ in 0..ROUNDS {
        faults.play_round(Duration::MAX)?;
    }
    let mut times = group.seen.borrow().receipt_times.clone();
    let acknowledged = times.len();
    times.push(kernel().now);
    times.windows(2).try_for_each(|gap| faults.check_gap_in_receipts(Peers::Group(0), gap[0], gap[1]))?;
    Ok(format!("{size} replicas acknowledged {acknowledged} notes; {faults}"))
}

impl Group {
    fn new(size: usize, random: &mut Random) -> Rc<Self> {
        let checkpoint_every_bytes = pick(random, &[4 << 10, 32 << 10, 1 << 30]);
        let seen = Seen {
            statuses: vec![None; size],
            states: vec![None; size],
            on_disk: vec![0; size],
            ..Seen::default()
        };
        Rc::new(Self {
            size,
            checkpoint_every_bytes,
            pause: pick_ms(random, &[40, 120, 400]),
            chips: (0..size).map(|_| Chip::default()).collect(),
            written_off: RefCell::default(),
            seen: seen.into(),
        })
    }

    /// The main function of one machine's process.
    async fn run(&self, me: usize) -> Result<()> {
        env::set_current_dir(folder(me))?;
        transport::heed_moves();
        let (tls_client, tls_server) = platform::pinned_tls(&[7; 32]);
        let config = Config {
            deployment: "simulated".into(),
            group: "notebook".into(),
            machines: (0..self.size)
                .map(|other| Machine { name: name(other), address: address(other) })
                .collect(),
            me: name(me),
            folder: folder(me).join("data"),
            sealing_key: [me as u8; 32].into(),
            program: String::new(),
            tls_client,
            tls_server,
            checkpoint_every_bytes: self.checkpoint_every_bytes,
        };
        let (receipts_at_start, stop) = (self.owed(), platform::shutdown_signal());
        self.seen.borrow_mut().statuses[me] = None;
        let replica =
            Replica::start(config, transport::listen(&address(me)).await?, self.chips[me].clone()).await?;
        tokio::select! {
            () = self.write(&replica) => {}
            () = self.read(&replica, me, receipts_at_start) => {}
            failure = replica.failed() => return Err(failure.into()),
            () = stop => {}
        }
        replica.hand_over().await;
        Ok(())
    }

    fn machine_of(&self, server: &Server) -> usize {
        (0..self.size).find(|machine| name(*machine) == server.name).expect("it is one of ours")
    }

    /// Changes which machines stand declared lost, and writes that into every machine's folder.
    fn write_off(&self, change: impl FnOnce(&mut BTreeSet<usize>)) -> Result<()> {
        change(&mut self.written_off.borrow_mut());
        let line = |machine: &usize| format!("{} {}\n", address(*machine), transport::WRITTEN_OFF);
        let text: String = self.written_off.borrow().iter().map(line).collect();
        let write =
            |machine| platform::replace_file(folder(machine).join(transport::MOVES_FILE), text.as_bytes());
        (0..self.size).try_for_each(write)
    }

    fn owed(&self) -> Owed {
        let seen = self.seen.borrow();
        Owed { receipts: seen.receipts.clone(), losses: seen.losses }
    }

    async fn write(&self, replica: &Replica<Notebook>) {
        loop {
            while self.seen.borrow().writes_are_held {
                tokio::time::sleep(LOOK_EVERY).await;
            }
            self.seen.borrow_mut().notes_sent += 1;
            let note = self.seen.borrow().notes_sent;
            // Some commands fill several sectors, so that a power cut can tear them.
            let ballast = vec![7; if note.is_multiple_of(16) { 3000 } else { 100 }];
            if let Ok(position) = replica.propose((note, ballast.into())).await {
                let mut seen = self.seen.borrow_mut();
                seen.receipts.push(Receipt { note, position, given_at: kernel().now });
                seen.receipt_times.push(kernel().now);
            }
            tokio::time::sleep(self.pause.mul_f64(rand::rng().random())).await;
        }
    }

    /// `applied` has the number of losses, and of notes that this process had applied, at each of its latest looks.
    fn watch_disk(&self, replica: &Replica<Notebook>, me: usize, applied: &mut VecDeque<(u32, usize)>) {
        let Ok(notes) = replica.read(|notebook| notebook.notes.len()) else { return };
        let is_synced = kernel().unsynced_under(&folder(me).join("data")).is_empty();
        let seen = &mut *self.seen.borrow_mut();
        applied.push_back((seen.losses, notes));
        if applied.len() > WRITTEN_WITHIN_LOOKS
            && let Some((losses, notes)) = applied.pop_front()
            && losses == seen.losses
            && is_synced
        {
            seen.on_disk[me] = notes;
        }
    }

    async fn read(&self, replica: &Replica<Notebook>, me: usize, receipts_at_start: Owed) {
        let (mut receipts_at_start, mut applied) = (Some(receipts_at_start), VecDeque::new());
        let started = kernel().now;
        let demand = |notebook: &Notebook, owed: Owed, when: &str| {
            let seen = self.seen.borrow();
            let is_void = seen.lost_majority.is_some() || seen.losses != owed.losses;
            if let (Err(error), false) = (notebook.check(&owed.receipts), is_void) {
                conclude(Err(error.context(format!("{}, {when}", name(me)))));
            }
        };
        loop {
            tokio::time::sleep(LOOK_EVERY).await;
            let declaration = self.seen.borrow().declarations.iter().copied().find(|(told, _)| *told == me);
            if let Some((_, lost)) = declaration
                && replica.declare_lost(&name(lost)).await.is_ok()
            {
                self.seen.borrow_mut().declarations.remove(&(me, lost));
            }
            self.watch_disk(replica, me, &mut applied);
            let status = replica.status();
            let is_asked = self.seen.borrow().states[me].is_none() && status.is_serving();
            self.seen.borrow_mut().statuses[me] = Some(status);
            if receipts_at_start.is_some()
                && let Ok(notebook) = replica.read(Notebook::clone)
                && let Some(owed) = receipts_at_start.take()
            {
                demand(&notebook, owed, "at its first read");
            }
            if is_asked || rand::random_ratio(1, 40) {
                let owed = self.owed();
                let Ok(Ok(())) = tokio::time::timeout(20 * LOOK_EVERY, replica.barrier()).await else {
                    continue;
                };
                if let Some(lost) = &mut self.seen.borrow_mut().lost_majority {
                    lost.has_served |= started > lost.at;
                }
                let Ok(notebook) = replica.read(Notebook::clone) else { continue };
                demand(&notebook, owed, "after a barrier");
                if is_asked {
                    self.seen.borrow_mut().states[me] = Some(notebook);
                }
            }
        }
    }
}

impl System for Rc<Group> {
    fn servers(&self) -> Result<Vec<Server>> {
        let server = |me| {
            let group = self.clone();
            let main = move |_: &std::path::Path| {
                let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
                Box::leak(Box::new(runtime)).block_on(group.run(me))
            };
            fs::create_dir_all(folder(me))?;
            let (folder, data) = (folder(me), folder(me).join("data"));
            Ok(Server { name: name(me), peers: Peers::Group(0), folder, data, main: Rc::new(main) })
        };
        (0..self.size).map(server).collect()
    }

    fn rounds(&self) -> &'static [Round] {
        use Round::*;
        &[
            Random,
            MovingCut,
            InterruptedColdStart,
            LastGoodCopy,
            UnsyncedWrites,
            DroppedWrites,
            LostMajority,
            ReplacedMachine,
            UnendorsedChip,
            LongChain,
            SickMinority,
            SickAtARestart,
            SlowRestore,
        ]
    }

    fn leader(&self, _: Peers) -> Option<String> {
        self.seen.borrow().statuses.iter().flatten().find(|status| status.in_touch)?.leader.clone()
    }

    fn set_clock_error(&self, _: &Server, machine: MachineId, error_s: i64) -> Result<()> {
        kernel().machines[machine].clock_error_ms = error_s * 1000;
        Ok(())
    }

    fn hold_writes(&self, held: bool) {
        self.seen.borrow_mut().writes_are_held = held;
    }

    fn service(&self) -> Service {
        Service { receipts: vec![self.seen.borrow().receipt_times.len()], releases: None }
    }

    fn declare_lost(&self, lost: &[Server]) -> Result<()> {
        let lost: Vec<_> = lost.iter().map(|server| self.machine_of(server)).collect();
        self.write_off(|written_off| written_off.extend(&lost))?;
        let survivors = (0..self.size).filter(|machine| !lost.contains(machine));
        self.seen.borrow_mut().declarations =
            survivors.flat_map(|survivor| lost.iter().map(move |lost| (survivor, *lost))).collect();
        let deadline = kernel().now + COMMAND_TIMEOUT;
        while !self.seen.borrow().declarations.is_empty() {
            ensure!(
                kernel().now < deadline,
                "some survivors were not told: {:?}",
                self.seen.borrow().declarations
            );
            sleep(LOOK_EVERY);
        }
        Ok(())
    }

    fn replace(&self, server: &Server, is_endorsed: bool) -> Result<()> {
        let machine = self.machine_of(server);
        self.chips[machine].set_endorsed(is_endorsed);
        self.write_off(|written_off| _ = written_off.remove(&machine))
    }

    fn endorse(&self, server: &Server) -> Result<()> {
        self.chips[self.machine_of(server)].set_endorsed(true);
        Ok(())
    }

    fn expect_loss(&self) {
        let seen = &mut *self.seen.borrow_mut();
        seen.lost_majority = Some(LostMajority {
            at: kernel().now,
            has_served: false,
            last_note: seen.notes_sent,
            on_disk: seen.on_disk.clone(),
            rollback: None,
        });
    }

    fn expect_rollback(&self, to: Duration, intact: &[&Server]) {
        let Seen { lost_majority: Some(lost), receipts, .. } = &mut *self.seen.borrow_mut() else { return };
        if !lost.has_served && receipts.iter().all(|receipt| receipt.note <= lost.last_note) {
            let kept = intact.iter().map(|server| lost.on_disk[self.machine_of(server)]).min();
            lost.rollback = Some(Rollback { to, kept: kept.unwrap_or(0) });
        }
    }

    fn expect_no_rollback(&self) {
        if let Some(lost) = &mut self.seen.borrow_mut().lost_majority {
            lost.rollback = None;
        }
    }

    fn begin_recovery(&self) {
        let seen = &mut *self.seen.borrow_mut();
        seen.states.fill(None);
        seen.repaired_at = kernel().now;
    }

    fn complaint(&self) -> Option<String> {
        let seen = self.seen.borrow();
        let waiting = (0..self.size).find(|machine| seen.states[*machine].is_none())?;
        Some(format!("{} is {:?}", name(waiting), seen.statuses[waiting]))
    }

    fn check(&self) -> Result<()> {
        let seen = &mut *self.seen.borrow_mut();
        let states: Vec<_> = seen.states.iter().flatten().collect();
        let longest = states.iter().max_by_key(|state| state.notes.len()).context("no machine answered")?;
        ensure!(
            states.iter().all(|state| longest.notes.starts_with(&state.notes)),
            "the replicas have diverged"
        );
        let reports_a_loss = seen.reported_loss.is_some() && longest.reported_loss != seen.reported_loss;
        seen.reported_loss = longest.reported_loss;
        match seen.lost_majority.take() {
            None => ensure!(!reports_a_loss, "a loss was reported, although most disks were intact"),
            Some(lost) if reports_a_loss => {
                seen.receipts.retain(|receipt| receipt.note > lost.last_note);
                seen.on_disk.fill(0);
                seen.losses += 1;
            }
            Some(LostMajority { last_note, rollback: Some(Rollback { to, kept }), .. }) => {
                let is_rolled_back = |receipt: &Receipt| {
                    receipt.given_at > to && receipt.position >= kept && receipt.note <= last_note
                };
                let before = seen.receipts.len();
                seen.receipts.retain(|receipt| longest.honours(receipt) || !is_rolled_back(receipt));
                eprintln!("EXCUSED: {} notes, whose loss old copies hid", before - seen.receipts.len());
                seen.on_disk.fill(0);
                seen.losses += 1;
            }
            Some(_) => {}
        }
        // Every state was read after the repair. Later reads would notice too, but the last round is followed by none.
        let owed: Vec<_> =
            seen.receipts.iter().copied().filter(|it| it.given_at < seen.repaired_at).collect();
        states.iter().try_for_each(|state| state.check(&owed)).context("at the end of a round")
    }
}

fn name(machine: usize) -> String {
    format!("replica-{machine}")
}

fn address(machine: usize) -> String {
    format!("127.0.0.1:{}", FIRST_PORT + machine)
}

fn folder(machine: usize) -> PathBuf {
    format!("/machines/{}", name(machine)).into()
}
