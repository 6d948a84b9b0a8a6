//! What happens at the limits on keys, counts and releases.

use protocol::{
    AttestedRelease, Counter, Entry, Hash, Job, MAX_RELEASE_BYTES, Standing, decode, service::KeyRequest,
};

use super::{
    group::{Group, attested},
    world::{CAP, SPARSE, TODAY, World, hour, job},
};
use crate::{
    draft::Drawn,
    node::random,
    scratch::ScratchFile,
    state::{Command, MAX_MINTS_PER_DAY},
};

/// As little room as a job can have.
fn widest() -> Job {
    let counter = |number| Counter { name: format!("counter {number}"), cap: CAP };
    Job { counters: (0..16).map(counter).collect(), max_cohorts: 64, ..job(SPARSE) }
}

#[test]
fn the_room_in_a_release_is_all_that_its_largest_encoding_allows() {
    let mut world = World::new();
    for job in [job(SPARSE), widest(), Job { k: 1000, ..widest() }].map(|job| world.log_job(job)) {
        let fits = |uploads: u64| {
            job.max_release_bytes((uploads * u64::from(job.max_cohorts) / job.k) as usize)
                <= MAX_RELEASE_BYTES
        };
        let room = job.room_in(job.scheduled(hour(0)).unwrap().calibration).unwrap();
        assert!(fits(room) && !fits(room + u64::from(job.max_cohorts)));
    }
}

#[test]
fn a_release_is_too_large_by_the_number_of_uploads_to_all_its_keys_and_says_so() {
    let (mut world, [mut group], job) = World::collecting(widest());
    let release = job.scheduled(hour(0)).unwrap();
    let draft = |uploads: u64| {
        let cells = vec![0; uploads as usize * job.stored_bytes()];
        let mut scratch = ScratchFile::new(std::env::temp_dir(), usize::MAX, Default::default());
        attested(
            Drawn::of_cells(&job, &release, cells.len() as u64, [cells.into()].into_iter(), &mut scratch)
                .unwrap(),
        )
    };
    let room = job.room_in(release.calibration).unwrap();
    let (fitting, too_large) = (draft(room), draft(room + 1));
    assert!(!fitting.entry.is_too_large && too_large.entry.is_too_large);

    world.pass(0);
    group.close(&mut world);
    too_large.pieces(8).for_each(|piece| _ = group.apply(Command::Draft(piece)));
    world.log(Entry::Release(too_large.entry));
    group.follow(&world);
    assert!(matches!(world.standing(&job, hour(0)), Standing::Charged(entry) if entry.is_too_large));
    let blob = group.state.charged_releases().pop().unwrap().numbers();
    let AttestedRelease { release, attestation } = decode(&blob).unwrap();
    assert!(
        release.rows.is_empty()
            && attestation.terms.is_too_large
            && Hash::of(&blob) == too_large.entry.numbers
    );
    assert!(group.due().is_empty() && !group.state.is_in_doubt());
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
