//! Witnesses at a distance: a link that delays, and unmodified `litewitness` processes behind HTTPS.

use std::{
    convert::Infallible,
    fs,
    process::{Command, Stdio},
    sync::{Arc, Mutex},
    time::Duration,
};

use base64::prelude::{BASE64_STANDARD, Engine};
use http_body_util::{BodyExt, Full};
use hyper::{Request, Response, body::Incoming, server::conn::http1, service::service_fn};
use hyper_util::rt::TokioIo;
use protocol::Hash;
use rustls::{ServerConfig, crypto::aws_lc_rs::default_provider, pki_types::PrivateKeyDer};
use tlog::VerifierKey;
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    sync::mpsc,
    time::{Instant, sleep_until},
};
use tokio_rustls::TlsAcceptor;
use transport::{Bytes, Client, StatusCode};
use witness_client::StockWitness;

use crate::{
    outsiders::{Server, run},
    site::{PATIENCE, Site, eventually, repository},
};

pub const ROUND_TRIP: Duration = Duration::from_millis(80);
/// On the site's own loopback address, above all of its nodes' ports.
const WITNESS_PORTS: u16 = 8200;

/// One `litewitness`, [`ROUND_TRIP`] away.
pub struct Litewitness {
    pub stock: StockWitness,
    /// Every request that has reached its HTTPS server.
    pub requests: Arc<Mutex<Vec<Arrival>>>,
    pub process: Option<Server>,
    number: u16,
    fingerprint: String,
    /// It holds the key.
    _agent: Server,
}

#[derive(Clone, Debug)]
pub struct Arrival {
    pub at: Instant,
    pub head: hyper::http::request::Parts,
    pub body: Bytes,
}

impl Litewitness {
    /// Makes its key and its HTTPS server. It does not run yet.
    pub async fn new(site: &Site, number: u16) -> Self {
        run(Command::new(repository("tools/install")).arg("litewitness"));
        let (socket, key) = (site.path(&format!("agent-{number}")), site.path(&format!("key-{number}")));
        let agent = Command::new("ssh-agent").arg("-Da").arg(&socket).stdout(Stdio::null()).spawn();
        let agent = Server(agent.unwrap());
        run(Command::new("ssh-keygen").args(["-q", "-t", "ed25519", "-N", "", "-f"]).arg(&key));
        eventually(|| {
            let added = Command::new("ssh-add").arg(&key).env("SSH_AUTH_SOCK", &socket).output().unwrap();
            added.status.success().then_some(()).ok_or(format!("{added:?}"))
        });
        let second_word = |line: String| line.split(' ').nth(1).unwrap().to_owned();
        let fingerprint = second_word(run(Command::new("ssh-keygen").arg("-lf").arg(&key)));
        let public = second_word(fs::read_to_string(key.with_extension("pub")).unwrap());
        let public =
            [&[4], &BASE64_STANDARD.decode(public).unwrap().last_chunk::<32>().unwrap()[..]].concat();
        let name = format!("witness.example/w{number}");
        let id = Hash::of_parts(&[name.as_bytes(), b"\n", &public]).to_string();
        let key = format!("{name}+{}+{}", &id[..8], BASE64_STANDARD.encode(public));

        let requests = Arc::default();
        let (server, ca) = https_before(listens_at(site, number), Arc::clone(&requests)).await;
        let stock = format!("key = {key:?}\nurl = \"https://{}/witness/\"\nca = {ca:?}", far_from(server));
        Self {
            stock: toml::from_str(&stock).unwrap(),
            requests,
            process: None,
            number,
            fingerprint,
            _agent: agent,
        }
    }

    pub fn admit(&self, site: &Site, log: &VerifierKey) {
        run(self.program(site, "witnessctl", &["add-log"]).args(["-origin", log.name()]));
        run(self.program(site, "witnessctl", &["add-key"]).args([
            "-origin",
            log.name(),
            "-key",
            &log.to_string(),
        ]));
    }

    pub fn start(&mut self, site: &Site) {
        let (mut command, address) = (self.program(site, "litewitness", &[]), listens_at(site, self.number));
        command.args(["-name", self.stock.key.name(), "-key", &self.fingerprint, "-listen", &address]);
        command.args(["-ssh-agent", &format!("agent-{}", self.number)]);
        self.process = Some(Server::start(site, &mut command, &address));
    }

