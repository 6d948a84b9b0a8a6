//! Asking the witnesses what they have cosigned.
//!
//! The operator chooses which checkpoint an auditor is shown. By itself that lets him hide the last 36 hours, in which
//! he may have shown phones anything. Each witness signs its answer together with a fresh nonce, so he can keep an
//! answer from the auditor, but cannot forge or replay one.
//!
//! A stock witness signs no nonce, but it does sign the time. It cosigns only its newest checkpoint, so a cosignature that is
//! dated after the audit began shows the same, as far as its clock and the auditor's agree.

use std::collections::BTreeMap;

use futures_util::future::join_all;
use serde::Serialize;
use tlog::{Ed25519, Policy, Signed, Tree, VerifierKey};
use transport::Client;
use witness_client::{StockWitness, Witness};

use crate::Error;

/// The witnesses that an auditor can dial, each at most once.
///
/// The second list has those that a proxy may forward to in plain HTTP, if it will not tunnel to their ports. An auditor sends no
/// secret, and the answers are public and signed.
pub(crate) struct Witnesses(Vec<Witness>, Vec<Witness>);

/// What one witness said.
#[derive(Clone, Debug, Serialize)]
pub struct WitnessAnswer {
    /// Its name in the policy.
    pub name: String,
    /// The size of the last checkpoint that it cosigned, or 0. `None` if it gave no valid answer.
    pub size: Option<u64>,
    /// Why its answer does not count, if it does not.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub doubt: Option<String>,
    #[serde(skip)]
    pub(crate) checkpoint: Option<Signed>,
}

impl Witnesses {
    /// Those of `policy` that have an address in `addresses`, which are by name.
    pub fn new(policy: &Policy, addresses: &BTreeMap<String, String>) -> Self {
        let reachable = policy.witnesses.iter().filter_map(|key| Some((key, addresses.get(key.name())?)));
        let client = |(key, address): (&tlog::VerifierKey, &String)| {
            let client = Client::to(key.public_key()).heeding_proxy();
            Witness::new(client, address, key.clone(), policy.log.clone())
        };
        let is_proxied = |address: &str| address.split('/').next().is_some_and(transport::has_plain_proxy);
        let forwarded = reachable.clone().filter(|(_, address)| is_proxied(address)).map(|(key, address)| {
            Witness::new(Client::plain().heeding_proxy(), address, key.clone(), policy.log.clone())
        });
        Self(reachable.map(client).collect(), forwarded.collect())
    }

    /// Adds the witnesses of `policy` that are in `stock`, and have no address yet.
    pub fn add_stock(&mut self, policy: &Policy, stock: &[StockWitness]) -> Result<(), Error> {
        for stock in stock.iter().filter(|stock| policy.witnesses.contains(&stock.key)) {
            if self.0.iter().all(|known| *known.key() != stock.key) {
                let witness = Witness::stock(stock, policy.log.clone());
                self.0.push(witness.map_err(|why| Error::Local(format!("{why:#}")))?);
            }
        }
        Ok(())
    }

    pub fn has_stock(&self) -> bool {
        self.0.iter().any(Witness::is_stock)
    }

    /// Asks them all at once. The stock ones are left without an answer.
    pub async fn ask(&self) -> Vec<WitnessAnswer> {
        join_all(self.0.iter().map(|witness| async move {
            let forwarded = self.1.iter().filter(|it| it.key() == witness.key());
            let (mut answer, mut doubt) = (None, None);
            for way in Vec::from_iter([witness].into_iter().chain(forwarded).filter(|it| !it.is_stock())) {
                match way.last_cosigned().await {
                    Ok(last) => {
                        (answer, doubt) = (Some(last), None);
                        break;
                    }
                    Err(why) => {
                        _ = doubt
                            .get_or_insert(format!("{:.200}", why.to_string().escape_debug().to_string()))
                    }
                }
            }
            let size = answer.as_ref().map(|last| last.as_ref().map_or(0, |last| last.checkpoint().size));
            let name = witness.key().name().to_owned();
            WitnessAnswer { name, size, doubt, checkpoint: answer.flatten() }
        }))
        .await
    }

    /// Fills in the `answers` of the stock witnesses that cosigned `head` after the time `began`. Those whose cosignature in its
    /// `note` is older are asked for another. `tree` is that of `head`.
    pub async fn ask_stock(
        &self,
        answers: &mut [WitnessAnswer],
        began: u64,
        head: &Signed,
        note: &str,
        tree: &Tree,
    ) {
        let size = head.checkpoint().size;
        let open = self
            .0
            .iter()
            .zip(answers)
            .filter(|(witness, answer)| witness.is_stock() && answer.size.is_none());
        join_all(open.map(|(witness, answer)| async move {
            let time = match cosigned_at(head, note, witness.key()).filter(|time| *time > began) {
                Some(time) => Ok(time),
                None => witness.cosign(head, |old| tree.consistency(old, size)).await.map(|it| it.time),
            };
            (answer.size, answer.doubt) = match time {
                Ok(time) if time > began => (Some(size), None),
                Ok(time) => (
                    None,
                    Some(format!("it is dated {} s before the audit began: check the clocks", began - time)),
                ),
                Err(_) => (None, witness.heard().trouble),
            };
        }))
        .await;
    }
}

/// The latest time at which `note` shows `witness` to have cosigned `signed`.
pub(crate) fn cosigned_at(signed: &Signed, note: &str, witness: &VerifierKey) -> Option<u64> {
    let lines = note.lines().skip_while(|line| !line.is_empty()).skip(1);
    lines.filter_map(|line| Some(signed.cosignature(&format!("{line}\n"), witness, &Ed25519).ok()?.1)).max()
}

/// The names of the witnesses that had cosigned more than `size` entries.
pub(crate) fn ahead_of(answers: &[WitnessAnswer], size: u64) -> Vec<&str> {
    answers.iter().filter(|answer| answer.size > Some(size)).map(|answer| &*answer.name).collect()
}

/// How many witnesses confirm that they have cosigned no more than `size` entries.
pub(crate) fn level_with(answers: &[WitnessAnswer], size: u64) -> usize {
    answers.iter().filter(|answer| answer.size.is_some_and(|theirs| theirs <= size)).count()
}
