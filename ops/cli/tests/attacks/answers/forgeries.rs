//! Releases that no endorsed build made.

use super::*;

const FORGERIES: [&str; 8] = [
    "bare",
    "borrowed-quote",
    "own-build",
    "not-the-coordinator",
    "other-keys",
    "other-release",
    "too-large",
    "own-partial",
];

#[test]
fn a25_a_forged_release_spends_the_budget_and_nobody_is_shown_its_numbers() {
    let forged_jobs = FORGERIES.map(|name| edited(|job| job.name = name.into()));
    let jobs = forged_jobs.iter().cloned().chain([census()]).collect();
    let operator = Setup { jobs, ..Setup::default() }.start();
    let (group, (_, own_build)) = (operator.group(), operator.altered_binary());
    // Another build that the endorsers have signed, and that has no part in these releases.
    let endorsed = Hash::of(b"an older build");
    operator.endorse(&[endorsed]);
    operator.append(&[Entry::Build(own_build.clone())]);
    group.save(&operator.uploads([1]));
    group.gateway.hold(Held::Releases);
    operator.end_first_hour();
    until("every draft", || group.gateway.drafts().len() == FORGERIES.len() + 1);
    let draft_of = |job: &Job| group.gateway.drafts().into_iter().find(|draft| draft.job == id(job)).unwrap();
    operator.append(&[Entry::Release(draft_of(&census()))]);
    let genuine = operator.raw_census();

    let terms = genuine.attestation.terms.clone();
    assert_eq!(terms.keys, keys_digest(operator.catalog().current_offer(DAY.slots().start).unwrap().keys()));
    let ledger = operator.cluster.deployment().ledger().unwrap();
    let forge = |job: &Job| {
        let (release, terms) = (invented(job), terms.clone());
        let blob = match &*job.name {
            "bare" => encode(&release),
            "borrowed-quote" => encode(&AttestedRelease { release, ..genuine.clone() }),
            "own-build" => quoted(&operator, own_build.measurement, release, terms),
            "not-the-coordinator" => quoted(&operator, endorsed, release, terms),
            "other-keys" => {
                let terms = AttestationTerms { keys: keys_digest(&[]), ..terms };
                quoted(&operator, operator.build.measurement, release, terms)
            }
            // What the genuine coordinator says once it has summed a key that his own build holds.
            "own-partial" => {
                let builds = [operator.build.measurement, own_build.measurement].into();
                quoted(&operator, operator.build.measurement, release, AttestationTerms { builds, ..terms })
            }
            "other-release" => encode(&genuine),
            _ => quoted(
                &operator,
                own_build.measurement,
                release,
                AttestationTerms { is_too_large: true, ..terms },
            ),
        };
        let numbers = persist("a blob", || wait(ledger.put_blob(Visibility::Private, blob.clone().into())));
        (ReleaseEntry { numbers, is_too_large: job.name == "too-large", ..draft_of(job) }, blob)
    };
    let forgeries = forged_jobs.each_ref().map(forge);
    operator.append(&forgeries.each_ref().map(|(entry, _)| Entry::Release(*entry)));
    let catalog = operator
        .append(&forged_jobs.each_ref().map(|job| Entry::Release(draft_of(job))))
        .catalog(&operator.trust);

    let (api, files) =
        (operator.cluster.deployment().api(api::Role::Reader).unwrap(), TempDir::new().unwrap());
    let liar = LyingFront::start(&operator);
    for (job, (forged, blob)) in forged_jobs.iter().zip(&forgeries) {
        // Whether a quote holds never changes which entry is charged.
        assert_eq!(catalog.jobs()[&id(job)].releases[&job.slots], *forged);
        assert_eq!(operator.release(job, job.slots).err(), Some(ReleaseStanding::Unattested), "{}", job.name);
        for refusal in
            [wait(api.release(id(job), job.slots)).err(), wait(api.raw_release(id(job), job.slots)).err()]
        {
            assert_eq!(refusal.unwrap().code(), Some("unattested"));
        }
        let exported = wait(api.export(id(job), Default::default(), results::Format::Csv)).unwrap();
        assert_eq!(String::from_utf8_lossy(&exported).lines().count(), 1, "only the heading");

        // A front that serves it all the same fools no reader.
        let mut listed = wait(api.releases(id(job))).unwrap();
        listed[0].standing = ReleaseStanding::Released;
        liar.lie(&format!("/api/jobs/{}/releases", job.name.replace('-', "%2D")), json!(listed).to_string());
        let Slots { start, end } = job.slots;
        liar.lie(&format!("/api/jobs/{}/releases/{}/{}/raw", id(job), start.0, end.0), blob.clone());
        let (is_shown, text) = liar.run(&["release", "get", &job.name]);
        assert!(!is_shown && text.contains("no numbers for"), "{}: {text}", job.name);

        let file = files.path().join(&job.name);
        fs::write(&file, blob).unwrap();
        let audit = tally(operator.cluster.deployment(), &["audit", "release", file.to_str().unwrap()]);
        // That one is the census's true release, and the audit says that it is.
        let expected = if job.name == "other-release" { "census, " } else { "FAILED unattested-release" };
        assert!(String::from_utf8_lossy(&audit.stdout).starts_with(expected), "{}: {audit:?}", job.name);
    }

    let door = wait(Door::open(operator.cluster.deployment(), 0)).unwrap();
    in_a_browser("refused.test.js", &[("LINK", &door.link), ("JOBS", &FORGERIES.join(" "))]);

    // Endorsers of his own make one of them pending, as withholding its numbers would. Still none is served.
    let subjects = [protocol::Subject::Build(own_build.measurement)];
    let vouch = |seed| endorsing::Signer::new(&[seed; 32]).endorse(&operator.trust, subjects.into(), DAY);
    operator.append(&[1, 2].map(|seed| Entry::Endorsement(vouch(seed))));
    let refusal_of = |job: &Job| wait(api.raw_release(id(job), job.slots)).unwrap_err();
    let is_his_partial = |job: &&Job| job.name == "own-partial";
    let partial = forged_jobs.iter().find(is_his_partial).unwrap();
    until("his endorsements", || refusal_of(partial).code() == Some("pending"));
    for job in forged_jobs.iter().filter(|job| !is_his_partial(job)) {
        assert_eq!(refusal_of(job).code(), Some("unattested"), "{}", job.name);
    }
    let exported = wait(api.export(id(partial), Default::default(), results::Format::Csv)).unwrap();
    assert_eq!(String::from_utf8_lossy(&exported).lines().count(), 1, "only the heading");

    group.drops_its_drafts();
    assert!(group.gateway.numbers() == [genuine.release], "the true numbers of the others never leave");
}

