//! The published vectors, as a phone meets them.

use num_bigint::BigUint;
use phone::{Action, Columns, Config, Destination, Limits, MemoryStorage, Phone, Value, Warning};
use protocol::{Opener, TOKEN_BYTES, Trust, Upload, UploadSecret, decode};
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

fn new_phone(trust: &Trust, vectors: &Json) -> Phone<MemoryStorage> {
    let endorsers = serde_json::from_value(vectors["endorsers"].clone()).unwrap();
    let config = Config::new(trust.clone(), endorsers, Limits::default());
    Phone::open(config.unhidden(), MemoryStorage::default()).unwrap()
}

#[test]
fn the_vectors_warnings_and_responses_give_the_vectors_record() {
    let vectors: Json = serde_json::from_str(include_str!("../../../../docs/protocol-vectors.json")).unwrap();
    let trust: Trust = decode(&bytes(&vectors["trust"]["bytes"])).unwrap();
    let mut phone = new_phone(&trust, &vectors);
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
    let key = UploadSecret::new(&bytes(&vectors["upload"]["recipient_secret"]).try_into().unwrap());
    let opened = Opener::new(&key, &trust.digest(), &ours.header).open_all(&[ours]).remove(0).unwrap();
    assert_eq!(*opened.plaintext, bytes(&vectors["upload"]["record"]));
}

#[test]
fn the_vectors_issuer_signs_a_token_that_picks_its_key() {
    let vectors: Json = serde_json::from_str(include_str!("../../../../docs/protocol-vectors.json")).unwrap();
    let (trust, tokens): (Trust, _) =
        (decode(&bytes(&vectors["trust"]["bytes"])).unwrap(), &vectors["tokens"]);
    let mut phone = new_phone(&trust, &vectors);
    let [n, d] =
        ["modulus", "private_exponent"].map(|name| BigUint::from_bytes_be(&bytes(&tokens["issuer"][name])));
    let served = |request: &phone::Request| match (request.to, &request.body) {
        (Destination::Issuer, Some(body)) if request.path == format!("/v1/tokens/{}", tokens["run"]) => {
            assert_eq!(body[..3], bytes(&tokens["request"])[..3]);
            let signature = BigUint::from_bytes_be(&body[3..]).modpow(&d, &n).to_bytes_be();
            Some([vec![0; 256 - signature.len()], signature].concat().into())
        }
        _ => tokens["responses"].get(&request.path).map(|hex| bytes(hex).into()),
    };
    let now = vectors["witnessed_time"].as_u64().unwrap();
    assert!(matches!(phone.fetch_tokens_with(now, served), Ok(_) | Err(phone::Refusal::Unissued)));
    assert_eq!(phone.check_in_with(now, served).unwrap_err().code(), "unanswered");

    let upload = Upload::parse(phone.pending().unwrap()).unwrap();
    let secrets = [&vectors["upload"], &tokens["upload"]].map(|upload| bytes(&upload["recipient_secret"]));
    let keys = secrets.map(|secret| UploadSecret::new(&secret.try_into().unwrap()));
    let place = keys.iter().position(|key| key.public() == upload.header.key).unwrap();
    let opened =
        Opener::new(&keys[place], &trust.digest(), &upload.header).open_all(&[upload]).remove(0).unwrap();
    let token = opened.plaintext.last_chunk::<TOKEN_BYTES>().unwrap();
    // The keys weigh 50 and 201.
    let day = (tokens["day"].as_u64().unwrap() as u32).to_le_bytes();
    let lot = protocol::Hash::of_parts(&[b"tally lot\n", &token[2..34], &day]).0;
    let picked = usize::from(u64::from_le_bytes(lot[..8].try_into().unwrap()) % 251 >= 50);
    assert_eq!((&token[34..98], picked), (&bytes(&tokens["token"])[34..98], place));
}
