//! The operator's attempts on one phone.

use std::collections::BTreeSet;

use attest::Identity;
use bytes::Bytes;
use phone::{Evidence, Finding, MemoryStorage, ModelError, Outcome, Phone, Request, Response};
use protocol::{Build, Entry, Key, PublicKey, Slot, Upload, Verdict, encode};
use tlog::Hash;

use crate::world::{BUILD, HOUR, World, drop_receipts, edit_view, job, job_with, warning};

/// A phone that has seen `size` entries of the true log, and a fork that parts from it before that.
fn forked(size: u64) -> (World, World, Phone<MemoryStorage>) {
    let mut world = World::new([job("a")]);
    let mut fork = world.clone();
    world.pad_to(size);
    fork.pad("fork", 1);
    fork.pad_to(size);
    let mut phone = world.phone();
    world.refresh(&mut phone).unwrap();
    (world, fork, phone)
}

fn findings(world: &World, phone: &mut Phone<MemoryStorage>) -> Vec<Finding> {
    phone.evidence().unwrap().iter().map(|evidence| evidence.verify(&world.trust.ledger).unwrap()).collect()
}

#[test]
fn a4_a_fork_is_refused_and_proven_whoever_cosigned_it() {
    for (cosigners, growth) in [(1, 0), (1, 9), (4, 0), (4, 9)] {
        let (mut world, mut fork, mut phone) = forked(11);
        fork.cosigners = cosigners;
        fork.pad("more", growth);
        assert_eq!(fork.refusal(&mut phone), "fork");

        let mut phone = Phone::open(world.config(), phone.into_storage()).unwrap();
        assert_eq!(findings(&world, &mut phone), [Finding::Fork]);
        assert_eq!(phone.evidence().unwrap()[0].theirs, fork.view(11).checkpoint);
        assert_eq!(phone.checkpoint().unwrap().0, &world.checkpoint());
        world.collect(&mut phone);
    }
}

#[test]
fn a4_a_fork_that_cannot_be_proven_offline_is_still_refused_and_kept() {
    // A consistency proof from a power of two does not hold the old root.
    let (world, mut fork, mut phone) = forked(16);
    fork.pad("more", 3);
    assert_eq!(fork.refusal(&mut phone), "inconsistent");

    // This one parts from the true log only after the phone's checkpoint.
    let mut later = world.clone();
    later.cosigners = 1;
    later.pad("fork", 3);
    assert_eq!(later.refusal(&mut phone), "unwitnessed");
    assert_eq!(findings(&world, &mut phone), [Finding::Undecided; 2]);
}

#[test]
fn a4_a_new_phone_needs_the_quorum() {
    let mut world = World::new([job("a")]);
    let mut phone = world.phone();
    world.cosigners = 2;
    assert_eq!(world.refusal(&mut phone), "unwitnessed");
    assert!(phone.checkpoint().is_none());
    world.cosigners = 3;
    world.collect(&mut phone);
}

#[test]
fn a4_a_flood_cannot_push_out_a_proven_fork_or_keep_one_out() {
    let (mut world, mut fork, mut phone) = forked(11);
    world.cosigners = 1;
    for round in 0..2 {
        for n in 0..6 {
            world.pad(&format!("flood {round} {n}"), 1);
            assert_eq!(world.refusal(&mut phone), "unwitnessed");
        }
        if round == 0 {
            assert_eq!(fork.refusal(&mut phone), "fork");
        }
    }
    let found = findings(&world, &mut phone);
    assert_eq!(found, [Finding::Fork, Finding::Undecided, Finding::Undecided, Finding::Undecided]);
}

#[test]
fn an_honest_log_cannot_be_framed() {
    let mut world = World::new([job("a")]);
    let mut notes = Vec::new();
    for size in 7..26 {
        world.pad_to(size);
        notes.push((size, world.view(0).checkpoint));
    }
    let theirs = world.view(0).checkpoint;
    for (_, ours) in &notes {
        for (since, _) in &notes {
            let proof = world.view(*since).consistency;
            let evidence = Evidence { ours: ours.clone(), theirs: theirs.clone(), proof };
            assert_eq!(evidence.verify(&world.trust.ledger), Ok(Finding::Undecided));
        }
    }
    let unsigned = Evidence { ours: notes[1].1.replacen("\n8\n", "\n25\n", 1), theirs, proof: vec![] };
    assert!(unsigned.verify(&world.trust.ledger).is_err());
}

