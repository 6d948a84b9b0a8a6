//! What happens at the limits on keys, counts and releases.

use protocol::{AttestedRelease, Counter, Hash, Job, MAX_RELEASE_BYTES, Standing, decode};

use super::{
    group::Group,
    world::{CAP, SPARSE, TODAY, World, hour, job},
};
use crate::state::{Command, MAX_MINTS_PER_DAY};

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
    let closed_with = |beyond_the_room: u64| {
        let (mut world, mut groups, job) = World::collecting::<2>(widest());
        let room = job.room_in(job.scheduled(hour(0)).unwrap().calibration).unwrap();
        groups[0].count_forged(&world, 0..u128::from(room / 2), &[]);
        groups[1].count_forged(&world, u128::from(room / 2)..u128::from(room + beyond_the_room), &[]);
        world.pass(0);
        [0, 1, 0].into_iter().for_each(|at| groups[at].close(&mut world));
        let at = groups.iter().position(|group| !group.due().is_empty()).unwrap();
        let pieces = groups[at].draft(&groups[at].due()[0], &groups).unwrap();
        (world, groups.into_iter().nth(at).unwrap(), job, pieces)
    };
    let entry_of = |pieces: &[Command]| match &pieces[0] {
        Command::Draft(piece) => piece.entry,
        _ => unreachable!(),
    };
    assert!(!entry_of(&closed_with(0).3).is_too_large);
    let (mut world, mut group, job, pieces) = closed_with(1);
    let too_large = entry_of(&pieces);
    assert!(too_large.is_too_large);

    group.apply_all(pieces);
    group.log_releases(&mut world);
    group.follow(&world);
    assert!(matches!(world.standing(&job, hour(0)), Standing::Charged(entry) if entry.is_too_large));
    let blob = group.reveal(group.state.charged_releases().next().unwrap()).unwrap();
    let AttestedRelease { release, attestation } = decode(&blob).unwrap();
    assert!(
        release.rows.is_empty() && attestation.terms.is_too_large && Hash::of(&blob) == too_large.numbers
    );
    assert!(group.due().is_empty() && !group.state.is_in_doubt());
}

#[test]
fn a_group_makes_only_so_many_keys_in_a_witnessed_day() {
    let mints = |group: &mut Group, reader: u32| {
        group.mint(TODAY.slots(), &[Hash::of(&reader.to_le_bytes())]).is_some()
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
