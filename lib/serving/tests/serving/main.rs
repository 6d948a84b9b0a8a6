//! A server on real sockets, against rustls's and hyper's own clients.

mod http1;
mod http2_frames;

use std::{
    cell::Cell,
    collections::BTreeSet,
    future::pending,
    io::{self, ErrorKind},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use futures_util::future::join_all;
use h2::{
    Reason, SendStream,
    client::{ResponseFuture, SendRequest},
};
use http::{
    Request, Response,
    header::{CACHE_CONTROL, CONNECTION, CONTENT_LENGTH, DATE},
};
use http_body_util::{BodyExt, Full};
use hyper::client::conn::http2;
use hyper_util::rt::{TokioExecutor, TokioIo};
use rustix::time::{ClockId, clock_gettime};
use rustls::{
    ClientConfig, ClientConnection, HandshakeKind, RootCertStore,
    crypto::{
        CryptoProvider, SupportedKxGroup,
        aws_lc_rs::{default_provider, kx_group::*},
    },
};
use serving::{Callers, Certificate, Certificates, Kept, RequestBody, Site, Threads, Tls};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    task::JoinHandle,
    time::{sleep, timeout},
};
use tokio_rustls::{TlsConnector, client::TlsStream};
use transport::{Limits, listen, read_body};

const PATIENCE: Duration = Duration::from_secs(60);

const IMPATIENT: Limits = Limits {
    connections: 100,
    memory: 256 << 20,
    request_timeout: Duration::from_secs(2),
    idle_timeout: Duration::from_secs(2),
};

/// Only the bound on memory ends a connection.
const CRAMPED: Limits = Limits {
    connections: 1000,
    memory: 16 << 20,
    request_timeout: Duration::from_secs(3600),
    idle_timeout: Duration::from_secs(3600),
};

type Sender = http2::SendRequest<Full<Bytes>>;

/// Echoes each body. `/close` asks for the connection to end, `/work` keeps the thread busy unless it is behind,
/// `/wait` takes a while, `/hang` takes for ever, and `/cached` may be kept. `/made` is a long answer made afresh, and
/// `/kept` one that all share. `/short` is a short one. `/thread` names the thread that answers.
struct Echo;

struct Server {
    address: String,
    roots: RootCertStore,
    threads: Arc<Threads>,
}

impl Server {
    async fn start() -> Self {
        Self::within(Limits::default()).await
    }

    async fn within(limits: Limits) -> Self {
        let made = rcgen::generate_simple_self_signed(["localhost".to_owned()]).unwrap();
        let folder = tempfile::tempdir().unwrap();
        let files = Certificate { chain: "chain.pem".into(), key: "key.pem".into(), for_addresses: false }
            .within(folder.path());
        std::fs::write(&files.chain, made.cert.pem()).unwrap();
        std::fs::write(&files.key, made.signing_key.serialize_pem()).unwrap();
        let certificates = Certificates::watch(&[files]).unwrap();
        let (tls, threads) =
            (Tls::new(&certificates, Callers::Phones).unwrap(), Arc::new(Threads::start().unwrap()));
        let listener = threads.first().spawn(listen("127.0.0.1:0")).await.unwrap().unwrap();
        let (address, mut roots) = (listener.local_addr().unwrap().to_string(), RootCertStore::empty());
        roots.add(made.cert.der().clone()).unwrap();
        threads.first().spawn(serving::serve(listener, tls, Arc::new(Echo), limits, threads.clone()));
        Self { address, roots, threads }
    }

