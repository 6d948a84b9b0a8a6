//! The tokens that phones already hold when a run begins.
//!
//! A real phone fetches one token for a run of days, well ahead. If every simulated phone fetched its own at its turn,
//! the issuer would get sixteen times its real load, and blinding would take more of the simulator's time than all
//! else. So the set-up signs most phones' tokens directly, with the issuer's own key. The issuer is then still able to
//! serve the other phones and the attackers, and no server can tell the two kinds of token apart.

use std::{collections::HashMap, thread};

use anyhow::{Context, Result};
use aws_lc_rs::digest::{Digest, SHA384, digest};
use deployment::{Deployment, Role, read_toml};
use issuer::RunKey;
use phone::{MemoryStorage, Phone};
use protocol::{Day, IssuerKey, Offer, RSA_BYTES, Slot, TokenTerms, token_challenge};
use rand::RngExt;

use crate::{
    Share, Workload,
    chance::{Purpose, arrivals, dice},
    population::Population,
};

const HASH_BYTES: usize = 48;

/// Tokens that have not been handed to their phones yet.
#[derive(Default)]
pub struct Stock(Vec<RunOfDays>);

struct RunOfDays {
    first_day: Day,
    key: IssuerKey,
    /// By the phone's number.
    tokens: HashMap<u32, Vec<u8>>,
}

impl Stock {
    /// Signs the tokens of the phones that have a turn in `share`, for each run of days that `offer` has a key for and
    /// that begins before `end`. It blocks, and uses every core.
    pub fn sign(
        workload: &Workload,
        share: Share,
        deployment: &Deployment,
        offer: &Offer,
        end: Slot,
    ) -> Result<Self> {
        let nodes = deployment.topology()?.nodes();
        let Some(issuer) = nodes.iter().find(|node| node.role == Role::Issuer) else {
            return Ok(Self::default());
        };
        let population = Population::new(workload)?;
        let is_stocked = |number: &u32| {
            share.has_phone(*number, &population.phone(workload, *number))
                && !dice(workload, Purpose::Stock, (*number).into()).random_bool(workload.tokens.unstocked)
        };
        let with_a_turn = (0..workload.phones).zip(arrivals(workload)).map(|(number, _)| number);
        let phones: Vec<u32> = with_a_turn.filter(is_stocked).collect();
        if phones.is_empty() {
            return Ok(Self::default());
        }
        let config: issuer::Config = read_toml(&deployment.machine(&issuer.machine).config(Role::Issuer))
            .context(
                "cannot sign tokens ahead without the issuer's seed; set `tokens.unstocked = 1` to have none",
            )?;
        let trust = deployment.trust()?;
        let runs =
            offer.issuer_keys(trust.days_per_token).filter(|(first_day, _)| first_day.slots().start < end);
        let sign_run = |(first_day, key): (Day, &IssuerKey)| {
            eprintln!("signing tokens for {} phones", phones.len());
            let mut derived = config.seeds.iter().map(|seed| RunKey::derive(seed, first_day));
            let signer =
                derived.find(|it| it.public() == key).context("none of the issuer's seeds gives its key")?;
            let terms = TokenTerms::new(&token_challenge(&trust.digest(), first_day), key);
            Ok(RunOfDays { first_day, key: key.clone(), tokens: sign_all(&phones, &signer, &terms) })
        };
        runs.map(sign_run).collect::<Result<_>>().map(Self)
    }

    /// Removes the tokens of the phone numbered `number`, and returns what gives them to it.
    pub fn take(&mut self, number: u32) -> impl FnOnce(&mut Phone<MemoryStorage>) + use<> {
        let take = |run: &mut RunOfDays| Some((run.first_day, run.tokens.remove(&number)?, run.key.clone()));
        let tokens: Vec<_> = self.0.iter_mut().filter_map(take).collect();
        |phone| tokens.into_iter().for_each(|(first_day, token, key)| phone.give_token(first_day, key, token))
    }
}

fn sign_all(phones: &[u32], signer: &RunKey, terms: &TokenTerms) -> HashMap<u32, Vec<u8>> {
    let sign = |number: &u32| {
        let message = terms.message(&rand::random());
        let signature =
            signer.blind_sign(&encode_pss(&message)).expect("an encoded message is below the modulus");
        (*number, [&message[..], &signature].concat())
    };
    let cores = thread::available_parallelism().map_or(1, usize::from);
    thread::scope(|scope| {
        let start = |part: &[u32]| {
            let part = part.to_vec();
            scope.spawn(move || part.iter().map(sign).collect::<Vec<_>>())
        };
        let signers: Vec<_> = phones.chunks(phones.len().div_ceil(cores)).map(start).collect();
        signers.into_iter().flat_map(|signer| signer.join().expect("signing does not panic")).collect()
    })
}

/// EMSA-PSS of RFC 8017, with SHA-384: the number whose raw RSA signature completes a token that begins with `message`.
pub fn encode_pss(message: &[u8]) -> [u8; RSA_BYTES] {
    let hash = |parts: &[&[u8]]| -> Digest { digest(&SHA384, &parts.concat()) };
    let salt: [u8; HASH_BYTES] = rand::random();
    let seed = hash(&[&[0; 8], hash(&[message]).as_ref(), &salt]);
    let mut encoded = [0; RSA_BYTES];
    let tail = [&[1][..], &salt, seed.as_ref(), &[0xbc]].concat();
    encoded[RSA_BYTES - tail.len()..].copy_from_slice(&tail);
    for (block, counter) in encoded[..RSA_BYTES - HASH_BYTES - 1].chunks_mut(HASH_BYTES).zip(0u32..) {
        let mask = hash(&[seed.as_ref(), &counter.to_be_bytes()]);
        block.iter_mut().zip(mask.as_ref()).for_each(|(byte, mask)| *byte ^= mask);
    }
    encoded[0] &= 0x7f;
    encoded
}
