//! The issuer's and the gateway's keys. A key that few phones are given would mark those phones. No I/O.

use std::collections::{BTreeMap, BTreeSet};

use jiff::Timestamp;
use protocol::{Catalog, Day, GroupId, IssuerKey, Offer, PublicKey, RunLength, Slot, Slots, Weight};

use crate::{Fault, Finding};

/// An honest operator may replace the gateway's key, but has no reason to do so twice in a day.
const MAX_GATEWAY_KEYS_A_DAY: usize = 2;

/// What the offers so far have said.
#[derive(Default)]
pub(crate) struct Admission {
    pub findings: Vec<Finding>,
    pub notes: BTreeSet<String>,
    days: BTreeMap<Day, Seen>,
    gateway: Option<PublicKey>,
}

#[derive(Default)]
struct Seen {
    issuers: BTreeSet<IssuerKey>,
    gateways: BTreeSet<PublicKey>,
    /// The groups and weights of each offer that needs tokens, in the offer's order.
    lists: BTreeSet<Vec<(GroupId, Weight)>>,
    has_free_offer: bool,
}

impl Admission {
    pub fn of(catalog: &Catalog) -> Self {
        let offers = catalog.offers_during(Slots::starting(Slot(0), u32::MAX));
        let offers: BTreeMap<_, _> =
            offers.filter_map(|offer| Some((catalog.index_of(&offer.id())?, offer))).collect();
        let mut admission = Self::default();
        for (index, offer) in offers {
            admission.add(index, offer.offer(), offer.lineup().collect(), catalog.trust().days_per_token);
        }
        admission
    }

    fn add(&mut self, index: u64, offer: &Offer, groups: Vec<(GroupId, Weight)>, length: RunLength) {
        for (run, key) in offer.issuer_keys(length) {
            let keys = &mut self.days.entry(run).or_default().issuers;
            if keys.insert(key.clone()) && keys.len() > 1 {
                let why = format!("the tokens from {} on have been given another issuer key", date(run));
                self.findings.push(Fault::IssuerKeyChanged.because(why).at(index));
            }
        }
        let day = offer.slots.start.day();
        let was_named = |run: &Day| self.days.get(run).is_some_and(|seen| !seen.issuers.is_empty());
        if let Some(run) = length.runs_offered(day).skip(offer.issuers.len()).find(was_named) {
            let why = format!(
                "the issuer key for the tokens from {} on was named before, and is left out",
                date(run)
            );
            self.findings.push(Fault::IssuerKeyChanged.because(why).at(index));
        }
        let seen = self.days.entry(day).or_default();
        if let Some(key) = offer.gateway {
            if self.gateway.replace(key).is_some_and(|last| last != key) {
                self.notes.insert(format!("entry {index} changes the gateway's key"));
            }
            if seen.gateways.insert(key) && seen.gateways.len() > MAX_GATEWAY_KEYS_A_DAY {
                let why = format!("{} has been given {} gateway keys", date(day), seen.gateways.len());
                self.findings.push(Fault::GatewayKeys.because(why).at(index));
            }
        }
        seen.has_free_offer |= offer.issuers.is_empty();
        seen.lists.extend((!offer.issuers.is_empty()).then_some(groups));
        if seen.lists.len() > 1 {
            self.notes.insert(format!(
                "the groups changed, or their weights did, on {}: tokens that this moved to another group were refused",
                date(day)
            ));
        }
        if seen.has_free_offer && !seen.lists.is_empty() {
            self.notes.insert(format!("on {}, some offers need a token and some do not", date(day)));
        }
    }
}

/// The day in UTC, or its number if no calendar goes so far.
fn date(day: Day) -> String {
    let midnight = Timestamp::from_second(i64::from(day.0) * 86_400);
    midnight.map_or_else(|_| format!("day {}", day.0), |time| time.strftime("%Y-%m-%d").to_string())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each offer is its day, its gateway key, its issuer keys and its groups.
    fn review(offers: &[(u32, u8, &[u8], &[u32])]) -> (Vec<(Fault, u64)>, Vec<String>) {
        let mut admission = Admission::default();
        for (index, (day, gateway, issuers, groups)) in (0..).zip(offers) {
            let offer = Offer {
                serial: index,
                slots: Day(*day).slots(),
                builds: vec![],
                endorsements: vec![],
                keys: vec![],
                jobs: vec![],
                models: vec![],
                gateway: Some(PublicKey([*gateway; 32])),
                issuers: issuers.iter().map(|key| IssuerKey::new(&[0x81 + 2 * key; 256]).unwrap()).collect(),
            };
            admission.add(
                index,
                &offer,
                groups.iter().map(|id| (GroupId(*id), Weight::default())).collect(),
                RunLength::ONE_DAY,
            );
        }
        let findings = admission.findings.iter().map(|finding| (finding.fault, finding.entry.unwrap()));
        (findings.collect(), admission.notes.into_iter().collect())
    }

    #[test]
    fn a_second_issuer_key_for_a_day_is_found_even_if_it_was_named_ahead() {
        assert_eq!(review(&[(1, 0, &[1, 2, 3], &[0]), (2, 0, &[2, 3, 4], &[0, 1])]), (vec![], vec![]));
        let swapped = review(&[(1, 0, &[1, 2, 3], &[0]), (2, 0, &[2, 9, 4], &[0]), (3, 0, &[9, 4], &[0])]);
        assert_eq!(swapped.0, [(Fault::IssuerKeyChanged, 1)]);
    }

    #[test]
    fn an_issuer_key_may_come_late_but_may_not_be_left_out_again() {
        let offers: [(_, _, &[u8], &[u32]); 3] =
            [(1, 0, &[1], &[0]), (1, 0, &[1, 2], &[0]), (1, 0, &[1], &[0])];
        assert_eq!(review(&offers[..2]).0, []);
        assert_eq!(review(&offers).0, [(Fault::IssuerKeyChanged, 2)]);
    }

    #[test]
    fn a_new_gateway_key_is_noted_and_a_third_in_a_day_is_found() {
        let once = review(&[(1, 0, &[], &[0]), (1, 1, &[], &[0])]);
        assert_eq!(once, (vec![], vec!["entry 1 changes the gateway's key".into()]));
        assert_eq!(
            review(&[(1, 0, &[], &[0]), (1, 1, &[], &[0]), (1, 2, &[], &[0])]).0,
            [(Fault::GatewayKeys, 2)]
        );
    }

    #[test]
    fn a_day_with_a_second_lineup_or_an_offer_that_needs_no_token_is_noted() {
        assert!(
            review(&[(1, 0, &[1], &[0]), (1, 0, &[1], &[0, 1])]).1[0]
                .contains("groups changed, or their weights did, on 1970-01-02")
        );
        assert!(review(&[(1, 0, &[1], &[0]), (1, 0, &[], &[0])]).1[0].contains("some do not"));
    }
}
