//! Phones that choose their own arms.

use std::io;

use bytes::Bytes;
use phone::{File, MemoryStorage, Phone, Request, Storage};
use protocol::{Entry, Model, ProvenEntry};

use crate::world::{World, warning};

fn candidate(world: &World, phone: &Phone<MemoryStorage>) -> Option<u32> {
    phone.candidate()?.load(|_, hash| Some(world.blobs[hash].to_vec())).map(|model| model.version())
}

/// A phone that has checked in today, and is in this `arm`.
fn phone_in(arm: u64, world: &mut World) -> Phone<MemoryStorage> {
    let mut phones = (0..60).map(|_| {
        let mut phone = world.phone();
        phone.record(warning(1)).unwrap();
        let sections = world.collect(&mut phone);
        let own = candidate(world, &phone).is_some().into();
        assert_eq!(sections, [vec![(own, vec![1])], vec![], vec![]], "that warning came before");
        (own == arm).then_some(phone)
    });
    phones.find_map(|phone| phone).unwrap()
}

#[test]
fn stages_nest_and_a_rollback_takes_the_candidate_from_all() {
    let mut world = World::new([]);
    let model = world.begin_rollout(2);
    let mut phones = Vec::from_iter((0..1000).map(|_| (world.phone(), false)));
    // Each range fails by chance less than once in a billion runs.
    for (percent, expected) in [(1, 0..40), (10, 40..170), (50, 390..610)] {
        world.offer.jobs = vec![world.log_stage(model, percent)];
        world.publish();
        for (phone, runs_it) in &mut phones {
            world.refresh(phone).unwrap();
            *phone = Phone::open(world.config(), phone.clone().into_storage()).unwrap();
            assert!(candidate(&world, phone).is_some() || !*runs_it);
            *runs_it = candidate(&world, phone).is_some();
        }
        assert!(expected.contains(&phones.iter().filter(|(_, runs_it)| *runs_it).count()));
    }
    world.offer.jobs.clear();
    world.publish();
    for (phone, _) in &mut phones {
        world.refresh(phone).unwrap();
        assert_eq!(candidate(&world, phone), None);
    }
}

#[test]
fn an_app_without_models_is_in_neither_arm() {
    let mut world = World::new([]);
    world.begin_rollout(50);
    let mut phone = Phone::open(world.config().without_models(), MemoryStorage::default()).unwrap();
    assert_eq!(world.collect(&mut phone), [[], [], []]);
    assert!(phone.candidate().is_none());
}

