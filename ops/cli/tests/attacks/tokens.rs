//! Stuffing the count, and finding out whose token paid for an upload.

use std::{collections::BTreeSet, process::Command};

use deployment::{Role, Shape};
use issuer::RunKey;
use num_bigint::BigUint;
use phone::{Blinding, Destination, File, Outcome, Request, Response, Storage};
use platform::Seed;
use protocol::{
    Cell, CheckedOffer, Day, Entry, Header, Job, Offer, RSA_BYTES, RunLength, TOKEN_BYTES, TOKENS_PATH,
    TokenRequest, Upload,
    Verdict::{Refused, Saved},
    service,
};
use transport::Bytes;

use crate::toolkit::{
    DAY, Operator, Phone, Setup, TALLY, files, find, hours,
    jobs::{edited, once_each, uploads},
    persist, until,
};

/// The census, over four hours.
pub fn job() -> Job {
    edited(|job| (job.slots, job.releases[0].length) = (hours(0, 4), 4))
}

fn start(groups: u8) -> Operator {
    Setup { shape: Shape { groups, tokens: true, ..Shape::default() }, jobs: vec![job()], ..Setup::default() }
        .start()
}

/// The run that is so many `ahead` of the first day's.
fn run(ahead: u32) -> Day {
    Day(RunLength::DEFAULT.run_of(DAY).0 + ahead * RunLength::DEFAULT.days())
}

/// An attacker with some accounts, who seals what he likes.
pub struct Stuffer<'a> {
    operator: &'a Operator,
    offer: std::sync::Arc<CheckedOffer>,
}

impl<'a> Stuffer<'a> {
    pub fn new(operator: &'a Operator) -> Self {
        Self { operator, offer: operator.catalog().current_offer(hours(0, 1).start).unwrap().clone() }
    }

    /// Under `offer`, which he has the operator log.
    fn under(&self, offer: Offer) -> Self {
        let entry = Entry::Offer(offer);
        let log = self.operator.append(std::slice::from_ref(&entry));
        self.operator.groups.iter().for_each(|group| group.follow(&log));
        Self { offer: log.catalog(&self.operator.trust).offer(&entry.id()).unwrap().clone(), ..*self }
    }

    /// From the real issuer, under the key of the run that is `ahead` of the offer's, for the challenge of `day`'s run.
    pub fn buy(&self, account: &str, ahead: u32, day: Day) -> Vec<u8> {
        let key = &self.offer.offer().issuers[ahead as usize];
        let blinding =
            Blinding::new(key, &self.operator.trust.digest(), RunLength::DEFAULT.run_of(day)).unwrap();
        let path = format!("{TOKENS_PATH}/{}", run(ahead).0);
        let request = Request { body: Some(blinding.request()), ..Request::get(path, RSA_BYTES) };
        blinding
            .finish(&find("a token", || self.operator.issuer(account, &request)))
            .unwrap()
            .bytes()
            .to_vec()
    }

    /// The group that takes `token`.
    pub fn home(&self, token: &[u8]) -> usize {
        let token = self.offer.token_terms(&self.operator.trust).unwrap().check(token).unwrap();
        self.offer.picked(token.lot(self.offer.slots().start.day())).unwrap().group.0 as usize
    }

    /// One warning about `site`, and then `token`.
    pub fn seal(&self, group: usize, hour: u32, site: u64, token: &[u8]) -> Bytes {
        let key = self.offer.keys().iter().find(|key| key.group.0 as usize == group).unwrap();
        let header = Header { offer: self.offer.id(), key: key.public, slot: hours(hour, hour + 1).start };
        let record = self.offer.layout().pack(|_| vec![Cell { cohort: site.into(), counts: vec![1] }]);
        let plaintext = [&record, token].concat();
        protocol::seal(&self.operator.trust.digest(), &header, &key.ml_kem, &plaintext, &rand::random())
            .unwrap()
            .0
            .into()
    }
}

/// Fetches tokens from the real issuer, and returns all that passed.
fn stock(operator: &Operator, phone: &mut Phone, account: &str) -> Vec<(Request, Response)> {
    let mut seen = Vec::new();
    persist("tokens", || {
        phone.fetch_tokens_with(operator.now(), |request| {
            let response = match request.to {
                Destination::Issuer => operator.issuer(account, request),
                _ => operator.front(request),
            };
            seen.push((request.clone(), response.clone()));
            response
        })
    });
    seen
}

