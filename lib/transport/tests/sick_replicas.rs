//! One replica's refusal is not the answer of all.

use std::time::Duration;

use axum::{Router, response::IntoResponse};
use transport::{Client, Method, Problem, Replicas, StatusCode};

async fn answering(answer: impl IntoResponse + Clone + Send + Sync + 'static) -> String {
    let listener = transport::listen("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    tokio::spawn(transport::serve(listener, Router::new().fallback(async move || answer)));
    address
}

async fn status_from(addresses: &[&String]) -> u16 {
    let replicas = Replicas::new(Client::plain(), addresses.iter().copied().cloned().collect());
    replicas.call(Method::GET, "/", "".into(), Duration::from_secs(60)).await.unwrap().status.as_u16()
}

fn problem(status: u16, code: &str) -> Problem {
    Problem::new(StatusCode::from_u16(status).unwrap(), code, "no")
}

#[tokio::test]
async fn a_caller_goes_round_an_old_file_an_old_release_a_failure_and_a_proxy() {
    let well = answering("yes").await;
    for status in [401, 408, 500, 503, 507] {
        assert_eq!(status_from(&[&answering(problem(status, "sick")).await, &well]).await, 200, "{status}");
    }
    for status in [400, 403, 404, 405, 502, 504].map(|it| StatusCode::from_u16(it).unwrap()) {
        assert_eq!(status_from(&[&answering(status).await, &well]).await, 200, "{status}");
    }
}

#[tokio::test]
async fn a_refusal_that_every_replica_would_give_is_the_answer() {
    let well = answering("yes").await;
    for (status, code) in [(400, "malformed"), (401, "revoked_token"), (404, "no_blob"), (429, "quota")] {
        assert_eq!(status_from(&[&answering(problem(status, code)).await, &well]).await, status);
    }
}

#[tokio::test]
async fn while_the_others_are_busy_a_sick_replica_does_not_make_the_caller_give_up() {
    let (sick, busy) = (answering(problem(401, "wrong_token")).await, answering(problem(503, "busy")).await);
    assert_eq!([status_from(&[&sick, &busy]).await, status_from(&[&busy, &sick]).await], [503; 2]);
    assert_eq!(status_from(&[&sick, &"no port".to_owned()]).await, 401);
}
