//! Whoever asks for keys cannot fill a node's keyring.

use protocol::{Day, Hash, service::KeyRequest};

use crate::toolkit::*;

const MOST_KEYS_OF_A_DAY: u8 = 64;

#[test]
fn a_shard_gets_only_so_many_keys_for_one_day() {
    let operator = Operator::start();
    let node = &operator.group().replicas[0];
    // The ledger has not asked for keys of these days.
    let (day, next_day) = (Day(DAY.0 + 5), Day(DAY.0 + 6));
    let request =
        |day: Day, reader: u8| KeyRequest { slots: day.slots(), readers: [Hash([reader; 32])].into() };
    let keys = Vec::from_iter((0..MOST_KEYS_OF_A_DAY).map(|reader| node.key(&request(day, reader))));
    let is_refused = || {
        persist("a refusal", || {
            let why = node.try_key(&request(day, MOST_KEYS_OF_A_DAY)).expect_err("it drew one key more");
            why.to_string().contains("keys for that day already").then_some(()).ok_or(why)
        })
    };
    is_refused();
    node.process.restart().unwrap();
    is_refused();
    // To ask again costs nothing, and each day has its own limit.
    assert_eq!(node.key(&request(day, 0)).terms, keys[0].terms);
    node.key(&request(next_day, MOST_KEYS_OF_A_DAY));
    operator.group().save(&operator.uploads([1]));
}
