//! Lying about the log, and logging what should not be there.

use std::{
    fs,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use deployment::{Role, Service, read_toml};
use phone::{Finding, Limits, ModelError, Request};
use protocol::{Build, Entry, Hash, Header, Job, Model, Offer, Slot, service::Outcome};
use tlog::{Ed25519, Signed};
use transport::{Bytes, Method, StatusCode};
use witness_client::Witness;

use crate::toolkit::{jobs::*, *};

#[test]
fn a4_a_phone_sends_nothing_on_a_forked_older_stale_or_forged_view() {
    let operator = Operator::start();
    let (offer, unlogged) =
        (Entry::Offer(operator.offer()), Entry::Offer(Offer { serial: 9999, ..operator.offer() }));
    let older = operator.append(std::slice::from_ref(&offer));
    let log = operator.append(&[filler("true")]);
    let mut phone = operator.phone(&[1]);
    phone.refresh_with(operator.now(), |request| log.answer(offer.id(), &request.path)).unwrap();
    let mut refusal =
        |log: &Log, offer: &Entry| operator.show(&mut phone, log, offer.id()).unwrap_err().code();

    assert_eq!(refusal(&older, &offer), "older");
    assert_eq!(refusal(&log.clone().with(&unlogged), &unlogged), "not-logged");
    let mut rewound = log.clone();
    rewound.entries.pop();
    let fork = operator.sign(rewound.with(&unlogged));
    assert_eq!(refusal(&fork, &unlogged), "fork");
    let [evidence] = &phone.evidence().unwrap()[..] else { panic!("the phone keeps the fork, once") };
    assert_eq!(evidence.verify(&operator.trust.ledger).unwrap(), Finding::Fork);
    // Whether a longer one can be proven depends on the sizes. It is refused either way.
    let longer = operator.sign(fork.clone().with(&filler("longer")));
    assert!(
        ["fork", "unwitnessed"]
            .contains(&operator.show(&mut phone, &longer, unlogged.id()).unwrap_err().code())
    );
    let newcomer = operator.show(&mut operator.phone(&[1]), &fork, unlogged.id());
    assert_eq!(newcomer.unwrap_err().code(), "unwitnessed");
    let two_days_on = operator.now() + 48 * HOUR;
    let stale = phone.check_in_with(two_days_on, |request| log.answer(offer.id(), &request.path));
    assert_eq!(stale.unwrap_err().code(), "stale");

    assert!(phone.last_day().is_none(), "it has sealed nothing");
    assert!(operator.show(&mut phone, &log, offer.id()).is_ok());
}

#[test]
fn a5_restarted_and_wiped_witnesses_fed_old_answers_never_cosign_a_fork() {
    let operator = Operator::start();
    let (policy, processes) = (&operator.trust.ledger, operator.cluster.with_role(Role::Witness));
    let processes: Vec<_> = processes.collect();
    let address = |number: usize| processes[number].node().address(Service::Main);
    let cosign = |number: usize, log: &Log| {
        let witness = Witness::new(
            operator.identity_at(&address(number)).client(),
            &address(number),
            policy.witnesses[number].clone(),
            policy.log.clone(),
        );
        let (signed, tree) = (Signed::verify(&log.note, &policy.log, &Ed25519).unwrap(), log.tree());
        wait(witness.cosign(&signed, |old| tree.consistency(old, log.checkpoint.size)))
    };
    let all_cosign =
        |log: &Log| (0..4).for_each(|number| drop(persist("a cosignature", || cosign(number, log))));

    // From here he talks to the witnesses himself. He records their disks and answers, then has the log grow.
    operator.group().kill();
    let old = find("the last log that was signed", || {
        operator.cluster.with_role(Role::Ledger).for_each(|ledger| ledger.start().unwrap());
        let log = operator.log();
        operator.cluster.with_role(Role::Ledger).for_each(|ledger| ledger.kill());
        let size_at = |witness| persist("its status", || wait(operator.cluster.status(witness))).log_size;
        processes.iter().all(|witness| size_at(witness) <= Some(log.checkpoint.size)).then_some(log)
    });
    all_cosign(&old);
    let old_disks: Vec<_> = processes.iter().map(|process| files::read(&process.data_folder())).collect();
    let replays = Arc::new(AtomicUsize::new(0));
    let replayer = |number| {
        let path = format!("/report/{}", Hash::of(b"an old nonce"));
        let ask = || {
            wait(operator.identity_at(&address(number)).client().call(
                Method::GET,
                &address(number),
                &path,
                Bytes::new(),
                TIMEOUT,
            ))
        };
        let (report, replays) = (persist("a report", ask).ok().unwrap().body, replays.clone());
        impostor_as(operator.identity_at(&address(number)), move |_, _, _| {
            replays.fetch_add(1, Relaxed);
            std::future::ready((StatusCode::OK, report.clone()))
        })
    };
    let replayers: Vec<_> = (0..4).map(replayer).collect();
    let truth = operator.sign(old.clone().with(&filler("true")));
    let fork = operator.sign(old.with(&filler("false")).with(&filler("and longer")));
    all_cosign(&truth);

    for (number, process) in processes.iter().enumerate() {
        let path = operator.cluster.deployment().machine(&process.node().machine).config(Role::Witness);
        let honest: witness::Config = read_toml(&path).unwrap();
        let peers = processes
            .iter()
            .zip(&replayers)
            .map(|(peer, to)| (peer.node().machine.clone(), to.address.clone()));
        let misled = witness::Config { peers: peers.collect(), ..honest.clone() };
        for disk in [&old_disks[number], &files::Files::new()] {
            for config in [&misled, &honest] {
                process.kill();
                files::replace(&process.data_folder(), disk);
                fs::write(&path, toml::to_string(config).unwrap()).unwrap();
                replays.store(0, Relaxed);
                process.start().unwrap();
                if config.peers == honest.peers {
                    until("it to hear its peers", || !cosign(number, &fork).is_err_and(is_starting));
                } else {
                    until("it to hear each replay, and ask again", || replays.load(Relaxed) > 6);
                }
                assert!(cosign(number, &fork).is_err());
            }
            persist("it to cosign the truth", || cosign(number, &truth));
        }
    }
    // The fork is well formed, and was refused only for being one.
    all_cosign(&operator.sign(truth.with(&filler("and longer"))));
    assert!((0..4).all(|number| cosign(number, &fork).is_err()));

    fn is_starting(error: witness_client::Error) -> bool {
        use witness_client::Error::{Call, Refused};
        matches!(error, Call(_)) || matches!(error, Refused(problem) if problem.status.is_server_error())
    }
}

#[test]
fn a6_an_unlogged_or_altered_model_never_runs() {
    let operator = Operator::start();
    let (weights, backdoor) = (b"honest weights".to_vec(), b"a backdoor".to_vec());
    let manifest = |version, file: &[u8]| {
        Entry::Model(Model { version, files: [("weights".into(), Hash::of(file))].into() })
    };
    let ledger = operator.cluster.deployment().ledger().unwrap();
    persist("a blob", || wait(ledger.put_blob(ledger_client::Visibility::Public, weights.clone().into())));
    operator.append(&[manifest(1, &weights)]);
    let mut phone = operator.phone(&[]);
    until("the model to be offered", || {
        phone.refresh_with(operator.now(), |request| operator.front(request)).is_ok()
            && !phone.models().is_empty()
    });
    let download = |_: &str, hash: &Hash| {
        let request = Request::get(format!("/v1/blobs/{hash}"), 100);
        Some(find("the file", || operator.front(&request)).to_vec())
    };
    assert_eq!(phone.load_model(1, download).unwrap().files()["weights"], weights);
    let altered = phone.load_model(1, |_, _| Some(backdoor.clone()));
    assert_eq!(altered.err(), Some(ModelError::Altered("weights".into())));

    // The offer is logged, but the manifest that it names is only claimed to be.
    let unlogged = manifest(2, &backdoor);
    let offer = Entry::Offer(Offer { models: vec![unlogged.id()], ..operator.offer() });
    let log = operator.append(std::slice::from_ref(&offer)).with(&unlogged);
    let refreshed = phone.refresh_with(operator.now(), |request| log.answer(offer.id(), &request.path));
    assert_eq!(refreshed.unwrap_err().code(), "not-logged");
    assert_eq!(phone.load_model(2, |_, _| Some(backdoor.clone())).err(), Some(ModelError::NotOffered(2)));
}

#[test]
fn a7_a_job_with_too_little_noise_is_refused_by_phones_and_aggregators() {
    let operator = Operator::start();
    let weakened = |weaken: fn(&mut privacy::Calibration)| {
        let mut job = noisy("weak");
        job.releases[0].calibrations.values_mut().for_each(weaken);
        job
    };
    let try_job = |job: Job| {
        let (job, key) = (Entry::Job(job), operator.key().terms);
        let offer = Offer { jobs: vec![job.id()], ..operator.offer() };
        let header = Header {
            offer: Entry::Offer(offer.clone()).id(),
            key: key.public,
            slot: Slot::at(operator.now()),
        };
        let phone = operator.push(&[job], offer).map(drop);
        // His own phone, which checks nothing.
        let (upload, _) =
            protocol::seal(&operator.trust.digest(), &header, &key.ml_kem, &[0; 33], &[7; 64]).unwrap();
        operator.group().follow(&operator.log());
        let deliver = if phone.is_ok() { Group::deliver_known } else { Group::deliver };
        (phone, deliver(operator.group(), &[upload.into()])[0])
    };
    assert!(matches!(try_job(weakened(|_| ())), (Ok(()), Outcome::Receipt(_))));
    assert_eq!(try_job(weakened(|noise| noise.variances[1] = 0)), (Err("bad-job"), Outcome::Unknown));
    assert_eq!(try_job(weakened(|noise| noise.threshold = noise.gate)), (Err("bad-job"), Outcome::Unknown));
}

#[test]
fn a7_of_many_fresh_one_day_jobs_phones_answer_only_what_the_daily_cap_allows() {
    let jobs: Vec<_> = (0..8).map(|number| headcount(&format!("job {number}"))).collect();
    let operator = Setup { jobs: jobs.clone(), ..Setup::default() }.start();
    // The ledger's planner offers only what phones will answer, so he writes the offer himself.
    let offer = Entry::Offer(Offer { jobs: jobs.iter().map(jobs::id).collect(), ..operator.offer() });
    let log = operator.append(std::slice::from_ref(&offer));
    let upload =
        |_| operator.show(&mut operator.phone_with(Limits::default(), &[]), &log, offer.id()).unwrap();
    operator.group().follow(&log);
    operator.group().save(&(0..200).map(upload).collect::<Vec<_>>());
    operator.end_first_hour();

    let answered = jobs.iter().filter(|job| !operator.release(job, job.slots).unwrap().rows.is_empty());
    let affordable = Limits::default().max_daily_rho / jobs[0].budget.unwrap().rho();
    assert_eq!((answered.count(), affordable as usize), (1, 1));
}

#[test]
fn a20_racing_the_witnesses_clocks_does_not_get_a_day_s_answers_over_and_over() {
    let operator = Operator::start();
    let mut phones = [(); 2].map(|()| (operator.phone_with(Limits::default(), &[]), Vec::new()));
    let mut believed = 0;
    // He gives the first phone no receipt, so it goes on retrying, and the second one each day. By their own clocks, not a
    // second passes.
    for day in 0..5 {
        operator.advance_to(25 * day);
        let offer = |log: &Log| Some(log.catalog(&operator.trust).current_offer(Slot::at(log.time))?.id());
        let (offer, log) =
            find("the day's offer", || Some(operator.log()).and_then(|log| Some((offer(&log)?, log))));
        // They take every checkpoint, but no time that is more than 36 hours ahead of their own.
        believed = if day < 2 { log.time } else { believed };
        for (phone, sealed) in &mut phones {
            sealed.extend(operator.show(phone, &log, offer));
            let (checkpoint, time) = phone.checkpoint().unwrap();
            assert_eq!((checkpoint, time), (&log.checkpoint, believed));
        }
        let (answered, _) = &mut phones[1];
        until("a receipt", || {
            let receipt = |request: &Request| request.body.as_ref().and_then(|_| operator.front(request));
            answered.pending().is_none() || answered.check_in_with(operator.now(), receipt).is_ok()
        });
    }
    phones.iter_mut().for_each(|(_, sealed)| sealed.dedup());
    assert_eq!(phones[0].1.len(), 1, "its first upload can still get a verdict");
    assert_eq!(phones[1].1.len(), 2, "today's, and tomorrow's for the sake of phones whose clocks are slow");
}

#[test]
fn an_upload_that_was_sealed_earlier_does_not_reach_a_retired_build() {
    let operator = Operator::start();
    let (mut phone, mut saved) = (operator.phone(&[1]), operator.phone(&[2]));
    let (log, offer) = (operator.log(), operator.catalog().current_offer(DAY.slots().start).unwrap().clone());
    let upload = operator.show(&mut phone, &log, offer.id()).unwrap();
    // This one is saved in time, but its receipt is lost.
    operator.group().save(&[operator.show(&mut saved, &log, offer.id()).unwrap()]);
    let build = offer.keys()[0].build();
    let ledger = operator.cluster.deployment().ledger().unwrap();
    persist("the retirement", || wait(ledger.edit(|config| _ = config.retired.insert(build))));
    let log = operator.log();
    until("the front to know of it", || {
        _ = phone.refresh_with(operator.now(), |request| operator.front(request));
        phone.checkpoint().is_some_and(|(checkpoint, _)| checkpoint.size >= log.checkpoint.size)
    });
    for phone in [&mut phone, &mut saved] {
        let retry = phone.check_in_with(operator.now(), |request| operator.front(request));
        assert!(retry.is_err(), "the retired build was given an upload");
    }

    // As from a front that is behind the log.
    operator.group().follow(&log);
    for replica in &operator.group().replicas {
        assert_eq!(replica.deliver(std::slice::from_ref(&upload)), [Outcome::Unknown]);
    }
    operator.end_first_hour();
    assert_eq!(uploads(&operator.census().unwrap()), once_each([2]));
}

/// Counts the phones that answer it.
fn headcount(name: &str) -> Job {
    let job = Job {
        question: phone::Question::of(phone::CHECK_INS).text(),
        dimensions: vec![],
        counters: vec![],
        max_cohorts: 1,
        ..noisy(name)
    };
    job.calibrated().unwrap()
}

/// An entry that nothing refers to.
fn filler(name: &str) -> Entry {
    Entry::Build(Build { measurement: Hash::of(name.as_bytes()), commit: name.into(), compilers: Vec::new() })
}
