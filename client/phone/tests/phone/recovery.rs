//! A reinstall or an opt-out costs a phone no token, and no token pays for two uploads in a day.

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    io,
    rc::Rc,
};

use bytes::Bytes;
use phone::{Blinding, File, MemoryStorage, Phone, Step, Storage};
use protocol::{Day, Hash, IssuerKey, RunLength, Slot, TOKEN_BYTES, Upload};
use rand::{RngExt, SeedableRng};

use crate::{
    issuer::conflict_with,
    metering::{Restored, real_config, two_uploads},
    world::{World, job, warning},
};

/// A device's place for the secret.
type Vault = Rc<RefCell<MemoryStorage>>;

/// One installation's files.
struct Installed<S>(S, Vault, phone::Place);

impl<S: Storage> Storage for Installed<S> {
    fn read(&mut self, file: File) -> io::Result<Option<Bytes>> {
        if file == File::Secret { self.1.borrow_mut().read(file) } else { self.0.read(file) }
    }

    fn write(&mut self, file: File, bytes: Bytes) -> io::Result<()> {
        if file == File::Secret { self.1.borrow_mut().write(file, bytes) } else { self.0.write(file, bytes) }
    }

    fn overwrite(&mut self, file: File, offset: usize, bytes: Bytes) -> io::Result<()> {
        self.0.overwrite(file, offset, bytes)
    }

    fn holds_a_copy(&mut self) -> io::Result<bool> {
        self.0.holds_a_copy()
    }

    fn place(&self) -> phone::Place {
        self.2
    }
}

type App = Phone<Installed<Restored>>;

fn install(world: &World, vault: &Vault) -> App {
    install_at(0, world.config(), vault)
}

fn install_at(place: u8, config: phone::Config, vault: &Vault) -> App {
    Phone::open(config, Installed(Restored(MemoryStorage::default(), false), vault.clone(), [place; 16]))
        .unwrap()
}

/// One that cannot know whether it is the first.
fn install_real(world: &World, vault: &Vault) -> App {
    let mut app = install_at(0, real_config(world), vault);
    app.opt_in().unwrap();
    app
}

/// Returns the app, and a copy of its folder on the device that has `vault`.
fn copy(world: &World, app: App, vault: &Vault) -> [App; 2] {
    let files = app.into_storage();
    let copy = Installed(Restored(files.0.0.clone(), true), vault.clone(), files.2);
    [files, copy].map(|files| Phone::open(world.config(), files).unwrap())
}

fn with_long_runs(jobs: impl IntoIterator<Item = protocol::Job>) -> World {
    World::with_runs_of(RunLength::DEFAULT, jobs).with_tokens()
}

fn fetch(world: &mut World, app: &mut App) -> Result<(), &'static str> {
    world.fetch_tokens_via(app, |_, response| response).map(drop).map_err(|why| why.code())
}

#[test]
fn a_reinstalled_app_gets_its_token_again_and_keeps_its_events_for_the_next_day() {
    let (mut world, vault) = (with_long_runs([two_uploads(0, 28), two_uploads(1, 28)]), Vault::default());
    let mut first = install(&world, &vault);
    fetch(&mut world, &mut first).unwrap();
    world.collect(&mut first);

    let mut other_device = install(&world, &Vault::default());
    assert_eq!(fetch(&mut world, &mut other_device), Err("unissued"));

    let mut second = install(&world, &vault);
    second.record(warning(1)).unwrap();
    fetch(&mut world, &mut second).unwrap();
    assert_eq!(world.refusal(&mut second), "day-used");
    world.pass(24);
    assert_eq!(world.collect(&mut second), [vec![], vec![(1, vec![1])]], "only the job that began since");
}

