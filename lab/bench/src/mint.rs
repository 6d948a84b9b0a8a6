//! Real tokens, as fast as uploads can be sealed.
//!
//! The issuer takes 0.4 ms to sign, so a day's tokens would take four core-hours. Here the ledger is given a key whose
//! modulus is the product of 32 small primes. Anybody can factor it and sign in microseconds, but a signature is checked
//! with the modulus alone: servers run the same code on numbers of the same size, and cannot tell.

use std::{array, ops::RangeInclusive, sync::LazyLock};

use anyhow::{Context, Result, ensure};
use deployment::Deployment;
use fleet::encode_pss;
use num_bigint::BigUint;
use protocol::{IssuerKey, RSA_BYTES, TokenTerms};

const PRIMES: usize = RSA_BYTES / 8;
const EXPONENT: u64 = 65_537;

/// The same for every run.
pub(crate) static MINT: LazyLock<Mint> = LazyLock::new(Mint::new);

/// One number for each prime. The processor works on several at once.
type Each = [u64; PRIMES];

pub(crate) struct Mint {
    pub key: IssuerKey,
    modulus: BigUint,
    /// Each prime is 2^64 less this.
    gaps: Each,
    exponents: Each,
    /// The product of the other primes, and its inverse modulo this one.
    cofactors: [(BigUint, u64); PRIMES],
}

impl Mint {
    fn new() -> Self {
        let big = BigUint::from;
        let is_prime = |number: u64| big(3).modpow(&big(number - 1), &big(number)) == big(1);
        let mut primes = (3..=u64::MAX).rev().step_by(2).filter(|odd| odd % EXPONENT != 1 && is_prime(*odd));
        let primes: Each = array::from_fn(|_| primes.next().expect("there are many"));
        let modulus: BigUint = primes.iter().product();
        let inverse = |number: &BigUint, modulus| {
            number.modinv(&big(modulus)).and_then(|it| it.try_into().ok()).expect("they share no factor")
        };
        Self {
            key: IssuerKey::new(&modulus.to_bytes_be()).expect("it is just under 2^2048"),
            gaps: primes.map(u64::wrapping_neg),
            exponents: primes.map(|prime| inverse(&big(EXPONENT), prime - 1)),
            cofactors: primes.map(|prime| (&modulus / prime, inverse(&(&modulus / prime), prime))),
            modulus,
        }
    }

    /// Gives the ledger our key for the runs of these `days`. The first key for a run of days holds,
    /// so no real issuer may have published one for them.
    pub async fn publish(&self, deployment: &Deployment, days: RangeInclusive<u32>) -> Result<()> {
        let length = deployment.trust()?.days_per_token;
        let runs = length.runs(days);
        let publishing = deployment.configure(|config| {
            let keys = &mut config.document.issuer.as_mut().context("the deployment has no issuer")?.keys;
            ensure!(
                runs.clone().all(|run| *keys.entry(run).or_insert_with(|| self.key.clone()) == self.key),
                "the deployment's issuer has published its own keys; make a fresh deployment, and do not start its issuer"
            );
            Ok(())
        });
        publishing.await
    }

    pub fn token(&self, terms: &TokenTerms, nonce: &[u8; 32]) -> Vec<u8> {
        let mut token = terms.message(nonce);
        token.extend(self.sign_raw(&encode_pss(&token)));
        token
    }

    /// What an issuer does with a blinded message, here modulo each prime.
    pub fn sign_raw(&self, number: &[u8; RSA_BYTES]) -> [u8; RSA_BYTES] {
        let mut residues = [0; PRIMES];
        for word in number.as_chunks().0.iter().map(|word| u128::from(u64::from_be_bytes(*word))) {
            residues = array::from_fn(|at| self.reduce(at, u128::from(residues[at]) << 64 | word));
        }
        let mut powers = [1; PRIMES];
        for bit in (0..64).rev() {
            powers = array::from_fn(|at| self.times(at, powers[at], powers[at]));
            let factor = |at: usize| [1, residues[at]][(self.exponents[at] >> bit & 1) as usize];
            powers = array::from_fn(|at| self.times(at, powers[at], factor(at)));
        }
        let parts = self.cofactors.iter().enumerate();
        let sum: BigUint =
            parts.map(|(at, (others, inverse))| others * self.times(at, powers[at], *inverse)).sum();
        let mut signature = [0; RSA_BYTES];
        for (bytes, word) in signature.rchunks_mut(8).zip((sum % &self.modulus).iter_u64_digits()) {
            bytes.copy_from_slice(&word.to_be_bytes());
        }
        signature
    }

    fn times(&self, at: usize, a: u64, b: u64) -> u64 {
        self.reduce(at, u128::from(a) * u128::from(b))
    }

    /// A word that is congruent to `number`, since 2^64 is congruent to the gap.
    fn reduce(&self, at: usize, number: u128) -> u64 {
        let gap = self.gaps[at];
        let folded = (number >> 64) * u128::from(gap) + u128::from(number as u64);
        let (word, carried) = (folded as u64).overflowing_add((folded >> 64) as u64 * gap);
        word + u64::from(carried) * gap
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_token_is_good() {
        let terms = TokenTerms::new(b"challenge", &MINT.key);
        assert!((0..2000).all(|_| terms.check(&MINT.token(&terms, &rand::random())).is_some()));
    }
}
