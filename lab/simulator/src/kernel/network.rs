//! TCP between machines, and pairs of local sockets.
//!
//! Bytes arrive in order, after a random delay. Over a link that is cut nothing is refused: the sender retransmits, and
//! waits twice as long each time, as Linux does. So an old connection can stay silent for seconds after a cut has healed.
//! Addresses are ports alone, and a port belongs to the machine that last listened on it. A *copy* of a machine listens on
//! the same ports, and is reached only by those that are sent to copies.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    io::Read,
    mem,
    time::Duration,
};

use super::{
    Kernel, MachineId, Outcome, Stop, Timer,
    descriptors::{DescriptionId, Object},
};

/// How many bytes may be on their way, or unread, before the sender has to wait.
const WINDOW_BYTES: usize = 512 << 10;

const FASTEST_PACKET: Duration = Duration::from_micros(50);
const FIRST_RETRANSMISSION: Duration = Duration::from_millis(200);
const FIRST_RETRANSMISSION_OF_A_SYN: Duration = Duration::from_secs(1);
const LONGEST_RETRANSMISSION: Duration = Duration::from_secs(120);
const EPHEMERAL_PORTS: std::ops::Range<usize> = 32_768..61_000;

pub(super) type SocketId = usize;

#[derive(Default)]
pub(super) struct Network {
    sockets: Vec<Socket>,
    /// The socket that last listened on each port, by whether it is a copy's.
    listeners: BTreeMap<(bool, u16), SocketId>,
    copies: BTreeSet<MachineId>,
    sent_to_copies: BTreeSet<MachineId>,
}

#[derive(Default)]
struct Socket {
    machine: MachineId,
    /// `None` before it is accepted, and after it is closed.
    description: Option<DescriptionId>,
    state: State,
    is_local_pair: bool,
    has_dialled: bool,
    port: u16,
    remote_port: u16,
    peer: Option<SocketId>,
    received: VecDeque<u8>,
    /// What it has sent that has not arrived, with the time at which each is due.
    in_flight: VecDeque<(Duration, Segment)>,
    bytes_in_flight: usize,
    retransmissions: u32,
    waits_for_room: bool,
    sent_fin: bool,
    received_fin: bool,
    error: Option<i32>,
}

#[derive(Default, PartialEq)]
enum State {
    #[default]
    New,
    /// With the connections that wait to be accepted.
    Listening(VecDeque<SocketId>),
    Connecting,
    Connected,
    /// Refused, or reset by the peer.
    Broken,
    /// Whatever arrives for it is answered with a reset.
    Closed,
}

enum Segment {
    Syn,
    Data(Vec<u8>),
    Fin,
    SynAck,
    Reset,
}

impl Kernel {
    /// Makes a machine that has not started yet a copy. Copies reach each other.
    pub fn make_a_copy(&mut self, machine: MachineId) {
        self.network.copies.insert(machine);
        self.network.sent_to_copies.insert(machine);
    }

    /// Resets the connections that the machine has dialled. Its next ones go to a copy, where one listens on that port.
    pub fn send_to_copies(&mut self, machine: MachineId) {
        self.network.sent_to_copies.insert(machine);
        for id in 0..self.network.sockets.len() {
            let socket = &self.network.sockets[id];
            let is_its = socket.machine == machine && socket.has_dialled && socket.state == State::Connected;
            if let Some(peer) = socket.peer.filter(|_| is_its) {
                self.transmit(peer, Segment::Reset);
            }
        }
    }

    /// Kills every copy. All reach the originals again.
    pub fn remove_copies(&mut self) {
        mem::take(&mut self.network.copies).into_iter().for_each(|copy| self.stop(copy, Stop::Kill));
        self.network.sent_to_copies.clear();
        self.network.listeners.retain(|(is_a_copys, _), _| !is_a_copys);
    }

    pub(super) fn socket_of(&self, descriptor: i32) -> Result<SocketId, i32> {
        match self.descriptions[self.description_of(descriptor)?].object {
            Object::Socket(socket) => Ok(socket),
            _ => Err(libc::ENOTSOCK),
        }
    }

    pub(super) fn open_socket(&mut self, is_nonblocking: bool) -> usize {
        let socket = self.add_socket(Socket { machine: self.current_machine(), ..Socket::default() });
        self.give_socket(socket, is_nonblocking)
    }