#[test]
fn a_phone_that_opts_out_and_in_gets_its_token_again_without_a_vault_and_still_sends_nothing() {
    let (mut world, vault) = (with_long_runs([job("a")]), Vault::default());
    let mut app = install(&world, &vault);
    fetch(&mut world, &mut app).unwrap();
    world.collect(&mut app);
    app.opt_out().unwrap();
    vault.take();
    app.opt_in().unwrap();
    fetch(&mut world, &mut app).unwrap();
    assert_eq!(world.refusal(&mut app), "day-used");
    world.pass(24);
    app.record(warning(1)).unwrap();
    assert_eq!(world.collect(&mut app), [[]]);
}

#[test]
fn a_copy_of_the_folder_has_the_token_only_on_the_same_device() {
    let (mut world, vault) = (with_long_runs([job("a")]), Vault::default());
    let mut app = install(&world, &vault);
    fetch(&mut world, &mut app).unwrap();
    let [app, mut elsewhere] = copy(&world, app, &Vault::default());
    assert_eq!(world.refusal(&mut elsewhere), "no-token");
    assert_eq!(fetch(&mut world, &mut elsewhere), Err("unissued"));

    let [_, mut here] = copy(&world, app, &vault);
    fetch(&mut world, &mut here).unwrap();
    assert_eq!(world.refusal(&mut here), "day-used");
    world.pass(24);
    world.collect(&mut here);
}

#[test]
fn no_token_is_in_two_uploads_of_one_day_however_installations_come_and_take_turns() {
    let mut uploads = 0;
    for seed in 0..20 {
        let mut dice = rand_chacha::ChaCha8Rng::seed_from_u64(seed);
        let (mut world, vaults) = (with_long_runs([job("a")]), [Vault::default(), Vault::default()]);
        let mut apps = vec![install(&world, &vaults[0])];
        for _ in 0..150 {
            let (place, vault) = (dice.random_range(0..apps.len()), &vaults[dice.random_range(0..4) / 3]);
            let app = &mut apps[place];
            match dice.random_range(0..30) {
                0 => apps.push(install(&world, vault)),
                1 => {
                    let both = copy(&world, apps.swap_remove(place), vault);
                    apps.extend(both);
                }
                2 => app.opt_out().and_then(|()| app.opt_in()).unwrap(),
                3..6 if apps.len() > 1 => drop(apps.swap_remove(place)),
                3..12 => _ = fetch(&mut world, &mut apps[place]),
                12..24 => _ = world.check_in(&mut apps[place]),
                _ => world.pass(dice.random_range(1..20)),
            }
        }
        let mut spent = BTreeMap::new();
        for upload in world.posts() {
            let (day, plaintext) =
                (Upload::parse(&upload).unwrap().header.slot.day(), world.open(&upload).plaintext);
            let token = plaintext[plaintext.len() - TOKEN_BYTES..].to_vec();
            assert!(spent.insert((day, token), ()).is_none(), "seed {seed} spent a token twice on {day:?}");
        }
        uploads += spent.len();
    }
    assert!(uploads > 100, "only {uploads} uploads");
}

/// Two installations on one device, of which the second holds the secret, half an hour before a midnight within a run.
fn before_midnight() -> (World, [App; 2]) {
    let (mut world, vault) = (with_long_runs([job("a")]), Vault::default());
    let mut apps = [install(&world, &vault), install(&world, &vault)];
    for _ in 0..2 {
        apps.iter_mut().for_each(|app| fetch(&mut world, app).unwrap());
        world.pass(24);
    }
    world.time = Slot::at(world.time).day().slots().start.plus(23).time() + 1800;
    (world, apps)
}

#[test]
fn an_installation_that_wakes_with_yesterdays_view_does_not_spend_a_token_that_has_been_spent_today() {
    let (mut world, [mut sleeper, mut holder]) = before_midnight();
    let Ok(Step::Send(requests)) = sleeper.check_in(world.time) else { panic!("it asks for a view") };
    let view = world.serve(&requests[0]);
    world.pass(1);
    world.collect(&mut holder);
    drop(sleeper.resume(vec![view]));
    assert_eq!(world.refusal(&mut sleeper), "day-used");
    world.pass(24);
    world.collect(&mut sleeper);
}