    fn client(&self, groups: &[&'static dyn SupportedKxGroup]) -> Arc<ClientConfig> {
        let provider = CryptoProvider { kx_groups: groups.to_vec(), ..default_provider() };
        let builder =
            ClientConfig::builder_with_provider(provider.into()).with_safe_default_protocol_versions();
        let mut config = builder.unwrap().with_root_certificates(self.roots.clone()).with_no_client_auth();
        config.alpn_protocols = vec![b"h2".to_vec()];
        Arc::new(config)
    }

    async fn connect(&self, groups: &[&'static dyn SupportedKxGroup]) -> TlsStream<TcpStream> {
        self.try_connect(groups).await.unwrap()
    }

    async fn try_connect(
        &self,
        groups: &[&'static dyn SupportedKxGroup],
    ) -> io::Result<TlsStream<TcpStream>> {
        self.connect_with(ClientConfig::clone(&self.client(groups))).await
    }

    async fn connect_by_http1(&self) -> TlsStream<TcpStream> {
        let mut config = ClientConfig::clone(&self.client(&[X25519]));
        config.alpn_protocols.clear();
        self.connect_with(config).await.unwrap()
    }

    async fn connect_with(&self, config: ClientConfig) -> io::Result<TlsStream<TcpStream>> {
        let socket = TcpStream::connect(&self.address).await.unwrap();
        TlsConnector::from(Arc::new(config)).connect("localhost".try_into().unwrap(), socket).await
    }

    /// A client that does only as it is told, and lets `window` bytes of each answer through.
    async fn by_hand(&self, window: u32) -> (SendRequest<Bytes>, JoinHandle<()>) {
        let mut builder = h2::client::Builder::new();
        let handshake = builder.initial_window_size(window).handshake(self.connect(&[X25519]).await);
        let (sender, connection) = handshake.await.unwrap();
        (sender, tokio::spawn(async { drop(connection.await) }))
    }

    async fn multiplexed(&self) -> (Sender, JoinHandle<hyper::Result<()>>) {
        multiplex(self.connect(&[X25519]).await).await
    }
}

async fn multiplex(stream: TlsStream<TcpStream>) -> (Sender, JoinHandle<hyper::Result<()>>) {
    let (sender, connection) = http2::handshake(TokioExecutor::new(), TokioIo::new(stream)).await.unwrap();
    (sender, tokio::spawn(connection))
}

/// Uses that much of a core, however busy the machine.
fn work(amount: Duration) {
    let worked = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
    let enough = worked() + amount;
    while worked() < enough {}
}

impl Site for Echo {
    async fn answer(&self, request: Request<RequestBody>) -> Response<Bytes> {
        let mut response = Response::builder();
        match request.uri().path() {
            "/close" => response = response.header(CONNECTION, "close"),
            "/work" if request.body().is_unwelcome() => return Response::new("behind".into()),
            "/work" => work(Duration::from_millis(5)),
            "/wait" => sleep(2 * IMPATIENT.idle_timeout).await,
            "/made" => return Response::new(vec![0; 4 << 20].into()),
            "/kept" => return response.extension(Kept).body(Bytes::from_static(&[0; 1 << 20])).unwrap(),
            "/short" => return Response::new(vec![0; 8 << 10].into()),
            "/thread" => return Response::new(format!("{:?}", std::thread::current().id()).into()),
            "/hang" => pending().await,
            "/cached" => response = response.header(CACHE_CONTROL, "max-age=1"),
            _ => {}
        }
        response.body(read_body(request.into_body(), usize::MAX, PATIENCE).await.unwrap_or_default()).unwrap()
    }
}

async fn post(mut sender: Sender, path: &str, body: impl Into<Bytes>) -> Bytes {
    let request = Request::post(format!("https://localhost{path}")).body(Full::new(body.into())).unwrap();
    let answer = async { sender.send_request(request).await?.into_body().collect().await };
    timeout(PATIENCE, answer).await.expect("an answer was held back").unwrap().to_bytes()
}

async fn begin(
    sender: &SendRequest<Bytes>,
    path: &str,
) -> Result<(ResponseFuture, SendStream<Bytes>), h2::Error> {
    let request = Request::post(format!("https://localhost{path}")).body(()).unwrap();
    sender.clone().ready().await?.send_request(request, false)
}

async fn send(sender: &SendRequest<Bytes>, path: &str) -> (ResponseFuture, SendStream<Bytes>) {
    let (answer, mut body) = begin(sender, path).await.unwrap();
    body.send_data("hello".into(), true).unwrap();
    (answer, body)
}

async fn ends(connection: JoinHandle<()>) {
    timeout(PATIENCE / 2, connection).await.expect("the connection stayed open").unwrap();
}

#[tokio::test]
async fn a_clients_first_choice_of_key_exchange_is_taken_without_another_round_trip() {
    let server = Server::start().await;
    let mut groups = [X25519, X25519MLKEM768, SECP256R1, SECP384R1];
    for _ in 0..groups.len() {
        let stream = server.connect(&groups).await;
        let session = stream.get_ref().1;
        assert_eq!(session.handshake_kind(), Some(HandshakeKind::Full));
        assert_eq!(session.negotiated_key_exchange_group().unwrap().name(), groups[0].name());
        groups.rotate_left(1);
    }
}

/// A thread with 192 tasks that falls behind closes new connections unanswered, and those callers dial again. Sixty are too few
/// for that. The server counts those, and no other handshake may fail.
#[tokio::test]
async fn handshakes_that_come_together_each_get_their_own_keys() {
    for (callers, may_be_shed) in [(60, false), (200, true)] {
        let (server, closed) = (Server::start().await, Cell::new(0));
        let echo = async |number: usize| {
            let stream = loop {
                match server.try_connect(&[[X25519, X25519MLKEM768][number % 2]]).await {
                    Err(error)
                        if may_be_shed
                            && matches!(
                                error.kind(),
                                ErrorKind::UnexpectedEof | ErrorKind::ConnectionReset
                            ) =>
                    {
                        closed.set(closed.get() + 1)
                    }
                    outcome => break outcome.unwrap(),
                }
            };
            post(multiplex(stream).await.0, "/", number.to_string()).await
        };
        let answers = timeout(PATIENCE, join_all((0..callers).map(echo))).await.unwrap();
        assert_eq!(closed.get(), server.threads.connections_shed(), "handshakes were dropped, and not shed");
        for (number, answer) in answers.into_iter().enumerate() {
            assert_eq!(answer, number.to_string());
        }
    }
}

#[tokio::test]
async fn a_replayed_hello_never_sees_a_key_share_twice() {
    let (server, mut hello) = (Server::start().await, Vec::new());
    let client = ClientConnection::new(server.client(&[X25519]), "localhost".try_into().unwrap());
    client.unwrap().write_tls(&mut hello).unwrap();
    let servers_share = async |_| {
        let (mut socket, mut answer) = (TcpStream::connect(&server.address).await.unwrap(), [0; 127]);
        socket.write_all(&hello).await.unwrap();
        socket.read_exact(&mut answer).await.unwrap();
        answer.windows(36).rfind(|window| window.starts_with(&[0, 0x1d, 0, 32])).unwrap().to_vec()
    };
    assert_eq!(BTreeSet::from_iter(join_all((0..100).map(servers_share)).await).len(), 100);
}

#[tokio::test]
async fn bodies_of_every_size_pass_at_once_on_one_connection() {
    let (sender, _connection) = Server::start().await.multiplexed().await;
    let body = |number: usize| Bytes::from(vec![number as u8; 1 << (number % 22)]);
    let answers = join_all((0..600).map(|number| post(sender.clone(), "/", body(number)))).await;
    assert!(answers.into_iter().eq((0..600).map(body)));
}

#[tokio::test]
async fn an_answer_can_send_a_relay_away_gently() {
    let (sender, connection) = Server::start().await.multiplexed().await;
    assert_eq!(post(sender.clone(), "/close", "last").await, "last");
    timeout(PATIENCE, connection).await.expect("the connection stayed open").unwrap().unwrap();
    assert!(sender.is_closed());
}

#[tokio::test]
async fn a_thread_that_is_behind_says_so_until_it_has_caught_up() {
    let (sender, _connection) = Server::start().await.multiplexed().await;
    let answers = join_all((0..200).map(|_| post(sender.clone(), "/work", "done"))).await;
    assert!(answers.iter().any(|answer| answer == "behind"));
    let caught_up = async { while post(sender.clone(), "/work", "done").await != "done" {} };
    timeout(PATIENCE, caught_up).await.unwrap();
}

#[tokio::test]
async fn connections_lose_nothing_as_a_load_that_comes_and_goes_moves_them_between_threads() {
    let server = Server::start().await;
    let senders = join_all([(); 4].map(|()| server.multiplexed())).await;
    let moves_wanted = if std::thread::available_parallelism().unwrap().get() > 1 { 12 } else { 0 };
    let (mut moves, mut threads, body) = (0, Vec::new(), Bytes::from(vec![7; 100_000]));
    let come_and_go = async {
        for is_busy in [true, false].into_iter().cycle() {
            // Each has a body on its way while the number of threads changes.
            let use_one = async |(sender, _): &(Sender, _)| {
                for _ in 0..6 {
                    let load = async {
                        match is_busy {
                            true => drop(post(sender.clone(), "/work", "").await),
                            false => sleep(Duration::from_millis(60)).await,
                        }
                    };
                    assert_eq!(tokio::join!(load, post(sender.clone(), "/", body.clone())).1, body);
                }
                post(sender.clone(), "/thread", "").await
            };
            let now = join_all(senders.iter().map(use_one)).await;
            moves += threads.iter().zip(&now).filter(|(before, now)| before != now).count();
            threads = now;
            if moves >= moves_wanted {
                return;
            }
        }
    };
    timeout(2 * PATIENCE, come_and_go).await.expect("they never moved");
}

#[tokio::test]
async fn an_answer_that_may_be_kept_is_dated() {
    let (sender, _connection) = Server::start().await.by_hand(1024).await;
    let answer = send(&sender, "/cached").await.0.await.unwrap();
    httpdate::parse_http_date(answer.headers()[DATE].to_str().unwrap()).unwrap();
}

#[tokio::test]
async fn a_slow_answer_is_waited_for_though_others_came_since_and_then_silence_is_not() {
    let (sender, connection) = Server::within(IMPATIENT).await.by_hand(1024).await;
    let (slow, _) = send(&sender, "/wait").await;
    send(&sender, "/").await.0.await.unwrap();
    slow.await.unwrap();
    ends(connection).await;
}

#[tokio::test]
async fn a_client_that_takes_no_answer_is_cut_off() {
    let (sender, connection) = Server::within(IMPATIENT).await.by_hand(0).await;
    let _unread = send(&sender, "/").await.0.await.unwrap();
    ends(connection).await;
}

/// Has 40 strangers each make a [`CRAMPED`] server hold 2 MiB or more. All but as many as fit must be cut off, while a
/// client that came before them is served throughout.
async fn only_so_many_may_stay<T>(mut stranger: impl AsyncFnMut(&Server) -> (T, JoinHandle<()>)) {
    let server = Server::within(CRAMPED).await;
    let ((honest, _connection), mut strangers) = (server.multiplexed().await, Vec::new());
    for _ in 0..40 {
        strangers.push(stranger(&server).await);
        assert_eq!(post(honest.clone(), "/", "served").await, "served");
    }
    let cut_off = async {
        while strangers.iter().filter(|(_, connection)| !connection.is_finished()).count() > 8 {
            sleep(Duration::from_millis(50)).await;
        }
    };
    timeout(PATIENCE / 2, cut_off).await.expect("the strangers hold more than the limit");
}

/// Makes 256 requests for `path` over HTTP/2, each with `body` and no end to it, and takes no answer.
async fn hoard(
    server: &Server,
    path: &str,
    headers: usize,
    body: usize,
) -> (impl Sized + use<>, JoinHandle<()>) {
    let ((sender, connection), mut begun) = (server.by_hand(0).await, Vec::new());
    for _ in 0..256 {
        let request = Request::post(format!("https://localhost{path}"));
        let request = (0..headers).fold(request, |request, _| request.header("a", "b")).body(()).unwrap();
        let Ok(mut sender) = sender.clone().ready().await else { break };
        let Ok((answer, mut stream)) = sender.send_request(request, false) else { break };
        if body > 0 {
            _ = stream.send_data(vec![0; body].into(), false);
        }
        begun.push((answer, stream));
    }
    ((sender, begun), connection)
}

/// Sends `request` over HTTP/1.1, and reads nothing. The task ends when the server has hung up.
async fn hoard_by_http1(server: &Server, request: &[u8]) -> ((), JoinHandle<()>) {
    let mut stream = server.connect_by_http1().await;
    _ = stream.write_all(request).await;
    let probe = async move {
        while stream.write_all(b"\n").await.is_ok() && stream.flush().await.is_ok() {
            sleep(Duration::from_millis(100)).await;
        }
    };
    ((), tokio::spawn(probe))
}

#[tokio::test]
async fn untaken_answers_share_one_bound_however_short_they_are() {
    only_so_many_may_stay(async |server| hoard(server, "/short", 0, 0).await).await;
}

#[tokio::test]
async fn untaken_answers_share_one_bound_over_http1() {
    let request = "GET /made HTTP/1.1\r\n\r\n".repeat(20);
    only_so_many_may_stay(async |server| hoard_by_http1(server, request.as_bytes()).await).await;
}

#[tokio::test]
async fn unfinished_bodies_share_one_bound_whether_or_not_they_are_read() {
    for path in ["/", "/hang"] {
        only_so_many_may_stay(async |server| hoard(server, path, 0, 8 << 10).await).await;
    }
    let request = [&b"POST / HTTP/1.1\r\nContent-Length: 9999999\r\n\r\n"[..], &[0; 2 << 20]].concat();
    only_so_many_may_stay(async |server| hoard_by_http1(server, &request).await).await;
}

#[tokio::test]
async fn compressed_headers_count_for_what_they_become() {
    only_so_many_may_stay(async |server| hoard(server, "/hang", 100, 0).await).await;
}

#[tokio::test]
async fn a_client_that_takes_no_answer_is_made_only_so_many_but_may_wait_for_one_that_is_kept() {
    let (sender, connection) = Server::start().await.by_hand(0).await;
    let ask = async |path| {
        let (answer, _body) = begin(&sender, path).await?;
        answer.await
    };
    let kept = join_all(["/kept"; 100].map(ask)).await;
    assert!(kept.iter().all(|it| it.as_ref().unwrap().headers()[CONTENT_LENGTH] == "1048576"));
    let mut made = Vec::new();
    while let Ok(answer) = ask("/made").await {
        made.push(answer);
        assert!(made.len() <= 1 + 320 / 4);
    }
    assert!(made.len() >= 256 / 4 - 1, "{}", made.len());
    ends(connection).await;
}

#[tokio::test]
async fn other_requests_buy_no_time_for_an_untaken_answer() {
    let (sender, connection) = Server::within(IMPATIENT).await.by_hand(0).await;
    let _unread = send(&sender, "/").await.0.await.unwrap();
    tokio::spawn(async move {
        while let Ok((answer, mut body)) = begin(&sender, "/").await {
            _ = (body.send_data(Bytes::new(), true), answer.await);
            sleep(IMPATIENT.idle_timeout / 8).await;
        }
    });
    ends(connection).await;
}

#[tokio::test]
async fn a_client_that_begins_requests_and_finishes_none_is_cut_off() {
    let (sender, connection) = Server::within(IMPATIENT).await.by_hand(1024).await;
    tokio::spawn(async move {
        let mut begun = Vec::new();
        while let Ok(request) = begin(&sender, "/").await {
            begun.push(request);
            sleep(IMPATIENT.request_timeout / 4).await;
        }
    });
    ends(connection).await;
}

#[tokio::test]
async fn cancelling_a_request_does_not_stop_the_clock() {
    let (sender, connection) = Server::within(IMPATIENT).await.by_hand(1024).await;
    let (_answer, mut cancelled) = send(&sender, "/wait").await;
    sleep(IMPATIENT.idle_timeout / 4).await;
    cancelled.send_reset(Reason::CANCEL);
    ends(connection).await;
}

#[tokio::test]
async fn cancelling_requests_makes_no_room_for_endless_work() {
    let (sender, _connection) = Server::start().await.by_hand(1024).await;
    for _ in 0..1000 {
        let _cancelled = send(&sender, "/hang").await;
        if let Err(refusal) = send(&sender, "/").await.0.await {
            return assert_eq!(refusal.reason(), Some(Reason::REFUSED_STREAM));
        }
    }
    panic!("a thousand requests are in hand");
}

#[tokio::test]
async fn a_client_that_dials_an_address_gets_the_deployments_certificate_whatever_the_companys_names() {
    let (folder, mut roots) = (tempfile::tempdir().unwrap(), Vec::new());
    let files = [("tally.example.com", "203.0.113.7", false), ("localhost", "127.0.0.1", true)].map(
        |(name, address, for_addresses)| {
            let made = rcgen::generate_simple_self_signed([name.to_owned(), address.to_owned()]).unwrap();
            let files =
                Certificate { chain: name.into(), key: address.into(), for_addresses }.within(folder.path());
            std::fs::write(&files.chain, made.cert.pem()).unwrap();
            std::fs::write(&files.key, made.signing_key.serialize_pem()).unwrap();
            roots.push(made.cert.der().clone());
            files
        },
    );
    let tls = serving::server_config(Certificates::watch(&files).unwrap(), default_provider()).unwrap();
    let acceptor = tokio_rustls::TlsAcceptor::from(Arc::new(tls));
    for (dialled, root) in ["tally.example.com", "127.0.0.1"].into_iter().zip(roots) {
        let mut trusting = Server {
            address: String::new(),
            roots: RootCertStore::empty(),
            threads: Threads::start().unwrap().into(),
        };
        trusting.roots.add(root).unwrap();
        let (near, far) = tokio::io::duplex(1 << 16);
        let connecting =
            TlsConnector::from(trusting.client(&[X25519])).connect(dialled.try_into().unwrap(), near);
        tokio::join!(connecting, acceptor.accept(far)).0.unwrap();
    }
}

/// Each is answered in the turn in which it came, with no body. The library's tables stay as large as the burst made them.
#[tokio::test]
async fn bursts_that_are_answered_at_once_count_towards_the_bound_on_memory() {
    let server = Server::within(Limits { memory: 1 << 20, ..CRAMPED }).await;
    let (mut senders, mut connections) = (Vec::new(), Vec::new());
    for _ in 0..20 {
        let (mut sender, connection) = server.by_hand(1 << 20).await;
        let ask =
            |_| sender.send_request(Request::head("https://localhost/").body(()).unwrap(), true).unwrap().0;
        join_all(Vec::from_iter((0..250).map(ask))).await;
        senders.push(sender);
        connections.push(connection);
    }
    let one_ends = futures_util::future::select_all(connections);
    assert!(timeout(PATIENCE, one_ends).await.is_ok(), "they hold 4 MiB, and all stay open");
}

/// The phones have waited longest, and are most of the connections.
#[tokio::test]
async fn a_flood_from_one_address_sheds_no_connection_from_another() {
    let (server, mut phones) = (Server::within(Limits { connections: 64, ..CRAMPED }).await, Vec::new());
    for host in 2..42 {
        let socket = tokio::net::TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, host], 0).into()).unwrap();
        let socket = socket.connect(server.address.parse().unwrap()).await.unwrap();
        let tls = TlsConnector::from(server.client(&[X25519]));
        phones.push(multiplex(tls.connect("localhost".try_into().unwrap(), socket).await.unwrap()).await);
    }
    let mut flood = vec![server.connect_by_http1().await];
    for _ in 0..500 {
        flood.extend(server.try_connect(&[X25519]).await);
    }
    timeout(PATIENCE, flood[0].read_u8()).await.expect("the cap was not kept").unwrap_err();
    for (phone, _) in phones {
        assert_eq!(post(phone, "/", "served").await, "served");
    }
}

