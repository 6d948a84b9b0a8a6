//! Against RFC 9458's appendix A, and against the `ohttp` crate.

use protocol::{PublicKey, SecretKey};

use crate::*;

fn bytes<const N: usize>(text: &str) -> [u8; N] {
    hex::decode(text).unwrap().try_into().unwrap()
}

fn upload() -> Request {
    Request { path: "/v1/upload".into(), body: Some(vec![7; 200].into()) }
}

fn receipt() -> Response {
    Response { status: 200, headers: vec![("a".into(), "b".into())], body: vec![9; 17].into() }
}

fn key(seed: u8) -> KeyConfig {
    KeyConfig::of(SecretKey::new(&[seed; 32]).public())
}

fn gateway(seeds: &[u8]) -> Option<Gateway> {
    Gateway::new(seeds.iter().map(|seed| SecretKey::new(&[*seed; 32])))
}

#[test]
fn the_example_of_the_rfc_comes_out_to_the_byte() {
    let secret = SecretKey::new(&bytes("3c168975674b2fa8e465970b79c8dcf09f1c741626480bd4c6162fc5b6a98e1a"));
    let ephemeral =
        SecretKey::new(&bytes("bc51d5e930bda26589890ac7032f70ad12e4ecb37abb1b65b1256c9c48999c73"));
    let config = KeyConfig { id: 1, public: secret.public() };
    // The RFC's also lists ChaCha20-Poly1305.
    let listed = "002901002031e1f05a740102115220e9af918f738674aec95f54db6e04eb705aae8e798155000400010001";
    assert_eq!(hex::encode(config.encode()), listed);

    let plaintext = hex::decode("00034745540568747470730b6578616d706c652e636f6d012f").unwrap();
    let (request, asker) =
        config.seal(&plaintext, ephemeral.public(), &ephemeral.agree(&config.public).unwrap());
    assert_eq!(
        hex::encode(&request),
        "010020000100014b28f881333e7c164ffc499ad9796f877f4e1051ee6d31bad19dec96c208b4726374e469135906992e1268c594d2\
         a10c695d858c40a026e7965e7d86b83dd440b2c0185204b4d63525"
    );
    let opened = Gateway::with_configs([(config, secret)]).unwrap().open_all(&[request]).remove(0).unwrap();
    assert_eq!(opened.request, Some(Request { path: "/".into(), body: None }));
    let response = opened.exchange.seal_with(&[0x01, 0x40, 0xc8], &bytes("c789e7151fcba46158ca84b04464910d"));
    assert_eq!(
        hex::encode(&response),
        "c789e7151fcba46158ca84b04464910d86f9013e404feea014e7be4a441f234f857fbd"
    );
    assert_eq!(asker.open(&response).unwrap().status, 200);
    assert!(include_str!("../../../docs/protocol.md").contains(&hex::encode(response)));
}

#[test]
fn an_upload_and_its_receipt_are_framed_as_the_protocol_says() {
    let expected = [&b"\0\x04POST\x05https\x05tally\x0a/v1/upload\0\x40\xc8"[..], &[7; 200], b"\0"].concat();
    assert_eq!(upload().encode(), expected);
    assert_eq!(receipt().encode(), [&b"\x01\x40\xc8\x04\x01a\x01b\x11"[..], &[9; 17], b"\0"].concat());
}

#[test]
fn another_implementation_understands_both_ends() {
    let client = ohttp::ClientRequest::from_encoded_config_list(&key(1).encode()).unwrap();
    let (request, asker) = client.encapsulate(&upload().encode()).unwrap();
    let opened = gateway(&[1]).unwrap().open_all(&[request]).remove(0).unwrap();
    assert_eq!(opened.request, Some(upload()));
    assert_eq!(asker.decapsulate(&opened.exchange.seal(&receipt())).unwrap(), receipt().encode());

    use ohttp::hpke::{Aead, Kdf, Kem};
    let suites = vec![ohttp::SymmetricSuite::new(Kdf::HkdfSha256, Aead::Aes128Gcm)];
    let server = ohttp::Server::new(ohttp::KeyConfig::new(5, Kem::X25519Sha256, suites).unwrap()).unwrap();
    let public = PublicKey(server.config().encode().unwrap()[3..35].try_into().unwrap());
    let (request, asker) = KeyConfig { id: 5, public }.encapsulate(&upload()).unwrap();
    let (plaintext, answerer) = server.decapsulate(&request).unwrap();
    assert_eq!(plaintext, upload().encode());
    assert_eq!(asker.open(&answerer.encapsulate(&receipt().encode()).unwrap()), Some(receipt()));
}

#[test]
fn each_request_of_a_batch_has_its_own_fate() {
    let sealed = |seed| key(seed).encapsulate(&upload()).unwrap().0;
    let (mut damaged, mut low_order) = (sealed(1), sealed(2));
    *damaged.last_mut().unwrap() ^= 1;
    low_order[7..39].fill(0);
    let mut batch = vec![sealed(3), damaged, low_order, sealed(1)[..20].to_vec(), Vec::new()];
    batch.extend((0..20).map(|index| sealed(1 + index % 2)));

    let fates: Vec<_> = gateway(&[1, 2]).unwrap().open_all(&batch).into_iter().map(Result::err).collect();
    let (unknown, unreadable) = (Some(Unopened::UnknownKey), Some(Unopened::Unreadable));
    assert_eq!(fates[..5], [unknown, unreadable, unreadable, unreadable, unknown]);
    assert_eq!(fates[5..], [None; 20]);
    assert!(gateway(&[1, 1]).is_none());
}

#[test]
fn an_answer_fits_only_its_own_request() {
    let [(request, _), (_, other)] = [(); 2].map(|()| key(1).encapsulate(&upload()).unwrap());
    let answers = gateway(&[1]).unwrap().open_all(&[&request, &request]);
    let answers: Vec<_> =
        answers.into_iter().map(|opened| opened.unwrap().exchange.seal(&receipt())).collect();
    assert_ne!(answers[0], answers[1], "a replay must not reuse a key and nonce");
    assert_eq!(other.open(&answers[0]), None);
}
