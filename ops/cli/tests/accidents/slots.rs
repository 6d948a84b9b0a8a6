//! Uploads that meet the end of their slot, or a ledger that is out of reach.

use std::{fs, time::Duration};

use anyhow::ensure;
use deployment::{Process, Role, Service};
use futures_util::future::join_all;
use phone::Verdict;
use power_cut::Syncs;
use protocol::GRACE_SECONDS;
use tokio::{
    sync::watch,
    time::{Instant, sleep, timeout},
};

use crate::{
    stage::{GRACE, PATIENCE, Stage, Upload, cut_power, eventually, hours, job, slot},
    tap::{Link, Moment, Step, delaying, losing_batches},
};

/// Twice what a group waits before it closes a slot that is due.
const OUTAGE: Duration = Duration::from_secs(4);
/// How long an outage goes on after the clock has moved. If probes were answered meanwhile, the slot would close.
const BEYOND_GRACE: Duration = GRACE.saturating_add(OUTAGE);

#[tokio::test(flavor = "multi_thread")]
async fn f4_uploads_that_race_a_close_are_counted_or_refused() {
    let stage = Stage::start().await;
    let early = stage.save_some().await;

    // The phones' view stays in hour 1, and they keep batches in flight until the close has passed them.
    stage.set_clock(3);
    let race = async |_| while stage.deliver(&stage.seal().await).await == Verdict::Saved {};
    timeout(PATIENCE, join_all((0..16).map(race))).await.unwrap();
    let late = stage.seal().await;
    assert_eq!(stage.deliver(&late).await, Verdict::Refused);
    assert_eq!(stage.deliver(&early[0]).await, Verdict::Saved, "it was counted before the close");

    // Every upload has its verdict, so the two agree exactly.
    assert_eq!(stage.counted(stage.hourly, hours(1, 1)).await, stage.acknowledged(hours(1, 1)));
}

