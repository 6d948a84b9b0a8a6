//! Listening in on links, and answering in another's place.

use std::sync::{Arc, Mutex};

use axum::{Router, body::Body, http::Uri};
use deployment::{Link, Role, Service};
use tokio::{
    io::{self, AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    task::JoinSet,
};
use transport::{Bytes, Identity, Method, StatusCode, Stream};

use super::{RUNTIME, TIMEOUT, wait};

/// An HTTP server, which stops when this is dropped.
pub struct Impostor {
    pub address: String,
    _task: JoinSet<std::convert::Infallible>,
}

/// Records every byte on the links that go through it. It has the hosts' keys, so it sees inside their TLS.
#[derive(Default)]
pub struct Wiretap {
    connections: Arc<Mutex<Vec<Vec<Turn>>>>,
    proxies: JoinSet<()>,
}

/// What one end of a connection sent before the other spoke.
#[derive(Clone)]
pub struct Turn {
    pub to: (Role, Service),
    pub is_answer: bool,
    pub bytes: Vec<u8>,
}

/// Serves every request with `answer`, and with the keys of one of the deployment's servers.
pub fn impostor_as<F>(
    identity: impl Into<Option<Identity>>,
    answer: impl Fn(Method, String, Bytes) -> F + Clone + Send + Sync + 'static,
) -> Impostor
where
    F: Future<Output = (StatusCode, Bytes)> + Send,
{
    let handler = move |method: Method, uri: Uri, body: Body| async move {
        let body = transport::read_body(body, usize::MAX, TIMEOUT).await.unwrap_or_default();
        answer(method, uri.path().to_owned(), body).await
    };
    let ((listener, address), mut task) = (listen(), JoinSet::new());
    let router = Router::new().fallback(handler);
    match identity.into() {
        Some(identity) => task.spawn_on(transport::serve_as(listener, identity, router), RUNTIME.handle()),
        None => task.spawn_on(transport::serve(listener, router), RUNTIME.handle()),
    };
    Impostor { address, _task: task }
}

impl Wiretap {
    /// The address to dial for `link`.
    pub fn tap(&mut self, link: Link<'_>) -> String {
        let (to, target) = ((link.to.role, link.service), link.to.address(link.service));
        let ((listener, address), connections) = (listen(), self.connections.clone());
        let is_public = link.to.role.services().contains(&Service::Status);
        let identity = (!is_public && link.service != Service::Peers).then(|| link.identity.clone());
        let accept = async move {
            let mut relays = JoinSet::new();
            while let Ok((caller, _)) = listener.accept().await {
                relays.spawn(relay(caller, target.clone(), identity.clone(), to, connections.clone()));
            }
        };
        self.proxies.spawn_on(accept, RUNTIME.handle());
        address
    }

    pub fn turns(&self) -> Vec<Turn> {
        self.connections.lock().unwrap().concat()
    }
}

async fn relay(
    caller: TcpStream,
    target: String,
    identity: Option<Identity>,
    to: (Role, Service),
    connections: Arc<Mutex<Vec<Vec<Turn>>>>,
) -> io::Result<()> {
    caller.set_nodelay(true)?;
    let mut ends: [Stream; 2] = match identity {
        Some(identity) => [identity.accept(caller).await?, identity.dialer().dial(&target).await?],
        None => {
            let callee = TcpStream::connect(target).await?;
            callee.set_nodelay(true)?;
            [Box::new(caller), Box::new(callee)]
        }
    };
    let number = {
        let mut connections = connections.lock().unwrap();
        connections.push(Vec::new());
        connections.len() - 1
    };
    loop {
        let ([caller, callee], mut asked, mut answered) = (&mut ends, [0; 4096], [0; 4096]);
        let (is_answer, bytes) = tokio::select! {
            count = caller.read(&mut asked) => (false, &asked[..count?]),
            count = callee.read(&mut answered) => (true, &answered[..count?]),
        };
        if bytes.is_empty() {
            return Ok(());
        }
        match &mut connections.lock().unwrap()[number] {
            turns if turns.last().is_some_and(|turn| turn.is_answer == is_answer) => {
                turns.last_mut().unwrap().bytes.extend(bytes);
            }
            turns => turns.push(Turn { to, is_answer, bytes: bytes.to_vec() }),
        }
        let end = if is_answer { caller } else { callee };
        end.write_all(bytes).await?;
        end.flush().await?;
    }
}

fn listen() -> (TcpListener, String) {
    let listener = wait(TcpListener::bind("127.0.0.1:0")).unwrap();
    let address = listener.local_addr().unwrap().to_string();
    (listener, address)
}