    fn program(&self, site: &Site, name: &str, first: &[&str]) -> Command {
        let mut command = Command::new(repository("target/litewitness/usr/bin").join(name));
        command.args(first).args(["-db", &format!("witness-{}.db", self.number)]).current_dir(&site.folder);
        command
    }
}

fn listens_at(site: &Site, number: u16) -> String {
    format!("{}:{}", site.loopback.address(), WITNESS_PORTS + number)
}

/// Serves `upstream` below `/witness`. Returns its address and its certificate.
async fn https_before(upstream: String, requests: Arc<Mutex<Vec<Arrival>>>) -> (String, String) {
    let certified = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    let key = PrivateKeyDer::Pkcs8(certified.signing_key.serialize_der().into());
    let config = ServerConfig::builder_with_provider(default_provider().into());
    let config = config.with_safe_default_protocol_versions().unwrap().with_no_client_auth();
    let tls = TlsAcceptor::from(Arc::new(
        config.with_single_cert(vec![certified.cert.der().clone()], key).unwrap(),
    ));
    let carry = service_fn(move |request: Request<Incoming>| {
        let (upstream, requests) = (upstream.clone(), requests.clone());
        async move {
            let (at, (head, body)) = (Instant::now(), request.into_parts());
            let body = body.collect().await.map(|body| body.to_bytes()).unwrap_or_default();
            requests.lock().unwrap().push(Arrival { at, head: head.clone(), body: body.clone() });
            let path = head.uri.path().strip_prefix("/witness").unwrap_or("/nothing");
            let answer = Client::plain().call(head.method.clone(), &upstream, path, body, PATIENCE).await;
            let (status, body) =
                answer.map_or((StatusCode::BAD_GATEWAY, Bytes::new()), |it| (it.status, it.body));
            Ok::<_, Infallible>(Response::builder().status(status).body(Full::new(body)).unwrap())
        }
    });
    let address = accept(move |socket| {
        let (tls, carry) = (tls.clone(), carry.clone());
        async move {
            if let Ok(stream) = tls.accept(socket).await {
                _ = http1::Builder::new().serve_connection(TokioIo::new(stream), carry).await;
            }
        }
    });
    (address, certified.cert.pem())
}

/// An address from which `upstream` is [`ROUND_TRIP`] away.
pub fn far_from(upstream: String) -> String {
    accept(move |near| {
        let upstream = upstream.clone();
        async move {
            let Ok(far) = TcpStream::connect(upstream).await else { return };
            far.set_nodelay(true).unwrap();
            let ((from_near, to_near), (from_far, to_far)) = (near.into_split(), far.into_split());
            tokio::join!(delay(from_near, to_far), delay(from_far, to_near));
        }
    })
}

async fn delay(mut from: impl AsyncRead + Unpin, mut to: impl AsyncWrite + Unpin) {
    let (sent, mut in_flight) = mpsc::unbounded_channel();
    let read = async move {
        let mut buffer = vec![0; 1 << 16];
        while let Ok(length @ 1..) = from.read(&mut buffer).await {
            _ = sent.send((Instant::now() + ROUND_TRIP / 2, buffer[..length].to_vec()));
        }
    };
    let write = async move {
        while let Some((due, bytes)) = in_flight.recv().await {
            sleep_until(due).await;
            _ = to.write_all(&bytes).await;
        }
    };
    tokio::join!(read, write);
}

/// Has `serve` take each connection to the address that is returned, until the test ends.
fn accept<F: Future<Output = ()> + Send + 'static>(
    serve: impl Fn(TcpStream) -> F + Send + 'static,
) -> String {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    listener.set_nonblocking(true).unwrap();
    let (address, listener) = (listener.local_addr().unwrap(), TcpListener::from_std(listener).unwrap());
    tokio::spawn(async move {
        while let Ok((socket, _)) = listener.accept().await {
            socket.set_nodelay(true).unwrap();
            tokio::spawn(serve(socket));
        }
    });
    address.to_string()
}