#[test]
fn a_genuine_release_that_lacks_one_fronts_endorsers_is_not_said_to_be_gone() {
    let (operator, job) = (released(&[census()]), census());
    let deployment = operator.cluster.deployment();
    let (api, ledger) = (deployment.api(api::Role::Reader).unwrap(), deployment.ledger().unwrap());
    let standing_with = |change: fn(&mut protocol::Endorsers)| {
        let mut endorsers = deployment.endorsers().unwrap();
        change(&mut endorsers);
        let give = |config: &mut configuration::Configuration| {
            config.document.fronts.as_mut().unwrap().endorsers = endorsers.clone();
        };
        persist("the change", || wait(ledger.edit(give)));
        // It is not restarted, so it has to forget the checks that it has made.
        let heeded = || {
            let record = operator.front(&phone::Request::get("/api/transparency".into(), 0))?;
            let record: serde_json::Value = serde_json::from_slice(&record).ok()?;
            Some((record["endorsers_needed"].as_u64()? as usize, record["endorsers"].as_array()?.len()))
        };
        until("the front to hear of it", || heeded() == Some((endorsers.quorum, endorsers.keys.len())));
        let standing = persist("the list", || wait(api.releases(id(&job))))[0].standing;
        let reader =
            Client::tls(deployment.tls().unwrap()).with_token(deployment.token(api::Role::Reader).unwrap());
        let front = &deployment.fronts().unwrap()[0];
        let page = persist("the page", || {
            wait(reader.call(
                Method::GET,
                front,
                "/api/metrics",
                Bytes::new(),
                std::time::Duration::from_secs(60),
            ))
        });
        let is_scraped = String::from_utf8_lossy(&page.ok().unwrap().body).contains(r#"name="census""#);
        assert_eq!(is_scraped, standing == ReleaseStanding::Released, "Prometheus differs from {standing:?}");
        standing
    };
    assert_eq!(standing_with(|_| ()), ReleaseStanding::Released);
    let changes: [fn(&mut protocol::Endorsers); 2] = [|it| it.quorum = 4, |it| it.keys.clear()];
    for change in changes {
        assert_eq!(standing_with(change), ReleaseStanding::Pending);
        assert_eq!(wait(api.raw_release(id(&job), job.slots)).unwrap_err().code(), Some("pending"));
    }
    assert_eq!(standing_with(|_| ()), ReleaseStanding::Released);
}

#[test]
fn a_build_that_was_once_endorsed_forges_no_release_for_a_reader_who_distrusts_it() {
    let (operator, bad) = (Operator::start(), Hash::of(b"a build that proved to be bad"));
    operator.endorse(&[bad]);
    operator.group().save(&operator.uploads([1]));
    operator.end_first_hour();
    let (terms, slots, liar) =
        (operator.raw_census().attestation.terms, census().slots, LyingFront::start(&operator));
    fs::write(liar.engineers_folder.path().join("public/distrusted.txt"), format!("{bad}\n")).unwrap();
    let get = || tally(&liar.engineers_folder, &["release", "get", "census"]);
    assert!(get().status.success());

    let path = format!("/api/jobs/{}/releases/{}/{}/raw", id(&census()), slots.start.0, slots.end.0);
    liar.lie(&path, quoted(&operator, bad, invented(&census()), terms));
    let output = get();
    assert!(String::from_utf8_lossy(&output.stderr).contains("that you distrust"), "{output:?}");

    // An audit heeds the list too, even for the build that the log names as the release's coordinator.
    let file = liar.engineers_folder.path().join("release");
    fs::write(&file, encode(&operator.raw_census())).unwrap();
    let audit = || tally(operator.cluster.deployment(), &["audit", "release", file.to_str().unwrap()]);
    assert!(audit().status.success());
    let list = operator.cluster.deployment().path().join("public/distrusted.txt");
    fs::write(list, operator.build.measurement.to_string()).unwrap();
    let output = audit();
    let is_refused = String::from_utf8_lossy(&output.stdout).contains("that you distrust");
    assert!(is_refused && !output.status.success(), "{output:?}");
}

#[test]
fn a_release_whose_keys_no_one_build_may_read_is_reported_lost() {
    let operator = Operator::start();
    let (own_build, public) = (operator.altered_binary().1, PublicKey([7; 32]));
    let identity = Identity { measurement: own_build.measurement, trust: operator.trust.digest() };
    let terms = KeyTerms {
        public,
        group: GroupId(9),
        readers: [identity.measurement].into(),
        ..operator.key().terms
    };
    let quote = operator.group().replicas[0].chip().chip.quote(identity, &terms.digest());
    let (build, key) = (Entry::Build(own_build), Entry::Key(Key::new(terms, quote)));
    let mut offer = operator.offer();
    (offer.slots, offer.builds, offer.keys[0].id) = (census().slots, vec![build.id()], key.id());
    let closing = Closing::Frozen { mark: Hash::default(), uploads: 0 };
    let close = Entry::Close(Close { key: public, slots: census().slots, closing });

    operator.group().save(&operator.uploads([1]));
    operator.append(&[build, key, Entry::Offer(offer), close]);
    operator.end_first_hour();
    assert_eq!(operator.census().err(), Some(ReleaseStanding::Lost));
}

/// The front's own checks are worth nothing against whoever runs the front.
#[test]
fn a42_a_front_that_serves_invented_numbers_is_caught_by_the_command_line_and_the_local_console() {
    let other = edited(|job| job.name = "other".into());
    let operator = Setup { jobs: vec![census(), other.clone()], ..Setup::default() }.start();
    operator.group().save(&operator.uploads([1]));
    operator.end_first_hour();
    let (genuine, api) =
        (operator.raw_census(), operator.cluster.deployment().api(api::Role::Reader).unwrap());
    let others = persist("the other release", || wait(api.raw_release(id(&other), other.slots)));

    let liar = LyingFront::start(&operator);
    let door = wait(Door::open(&liar.engineers_folder, 0)).unwrap();
    let slots = census().slots;
    let path = format!("/api/jobs/{}/releases/{}/{}", id(&census()), slots.start.0, slots.end.0);
    let in_console = |path: &str| through(&door, path);
    let on_command_line = |arguments: &[&str]| {
        let output = tally(&liar.engineers_folder, arguments);
        (output.status.success(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
    };
    let everywhere = || {
        [
            on_command_line(&["release", "get", "census", "--format", "csv"]),
            on_command_line(&["release", "export", "census"]),
            in_console(&path),
            in_console("/api/jobs/census/export/csv"),
        ]
    };
    let honest = everywhere();
    assert!(honest.iter().all(|(is_shown, text)| *is_shown && text.contains("uploads")), "{honest:?}");
    let fronts_export = wait(api.export("census", Default::default(), results::Format::Csv)).unwrap();
    assert_eq!(honest[3].1.as_bytes(), fronts_export);

    // Whatever the front has labelled itself is never shown, and neither are its pages.
    let mut report = wait(api.release(id(&census()), slots)).unwrap();
    report.rows[0].estimates[0].value = 666;
    liar.lie(&path, serde_json::to_vec(&report).unwrap());
    liar.lie("/api/jobs/census/export/csv", "uploads\n666\n");
    liar.lie("/console/main.js", "666");
    assert_eq!(everywhere(), honest);
    assert_ne!(in_console("/console/main.js").1, "666");

    // With endorsements of his own build that he has made up, or taken from endorsers whom the app does not name.
    let own_build = Build { measurement: Hash::of(b"his own"), ..operator.build.clone() };
    let subjects = || [protocol::Subject::Build(own_build.measurement)].into();
    let strangers =
        [1, 2].map(|seed| endorsing::Signer::new(&[seed; 32]).endorse(&operator.trust, subjects(), DAY));
    let true_ones = wait(api.endorsements()).unwrap();
    let mut altered = true_ones.clone();
    altered.iter_mut().for_each(|endorsement| endorsement.terms.subjects = subjects());
    liar.lie("/api/endorsements", encode(&[true_ones, altered, strangers.into()].concat()));
    assert_eq!(everywhere(), honest);
    let lies = [
        encode(&AttestedRelease { release: invented(&census()), ..genuine.clone() }),
        quoted(&operator, own_build.measurement, invented(&census()), genuine.attestation.terms),
        others.into(),
    ];
    for lie in lies {
        liar.lie(&format!("{path}/raw"), lie);
        for (is_shown, text) in everywhere() {
            assert!(!is_shown && text.contains("the front's release is refused"), "{text}");
        }
    }

    // Another job's true releases, under this one's name.
    let (list, job) = ("/api/jobs/census/releases", "/api/jobs/census");
    assert!(in_console(list).0 && in_console(job).0);
    liar.lie(list, serde_json::to_vec(&wait(api.releases("other")).unwrap()).unwrap());
    liar.lie(job, serde_json::to_vec(&wait(api.job("other")).unwrap()).unwrap());
    for (is_shown, text) in
        [in_console(list), in_console(job), on_command_line(&["release", "get", "census"])]
    {
        assert!(!is_shown && text.contains("another job than was asked for"), "{text}");
    }
}
