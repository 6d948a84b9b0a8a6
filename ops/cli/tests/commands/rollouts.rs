//! A model is rolled out to phones that have the default limits, through a relay.

use std::fs;

use deployment::Options;
use front::api::{Role, RolloutReport};
use futures_util::future::join_all;
use phone::{Action, Columns, Config, Limits, MemoryStorage, Outcome, Phone, Step, Warning};
use protocol::{Entry, Hash, Job, Offer, Slot, Verdict as Receipt, View, decode};
use query::verdict::Verdict;
use tokio::time::{Duration, Instant, sleep};

use crate::{
    admission::{START, Stage},
    console::{in_a_browser, link},
    lasting::write,
    releases::Phones,
    running::{persist, to_front},
    site::{PATIENCE, eventually},
};

const OVERRULED: &str = "COUNTIF(action = 'trusted') / COUNT(*) AS overruled FROM warnings";

/// With model 1 on offer, and the candidates 2 and 3. Each model's one file holds its version.
async fn with_models() -> (Stage, Phones) {
    let stage = Stage::with_relays(1, Options::default()).await;
    for (version, flag) in [(1, "--yes"), (2, "--candidate"), (3, "--candidate")] {
        fs::write(stage.site.path("weights"), [version]).unwrap();
        eventually(|| stage.site.run(&format!("model publish weights --version {version} {flag}")));
    }
    write(&stage, "trial", "epsilon = 2, days = 8, threshold = 50", OVERRULED);
    let deployment = stage.site.deployment();
    let config =
        Config::shared(deployment.trust().unwrap(), deployment.endorsers().unwrap(), Limits::default());
    let relay =
        Phones { config, https: to_front(&stage.site).0, front: deployment.relays().unwrap().remove(0) };
    (stage, relay)
}

/// Moves to `slot`, and waits until the relay offers so many models and these `jobs`. It keeps any offer for a minute, so the
/// ledger has the hour before in which to settle on one.
async fn until_offered(stage: &Stage, relay: &Phones, slot: Slot, models: usize, jobs: &[Hash]) {
    let is_wanted =
        |it: Offer| it.slots.start.day() == slot.day() && it.models.len() == models && it.jobs == jobs;
    stage.advance_to(Slot(slot.0 - 1)).await;
    persist(async || is_wanted(stage.offer().await).then_some(()).ok_or("it is not planned")).await;
    stage.advance_to(slot).await;
    persist(async || {
        let view: View = decode(&relay.send("/v1/view/0", None).await?)?;
        anyhow::ensure!(
            matches!(decode(&view.offer.entry)?, Entry::Offer(offer) if is_wanted(offer.clone()))
        );
        Ok(())
    })
    .await;
}