fn is_saved(outcome: Outcome) -> bool {
    matches!(outcome, Outcome::Answered { verdict: Saved, .. })
}

/// The sites that the job's release shows, once its hours are over.
pub fn counted(operator: &Operator) -> std::collections::BTreeMap<u64, i64> {
    operator.advance_to(5);
    uploads(&operator.release(&job(), job().slots).unwrap())
}

#[test]
fn a27_a_token_pays_for_one_upload_in_any_slot_or_group_and_whatever_restarts() {
    let operator = start(2);
    let stuffer = Stuffer::new(&operator);
    let token = stuffer.buy("mallory", 0, DAY);
    let home = stuffer.home(&token);
    let group = &operator.groups[home];
    let first = [stuffer.seal(home, 1, 1, &token)];
    // Of those that share the first slot, any one may count.
    let others = || {
        (1..4)
            .map(|hour| stuffer.seal(home, hour, if hour == 1 { 1 } else { 666 }, &token))
            .collect::<Vec<_>>()
    };
    let second = others();
    let holds_firm = |replica: usize| {
        let outcomes =
            group.replicas[replica].deliver_known(&[&first[..], &second, &others(), &first].concat());
        let code = |outcome| if let service::Outcome::Receipt([code, ..]) = outcome { code } else { u8::MAX };
        assert_eq!(outcomes.into_iter().map(code).collect::<Vec<_>>(), [Saved as u8; 8]);
    };
    (0..3).for_each(holds_firm);
    operator.groups[1 - home].expect(&[stuffer.seal(1 - home, 1, 666, &token)], Refused);

    group.replicas[0].process.kill();
    holds_firm(1);
    operator.groups[1 - home].save(&others());
    group.kill();
    group.start();
    holds_firm(0);

    // The first upload's slot is closed now. That put the token into a chunk, which the next count reads back from a store.
    operator.advance_to(3);
    let header = Upload::parse(&first[0]).unwrap().header;
    until("the close", || operator.catalog().closing(&header.key, header.slot).is_some());
    operator.groups.iter().for_each(|group| group.kill());
    operator.groups.iter().for_each(|group| group.start());
    group.expect(&first, Saved);
    group.expect(&others()[..1], Refused);
    group.save(&others()[1..]);
    assert_eq!(counted(&operator), once_each([1]));
}

#[test]
fn a_tokens_second_uploads_are_exported_once_each_and_retries_are_not() {
    let operator = start(1);
    let (stuffer, group) = (Stuffer::new(&operator), operator.group());
    let [shared, honest] = ["mallory", "alice"].map(|account| stuffer.buy(account, 0, DAY));
    let sealed = [(1, 1, &shared), (1, 1, &shared), (2, 666, &shared), (1, 2, &honest)];
    let sealed = sealed.map(|(hour, site, token)| stuffer.seal(0, hour, site, token));
    (0..3).for_each(|_| group.save(&sealed));
    assert_eq!(counted(&operator), once_each([1, 2]));

    let exported = |page: String| -> u64 {
        page.lines()
            .find_map(|line| line.strip_prefix("tally_second_uploads_total "))
            .unwrap()
            .parse()
            .unwrap()
    };
    group.follow(&operator.log());
    let total = || group.replicas.iter().map(|it| exported(it.metrics())).sum::<u64>();
    assert_eq!(find("both", || Some(total()).filter(|total| *total >= 2)), 2);
}

