//! What a stranger can send to a public port: a hello, records, and HTTP/1.1 inside them.

use std::{
    cell::RefCell,
    fs,
    io::{Read, Write},
    sync::{Arc, LazyLock},
    time::Duration,
};

use bytes::Bytes;
use http::{Request, Response};
use rustls::{
    ClientConfig, ClientConnection, ConnectionTrafficSecrets, ContentType, ProtocolVersion, RootCertStore,
    crypto::{
        aws_lc_rs::default_provider,
        cipher::{OutboundChunks, OutboundPlainMessage},
    },
};
use serving::{
    Callers, Certificate, Certificates, RequestBody, Site, Tls,
    fuzzing::{Loop, Receiver},
};
use transport::read_body;

use crate::{script, write_script};

static TLS: LazyLock<(Tls, ClientConfig)> = LazyLock::new(|| {
    let made = rcgen::generate_simple_self_signed(["localhost".to_owned()]).unwrap();
    let files = Certificate { chain: "chain.pem".into(), key: "key.pem".into(), for_addresses: false };
    fs::write(&files.chain, made.cert.pem())
        .and(fs::write(&files.key, made.signing_key.serialize_pem()))
        .unwrap();
    let mut roots = RootCertStore::empty();
    roots.add(made.cert.der().clone()).unwrap();
    let client =
        ClientConfig::builder_with_provider(default_provider().into()).with_safe_default_protocol_versions();
    let mut client = client.unwrap().with_root_certificates(roots).with_no_client_auth();
    client.enable_secret_extraction = true;
    (Tls::new(&Certificates::watch(&[files]).unwrap(), Callers::Phones).unwrap(), client)
});

thread_local!(static SERVER: RefCell<Loop<Spelling>> = Loop::new(TLS.0.clone(), Spelling).into());

/// Each answer spells out its request.
struct Spelling;

impl Site for Spelling {
    async fn answer(&self, request: Request<RequestBody>) -> Response<Bytes> {
        let (head, body) = request.into_parts();
        let body = read_body(body, usize::MAX, Duration::from_secs(3600)).await.ok();
        Response::new(format!("{head:?} {body:?}").into())
    }
}

/// Any text, inside TLS. The first two bytes give the size of its records, and of the packets that carry them. Those must
/// make no difference to the answers.
pub fn http1(input: &[u8]) -> bool {
    let [record, packet, text @ ..] = input else { return false };
    let answers = |record, packet| {
        let answers = String::from_utf8_lossy(&converse(text, record, packet))
            .replace("HTTP/1.1 100 Continue\r\n\r\n", "");
        Vec::from_iter(answers.split('\n').filter(|line| !line.starts_with("date: ")).map(String::from))
    };
    let at_once = answers(usize::MAX, usize::MAX);
    assert_eq!(at_once, answers(1 + usize::from(*record), 16 + 16 * usize::from(*packet)));
    at_once[0].starts_with("HTTP/1.1 200")
}

pub fn http1_seeds() -> Vec<Vec<u8>> {
    let seeds = [
        "\x05\x01GET /v1/view/7 HTTP/1.1\r\nHost: a\r\n\r\nPOST /v1/upload HTTP/1.1\r\nContent-Length: 2\r\n\r\nhi",
        "\x00\x7fPOST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n2;a=b\r\nhi\r\n0\r\nA: b\r\n\r\nGET / HTTP/1.0\n\n",
        "\x20\x00\r\nHEAD https://a/?b HTTP/1.1\r\nConnection: te, close\r\n\r\nmore",
        "\x01\x00PUT / HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 9\r\n\r\n123456789",
    ];
    seeds.map(Vec::from).into()
}

/// Any bytes, in place of a hello. The first gives the size of their packets.
pub fn hellos(input: &[u8]) -> bool {
    let Some((packet, bytes)) = input.split_first() else { return false };
    SERVER.with_borrow_mut(|server| {
        let socket = server.connect();
        bytes.chunks(4 + 16 * usize::from(*packet)).flat_map(|piece| server.send(&socket, piece)).count()
            > 100
    })
}