    pub(super) fn open_socket_pair(&mut self, is_nonblocking: bool) -> [i32; 2] {
        let (machine, first) = (self.current_machine(), self.network.sockets.len());
        [first + 1, first].map(|peer| {
            let (state, peer) = (State::Connected, Some(peer));
            let socket =
                self.add_socket(Socket { machine, state, peer, is_local_pair: true, ..Socket::default() });
            self.give_socket(socket, is_nonblocking) as i32
        })
    }

    /// Its own port, and its peer's.
    pub(super) fn ports(&self, id: SocketId) -> (u16, Result<u16, i32>) {
        let socket = &self.network.sockets[id];
        (socket.port, (socket.state == State::Connected).then_some(socket.remote_port).ok_or(libc::ENOTCONN))
    }

    pub(super) fn bind(&mut self, id: SocketId, port: u16) -> Outcome {
        let is_a_copy = self.network.copies.contains(&self.network.sockets[id].machine);
        if self.network.listeners.get(&(is_a_copy, port)).is_some_and(|other| self.is_listening(*other)) {
            return Err(libc::EADDRINUSE);
        }
        if port != 0 {
            self.network.sockets[id].port = port;
        }
        Ok(0)
    }

    pub(super) fn listen(&mut self, id: SocketId) -> Outcome {
        let socket = &mut self.network.sockets[id];
        if socket.state == State::New {
            socket.state = State::Listening(VecDeque::new());
            self.network.listeners.insert((self.network.copies.contains(&socket.machine), socket.port), id);
        }
        Ok(0)
    }

    pub(super) fn accept(&mut self, id: SocketId, is_nonblocking: bool) -> Outcome {
        let State::Listening(queue) = &mut self.network.sockets[id].state else { return Err(libc::EINVAL) };
        let accepted = queue.pop_front().ok_or(libc::EAGAIN)?;
        Ok(self.give_socket(accepted, is_nonblocking))
    }

    /// Begins to connect. It fails with `EAGAIN` until that has ended.
    pub(super) fn connect(&mut self, id: SocketId, port: u16) -> Outcome {
        let callee = self.listener_for(id, port).map(|it| self.network.sockets[it].machine);
        let socket = &mut self.network.sockets[id];
        let rejects = |to| self.rejecting.contains(&to) && self.cuts.contains(&(socket.machine, to));
        let is_rejected = callee.is_some_and(rejects);
        match socket.state {
            State::New if is_rejected => Err(libc::ECONNREFUSED),
            State::New => {
                (socket.state, socket.remote_port, socket.has_dialled) = (State::Connecting, port, true);
                self.transmit(id, Segment::Syn);
                Err(libc::EAGAIN)
            }
            State::Connecting => Err(libc::EAGAIN),
            _ => socket.error.take().map_or(Ok(0), Err),
        }
    }

    pub(super) fn take_error(&mut self, id: SocketId) -> i32 {
        self.network.sockets[id].error.take().unwrap_or(0)
    }

    pub(super) fn send(&mut self, id: SocketId, bytes: &[u8]) -> Outcome {
        let room = self.room(id);
        let socket = &mut self.network.sockets[id];
        if socket.state != State::Connected || socket.sent_fin {
            return Err(socket.error.take().unwrap_or(libc::EPIPE));
        }
        socket.waits_for_room = room < bytes.len();
        let bytes = &bytes[..room.min(bytes.len())];
        if bytes.is_empty() {
            return if socket.waits_for_room { Err(libc::EAGAIN) } else { Ok(0) };
        }
        socket.bytes_in_flight += bytes.len();
        // Where a message is encrypted, its last bytes depend on all the others.
        self.add_to_fingerprint(bytes.last_chunk().copied().map_or(0, u64::from_le_bytes));
        self.transmit(id, Segment::Data(bytes.to_vec()));
        Ok(bytes.len())
    }