#[test]
fn a4_an_older_checkpoint_or_time_is_refused() {
    let mut world = World::new([job("a")]);
    let mut smaller = world.clone();
    world.pad("more", 2);
    let mut phone = world.phone();
    world.refresh(&mut phone).unwrap();
    let mut phone = Phone::open(world.config(), phone.into_storage()).unwrap();

    assert_eq!(smaller.refusal(&mut phone), "older");
    world.time -= 1;
    assert_eq!(world.refusal(&mut phone), "older");
    assert!(phone.evidence().unwrap().is_empty());
}

#[test]
fn a4_a_stale_or_early_view_is_refused_and_the_clock_decides_nothing_else() {
    let mut world = World::new([job("a")]);
    let time = world.time;
    let stale = world.phone().check_in_with(time + 36 * HOUR + 1, |request| world.serve(request));
    assert_eq!(stale.unwrap_err().code(), "stale");
    let early = world.phone().check_in_with(time - 36 * HOUR - 1, |request| world.serve(request));
    assert_eq!(early.unwrap_err().code(), "early");
    assert!(world.posts().is_empty());
    for now in [time - 36 * HOUR, time + 36 * HOUR] {
        let outcome = world.phone().check_in_with(now, |request| world.serve(request)).unwrap();
        assert_eq!(outcome, Outcome::Answered { verdict: Verdict::Saved, slot: Slot::at(time) });
    }
}

#[test]
fn a4_forged_proofs_are_refused() {
    let mut world = World::new([job("a")]);
    world.pad_to(7);
    let mut phone = world.phone();
    world.refresh(&mut phone).unwrap();
    world.pass(24);

    let forged = Hash([7; 32]);
    assert_eq!(world.refusal_via(&mut phone, edit_view(|view| view.consistency[0] = forged)), "inconsistent");
    assert_eq!(findings(&world, &mut phone), [Finding::Undecided]);
    assert_eq!(world.refusal_via(&mut phone, edit_view(|view| view.offer.proof[0] = forged)), "not-logged");
    assert_eq!(world.refusal_via(&mut phone, edit_view(|view| view.offer.index -= 1)), "not-logged");
    assert_eq!(
        world.refusal_via(&mut phone, edit_view(|view| view.entries[0].proof[0] = forged)),
        "not-logged"
    );
    world.collect(&mut phone);
}

#[test]
fn a4_an_entry_that_is_named_but_not_logged_is_refused() {
    let mut world = World::new([job("a")]);
    let (unlogged, other) = (Entry::Job(job("unlogged")), world.offer.jobs[0]);
    world.offer.jobs = vec![unlogged.id()];
    world.publish();
    let mut phone = world.phone();
    assert_eq!(world.refusal(&mut phone), "unreachable");

    let genuine = world.proven(&other, world.checkpoint().size).unwrap();
    let borrowed_proof = protocol::ProvenEntry { entry: encode(&unlogged).into(), ..genuine.clone() };
    for answer in [genuine, borrowed_proof] {
        let fill_in = |_: &Request, response: Response| response.or(Some(encode(&answer).into()));
        assert_eq!(world.refusal_via(&mut phone, fill_in), "not-logged");
    }
}

