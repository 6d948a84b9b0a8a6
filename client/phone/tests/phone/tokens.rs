//! Fetching tokens ahead, and spending them.

use std::collections::BTreeSet;

use phone::{Destination, File, MemoryStorage, Outcome, Phone, Request, Response, Storage};
use protocol::{Day, Entry, IssuerKey, OfferedKey, RunLength, Slot, Upload, Weight};

use crate::{
    issuer,
    world::{FIRST_DAY, World, drop_tokens, job, warning},
};

fn days(ahead: impl IntoIterator<Item = u32>) -> Vec<Day> {
    ahead.into_iter().map(|ahead| Day(FIRST_DAY.0 + ahead)).collect()
}

fn start() -> (World, Phone<MemoryStorage>) {
    let world = World::new([job("a")]).with_tokens();
    let phone = world.phone();
    (world, phone)
}

fn fetch(world: &mut World, phone: &mut Phone<MemoryStorage>) -> Outcome {
    world.fetch_tokens_via(phone, |_, response| response).unwrap()
}

fn asked(world: &World) -> Vec<&Request> {
    world.requests.iter().filter(|request| request.to == Destination::Issuer).collect()
}

#[test]
fn with_no_token_a_check_in_keeps_its_warnings_and_does_not_call_the_issuer() {
    let (mut world, mut phone) = start();
    phone.record(warning(7)).unwrap();
    assert_eq!(world.refusal(&mut phone), "no-token");
    assert!(asked(&world).is_empty());
    world.pass(24);
    assert_eq!(fetch(&mut world, &mut phone), Outcome::Stocked { days: 3 });
    assert_eq!(world.collect(&mut phone), [[(7, vec![1])]]);
    assert_eq!((phone.token_days(), world.refusal(&mut phone)), (days([2, 3]), "day-used"));
    assert_eq!((fetch(&mut world, &mut phone), asked(&world).len()), (Outcome::Stocked { days: 2 }, 3));
}

#[test]
fn tokens_fetched_ahead_last_through_two_days_without_the_issuer() {
    let (mut world, mut phone) = start();
    fetch(&mut world, &mut phone);
    world.collect(&mut phone);
    for _ in 0..2 {
        world.pass(24);
        world.collect(&mut phone);
        assert_eq!(world.fetch_tokens_via(&mut phone, drop_tokens).unwrap_err().code(), "unissued");
    }
    world.pass(24);
    assert_eq!(world.refusal(&mut phone), "no-token");
    // The issuer heard those requests, and will sign no others.
    fetch(&mut world, &mut phone);
    assert_eq!(phone.token_days(), days([3, 4, 5]));
}

#[test]
fn a_request_for_a_day_that_is_over_is_not_sent_again() {
    let (mut world, mut phone) = start();
    assert_eq!(world.fetch_tokens_via(&mut phone, drop_tokens).unwrap_err().code(), "unissued");
    world.pass(48);
    world.requests.clear();
    assert_eq!((fetch(&mut world, &mut phone), asked(&world).len()), (Outcome::Stocked { days: 3 }, 3));
}

#[test]
fn an_answer_under_another_key_is_no_token_and_the_other_days_are_kept() {
    let (mut world, mut phone) = start();
    let today = format!("/v1/tokens/{}", FIRST_DAY.0);
    let answers: [fn(&[u8]) -> Response; 3] = [
        |request| issuer::sign(Day(FIRST_DAY.0 + 3), request).or(Some(vec![1; 256].into())),
        |_| Some(vec![0xff; 256].into()),
        |_| Some(vec![].into()),
    ];
    for answer in answers {
        let lie = |request: &Request, honest| {
            if request.path == today { answer(request.body.as_ref()?) } else { honest }
        };
        assert_eq!(world.fetch_tokens_via(&mut phone, lie).unwrap_err().code(), "forged-token");
        assert_eq!((phone.token_days(), world.refusal(&mut phone)), (days([1, 2]), "no-token"));
    }
    fetch(&mut world, &mut phone);
    world.collect(&mut phone);
}

#[test]
fn a_second_key_for_a_day_gets_neither_a_request_nor_an_upload() {
    let (mut world, mut phone) = start();
    fetch(&mut world, &mut phone);
    world.offer.issuers[0] = issuer::key(Day(FIRST_DAY.0 + 3));
    world.publish();
    assert_eq!(world.refusal(&mut phone), "issuer-key-changed");
    fetch(&mut world, &mut phone);
    assert_eq!(asked(&world).len(), 3);
}

#[test]
fn nothing_is_asked_under_an_offer_that_fails_a_check() {
    let (mut world, mut phone) = start();
    world.cosigners = 2;
    assert_eq!(world.fetch_tokens_via(&mut phone, drop_tokens).unwrap_err().code(), "unwitnessed");
    (world.cosigners, world.offer.builds) = (4, vec![]);
    world.publish();
    assert_eq!(world.fetch_tokens_via(&mut phone, drop_tokens).unwrap_err().code(), "unlogged-build");
    assert!(asked(&world).is_empty());
}

#[test]
fn a_modulus_that_is_no_rsa_key_gives_no_token_and_no_panic() {
    let mut world = World::new([job("a")]);
    world.offer.issuers = vec![IssuerKey::new(&[0xff; 256]).unwrap()];
    world.publish();
    let codes = (0..100).map(|_| world.fetch_tokens_via(&mut world.phone(), drop_tokens).unwrap_err().code());
    assert_eq!(codes.collect::<BTreeSet<_>>(), ["bad-offer", "unissued"].into());
}