    pub(super) fn receive(&mut self, id: SocketId, buffer: &mut [u8], peeks: bool) -> Outcome {
        let socket = &mut self.network.sockets[id];
        if socket.received.is_empty() {
            return match socket.state {
                _ if socket.received_fin => Ok(0),
                State::Broken => socket.error.take().map_or(Ok(0), Err),
                _ => Err(libc::EAGAIN),
            };
        }
        let count = buffer.len().min(socket.received.len());
        let (front, back) = socket.received.as_slices();
        front.chain(back).read_exact(&mut buffer[..count]).expect("that many were received");
        if !peeks {
            socket.received.drain(..count);
            let peer = socket.peer.expect("the bytes came from a peer");
            if mem::take(&mut self.network.sockets[peer].waits_for_room) {
                self.announce_socket(peer);
            }
        }
        Ok(count)
    }

    pub(super) fn shut_down(&mut self, id: SocketId) -> Outcome {
        let socket = &mut self.network.sockets[id];
        if socket.state != State::Connected {
            return Err(libc::ENOTCONN);
        }
        if !mem::replace(&mut socket.sent_fin, true) {
            self.transmit(id, Segment::Fin);
        }
        Ok(0)
    }

    pub(super) fn close_socket(&mut self, id: SocketId) {
        let socket = &mut self.network.sockets[id];
        socket.description = None;
        let has_unread_bytes = !mem::take(&mut socket.received).is_empty();
        match mem::replace(&mut socket.state, State::Closed) {
            State::Listening(queue) => queue.into_iter().for_each(|waiting| self.close_socket(waiting)),
            State::Connected if has_unread_bytes => self.transmit(id, Segment::Reset),
            State::Connected if !socket.sent_fin => self.transmit(id, Segment::Fin),
            State::Connecting => socket.in_flight.clear(),
            _ => {}
        }
    }

    /// Closes every socket of a machine without telling its peers.
    pub(super) fn forget_connections(&mut self, machine: MachineId) {
        for socket in self.network.sockets.iter_mut().filter(|socket| socket.machine == machine) {
            (socket.state, socket.in_flight, socket.received) =
                (State::Closed, VecDeque::new(), VecDeque::new());
        }
    }

    /// The socket's state, as epoll's flags.
    pub(super) fn readiness(&self, id: SocketId) -> i32 {
        use libc::{EPOLLERR, EPOLLHUP, EPOLLIN, EPOLLOUT, EPOLLRDHUP};
        let socket = &self.network.sockets[id];
        let only_if = |holds: bool, flags: i32| if holds { flags } else { 0 };
        match &socket.state {
            State::Listening(queue) => only_if(!queue.is_empty(), EPOLLIN),
            State::Connected => {
                only_if(!socket.received.is_empty(), EPOLLIN)
                    | only_if(socket.received_fin, EPOLLIN | EPOLLRDHUP)
                    | only_if(self.room(id) > 0, EPOLLOUT)
            }
            State::Broken => {
                EPOLLIN | EPOLLOUT | EPOLLRDHUP | EPOLLHUP | only_if(socket.error.is_some(), EPOLLERR)
            }
            State::New | State::Connecting | State::Closed => 0,
        }
    }

    /// Hands over what a socket has sent that is due by now, and sets a timer for the rest.
    pub(super) fn deliver(&mut self, id: SocketId) {
        while let Some((due, segment)) = self.network.sockets[id].in_flight.front() {
            let (due, is_syn) = (*due, matches!(segment, Segment::Syn));
            if due > self.now {
                self.set_timer(due, Timer::Deliver(id));
                return;
            }
            let gets_through = self.gets_through(id, is_syn);
            let socket = &mut self.network.sockets[id];
            if !gets_through {
                let first = if is_syn { FIRST_RETRANSMISSION_OF_A_SYN } else { FIRST_RETRANSMISSION };
                let wait = (first * (1 << socket.retransmissions.min(10))).min(LONGEST_RETRANSMISSION);
                socket.retransmissions += 1;
                socket.in_flight[0].0 = self.now + wait;
                continue;
            }
            socket.retransmissions = 0;
            let (_, segment) = socket.in_flight.pop_front().expect("it was just seen");
            self.arrive(id, segment);
        }
    }

    fn gets_through(&self, id: SocketId, is_syn: bool) -> bool {
        let socket = &self.network.sockets[id];
        let target = socket.peer.or_else(|| self.listener_for(id, socket.remote_port));
        let (from, to) =
            (socket.machine, target.map_or(socket.machine, |it| self.network.sockets[it].machine));
        let is_cut = self.cuts.contains(&(from, to)) || (is_syn && self.cuts.contains(&(to, from)));
        let is_blocked =
            self.blocked_dials.contains(&if socket.has_dialled { (from, to) } else { (to, from) });
        !is_cut && !is_blocked && !self.machines[to].is_off
    }

