//! The specification, the disk, the clock and the client.

use std::{fs, os::unix::fs::MetadataExt, time::Duration};

use aws_lc_rs::signature::Ed25519KeyPair;
use axum::{Router, extract::Path, routing::get, routing::post};
use platform::ClockPlan;
use tlog::{Checkpoint, Ed25519, Hash, Signer};
use transport::{Client, Method, StatusCode};
use witness::Config;
use witness_client::{AddCheckpoint, Error, Witness};

use crate::{
    common::{Branch, ORIGIN, log, policy, signer},
    rig::{Rig, is_awaiting_peers, serve, until},
};

fn body(old: u64, proof: Vec<Hash>, note: &str) -> String {
    AddCheckpoint { old, proof, note: note.into() }.text()
}

#[tokio::test]
async fn each_refusal_has_the_specified_status_before_and_after_the_first_cosignature() {
    let (main, fork) = (Branch::main(), Branch::fork_after(2));
    let mut rig = Rig::at(&main, 5).await;
    let (next, impostor) = (main.at(7), Signer::log(ORIGIN, &[9; 32]));
    let cases = [
        (400, "nonsense".to_owned()),
        (404, body(0, vec![], &log().sign(&Checkpoint::empty("another/log")))),
        (403, body(5, main.proof(5, 7), &impostor.sign(next.checkpoint()))),
        (403, body(5, main.proof(5, 7), &next.note().replace("\n7\n", "\n8\n"))),
        (400, body(8, vec![], next.note())),
        (409, body(0, vec![], next.note())),
        (409, body(3, vec![], main.at(3).note())),
        (422, body(5, main.proof(4, 7), next.note())),
        (422, body(5, fork.proof(5, 7), fork.at(7).note())),
        (422, body(5, vec![], fork.at(5).note())),
        (413, "x".repeat(100_000)),
    ];
    for _ in ["steady", "restarted"] {
        for (status, body) in &cases {
            let answer = rig.raw(0, Method::POST, "/add-checkpoint", body).await;
            assert_eq!(answer.status.as_u16(), *status, "{body}");
            if *status == 409 {
                assert_eq!(answer.headers["content-type"], "text/x.tlog.size");
                assert_eq!(answer.body, "5\n");
            }
        }
        rig.start(0).await;
        until(async || rig.client(0).status().await.unwrap().ready.then_some(())).await;
    }
    assert!(matches!(rig.cosign(0, &main, 3).await, Err(Error::Ahead(5))));

    let line = rig.cosign(0, &main, 7).await.unwrap().line;
    let monitored =
        rig.raw(0, Method::GET, &format!("/{}/checkpoint", Hash::of(ORIGIN.as_bytes())), "").await;
    assert_eq!(monitored.body, next.note().to_owned() + &line);
}

#[tokio::test]
async fn a_first_start_needs_two_peers_and_no_more() {
    let (main, mut rig) = (Branch::main(), Rig::new().await);
    for index in 0..2 {
        rig.start(index).await;
        assert_eq!(rig.client(index).last_cosigned().await.unwrap(), None);
        assert!(is_awaiting_peers(&rig.cosign(index, &main, 1).await));
        assert!(!rig.client(index).status().await.unwrap().ready);
    }
    rig.start(2).await;
    let mut note = main.at(1).note().to_owned();
    for index in 0..3 {
        note += &rig.cosign_eventually(index, &main, 1).await.line;
        assert_eq!(rig.client(index).last_cosigned().await.unwrap(), Some(main.at(1)));
    }
    assert_eq!(policy().verify(&note, &Ed25519).unwrap().checkpoint().size, 1);
}

#[tokio::test]
async fn only_a_new_checkpoint_is_written_and_nothing_is_cosigned_unless_it_was() {
    let main = Branch::main();
    let rig = Rig::at(&main, 5).await;
    let file = rig.state_file(0);
    // While it is open, a replacement cannot be given the same inode.
    let before = fs::File::open(&file).unwrap();
    let is_unchanged = || fs::metadata(&file).unwrap().ino() == before.metadata().unwrap().ino();
    rig.cosign(0, &main, 5).await.unwrap();
    assert!(is_unchanged());
    rig.cosign(0, &main, 6).await.unwrap();
    assert!(!is_unchanged());

    fs::remove_file(&file).unwrap();
    fs::create_dir(&file).unwrap();
    assert!(matches!(rig.cosign(0, &main, 7).await, Err(Error::Refused(problem)) if problem.code == "disk"));
    assert_eq!(rig.client(0).last_cosigned().await.unwrap(), Some(main.at(6)));
    fs::remove_dir(&file).unwrap();
    rig.cosign(0, &main, 7).await.unwrap();
}

