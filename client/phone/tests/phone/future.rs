//! A phone of today, beside features from a made-up future.

use bytes::Bytes;
use phone::{Outcome, Phone, Request, Response};
use protocol::{ProvenEntry, Verdict};
use tlog::Hash;

use crate::world::{World, edit_view, job, warning};

/// A world with a rollout, a table of lanes and an entry of an unknown kind. Returns the ids that they attach.
fn future() -> (World, [Hash; 4]) {
    let mut world = World::new([job("plain")]);
    let (candidate, unknown) = (world.log_model(2, b"candidate"), world.log_bytes(b"\x63 terms".into()));
    let sampled = world.log_future_job("sampled", &[unknown]);
    let lane = world.log_future_job("lane", &[sampled, unknown]);
    let jobs = [world.log_future_job("rollout", &[candidate]), world.log_future_job("lanes", &[lane])];
    world.offer.jobs.extend(jobs);
    world.publish();
    (world, [candidate, unknown, sampled, lane])
}

fn is_for(request: &Request, id: &Hash) -> bool {
    request.path.contains(&id.to_string())
}

fn fetches(world: &World, id: &Hash) -> usize {
    world.requests.iter().filter(|request| is_for(request, id)).count()
}

#[test]
fn it_answers_what_it_knows_and_fetches_once_what_a_newer_app_would() {
    let (mut world, attached) = future();
    let mut phone = world.phone();
    for _ in 0..2 {
        phone.record(warning(1)).unwrap();
        assert_eq!(world.collect(&mut phone), [vec![(1, vec![1])], vec![], vec![]]);
        assert_eq!(attached.map(|id| fetches(&world, &id)), [1; 4]);
        phone = Phone::open(world.config(), phone.into_storage()).unwrap();
        world.pass(24);
    }
    assert_eq!((phone.models().len(), phone.attached_models().len()), (0, 1));
    assert!(phone.load_model(2, |_, hash| Some(world.blobs[hash].to_vec())).is_err());

    world.offer.jobs.truncate(1);
    world.publish();
    world.collect(&mut phone);
    assert!(phone.attached_models().is_empty());
}

#[test]
fn an_attachment_that_is_withheld_or_forged_stops_no_upload_and_is_asked_for_again() {
    for forgery in 0..3 {
        let (mut world, [candidate, unknown, ..]) = future();
        let proven = |id| world.proven(id, world.checkpoint().size).unwrap();
        let forged = [None, Some(proven(&unknown)), Some(ProvenEntry { index: 0, ..proven(&candidate) })];
        let forged: Response = forged[forgery].as_ref().map(|it| protocol::encode(it).into());
        let mut phone = world.phone();
        let meddle =
            |request: &Request, honest| if is_for(request, &candidate) { forged.clone() } else { honest };
        world.check_in_via(&mut phone, meddle).unwrap();
        assert_eq!((fetches(&world, &candidate), phone.attached_models().len()), (1, 0));
        world.refresh(&mut phone).unwrap();
        assert_eq!(phone.attached_models().len(), 1);
    }
}

#[test]
fn a_view_may_hold_attachments_and_anything_else() {
    let (mut world, attached) = future();
    let mut more: Vec<_> =
        attached.iter().filter_map(|id| world.proven(id, world.checkpoint().size)).collect();
    more.push(ProvenEntry { index: 0, entry: Bytes::from_static(b"\x64 a hint"), proof: Vec::new() });
    world.check_in_via(&mut world.phone(), edit_view(|view| view.entries.extend(more.clone()))).unwrap();
    assert_eq!(attached.map(|id| fetches(&world, &id)), [0; 4]);
}

#[test]
fn it_fetches_no_more_than_512_attachments() {
    let mut world = World::new([]);
    let ids: Vec<_> = (0..600).map(|n| world.log_bytes(format!("c{n}").into())).collect();
    world.offer.jobs = vec![world.log_future_job("many", &ids)];
    world.publish();
    world.collect(&mut world.phone());
    assert!(ids.iter().enumerate().all(|(place, id)| fetches(&world, id) == usize::from(place < 512)));
}

#[test]
fn a_receipt_keeps_its_meaning_whatever_follows_it() {
    for verdict in [Verdict::Saved, Verdict::Closed, Verdict::Refused] {
        let mut world = World::new([]);
        world.verdict = verdict;
        let outcome = world.check_in_via(&mut world.phone(), |request, response| match request.body {
            Some(_) => Some([&response?[..], &[7; 1007]].concat().into()),
            None => response,
        });
        assert!(matches!(outcome, Ok(Outcome::Answered { verdict: it, .. }) if it == verdict));
    }
}
