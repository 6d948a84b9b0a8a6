//! `tally status` fails if phones would not be served, or releases would be late, and says why.

use std::fs;

use deployment::Loopback;
use ledger::PROBES_FILE;
use protocol::{Slot, decode};
use transport::{Bytes, Method};

use crate::{
    running::persist,
    site::PATIENCE,
    stage::{Stage, until_status_blames},
};

/// Moves the clock on by an hour, and waits until probes have shown that the last one has had its grace.
fn pass_an_hour_of_probes(stage: &Stage) {
    stage.skip_hours(1);
    let (ledger, now) = (stage.site.deployment().ledger().unwrap(), Slot::at(stage.now()));
    stage.runtime.block_on(persist(async || {
        let answer = ledger.replicas().call(Method::GET, "/v1/floor/0", Bytes::new(), PATIENCE).await?;
        anyhow::ensure!(decode::<Slot>(&answer.ok()?.body)? >= now, "no probe is answered");
        Ok(())
    }));
}

#[test]
fn probes_follow_a_relay_to_its_new_address() {
    let (stage, elsewhere) = (Stage::serving(""), Loopback::reserve().unwrap());
    stage.site.ok(&format!("machine replace relay-1 --address {}", elsewhere.address()));
    stage.cluster.follow_topology().unwrap().iter().for_each(|process| process.start().unwrap());
    pass_an_hour_of_probes(&stage);
}

#[test]
fn probes_that_fail_are_blamed_and_their_file_is_read_as_phones_read_theirs() {
    let (stage, nowhere) = (Stage::serving(""), Loopback::reserve().unwrap());
    let relay = stage.site.deployment().relays().unwrap().remove(0);
    stage.restart_with("ledger-1", PROBES_FILE, &format!("{}:443", nowhere.address()));
    for name in ["ledger-2", "ledger-3"] {
        stage.restart_with(name, PROBES_FILE, &format!("\u{feff}{relay}# ours\r\n"));
    }
    stage.skip_hours(1);
    until_status_blames(&stage.site, &["ledger-1: its probes of group 0 fail", &nowhere.address()]);

    stage.restart_with("ledger-1", PROBES_FILE, &format!("\u{feff}{relay}"));
    pass_an_hour_of_probes(&stage);
    stage.insist("status");
}

#[test]
fn an_offer_that_the_app_would_refuse_for_its_endorsers_is_blamed() {
    let stage = Stage::serving("");
    let mut app = stage.site.deployment().endorsers().unwrap();
    for (key, seed) in app.keys.values_mut().zip([1, 2]) {
        *key = endorsing::Signer::new(&[seed; 32]).key();
    }
    fs::write(stage.site.path("tally-local/public/endorsers.toml"), toml::to_string(&app).unwrap()).unwrap();
    until_status_blames(&stage.site, &["public/endorsers.toml refuse today's offer", "needs 2 endorsers"]);
}
