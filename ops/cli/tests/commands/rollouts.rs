//! A model is rolled out through a relay, to phones that have the default limits.

use std::fs;

use deployment::{Options, Shape, Topology};
use front::api::Role;
use futures_util::future::join_all;
use phone::{Action, Columns, Config, Event, Limits, MemoryStorage, Outcome, Phone, Step, Warning};
use platform::ClockPlan;
use protocol::{Entry, Hash, Job, Offer, Slot, Verdict as Receipt, View, decode};
use query::verdict::Verdict;
use results::{RolloutReport, RolloutState};
use tokio::{
    task::block_in_place,
    time::{Duration, Instant, sleep},
};

use crate::{
    admission::{START, Stage},
    apps::{generated, python},
    console::{in_a_browser, link},
    outsiders::run,
    releases::Phones,
    running::{open, persist, to_front},
    sdk::slot_with_time_left_today,
    site::{PATIENCE, Site, eventually, has_row},
};

const OVERRULED: &str = "COUNTIF(action = 'trusted') / COUNT(*) AS overruled FROM warnings";
const MISSED: &str = "COUNTIF(warned = 'no') / COUNT(*) AS missed FROM scam_reports";
const PHONES: usize = 1000;

/// A deployment with model 1 on offer, and the candidates 2 and 3. Each model's one file holds its version.
struct Trial {
    stage: Stage,
    relay: Phones,
}

impl Trial {
    /// It is two hours before the midnight `start`.
    async fn before(start: Slot) -> Self {
        let site = Site::empty();
        ClockPlan::starting_now(start.time() - 7200, 1.0).write(site.path("clock.json")).unwrap();
        let topology =
            Topology::local(Shape { fronts: 2, relays: 1, ..Shape::default() }, &site.loopback.address());
        let options = Options { clock_plan: Some(site.path("clock.json")), ..Options::default() };
        let deployment = site.init(&topology, options);
        let cluster = site.start_cluster();
        open(&cluster).await;
        for (version, flag) in [(1, "--yes"), (2, "--candidate"), (3, "--candidate")] {
            fs::write(site.path("weights"), [version]).unwrap();
            eventually(|| site.run(&format!("model publish weights --version {version} {flag}")));
        }
        for (name, what) in [("trial", OVERRULED), ("guard", MISSED)] {
            let sql = format!(
                "SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 0.95, days = 4, threshold = 50) {what}"
            );
            fs::write(site.path(&format!("{name}.sql")), sql).unwrap();
        }
        let config =
            Config::shared(deployment.trust().unwrap(), deployment.endorsers().unwrap(), Limits::default());
        let relay =
            Phones { config, https: to_front(&site).0, front: deployment.relays().unwrap().remove(0) };
        Self { stage: Stage { api: deployment.api(Role::Engineer).unwrap(), cluster, site }, relay }
    }

    fn phones(&self, count: usize) -> Vec<Phone<MemoryStorage>> {
        Vec::from_iter(
            (0..count).map(|_| Phone::open(self.relay.config.clone(), MemoryStorage::default()).unwrap()),
        )
    }

    /// Moves to `slot`, and waits until the relay offers so many models, and the last stage or none. It keeps any offer for a minute,
    /// so the ledger has the hour before in which to settle on one.
    async fn until_offered(&self, slot: Slot, models: usize, has_stage: bool) {
        let last: Hash = self.shown().stages.last().unwrap().job;
        let is_wanted = |it: &Offer| {
            it.models.len() == models && it.jobs.contains(&last) == has_stage && it.slots.contains(slot)
        };
        self.stage.advance_to(Slot(slot.0 - 1)).await;
        persist(async || is_wanted(&self.stage.offer().await).then_some(()).ok_or("it is not planned")).await;
        self.stage.advance_to(slot).await;
        persist(async || {
            let view: View = decode(&self.relay.send("/v1/view/0", None).await?)?;
            anyhow::ensure!(matches!(decode(&view.offer.entry)?, Entry::Offer(offer) if is_wanted(&offer)));
            Ok(())
        })
        .await;
    }