#[test]
fn a4_no_changed_byte_of_any_response_changes_what_is_sent() {
    let mut world = World::new([job("a")]);
    let mut phone = world.phone();
    phone.record(warning(3)).unwrap();
    let expected = world.collect(&mut phone.clone());
    let gets: Vec<_> = world.requests.iter().filter(|request| request.body.is_none()).cloned().collect();
    let mut refused = 0;
    for get in gets {
        let honest = world.serve(&get).unwrap();
        for at in 0..honest.len() {
            let mut changed = honest.to_vec();
            changed[at] ^= 1 << (at % 8);
            let meddle = |request: &Request, response| {
                if *request == get { Some(changed.clone().into()) } else { response }
            };
            // A spoiled fourth cosignature, or a spoiled spare copy of the key, may do no harm.
            match world.check_in_via(&mut phone.clone(), meddle) {
                Ok(_) => {
                    assert_eq!(world.read(world.requests.last().unwrap().body.as_ref().unwrap()), expected)
                }
                Err(_) => refused += 1,
            }
        }
    }
    assert!(refused > 1000, "only {refused} changes were refused");
}

#[test]
fn a1_a_build_without_an_entry_gets_nothing() {
    let mut world = World::new([job("a")]);
    let (tampered, mut terms) = (Hash([0xbd; 32]), world.key().terms);
    world.publish_key(world.quoted(terms.clone(), tampered));
    assert_eq!(world.refusal(&mut world.phone()), "bad-key");

    terms.readers.insert(tampered);
    for holder in [tampered, BUILD] {
        world.publish_key(world.quoted(terms.clone(), holder));
        assert_eq!(world.refusal(&mut world.phone()), "unlogged-build");
    }
    let logged = world.log(Entry::Build(Build {
        measurement: tampered,
        commit: "for all to see".into(),
        compilers: Vec::new(),
    }));
    world.offer.builds.push(logged);
    world.offer.endorsements = [0, 1].map(|n| world.endorse(n, &[BUILD, tampered])).into();
    world.publish();
    world.check_in(&mut world.phone()).unwrap();
}

#[test]
fn a2_a_quote_under_other_roots_of_trust_is_refused() {
    let mut world = World::new([job("a")]);
    let terms = world.key().terms;
    let other_trust =
        world.chip.quote(Identity { measurement: BUILD, trust: Hash([1; 32]) }, &terms.digest());
    let identity = Identity { measurement: BUILD, trust: world.trust.digest() };
    let other_vendor = tee_emulator::Vendor::generate().make_chip().quote(identity, &terms.digest());
    for quote in [other_trust, other_vendor] {
        world.log(Entry::Chip(quote.chip.clone()));
        world.publish_key(Key::new(terms.clone(), quote));
        assert_eq!(world.refusal(&mut world.phone()), "bad-key");
    }
}

#[test]
fn a3_a_quote_is_good_only_for_its_own_key_and_slots() {
    let mut world = World::new([job("a")]);
    let (genuine, other) = (world.key(), world.key());
    world.publish_key(Key { terms: other.terms, ..genuine.clone() });
    assert_eq!(world.refusal(&mut world.phone()), "bad-key");

    world.publish_key(genuine.clone());
    world.time += 24 * HOUR;
    assert_eq!(world.refusal(&mut world.phone()), "out-of-date");
    world.offer.slots = Slot::at(world.time).day().slots();
    world.publish();
    assert_eq!(world.refusal(&mut world.phone()), "bad-offer");
}

#[test]
fn a_key_of_low_order_gets_nothing() {
    let mut world = World::new([job("a")]);
    let terms = protocol::KeyTerms { public: PublicKey([0; 32]), ..world.key().terms };
    world.publish_key(world.quoted(terms, BUILD));
    assert_eq!(world.refusal(&mut world.phone()), "bad-offer");
}

#[test]
fn an_offer_that_repeats_a_job_or_mislabels_an_entry_is_refused() {
    let mut world = World::new([job("a")]);
    let (honest, job, build) = (world.offer.clone(), world.offer.jobs[0], world.offer.builds[0]);
    let model = world.log_model(1, b"weights");
    for (builds, jobs, models) in [
        (vec![build], vec![job, job], vec![]),
        (vec![build], vec![model], vec![]),
        (vec![build], vec![], vec![job]),
        (vec![build, model], vec![], vec![]),
    ] {
        world.offer = protocol::Offer { builds, jobs, models, ..honest.clone() };
        world.publish();
        assert_eq!(world.refusal(&mut world.phone()), "bad-offer");
    }
}

