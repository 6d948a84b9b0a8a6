//! What a stranger can send to a front's gateway: any bytes, and any bytes properly encapsulated.

use std::sync::LazyLock;

use ohttp_codec::{Gateway, KeyConfig, Request, Response};
use protocol::{
    SecretKey,
    hpke::{Kem, Schedule, dhkem_secret},
};

use crate::{numbered, operator::secret};

static GATEWAY: LazyLock<Gateway> = LazyLock::new(|| Gateway::new([SecretKey::new(&secret(1))]).unwrap());
static GENUINE: LazyLock<Vec<u8>> = LazyLock::new(|| encapsulate(&upload().encode()));

/// The first byte says whether the rest is the encapsulation, or what is inside one. Of the former, only what was
/// sealed opens. Of the latter, whatever is read as a request means the same when it is written again.
pub fn requests(input: &[u8]) -> bool {
    let Some((how, bytes)) = input.split_first() else { return false };
    let is_inside = how % 2 == 1;
    let sealed = if is_inside { encapsulate(bytes) } else { bytes.to_vec() };
    // Between two good ones, which it must not spoil.
    let [before, opened, after] = GATEWAY.open_all(&[&*GENUINE, &sealed, &*GENUINE]).try_into().ok().unwrap();
    assert!([before, after].into_iter().all(|opened| opened.unwrap().request == Some(upload())));
    assert_eq!(opened.is_ok(), is_inside || sealed == *GENUINE);
    // A phone reads the same format in the gateway's answer.
    drop(Response::decode(bytes));
    let Ok(Some(request)) = opened.map(|opened| opened.request) else { return false };
    assert_eq!(Request::decode(&request.encode()), Some(request));
    true
}

pub fn seeds() -> Vec<Vec<u8>> {
    let in_chunks =
        b"\x01\x02\x04POST\x05https\x00\x01/\x01a\x01b\x00\x02hi\x01!\x00\x01c\x01d\x00\x00".to_vec();
    [numbered([GENUINE.clone(), upload().encode()]), vec![in_chunks]].concat()
}

fn upload() -> Request {
    Request { path: "/v1/upload".into(), body: Some(vec![7; 120].into()) }
}

fn encapsulate(plaintext: &[u8]) -> Vec<u8> {
    static EPHEMERAL: LazyLock<SecretKey> = LazyLock::new(|| SecretKey::new(&secret(2)));
    let key = GATEWAY.keys().next().unwrap();
    let header = [KeyConfig::of(key).id(), 0, 0x20, 0, 1, 0, 1];
    let schedule = Schedule::new(Kem::X25519, &[&b"message/bhttp request\0"[..], &header].concat());
    let context = schedule.context(&dhkem_secret(&EPHEMERAL.agree(&key).unwrap(), &EPHEMERAL.public(), &key));
    [&header[..], &EPHEMERAL.public().0, &context.seal(plaintext)].concat()
}
