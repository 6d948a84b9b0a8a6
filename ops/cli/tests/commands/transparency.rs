//! The public record and its page in the console, held against `tally audit`.

use std::collections::BTreeSet;

use deployment::Options;
use protocol::{Close, Closing, Day, Entry, Hash, Job, Offer, PublicKey, Slots, View, decode};
use serde_json::Value;

use crate::{
    console::{in_a_browser, link},
    running::{fetch, log, start},
    site::Site,
};

#[tokio::test(flavor = "multi_thread")]
async fn the_public_record_shows_every_entry_on_which_the_audit_fails() {
    let site = Site::empty();
    let _cluster = start(&site, Options::default()).await;
    site.ok("job create @examples/jobs/warnings-by-region.sql");
    let record =
        async || serde_json::from_slice::<Value>(&fetch(&site, "/api/transparency").await.unwrap()).unwrap();
    let honest = record().await;

    let job: Job = serde_json::from_value(honest["jobs"][0]["job"].clone()).unwrap();
    let view: View = decode(&fetch(&site, "/v1/view/0").await.unwrap()).unwrap();
    let Entry::Offer(offer) = decode(&view.offer.entry).unwrap() else { panic!("a view has an offer") };
    let key = view.entries.iter().find_map(|proven| match decode(&proven.entry).unwrap() {
        Entry::Key(key) => Some(key),
        _ => None,
    });
    let mut forged_key = key.unwrap();
    forged_key.terms.readers.insert(Hash::of(b"a reader that the chip never vouched for"));
    // This job is valid, but its dates are beyond a browser's calendar. It must not take the page down.
    let midnight = Day(150_000_000).slots().start;
    let slots = Slots::starting(midnight.plus(job.slots.start.0 % 24), job.slots.len());
    let far_off = Job { name: "far-off".into(), slots, ..job.clone() };
    let mut entries = vec![
        Entry::Job(far_off),
        Entry::Job(Job { k: 0, ..job }),
        Entry::Key(forged_key),
        Entry::Offer(Offer { builds: Vec::new(), ..offer.clone() }),
        Entry::Close(Close { key: PublicKey([1; 32]), slots: offer.slots, closing: Closing::Lost }),
    ];
    let with_gateway = |byte| Entry::Offer(Offer { gateway: Some(PublicKey([byte; 32])), ..offer.clone() });
    entries.extend((1..=3).map(with_gateway));
    log(&site, &entries).await;

    let audit: Value = serde_json::from_slice(&site.output("audit --json").0).unwrap();
    let faults = audit["findings"].as_array().unwrap().iter().map(|it| it["fault"].as_str().unwrap());
    assert_eq!(
        BTreeSet::from_iter(faults),
        ["bad-entry", "bad-key", "unlogged-build", "gateway-keys"].into()
    );
    assert_eq!(record().await["findings"], audit["findings"]);
    assert_eq!(honest["findings"], Value::Array(Vec::new()));
    let mut door = site.start("console");
    in_a_browser("cheated.test.js", &[("LINK", &link(&mut door))]);
}
