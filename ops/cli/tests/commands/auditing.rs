//! `tally audit`, against an honest cluster and a lying one.

use std::{collections::BTreeMap, fs, time::Duration};

use deployment::{Options, Role};
use fleet::https::Dialer;
use phone::{Config, Limits, MemoryStorage, Phone, Refusal};
use platform::{Clock, ClockPlan};
use privacy::Fraction;
use protocol::{
    AttestedRelease, Entry, Hash, Offer, Release, ReleaseEntry, Row, Slot, Subject, View, decode, encode,
};
use rustix::process::Signal;
use serde_json::Value;
use transport::StatusCode;

use crate::{
    running::{GoBetween, WEIGHTS, fetch, grow, log, open, persist, start, to_front, wait_until_offered},
    site::{PATIENCE, Site, eventually, has_row},
};

const JOB: &str =
    "SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 2, days = 10) COUNT(*) AS uploads FROM check_ins";
/// It tries to clear the auditor's screen. A front would refuse it, so the operator logs the job himself.
const JOB_NAME: &str = "phones\u{1b}[2J";

/// Somebody with a copy of what the app carries, and no other file.
struct Outsider {
    home: Site,
    options: String,
}

impl Outsider {
    fn of(site: &Site, url: &str) -> Self {
        let home = Site::empty();
        for name in ["trust.toml", "endorsers.toml"] {
            fs::copy(site.path("tally-local/public").join(name), home.path(name)).unwrap();
        }
        Self { home, options: format!("--url {url} --policy trust.toml") }
    }

    async fn through_a_go_between(site: &Site) -> (Self, GoBetween) {
        let (client, front) = to_front(site);
        let between = GoBetween::start(client, front).await;
        (Self::of(site, &format!("http://{}", between.address)), between)
    }

    /// The JSON, if the exit status is the one expected.
    #[track_caller]
    fn expect(&self, status: i32, command: &str) -> Value {
        let (output, actual) = self.home.output(&format!("{command} {} --json", self.options));
        let json: Value = serde_json::from_slice(&output).unwrap();
        assert_eq!((actual, &json["ok"]), (status, &Value::Bool(status == 0)), "{json}");
        json
    }

    #[track_caller]
    fn catches(&self, faults: &[&str]) -> Value {
        let json = self.expect(1, "audit");
        let found: Vec<_> = json["findings"].as_array().unwrap().iter().map(|it| &it["fault"]).collect();
        assert_eq!(found, faults, "{json}");
        json
    }

    fn remembered(&self) -> String {
        fs::read_to_string(self.home.path("trust.checkpoint")).unwrap()
    }
}

fn flipped(bytes: &[u8], at: usize) -> Vec<u8> {
    let mut bytes = bytes.to_vec();
    bytes[at] ^= 1;
    bytes
}

