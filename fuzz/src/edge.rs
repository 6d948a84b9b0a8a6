//! What a stranger can send to a public port, and the vector code that his handshake reaches.

use std::{
    fs,
    sync::{Arc, LazyLock},
    time::Duration,
};

use http::{Request, Response};
use ml_kem::ml_kem_768::EncapsulationKey;
use ml_kem_batch::{KEY_BYTES, Lanes};
use rustls::{ClientConfig, ClientConnection, RootCertStore, crypto::aws_lc_rs::default_provider};
use serving::{Callers, Certificate, Certificates, RequestBody, Tls};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, DuplexStream, duplex, split},
    runtime::{Builder, Runtime},
    time::timeout,
};
use tokio_rustls::TlsConnector;
use transport::{Activity, Connections, Limits, listen, read_body};

static WORLD: LazyLock<World> = LazyLock::new(World::new);

struct World {
    /// Its clock moves only when nothing else can, so a timeout means that both sides are waiting.
    runtime: Runtime,
    server: Tls,
    client: Arc<ClientConfig>,
    activity: Arc<Activity>,
}

/// Any text, inside TLS. The first two bytes give the size of its records, and of the packets that carry them. Those must
/// make no difference to the answers, which spell out each request.
pub fn http1(input: &[u8]) -> bool {
    let [record, packet, text @ ..] = input else { return false };
    let answers = |record, packet| {
        let answers = WORLD.connect(packet, async |socket| {
            let connecting =
                TlsConnector::from(WORLD.client.clone()).connect("localhost".try_into().unwrap(), socket);
            talk(connecting.await.unwrap(), text, record).await
        });
        let answers = String::from_utf8_lossy(&answers).replace("HTTP/1.1 100 Continue\r\n\r\n", "");
        answers.split('\n').filter(|line| !line.starts_with("date: ")).map(String::from).collect::<Vec<_>>()
    };
    let at_once = answers(usize::MAX, 1 << 20);
    assert_eq!(at_once, answers(1 + usize::from(*record), 8 + 16 * usize::from(*packet)));
    at_once[0].starts_with("HTTP/1.1 200")
}

pub fn http1_seeds() -> Vec<Vec<u8>> {
    let seeds = [
        "\x05\x01GET /v1/view/7 HTTP/1.1\r\nHost: a\r\n\r\nPOST /v1/upload HTTP/1.1\r\nContent-Length: 2\r\n\r\nhi",
        "\x00\x7fPOST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n2;a=b\r\nhi\r\n0\r\nA: b\r\n\r\nGET / HTTP/1.0\n\n",
        "\x20\x00\r\nHEAD https://a/?b HTTP/1.1\r\nConnection: te, close\r\n\r\nmore",
    ];
    seeds.map(Vec::from).into()
}

/// Any bytes, in place of a hello. The first gives the size of their packets.
pub fn hello(input: &[u8]) -> bool {
    let Some((packet, bytes)) = input.split_first() else { return false };
    let answer =
        WORLD.connect(1 + 16 * usize::from(*packet), async |socket| talk(socket, bytes, usize::MAX).await);
    answer.len() > 100
}

pub fn hello_seeds() -> Vec<Vec<u8>> {
    let seed = |max_fragment_size| {
        let (mut config, mut seed) = (ClientConfig::clone(&WORLD.client), vec![50]);
        config.max_fragment_size = max_fragment_size;
        ClientConnection::new(config.into(), "localhost".try_into().unwrap())
            .unwrap()
            .write_tls(&mut seed)
            .unwrap();
        seed
    };
    [None, Some(500)].map(seed).into()
}

/// The first byte says how many keys there are. They and their messages are cut from the rest, which is repeated as needed.
/// The lanes must give what RustCrypto's `ml-kem` does, and refuse the same keys.
pub fn ml_kem(input: &[u8]) -> bool {
    let [count, bytes @ ..] = input else { return false };
    let Some(lanes) = Lanes::detect() else { return true };
    let mut bytes = bytes.iter().copied().cycle();
    let mut next = |_| bytes.next().unwrap_or_default();
    let case = |_| (std::array::from_fn(&mut next), std::array::from_fn(&mut next));
    let (keys, messages): (Vec<[u8; KEY_BYTES]>, Vec<[u8; 32]>) = (0..count % 40).map(case).unzip();
    let results = lanes.encapsulate_all(&Vec::from_iter(&keys), &messages);
    assert_eq!(results.len(), keys.len());
    for ((key, message), ours) in keys.iter().zip(&messages).zip(&results) {
        let theirs =
            EncapsulationKey::new(key.into()).ok().map(|key| key.encapsulate_deterministic(message.into()));
        assert_eq!(ours.as_ref().map(|it| (it.ciphertext.into(), (*it.shared).into())), theirs);
    }
    results.iter().any(Option::is_some)
}

pub fn ml_kem_seeds() -> Vec<Vec<u8>> {
    vec![
        b"\x21 0123456789 ABCDEFGHIJK".into(),
        vec![9, 0xcc, 0x0c, 0xbc, 0xc0, 0x77],
        vec![1, 0x00, 0x0d, 0xd0],
    ]
}

/// Sends `bytes`, a `piece` at a time, and returns all that comes back.
async fn talk(stream: impl AsyncRead + AsyncWrite, bytes: &[u8], piece: usize) -> Vec<u8> {
    let ((mut reader, mut writer), mut heard) = (split(stream), Vec::new());
    let write = async {
        for piece in bytes.chunks(piece) {
            _ = (writer.write_all(piece).await, writer.flush().await);
        }
    };
    _ = timeout(Duration::from_secs(1), async { tokio::join!(write, reader.read_to_end(&mut heard)) }).await;
    heard
}

impl World {
    fn new() -> Self {
        let (made, mut roots) =
            (rcgen::generate_simple_self_signed(["localhost".to_owned()]).unwrap(), RootCertStore::empty());
        roots.add(made.cert.der().clone()).unwrap();
        let files = Certificate { chain: "chain.pem".into(), key: "key.pem".into(), for_addresses: false };
        fs::write(&files.chain, made.cert.pem()).unwrap();
        fs::write(&files.key, made.signing_key.serialize_pem()).unwrap();
        let client = ClientConfig::builder_with_provider(default_provider().into())
            .with_safe_default_protocol_versions();
        let runtime = Builder::new_current_thread().enable_all().start_paused(true).build().unwrap();
        let listener = runtime.block_on(listen("127.0.0.1:0")).unwrap();
        Self {
            server: Tls::new(&Certificates::watch(&[files]).unwrap(), Callers::Phones).unwrap(),
            client: client.unwrap().with_root_certificates(roots).with_no_client_auth().into(),
            activity: Connections::of(&listener, Limits::default()).new_activity(),
            runtime,
        }
    }

    /// Runs `client` against a server, over a network that holds one `packet` of bytes.
    fn connect<T>(&self, packet: usize, client: impl AsyncFnOnce(DuplexStream) -> T) -> T {
        let spell_out = async |request: Request<RequestBody>| {
            let (head, body) = request.into_parts();
            let body = read_body(body, usize::MAX, Duration::MAX).await.ok();
            Response::new(format!("{head:?} {body:?}").into())
        };
        let (near, far) = duplex(packet);
        let server = serving::fuzzing::converse(far, &self.server, &self.activity, spell_out);
        self.runtime.block_on(async { tokio::join!(server, client(near)).1 })
    }
}
