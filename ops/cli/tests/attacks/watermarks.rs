//! Nothing that a front sends, by mistake or on purpose, makes a group with whole disks give up a slot.

use std::time::Duration;

use deployment::{Role, Service, Shape, read_toml};
use platform::Seed;
use protocol::{
    Generation, Watermark, encode,
    service::{GROUP_HEADER, REMINDER_PATH, UNPUBLISHED_PATH, UPLOADS_PATH},
};
use tokio::net::{TcpListener, TcpStream};
use transport::{Bytes, Client, Method, Party};
use witness_client::{Keeper, Seat, WatermarkKey};

use crate::toolkit::{jobs::*, *};

/// One machine of group 0 dies, and its address goes to a machine of group 1. No disk is harmed, and nobody lies.
#[test]
fn an_address_that_leads_to_another_group_gets_a_clear_error_and_loses_nothing() {
    let operator = Setup { shape: Shape { groups: 2, ..Shape::default() }, ..Setup::default() }.start();
    (0..10).for_each(|site| _ = operator.check_in(&mut operator.phone(&[site])));

    let (dead, heir) =
        (&operator.groups[0].replicas[2], operator.groups[1].replicas[0].address(Service::Main));
    let client = client_of_front(&operator);
    for (method, path) in
        [(Method::POST, UPLOADS_PATH), (Method::POST, REMINDER_PATH), (Method::GET, UNPUBLISHED_PATH)]
    {
        for (client, code) in
            [(client.clone().with_header(GROUP_HEADER, 0), "wrong_group"), (client.clone(), "no_group")]
        {
            let answer = wait(client.call(method.clone(), &heir, path, Bytes::new(), TIMEOUT)).unwrap();
            assert_eq!(answer.ok().err().map(|problem| problem.code), Some(code.into()), "{path}");
        }
    }

    dead.process.kill();
    let listener = persist("the address", || wait(TcpListener::bind(dead.address(Service::Main))));
    let forward = async {
        while let Ok((mut near, _)) = listener.accept().await {
            let mut far = TcpStream::connect(&heir).await.unwrap();
            tokio::spawn(async move { tokio::io::copy_bidirectional(&mut near, &mut far).await });
        }
    };
    _ = wait(async { tokio::time::timeout(Duration::from_secs(5), forward).await });
    let front = operator.cluster.with_role(Role::Front).next().unwrap();
    until("the front to complain", || {
        std::fs::read_to_string(front.log_path()).unwrap().contains("a replica of group 1, not of group 0")
    });

    operator.end_first_hour();
    assert_eq!(operator.census().map(|release| uploads(&release)), Ok(once_each(0..10)));
}

/// Fronts face the internet, and the threat model trusts them with nothing.
#[test]
fn a_watermark_that_a_front_made_up_loses_nothing() {
    let operator = Operator::start();
    (0..10).for_each(|site| _ = operator.check_in(&mut operator.phone(&[site])));

    let made_up = Watermark { generation: Generation { number: u64::MAX, nonce: 7 }, batches: 1 };
    let (client, address) = (client_of_front(&operator), operator.group().replicas[0].address(Service::Main));
    let client = client.with_header(GROUP_HEADER, 0);
    let body = Bytes::from(encode(&([7u8; 8], vec![made_up], false)));
    for path in [REMINDER_PATH, "/v1/watermarks"] {
        assert!(
            wait(client.call(Method::POST, &address, path, body.clone(), TIMEOUT)).unwrap().ok().is_err()
        );
    }
    let (policy, addresses) = (&operator.trust.ledger, operator.group().replicas[0].host().witnesses);
    let writer = WatermarkKey::generate(&Seed::generate()).writer(0);
    let made_up = witness_client::Watermark { generation: (u64::MAX, 7), batches: 1 };
    for seat in Seat::all(&[], policy, &addresses).unwrap() {
        let keeper = Keeper::new(seat.client(transport::PlainText::Refused), &seat, policy.log.clone());
        assert!(wait(keeper.write_watermark(&writer, made_up, None)).is_err());
    }

    operator.group().kill();
    operator.group().start();
    operator.end_first_hour();
    assert_eq!(operator.census().map(|release| uploads(&release)), Ok(once_each(0..10)));
}

fn client_of_front(operator: &Operator) -> Client {
    let path = operator.cluster.deployment().machine("front-1").config(Role::Front);
    let front: front::Config = read_toml(&path).unwrap();
    Client::holding(front.token.shown_to(Party::Aggregator))
}