/// The log must hold `job`, and a release entry that has no effect.
fn reads_entries_and_downloads_the_build(outsider: &Outsider, job: Hash) {
    let listed = outsider.expect(0, "audit entries");
    let listed = listed["entries"].as_array().unwrap();
    let one_of_each_kind: BTreeMap<_, _> =
        listed.iter().map(|it| (it["kind"].as_str().unwrap(), it)).collect();
    assert!(one_of_each_kind.len() >= 7, "{listed:?}");
    for (kind, line) in one_of_each_kind {
        let entry = outsider.expect(0, &format!("audit entry {}", line["index"]));
        let bytes = hex::decode(entry["hex"].as_str().unwrap()).unwrap();
        assert_eq!(line["id"], Hash::leaf(&bytes).to_string());
        assert!(!entry["entry"][kind].is_null(), "{entry}");
    }
    assert!(listed.iter().any(|it| it["kind"] == "release" && it["no_effect"].is_string()), "{listed:?}");
    for command in ["audit entries".to_owned(), format!("audit entry {}", job.short())] {
        let text = outsider.home.ok(&format!("{command} {}", outsider.options));
        assert!(text.contains("phones") && !text.contains('\u{1b}'), "{text}");
    }
    outsider.expect(2, "audit entry 999999");

    let binary = fs::read(deployment::Binaries::beside(crate::site::TALLY).aggregator).unwrap();
    outsider.expect(0, &format!("audit build {} --output build", Hash::of(&binary).short()));
    assert!(fs::read(outsider.home.path("build")).unwrap() == binary);
    outsider.expect(2, &format!("audit build {} --output build", job.short()));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_outsider_accounts_for_budgets_and_checks_a_release() {
    let site = Site::empty();
    let (clock, now) = (site.path("clock.json"), Clock::system().now());
    // The job starts on the next hour, which is midnight.
    let eve = Slot::at(now - 3 * 86_400).day().slots().start.time() - 3600;
    ClockPlan::starting_now(eve, 0.0).write(&clock).unwrap();
    let _cluster = start(&site, Options { clock_plan: Some(clock.clone()), ..Options::default() }).await;
    site.ok("model publish --version 1 @models/1");
    let job = query::compile(JOB_NAME, JOB, &query::Schema::EXAMPLE.parse().unwrap(), Slot::at(eve).plus(1));
    let entry = Entry::Job(job.unwrap());
    let (job, api) = (entry.id(), site.deployment().api(front::api::Role::Reader).unwrap());
    log(&site, &[entry]).await;
    persist(async || api.job(job).await).await;

    let mut outsider = Outsider::of(&site, &format!("https://{}", to_front(&site).1));
    outsider.expect(3, "audit");
    outsider.options += &format!(" --ca {}", site.deployment().ca_path().display());
    let first = outsider.catches(&["stale"]);
    assert_eq!((&first["extends"], &first["blobs_checked"]), (&Value::Null, &3.into()), "{first}");
    assert_eq!(first["jobs"][0]["spending"]["epsilon_left"], 2.0);
    assert_eq!((&first["loss_now"]["jobs"], &first["loss_worst"]["jobs"]), (&0.into(), &1.into()));

    let early = fetch(&site, "/log/checkpoint").await.unwrap();
    ClockPlan::starting_now(eve + 3600, 10.0).write(&clock).unwrap();
    wait_until_offered(&site, job).await;
    ClockPlan::starting_now(now, 10.0).write(&clock).unwrap();
    let get = format!("release get {} 1 --format raw", job.short());
    let raw = eventually(|| Some(site.output(&get)).filter(|(_, status)| *status == 0).ok_or(get.clone())).0;

    let second = outsider.expect(0, "audit");
    assert_eq!(second["extends"], first["size"]);
    let figure = |name: &str| second["jobs"][0]["spending"][name].as_f64().unwrap();
    assert!(figure("epsilon_spent") > 0.5 && figure("epsilon_left") > 0.5, "{second}");
    let lost = |name: &str| second["loss_now"][name].as_f64().unwrap();
    assert!(lost("epsilon") > 0.3 && lost("epsilon") <= lost("epsilon_without_meter"), "{second}");
    let text = site.ok("audit");
    assert!(has_row(&text, "DELTA EPSILON SPENT LEFT") && text.ends_with("Passed.\n"), "{text}");
    for words in [": It counts check-ins.\n", "3 of the 3 endorsers are trial ones", "vendor is emulated"] {
        assert!(text.contains(words), "{text}");
    }
    assert!(!text.contains('\u{1b}'), "{text}");

    let check = |status, bytes: &[u8]| {
        fs::write(outsider.home.path("release"), bytes).unwrap();
        outsider.expect(status, "audit release release")
    };
    assert_eq!(check(0, &raw)["release"]["numbers"], Hash::of(&raw).to_string());
    // A front that is behind shows no charge, which is no proof that there is none.
    let (behind, between) = Outsider::through_a_go_between(&site).await;
    between.lie("/log/checkpoint", StatusCode::OK, early);
    fs::write(behind.home.path("release"), &raw).unwrap();
    behind.expect(3, "audit release release");
    let witnesses = site.path("tally-local/public/witnesses.toml");
    behind.expect(3, &format!("audit release release --witnesses {}", witnesses.display()));
    // Nor is the release at fault if the auditor has seen more of the log at another front.
    fs::write(behind.home.path("trust.checkpoint"), outsider.remembered()).unwrap();
    behind.expect(3, "audit release release");
    let AttestedRelease { release: true_one, attestation } = decode(&raw).unwrap();
    let invented = Release { rows: vec![Row { cohort: 0.into(), values: vec![1000] }], ..true_one.clone() };
    let invented = AttestedRelease { release: invented, attestation };
    // To log the invention afterwards does not help: only a range's first entry is charged.
    let numbers = Hash::of(&encode(&invented));
    log(
        &site,
        &[Entry::Release(ReleaseEntry {
            job,
            slots: true_one.slots,
            share: Fraction::ONE,
            numbers,
            is_too_large: false,
        })],
    )
    .await;
    for bytes in [encode(&invented), flipped(&raw, 0), b"garbage".to_vec()] {
        assert_eq!(check(1, &bytes)["findings"][0]["fault"], "unattested-release");
    }
    // A clone of the group could draw other noise under a genuine quote. Only the charged draw ever leaves it.
    let chip: tee_emulator::Config =
        deployment::read_toml(&site.deployment().machine("aggregator-0-1").config(Role::Aggregator)).unwrap();
    let mut redrawn = invented.clone();
    let trust = site.deployment().trust().unwrap();
    let build = endorsing::QuotedRelease::check(&raw, &trust).unwrap().build();
    let identity = attest::Identity { measurement: build, trust: trust.digest() };
    let data = redrawn.attestation.terms.digest(&Hash::of(&encode(&redrawn.release)));
    redrawn.attestation.quote = chip.chip.quote(identity, &data);
    assert_eq!(check(1, &encode(&redrawn))["findings"][0]["fault"], "unlogged-release");
    // Once the witnesses confirm that the log is whole, a release that has no charge at all fails too.
    let mut uncharged = redrawn.clone();
    uncharged.release.job = Hash::of(b"another job");
    let its_data = uncharged.attestation.terms.digest(&Hash::of(&encode(&uncharged.release)));
    uncharged.attestation.quote = chip.chip.quote(identity, &its_data);
    fs::write(outsider.home.path("release"), encode(&uncharged)).unwrap();
    let line = format!("audit release release --witnesses {} {}", witnesses.display(), outsider.options);
    eventually(|| match outsider.home.output(&line) {
        (said, 1) if String::from_utf8_lossy(&said).contains("unlogged-release") => Ok(()),
        (_, status) => Err(format!("it exits with {status}")),
    });
    // A chip that nobody vouches for cannot speak for the build at all.
    redrawn.attestation.quote = site.deployment().vendor().unwrap().make_chip().quote(identity, &data);
    let stolen = endorsing::QuotedRelease::check(&encode(&redrawn), &trust).unwrap();
    let endorsed = |subjects: &[Subject]| {
        let signers = site.deployment().trial_endorsers().unwrap();
        let sign = |signer: &endorsing::Signer| {
            let signed =
                signer.endorse(&trust, subjects.iter().copied().collect(), true_one.slots.start.day());
            signed.check(&trust.digest(), &tlog::Ed25519).unwrap()
        };
        signers.iter().map(sign).collect::<Vec<_>>()
    };
    let ours = endorsed(&[Subject::Build(build), Subject::Chip(protocol::chip_id(chip.chip.certificate()))]);
    let refusal = stolen.require_endorsed(&trust.chip_endorsers, ours.iter()).err().unwrap();
    assert!(
        matches!(refusal, endorsing::ReleaseError::Unendorsed(it) if matches!(it.subject, Subject::Chip(_)))
    );

    reads_entries_and_downloads_the_build(&outsider, job);
    outsider.expect(2, "audit release no-such-file");
    fs::write(outsider.home.path("trust.checkpoint"), "damaged").unwrap();
    outsider.expect(2, "audit");
}

#[tokio::test(flavor = "multi_thread")]
async fn forged_files_a_rollback_and_false_entries_are_caught() {
    let site = Site::empty();
    let _cluster = start(&site, Options::default()).await;
    let early = fetch(&site, "/log/checkpoint").await.unwrap();
    grow(&site, 0..600).await;
    let (outsider, between) = Outsider::through_a_go_between(&site).await;
    let honest = outsider.expect(0, "audit");

    let build = honest["builds"][0]["measurement"].as_str().unwrap();
    let forgeries = [
        ("/log/tile/0/001".to_owned(), "forged-tile"),
        ("/log/tile/1/000.p/2".to_owned(), "forged-tile"),
        ("/log/tile/entries/001".to_owned(), "forged-tile"),
        (format!("/v1/blobs/{build}"), "swapped-blob"),
        (format!("/v1/blobs/{}", Hash::of(WEIGHTS)), "swapped-blob"),
    ];
    for (path, fault) in forgeries {
        let truth = fetch(&site, &path).await.unwrap();
        between.lie(&path, StatusCode::OK, flipped(&truth, truth.len() - 1));
        outsider.catches(&[fault]);
        if path.ends_with(build) {
            outsider.expect(1, "audit build --output forged");
            assert!(!outsider.home.path("forged").exists());
        }
        between.stop_lying();
    }
    for path in ["/log/tile/entries/000", &format!("/v1/blobs/{build}")] {
        between.lie(path, StatusCode::NOT_FOUND, "");
        outsider.catches(&["missing"]);
        between.lie(path, StatusCode::SERVICE_UNAVAILABLE, "");
        outsider.expect(3, "audit");
        between.stop_lying();
    }

    let remembered = outsider.remembered();
    // The text, the log's signature and two witnesses'.
    let short_of_quorum: String = remembered.split_inclusive('\n').take(7).collect();
    between.lie("/log/checkpoint", StatusCode::OK, short_of_quorum);
    outsider.catches(&["unwitnessed"]);
    between.lie("/log/checkpoint", StatusCode::OK, early.clone());
    outsider.catches(&["withheld"]);
    assert_eq!(outsider.remembered(), remembered);
    between.stop_lying();
    outsider.expect(0, "audit");

    // He hides the newest entry from the auditor. Only the witnesses can show that.
    let before = fetch(&site, "/log/checkpoint").await.unwrap();
    grow(&site, 1000..1001).await;
    between.lie("/log/checkpoint", StatusCode::OK, before);
    outsider.expect(0, "audit");
    let asking = format!("audit --witnesses {}", site.path("tally-local/public/witnesses.toml").display());
    assert_eq!(outsider.expect(1, &asking)["findings"][0]["fault"], "withheld");
    between.stop_lying();
    let answers = outsider.expect(0, &asking)["witnesses"].take();
    assert_eq!(answers.as_array().unwrap().iter().filter(|it| it["size"].is_u64()).count(), 4, "{answers}");

    let mut follower = outsider.home.start(&format!("audit --follow {}", outsider.options));
    follower.wait_for("Passed.");
    between.lie("/log/checkpoint", StatusCode::OK, early);
    follower.wait_for("FAILED withheld");
    between.stop_lying();
    let view: View = decode(&fetch(&site, "/v1/view/0").await.unwrap()).unwrap();
    let key = view.entries.iter().find_map(|proven| match decode(&proven.entry).unwrap() {
        Entry::Key(key) => Some(key),
        _ => None,
    });
    let (mut key, Entry::Offer(offer)) = (key.unwrap(), decode(&view.offer.entry).unwrap()) else { panic!() };
    key.terms.readers.insert(Hash::of(b"a reader that the chip never vouched for"));
    log(&site, &[Entry::Key(key), Entry::Offer(Offer { builds: Vec::new(), ..offer })]).await;
    follower.wait_for("FAILED unlogged-build");
    grow(&site, 600..601).await;
    follower.wait_for("new model 600");
    assert_eq!(follower.output().matches("FAILED bad-key").count(), 1, "{}", follower.output());
    assert_eq!(follower.signal(Signal::INT).code(), Some(1));
    outsider.catches(&["bad-key", "unlogged-build"]);
}

/// The operator wipes every disk, the witnesses' too, and lets the real servers write a second history.
#[tokio::test(flavor = "multi_thread")]
async fn a_witnessed_fork_is_caught_and_its_evidence_holds_offline() {
    let site = Site::empty();
    let cluster = start(&site, Options::default()).await;
    // Well clear of any power of two, from which a phone's proof cannot convict.
    grow(&site, 0..36).await;
    let (outsider, between) = Outsider::through_a_go_between(&site).await;
    outsider.expect(0, "audit");
    let mut follower = outsider.home.start(&format!("audit --follow --state follower {}", outsider.options));
    follower.wait_for("Passed.");

    let (dialer, front) = (Dialer::new(&site.deployment().tls().unwrap()), to_front(&site).1);
    let refresh = async |phone: &mut Phone<MemoryStorage>| {
        let step = phone.refresh(Clock::system().now())?;
        dialer.line(&front, PATIENCE).carry(phone, step).await
    };
    let config = Config::new(
        site.deployment().trust().unwrap(),
        site.deployment().endorsers().unwrap(),
        Limits::default(),
    )
    .unhidden();
    let mut phone = Phone::open(config, MemoryStorage::default()).unwrap();
    while phone.checkpoint().is_none_or(|(seen, _)| seen.size < 36) {
        refresh(&mut phone).await.unwrap();
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    // A phone's proof cannot convict from a power of two, and a start logs no fixed number of entries.
    if phone.checkpoint().unwrap().0.size.is_power_of_two() {
        grow(&site, 36..37).await;
    }
    while phone.checkpoint().unwrap().0.size.is_power_of_two() {
        refresh(&mut phone).await.unwrap();
    }

    between.lie("/log/checkpoint", StatusCode::SERVICE_UNAVAILABLE, "");
    follower.wait_for("No verdict");
    cluster.processes().iter().for_each(|process| process.kill());
    for process in cluster.processes().iter().filter(|process| process.node().role != Role::Front) {
        fs::remove_dir_all(process.data_folder()).unwrap();
    }
    cluster.start_all().unwrap();
    open(&cluster).await;
    site.fails(
        &format!("audit --state {}", outsider.home.path("trust.checkpoint").display()),
        "FAILED rollback",
    );
    grow(&site, 100..200).await;
    between.stop_lying();

    assert_eq!(follower.ended().code(), Some(1));
    assert!(follower.output().contains("FAILED fork"), "{}", follower.output());
    let caught = outsider.catches(&["fork"]);
    let auditors = caught["findings"][0]["detail"].as_str().unwrap().rsplit(' ').next().unwrap();
    let mut evidence = persist(async || {
        let mut phone = phone.clone();
        match refresh(&mut phone).await {
            Err(Refusal::Fork) => Ok(phone.evidence().unwrap().remove(0)),
            other => Err(other),
        }
    })
    .await;
    let write = |name, evidence: &phone::Evidence| {
        fs::write(outsider.home.path(name), serde_json::to_vec(evidence).unwrap()).unwrap();
    };
    write("phones.json", &evidence);
    evidence.proof.clear();
    write("no-proof.json", &evidence);
    evidence.ours =
        fetch(&site, "/log/checkpoint").await.map(|note| String::from_utf8(note.into()).unwrap()).unwrap();
    write("one-history.json", &evidence);
    evidence.ours = evidence.ours.replacen("\n1", "\n2", 1);
    write("forged.json", &evidence);

    assert_eq!(outsider.expect(0, "audit evidence no-proof.json --state new")["evidence"], "fork");
    assert_eq!(outsider.expect(1, "audit evidence one-history.json --state new")["evidence"], "consistent");
    drop(cluster);
    let offline = |file| outsider.home.output(&format!("audit evidence {file} --policy trust.toml")).1;
    assert_eq!([auditors, "phones.json", "no-proof.json", "forged.json"].map(offline), [0, 0, 3, 1]);
}

#[tokio::test(flavor = "multi_thread")]
async fn witnesses_that_are_kept_from_answering_leave_no_verdict_on_a_log_that_is_withheld() {
    let site = Site::empty();
    let cluster = start(&site, Options::default()).await;
    let (mut outsider, between) = Outsider::through_a_go_between(&site).await;
    between.lie("/log/checkpoint", StatusCode::OK, fetch(&site, "/log/checkpoint").await.unwrap());
    grow(&site, 0..1).await;
    outsider.options += &format!(" --witnesses {}", site.path("tally-local/public/witnesses.toml").display());
    outsider.catches(&["withheld"]);
    for (stopped, witness) in (1..).zip(cluster.with_role(Role::Witness)) {
        witness.kill();
        if stopped > 1 {
            outsider.expect(3, "audit");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_liar_and_a_witness_that_is_kept_in_the_dark_cannot_keep_an_old_checkpoint_fresh() {
    let site = Site::empty();
    let _cluster = start(&site, Options::default()).await;
    let (outsider, between) = Outsider::through_a_go_between(&site).await;
    show_cosignatures_aged(&site, &between, [0, 30, 0]).await;
    outsider.catches(&["stale"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn one_slow_clock_does_not_make_stale_a_checkpoint_that_a_quorum_confirms() {
    let site = Site::empty();
    let cluster = start(&site, Options::default()).await;
    let (mut outsider, between) = Outsider::through_a_go_between(&site).await;
    outsider.options += &format!(" --witnesses {}", site.path("tally-local/public/witnesses.toml").display());
    // So that the log stands still.
    cluster.wait_until_planned(PATIENCE).await.unwrap();
    cluster.with_role(Role::Aggregator).for_each(|node| node.kill());
    persist(async || {
        show_cosignatures_aged(&site, &between, [0, 2, 0]).await;
        outsider.home.run(&format!("audit {}", outsider.options))
    })
    .await;
    // A log that nobody has cosigned for days is stale, though they all confirm it.
    show_cosignatures_aged(&site, &between, [2, 2, 2]).await;
    outsider.options += " --state another.checkpoint";
    let (report, _) = outsider.home.output(&format!("audit {} --json", outsider.options));
    assert!(str::from_utf8(&report).unwrap().contains("\"stale\""), "{}", report.escape_ascii());
}

/// Serves the present checkpoint with cosignatures of the first three witnesses that are dated so many `days` ago.
async fn show_cosignatures_aged(site: &Site, between: &GoBetween, days: [u64; 3]) {
    let note = String::from_utf8(fetch(site, "/log/checkpoint").await.unwrap().into()).unwrap();
    let log = site.deployment().trust().unwrap().ledger.log;
    let (signed, now) = (tlog::Signed::verify(&note, &log, &tlog::Ed25519).unwrap(), Clock::system().now());
    let cosign = |(number, days): (u32, u64)| {
        let path = site.deployment().machine(&format!("witness-{number}")).config(Role::Witness);
        let config: witness::Config = deployment::read_toml(&path).unwrap();
        let signer = tlog::Signer::witness(&config.name, config.seed.bytes());
        signer.cosign(signed.checkpoint(), now - days * 86_400)
    };
    let lines = String::from_iter((1..).zip(days).map(cosign));
    between.lie("/log/checkpoint", StatusCode::OK, signed.note().to_owned() + &lines);
}

#[tokio::test(flavor = "multi_thread")]
async fn no_cache_may_keep_that_a_tile_or_a_blob_is_not_there_yet() {
    let site = Site::empty();
    let _cluster = start(&site, Options::default()).await;
    let (client, front) = to_front(&site);
    for path in
        ["/log/tile/entries/000.p/255", "/log/tile/0/000.p/255", &format!("/v1/blobs/{}", Hash([0; 32]))]
    {
        let answer = persist(async || {
            let answer =
                client.call(transport::Method::GET, &front, path, Default::default(), PATIENCE).await?;
            anyhow::ensure!(answer.status == StatusCode::NOT_FOUND, "{answer:?}");
            Ok(answer)
        });
        assert_eq!(answer.await.headers.get("cache-control").expect(path), "no-store");
    }
}