#[test]
fn a_slow_clock_and_a_stale_view_do_not_hide_the_day_on_which_a_token_was_spent() {
    let (mut world, [_, mut holder]) = before_midnight();
    let mut yesterday = world.clone();
    world.pass(1);
    world.collect(&mut holder);
    let mut reinstalled = install(&world, &holder.into_storage().1);
    fetch(&mut yesterday, &mut reinstalled).unwrap();
    assert_eq!(world.refusal(&mut reinstalled), "day-used");
}

#[test]
fn an_installation_that_loses_the_secret_during_a_check_in_seals_nothing() {
    let (mut world, [mut other, mut holder]) = before_midnight();
    world.pass(1);
    // The phone must fetch it after its view.
    world.offer.jobs = vec![world.log(protocol::Entry::Job(job("b")))];
    world.publish();
    let (mut elsewhere, mut requests) = (world.clone(), 0);
    let code = world.refusal_via(&mut holder, |_, response| {
        requests += 1;
        if requests == 2 {
            fetch(&mut elsewhere, &mut other).unwrap();
        }
        response
    });
    assert_eq!(code, "out-of-date");
}

/// A later version must make the same request, or an update and a reinstall together would lose the token.
#[test]
fn a_request_follows_from_the_secret_the_deployment_the_run_and_the_key_as_the_protocol_says() {
    let request = |secret: u8, trust: u8, run, key: u8| {
        let modulus = [&[0xc0; 255][..], &[key]].concat();
        let key = IssuerKey::new(&modulus).unwrap();
        Hash::of(&Blinding::derive(&[secret; 32], &key, &Hash([trust; 32]), Day(run)).unwrap().request())
    };
    let pinned = request(1, 2, 20_000, 23);
    assert_eq!(pinned.to_string(), "3efc263dead1d32dde664f0a55ddf236cf500369765fc109473697d9caa3c347");
    for other in [
        request(9, 2, 20_000, 23),
        request(1, 9, 20_000, 23),
        request(1, 2, 20_016, 23),
        request(1, 2, 20_000, 29),
    ] {
        assert_ne!(other, pinned);
    }
}

/// Records a warning, checks in and goes on to the next day. Returns whether the first job was told of it.
fn tells(world: &mut World, app: &mut App) -> bool {
    app.record(warning(1)).unwrap();
    let is_told = world.check_in(app).is_ok() && !world.read(world.posts().last().unwrap())[0].is_empty();
    world.pass(24);
    is_told
}

#[test]
fn a_reinstall_with_a_slow_clock_and_an_old_view_gives_no_job_a_second_budget() {
    let (mut world, vault) = (with_long_runs([two_uploads(1, 28)]), Vault::default());
    let (mut past, mut told) = (world.clone(), 0);
    world.pass(24);
    for _installation in 0..3 {
        let mut app = install_real(&world, &vault);
        fetch(&mut past, &mut app).unwrap();
        told += (0..3).filter(|_| tells(&mut world, &mut app)).count();
    }
    assert_eq!(told, 2);
}

#[test]
fn a_restore_with_a_slow_clock_and_an_old_view_gives_no_job_a_second_budget() {
    let (mut world, vault) = (with_long_runs([two_uploads(33, 28)]), Vault::default());
    let (mut past, mut app) = (world.clone(), install_real(&world, &vault));
    fetch(&mut past, &mut app).unwrap();
    let [mut app, mut backup] = copy(&world, app, &vault);
    world.pass(33 * 24);
    fetch(&mut world, &mut app).unwrap();
    assert_eq!((0..3).filter(|_| tells(&mut world, &mut app)).count(), 2);
    fetch(&mut past, &mut backup).unwrap();
    fetch(&mut world, &mut backup).unwrap();
    assert_eq!((0..3).filter(|_| tells(&mut world, &mut backup)).count(), 0);
}

