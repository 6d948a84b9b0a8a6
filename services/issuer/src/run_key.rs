//! The signing key for one run of days. It follows from a seed, so there is no store of keys to lose, to roll back or to run out.

use aws_lc_rs::hmac;
use hint::Hint;
use id_table::Fingerprint;
use platform::Seed;
use protocol::{Day, IssuerKey, RSA_BYTES};
use zeroize::Zeroizing;

use crate::{
    line::Line,
    rsa::{Half, is_suitable_prime},
    signing::Signing,
};

/// The issuer's secrets for one run.
pub struct RunKey {
    private: Signing,
    public: IssuerKey,
    secret: hmac::Key,
}

impl RunKey {
    /// The primes are the first two in a stream of random numbers, so how they are tested does not change the key.
    /// It takes about a tenth of a second.
    pub fn derive(seed: &Seed, run: Day) -> Self {
        let seed = hmac::Key::new(hmac::HMAC_SHA256, seed.bytes());
        let secret = keyed(&seed, b"tally issuer day\n", &run.0.to_le_bytes());
        let secret = hmac::Key::new(hmac::HMAC_SHA256, secret.as_ref());
        let mut primes =
            (0..).map(|index| candidate(&secret, index)).filter(|number| is_suitable_prime(number));
        let [p, q] = [(); 2].map(|()| primes.next().expect("there is no end of primes"));
        let private = Signing::new([&p, &q]);
        let public = IssuerKey::new(&private.modulus()).expect("both primes begin with two ones");
        Self { private, public, secret }
    }

    /// What goes on the ledger.
    pub fn public(&self) -> &IssuerKey {
        &self.public
    }

    /// BlindSign of RFC 9474. A number always gets the same answer. `None` if it is 0, or not below the modulus.
    pub fn blind_sign(&self, blinded: &[u8; RSA_BYTES]) -> Option<[u8; RSA_BYTES]> {
        self.blind_sign_all(&[blinded]).pop()?
    }

    /// The same for each of several numbers, at less cost.
    pub fn blind_sign_all(&self, blinded: &[&[u8; RSA_BYTES]]) -> Vec<Option<[u8; RSA_BYTES]>> {
        self.private.sign_all(blinded)
    }

    /// The same for one, which is signed together with those that other tasks ask for at this moment.
    pub async fn blind_sign_in_company(&self, blinded: &[u8; RSA_BYTES]) -> Option<[u8; RSA_BYTES]> {
        self.private.sign_in_company(blinded).await
    }

    /// What the register holds of a request. Without the seed it names nobody, and nobody can choose its place.
    pub(crate) fn fingerprint(&self, line: Line<'_>, blinded: &[u8; RSA_BYTES]) -> Fingerprint {
        let check = hint::check(&self.salt(line), blinded);
        Fingerprint::from_hashes(self.of_line(line, b"account\n").as_ref(), &check)
    }

    /// For a line in which the register holds `check`.
    pub(crate) fn hint(&self, line: Line<'_>, check: [u8; 5]) -> Hint {
        Hint { salt: self.salt(line), check }
    }

    /// Whether `check` is what an earlier release put in the register for this request. No phone can compute that.
    pub(crate) fn was_checked_as(&self, blinded: &[u8; RSA_BYTES], check: [u8; 5]) -> bool {
        keyed(&self.secret, b"request\n", blinded).as_ref().starts_with(&check)
    }

    /// Each line has its own, since whoever knew it before asking could search for two requests with one check.
    fn salt(&self, line: Line<'_>) -> [u8; 32] {
        self.of_line(line, b"salt\n").as_ref().try_into().expect("SHA-256 gives 32 bytes")
    }

    fn of_line(&self, line: Line<'_>, label: &[u8]) -> hmac::Tag {
        match line {
            Line::Own(account) => keyed(&self.secret, label, account),
            Line::Spare(account) => keyed(&self.secret, &[b"spare ", label].concat(), account),
        }
    }
}

/// Odd, and large enough that the product of two has all its 2,048 bits.
fn candidate(secret: &hmac::Key, index: u64) -> Zeroizing<Half> {
    let mut number = Zeroizing::new([0; size_of::<Half>()]);
    for (part, bytes) in (4 * index..).zip(number.chunks_mut(32)) {
        bytes.copy_from_slice(keyed(secret, b"prime\n", &part.to_le_bytes()).as_ref());
    }
    number[0] |= 0xc0;
    number[size_of::<Half>() - 1] |= 1;
    number
}

