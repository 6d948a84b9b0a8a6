//! An enclave that hangs before its first answer.

use std::{os::unix::net::UnixStream, sync::mpsc, thread, time::Duration};

use aggregator::api::{NODES, Setup};
use enclave_host::{Enclave, is_end};

#[test]
fn a_host_gives_up_on_an_enclave_that_never_answers_its_setup() {
    let ((host, _silent), (outcome, started)) = (UnixStream::pair().unwrap(), mpsc::channel());
    let setup = Setup { group: NODES, keyring: None, chip_endorsements: Vec::new() };
    thread::spawn(move || outcome.send(Enclave::start(host, &setup).map(drop)));
    let why = started.recv_timeout(Duration::from_secs(120)).expect("it waits for ever").unwrap_err();
    assert!(is_end(&why), "{why}");
}