#[test]
fn a27_a_token_pays_for_one_upload_on_each_day_of_its_run_and_for_none_after() {
    let last_day = run(1).0 - 1 - DAY.0;
    let job = edited(|job| (job.slots, job.releases[0].length) = (hours(0, 24 * (last_day + 2)), 24));
    let shape = Shape { groups: 2, tokens: true, ..Shape::default() };
    let operator = Setup { shape, jobs: vec![job.clone()], ..Setup::default() }.start();
    let token = Stuffer::new(&operator).buy("mallory", 0, DAY);
    for (days, verdict) in [(0, Saved), (last_day, Saved), (last_day + 1, Refused)] {
        let (hour, slots) = (24 * days, Day(DAY.0 + days).slots());
        operator.advance_to(hour);
        let offer = find("the day's offer", || operator.catalog().current_offer(slots.start).cloned());
        operator.groups.iter().for_each(|group| group.follow(&operator.log()));
        let stuffer = Stuffer { operator: &operator, offer };
        let home = if verdict == Saved { stuffer.home(&token) } else { 0 };
        operator.groups[home].expect(&[stuffer.seal(home, hour, 1, &token)], verdict);
        for (number, group) in operator.groups.iter().enumerate() {
            group.expect(
                &[stuffer.seal(number, hour + 1, 666, &token)],
                if number == home { verdict } else { Refused },
            );
        }
    }
    operator.advance_to(24 * (last_day + 1) + 2);
    for days in [0, last_day] {
        assert_eq!(uploads(&operator.release(&job, Day(DAY.0 + days).slots()).unwrap()), once_each([1]));
    }
}

#[test]
fn a28_no_token_a_forged_one_or_another_run_s_changes_no_total() {
    let operator = start(1);
    let stuffer = Stuffer::new(&operator);
    let (good, spare) = (stuffer.buy("mallory", 0, DAY), stuffer.buy("trudy", 0, DAY));
    let next_run = run(1);
    let new_nonce = [&good[..2], &[9; 32], &good[34..]].concat();
    let bad = [
        vec![],
        vec![0; TOKEN_BYTES],
        new_nonce,
        [&good[..98], &spare[98..]].concat(),
        stuffer.buy("mallory", 1, next_run),
        // The issuer is blind, so it signs this run's challenge with the next one's key, and the other way round.
        stuffer.buy("trudy", 1, DAY),
        stuffer.buy("eve", 0, next_run),
    ];
    let through_the_front = |site, token: &[u8]| {
        let request =
            Request { body: Some(stuffer.seal(0, 0, site, token)), ..Request::get("/v1/upload".into(), 17) };
        find("a receipt", || operator.front(&request))[0]
    };
    for token in bad {
        assert_eq!(through_the_front(666, &token), Refused as u8);
    }
    assert_eq!([through_the_front(1, &good), through_the_front(2, &spare)], [Saved as u8; 2]);
    assert_eq!(counted(&operator), once_each([1, 2]));
}

#[test]
fn a29_a_token_counts_once_whatever_lists_of_groups_are_logged_by_hand() {
    let operator = start(3);
    let all = Stuffer::new(&operator);
    let keys = all.offer.offer().keys.clone();
    let drained = all.under(Offer { keys: keys[..2].into(), ..operator.offer() });
    let again = all.under(Offer { serial: 2000, ..all.offer.offer().clone() });
    let mut tokens = (0..).map(|account| all.buy(&format!("account {account}"), 0, DAY));
    let stays = tokens.find(|token| all.home(token) == drained.home(token)).unwrap();
    let moves = tokens.find(|token| all.home(token) != drained.home(token)).unwrap();
    for (site, token) in [(1, stays), (2, moves)] {
        for stuffer in [&all, &drained, &again] {
            for group in 0..stuffer.offer.keys().len() {
                let batch: Vec<_> = (0..4).map(|hour| stuffer.seal(group, hour, site, &token)).collect();
                operator.groups[group].deliver_known(&batch);
            }
        }
    }
    assert_eq!(counted(&operator), once_each([1, 2]));
    until("the auditor's note", || audit(&operator)["notes"].to_string().contains("the groups changed"));
}

#[test]
fn a29_other_weights_logged_by_hand_move_no_token_and_the_auditor_notes_them() {
    let operator = start(2);
    let (even, mut offer) = (Stuffer::new(&operator), operator.offer());
    offer.keys[0].weight = protocol::Weight::new(5).unwrap();
    let uneven = even.under(offer);
    let mut tokens = (0..).map(|account| even.buy(&format!("account {account}"), 0, DAY));
    let token = tokens.find(|token| even.home(token) != uneven.home(token)).unwrap();
    // The second list is refused even to a token that is not spent yet.
    for group in 0..2 {
        operator.groups[group].expect(&[uneven.seal(group, 0, 666, &token)], Refused);
    }
    let home = even.home(&token);
    operator.groups[1 - home].expect(&[even.seal(1 - home, 0, 666, &token)], Refused);
    operator.groups[home].save(&[even.seal(home, 0, 1, &token)]);
    assert_eq!(counted(&operator), once_each([1]));
    until("the auditor's note", || audit(&operator)["notes"].to_string().contains("their weights"));
}

