//! What happens at the limits on keys, counts and releases.

use protocol::{
    AttestedRelease, Cell, Counter, GroupId, Hash, Job, MAX_RELEASE_BYTES, ReleaseStatus, decode,
};

use super::{
    group::Group,
    world::{CAP, SPARSE, TODAY, World, hour, job},
};
use crate::state::MAX_MINTS_PER_DAY;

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
fn a_release_with_more_uploads_than_it_has_room_for_withholds_only_its_smallest_cohorts() {
    // Sites 0, 1 and 2 are named by 500 uploads, by 2 and by 1. The others are empty, and are shared between two keys.
    let released_with = |uploads: fn(u64) -> u64| {
        let (mut world, mut groups, job) = World::collecting::<2>(widest());
        let all = u128::from(uploads(job.room_in(job.scheduled(hour(0)).unwrap().calibration).unwrap()));
        for (ids, site) in [(0..500, 0), (500..502, 1), (502..503, 2)] {
            let header = world.header(GroupId(0), 0);
            let cell = Cell { cohort: site.into(), counts: vec![1; 16] };
            let record = world.catalog.offer(&header.offer).unwrap().layout().pack(|_| vec![cell.clone()]);
            let (example, _) = groups[0].open(&[world.seal(&header, &record)]);
            let command = groups[0].chip.forge(&example[0], |all| all[0].repeat_under(ids));
            groups[0].apply(command).unwrap();
        }
        groups[0].count_forged(&world, 503..all / 2, &[]);
        groups[1].count_forged(&world, all / 2..all, &[]);
        world.pass(0);
        [0, 1, 0].into_iter().for_each(|at| groups[at].close(&mut world));
        let at = groups.iter().position(|group| !group.due().is_empty()).unwrap();
        let pieces = groups[at].draft(&groups[at].due()[0], &groups).unwrap();
        let group = &mut groups[at];
        group.apply_all(pieces);
        group.log_releases(&mut world);
        group.follow(&world);
        let blob = group.reveal(group.state.charged_releases().next().unwrap()).unwrap();
        assert!(
            matches!(world.standing(&job, hour(0)), ReleaseStatus::Charged(it) if it.numbers == Hash::of(&blob))
        );
        assert!(group.due().is_empty() && !group.state.is_in_doubt());
        let AttestedRelease { release, attestation } = decode(&blob).unwrap();
        (Vec::from_iter(release.rows.iter().map(|row| row.values[0])), attestation.terms.raised_by)
    };
    assert_eq!(released_with(|room| room), (vec![500, 2, 1], 0));
    assert_eq!(released_with(|room| room + 1), (vec![500, 2], 1));
    assert_eq!(released_with(|room| 2 * room), (vec![500, 2], 1));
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