#[test]
fn a_folder_that_is_moved_aside_and_back_answers_no_job_twice_a_day_without_tokens() {
    let (mut world, vault) = (World::new([job("a")]), Vault::default());
    let mut apps = [(); 2].map(|()| install_real(&world, &vault));
    apps.iter_mut().for_each(|app| _ = world.refresh(app).unwrap());
    world.pass(24);
    world.collect(&mut apps[1]);
    assert_eq!(world.check_in(&mut apps[0]).unwrap_err().code(), "day-used");
}

#[test]
fn a_second_account_on_a_device_never_sends_the_request_of_the_first() {
    for is_reinstalled in [false, true] {
        let (mut first, vault) = (with_long_runs([job("a")]), Vault::default());
        let (mut second, mut app) = (first.clone(), install(&first, &vault));
        fetch(&mut first, &mut app).unwrap();
        app.opt_out().and_then(|()| app.opt_in()).unwrap();
        if is_reinstalled {
            app = install(&first, &vault);
        }
        second.fetch_tokens_via(&mut app, crate::world::drop_tokens).unwrap_err();
        fetch(&mut second, &mut app).unwrap();
        assert!(second.requests.iter().all(|it| it.body.is_none() || !first.requests.contains(it)));
        app.opt_out().and_then(|()| app.opt_in()).unwrap();
        fetch(&mut first, &mut app).expect("the first account gets its token again");
    }
}

#[test]
fn two_folders_with_one_vault_upload_once_a_day_for_each_account() {
    for accounts in [1, 2] {
        let (mut world, vault) = (with_long_runs([job("a")]), Vault::default());
        let mut apps = [0, 1].map(|place| install_at(place, world.config(), &vault));
        for app in &mut apps {
            fetch(&mut world, app).unwrap();
            world.issuer = if accounts == 2 { Some(Default::default()) } else { world.issuer };
        }
        for _ in 0..4 {
            world.pass(24);
            apps.reverse();
            assert_eq!(apps.iter_mut().filter_map(|app| world.check_in(app).ok()).count(), accounts);
        }
        let token = |upload: &Bytes| world.open(upload).plaintext.last_chunk::<TOKEN_BYTES>().copied();
        assert_eq!(
            world.posts().iter().map(token).collect::<std::collections::BTreeSet<_>>().len(),
            accounts
        );
    }
}

#[test]
fn a_vault_of_format_1_gives_a_reinstalled_app_its_token_and_the_day_on_which_that_was_used() {
    let mut world = with_long_runs([job("a")]);
    let (vault, request) = with_vault_of_format_1(&world);
    let (today, request) = (Slot::at(world.time).day(), request(&world));
    world.issuer.as_mut().unwrap().answer(today, &request);
    let mut app = install_at(1, world.config(), &vault);
    fetch(&mut world, &mut app).unwrap();
    assert_eq!(world.refusal(&mut app), "day-used");
    world.pass(24);
    world.collect(&mut app);
}

/// A device with a vault of format 1, whose one secret gave the request for every run.
fn with_vault_of_format_1(world: &World) -> (Vault, impl Fn(&World) -> Bytes + use<>) {
    let (vault, secret) = (Vault::default(), [7; 32]);
    let body = protocol::encode(&(secret, [8u8; 16], Some(Slot::at(world.time).day())));
    vault.borrow_mut().write(File::Secret, crate::formats::framed(File::Secret, 1, &body)).unwrap();
    let request = move |world: &World| {
        let run = RunLength::DEFAULT.run_of(Slot::at(world.time).day());
        Blinding::derive(&secret, &world.offer.issuers[0], &world.trust.digest(), run).unwrap().request()
    };
    (vault, request)
}