/// The world checks every upload's token, and its place.
#[test]
fn the_token_picks_the_key_of_the_upload_but_not_the_one_read_in_a_refresh() {
    let (mut world, _) = start();
    world.offer.keys = [5, 3, 4]
        .map(|weight| {
            let key = world.key();
            OfferedKey { id: world.log(Entry::Key(key)), weight: Weight::new(weight).unwrap() }
        })
        .into();
    world.publish();
    for _ in 0..60 {
        let mut phone = world.phone();
        world.issuer = Some(Default::default());
        fetch(&mut world, &mut phone);
        world.collect(&mut phone);
    }
    let keys: BTreeSet<_> =
        world.posts().iter().map(|upload| Upload::parse(upload).unwrap().header.key).collect();
    assert_eq!(keys.len(), 3);

    let mut phone = world.phone();
    world.issuer = Some(Default::default());
    fetch(&mut world, &mut phone);
    world.requests.clear();
    for _ in 0..60 {
        let mut meddle = crate::world::edit_view(|view| view.entries.clear());
        phone.refresh_with(world.time, |request| meddle(request, world.serve(request))).unwrap();
    }
    let read: BTreeSet<_> =
        world.requests.iter().map(|request| &request.path).filter(|path| path.contains("entry")).collect();
    assert_eq!(read.len(), 3);
}

#[test]
fn a_spent_token_and_an_opt_out_leave_no_nonce_on_the_phone() {
    let (mut world, mut phone) = start();
    fetch(&mut world, &mut phone);
    let state =
        |phone: &Phone<MemoryStorage>| phone.clone().into_storage().read(File::State).unwrap().unwrap();
    let before = state(&phone);
    world.collect(&mut phone);
    let plaintext = world.open(&world.posts()[0]).plaintext;
    let nonce = &plaintext[plaintext.len() - protocol::TOKEN_BYTES + 2..][..32];
    let holds = |file: &[u8]| file.windows(32).any(|bytes| bytes == nonce);
    assert!(holds(&before) && !holds(&state(&phone)));
    phone.opt_out().unwrap();
    assert!(
        state(&phone).len() < 3 * 36 + 17 + 89,
        "it holds more than its three recovery secrets, a few flags and an empty coverage"
    );
    assert_eq!(world.fetch_tokens_via(&mut phone, drop_tokens).unwrap_err().code(), "opted-out");
}

/// On the first day of a run of 16.
fn start_of_a_run() -> World {
    let mut world = World::with_runs_of(RunLength::DEFAULT, [job("a")]).with_tokens();
    world.pass(24 * u64::from(16 - FIRST_DAY.0 % 16));
    world
}

#[test]
fn a_phone_that_checks_in_daily_calls_the_issuer_once_a_run_and_nobody_else_to_do_so() {
    let mut world = start_of_a_run();
    let mut phone = world.phone();
    fetch(&mut world, &mut phone);
    for _ in 0..48 {
        world.requests.clear();
        fetch(&mut world, &mut phone);
        assert_eq!(world.requests.len(), asked(&world).len());
        world.collect(&mut phone);
        world.pass(24);
    }
    assert_eq!(world.issuer.unwrap().issued.len(), 4);
}

#[test]
fn the_fleets_fetches_are_spread_evenly_over_the_run_before() {
    let mut world = start_of_a_run();
    let mut phones: Vec<_> = (0..390).map(|_| world.phone()).collect();
    phones.iter_mut().for_each(|phone| _ = world.refresh(phone).unwrap());
    let next_run = format!("/v1/tokens/{}", Slot::at(world.time).day().0 + 16);
    let mut fetches = Vec::new();
    for _ in 0..16 {
        let asks = |phone: &mut Phone<MemoryStorage>| match phone.fetch_tokens(world.time).unwrap() {
            phone::Step::Send(requests) => requests.iter().any(|request| request.path == next_run),
            phone::Step::Done(_) => false,
        };
        let waiting = phones.len();
        phones.retain_mut(|phone| !asks(phone));
        fetches.push(waiting - phones.len());
        world.pass(24);
    }
    // Thirty a day are expected, give or take six standard deviations.
    assert!(fetches[1..14].iter().all(|count| (1..=62).contains(count)), "{fetches:?}");
    assert_eq!((fetches[0], &fetches[14..], phones.len()), (0, &[0, 0][..], 0));
}

#[test]
fn a_phone_that_slept_through_two_runs_reads_the_ledger_before_it_asks() {
    let mut world = start_of_a_run();
    let mut phone = world.phone();
    fetch(&mut world, &mut phone);
    world.pass(24 * 33);
    world.requests.clear();
    assert_eq!(fetch(&mut world, &mut phone), Outcome::Stocked { days: 15 + 16 * (asked(&world).len() - 1) });
    world.collect(&mut phone);
}

#[test]
fn without_tokens_a_fetch_asks_the_issuer_nothing() {
    let mut world = World::new([job("a")]);
    let mut phone = world.phone();
    assert_eq!((fetch(&mut world, &mut phone), asked(&world).len()), (Outcome::Stocked { days: 0 }, 0));
}
