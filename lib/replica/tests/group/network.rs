//! A proxy for every pair of machines. A cut holds bytes back, as a real one does, rather than hang up.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

#[derive(Default)]
struct Conditions {
    listening: BTreeMap<usize, SocketAddr>,
    /// No bytes pass from the first machine to the second.
    mute: BTreeSet<(usize, usize)>,
    /// Nothing passes on connections that the first machine made to the second.
    walled: BTreeSet<(usize, usize)>,
    /// New connections to these machines are closed at once.
    refusing: BTreeSet<usize>,
}

#[derive(Clone)]
pub struct Network {
    size: usize,
    conditions: watch::Sender<Conditions>,
    proxies: BTreeMap<(usize, usize), SocketAddr>,
    received: Arc<[AtomicU64]>,
}

impl Network {
    pub async fn new(size: usize) -> Self {
        let received = (0..size).map(|_| AtomicU64::new(0)).collect();
        let mut network = Self { size, conditions: Default::default(), proxies: BTreeMap::new(), received };
        for pair in (0..size).flat_map(|from| (0..size).map(move |to| (from, to))) {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            network.proxies.insert(pair, listener.local_addr().unwrap());
            let network = network.clone();
            tokio::spawn(async move {
                while let Ok((socket, _)) = listener.accept().await {
                    tokio::spawn(network.clone().relay(socket, pair));
                }
            });
        }
        network
    }

    /// Where `from` dials `to`.
    pub fn address(&self, from: usize, to: usize) -> String {
        self.proxies[&(from, to)].to_string()
    }

    pub fn set_listening(&self, machine: usize, address: Option<SocketAddr>) {
        self.conditions.send_modify(|now| match address {
            Some(address) => _ = now.listening.insert(machine, address),
            None => _ = now.listening.remove(&machine),
        });
    }

    pub fn mute(&self, from: usize, to: usize) {
        self.conditions.send_modify(|now| _ = now.mute.insert((from, to)));
    }

    pub fn wall(&self, from: usize, to: usize) {
        self.conditions.send_modify(|now| _ = now.walled.insert((from, to)));
    }

    pub fn isolate(&self, machine: usize) {
        for other in 0..self.size {
            self.mute(machine, other);
            self.mute(other, machine);
        }
    }

    /// Cuts it off, as a firewall does that rejects calls. Its peers then take its process for ended, and soon remove it.
    pub fn reject(&self, machine: usize) {
        self.isolate(machine);
        self.conditions.send_modify(|now| _ = now.refusing.insert(machine));
    }

    pub fn heal(&self) {
        self.conditions.send_modify(|now| (now.mute, now.walled, now.refusing) = Default::default());
    }

    /// Moves every cut to `machine`, in one step.
    pub fn heal_all_but(&self, machine: usize) {
        let mute = (0..self.size).flat_map(|other| [(machine, other), (other, machine)]).collect();
        self.conditions.send_modify(|now| {
            *now = Conditions { listening: std::mem::take(&mut now.listening), mute, ..Conditions::default() }
        });
    }

    pub fn bytes_received(&self, machine: usize) -> u64 {
        self.received[machine].load(Ordering::Relaxed)
    }

    async fn relay(self, near: TcpStream, (from, to): (usize, usize)) -> Option<()> {
        if self.conditions.borrow().refusing.contains(&to) {
            return None;
        }
        let address = *self.conditions.borrow().listening.get(&to)?;
        let far = TcpStream::connect(address).await.ok()?;
        near.set_nodelay(true).and(far.set_nodelay(true)).ok()?;
        let ((near_in, near_out), (far_in, far_out)) = (near.into_split(), far.into_split());
        tokio::select! {
            ended = self.pump(near_in, far_out, (from, to), (from, to)) => ended,
            ended = self.pump(far_in, near_out, (from, to), (to, from)) => ended,
        }
    }

    async fn pump(
        &self,
        mut source: OwnedReadHalf,
        mut sink: OwnedWriteHalf,
        dialled: (usize, usize),
        way: (usize, usize),
    ) -> Option<()> {
        let (mut conditions, mut buffer) = (self.conditions.subscribe(), vec![0; 64 << 10]);
        loop {
            let count = source.read(&mut buffer).await.unwrap_or(0);
            conditions
                .wait_for(|now| !now.mute.contains(&way) && !now.walled.contains(&dialled))
                .await
                .ok()?;
            sink.write_all(&buffer[..count]).await.ok().filter(|()| count > 0)?;
            self.received[way.1].fetch_add(count as u64, Ordering::Relaxed);
        }
    }
}
