//! TCP proxies on the links between servers, which can cut a node off, or put it far away.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::SocketAddr,
    sync::LazyLock,
    time::Duration,
};

use anyhow::Result;
use tokio::{
    io::{self, AsyncReadExt, AsyncWriteExt},
    net::{
        TcpListener, TcpStream,
        tcp::{OwnedReadHalf, OwnedWriteHalf},
    },
    runtime::{Builder, Runtime},
    sync::{mpsc, watch},
    task::JoinSet,
    time::{Instant, sleep, sleep_until},
};

const BUFFER_BYTES: usize = 32 << 10;
/// How many reads may be on their way over one distant connection, as with TCP's window.
const MAX_IN_FLIGHT: usize = 256;
const THREADS: usize = 4;

/// The most connections that one link holds while it is cut. Later ones are reset.
const MAX_HELD: usize = 256;

/// Links have threads of their own. On the phones' threads, a storm of retries would cut the servers off from
/// each other, and so keep up the outage that caused it.
static NETWORK: LazyLock<Runtime> = LazyLock::new(|| {
    let network =
        Builder::new_multi_thread().worker_threads(THREADS).thread_name("links").enable_all().build();
    network.expect("the system can start threads")
});

/// Every proxied link. Dropping it closes them all.
#[derive(Default)]
pub struct Links {
    isolated: watch::Sender<BTreeSet<String>>,
    delays: watch::Sender<BTreeMap<String, Duration>>,
    proxies: JoinSet<()>,
}

/// Tells whether one link carries anything.
#[derive(Clone)]
struct Gate {
    isolated: watch::Receiver<BTreeSet<String>>,
    delays: watch::Receiver<BTreeMap<String, Duration>>,
    cut_by: Vec<String>,
    /// Each way.
    delay: Duration,
}

impl Links {
    /// Starts a proxy to `target`, which carries nothing while any node in `cut_by` is isolated. Returns the address
    /// to dial in its place.
    pub fn proxy(&mut self, target: String, cut_by: Vec<String>, delay: Duration) -> Result<SocketAddr> {
        let listener = std::net::TcpListener::bind("127.0.0.1:0")?;
        listener.set_nonblocking(true)?;
        let address = listener.local_addr()?;
        let gate =
            Gate { isolated: self.isolated.subscribe(), delays: self.delays.subscribe(), cut_by, delay };
        let _on_the_network = NETWORK.enter();
        self.proxies.spawn(accept(TcpListener::from_std(listener)?, target, gate));
        Ok(address)
    }

    /// Cuts `node` off, or connects it again. As in a real partition nothing is refused: bytes just wait, and arrive
    /// late if their connection outlives the cut.
    pub fn set_isolated(&self, node: &str, isolated: bool) {
        self.isolated
            .send_if_modified(|nodes| if isolated { nodes.insert(node.into()) } else { nodes.remove(node) });
    }

    /// From now on, what is sent to or from `node` takes `delay` longer.
    pub fn set_delay(&self, node: &str, delay: Duration) {
        self.delays.send_modify(|delays| _ = delays.insert(node.into(), delay));
    }
}

impl Gate {
    fn delay_now(&self) -> Duration {
        let delays = self.delays.borrow();
        self.cut_by.iter().filter_map(|node| delays.get(node)).chain([&self.delay]).sum()
    }

    fn is_open(&self) -> bool {
        !self.cut_by.iter().any(|node| self.isolated.borrow().contains(node))
    }

    async fn opened(&mut self) -> io::Result<()> {
        while !self.is_open() {
            self.isolated.changed().await.map_err(io::Error::other)?;
        }
        Ok(())
    }
}

async fn accept(listener: TcpListener, target: String, gate: Gate) {
    let mut connections = JoinSet::new();
    loop {
        let Ok((caller, _)) = listener.accept().await else {
            sleep(Duration::from_millis(20)).await;
            continue;
        };
        while connections.try_join_next().is_some() {}
        if gate.is_open() || connections.len() < MAX_HELD {
            connections.spawn(relay(caller, target.clone(), gate.clone()));
        }
    }
}

async fn relay(caller: TcpStream, target: String, mut gate: Gate) -> io::Result<()> {
    gate.opened().await?;
    if !gate.delay_now().is_zero() {
        // TCP's own handshake.
        sleep(2 * gate.delay_now()).await;
    }
    let callee = TcpStream::connect(target).await?;
    caller.set_nodelay(true)?;
    callee.set_nodelay(true)?;
    let ((from_caller, to_caller), (from_callee, to_callee)) = (caller.into_split(), callee.into_split());
    tokio::try_join!(carry(from_caller, to_callee, gate.clone()), carry(from_callee, to_caller, gate))
        .map(drop)
}

async fn carry(mut from: OwnedReadHalf, mut to: OwnedWriteHalf, mut gate: Gate) -> io::Result<()> {
    let (delay, line) = (gate.delay, gate.clone());
    let (depart, mut in_flight) = mpsc::channel(if delay.is_zero() { 1 } else { MAX_IN_FLIGHT });
    let read = async {
        let mut buffer = vec![0; BUFFER_BYTES];
        loop {
            let read = from.read(&mut buffer).await.map(|count| buffer[..count].to_vec());
            let is_last = !read.as_ref().is_ok_and(|bytes| !bytes.is_empty());
            if depart.send((Instant::now() + line.delay_now(), read)).await.is_err() || is_last {
                return std::future::pending().await;
            }
        }
    };
    let write = async {
        while let Some((arrives, read)) = in_flight.recv().await {
            if arrives > Instant::now() {
                sleep_until(arrives).await;
            }
            // Not even the news that the other end has gone gets through a cut.
            gate.opened().await?;
            match &read?[..] {
                [] => break,
                bytes => to.write_all(bytes).await?,
            }
        }
        Ok(())
    };
    tokio::select! { ended = write => ended, never = read => never }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn bytes_wait_while_a_node_is_isolated() {
        let server = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut links = Links::default();
        let proxy =
            links.proxy(server.local_addr().unwrap().to_string(), vec!["a".into()], Duration::ZERO).unwrap();
        let mut caller = TcpStream::connect(proxy).await.unwrap();
        let (mut callee, _) = server.accept().await.unwrap();

        links.set_isolated("a", true);
        caller.write_u8(7).await.unwrap();
        assert!(tokio::time::timeout(Duration::from_millis(200), callee.read_u8()).await.is_err());
        links.set_isolated("a", false);
        assert_eq!(callee.read_u8().await.unwrap(), 7);
    }
}
