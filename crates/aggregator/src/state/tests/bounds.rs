//! What happens at the limits on keys, counts and releases.

use protocol::{Counter, Hash, Job, MAX_COUNTS_BYTES, MAX_RELEASE_BYTES, Standing, service::KeyRequest};

use super::{
    group::Group,
    world::{CAP, SPARSE, TODAY, World, hour, job, slot},
};
use crate::{
    draft::Draft,
    node::random,
    state::{Command, Counts, MAX_MINTS_PER_DAY, Totals},
};

/// As little room as a job can have.
fn widest() -> Job {
    let counter = |number| Counter { name: format!("counter {number}"), cap: CAP };
    Job { counters: (0..16).map(counter).collect(), max_cohorts: 64, ..job(SPARSE) }
}

/// Adds uploads that name no cohort.
fn fill(group: &mut Group, job: Hash, uploads: u64) {
    let layout = group.state.catalog.current_offer(slot(0)).unwrap().layout();
    let key = group.state.keys.values_mut().next().unwrap();
    let counts = key.counts.entry((job, hour(0))).or_insert(Counts::new(layout.jobs().next().unwrap()));
    counts.add_uploads(&vec![&vec![0; layout.bytes()][..]; uploads as usize], layout, 0);
}

#[test]
fn the_room_in_a_release_is_all_that_its_largest_encodings_allow() {
    let mut world = World::new();
    for job in [job(SPARSE), widest(), Job { k: 1000, ..widest() }].map(|job| world.log_job(job)) {
        let release = job.scheduled(hour(0)).unwrap();
        let fits = |uploads: u64| {
            let cells = (uploads * u64::from(job.max_cohorts)) as usize;
            cells * (1 + job.columns()) * 8 <= MAX_COUNTS_BYTES
                && job.max_release_bytes(cells / job.k as usize) <= MAX_RELEASE_BYTES
        };
        let room = job.room_in(release.calibration).unwrap();
        assert!(fits(room) && !fits(room + 1));
    }
    let a_million_cohorts = world.log_job(job(1_000_000));
    assert_eq!(
        a_million_cohorts.room_in(a_million_cohorts.scheduled(hour(0)).unwrap().calibration),
        Some(1_431_655_765)
    );
}

#[test]
fn counts_that_outgrow_their_room_are_dropped_and_their_releases_say_so() {
    let (mut world, [mut group], job) = World::collecting(widest());
    group.save(&world, 0, &[]);
    fill(&mut group, job.id(), job.room_in_counts().unwrap());
    assert!(group.checkpoint().iter().all(|(_, _, bytes)| bytes.len() < 1 << 16));

    let mut group = group.copy();
    world.pass(3);
    group.close(&mut world);
    group.draft_alone();
    group.log_releases(&mut world);
    group.follow(&world);
    let logged = &world.catalog.jobs()[&job.id()];
    let too_large =
        job.schedule().into_iter().map(|release| match world.catalog.standing(logged, &release) {
            Standing::Charged(entry) => entry.is_too_large(),
            other => panic!("{other:?}"),
        });
    // The first hour, all four, and then each later hour.
    assert_eq!(too_large.collect::<Vec<_>>(), [true, true, false, false, false]);
    assert!(group.due().is_empty() && !group.state.is_in_doubt());
}

#[test]
fn a_release_is_too_large_by_the_number_of_uploads_to_all_its_keys() {
    let job = World::new().log_job(widest());
    let release = job.scheduled(hour(0)).unwrap();
    let partial = |uploads: u64| {
        let mut bytes = uploads.to_le_bytes().to_vec();
        bytes.resize(8 + uploads as usize * 64 * 18 * 8, 0);
        Totals::from_padded_bytes(&job, &bytes).unwrap().to_padded_bytes(&[])
    };
    let most = partial(job.room_in(release.calibration).unwrap() - 1);
    let with = |more| Draft::new(&job, &release, &[most.clone(), partial(more)]).unwrap().entry;
    assert_eq!([with(1).is_too_large(), with(2).is_too_large()], [false, true]);
}

#[test]
fn a_group_makes_only_so_many_keys_in_a_witnessed_day() {
    let mints = |group: &mut Group, reader: u32| {
        let request = KeyRequest { slots: TODAY.slots(), readers: [Hash::of(&reader.to_le_bytes())].into() };
        group.apply(Command::Mint { group: group.id, request: request.clone(), secret: (*random()).into() });
        group.state.key_for(group.id, &request).is_some()
    };
    let mut world = World::new();
    let mut group = world.group(0);
    group.follow(&world);
    // Asking again for the same key costs nothing.
    assert!((0..MAX_MINTS_PER_DAY).all(|reader| mints(&mut group, reader) && mints(&mut group, reader)));
    assert!(!mints(&mut group, MAX_MINTS_PER_DAY) && !mints(&mut group.copy(), MAX_MINTS_PER_DAY));
    world.pass(24);
    group.follow(&world);
    assert!(mints(&mut group, MAX_MINTS_PER_DAY));
}
