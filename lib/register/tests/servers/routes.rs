//! Who may ask a keeper what.

use register::{BadSeats, Horizon, Keepers, Keys, Message, Name, NoAnswer, Outcome, Owner, Request, Span};
use transport::{CallError, Identity, Method};

use crate::cluster::{Cluster, keeper_seed, owner_seed, soon};

/// The code of the refusal, or nothing for an answer.
async fn refusal(keepers: &Keepers, request: Request) -> String {
    loop {
        match keepers.call(0, &request).await {
            Ok(_) => return String::new(),
            Err(NoAnswer::Refused(problem)) => return problem.code,
            Err(error) => assert!(matches!(error, NoAnswer::Call(_)), "{error}"),
        }
    }
}

#[tokio::test]
async fn owners_reach_only_their_own_registers_and_peers_only_copy() {
    let cluster = Cluster::running().await;
    let as_holder = |seed| Keepers::of_owner(&cluster.seats, Owner::Ledger, &seed).unwrap();
    let [ledger, issuer, peer, stranger] =
        [owner_seed(Owner::Ledger), owner_seed(Owner::Issuer), keeper_seed(1), [9; 32]].map(as_holder);
    let lines =
        Request::Fetch(Name::Issuer { run: 0, part: 0 }, Span { from: 0, to: 0, hash: Default::default() });
    let finish = Request::Finish(
        Keys::of_owner(Owner::Issuer, &owner_seed(Owner::Issuer)).sign_horizon(Horizon::Runs(0)),
    );
    for (request, allowed) in [
        (Request::Hello, [true, true, true]),
        (Request::Lineage, [true, true, true]),
        (Request::Read(Name::Log), [true, false, false]),
        (Request::ReadAnew(Name::Log), [true, false, false]),
        (lines, [false, true, true]),
        (finish, [false, true, false]),
        (Request::Join(1), [false, false, true]),
        (Request::Join(2), [false, false, false]),
    ] {
        for (sender, is_allowed) in [&ledger, &issuer, &peer].into_iter().zip(allowed) {
            assert_eq!(
                soon(refusal(sender, request.clone())).await,
                if is_allowed { "" } else { "wrong_role" },
                "{request:?}"
            );
        }
        assert_eq!(soon(refusal(&stranger, request)).await, "wrong_token");
    }
    let (body, patience) = (Request::Hello.encode().into(), std::time::Duration::from_secs(60));
    let answer = Identity::of(&keeper_seed(0))
        .client()
        .call(Method::POST, &cluster.seats[0].address, "/register", body, patience)
        .await;
    assert_eq!(answer.unwrap().ok().unwrap_err().code, "wrong_token");
}

#[tokio::test]
async fn one_keeper_cannot_fill_two_seats_by_a_mistake_in_a_list() {
    let cluster = Cluster::running().await;
    let keepers = |seats: &[_]| Keepers::of_owner(seats, Owner::Ledger, &owner_seed(Owner::Ledger));
    let mut seats = cluster.seats.clone();
    seats[0].address = seats[1].address.clone();
    let misled = keepers(&seats).unwrap();
    let outcome = soon(async {
        loop {
            match misled.call(0, &Request::Hello).await {
                Err(NoAnswer::Call(CallError::TimedOut { .. })) => {}
                outcome => break outcome,
            }
        }
    });
    assert!(matches!(outcome.await, Err(NoAnswer::Call(CallError::Stranger { .. }))));
    seats[0].key = seats[1].key;
    assert_eq!([keepers(&seats).err(), keepers(&seats[1..]).err()], [Some(BadSeats); 2]);
}

#[tokio::test]
async fn an_answer_from_anyone_but_the_keeper_is_no_answer() {
    let listener = transport::listen("127.0.0.1:0").await.unwrap();
    let mut seats = Cluster::bound().seats.clone();
    seats[0].address = listener.local_addr().unwrap().to_string();
    let done = async || register::Answer { stamp: Default::default(), outcome: Outcome::Done }.encode();
    // It has the keeper's key for TLS, but does not sign with it.
    tokio::spawn(transport::serve_as(
        listener,
        Identity::of(&keeper_seed(0)),
        axum::Router::new().fallback(done),
    ));
    let keepers = Keepers::of_owner(&seats, Owner::Ledger, &owner_seed(Owner::Ledger)).unwrap();
    let outcome = soon(async {
        loop {
            match keepers.call(0, &Request::Hello).await {
                Err(NoAnswer::Call(_)) => {}
                outcome => break outcome,
            }
        }
    });
    assert!(matches!(outcome.await, Err(NoAnswer::Forged)));
}
