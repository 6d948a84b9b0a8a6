//! What a caller of `Replica` can count on.

use std::sync::Arc;

use bytes::Bytes;
use platform::pinned_tls;
use replica::{Config, MAX_COMMAND_BYTES, Role, StartError, Unavailable};

use crate::harness::{Group, RARELY};
use crate::notebook::Command;

#[tokio::test]
async fn a_barrier_shows_every_commit_on_every_machine() {
    let group = Group::running(3, RARELY).await;
    for round in 0..30 {
        group.write(round % 3, 1).await;
        let acknowledged = group.acknowledged.lock().unwrap().clone();
        assert!(group.read((round / 3) % 3, |it| it.lacks(&acknowledged)).await.is_empty());
    }
}

#[tokio::test]
async fn a_leader_that_is_cut_off_answers_nothing_and_its_work_moves() {
    let group = Group::running(3, RARELY).await;
    let tokens: [Arc<()>; 3] = Default::default();
    let mut workers = tokio::task::JoinSet::new();
    for (machine, token) in tokens.iter().map(Arc::downgrade).enumerate() {
        let replica = group.replica(machine);
        let work = move || {
            let held = token.upgrade();
            async move { (std::future::pending::<()>().await, held).0 }
        };
        workers.spawn(async move { replica.lead(work).await });
    }
    let working = || (0..3).filter(|machine| Arc::strong_count(&tokens[*machine]) > 1).collect::<Vec<_>>();
    group.until("one machine works", || working().len() == 1).await;
    let old = working()[0];

    group.network.isolate(old);
    // This is forwarded on a connection that never answers, unless the follower turns to the new leader.
    group.write((old + 1) % 3, 1).await;
    group.until("another works instead", || working().len() == 1 && working() != [old]).await;
    let replica = group.replica(old);
    let (written, passed) = tokio::join!(group.try_write(old, 0), replica.barrier());
    assert_eq!((written, passed), (Err(Unavailable::NoQuorum), Err(Unavailable::NoQuorum)));
    assert!(!group.status(old).in_touch);
    group.network.heal();
    group.check_nothing_lost().await;
}

#[tokio::test]
async fn large_commands_get_through_and_too_large_ones_are_refused() {
    let group = Group::running(3, RARELY).await;
    let [_, follower, _] = group.by_role().await;
    group.freeze(follower, vec![1; MAX_COMMAND_BYTES - 16]).await;
    let too_large = Command::Freeze(Bytes::from(vec![2; MAX_COMMAND_BYTES]));
    assert_eq!(group.replica(follower).propose(too_large).await, Err(Unavailable::TooLarge));
    group.kill_all().await;
    group.start_all().await;
    assert_eq!(group.read(follower, |it| it.frozen[0].len()).await, MAX_COMMAND_BYTES - 16);
}

#[tokio::test]
async fn a_peer_with_another_key_or_of_another_group_is_not_heard() {
    let group = Group::new(3, RARELY).await;
    group.start(0).await;
    group.start(1).await;
    let (tls_client, tls_server) = pinned_tls(&[8; 32]);
    let strangers = [
        Config { tls_client, tls_server, ..group.config(2) },
        Config { group: "other".into(), ..group.config(2) },
    ];
    for stranger in strangers {
        group.start_with(2, stranger).await.unwrap();
        assert_eq!(group.try_write(0, 0).await, Err(Unavailable::CatchingUp));
        assert_eq!(group.status(2).role, Role::Starting);
        group.kill(&[2]).await;
        group.wipe(2);
    }
}

#[tokio::test]
async fn a_machine_must_be_in_its_group() {
    let group = Group::new(3, RARELY).await;
    let outcome = group.start_with(0, Config { me: "nobody".into(), ..group.config(0) }).await;
    assert!(matches!(outcome, Err(StartError::Machines(_))));
}

#[tokio::test]
async fn a_leader_that_is_about_to_stop_hands_over_and_loses_nothing() {
    let group = Group::running(3, RARELY).await;
    let _load = group.load();
    for _ in 0..3 {
        // A busy machine can make a handover late. But a healthy leader is never replaced without one.
        let mut handed_over = None;
        for _ in 0..20 {
            let [leader, _, _] = group.by_role().await;
            group.write(leader, 3).await;
            if group.replica(leader).hand_over().await {
                handed_over = Some(leader);
                break;
            }
        }
        let old = handed_over.expect("no handover ever worked");
        group.kill(&[old]).await;
        group.write((old + 1) % 3, 3).await;
        group.start(old).await;
        // This also waits until it votes again. To stop the next one sooner would be to have two of three down.
        group.check_nothing_lost().await;
    }
}