    fn arrive(&mut self, from: SocketId, segment: Segment) {
        let Some(to) = self.network.sockets[from].peer else { return self.answer_syn(from) };
        if let Segment::Data(bytes) = &segment {
            self.network.sockets[from].bytes_in_flight -= bytes.len();
        }
        let socket = &mut self.network.sockets[to];
        match (&socket.state, segment) {
            (State::Closed, Segment::Data(_) | Segment::SynAck) => self.transmit(to, Segment::Reset),
            (State::Closed | State::Broken, _) | (_, Segment::Syn) => {}
            (_, Segment::SynAck) => socket.state = State::Connected,
            (_, Segment::Data(bytes)) => socket.received.extend(&bytes),
            (_, Segment::Fin) => socket.received_fin = true,
            (state, Segment::Reset) => {
                socket.error =
                    Some(if *state == State::Connecting { libc::ECONNREFUSED } else { libc::ECONNRESET });
                socket.state = State::Broken;
                socket.in_flight.clear();
            }
        }
        self.announce_socket(to);
    }

    fn answer_syn(&mut self, caller: SocketId) {
        let Socket { machine, port: remote_port, remote_port: port, .. } = self.network.sockets[caller];
        let listener = self.listener_for(caller, port);
        let machine = listener.map_or(machine, |it| self.network.sockets[it].machine);
        let listener = listener.filter(|it| self.is_listening(*it));
        let state = if listener.is_some() { State::Connected } else { State::Closed };
        let callee =
            self.add_socket(Socket { machine, state, remote_port, peer: Some(caller), ..Socket::default() });
        (self.network.sockets[callee].port, self.network.sockets[caller].peer) = (port, Some(callee));
        let Some(listener) = listener else { return self.transmit(callee, Segment::Reset) };
        self.transmit(callee, Segment::SynAck);
        if let State::Listening(queue) = &mut self.network.sockets[listener].state {
            queue.push_back(callee);
        }
        self.announce_socket(listener);
    }

    fn transmit(&mut self, id: SocketId, segment: Segment) {
        if self.network.sockets[id].is_local_pair {
            return self.arrive(id, segment);
        }
        let due = self.now + FASTEST_PACKET + self.delay(self.slowest_packet);
        let in_flight = &mut self.network.sockets[id].in_flight;
        in_flight.push_back((due, segment));
        if in_flight.len() == 1 {
            self.set_timer(due, Timer::Deliver(id));
        }
    }

    fn room(&self, id: SocketId) -> usize {
        let socket = &self.network.sockets[id];
        let unread = socket.peer.map_or(0, |peer| self.network.sockets[peer].received.len());
        WINDOW_BYTES.saturating_sub(socket.bytes_in_flight + unread)
    }

    /// The socket that `caller` would reach at `port`. It may have been closed.
    fn listener_for(&self, caller: SocketId, port: u16) -> Option<SocketId> {
        let Network { sockets, listeners, sent_to_copies, .. } = &self.network;
        let is_sent = sent_to_copies.contains(&sockets[caller].machine);
        listeners.get(&(is_sent, port)).or(listeners.get(&(false, port))).copied()
    }

    fn is_listening(&self, id: SocketId) -> bool {
        matches!(self.network.sockets[id].state, State::Listening(_))
    }

    fn add_socket(&mut self, socket: Socket) -> SocketId {
        let id = self.network.sockets.len();
        let port = (EPHEMERAL_PORTS.start + id % EPHEMERAL_PORTS.len()) as u16;
        self.network.sockets.push(Socket { port, ..socket });
        id
    }

    fn give_socket(&mut self, id: SocketId, is_nonblocking: bool) -> usize {
        let description = self.describe(Object::Socket(id), is_nonblocking);
        self.network.sockets[id].description = Some(description);
        self.give_descriptor(self.current_process(), description, 0)
    }

    fn announce_socket(&mut self, id: SocketId) {
        if let Some(description) = self.network.sockets[id].description {
            self.announce_change(description);
        }
    }
}