#[test]
fn a29_a_token_counts_once_on_a_day_that_is_changed_with_now() {
    let operator = start(3);
    let before = Stuffer::new(&operator);
    let mut tokens = (0..).map(|account| before.buy(&format!("account {account}"), 0, DAY));
    let tokens = [0, 1, 2].map(|group| tokens.find(|token| before.home(token) == group).unwrap());
    let spend_everywhere = || {
        operator.groups.iter().for_each(|group| group.follow(&operator.log()));
        for offer in operator.catalog().offers_during(hours(0, 1)) {
            let stuffer = Stuffer { offer: offer.clone(), ..before };
            for group in offer.keys().iter().map(|key| key.group.0 as usize) {
                let batch =
                    Vec::from_iter((0..).zip(&tokens).map(|(site, it)| stuffer.seal(group, 0, site, it)));
                operator.group().deliver_known(&batch);
            }
        }
    };
    spend_everywhere();
    tally(&operator, &["group", "weigh", "0=5", "--now"]);
    spend_everywhere();
    tally(&operator, &["group", "drain", "1", "--now"]);
    assert!(operator.offer().has_vacancy());
    spend_everywhere();
    assert_eq!(counted(&operator), once_each([0, 1, 2]), "one token paid for two uploads");
    assert!(!audit(&operator)["notes"].to_string().contains("the groups changed"));
}

#[test]
fn a_phone_whose_group_has_left_the_day_keeps_its_warnings_for_a_later_one() {
    let job = edited(|job| (job.slots, job.releases[0].length) = (hours(0, 72), 72));
    let shape = Shape { groups: 2, tokens: true, ..Shape::default() };
    let operator = Setup { shape, jobs: vec![job.clone()], ..Setup::default() }.start();
    tally(&operator, &["group", "drain", "0", "--now"]);
    let (log, offer) = (operator.log(), Stuffer::new(&operator).offer.id());
    operator.groups[1].follow(&log);
    let (mut saved, mut waiting, mut site) = (Vec::new(), None, 0);
    while saved.is_empty() || waiting.is_none() {
        site += 1;
        let mut phone = operator.phone(&[site]);
        stock(&operator, &mut phone, &format!("account {site}"));
        match operator.show(&mut phone, &operator.log(), offer) {
            Ok(upload) => {
                operator.groups[1].save(&[upload]);
                saved.push(site);
            }
            Err(refusal) => {
                assert_eq!(refusal.code(), "no-group");
                waiting = Some((phone, site));
            }
        }
    }
    let ((mut phone, site), later) = (waiting.unwrap(), hours(48, 49).start);
    operator.advance_to(48);
    assert!(is_saved(persist("a receipt", || phone.check_in_with(later.time(), |it| operator.front(it)))));
    saved.push(site);
    operator.advance_to(74);
    assert_eq!(uploads(&operator.release(&job, job.slots).unwrap()), once_each(saved));
    assert_eq!(admission::hours_missed(&operator.catalog(), &Entry::Job(job).id(), hours(0, 72)), 48);
}

/// The lists of groups and weights that the offers of `day` name.
pub fn lists(operator: &Operator, day: Day) -> BTreeSet<Vec<(u32, u8)>> {
    let list = |offer: &CheckedOffer| offer.weights().map(|(id, weight)| (id.0, weight.get())).collect();
    operator.catalog().offers_during(day.slots()).map(|offer| list(offer)).collect()
}

#[test]
fn a29_a_triple_that_is_away_at_midnight_gives_no_token_a_second_group() {
    let operator = start(2);
    operator.groups[1].kill();
    for days in 1..3 {
        operator.advance_to(24 * days);
        let day = Day(DAY.0 + days + 1);
        until("the next day's offer", || !lists(&operator, day).is_empty());
        assert_eq!(lists(&operator, day), [vec![(0, 50), (1, 50)]].into());
    }
}

