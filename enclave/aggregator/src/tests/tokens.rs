//! One token buys one upload.

use aws_lc_rs::{
    rand::SystemRandom,
    rsa::{KeyPair, KeySize},
    signature::{KeyPair as _, RSA_PSS_SHA384},
};
use protocol::{
    Day, Hash, IssuerKey, Job, TokenTerms, Verdict, pick, service::Outcome, token_challenge, token_lot,
};

use super::{
    shard::{Node, SHARD, STATE, collecting, release},
    world::*,
};
use crate::{Request, api::Uses};

pub struct Issuer(KeyPair);

impl Issuer {
    /// From now on, `world` offers what it offered before to those who hold a token.
    pub fn guarding(world: &mut World, nodes: &[Node]) -> Self {
        let issuer = Self(KeyPair::generate(KeySize::Rsa2048).unwrap());
        world.issuers = vec![issuer.key()];
        offer_again(world, &Vec::from_iter(nodes.iter().map(|node| node.key_entry)), nodes);
        issuer
    }

    /// A new token, which picks the key at `place`.
    pub fn token(&self, world: &World, day: Day, place: usize) -> Vec<u8> {
        let keys = &world.catalog.current_offer(slot(0)).unwrap().offer().keys;
        let picks = |nonce: &[u8; 32]| pick(keys, token_lot(nonce, day)) == Some(place);
        let nonce = std::iter::repeat_with(random).find(picks).unwrap();
        let message = TokenTerms::new(&token_challenge(&world.catalog.trust().digest(), day), &self.key())
            .message(&nonce);
        let mut signature = [0; 256];
        self.0.sign(&RSA_PSS_SHA384, &SystemRandom::new(), &message, &mut signature).unwrap();
        [&message[..], &signature].concat()
    }

    fn key(&self) -> IssuerKey {
        IssuerKey::new(&self.0.public_key().as_ref()[9..][..256]).unwrap()
    }
}

fn offer_again(world: &mut World, keys: &[Hash], nodes: &[Node]) {
    let job = world.catalog.jobs().values().next().unwrap().job.clone();
    world.log_offer(keys, &[&job]);
    nodes.iter().for_each(|node| node.follow(world));
}

/// An upload to the first shard that names `cohort`.
fn spend(world: &World, hour: u32, cohort: u64, token: &[u8]) -> Sealed {
    let header = world.header(SHARD, hour);
    world.seal(&header, &[&world.record(&header, &[(cohort, 1)]), token].concat())
}

#[test]
fn uploads_share_a_tag_if_they_share_a_token_and_a_thinned_section_counts_only_what_was_kept() {
    let (mut world, nodes, _) = collecting::<1>(job(DENSE));
    let (issuer, [node]) = (Issuer::guarding(&mut world, &nodes), &nodes);
    let [shared, other] = [(); 2].map(|()| issuer.token(&world, TODAY, 0));
    let uploads = [&shared, &other, &shared].map(|token| spend(&world, 0, 1, token));
    let opened = node.open(slot(0), &uploads).unwrap();
    let (tags, header) = (opened.tags.concat(), opened.sections[0].header);
    assert!(tags[0] == tags[2] && tags[0] != tags[1], "{tags:?}");
    assert_eq!(node.open(slot(0), &[spend(&world, 1, 2, &other)]).unwrap().tags, [[tags[1]]]);

    let sealed = opened.sections[0].sealed.clone().unwrap();
    let thin = |kept: &[bool]| node.ask(Request::ThinSection(header, sealed.clone(), kept.into()));
    for wrong in [&[][..], &[true], &[true; 6], &[false; 3]] {
        assert!(thin(wrong).is_err(), "{wrong:?}");
    }
    let count = |kept: [bool; 3]| node.count(STATE, &[(header, thin(&kept).unwrap())]).unwrap();
    assert_eq!(count([true, false, true]), Uses { first: 1, repeats: 1 });
    assert_eq!(count([false, true, false]), Uses { first: 1, repeats: 0 });
}