#[test]
fn a_token_that_the_last_release_fetched_is_recovered_though_no_hint_names_it() {
    for is_named in [false, true] {
        let mut world = with_long_runs([job("a")]);
        let (vault, request) = with_vault_of_format_1(&world);
        let (today, request) = (Slot::at(world.time).day(), request(&world));
        world.issuer.as_mut().unwrap().answer(today, &request);
        let mut app = install_at(1, world.config(), &vault);
        is_named.then(|| app.name_account("alice"));
        for _ in 0..2 {
            // An earlier issuer's line gives a hint that names nothing.
            let outcome = world.fetch_tokens_via(&mut app, |_, response| {
                let of_nothing = || conflict_with(&[&request[..3], &[7; 256]].concat());
                response.map(|body| if body == conflict_with(&request) { of_nothing() } else { body })
            });
            outcome.unwrap();
            world.pass(24);
            world.collect(&mut app);
            app.opt_out().and_then(|()| app.opt_in()).unwrap();
        }
    }
}

#[test]
fn the_last_releases_secret_is_tried_only_for_the_runs_that_it_can_have_fetched() {
    let mut world = with_long_runs([]);
    let (vault, request) = with_vault_of_format_1(&world);
    let is_tried = [(); 3].map(|()| {
        let [mut elsewhere, mut app] = [&Vault::default(), &vault].map(|vault| install(&world, vault));
        world.issuer = Some(Default::default());
        fetch(&mut world, &mut elsewhere).unwrap();
        assert_eq!(fetch(&mut world, &mut app), Err("unissued"));
        let request = Some(request(&world));
        world.pass((24 * RunLength::DEFAULT.days()).into());
        world.requests.iter().any(|it| it.body == request)
    });
    assert_eq!(is_tried, [true, true, false]);
}

#[test]
fn that_limit_holds_though_the_vault_keeps_nothing() {
    let mut world = with_long_runs([]);
    let (vault, request) = with_vault_of_format_1(&world);
    let mut app = install(&world, &vault);
    world.refresh(&mut app).unwrap();
    // A state of format 2 that has nothing but that secret.
    let mut files = app.into_storage();
    let body = [&[0; 17][..], &[1], &[7; 32], &[8; 16], &[0; 2]].concat();
    let padded = [&(body.len() as u32).to_le_bytes()[..], &body].concat();
    files
        .write(File::State, crate::formats::framed(File::State, 2, &protocol::encode(&(padded, 0u8))))
        .unwrap();
    let mut app = Phone::open(world.config(), files).unwrap();
    let is_tried = [(); 3].map(|()| {
        vault.take();
        world.issuer = Some(Default::default());
        let mut elsewhere = install(&world, &Vault::default());
        fetch(&mut world, &mut elsewhere).unwrap();
        app.opt_out().and_then(|()| app.opt_in()).unwrap();
        assert_eq!(fetch(&mut world, &mut app), Err("unissued"));
        let request = Some(request(&world));
        world.pass((24 * RunLength::DEFAULT.days()).into());
        world.refresh(&mut app).unwrap();
        world.requests.iter().any(|it| it.body == request)
    });
    assert_eq!(is_tried, [true, true, false]);
}

/// Whether an account whose issuer gives every request the 409 `of` another account's is made to send that very request.
fn is_linked(of: impl Fn(&[u8]) -> Bytes, names: Option<[&str; 2]>) -> bool {
    let (mut first, vault) = (with_long_runs([]), Vault::default());
    let (mut second, mut apps) = (first.clone(), [(); 2].map(|()| install(&first, &vault)));
    apps.iter_mut().zip(names.into_iter().flatten()).for_each(|(app, name)| app.name_account(name));
    fetch(&mut first, &mut apps[0]).unwrap();
    let firsts = first.requests.iter().find_map(|it| it.body.clone()).unwrap();
    for _ in 0..3 {
        _ = second.fetch_tokens_via(&mut apps[1], |request, response| {
            if request.body.is_some() { Some(of(&firsts)) } else { response }
        });
    }
    second.requests.iter().any(|it| it.body.as_ref() == Some(&firsts))
}

#[test]
fn an_issuer_that_answers_409_is_not_sent_another_accounts_request() {
    let without_hint = |_: &[u8]| hint::Conflict::new(None).body().into();
    let of_another_request = |request: &[u8]| conflict_with(&[&request[..3], &[7; 256]].concat());
    assert!(!is_linked(without_hint, None) && !is_linked(of_another_request, None));
    assert!(!is_linked(conflict_with, Some(["alice", "bob"])));
}

