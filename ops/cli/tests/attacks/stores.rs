//! Nothing that a front sends, by mistake or on purpose, makes nodes with whole disks give up a slot.

use deployment::{Role, Service, Shape, read_toml};
use ledger_client::Ledger;
use segment::Record;
use store::Remote;
use transport::{Client, Party};

use crate::toolkit::{jobs::*, *};

/// For a while, each node finds itself at the addresses of the other triple. No disk is harmed, and nobody lies.
#[test]
fn a48_an_address_that_leads_to_another_node_is_not_taken_for_an_empty_store() {
    let operator = Setup { shape: Shape { groups: 2, ..Shape::default() }, ..Setup::default() }.start();
    for (number, group) in (0..).zip(&operator.groups) {
        group.save(&operator.uploads_to(number, [vec![number.into()]]));
    }
    for (group, other) in operator.groups.iter().zip(operator.groups.iter().rev()) {
        group.kill();
        for (replica, meant) in
            group.replicas.iter().flat_map(|it| other.replicas.iter().map(move |to| (it, to)))
        {
            replica.divert(meant, |service| replica.address(service));
        }
        group.start();
    }
    operator.end_first_hour();
    for group in &operator.groups {
        until("it to wait for the other triple", || {
            let catalog = operator.catalog();
            assert!(catalog.keys().all(|key| catalog.closing(&key.public, hours(0, 1).start).is_none()));
            group.replicas.iter().any(|replica| replica.output().contains("it needs the store of"))
        });
    }
    assert!(operator.groups.iter().all(|group| group.gateway.drafts().is_empty()));

    for group in &operator.groups {
        group.kill();
        group.replicas.iter().for_each(|replica| replica.edit_host(|host| host.dial.clear()));
        group.launch();
    }
    assert_eq!(operator.census().map(|release| uploads(&release)), Ok(once_each([0, 1])));
}

/// Fronts face the internet, and the threat model trusts them with nothing.
#[test]
fn a48_a_front_can_neither_delete_a_segment_nor_seal_it_short_nor_mark_it_long() {
    let operator = Operator::start();
    (0..10).for_each(|site| _ = operator.check_in(&mut operator.phone(&[site])));
    operator.group().holds(10);
    let node = &operator.group().replicas[0];
    let batch = files::batches(&node.disk()).remove(0);
    let (segment, mut made_up) = (batch.name().segment, batch.tip());
    made_up.end.length = 1 << 40;

    let front: front::Config =
        read_toml(&operator.cluster.deployment().machine("front-1").config(Role::Front)).unwrap();
    let store_for = |token: &transport::RoleToken| {
        let client = Client::holding(token.shown_to(Party::Aggregator));
        Remote::new(client, node.host().id, node.address(Service::Main), TIMEOUT)
    };
    assert!(wait(store_for(&front.token).delete_segment(segment)).is_err());
    assert!(wait(store_for(&front.token).get_batch(batch.name())).is_err());
    assert!(wait(store_for(&node.host().token).get_batch(batch.name())).unwrap().is_some());
    let log = |token, record| wait(Ledger::new(front.ledger.clone(), token).record(&record));
    assert!(log(&front.token, Record::Seal(segment, None)).is_err());
    assert!(log(&front.token, Record::Mark(segment, made_up)).is_err());
    let token = node.host().token;
    persist("a true mark", || log(&token, Record::Mark(segment, batch.tip())));

    operator.end_first_hour();
    assert_eq!(operator.census().map(|release| uploads(&release)), Ok(once_each(0..10)));
}
