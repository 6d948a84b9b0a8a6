//! The published vectors, as a phone meets them.

use phone::{Action, Columns, Config, Limits, MemoryStorage, Phone, Value, Warning};
use protocol::{Opener, SecretKey, Trust, Upload, decode};
use serde_json::Value as Json;

fn bytes(hex: &Json) -> Vec<u8> {
    hex::decode(hex.as_str().unwrap()).unwrap()
}

fn columns(object: &Json) -> Columns {
    let value = |json: &Json| {
        json.as_i64().map_or_else(|| Value::Name(json.as_str().unwrap().into()), Value::Integer)
    };
    object.as_object().unwrap().iter().map(|(name, json)| (name, value(json))).collect()
}

#[test]
fn the_vectors_warnings_and_responses_give_the_vectors_record() {
    let vectors: Json = serde_json::from_str(include_str!("../../../../docs/protocol-vectors.json")).unwrap();
    let trust: Trust = decode(&bytes(&vectors["trust"]["bytes"])).unwrap();
    let mut phone =
        Phone::open(Config::new(trust.clone(), Limits::default()), MemoryStorage::default()).unwrap();
    phone.describe(columns(&vectors["phone"]["columns"])).unwrap();
    for warning in vectors["phone"]["warnings"].as_array().unwrap() {
        let action = Action::ALL.into_iter().find(|action| warning["action"] == action.name()).unwrap();
        phone.record(Warning { columns: columns(warning), action }).unwrap();
    }

    let now = vectors["witnessed_time"].as_u64().unwrap();
    let served =
        |request: &phone::Request| vectors["responses"].get(&request.path).map(|hex| bytes(hex).into());
    assert_eq!(phone.check_in_with(now, served).unwrap_err().code(), "unanswered");

    let (ours, theirs) =
        (Upload::parse(phone.pending().unwrap()).unwrap(), bytes(&vectors["upload"]["bytes"]));
    assert_eq!(ours.header, Upload::parse(&theirs).unwrap().header);
    let key = SecretKey::new(&bytes(&vectors["upload"]["recipient_secret"]).try_into().unwrap());
    let opened = Opener::new(&key, &trust.digest(), &ours.header).open_all(&[ours]).remove(0).unwrap();
    assert_eq!(*opened.plaintext, bytes(&vectors["upload"]["record"]));
}