fn keyed(key: &hmac::Key, label: &[u8], bytes: &[u8]) -> hmac::Tag {
    hmac::sign(key, &[label, bytes].concat())
}

#[cfg(test)]
mod tests {
    use phone::Blinding;
    use protocol::{Hash, TokenRequest, TokenTerms, token_challenge};

    use super::*;

    fn key(seed: u8, day: u32) -> RunKey {
        RunKey::derive(&Seed::from([seed; 32]), Day(day))
    }

    /// A release that derived other keys could not sign for the week that its predecessor published. The hash is from
    /// a separate program in Python.
    #[test]
    fn a_seed_and_a_day_give_one_key_for_good() {
        assert_eq!(
            Hash::of(key(1, 20_000).public().modulus()).to_string(),
            "0eb5be1761c20d00ebdbefdeef4342a5d77fd4d3f0ec7078e31b300bbead8e88"
        );
        assert_ne!(key(1, 20_000).public(), key(1, 20_001).public());
        assert_ne!(key(1, 20_000).public(), key(2, 20_000).public());
    }

    /// Phones blind and unblind with another library.
    #[test]
    fn a_blind_signature_makes_a_good_token_under_its_own_key_alone() {
        let (own, other, trust) = (key(1, 1), key(1, 2), Hash::of(b"trust"));
        let blinding = Blinding::new(own.public(), &trust, Day(1)).unwrap();
        let blinded = TokenRequest::parse(&blinding.request()).unwrap().blinded;
        let token = blinding.finish(&own.blind_sign(&blinded).unwrap()).unwrap();
        assert!(
            TokenTerms::new(&token_challenge(&trust, Day(1)), own.public()).check(token.bytes()).is_some()
        );
        assert!(other.blind_sign(&blinded).and_then(|signature| blinding.finish(&signature)).is_none());
    }

    #[test]
    fn a_register_gives_a_hint_of_a_new_line_and_still_knows_the_request_of_an_old_one() {
        let (key, mut table) = (key(1, 1), id_table::IdTable::default());
        let [asked, other] = [[1; RSA_BYTES], [2; RSA_BYTES]];
        let old = keyed(&key.secret, b"request\n", &asked);
        table
            .insert(Fingerprint::from_hashes(&key.fingerprint(Line::Own(b"old"), &asked).name, old.as_ref()));
        table.insert(key.fingerprint(Line::Own(b"new"), &asked));
        let [old, new] =
            [b"old", b"new"].map(|it| table.check_of(key.fingerprint(Line::Own(it), &other)).unwrap());
        assert!(key.was_checked_as(&asked, old) && !key.was_checked_as(&other, old));
        assert!(
            key.hint(Line::Own(b"new"), new).names(&asked) && !key.hint(Line::Own(b"new"), new).names(&other)
        );
        assert_eq!(table.check_of(key.fingerprint(Line::Own(b"nobody"), &asked)), None);
    }

    /// Registers of earlier releases hold the own line. If its name changed, every account would get a second token.
    #[test]
    fn an_accounts_own_line_keeps_its_name_and_its_spare_one_shares_nothing_with_it() {
        let (key, request) = (key(1, 1), [1; RSA_BYTES]);
        let [own, spare] = [Line::Own(b"zoe"), Line::Spare(b"zoe")].map(|it| key.fingerprint(it, &request));
        assert!(keyed(&key.secret, b"account\n", b"zoe").as_ref().starts_with(&own.name));
        assert_eq!(key.salt(Line::Own(b"zoe")), keyed(&key.secret, b"salt\n", b"zoe").as_ref());
        assert!(own.name != spare.name && own.check != spare.check);
    }

    #[test]
    fn only_numbers_between_zero_and_the_modulus_are_signed() {
        let key = key(1, 1);
        assert!(key.blind_sign(key.public().modulus()).is_none());
        assert!(key.blind_sign(&[0xff; RSA_BYTES]).is_none());
        assert!(key.blind_sign(&[0; RSA_BYTES]).is_none());
        assert!(key.blind_sign(&[0x7f; RSA_BYTES]).is_some());
    }
}