    /// Checks in, and returns the version that the phone then runs, of files that the relay gave it.
    async fn check_in(&self, phone: &mut Phone<MemoryStorage>, slot: Slot) -> u32 {
        let (deadline, mut step) = (Instant::now() + PATIENCE, phone.check_in(slot.time()));
        loop {
            step = match step {
                Ok(Step::Send(requests)) => {
                    let send = async |it: phone::Request| self.relay.send(&it.path, it.body).await.ok();
                    phone.resume(join_all(requests.into_iter().map(send)).await)
                }
                Ok(Step::Done(outcome)) => {
                    break assert!(matches!(outcome, Outcome::Answered { verdict: Receipt::Saved, .. }));
                }
                Err(refusal) => {
                    assert!(Instant::now() < deadline, "{refusal}");
                    sleep(Duration::from_millis(100)).await;
                    phone.check_in(slot.time())
                }
            };
        }
        let offered = phone.models().last().unwrap().version;
        let Some(attached) = phone.attached_models().pop() else { return offered };
        let file = persist(async || {
            self.relay.send(&format!("/v1/blobs/{}", attached.files["weights"]), None).await
        })
        .await;
        phone.candidate().unwrap().load(|_, _| Some(file.to_vec())).map_or(offered, |it| it.version())
    }

    async fn all_check_in(&self, phones: &mut [Phone<MemoryStorage>], slot: Slot) -> Vec<u32> {
        let mut versions = Vec::new();
        for some in phones.chunks_mut(20) {
            versions.extend(join_all(some.iter_mut().map(|phone| self.check_in(phone, slot))).await);
        }
        versions
    }

    /// Each phone has a warning, which it overrules if it runs model 1, and a report, of a scam that it missed if it runs the model `missing`.
    async fn live(
        &self,
        phones: &mut [Phone<MemoryStorage>],
        versions: &[u32],
        missing: u32,
        slot: Slot,
    ) -> Vec<u32> {
        self.until_offered(slot, 1, true).await;
        for (phone, version) in phones.iter_mut().zip(versions) {
            let action = if *version == 1 { Action::Trusted } else { Action::Blocked };
            let warned = Columns::default().name("warned", if *version == missing { "no" } else { "yes" });
            let warning = Warning { action, ..Warning::new(Columns::default()) };
            phone.record_events(vec![warning.into(), Event::new("scam_reports", warned)]).unwrap();
        }
        self.all_check_in(phones, slot).await
    }