#[test]
#[should_panic(expected = "the guess was confirmed")]
fn known_issue_ph8_an_issuer_cannot_test_a_guess_that_two_unnamed_accounts_share_a_device() {
    assert!(!is_linked(conflict_with, None), "the guess was confirmed");
}

#[test]
#[should_panic(expected = "the token is not recovered")]
fn known_issue_ph70b_an_app_that_was_updated_before_the_issuer_recovers_the_token_that_it_fetched_then() {
    let (mut world, vault) = (with_long_runs([]), Vault::default());
    let mut apps = [(); 2].map(|()| install(&world, &vault));
    fetch(&mut world, &mut apps[0]).unwrap();
    let outcome = world.fetch_tokens_via(&mut apps[1], |_, response| {
        let without_hint = |_| hint::Conflict::new(None).body().into();
        response.map(|body| hint::Conflict::parse(&body).map_or(body, without_hint))
    });
    assert!(outcome.is_ok(), "the token is not recovered");
}

#[test]
fn a_vault_that_seemed_empty_once_still_gives_a_reinstalled_app_its_token() {
    let (mut world, vault) = (with_long_runs([]), Vault::default());
    let mut apps = [(); 2].map(|()| install(&world, &vault));
    fetch(&mut world, &mut apps[0]).unwrap();
    let kept = vault.take();
    assert_eq!(fetch(&mut world, &mut apps[1]), Err("unissued"));
    vault.replace(kept);
    fetch(&mut world, &mut apps[1]).unwrap();
}

#[test]
fn another_device_gets_no_token_unless_the_issuer_knows_it_for_a_new_handset() {
    let mut world = with_long_runs([]);
    let fetched = [(); 2].map(|()| {
        let mut device = install(&world, &Vault::default());
        fetch(&mut world, &mut device)
    });
    assert_eq!(fetched, [Ok(()), Err("unissued")]);
}

/// The days on which one token is in two uploads, of 64 on which two devices of one account fetch and check in. The second gets
/// the first's vault on day 1. From then on each gets the other's before its turn, if that `is_synced`.
fn days_with_one_token_twice(is_synced: bool, place: u8) -> Vec<u32> {
    let (mut world, vaults) = (with_long_runs([]), [Vault::default(), Vault::default()]);
    let mut apps = [install(&world, &vaults[0]), install_at(place, world.config(), &vaults[1])];
    let first_day = Slot::at(world.time).day();
    for (day, turn) in (0..64).flat_map(|day| [(day, 0), (day, 1)]).filter(|it| *it != (0, 1)) {
        if (day, turn) == (1, 1) || is_synced && day > 0 && (day, turn) != (1, 0) {
            vaults[turn].replace(vaults[1 - turn].borrow().clone());
        }
        _ = fetch(&mut world, &mut apps[turn]);
        _ = world.check_in(&mut apps[turn]);
        world.pass(if day == 0 || turn == 1 { 24 } else { 0 });
    }
    let mut spent = BTreeSet::new();
    let again = world.posts().into_iter().filter_map(|upload| {
        let (day, plaintext) =
            (Upload::parse(&upload).unwrap().header.slot.day(), world.open(&upload).plaintext);
        (!spent.insert((day, plaintext[plaintext.len() - TOKEN_BYTES..].to_vec())))
            .then_some(day.0 - first_day.0)
    });
    again.collect()
}

#[test]
fn a_synced_vault_spends_a_token_twice_only_while_the_sync_lags_and_the_copied_tokens_last() {
    for place in [0, 1] {
        assert_eq!(days_with_one_token_twice(true, place), [0u32; 0]);
        let days = days_with_one_token_twice(false, place);
        assert!(!days.is_empty() && days.iter().all(|day| *day <= 2 * RunLength::DEFAULT.days()), "{days:?}");
    }
}

