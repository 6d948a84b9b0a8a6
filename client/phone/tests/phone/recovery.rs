//! A reinstall or an opt-out costs a phone no token, and no token pays for two uploads in a day.

use std::{cell::RefCell, collections::BTreeMap, io, rc::Rc};

use bytes::Bytes;
use phone::{Blinding, File, MemoryStorage, Phone, Step, Storage};
use protocol::{Day, Hash, IssuerKey, RunLength, Slot, TOKEN_BYTES, Upload};
use rand::{RngExt, SeedableRng};

use crate::{
    metering::{Restored, two_uploads},
    world::{World, job, warning},
};

/// A device's place for the secret.
type Vault = Rc<RefCell<MemoryStorage>>;

/// One installation's files.
struct Installed<S>(S, Vault);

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
}

type App = Phone<Installed<Restored>>;

fn install(world: &World, vault: &Vault) -> App {
    Phone::open(world.config(), Installed(Restored(MemoryStorage::default(), false), vault.clone())).unwrap()
}

/// Returns the app, and a copy of its folder on the device that has `vault`.
fn copy(world: &World, app: App, vault: &Vault) -> [App; 2] {
    let files = app.into_storage();
    let copy = Installed(Restored(files.0.0.clone(), true), vault.clone());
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