/// Checks in, and returns the version that the phone then runs, of files that the relay gave it.
async fn check_in(relay: &Phones, phone: &mut Phone<MemoryStorage>, slot: Slot) -> u32 {
    let (deadline, mut step) = (Instant::now() + PATIENCE, phone.check_in(slot.time()));
    loop {
        step = match step {
            Ok(Step::Send(requests)) => {
                let send = async |it: phone::Request| relay.send(&it.path, it.body).await.ok();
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
    let Some(candidate) = phone.attached_models().pop() else { return offered };
    let file =
        persist(async || relay.send(&format!("/v1/blobs/{}", candidate.files["weights"]), None).await).await;
    phone.load_candidate(|_, _| Some(file.to_vec())).map_or(offered, |it| it.version())
}

async fn all_check_in(relay: &Phones, phones: &mut [Phone<MemoryStorage>], slot: Slot) -> Vec<u32> {
    let mut versions = Vec::new();
    for some in phones.chunks_mut(20) {
        versions.extend(join_all(some.iter_mut().map(|phone| check_in(relay, phone, slot))).await);
    }
    versions
}

fn shown(stage: &Stage) -> RolloutReport {
    serde_json::from_str(&eventually(|| stage.site.run("rollout show trial --json"))).unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_model_goes_to_a_tenth_and_then_half_of_phones_and_is_judged_and_promoted() {
    let (stage, relay) = with_models().await;
    let site = &stage.site;
    let engineer = site.deployment().token(Role::Engineer).unwrap();
    site.fails(&format!("rollout start trial.sql --model 2 --token {}", engineer.reveal()), "publisher");
    site.fails("rollout start trial.sql --model 1", "not a candidate");
    site.fails("rollout start trial.sql --model 2 --percent 0", "between 1% and 99%");
    site.fails("model publish weights --version 3", "is a candidate");
    for _ in 0..2 {
        assert!(
            site.ok("rollout start trial.sql --model 2 --percent 10")
                .contains("From 2030-01-01 00:00 UTC, 10%")
        );
    }
    write(&stage, "second", "epsilon = 0.1", OVERRULED);
    site.fails("rollout start second.sql --model 3", "one rollout at a time");
    site.fails("job amend trial.sql", "cannot share its name");
    site.ok("model publish weights --version 99 --candidate");
    site.fails("rollout start second.sql --model 99", "model_version cannot hold");
    let copy = Job { name: "copy".into(), ..stage.api.job("trial").await.unwrap().job };
    assert_eq!(stage.api.create_job(&copy).await.unwrap_err().code(), Some("wrong_role"));

    let mut phones = Vec::from_iter(
        (0..1000).map(|_| Phone::open(relay.config.clone(), MemoryStorage::default()).unwrap()),
    );
    let mut versions = vec![1; phones.len()];
    // Each range fails by chance less than once in a billion runs.
    for (day, expected) in [(0, 40..170), (1, 390..610), (2, 390..610)] {
        let slot = START.plus(24 * day + 1);
        until_offered(&stage, &relay, slot, 1, &[shown(&stage).stages.last().unwrap().job]).await;
        for (phone, version) in phones.iter_mut().zip(&versions) {
            let warnings = phone.record_all(vec![Warning::new(Columns::default()); 12]).unwrap();
            warnings
                .iter()
                .filter(|_| *version == 1)
                .for_each(|id| _ = phone.record_action(*id, Action::Trusted).unwrap());
        }
        let before = std::mem::replace(&mut versions, all_check_in(&relay, &mut phones, slot).await);
        assert!(before.iter().zip(&versions).all(|(before, now)| before <= now));
        assert!(expected.contains(&versions.iter().filter(|it| **it == 2).count()));
        site.ok("rollout widen trial --percent 50");
    }
    stage.advance_to(START.plus(73)).await;
    for number in 1..=3 {
        site.ok(&format!("release get trial {number} --wait"));
    }
    let report = shown(&stage);
    assert_eq!(report, stage.api.rollout("trial").await.unwrap());
    assert_eq!(
        Vec::from_iter(report.stages.iter().map(|it| (it.percent, it.days.len()))),
        [(10, 1), (50, 2)]
    );
    assert_eq!(report.verdict, Verdict::Better, "{report:?}");
    assert!(site.ok("rollout show trial").contains("Model 2 is better. On 50% of phones, overruled is"));
    assert!(site.ok("job show trial").contains("50% of phones run the model"));

    let publisher = site.deployment().token(Role::Publisher).unwrap();
    let mut door = site.start(&format!("console --token {}", publisher.reveal()));
    in_a_browser("rollouts.test.js", &[("LINK", &link(&mut door))]);
    site.ok("rollout promote trial");
    site.fails("rollout back trial", "promoted already");
    until_offered(&stage, &relay, START.plus(75), 2, &[]).await;
    assert_eq!(all_check_in(&relay, &mut phones[..60], START.plus(75)).await, [2; 60]);
    site.ok("audit");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rollback_or_the_candidates_retirement_takes_it_from_every_phone() {
    let (stage, relay) = with_models().await;
    let mut phones =
        Vec::from_iter((0..20).map(|_| Phone::open(relay.config.clone(), MemoryStorage::default()).unwrap()));
    for (version, start, undo) in
        [(2, START.plus(1), "rollout back trial"), (3, START.plus(49), "model retire 3")]
    {
        stage.site.ok(&format!("rollout start trial.sql --model {version} --percent 99"));
        until_offered(&stage, &relay, start, 1, &[shown(&stage).stages[0].job]).await;
        assert!(all_check_in(&relay, &mut phones, start).await.contains(&version));
        stage.site.ok(undo);
        stage.site.fails("rollout promote trial", "rolled back");
        stage.site.fails("rollout widen trial --percent 50", "is over");
        until_offered(&stage, &relay, start.plus(24), 1, &[]).await;
        assert_eq!(all_check_in(&relay, &mut phones, start.plus(24)).await, [1; 20]);
    }
}