#[tokio::test]
async fn time_follows_the_clock_and_only_a_large_step_takes_it_backwards() {
    let (main, mut rig) = (Branch::main(), Rig::new().await);
    let plan = rig.root.path().join("clock.json");
    let set_clock = |time| ClockPlan::starting_now(time, 0.0).write(&plan).unwrap();
    let config = Config { clock_plan: Some(plan.clone()), ..rig.lone_config(0) };
    set_clock(1_000);
    rig.start_with(0, config.clone()).await;
    assert_eq!(rig.cosign(0, &main, 1).await.unwrap().time, 1_000);

    set_clock(2_000);
    until(async || (rig.cosign(0, &main, 1).await.unwrap().time == 2_000).then_some(())).await;
    set_clock(1_700);
    tokio::time::sleep(Duration::from_millis(50)).await;
    assert_eq!(rig.cosign(0, &main, 2).await.unwrap().time, 2_000);
    rig.start_with(0, config.clone()).await;
    assert_eq!(rig.cosign(0, &main, 2).await.unwrap().time, 2_000);

    // A time that was far ahead is given up, whether it is in memory or on the disk.
    set_clock(1_699);
    until(async || (rig.cosign(0, &main, 2).await.unwrap().time == 1_699).then_some(())).await;
    set_clock(500);
    rig.start_with(0, config).await;
    assert_eq!(rig.cosign(0, &main, 2).await.unwrap().time, 500);
}

#[tokio::test]
async fn a_wrong_folder_or_configuration_is_an_error_that_says_so() {
    let mut rig = Rig::at(&Branch::main(), 5).await;
    rig.stop(0).await;
    let right: Config = toml::from_str(&toml::to_string(&rig.config(0)).unwrap()).unwrap();
    let mut other_log = right.clone();
    other_log.policy.log = Signer::log(ORIGIN, &[9; 32]).vkey();
    for (config, advice) in [
        (other_log, "another deployment"),
        (Config { folder: right.folder.clone(), ..rig.config(1) }, "another witness"),
        (Config { seed: [9; 32].into(), ..right.clone() }, "not in the policy"),
        (Config { peers: Default::default(), ..right }, "add w1's address"),
    ] {
        let error = format!("{:#}", witness::run(config, keeper::routes).await.unwrap_err());
        assert!(error.contains(advice), "{error}");
    }
}

#[tokio::test]
async fn a_report_needs_both_the_witness_s_signature_and_the_log_s() {
    let checkpoint = Branch::main().at(5).checkpoint().clone();
    for (witness_seed, log_seed, is_genuine) in [(0, 100, true), (1, 100, false), (0, 9, false)] {
        let (text, note) = (checkpoint.text(), Signer::log(ORIGIN, &[log_seed; 32]).sign(&checkpoint));
        let report = async move |Path(nonce): Path<String>| {
            let message = format!("tally/witness-report/v1\nlog {}\nnonce {nonce}\n{text}", log().vkey());
            let signature =
                Ed25519KeyPair::from_seed_unchecked(&[witness_seed; 32]).unwrap().sign(message.as_bytes());
            serde_json::json!({ "note": note, "signature": hex::encode(signature) }).to_string()
        };
        let address = serve(Router::new().route("/report/{nonce}", get(report))).await;
        let client = Witness::new(Client::plain(), &address, signer(0).vkey(), log().vkey());
        assert_eq!(client.last_cosigned().await.is_ok(), is_genuine);
    }
}

#[tokio::test]
async fn the_client_takes_only_its_witness_s_line_and_is_not_led_on_for_ever() {
    let main = Branch::main();
    let line = |index, size| signer(index).cosign(main.at(size).checkpoint(), 77);
    let (chatty, stale) = (line(1, 3) + &line(0, 900), line(0, 899));
    let endless = async |body: String| {
        (StatusCode::CONFLICT, format!("{}\n", AddCheckpoint::parse(&body).unwrap().old + 1))
    };
    let router = Router::new()
        .route("/chatty/add-checkpoint", post(chatty))
        .route("/stale/add-checkpoint", post(stale))
        .route("/endless/add-checkpoint", post(endless));
    let address = serve(router).await;
    let ask = async |prefix| {
        let client =
            Witness::new(Client::plain(), &format!("{address}/{prefix}/"), signer(0).vkey(), log().vkey());
        client.cosign(&main.at(900), |old| Some(main.proof(old, 900))).await
    };
    assert_eq!(ask("chatty").await.unwrap().line, line(0, 900));
    assert!(matches!(ask("stale").await, Err(Error::BadAnswer(_))));
    assert!(matches!(ask("endless").await, Err(Error::Unconvinced(_))));
}