    fn shown(&self) -> RolloutReport {
        serde_json::from_str(&eventually(|| self.stage.site.run("rollout show trial --json"))).unwrap()
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_team_gives_a_model_to_a_tenth_and_then_half_of_phones_and_promotes_it_once_it_is_better() {
    let trial = Trial::before(START).await;
    let Trial { stage: stage @ Stage { site, .. }, .. } = &trial;
    let [ours, theirs] = [("ours", 90), ("theirs", 5)].map(|(team, quota)| {
        eventually(|| site.run(&format!("team set {team} --quota {quota}")));
        format!("--token {}", site.ok(&format!("token create {team} --role engineer --team {team}")).trim())
    });
    let start = |rest: &str| format!("rollout start trial.sql --guard guard.sql {rest}");
    site.fails(&start(&format!("--model 1 {ours}")), "not a candidate");
    site.fails(&start(&format!("--model 2 --percent 0 {ours}")), "between 1% and 99%");
    site.fails(&start(&format!("--model 2 --higher-is-better x {ours}")), "no rate is called x");
    site.fails(&start(&format!("--model 2 {theirs}")), "quota");
    assert_eq!(stage.api.jobs().await.unwrap(), [], "a refusal leaves nothing behind");
    site.fails("model publish weights --version 3", "is a candidate");
    for _ in 0..2 {
        assert!(
            site.ok(&start(&format!("--model 2 --percent 10 {ours}")))
                .contains("From 2030-01-01 00:00 UTC, 10%")
        );
    }
    for command in ["back trial", "widen trial --percent 50", "promote trial --force"] {
        site.fails(&format!("rollout {command} {theirs}"), "belongs to team ours");
    }
    site.fails(&format!("rollout promote trial {ours}"), "its verdict is undecided");
    fs::write(
        site.path("second.sql"),
        fs::read_to_string(site.path("trial.sql")).unwrap().replace("0.95", "0.1"),
    )
    .unwrap();
    site.fails(&format!("rollout start second.sql --model 3 {ours}"), "one rollout at a time");
    fs::copy(site.path("second.sql"), site.path("trial.missed.sql")).unwrap();
    for command in ["plan --amend", "amend"] {
        site.fails(&format!("job {command} trial.missed.sql {ours}"), "cannot share a name");
    }
    site.ok("model publish weights --version 99 --candidate");
    site.fails(&format!("rollout start second.sql --model 99 {ours}"), "model_version cannot hold");
    let copy = Job { name: "copy".into(), ..stage.api.job("trial").await.unwrap().job };
    let publisher = site.deployment().api(Role::Publisher).unwrap();
    assert_eq!(publisher.create_job(&copy).await.unwrap_err().code(), Some("cannot_roll_out"));

    let (mut phones, mut versions) = (trial.phones(PHONES), vec![1; PHONES]);
    // Each range fails by chance less than once in a billion runs.
    for (day, expected) in [(0, 40..170), (1, 390..610), (2, 390..610)] {
        let next = trial.live(&mut phones, &versions, 1, START.plus(24 * day + 1)).await;
        assert!(versions.iter().zip(&next).all(|(before, now)| before <= now));
        assert!(expected.contains(&next.iter().filter(|it| **it == 2).count()));
        versions = next;
        site.ok(&format!("rollout widen trial --percent 50 {ours}"));
    }
    crate::lacks::settle(stage, START.plus(72), &["trial", "trial.overruled", "trial.missed"]).await;
    let report = trial.shown();
    assert_eq!(report, stage.api.rollout("trial").await.unwrap());
    assert_eq!(
        Vec::from_iter(report.stages.iter().map(|it| (it.percent, it.days.len()))),
        [(10, 1), (50, 2)]
    );
    assert_eq!(report.verdict, Verdict::Better, "{report:?}");
    let table = site.ok("rollout show trial");
    assert!(
        table.contains("Model 2 is better. On 50% of phones, overruled is")
            && has_row(&table, "missed guard"),
        "{table}"
    );
    assert!(site.ok("job show trial").contains("50% of phones run the model"));

    let mut door = site.start(&format!("console {ours}"));
    block_in_place(|| in_a_browser("rollouts.test.js", &[("LINK", &link(&mut door))]));
    site.ok(&format!("rollout promote trial {ours}"));
    site.fails(&format!("rollout back trial {ours}"), "promoted already");
    trial.until_offered(START.plus(76), 2, false).await;
    assert_eq!(trial.all_check_in(&mut phones[..60], START.plus(76)).await, [2; 60]);
    site.ok("audit");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_worse_guard_stops_a_rollout_by_itself_though_a_front_is_down() {
    let trial = Trial::before(START).await;
    let Stage { site, cluster, api } = &trial.stage;
    site.ok("rollout start trial.sql --guard guard.sql --model 2 --percent 50");
    for part in ["trial", "trial.missed"] {
        let sql = format!("SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (days = 1, pauses = '{part}') {MISSED}");
        fs::write(site.path("incident.sql"), sql).unwrap();
        site.fails("job create incident.sql", "it is part of a rollout");
        site.fails(&format!("job retire {part}"), "`tally rollout back trial` ends it all");
    }
    let (mut phones, mut versions) = (trial.phones(PHONES), vec![1; PHONES]);
    for day in 0..2 {
        versions = trial.live(&mut phones, &versions, 2, START.plus(24 * day + 1)).await;
    }
    trial.stage.advance_to(START.plus(48)).await;
    let front = cluster.process("front-1").unwrap();
    front.kill();
    ClockPlan::starting_now(START.plus(50).time(), 1.0).write(site.path("clock.json")).unwrap();
    let is_stopped = |it: &RolloutReport| it.state == RolloutState::RolledBack;
    let report = persist(async || api.rollout("trial").await.ok().filter(is_stopped).ok_or("it runs")).await;
    assert!(
        report.summary.contains("worse, which stops the rollout. On 50% of phones, missed is"),
        "{report:?}"
    );
    front.start().unwrap();
    trial.until_offered(START.plus(52), 1, false).await;
    assert_eq!(trial.all_check_in(&mut phones[..60], START.plus(52)).await, [1; 60]);
    site.fails("rollout widen trial --percent 10", "is over");
    site.fails("rollout promote trial", "--force");
    site.ok("rollout promote trial --force");
    assert_eq!(trial.shown().state, RolloutState::Promoted);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_sdk_loads_a_candidate_until_it_is_retired() {
    generated();
    // These phones read the machine's clock, and accept witnessed time that is some hours old.
    let midnight = slot_with_time_left_today().day().slots().start;
    let trial = Trial::before(Slot(midnight.0 - 24)).await;
    let site = &trial.stage.site;
    site.ok("rollout start trial.sql --model 2 --percent 99");
    for (hours, has_stage, version) in [(3, true, "2"), (1, false, "1")] {
        if !has_stage {
            site.ok("model retire 2");
        }
        trial.until_offered(Slot(midnight.0 - hours), 1, has_stage).await;
        run(python(site, "client/sdk/tests/arms.py").arg(version));
    }
    assert_eq!(trial.shown().state, RolloutState::RolledBack);
}