#[test]
fn only_the_first_upload_with_a_token_counts_in_any_batch_slot_or_checkpoint() {
    let (mut world, nodes, job) = collecting::<1>(job(DENSE));
    let ([node], token) = (&nodes, Issuer::guarding(&mut world, &nodes).token(&world, TODAY, 0));
    let [first, second, later] =
        [(0, 1), (0, 2), (3, 3)].map(|(hour, cohort)| spend(&world, hour, cohort, &token));
    let batch = [first.clone(), second.clone(), first, second, later.clone()];
    for first in [1, 0] {
        assert_eq!(node.save_all(&batch), Uses { first, repeats: 5 - first });
        node.reload(&[]);
    }
    node.close(&mut world, &[0]);
    assert_eq!(node.save_all(&[later]).first, 0);
    node.close(&mut world, &[1, 2, 3]);
    assert_eq!(release(&nodes, &mut world, &job, job.slots), [(1, [1, 1])].into());
}

#[test]
fn late_uploads_are_reported_once_for_each_good_token_and_spend_none() {
    let (mut world, nodes, _) = collecting::<1>(job(DENSE));
    let issuer = Issuer::guarding(&mut world, &nodes);
    let [first, second] = [0, 0].map(|place| issuer.token(&world, TODAY, place));
    let batch = [&first[..], &first, &first, &[], &second].map(|token| spend(&world, 0, 1, token));
    for _ in 0..2 {
        assert_eq!(nodes[0].open(slot(1), &batch).unwrap().late_uploads, 2);
    }
    assert_eq!(nodes[0].save_all(&[spend(&world, 3, 1, &first)]).first, 1);
}

#[test]
fn a_bad_token_is_refused_and_spends_nothing() {
    let (mut world, nodes, _) = collecting::<2>(job(DENSE));
    let issuer = Issuer::guarding(&mut world, &nodes);
    let good = issuer.token(&world, TODAY, 0);
    let forged = [&good[..98], &issuer.token(&world, TODAY, 0)[98..]].concat();
    let (tomorrows, anothers) = (issuer.token(&world, Day(TODAY.0 + 1), 0), issuer.token(&world, TODAY, 1));
    let tokens = [&[][..], &forged, &tomorrows, &anothers, &good, &good[1..]];
    let batch = tokens.map(|token| spend(&world, 0, 1, token));
    let refusals = batch[..4].iter().map(|it| Outcome::Receipt(it.receipt_key.write(Verdict::Refused)));
    let expected = Vec::from_iter(refusals.chain([Outcome::Retry, Outcome::Invalid]));
    assert_eq!(nodes[0].open(slot(0), &batch).unwrap().outcomes, expected);
    assert_eq!(nodes[0].count(STATE, &nodes[0].sections(&batch)), Ok(Uses { first: 1, repeats: 0 }));
}

#[test]
fn a_shard_s_second_key_of_the_day_knows_what_its_first_took() {
    let (mut world, nodes, _) = collecting::<1>(job(DENSE));
    let issuer = Issuer::guarding(&mut world, &nodes);
    let [spent, fresh] = [0, 0].map(|place| issuer.token(&world, TODAY, place));
    nodes[0].save_all(&[spend(&world, 0, 1, &spent)]);
    let (key, entry) = nodes[0].log_key(&mut world, &[]);
    offer_again(&mut world, &[entry], &nodes);
    assert_eq!(world.header(SHARD, 0).key, key);
    assert_eq!([spent, fresh].map(|token| nodes[0].save_all(&[spend(&world, 0, 2, &token)]).first), [0, 1]);
}

#[test]
fn a17_with_tokens_too_no_size_shows_what_was_counted() {
    let (mut world, nodes, _) = collecting::<1>(Job { k: 200, ..job(SPARSE) });
    let ([node], issuer) = (&nodes, Issuer::guarding(&mut world, &nodes));
    let header = world.header(SHARD, 0);
    let [silent, talkative] = [&[][..], &[(0, CAP), (5, CAP), (1 << 39, CAP)]].map(|cells| {
        let plaintext = [world.record(&header, cells), issuer.token(&world, TODAY, 0)].concat();
        let upload = [world.seal(&header, &plaintext)];
        node.begin(STATE);
        assert_eq!(node.save_all(&upload).first, 1);
        let parts = node.checkpoint(STATE, &[]).unwrap().parts.into_iter().map(|(_, part)| part.len());
        (upload[0].bytes.len(), node.sections(&upload)[0].1.len(), Vec::from_iter(parts))
    });
    assert_eq!(silent, talkative);
}