#[test]
fn a29_a_group_that_is_drained_or_loses_its_disks_gives_no_token_a_second_group() {
    let operator = start(2);
    let (first_keys, both) = (operator.offer().keys, BTreeSet::from([vec![(0, 50), (1, 50)]]));
    tally(&operator, &["group", "drain", "0"]);
    // Every node holds every shard's keys.
    operator.groups.iter().for_each(|group| group.kill());
    operator.groups.iter().flat_map(|group| &group.replicas).for_each(|it| it.set_disk(&files::Files::new()));
    operator.groups.iter().for_each(|group| group.launch());
    until("other keys", || operator.offer().keys != first_keys);
    operator.advance_to(24);
    until("the third day's offer", || !lists(&operator, Day(DAY.0 + 2)).is_empty());
    let days = [0, 1, 2].map(|days| lists(&operator, Day(DAY.0 + days)));
    assert_eq!(days, [both.clone(), both, [vec![(1, 50)]].into()]);
}

#[test]
fn a30_a_group_that_loses_its_disks_takes_a_token_once_more_and_reports_the_loss() {
    let later =
        edited(|job| (job.name, job.slots, job.releases[0].length) = ("later".into(), hours(2, 4), 2));
    let shape = Shape { tokens: true, ..Shape::default() };
    let operator = Setup { shape, jobs: vec![job(), later.clone()], ..Setup::default() }.start();
    let before = Stuffer::new(&operator);
    let token = before.buy("mallory", 0, DAY);
    operator.group().save(&[before.seal(0, 0, 1, &token)]);
    operator.roll_back(&[(); 3].map(|()| files::Files::new()));
    operator.group().start();
    until("a new key", || operator.offer().keys != before.offer.offer().keys);
    let after = Stuffer::new(&operator);
    operator.end_first_hour();
    operator.group().gateway.lost_close();
    operator.group().save(&[(2, 2), (2, 2), (3, 666)].map(|(hour, site)| after.seal(0, hour, site, &token)));
    operator.advance_to(5);
    assert_eq!(operator.release(&job(), job().slots).err(), Some(results::ReleaseStanding::Lost));
    assert_eq!(uploads(&operator.release(&later, later.slots).unwrap()), once_each([2]));
}

/// The only record of the tokens that were spent is on the disks that are lost.
#[test]
#[should_panic(expected = "one token has counted twice")]
fn known_issue_k8_a_token_whose_hour_is_out_counts_no_more_after_its_group_has_lost_its_disks() {
    let job = edited(|job| (job.slots, job.releases[0].length) = (hours(0, 6), 1));
    let shape = Shape { tokens: true, ..Shape::default() };
    let operator = Setup { shape, jobs: vec![job.clone()], ..Setup::default() }.start();
    let before = Stuffer::new(&operator);
    let token = before.buy("mallory", 0, DAY);
    operator.group().save(&[before.seal(0, 0, 1, &token)]);
    operator.advance_to(2);
    assert_eq!(operator.release(&job, hours(0, 1)).map(|it| uploads(&it)), Ok(once_each([1])));

    operator.roll_back(&[(); 3].map(|()| files::Files::new()));
    operator.group().start();
    let offer = find("a new key", || {
        let offer = operator.catalog().current_offer(hours(3, 4).start).cloned();
        offer.filter(|it| it.offer().keys != before.offer.offer().keys)
    });
    operator.group().follow(&operator.advance_to(3));
    operator.group().deliver(&[Stuffer { offer, ..before }.seal(0, 3, 2, &token)]);
    operator.advance_to(5);
    let later = operator.release(&job, hours(3, 4)).map(|it| uploads(&it));
    assert_ne!(later, Ok(once_each([2])), "one token has counted twice");
}

