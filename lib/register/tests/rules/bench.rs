//! Keepers in memory, and a hand that delivers one call at a time.

use std::collections::VecDeque;

use register::{
    Answer, Call, Caller, End, Found, Keeper, Keys, Leader, Machine, Name, Outcome, Owner, ProcessId,
    PublicKey, Request, Seats, Status, Stored,
};
use tlog::Hash;

pub const SEGMENT: Name = Name::Segment { first_slot: 5, id: [7; 16] };
pub const ALL: &[usize] = &[0, 1, 2, 3];
/// More calls than any test's machine needs, so one that has not finished by then never will.
const PATIENCE: usize = 200;

pub struct Bench {
    pub seats: Seats,
    pub keepers: Vec<Driven<Keeper>>,
    disks: Vec<Stored>,
    processes: u64,
}

/// A machine and the calls that it has made.
#[derive(Clone)]
pub struct Driven<M> {
    pub machine: M,
    calls: VecDeque<Call>,
}

pub fn keys(owner: Owner) -> Keys {
    Keys::of_owner(owner, &[owner as u8; 32])
}

pub fn end(length: u64) -> End {
    End { length, hash: Hash::of(&length.to_le_bytes()), slot: 5 }
}

impl<M: Machine> Driven<M> {
    pub fn new(machine: M) -> Self {
        let mut driven = Self { machine, calls: VecDeque::new() };
        driven.poll();
        driven
    }

    pub fn poll(&mut self) {
        self.calls.extend(std::iter::from_fn(|| self.machine.next_call()));
    }

    /// The oldest call to any of `seats`.
    pub fn take(&mut self, seats: &[usize]) -> Option<Call> {
        self.poll();
        self.calls.remove(self.calls.iter().position(|call| seats.contains(&call.seat))?)
    }

    /// Has `answer` stand in for `seats`, until there is nothing more to ask them, or patience runs out.
    pub fn run_with(&mut self, seats: &[usize], mut answer: impl FnMut(&Call) -> Answer) {
        for _ in 0..PATIENCE {
            let Some(call) = self.take(seats) else { return };
            let answer = answer(&call);
            self.machine.on_answer(call, Some(answer));
        }
    }
}

impl Bench {
    /// They all begin empty, and catch up from each other.
    pub fn new(seats: Seats) -> Self {
        let mut bench =
            Self { seats, keepers: Vec::new(), disks: vec![Stored::default(); seats.count()], processes: 0 };
        bench.keepers = (0..seats.count()).map(|seat| bench.start(seat)).collect();
        let all = Vec::from_iter(0..seats.count());
        all.iter().for_each(|seat| assert!(bench.join(*seat, &all)));
        bench
    }

    pub fn process(&mut self) -> ProcessId {
        self.processes += 1;
        ProcessId(self.processes)
    }

    pub fn ask(&mut self, seat: usize, request: Request) -> Answer {
        let answer = self.keepers[seat].machine.handle(request);
        self.sync(seat);
        answer
    }

    pub fn disk(&self, seat: usize) -> Stored {
        self.disks[seat].clone()
    }

    pub fn restart_on(&mut self, seat: usize, disk: Stored) {
        self.disks[seat] = disk;
        self.keepers[seat] = self.start(seat);
    }

    pub fn restart(&mut self, seat: usize) {
        self.restart_on(seat, self.disk(seat));
    }

    pub fn wipe(&mut self, seat: usize) {
        self.restart_on(seat, Stored::default());
    }

    /// Lets a keeper reach only `peers`, and says whether it has caught up.
    pub fn join(&mut self, seat: usize, peers: &[usize]) -> bool {
        self.join_with(seat, peers, |_, answer| answer)
    }

    pub fn join_with(
        &mut self,
        seat: usize,
        peers: &[usize],
        mut lie: impl FnMut(&Call, Answer) -> Answer,
    ) -> bool {
        let mut joiner = self.keepers[seat].clone();
        joiner.run_with(peers, |call| lie(call, self.ask(call.seat, call.request.clone())));
        self.keepers[seat] = joiner;
        self.sync(seat);
        self.keepers[seat].machine.status() == Status::Ready
    }

    /// Delivers one call to each of `seats`, and brings its answer back.
    pub fn step(&mut self, driven: &mut Driven<impl Machine>, seats: &[usize]) {
        for &seat in seats {
            let call = driven.take(&[seat]).expect("there is a call for that seat");
            let answer = self.ask(seat, call.request.clone());
            driven.machine.on_answer(call, Some(answer));
        }
    }

    /// Lets a machine reach only `seats`.
    pub fn run(&mut self, driven: &mut Driven<impl Machine>, seats: &[usize]) {
        driven.run_with(seats, |call| self.ask(call.seat, call.request.clone()));
    }

    /// One that knows every keeper's present stamp.
    pub fn caller(&mut self, name: Name) -> Caller {
        let stamps =
            Vec::from_iter((0..self.seats.count()).map(|seat| Some(self.ask(seat, Request::Hello).stamp)));
        Caller::new(self.seats, keys(name.owner()), name).knowing(&stamps)
    }

    /// A segment's first writer, which has proposed one batch.
    pub fn writer(&mut self) -> Driven<Leader> {
        let mut writer = self.caller(SEGMENT).first_writer(self.process());
        writer.propose(end(1));
        Driven::new(writer)
    }

    pub fn lead(&mut self, name: Name, seats: &[usize]) -> Driven<Leader> {
        let mut taking = Driven::new(self.caller(name).take_over(self.process()));
        self.run(&mut taking, seats);
        Driven::new(taking.machine.into_leader())
    }

    pub fn fence(&mut self, seats: &[usize]) -> Option<Found> {
        let mut fence = Driven::new(self.caller(SEGMENT).fence());
        self.run(&mut fence, seats);
        fence.machine.won().cloned()
    }

    pub fn serves(&mut self, seat: usize, name: Name) -> bool {
        self.ask(seat, Request::Read(name)).outcome != Outcome::Starting
    }

    fn start(&mut self, seat: usize) -> Driven<Keeper> {
        let owners = [Owner::Ledger, Owner::Aggregator, Owner::Issuer];
        let keys = Keys::public(owners.map(|owner| (owner, PublicKey::of(&[owner as u8; 32]))).into());
        Driven::new(Keeper::start(self.seats, seat, keys, self.process(), self.disk(seat)))
    }

    fn sync(&mut self, seat: usize) {
        for change in self.keepers[seat].machine.take_changes() {
            assert!(self.disks[seat].apply(change));
        }
    }
}