#[test]
fn an_app_whose_schema_cannot_hold_the_candidates_version_is_in_neither_arm() {
    let mut world = World::new([]);
    world.begin_rollout(99);
    let open = |world: &World, last: u32, storage| {
        let schema =
            format!(r#"column = [{{ name = "model_version", of = "phone", from = 1, to = {last} }}]"#);
        Phone::open(world.config().with_schema(schema.parse().unwrap()), storage).unwrap()
    };
    // It is updated, and then rolled back.
    let mut storage = MemoryStorage::default();
    for last in [1, 2, 1] {
        let mut phone = open(&world, last, storage);
        let takes_part = world.collect(&mut phone).iter().any(|section| !section.is_empty());
        assert_eq!([takes_part, phone.candidate().is_some()], [last == 2; 2], "with versions up to {last}");
        storage = phone.into_storage();
        world.pass(24);
    }
}

#[test]
fn the_arms_differ_only_inside_the_sealed_record() {
    let mut world = World::new([]);
    world.begin_rollout(50);
    let mut phones = [0, 1].map(|arm| (arm, phone_in(arm, &mut world)));
    for warnings in [2, 0, 3] {
        world.pass(24);
        let [control, candidate] = phones.each_mut().map(|(arm, phone)| {
            world.requests.clear();
            phone.record_all(vec![warning(1); warnings]).unwrap();
            let counted = Vec::from_iter((warnings > 0).then(|| (*arm, vec![warnings as u64])));
            assert_eq!(world.collect(phone), [vec![(*arm, vec![1])], counted.clone(), counted]);
            Vec::from_iter(
                world.requests.iter().map(|it| (it.path.clone(), it.body.as_ref().map(|body| body.len()))),
            )
        });
        assert_eq!(control, candidate);
    }
}

#[test]
fn rates_count_only_what_happened_in_the_present_stage_of_their_own_candidate() {
    let mut world = World::new([]);
    let model = world.begin_rollout(50);
    let (mut phone, other) = (phone_in(1, &mut world), world.log_model(3, b"other"));
    // Of two days in each stage.
    for (candidate, is_judged) in [(model, true), (other, false)] {
        world.offer.jobs[0] = world.log_stage(candidate, 99);
        for has_rows in [false, is_judged] {
            world.pass(24);
            phone.record(warning(1)).unwrap();
            let sections = world.collect(&mut phone);
            assert_eq!(Vec::from_iter(sections.iter().map(|it| !it.is_empty())), [true, has_rows, has_rows]);
        }
    }
}

/// Has no room for a new file.
struct Full(MemoryStorage);

impl Storage for Full {
    fn read(&mut self, file: File) -> io::Result<Option<Bytes>> {
        self.0.read(file)
    }

    fn write(&mut self, file: File, bytes: Bytes) -> io::Result<()> {
        if file == File::Arm { Err(io::ErrorKind::StorageFull.into()) } else { self.0.write(file, bytes) }
    }

    fn overwrite(&mut self, file: File, offset: usize, bytes: Bytes) -> io::Result<()> {
        self.0.overwrite(file, offset, bytes)
    }
}

#[test]
fn a_phone_that_cannot_store_its_arm_checks_in_and_is_in_neither() {
    let mut world = World::new([]);
    world.begin_rollout(99);
    let mut phone = Phone::open(world.config(), Full(MemoryStorage::default())).unwrap();
    assert_eq!(world.collect(&mut phone), [[], [], []]);
    assert!(phone.candidate().is_none());
}

#[test]
fn a_candidate_runs_only_with_its_logged_files_and_the_users_consent() {
    let mut world = World::new([]);
    world.begin_rollout(50);
    let mut phone = phone_in(1, &mut world);
    assert!(phone.candidate().unwrap().load(|_, _| Some(b"other".into())).is_none());
    phone.opt_out().unwrap();
    world.refresh(&mut phone).unwrap();
    assert_eq!(candidate(&world, &phone), None);
    assert!(phone.into_storage().read(File::Arm).unwrap().unwrap().is_empty());
}

#[test]
fn no_phone_joins_for_an_unlogged_model_or_a_share_out_of_range_or_a_second_rollout() {
    let mut world = World::new([]);
    let (logged, second) = (world.begin_rollout(99), world.log_model(3, b"second"));
    let unlogged =
        Entry::Model(Model { version: 4, files: [("weights".into(), world.blob(b"unlogged"))].into() });
    let refused =
        [(unlogged.id(), 99), (second, 0), (second, 100)].map(|(id, percent)| world.log_stage(id, percent));
    world.offer.jobs = [&refused[..], &[world.offer.jobs[0], world.log_stage(second, 99)]].concat();
    world.publish();
    let proof = world.proven(&logged, world.checkpoint().size).unwrap();
    let forged = protocol::encode(&ProvenEntry { entry: protocol::encode(&unlogged).into(), ..proof });
    for _ in 0..10 {
        let mut phone = world.phone();
        let meddle = |request: &Request, honest| match request.path.contains(&unlogged.id().to_string()) {
            true => Some(forged.clone().into()),
            false => honest,
        };
        world.check_in_via(&mut phone, meddle).unwrap();
        assert!(matches!(candidate(&world, &phone), None | Some(2)));
        assert_eq!(
            Vec::from_iter(world.read(world.posts().last().unwrap()).iter().map(Vec::len)),
            [0, 0, 0, 1, 0]
        );
    }
}