#[test]
fn a31_an_issuer_with_a_key_for_one_phone_gets_no_upload_out_of_it() {
    let operator = start(1);
    let (mut target, mut stocked) = (operator.phone(&[1]), operator.phone(&[2]));
    stock(&operator, &mut stocked, "bob");
    let own = RunKey::derive(&Seed::generate(), DAY);
    let refusal = target.fetch_tokens_with(operator.now(), |request| match &request.body {
        Some(body) => {
            let mut blinded = TokenRequest::parse(body).unwrap().blinded;
            // So that it is below his modulus, whatever the request.
            blinded[0] &= 0x7f;
            Some(own.blind_sign(&blinded).unwrap().to_vec().into())
        }
        None => Some(find("the front", || operator.front(request))),
    });
    assert_eq!(refusal.unwrap_err().code(), "forged-token");
    let (log, honest) = (operator.log(), Stuffer::new(&operator).offer.id());
    assert_eq!(operator.show(&mut target, &log, honest).unwrap_err().code(), "no-token");

    // To be believed, his key has to be in an offer; and that has to be in the ledger, where all can see it.
    let offer = Entry::Offer(Offer { issuers: vec![own.public().clone()], ..operator.offer() });
    let honest_key = Stuffer::new(&operator).offer.offer().issuers[0].clone();
    let mut show = |log: &crate::toolkit::Log| {
        let answer = |request: &Request| {
            assert_ne!(request.to, Destination::Issuer);
            log.answer(offer.id(), &request.path)
        };
        let refusal = target.check_in_with(operator.now(), answer).unwrap_err().code();
        // Whatever it was shown, it goes on asking under the key that it began with.
        let true_key = honest_key.short_id();
        _ = target.fetch_tokens_with(operator.now(), |request| {
            let is_for_this_run = request.path == format!("{TOKENS_PATH}/{}", run(0).0);
            assert!(!is_for_this_run || TokenRequest::parse(request.body.as_ref()?).unwrap().key == true_key);
            None
        });
        refusal
    };
    assert_eq!(show(&log.with(&offer)), "not-logged");
    let is_found = || audit(&operator)["findings"].to_string().contains("issuer-key-changed");
    // The toolkit logs its build and stores no binary. That is all that the auditor has against it so far.
    let before = audit(&operator);
    let faults: Vec<_> = before["findings"].as_array().unwrap().iter().map(|it| &it["fault"]).collect();
    assert_eq!(faults, ["missing"]);
    let log = operator.append(std::slice::from_ref(&offer));
    assert_eq!(show(&log), "issuer-key-changed");
    assert_eq!(operator.show(&mut stocked, &log, offer.id()).unwrap_err().code(), "issuer-key-changed");
    until("the auditor's finding", is_found);

    // The ledger puts the true offer back, and neither phone has lost its warning.
    until("the true offer", || operator.offer().issuers.len() == 2);
    stock(&operator, &mut target, "alice");
    assert!([&mut target, &mut stocked].into_iter().all(|phone| is_saved(operator.check_in(phone))));
    assert_eq!(counted(&operator), once_each([1, 2]));
}