#[tokio::test]
async fn pages_may_make_a_phones_requests_and_no_engineers() {
    use http::header::*;
    let (mut sender, _connection) = Server::start().await.multiplexed().await;
    for (path, is_open) in [
        ("/v1/upload", true),
        ("/v1/tokens/1", true),
        ("/log/checkpoint", true),
        ("/api/jobs", false),
        ("/", false),
    ] {
        for (method, is_from_page) in
            [("OPTIONS", true), ("POST", true), ("GET", true), ("GET", false), ("POST", false)]
        {
            let mut request = Request::builder().method(method).uri(format!("https://localhost{path}"));
            if is_from_page {
                request = request
                    .header(ORIGIN, "https://app.example")
                    .header(ACCESS_CONTROL_REQUEST_METHOD, "POST");
            }
            let answer = sender.send_request(request.body(Full::<Bytes>::default()).unwrap()).await.unwrap();
            let header = |name| answer.headers().get(name).map(|it: &http::HeaderValue| it.to_str().unwrap());
            assert_eq!(
                header(ACCESS_CONTROL_ALLOW_ORIGIN),
                (is_open && (is_from_page || method == "GET")).then_some("*"),
                "{method} {path}"
            );
            assert_eq!(
                header(ACCESS_CONTROL_ALLOW_HEADERS).is_some(),
                is_open && method == "OPTIONS",
                "{method} {path}"
            );
            assert_eq!(header(ACCESS_CONTROL_ALLOW_CREDENTIALS), None);
        }
    }
}