#[test]
fn a_front_cannot_choose_the_key_by_inlining_only_one() {
    let mut world = World::new([job("a")]);
    for _ in 0..2 {
        let key = world.key();
        let id = world.log(Entry::Key(key));
        world.offer.keys.push(id.into());
    }
    world.publish();
    let mut phone = world.phone();
    world.refresh(&mut phone).unwrap();
    for _ in 0..300 {
        world.check_in_via(&mut phone.clone(), edit_view(|view| view.entries.truncate(1))).unwrap();
    }
    let keys: Vec<_> = world.posts().iter().map(|post| Upload::parse(post).unwrap().header.key).collect();
    assert_eq!(BTreeSet::from_iter(&keys).len(), 3);
    // Six standard deviations either way.
    assert!(keys.iter().all(|key| (51..150).contains(&keys.iter().filter(|each| *each == key).count())));
}

#[test]
fn without_a_token_chance_picks_the_key_by_weight() {
    let mut world = World::new([job("a")]);
    let key = world.key();
    let (light, id) = (key.terms.public, world.log(Entry::Key(key)));
    world.offer.keys.push(protocol::OfferedKey { id, weight: protocol::Weight::new(10).unwrap() });
    world.publish();
    let mut phone = world.phone();
    world.refresh(&mut phone).unwrap();
    for _ in 0..300 {
        world.check_in(&mut phone.clone()).unwrap();
    }
    let taken = world.posts().iter().filter(|post| Upload::parse(post).unwrap().header.key == light).count();
    // A sixth of them, and six standard deviations either way.
    assert!((11..90).contains(&taken), "{taken}");
}

#[test]
fn a6_only_the_logged_files_of_an_offered_model_load() {
    let mut world = World::new([job("a")]);
    world.offer.models = vec![world.log_model(1, b"one")];
    world.log_model(2, b"logged, but not offered");
    world.publish();
    let blobs = world.blobs.clone();
    let honest = |_: &str, hash: &Hash| blobs.get(hash).map(|blob| blob.to_vec());
    let mut phone = world.phone();
    assert_eq!(phone.load_model(1, honest).err(), Some(ModelError::NotOffered(1)));

    world.refresh(&mut phone).unwrap();
    let mut phone = Phone::open(world.config(), phone.into_storage()).unwrap();
    assert_eq!(phone.models().len(), 1);
    assert_eq!(phone.load_model(1, honest).unwrap().files()["weights"], b"one");
    assert_eq!(phone.load_model(2, honest).err(), Some(ModelError::NotOffered(2)));

    let changed_on_disk =
        |name: &str, hash: &Hash| if name == "weights" { Some(b"One".into()) } else { honest(name, hash) };
    assert_eq!(phone.load_model(1, changed_on_disk).err(), Some(ModelError::Altered("weights".into())));
    assert_eq!(phone.load_model(1, |_, _| None).err(), Some(ModelError::Missing("card".into())));

    world.offer.models.clear();
    world.publish();
    world.refresh(&mut phone).unwrap();
    assert_eq!(phone.load_model(1, honest).err(), Some(ModelError::NotOffered(1)));
}

#[test]
fn a6_a_manifest_that_only_a_fork_holds_does_not_load() {
    let (_, mut fork, mut phone) = forked(11);
    fork.offer.models = vec![fork.log_model(1, b"spyware")];
    fork.publish();
    assert_eq!(fork.refresh(&mut phone).unwrap_err().code(), "fork");
    let loaded = phone.load_model(1, |_, hash| Some(fork.blobs[hash].to_vec()));
    assert_eq!(loaded.err(), Some(ModelError::NotOffered(1)));
}

#[test]
fn a7_a_job_with_no_noise_or_too_low_a_threshold_spoils_the_whole_offer() {
    let cheats: [fn(&mut privacy::Calibration); 2] = [|it| it.variances[1] = 0, |it| it.threshold -= 1];
    for change in cheats {
        let mut cheat = job("cheat");
        change(cheat.releases[0].calibrations.get_mut(&1).unwrap());
        let mut world = World::new([job("honest"), cheat]);
        assert_eq!(world.refusal(&mut world.phone()), "bad-job");
    }
}