pub fn hello_seeds() -> Vec<Vec<u8>> {
    [None, Some(500)].map(|fragment| [vec![50], sent_by(&mut client(fragment))].concat()).into()
}

/// Records of any kind and content, rightly sealed. All the text before the first other record must arrive, and none may
/// be made up or skipped.
pub fn records(input: &[u8]) -> bool {
    let Some((packet, input)) = input.split_first() else { return false };
    let (mut client, mut server) = (client(None), Receiver::new(TLS.0.clone()));
    let (_, flight) = server.receive(&mut sent_by(&mut client));
    hear(&mut client, &flight);
    let (mut wire, suite) = (sent_by(&mut client), client.negotiated_cipher_suite().unwrap());
    let (first, ConnectionTrafficSecrets::Aes128Gcm { key, iv }) =
        client.dangerous_extract_secrets().unwrap().tx
    else {
        panic!("the server prefers AES-128")
    };
    let (mut sealer, records) =
        (suite.tls13().unwrap().aead_alg.encrypter(key, iv), Vec::from_iter(script::<(u8, Vec<u8>)>(input)));
    for (sequence, (kind, content)) in (first..).zip(&records) {
        // A zero would be padding, and the content would then give the kind.
        let (typ, payload) = (ContentType::from(*kind.max(&1)), OutboundChunks::Single(content));
        let message = OutboundPlainMessage { typ, version: ProtocolVersion::TLSv1_2, payload };
        wire.extend(sealer.encrypt(message, sequence).unwrap().encode());
    }
    let text =
        Vec::from_iter(wire.chunks_mut(1 + usize::from(*packet)).flat_map(|piece| server.receive(piece).0));
    let is_text = |(kind, content): &&(u8, Vec<u8>)| *kind == 23 && !content.is_empty();
    let least = Vec::from_iter(records.iter().take_while(is_text).flat_map(|(_, content)| content.clone()));
    let most = Vec::from_iter(records.iter().filter(is_text).flat_map(|(_, content)| content.clone()));
    assert!(text.starts_with(&least) && most.starts_with(&text));
    !text.is_empty()
}

pub fn record_seeds() -> Vec<Vec<u8>> {
    let seed = |next: &[(u8, &[u8])]| {
        [vec![9], write_script(&[&[(23, &b"text"[..])], next, &[(23, b"more")]].concat())].concat()
    };
    vec![
        seed(&[(22, &[24, 0, 0]), (22, &[1, 1])]),
        seed(&[(21, &[1, 90]), (23, &[])]),
        seed(&[(21, &[1, 0])]),
    ]
}

/// Shakes hands, sends `text`, and returns the text of the answers.
fn converse(text: &[u8], record: usize, packet: usize) -> Vec<u8> {
    SERVER.with_borrow_mut(|server| {
        let (socket, mut client) = (server.connect(), client(None));
        let mut exchange = |client: &mut ClientConnection| {
            let heard =
                Vec::from_iter(sent_by(client).chunks(packet).flat_map(|piece| server.send(&socket, piece)));
            hear(client, &heard)
        };
        exchange(&mut client);
        text.chunks(record).for_each(|piece| client.writer().write_all(piece).unwrap());
        exchange(&mut client)
    })
}

fn client(max_fragment_size: Option<usize>) -> ClientConnection {
    let mut config = TLS.1.clone();
    config.max_fragment_size = max_fragment_size;
    let mut client = ClientConnection::new(Arc::new(config), "localhost".try_into().unwrap()).unwrap();
    client.set_buffer_limit(None);
    client
}

fn sent_by(client: &mut ClientConnection) -> Vec<u8> {
    let mut bytes = Vec::new();
    while client.wants_write() {
        client.write_tls(&mut bytes).unwrap();
    }
    bytes
}

/// The server's `bytes` must be valid. Returns their text.
fn hear(client: &mut ClientConnection, mut bytes: &[u8]) -> Vec<u8> {
    let mut text = Vec::new();
    while !bytes.is_empty() {
        assert!(client.read_tls(&mut bytes).unwrap() > 0, "the server went on after its farewell");
        client.process_new_packets().unwrap();
        _ = client.reader().read_to_end(&mut text);
    }
    text
}