#[test]
#[should_panic(expected = "the token is in two uploads")]
fn known_issue_jn31_two_devices_with_copies_of_one_vault_do_not_both_upload_in_a_day() {
    let (mut world, vault) = (with_long_runs([]), Vault::default());
    let mut first = install(&world, &vault);
    fetch(&mut world, &mut first).unwrap();
    let mut second = install(&world, &Rc::new((*vault).clone()));
    fetch(&mut world, &mut second).unwrap();
    world.pass(48);
    world.collect(&mut first);
    assert!(world.check_in(&mut second).is_err(), "the token is in two uploads");
}

#[test]
fn accounts_share_no_request_named_or_not_and_a_reinstall_still_gets_its_token() {
    for are_named in [true, false] {
        let (mut alices, vault) = (with_long_runs([]), Vault::default());
        let mut bobs = alices.clone();
        let sign_in = |world: &mut World, name, vault: &Vault| {
            let mut app = install(world, vault);
            are_named.then(|| app.name_account(name));
            fetch(world, &mut app)
        };
        sign_in(&mut alices, "alice", &vault).unwrap();
        sign_in(&mut bobs, "bob", &Vault::default()).unwrap();
        // More than the vault has room for.
        (0..30).for_each(|_| assert_eq!(sign_in(&mut bobs, "bob", &vault), Err("unissued")));
        assert!(are_apart(&alices, &bobs));
        sign_in(&mut alices, "alice", &vault).unwrap();
    }
}

fn are_apart(one: &World, other: &World) -> bool {
    one.requests.iter().all(|it| it.body.is_none() || !other.requests.contains(it))
}

#[test]
fn a_request_that_was_refused_is_not_sent_for_the_next_account_named_or_not() {
    for are_named in [true, false] {
        let mut alices = with_long_runs([]);
        let mut bobs = alices.clone();
        let [mut elsewhere, mut app] = [(); 2].map(|()| install(&alices, &Vault::default()));
        fetch(&mut alices, &mut elsewhere).unwrap();
        are_named.then(|| app.name_account("alice"));
        assert_eq!(fetch(&mut alices, &mut app), Err("unissued"));
        are_named.then(|| app.name_account("bob"));
        fetch(&mut bobs, &mut app).unwrap();
        assert!(are_apart(&alices, &bobs));
    }
}

#[test]
fn a_request_that_got_no_answer_is_sent_again_only_for_its_own_named_account() {
    let mut alices = with_long_runs([]);
    let (mut bobs, mut app) = (alices.clone(), install(&alices, &Vault::default()));
    for (world, name) in [(&mut alices, "alice"), (&mut bobs, "bob")] {
        app.name_account(name);
        world.fetch_tokens_via(&mut app, crate::world::drop_tokens).unwrap_err();
    }
    app.name_account("alice");
    fetch(&mut alices, &mut app).expect("hers was signed, and the phone finds it again");
    assert!(are_apart(&alices, &bobs));
}

#[test]
fn a_token_that_was_fetched_before_the_app_named_its_account_is_recovered() {
    let mut world = with_long_runs([]);
    let mut app = install(&world, &Vault::default());
    fetch(&mut world, &mut app).unwrap();
    app.name_account("alice");
    app.opt_out().and_then(|()| app.opt_in()).unwrap();
    fetch(&mut world, &mut app).unwrap();
}

#[test]
#[should_panic(expected = "two accounts sent one request")]
fn known_issue_ph71_a_request_that_got_no_answer_is_not_sent_for_the_next_unnamed_account() {
    let mut alices = with_long_runs([]);
    let (mut bobs, mut app) = (alices.clone(), install(&alices, &Vault::default()));
    alices.fetch_tokens_via(&mut app, crate::world::drop_tokens).unwrap_err();
    fetch(&mut bobs, &mut app).unwrap();
    assert!(are_apart(&alices, &bobs), "two accounts sent one request");
}
