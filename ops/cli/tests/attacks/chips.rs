//! The operator has a genuine chip that no endorser vouches for, and has extracted its key.

use std::sync::Arc;

use attest::{Identity, Peers, RaTls};
use platform::Seed;
use protocol::{Entry, Key, KeyTerms, UploadSecret, encode};

use crate::{
    builds::{ask_for_keys, ask_for_partial, offer_key, own_program, run_mole},
    toolkit::*,
};

#[test]
fn a43_a_stolen_chip_cannot_quote_a_key_fetch_a_partial_or_join_a_group() {
    let operator = Operator::start();
    // The vendor sells chips to anyone.
    let (group, stolen, upload) = (
        operator.group(),
        operator.cluster.deployment().vendor().unwrap().make_chip(),
        operator.uploads([1]),
    );
    group.save(&upload);
    let (genuine, measurement) = (operator.key().terms, operator.build.measurement);

    // He poses as the genuine build, and shows the endorsements of one of the group's own chips.
    let replica = &group.replicas[0];
    let hardware = stolen.pretend(measurement, &encode(&operator.trust)).unwrap();
    let borrowed = encode(&replica.host().chip_endorsements);
    let thief = RaTls::new(&hardware, Arc::new(operator.trust.clone()), borrowed, Peers::AnyBuild).unwrap();
    let endorsed = own_program(replica, &operator.trust, measurement);
    let gets_keys =
        |tls: &RaTls| !persist("an answer", || ask_for_keys(tls.client(), replica)).bytes.is_empty();
    assert_eq!([gets_keys(&endorsed), gets_keys(&thief)], [true, false]);

    group.gateway.hold(Held::Releases);
    operator.end_first_hour();
    group.gateway.draft();
    let partial =
        |tls: &RaTls| persist("an answer", || ask_for_partial(tls.client(), replica, genuine.public)).bytes;
    find("the partial to be given to an endorsed chip", || partial(&endorsed).pop());
    assert!(partial(&thief).is_empty());

    // He puts it in one of the group's machines, which runs the genuine build.
    let (mole, own_chip) = (&group.replicas[2], group.replicas[2].chip().chip);
    run_mole(&operator, "its triple's keys (", || mole.set_chip(stolen.clone()), || mole.set_chip(own_chip));
    group.gateway.hold(Held::Nothing);
    assert_eq!(jobs::uploads(&operator.census().unwrap()), jobs::once_each([1]));

    // He makes a key whose secret he knows, and the chip says that the genuine build holds it.
    let secret = UploadSecret::new(Seed::generate().bytes());
    let terms = KeyTerms { public: secret.public(), ml_kem: secret.ml_kem(), ..genuine.clone() };
    let quote = stolen.quote(Identity { measurement, trust: operator.trust.digest() }, &terms.digest());
    operator.append(&[Entry::Chip(stolen.certificate().clone())]);
    assert_eq!(offer_key(&operator, Key::new(terms, quote), DAY.slots()), Err("unendorsed"));
}