#[test]
fn a7_a_job_with_too_little_noise_for_one_warning_is_told_nothing() {
    let mut world = World::new([job("honest"), job("cheat").with_noise(&[1000.0, 10.0]).unwrap()]);
    let mut phone = world.phone();
    phone.record(warning(1)).unwrap();
    assert_eq!(world.collect(&mut phone), [vec![(1, vec![1])], vec![]]);
}

#[test]
fn a7_fresh_one_day_jobs_without_end_stay_under_the_daily_cap() {
    let mut world = World::new([]);
    let mut phone = world.phone();
    let budget = privacy::Budget { epsilon: 0.35, delta: 1e-12 };
    let affordable = (world.config().limits().max_daily_rho / budget.rho()) as usize;
    assert!((1..10).contains(&affordable));
    for day in 0..3 {
        let slots = world.offer.slots;
        let fresh =
            |n| job_with(&format!("{day} {n}"), |job| (job.slots, job.budget) = (slots, Some(budget)));
        // A new offer every hour, each with jobs that the phone has never seen.
        for hour in 0..3 {
            world.offer.jobs = (0..40).map(|n| world.log(Entry::Job(fresh(hour * 40 + n)))).collect();
            world.publish();
            phone.record(warning(1)).unwrap();
            if hour == 0 {
                let answered: Vec<_> =
                    world.collect(&mut phone).iter().map(|cells| !cells.is_empty()).collect();
                assert_eq!(answered, (0..40).map(|n| n < affordable).collect::<Vec<_>>());
            } else {
                assert_eq!(world.refusal(&mut phone), "day-used");
            }
            world.pass(1);
        }
        world.pass(21);
    }
}

#[test]
fn a9_without_receipts_the_phone_resends_the_same_bytes_all_day() {
    let mut world = World::new([job("a")]);
    let mut phone = world.phone();
    // From 10:00 to 23:00, with a restart, a new warning and a new key every hour.
    for hour in 0..14 {
        phone.record(warning(hour)).unwrap();
        assert_eq!(world.check_in_via(&mut phone, drop_receipts).unwrap_err().code(), "unanswered");
        phone = Phone::open(world.config(), phone.into_storage()).unwrap();
        let key = world.key();
        world.publish_key(key);
        world.pass(1);
    }
    let posts = world.posts();
    assert_eq!((posts.len(), BTreeSet::from_iter(&posts).len()), (14, 1));
    assert_eq!(world.read(&posts[0]), [[(0, vec![1])]]);

    // When its key is gone it gives up, and those counts are not sealed again.
    world.pass(24);
    world.check_in_via(&mut phone, drop_receipts).unwrap_err();
    let cohorts: Vec<_> = world.read(phone.pending().unwrap())[0].iter().map(|cell| cell.0).collect();
    assert_eq!(cohorts, [1, 2, 3, 4]);
}

#[test]
fn a9_forged_receipts_are_refused() {
    let mut world = World::new([job("a")]);
    world.collect(&mut world.phone());
    let another_phones = world.open(&world.posts()[0]).receipt_key.write(Verdict::Saved);
    type Forgery<'a> = &'a dyn Fn(&[u8]) -> Vec<u8>;
    let forgeries: [Forgery<'_>; 5] = [
        &|_| vec![],
        &|_| vec![0; 17],
        &|_| another_phones.to_vec(),
        &|genuine| [&[1], &genuine[1..]].concat(),
        &|genuine| genuine[..16].to_vec(),
    ];
    for forge in forgeries {
        let mut phone = world.phone();
        let meddle = |request: &Request, response: Response| match request.body {
            Some(_) => Some(Bytes::from(forge(&response?))),
            None => response,
        };
        assert_eq!(world.check_in_via(&mut phone, meddle).unwrap_err().code(), "forged-receipt");
        let pending = phone.pending().unwrap().clone();
        world.collect(&mut phone);
        assert_eq!(world.posts().last(), Some(&pending));
    }
}
