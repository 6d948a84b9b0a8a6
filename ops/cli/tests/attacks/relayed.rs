//! Learning who uploads, in spite of the relay.

use std::{collections::BTreeSet, net::IpAddr};

use deployment::{Role, Shape, read_toml};
use hyper::{Request as Http, StatusCode};
use ohttp_codec::{Gateway, KeyConfig};
use phone::{Config, Limits, MemoryStorage, Outcome, Phone, Request, Response};
use protocol::{
    Build, Entry, Hash, Offer, SecretKey, Upload, Verdict, View, decode, encode,
    service::{BUNDLE_PATH, decode_batch},
};
use transport::Bytes;

use crate::toolkit::{jobs::*, *};

const PHONES: u8 = 4;

/// Something that a front can note of a request: what kind of thing it is, and its value.
type Trait = (&'static str, String);

pub fn with_relay(fronts: u8) -> Setup {
    Setup { shape: Shape { relays: 1, fronts, ..Shape::default() }, ..Setup::default() }
}

pub fn relay(operator: &Operator) -> String {
    operator.cluster.deployment().relays().unwrap().remove(0)
}

pub fn relayed_phone(operator: &Operator, site: u64) -> Phone<MemoryStorage> {
    let config = Config::new(operator.trust.clone(), operator.endorsers.clone(), Limits::for_tests())
        .unhidden()
        .encapsulating();
    Phone::open(config, operator.phone(&[site]).into_storage()).unwrap()
}

fn gateway(operator: &Operator) -> Gateway {
    let path = operator.cluster.deployment().machine("front-1").config(Role::Front);
    let seeds = read_toml::<front::Config>(&path).unwrap().gateway_seeds;
    Gateway::new(seeds.iter().map(|seed| SecretKey::new(seed.bytes()))).unwrap()
}

/// The network of a careless app, which names phone `number` wherever it can, from an address of that phone's own.
pub fn careless(operator: &Operator, to: &str, number: u8, request: &Request) -> Response {
    let (address, mark) = (IpAddr::from([127, 9, 9, 1 + number]), format!("phone-{number}"));
    let mut http = Http::builder().uri(format!("{}?{mark}", request.path)).header("host", &mark);
    for name in ["cookie", "user-agent", "authorization", "forwarded", "x-forwarded-for", "cache-control"] {
        http = http.header(name, &mark);
    }
    http = http.header("content-type", format!("{}; {mark}", request.content_type()));
    http = http.method(if request.body.is_some() { "POST" } else { "GET" });
    let http = http.body(request.body.clone().unwrap_or_default()).unwrap();
    let answer = https_from(operator.cluster.deployment(), address, to, http)?;
    (answer.status() == StatusCode::OK).then(|| answer.into_body())
}

/// All that a front has of a request, but for the bytes that are drawn afresh for each.
fn traits(gateway: &Gateway, Seen { from, head, body }: &Seen) -> Vec<Trait> {
    let mut traits = vec![("address", from.ip().to_string()), ("connection", from.port().to_string())];
    traits.extend(head.headers.iter().map(|header| ("header", format!("{header:?}"))));
    traits.push(("query", format!("{:?} {:?}", head.uri.authority(), head.uri.query())));
    // Tiles are fetched as the log grows, whoever is calling.
    traits.extend(
        Some(head.uri.path()).filter(|path| !path.starts_with("/log/")).map(|path| ("path", path.into())),
    );
    if head.uri.path() == BUNDLE_PATH {
        let header = |upload: &Bytes| Upload::parse(upload).unwrap().header;
        let bundle = decode_batch(body).unwrap();
        traits.extend(
            bundle.iter().map(|upload| ("inside", format!("{:?} of {}", header(upload), upload.len()))),
        );
    } else if !body.is_empty() {
        traits.push(("clear part", format!("{:?} of {}", &body[..7], body.len())));
        let inner = gateway.open_all(&[body]).remove(0).unwrap().request.unwrap();
        let header = Upload::parse(inner.body.as_ref().unwrap()).unwrap().header;
        traits.push(("inside", format!("{} {header:?}", inner.path)));
    }
    traits
}

/// The key of a request's outermost encryption.
fn ephemeral_key(Seen { head, body, .. }: &Seen) -> Option<Bytes> {
    match head.uri.path() {
        BUNDLE_PATH => Some(decode_batch(body).unwrap()[0].slice(1157..1189)),
        _ => (body.len() >= 39).then(|| body.slice(7..39)),
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Uploads {
    Encapsulated,
    Bare,
}

/// Has phones check in at `to`, one at a time, on each of two days. The operator logs an entry before each, so that
/// every phone holds a checkpoint that no other does. Returns the kinds of trait in which a day's check-ins differed.
fn telltales(operator: &Operator, peephole: &Peephole, to: &str, form: Uploads) -> BTreeSet<&'static str> {
    let phone = |site| match form {
        Uploads::Encapsulated => relayed_phone(operator, site),
        Uploads::Bare => operator.phone(&[site]),
    };
    let mut phones: Vec<_> = (0..PHONES.into()).map(phone).collect();
    let (gateway, mut telltales, mut ephemerals) = (gateway(operator), BTreeSet::new(), Vec::new());
    for hour in [0, 24] {
        let (now, mut check_ins) = (operator.advance_to(hour).time, Vec::<BTreeSet<Trait>>::new());
        for (phone, number) in phones.iter_mut().zip(0..) {
            let filler = Build {
                measurement: Hash::of(&[hour as u8, number]),
                commit: "filler".into(),
                compilers: Vec::new(),
            };
            let size = operator.append(&[Entry::Build(filler)]).checkpoint.size;
            until("the entry to be served", || {
                let view = careless(operator, to, 0, &Request::get("/v1/view/0".into(), 0));
                let note = view.map(|view| decode::<View>(&view).unwrap().checkpoint).unwrap_or_default();
                note.lines().nth(1).is_some_and(|line| line.parse::<u64>().unwrap() >= size)
            });
            peephole.take();
            let outcome =
                persist("a receipt", || phone.check_in_with(now, |it| careless(operator, to, number, it)));
            assert!(matches!(outcome, Outcome::Answered { verdict: Verdict::Saved, .. }));
            let (mut seen, mut bundles) = (peephole.take(), BTreeSet::new());
            if form == Uploads::Bare {
                // One that was told to retry is sent again as it was.
                seen.retain(|it| it.head.uri.path() != BUNDLE_PATH || bundles.insert(it.body.clone()));
            }
            ephemerals.extend(seen.iter().filter_map(ephemeral_key));
            check_ins.push(seen.iter().flat_map(|seen| traits(&gateway, seen)).collect());
        }
        let differences = check_ins.iter().flat_map(|traits| traits ^ &check_ins[0]);
        telltales.extend(differences.map(|(kind, _)| kind));
    }
    assert!(ephemerals.len() >= 2 * usize::from(PHONES), "the front has not seen every upload");
    assert_eq!(BTreeSet::from_iter(&ephemerals).len(), ephemerals.len());
    telltales
}

pub fn watched() -> (Operator, Peephole) {
    let operator = with_relay(1).prepare();
    let peephole = Peephole::before(operator.cluster.deployment(), 0);
    operator.open();
    (operator, peephole)
}

#[test]
fn nothing_that_reaches_the_front_tells_phones_apart_or_links_their_check_ins() {
    let (operator, peephole) = watched();
    assert_eq!(telltales(&operator, &peephole, &relay(&operator), Uploads::Encapsulated), BTreeSet::new());
    assert_eq!(uploads(&operator.census().unwrap()), once_each(0..PHONES.into()));
    let log = operator.cluster.deployment().machine("relay-1").log(Role::Relay);
    let log = std::fs::read_to_string(log).unwrap();
    assert!(log.contains("started") && !log.contains("127.9.9.") && !log.contains("phone-"), "{log}");
}

#[test]
fn nor_does_anything_in_a_bundle() {
    let (operator, peephole) = watched();
    assert_eq!(telltales(&operator, &peephole, &relay(&operator), Uploads::Bare), BTreeSet::new());
    assert_eq!(uploads(&operator.census().unwrap()), once_each(0..PHONES.into()));
}

#[test]
fn without_the_relay_the_same_front_tells_the_same_phones_apart() {
    let (operator, peephole) = watched();
    let expected = ["address", "connection", "header", "path", "query"];
    assert_eq!(telltales(&operator, &peephole, &peephole.address, Uploads::Encapsulated), expected.into());
}

#[test]
fn a_front_or_relay_that_offers_a_key_of_its_own_gets_nothing() {
    let operator = with_relay(1).start();
    let own = Gateway::new([SecretKey::new(&[9; 32])]).unwrap();
    let (own_key, honest) = (own.keys().next().unwrap(), operator.offer());
    let attempt = |phone: &mut Phone<MemoryStorage>, lie: &dyn Fn(&mut View)| {
        let mut sent = Vec::new();
        let outcome = phone.check_in_with(operator.now(), |request| match &request.body {
            Some(body) => {
                sent.push((request.path.clone(), body.clone()));
                Some(KeyConfig::of(own_key).encode().into())
            }
            None if request.path.starts_with("/v1/view/") => {
                let mut view: View = decode(&find("a view", || operator.front(request))).unwrap();
                lie(&mut view);
                Some(encode(&view).into())
            }
            None => Some(KeyConfig::of(own_key).encode().into()),
        });
        (outcome.unwrap_err().code(), sent)
    };

    // In an offer that is not on the ledger.
    let unlogged = encode(&Entry::Offer(Offer { gateway: Some(own_key), ..honest.clone() }));
    let swap = |view: &mut View| view.offer.entry = unlogged.clone().into();
    assert_eq!(attempt(&mut relayed_phone(&operator, 1), &swap), ("not-logged", vec![]));

    // In every answer but the view, try after try. The phone neither takes it up nor sends its upload bare.
    let mut phone = relayed_phone(&operator, 2);
    let sent: Vec<_> = (0..3).flat_map(|_| attempt(&mut phone, &|_| ()).1).collect();
    let (paths, bodies): (BTreeSet<_>, BTreeSet<_>) = sent.into_iter().unzip();
    assert_eq!((paths, bodies.len()), ([ohttp_codec::PATH.to_owned()].into(), 3));
    let bodies = Vec::from_iter(bodies);
    assert!(own.open_all(&bodies).iter().all(Result::is_err));
    let inside =
        gateway(&operator).open_all(&bodies).into_iter().map(|opened| opened.unwrap().request.unwrap().body);
    assert!(inside.into_iter().all(|upload| upload.as_ref() == phone.pending()));

    // By logging an offer with no key at all, or one that anybody can open.
    for (serial, gateway) in [(1, None), (2, Some(protocol::PublicKey([0; 32])))] {
        let offer = Entry::Offer(Offer { serial: honest.serial + serial, gateway, ..honest.clone() });
        let (log, mut phone) = (operator.append(std::slice::from_ref(&offer)), relayed_phone(&operator, 3));
        assert_eq!(operator.show(&mut phone, &log, offer.id()).unwrap_err().code(), "no-gateway");
        assert_eq!(phone.last_day(), None, "the day is not used up");
        assert!(operator.show(&mut operator.phone(&[3]), &log, offer.id()).is_ok());
    }
}

/// RFC 9458 by the `ohttp` crate, and RFC 9292 by hand, in the framing that our own code never writes.
fn by_another_implementation(
    operator: &Operator,
    method: &str,
    path: &str,
    body: &[u8],
) -> Option<(u16, Bytes)> {
    let https =
        |request| https_from(operator.cluster.deployment(), [127, 0, 0, 1].into(), &relay(operator), request);
    let keys = https(Http::get(ohttp_codec::PATH).body(Bytes::new()).unwrap())?;
    (keys.status() == StatusCode::OK).then_some(())?;
    assert_eq!(keys.headers()["content-type"], "application/ohttp-keys");
    assert_eq!(keys.body()[5..37], operator.offer().gateway.unwrap().0);

    let field = |bytes: &[u8]| [&(0x8000_0000 | bytes.len() as u32).to_be_bytes()[..], bytes].concat();
    let token = operator.cluster.deployment().token(front::api::Role::Engineer).unwrap();
    let head = [method, "https", "example.org", path, "authorization", &format!("Bearer {}", token.reveal())];
    let (head, chunks) = (head.map(|text| field(text.as_bytes())).concat(), body.chunks(100).flat_map(field));
    let message = [vec![2], head, vec![0], chunks.collect(), vec![0; 20]].concat();

    let client = ohttp::ClientRequest::from_encoded_config_list(keys.body()).unwrap();
    let (sealed, asker) = client.encapsulate(&message).unwrap();
    let request = Http::post(ohttp_codec::PATH).header("content-type", "message/ohttp-req");
    let answer =
        https(request.body(sealed.into()).unwrap()).filter(|answer| answer.status() == StatusCode::OK)?;
    assert_eq!(answer.headers()["content-type"], "message/ohttp-res");

    let mut rest = Bytes::from(asker.decapsulate(answer.body()).unwrap());
    let number = |rest: &mut Bytes| {
        let bytes = rest.split_to(1 << (rest[0] >> 6));
        bytes[1..].iter().fold(usize::from(bytes[0] & 0x3f), |number, byte| number << 8 | usize::from(*byte))
    };
    let (framing, status, header_bytes) = (number(&mut rest), number(&mut rest), number(&mut rest));
    assert_eq!(framing, 1);
    let mut rest = rest.slice(header_bytes..);
    let length = number(&mut rest);
    Some((status as u16, rest.slice(..length)))
}

#[test]
fn another_implementation_gets_a_whole_check_in_through_and_reaches_nothing_else() {
    let operator = with_relay(1).start();
    let ask = |method, path: &str, body: &[u8]| {
        find("an answer", || by_another_implementation(&operator, method, path, body))
    };
    let (mut phone, mut paths) = (operator.phone(&[5]), BTreeSet::new());
    let outcome = persist("a receipt", || {
        phone.check_in_with(operator.now(), |Request { path, body, .. }| {
            let (status, answer) =
                body.as_ref().map_or_else(|| ask("GET", path, &[]), |body| ask("POST", path, body));
            let mut answer = (status == 200).then_some(answer)?;
            // So that the phone must fetch entries too.
            if path.starts_with("/v1/view/") {
                answer = encode(&View { entries: Vec::new(), ..decode(&answer).unwrap() }).into();
            }
            paths.insert(path.split('/').nth(2).unwrap().to_owned());
            Some(answer)
        })
    });
    assert!(matches!(outcome, Outcome::Answered { verdict: Verdict::Saved, .. }));
    assert_eq!(Vec::from_iter(paths), ["entry", "upload", "view"]);

    for path in [
        "/v1/jobs",
        "/",
        "/log/checkpoint",
        ohttp_codec::PATH,
        "/v1/entry/../jobs",
        "/v1/blobs/../../v1/jobs",
    ] {
        let statuses = ["GET", "POST", "DELETE"].map(|method| ask(method, path, &[]).0);
        assert!(statuses.iter().all(|status| [400, 404].contains(status)), "{path}: {statuses:?}");
    }
    operator.end_first_hour();
    assert_eq!(uploads(&operator.census().unwrap()), once_each([5]));
}

#[test]
fn the_relay_makes_the_same_views_as_a_front_and_outlives_either_of_two() {
    let operator = with_relay(2).start();
    let fillers = (0..300u16).map(|number| Build {
        measurement: Hash::of(&number.to_le_bytes()),
        commit: "filler".into(),
        compilers: Vec::new(),
    });
    let size = operator.append(&fillers.map(Entry::Build).collect::<Vec<_>>()).checkpoint.size;
    // The relay keeps to an offer for a minute of witnessed time.
    operator.run_clocks(61.0);
    let (relay, fronts) = (relay(&operator), Vec::from_iter(operator.cluster.with_role(Role::Front)));
    operator.cluster.process("relay-1").unwrap().restart().unwrap();
    for since in [0, 1, 3, 255, 256, 257, size] {
        let request = Request::get(format!("/v1/view/{since}"), 0);
        let same = || {
            careless(&operator, &relay, 0, &request).is_some_and(|it| Some(it) == operator.front(&request))
        };
        until("the same view", same);
    }

    let harms: [&dyn Fn(&deployment::Process); 3] = [&|it| it.kill(), &|it| it.pause(), &|it| it.stop()];
    for (harm, site) in harms.into_iter().zip(0..) {
        let front = fronts[site as usize % 2];
        harm(front);
        let mut phone = relayed_phone(&operator, site);
        persist("a receipt", || {
            phone.check_in_with(operator.log().time, |it| careless(&operator, &relay, 0, it))
        });
        front.restart().unwrap();
    }
}

/// A phone that read a stale view would seal its day for a slot that may have closed.
#[test]
fn a_relay_that_hears_from_no_front_stops_showing_its_view() {
    let operator = with_relay(1).start();
    let view = || careless(&operator, &relay(&operator), 0, &Request::get("/v1/view/0".into(), 0));
    find("a view", view);
    let front = operator.cluster.process("front-1").unwrap();
    front.kill();
    until("a refusal", || view().is_none());
    front.restart().unwrap();
    find("a view again", view);
}
