//! The key with which issuers sign their votes. The log's key vouches for it, so a keeper needs no setting to learn it, and may
//! take it from anyone.

use aws_lc_rs::signature::{Ed25519KeyPair, KeyPair};
use platform::Seed;
use serde::{Deserialize, Serialize};
use tlog::{Ed25519, Hash, SignatureCheck, VerifierKey};
use transport::{BearerToken, HeaderMap};

/// The issuers' public key, signed with the log's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct IssuerCertificate {
    /// An Ed25519 key.
    pub key: Hash,
    signature: [Hash; 2],
}

impl IssuerCertificate {
    /// The issuers' secret key, and its certificate. They follow from the log's secret, so a deployment only ever has one.
    pub fn derive(log_seed: &Seed) -> (Seed, Self) {
        let seed = Seed::from(Hash::of_parts(&[b"tally issuer register key v1\n", log_seed.bytes()]).0);
        let key = Hash(pair(&seed).public_key().as_ref().try_into().expect("a public key has 32 bytes"));
        let signature = pair(log_seed).sign(statement(key).as_bytes());
        let (halves, _) = signature.as_ref().as_chunks();
        (seed, Self { key, signature: [Hash(halves[0]), Hash(halves[1])] })
    }

    /// The certificate in `bytes`, if `log` has signed it.
    pub fn decode(bytes: &[u8], log: &VerifierKey) -> Option<Self> {
        postcard::from_bytes(bytes).ok().filter(|it: &Self| it.is_signed_by(log))
    }

    /// The reverse of [`decode`](Self::decode).
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("hashes always encode")
    }

    /// Whether `log` has signed it.
    pub fn is_signed_by(&self, log: &VerifierKey) -> bool {
        Ed25519.is_valid(
            log.public_key(),
            statement(self.key).as_bytes(),
            self.signature.map(|it| it.0).as_flattened(),
        )
    }

    /// What the issuers whose secret key is `seed` show to one keeper. It is of no use at another.
    pub fn token_for(seed: &Seed, keeper: Hash) -> BearerToken {
        hex::encode(pair(seed).sign(token_message(keeper).as_bytes())).parse().expect("hex is printable")
    }

    /// Whether a request to `keeper` carries that token.
    pub fn admits(&self, headers: &HeaderMap, keeper: Hash) -> bool {
        crate::log_key::shown_signature(headers).is_some_and(|signature| {
            Ed25519.is_valid(&self.key.0, token_message(keeper).as_bytes(), &signature)
        })
    }
}

fn pair(seed: &Seed) -> Ed25519KeyPair {
    Ed25519KeyPair::from_seed_unchecked(seed.bytes()).expect("any 32 bytes are a seed")
}

/// It cannot be read as a checkpoint, whose second line is a number.
fn statement(key: Hash) -> String {
    format!("tally/issuer-key/v1\nkey {key}\n")
}

fn token_message(keeper: Hash) -> String {
    format!("tally/chunks-token/v1\nkeeper {keeper}\n")
}

#[cfg(test)]
mod tests {
    use tlog::Signer;

    use super::*;

    #[test]
    fn only_the_logs_own_certificate_counts_and_a_token_opens_one_keeper() {
        let [ours, other] = [[1; 32], [2; 32]].map(Seed::from);
        let log = Signer::log("log", ours.bytes()).vkey();
        let ((seed, good), (other_seed, foreign)) =
            (IssuerCertificate::derive(&ours), IssuerCertificate::derive(&other));
        let forged = IssuerCertificate { key: foreign.key, ..good };
        let decoded = [good, foreign, forged].map(|it| IssuerCertificate::decode(&it.encode(), &log));
        assert_eq!(decoded, [Some(good), None, None]);

        let admits = |seed, shown_to| {
            let token = IssuerCertificate::token_for(seed, Hash([shown_to; 32]));
            let header = format!("Bearer {}", token.reveal()).parse().unwrap();
            good.admits(&HeaderMap::from_iter([(http::header::AUTHORIZATION, header)]), Hash([1; 32]))
        };
        assert_eq!([admits(&seed, 1), admits(&seed, 2), admits(&other_seed, 1)], [true, false, false]);
    }
}