#[tokio::test(flavor = "multi_thread")]
async fn f4_a_retry_gets_no_verdict_between_the_seals_and_the_close() {
    let stage = Stage::start().await;
    let (saved, unsent) = (stage.save_some().await.remove(0), stage.seal().await);
    stage.tap.set(Link::CutAt(Moment::Before(Step::LogClose), slot(1)));
    stage.set_clock(3);
    eventually("the close", async || stage.tap.is_cut().then_some(()).ok_or("it has not come")).await;
    for _ in 0..5 {
        assert_eq!((stage.send(&saved).await, stage.send(&unsent).await), (None, None));
    }

    stage.tap.set(Link::Open);
    assert_eq!(
        (stage.deliver(&saved).await, stage.deliver(&unsent).await),
        (Verdict::Saved, Verdict::Refused)
    );
    stage.assert_whole(1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn f5_an_upload_for_an_offer_that_the_group_has_not_seen_waits_and_then_counts_for_every_job() {
    let stage = Stage::start().await;
    stage.tap.set(Link::Cut);
    let unseen = stage.publish(&job(2, 2, 2)).await;
    stage.go_to(2).await;
    let upload = stage.seal().await;
    for _ in 0..3 {
        assert_eq!(stage.send(&upload).await, None);
    }

    stage.tap.set(Link::Open);
    assert_eq!(stage.deliver(&upload).await, Verdict::Saved);
    stage.go_to(5).await;
    stage.assert_whole(2).await;
    assert_eq!(stage.counted(unseen, hours(2, 2)).await, [upload.serial].into());
}

#[tokio::test(flavor = "multi_thread")]
async fn f5_a_slot_keeps_its_grace_while_its_group_refuses_uploads_for_an_offer_that_it_has_not_seen() {
    miss_an_offer_for_hours(Stage::with_grace().await).await;
}

pub async fn miss_an_offer_for_hours(stage: Stage) {
    let under_the_old_offer = stage.save_some().await.remove(0);
    stage.tap.set(Link::Cut);
    stage.publish(&job(2, 8, 2)).await;
    stage.go_to(2).await;
    let upload = stage.seal().await;
    for hour in 3..=6 {
        assert_eq!(stage.send(&upload).await, None);
        stage.go_to(hour).await;
        // Retries are still committed, which must not count as service either.
        assert_eq!(stage.deliver(&under_the_old_offer).await, Verdict::Saved);
    }

    sleep(BEYOND_GRACE).await;
    eventually("the outage to be noticed", async || {
        let log = |process: &&Process| fs::read_to_string(process.log_path()).unwrap();
        ensure!(stage.all(Role::Ledger).iter().any(|it| log(it).contains("open slots will stay open")));
        Ok(())
    })
    .await;

    // The phone tries again only some time after the group has caught up.
    stage.tap.set(Link::Open);
    assert_eq!(stage.deliver(&stage.seal().await).await, Verdict::Saved);
    sleep(OUTAGE).await;
    assert_eq!(stage.deliver(&upload).await, Verdict::Saved);
}

/// The ledger reaches every witness, so time passes. The group reaches only two.
#[tokio::test(flavor = "multi_thread")]
async fn f13_a_slot_keeps_its_grace_while_its_group_waits_for_a_third_witness_after_a_cold_start() {
    restart_out_of_reach_of_two_witnesses(Stage::with_grace().await, "the keepers").await;
}

pub async fn restart_out_of_reach_of_two_witnesses(stage: Stage, awaited: &str) {
    let (upload, aggregators) = (stage.seal().await, stage.all(Role::Aggregator));
    cut_power(aggregators.clone());
    stage
        .block(&aggregators, stage.all(Role::Witness)[..2].iter().map(|it| it.node().address(Service::Main)));
    stage.cluster.start_all().unwrap();
    stage.until_waiting_for(aggregators.clone(), awaited).await;
    stage.go_to(4).await;
    eventually("the group to learn the time", async || {
        let status = stage.cluster.status(stage.aggregators().await[0]).await?;
        ensure!(status.witnessed_time >= Some(slot(4).time()), "it is behind");
        Ok(())
    })
    .await;
    assert_eq!(stage.send(&upload).await, None);
    eventually("the cause", async || {
        let said = stage.tally("status").err().unwrap_or_default();
        let first = said.lines().next().unwrap_or_default();
        if first.contains("TallyTooFewWitnesses") && first.contains("witness-2") { Ok(()) } else { Err(said) }
    })
    .await;

    sleep(BEYOND_GRACE).await;

    // The phone tries again only some time after the group has reached them again.
    stage.block(&aggregators, []);
    assert_eq!(stage.deliver(&stage.seal().await).await, Verdict::Saved);
    sleep(OUTAGE).await;
    assert_eq!(stage.deliver(&upload).await, Verdict::Saved);
}

#[tokio::test(flavor = "multi_thread")]
async fn f9_without_the_ledger_slots_stay_open_and_releases_wait() {
    let stage = Stage::start().await;
    stage.save_some().await;
    cut_power(stage.all(Role::Ledger));
    stage.set_clock(4);
    let began = Instant::now();
    while began.elapsed() < OUTAGE {
        stage.save_some().await;
        assert_not_out(&stage, 1).await;
        sleep(Duration::from_millis(200)).await;
    }
    stage.save_some().await;

    stage.recover().await;
    stage.assert_whole(1).await;

    // Uploads are saved again, and their release outlasts a second outage.
    stage.go_to(4).await;
    release_across_an_outage_of_two_witnesses(&stage, 4).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn f9_without_two_witnesses_a_release_waits_and_comes_as_soon_as_they_return() {
    release_across_an_outage_of_two_witnesses(&Stage::start().await, 1).await;
}

/// The stage's grace lasts only a second, so the clock need not move again.
async fn release_across_an_outage_of_two_witnesses(stage: &Stage, hour: u32) {
    let (saved, unsent) = (stage.save_some().await, stage.seal().await);
    cut_power(stage.all(Role::Witness)[..2].to_vec());
    stage.set_clock(hour + 3);
    let began = Instant::now();
    while began.elapsed() < OUTAGE {
        // The node that has committed an upload may repeat its receipt.
        let repeated = stage.send(&saved[0]).await;
        assert!(matches!(repeated, None | Some(Verdict::Saved)), "{repeated:?}");
        assert_eq!(stage.send(&unsent).await, None);
        assert_not_out(stage, hour).await;
    }

    stage.recover().await;
    // Whichever verdict it gets, the release must agree with that.
    stage.deliver(&unsent).await;
    stage.assert_whole(hour).await;
    stage.go_to(hour + 3).await;
    stage.save_some().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn f9_without_two_witnesses_uploads_are_refused_and_their_slot_waits_for_them() {
    let is_an_outage = Duration::from_secs(20);
    let stage = Stage::with_grace().await;
    stage.save_some().await;
    let uploads = join_all((0..10).map(|_| stage.seal())).await;
    cut_power(stage.all(Role::Witness)[..2].to_vec());
    stage.set_clock(4);
    let began = Instant::now();
    let refusals = async {
        while began.elapsed() < is_an_outage + Duration::from_secs(5) {
            assert_eq!(join_all(uploads[..5].iter().map(|upload| stage.send(upload))).await, [None; 5]);
            assert_not_out(&stage, 1).await;
        }
    };
    let stall = async {
        let front = stage.all(Role::Front)[0];
        sleep(is_an_outage / 2).await;
        front.pause();
        sleep(OUTAGE).await;
        front.resume();
    };
    tokio::join!(refusals, stall);

    // Half of the phones retry, and the others come for the first time. A slot that was due would have closed by then.
    stage.recover().await;
    stage.look_again(4).await;
    sleep(OUTAGE).await;
    for upload in &uploads {
        assert_eq!(stage.deliver(upload).await, Verdict::Saved);
    }
    stage.save_some().await;

    // Each hour is due after one hour in service, and no later.
    stage.set_time(eventually("the log", async || stage.log().await).await.position().time() + GRACE_SECONDS);
    stage.assert_whole(1).await;
    stage.set_clock(6);
    stage.assert_whole(4).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_slot_keeps_its_grace_although_its_group_restarts_in_the_middle_of_an_outage() {
    let silence = Duration::from_secs(14);
    let stage = Stage::with_grace().await;
    stage.save_some().await;
    let (upload, front) = (stage.seal().await, stage.all(Role::Front)[0]);
    front.pause();
    sleep(silence).await;
    cut_power(stage.all(Role::Aggregator));
    stage.cluster.start_all().unwrap();
    eventually("the group to start", async || {
        let status = stage.cluster.status(stage.aggregators().await[0]).await?;
        ensure!(status.witnessed_time.is_some(), "it has not");
        Ok(())
    })
    .await;
    sleep(silence).await;
    let_three_hours_pass(&stage).await;

    // A slot that was due would have closed by then.
    sleep(BEYOND_GRACE).await;
    front.resume();
    assert_eq!(stage.deliver(&upload).await, Verdict::Saved);
}

/// The witnesses answer before a call to them is given up, which takes up to 20 s, but after a receipt has stopped waiting, at 6 s.
#[tokio::test(flavor = "multi_thread")]
async fn a_slot_keeps_its_grace_while_two_witnesses_answer_too_slowly_for_any_receipt() {
    let (is_an_outage, delay) = (Duration::from_secs(10), Duration::from_secs(7));
    let stage = Stage::with_grace().await;
    stage.save_some().await;
    let (upload, late, aggregators) = (stage.seal().await, stage.seal().await, stage.all(Role::Aggregator));
    let (witnesses, delays) = (stage.all(Role::Witness)[..2].to_vec(), watch::Sender::new(delay));
    let addresses = witnesses.iter().map(|witness| witness.node().address(Service::Main));
    stage.divert(
        &aggregators,
        addresses.map(|it| (it.clone(), delaying(it.clone(), stage.identity_at(&it), delays.subscribe()))),
    );
    // So that they are dialled again.
    witnesses.iter().for_each(|witness| witness.restart().unwrap());
    sleep(is_an_outage + 2 * delay).await;
    assert_eq!(stage.send(&upload).await, None);
    let_three_hours_pass(&stage).await;
    eventually("the cause", async || {
        let said = stage.tally("status").err().unwrap_or_default();
        if said.contains("TallyTooFewWitnesses") && said.contains("too slowly") { Ok(()) } else { Err(said) }
    })
    .await;

    sleep(BEYOND_GRACE).await;

    // A slot that was due would have closed by then.
    delays.send_replace(Duration::ZERO);
    sleep(OUTAGE).await;
    assert_eq!(stage.deliver(&late).await, Verdict::Saved);
}

/// Heartbeats show that the outage is over some seconds before the new leader can commit.
#[tokio::test(flavor = "multi_thread")]
async fn a_slot_keeps_its_grace_although_the_leader_after_an_outage_is_slow_to_begin() {
    let is_an_outage = Duration::from_secs(10);
    let stage = Stage::on_volatile_disks_with_grace().await;
    stage.save_some().await;
    stage.recover().await;
    let (upload, all @ [_, b, c]) = (stage.seal().await, stage.aggregators().await);
    all.iter().for_each(|replica| replica.pause());
    stage.set_clock(4);
    sleep(is_an_outage + Duration::from_secs(2)).await;

    let set_syncs = |syncs| [b, c].map(|replica| stage.disks.of_node(replica).unwrap().set_syncs(syncs));
    set_syncs(Syncs::Slow(Duration::from_millis(3500)));
    b.resume();
    c.resume();
    sleep(Duration::from_secs(20)).await;
    set_syncs(Syncs::Work);
    eventually("the group to learn the time", async || {
        let status = stage.cluster.status(b).await?;
        ensure!(status.witnessed_time >= Some(slot(4).time()), "it is behind");
        Ok(())
    })
    .await;

    // A slot that was due would have closed by then.
    sleep(2 * OUTAGE).await;
    assert_eq!(stage.deliver(&upload).await, Verdict::Saved);
}

/// Phones seal for the hour in which witnessed time stopped, so for them that hour ends only when the ledger returns.
#[tokio::test(flavor = "multi_thread")]
async fn a_slot_has_its_grace_after_a_long_outage_of_the_ledger() {
    let stage = Stage::with_grace().await;
    stage.save_some().await;
    cut_power(stage.all(Role::Ledger));
    sleep(GRACE).await;
    stage.save_some().await;
    let upload = stage.seal().await;
    stage.set_clock(4);
    stage.cluster.start_all().unwrap();
    let_three_hours_pass(&stage).await;

    // A slot that was due would have closed by then.
    sleep(OUTAGE).await;
    assert_eq!(stage.deliver(&upload).await, Verdict::Saved);
}

/// No replica of the group runs for long enough to see that time stands still.
#[tokio::test(flavor = "multi_thread")]
async fn a_slot_has_its_grace_after_an_outage_of_the_ledger_although_its_replicas_keep_restarting() {
    let stage = Stage::with_grace().await;
    stage.save_some().await;
    cut_power(stage.all(Role::Ledger));
    stage.set_clock(4);
    for replica in stage.all(Role::Aggregator).repeat(2) {
        replica.restart().unwrap();
        eventually("the node to serve again", async || {
            ensure!(stage.cluster.status(replica).await?.waiting_for().is_none());
            Ok(())
        })
        .await;
    }
    let upload = stage.seal().await;
    stage.cluster.start_all().unwrap();
    let_three_hours_pass(&stage).await;

    // A slot that was due would have closed by then.
    sleep(OUTAGE).await;
    assert_eq!(stage.deliver(&upload).await, Verdict::Saved, "the restarts hid the standstill");
    stage.assert_whole(1).await;
}

/// Reminders are answered throughout, as they are when disks are slow, or when a link loses only large packets.
#[tokio::test(flavor = "multi_thread")]
async fn a_slot_keeps_its_grace_while_reminders_pass_and_batches_get_no_answer() {
    let is_an_outage = Duration::from_secs(10);
    let stage = Stage::with_grace().await;
    let (fronts, loses) = (stage.all(Role::Front), watch::Sender::new(false));
    let addresses = stage.all(Role::Aggregator).into_iter().map(|it| it.node().address(Service::Main));
    stage.divert(
        &fronts,
        addresses
            .map(|it| (it.clone(), losing_batches(it.clone(), stage.identity_at(&it), loses.subscribe()))),
    );
    // So that they dial again.
    fronts.iter().for_each(|front| front.restart().unwrap());
    stage.save_some().await;
    let (upload, late) = (stage.seal().await, stage.seal().await);

    loses.send_replace(true);
    let keep_trying = async |after| {
        sleep(Duration::from_secs(after)).await;
        loop {
            assert_eq!(stage.send(&upload).await, None);
            sleep(Duration::from_millis(100)).await;
        }
    };
    let outage = async {
        sleep(3 * is_an_outage).await;
        let_three_hours_pass(&stage).await;
        sleep(BEYOND_GRACE).await;
    };
    tokio::select! { () = outage => {}, _ = join_all([0, 2, 4].map(keep_trying)) => {} }

    // A slot that was due would have closed by then.
    loses.send_replace(false);
    sleep(OUTAGE).await;
    assert_eq!(stage.deliver(&late).await, Verdict::Saved);
}

/// The group hears every reminder, and the front hears no answer in time.
#[tokio::test(flavor = "multi_thread")]
async fn a_slot_keeps_its_grace_while_every_answer_to_a_front_is_late() {
    let is_an_outage = Duration::from_secs(10);
    let stage = Stage::with_grace().await;
    let (fronts, loses) = (stage.all(Role::Front), watch::Sender::new(false));
    let delay = watch::Sender::new(Duration::ZERO);
    let link = |to: String| {
        let delayed = delaying(to.clone(), stage.identity_at(&to), delay.subscribe());
        (to.clone(), losing_batches(delayed, stage.identity_at(&to), loses.subscribe()))
    };
    let addresses = stage.all(Role::Aggregator).into_iter().map(|it| it.node().address(Service::Main));
    stage.divert(&fronts, addresses.map(link));
    fronts.iter().for_each(|front| front.restart().unwrap());
    stage.save_some().await;
    let (upload, late) = (stage.seal().await, stage.seal().await);

    loses.send_replace(true);
    delay.send_replace(Duration::from_secs(2));
    let outage = async {
        sleep(3 * is_an_outage).await;
        let_three_hours_pass(&stage).await;
        sleep(BEYOND_GRACE).await;
    };
    tokio::select! { () = outage => {}, () = keep_sending_in_vain(&stage, &upload) => {} }

    loses.send_replace(false);
    delay.send_replace(Duration::ZERO);
    sleep(OUTAGE).await;
    assert_eq!(stage.deliver(&late).await, Verdict::Saved, "the outage counted as grace");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_front_whose_batches_get_no_answer_stops_drawing_phones() {
    let stage = Stage::start().await;
    let (fronts, loses) = (stage.all(Role::Front), watch::Sender::new(false));
    let addresses = stage.all(Role::Aggregator).into_iter().map(|it| it.node().address(Service::Main));
    stage.divert(
        &fronts,
        addresses
            .map(|it| (it.clone(), losing_batches(it.clone(), stage.identity_at(&it), loses.subscribe()))),
    );
    fronts[0].restart().unwrap();
    let upload = stage.save_some().await.remove(0);

    loses.send_replace(true);
    let (client, status) = (transport::Client::plain(), fronts[0].node().address(Service::Status));
    let probe = || client.call(transport::Method::GET, &status, "/readyz", Default::default(), PATIENCE);
    let until_unready = async {
        while probe().await.unwrap().status.is_success() {
            sleep(Duration::from_millis(200)).await;
        }
    };
    tokio::select! {
        outcome = timeout(Duration::from_secs(60), until_unready) => outcome.expect("the front stayed ready"),
        () = keep_sending_in_vain(&stage, &upload) => {}
    }

    // No phone comes now, so it must find out by itself.
    loses.send_replace(false);
    eventually("the front to be ready again", async || probe().await.unwrap().ok()).await;
}

async fn keep_sending_in_vain(stage: &Stage, upload: &Upload) {
    let keep_trying = async |after| {
        sleep(Duration::from_secs(after)).await;
        loop {
            assert_eq!(stage.send(upload).await, None);
            sleep(Duration::from_millis(100)).await;
        }
    };
    join_all([0, 2, 4].map(keep_trying)).await;
}

/// From hour 1. It needs no front.
async fn let_three_hours_pass(stage: &Stage) {
    stage.set_clock(4);
    eventually("the group to learn the time", async || {
        let status = stage.cluster.status(stage.aggregators().await[0]).await?;
        ensure!(status.witnessed_time >= Some(slot(4).time()), "it is behind");
        Ok(())
    })
    .await;
}

async fn assert_not_out(stage: &Stage, hour: u32) {
    let refusal = stage.api.raw_release(stage.hourly, hours(hour, 1)).await.unwrap_err();
    assert!(refusal.code() == Some("open") || refusal.is_transient(), "{refusal}");
}

#[tokio::test(flavor = "multi_thread")]
async fn status_fails_while_a_group_is_cut_off_from_the_ledger_although_no_release_is_overdue() {
    let stage = Stage::start().await;
    stage.tap.set(Link::Cut);
    stage.go_to(2).await;
    stage.until_status_fails_with("TallyGroupBehind").await;
}