#[test]
fn a32_all_that_issuer_and_front_see_fits_any_account_to_any_upload() {
    let operator = start(1);
    let key = operator.offer().issuers[0].clone();
    let accounts = ["account-of-alice", "account-of-bob", "account-of-carol", "account-of-dave"];
    let mut attempts = 0..;
    // Nodes log their segments at times of their own, and a phone's requests name the log's size.
    let (signed, tokens, mut fetches, check_ins) = find("four phones that meet the same log", || {
        let (mut signed, mut tokens, mut fetches, mut check_ins) = (vec![], vec![], vec![], vec![]);
        let (attempt, mut sizes) = (attempts.next()?, BTreeSet::new());
        for account in accounts {
            let mut phone = operator.phone(&[1]);
            let fetch = stock(&operator, &mut phone, &format!("{account}-{attempt}"));
            sizes.insert(phone.checkpoint()?.0.size);
            let todays =
                |(request, _): &&(Request, Response)| request.path == format!("{TOKENS_PATH}/{}", run(0).0);
            signed.extend(fetch.iter().filter(todays).find_map(|(_, response)| response.clone()));
            fetches.extend(fetch);
            // Only the phone knows this. A token holds its key's id, 66 bytes in.
            let state = phone.clone().into_storage().read(File::State).unwrap().unwrap();
            let is_token = |bytes: &&[u8]| bytes[..2] == [0, 2] && bytes[66..98] == key.id().0;
            tokens.push(state.windows(TOKEN_BYTES).find(is_token).unwrap().to_vec());
            let mut seen = Vec::new();
            let mut watch = |request: &Request| {
                assert_ne!(
                    request.to,
                    Destination::Issuer,
                    "the time of this request would name the account"
                );
                let response = find("the front", || operator.front(request));
                seen.push((request.clone(), Some(response.clone())));
                Some(response)
            };
            assert!(is_saved(phone.check_in_with(operator.now(), &mut watch).unwrap()));
            check_ins.push(seen);
            sizes.insert(phone.checkpoint()?.0.size);
        }
        (sizes.len() == 1).then_some((signed, tokens, fetches, check_ins))
    });

    // The front sees the same of every phone, but for ciphertext.
    let outline = |(request, _): &(Request, Response)| {
        (
            request.path.clone(),
            request.body.as_ref().map(|body| (body.len(), Upload::parse(body).unwrap().header)),
        )
    };
    let outlines = check_ins.iter().map(|seen| seen.iter().map(outline).collect::<Vec<_>>());
    assert_eq!(outlines.collect::<BTreeSet<_>>().len(), 1);

    // No part of a token is in any message, file or log, and no part of what the issuer saw is in an upload.
    let bodies = |seen: &[(Request, Response)]| -> Vec<u8> {
        seen.iter()
            .flat_map(|(request, response)| request.body.iter().chain(response))
            .flatten()
            .copied()
            .collect()
    };
    fetches.retain(|(request, _)| request.to == Destination::Issuer);
    let (at_issuer, at_front) = (bodies(&fetches), bodies(&check_ins.concat()));
    let disks = files::read(operator.cluster.deployment().path());
    let secrets: BTreeSet<_> =
        tokens.iter().flat_map(|token| [&token[2..18], &token[18..34], &token[98..114]]).collect();
    let small_files = disks.values().filter(|bytes| bytes.len() < 8 << 20);
    for bytes in small_files.chain([&at_issuer, &at_front]) {
        assert!(!bytes.windows(16).any(|window| secrets.contains(window)));
    }
    let at_issuer: BTreeSet<_> = at_issuer.windows(16).collect();
    assert!(!at_front.windows(16).any(|window| at_issuer.contains(window)));

    // Were the tokens laid bare, each answer of the issuer would fit each of them, by a blinding factor as likely as any.
    let n = BigUint::from_bytes_be(key.modulus());
    let unsign = |token: &Vec<u8>| BigUint::from_bytes_be(&token[98..]).modinv(&n).unwrap();
    let pairs = tokens.iter().map(unsign).flat_map(|inverse| {
        signed.iter().map(|response| BigUint::from_bytes_be(response) * &inverse % &n).collect::<Vec<_>>()
    });
    let factors: BTreeSet<_> = pairs.filter(|factor| factor.bits() > 2000).collect();
    assert_eq!(factors.len(), accounts.len().pow(2));
}

#[test]
fn a33_two_days_without_the_issuer_stop_no_phone_that_fetched_ahead() {
    let operator = start(1);
    let (mut ahead, mut late) = (operator.phone(&[1]), operator.phone(&[2]));
    // The third day begins a new run, so it needs a token that was fetched ahead.
    let first_day = run(1).0 - DAY.0 - 2;
    let log = operator.advance_to(24 * first_day);
    find("the day's offer", || Some(operator.catalog().current_offer(protocol::Slot::at(log.time))?.id()));
    let view = Request::get(
        format!("/v1/view/{}", operator.append(&[Entry::Nonce(Default::default())]).checkpoint.size),
        0,
    );
    find("the front to show that day", || operator.front(&view));
    stock(&operator, &mut ahead, "alice");
    let issuer = operator.cluster.with_role(Role::Issuer).next().unwrap();
    issuer.kill();
    for day in first_day..first_day + 3 {
        let log = operator.advance_to(24 * day + 1);
        let offer =
            |catalog: protocol::Catalog| Some(catalog.current_offer(protocol::Slot::at(log.time))?.id());
        let offer = find("the day's offer", || offer(operator.catalog()));
        assert_eq!(operator.show(&mut late, &operator.log(), offer).unwrap_err().code(), "no-token");
        let outcome = operator.check_in(&mut ahead);
        assert!(is_saved(outcome) && ahead.last_day() == Some(Day(DAY.0 + day)), "{outcome:?}");
    }
    issuer.start().unwrap();
    stock(&operator, &mut late, "bob");
    assert!(is_saved(operator.check_in(&mut late)));
}

/// What `tally audit` says.
fn audit(operator: &Operator) -> serde_json::Value {
    serde_json::from_slice(&tally(operator, &["audit", "--json"])).unwrap()
}

fn tally(operator: &Operator, arguments: &[&str]) -> Vec<u8> {
    let folder = operator.cluster.deployment().path();
    Command::new(TALLY).args(arguments).arg("--dir").arg(folder).output().unwrap().stdout
}
