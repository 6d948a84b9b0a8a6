//! Signing the requests that are in hand together, in vector lanes. One commit of the register answers many at once.

use std::{
    future::poll_fn,
    iter::zip,
    sync::{Mutex, MutexGuard},
    task::Poll,
};

use rsa_signing::{Half, Number, Parts, Signer};
use tokio::sync::oneshot;
use zeroize::Zeroizing;

use crate::rsa::PrivateKey;

/// Enough to fill the lanes, and few enough that other threads share a rush.
const MOST_AT_ONCE: usize = 16;

type Asked = Vec<(Number, oneshot::Sender<Option<Number>>)>;

/// A private key, and the numbers that wait for it.
pub struct Signing {
    key: PrivateKey,
    /// `None` on a processor that has none.
    lanes: Option<Signer>,
    asked: Mutex<Asked>,
}

impl Signing {
    pub fn new(primes: [&Half; 2]) -> Self {
        let (key, mut random) = (PrivateKey::new(primes), Zeroizing::new([0; _]));
        aws_lc_rs::rand::fill(&mut *random).expect("the system has random bytes");
        let (modulus, exponents) = (&key.modulus(), primes.map(crate::rsa::private_exponent));
        let parts = Parts { modulus, primes, exponents: [&exponents[0], &exponents[1]], random: &random };
        let lanes = Signer::supported(&parts).next();
        Self { key, lanes, asked: Mutex::default() }
    }

    pub fn modulus(&self) -> Number {
        self.key.modulus()
    }

    /// What [`PrivateKey::sign_raw`] gives for each. It is asked for a tail that would leave half of the lanes empty, and for
    /// whatever the lanes do not sign.
    pub fn sign_all(&self, numbers: &[&Number]) -> Vec<Option<Number>> {
        let in_lanes = |lanes: &Signer| {
            let tail = numbers.len() % lanes.at_once();
            lanes.sign_all(&numbers[..numbers.len() - if 2 * tail > lanes.at_once() { 0 } else { tail }])
        };
        let mut signed = self.lanes.iter().flat_map(in_lanes);
        let sign = |number: &&Number| {
            signed.next().flatten().filter(|it| *it != [0; _]).or_else(|| self.key.sign_raw(number))
        };
        numbers.iter().map(sign).collect()
    }

    /// Lets the other tasks that are ready add their numbers. Each then signs the oldest, until its own has been signed.
    pub async fn sign_in_company(&self, number: &Number) -> Option<Number> {
        let (asker, answer) = oneshot::channel();
        self.asked().push((*number, asker));
        let_others_run().await;
        while answer.is_empty()
            && let Some(asked) = self.take_oldest()
        {
            let signatures = self.sign_all(&Vec::from_iter(asked.iter().map(|(number, _)| number)));
            zip(asked, signatures).for_each(|((_, asker), signature)| _ = asker.send(signature));
        }
        answer.await.ok()?
    }

    fn take_oldest(&self) -> Option<Asked> {
        let mut asked = self.asked();
        let count = asked.len().min(MOST_AT_ONCE);
        (count > 0).then(|| asked.drain(..count).collect())
    }

    fn asked(&self) -> MutexGuard<'_, Asked> {
        self.asked.lock().expect("no holder panics")
    }
}

/// Goes to the back of the thread's queue. Tokio's `yield_now` would also look for new events, and so start the server's next
/// round early.
async fn let_others_run() {
    let mut has_waited = false;
    poll_fn(|cx| {
        if std::mem::replace(&mut has_waited, true) {
            return Poll::Ready(());
        }
        cx.waker().wake_by_ref();
        Poll::Pending
    })
    .await;
}

#[cfg(test)]
mod tests {
    use futures_util::future::join_all;

    use super::*;
    use crate::rsa::is_suitable_prime;

    #[tokio::test]
    async fn numbers_that_are_signed_together_fare_as_each_does_in_the_library() {
        let candidates = std::iter::repeat_with(rand::random::<Half>);
        let mut primes = candidates.filter(|it| it[0] >= 0xc0 && it[127] % 2 == 1 && is_suitable_prime(it));
        let signing = Signing::new([&primes.next().unwrap(), &primes.next().unwrap()]);
        for count in (0..12).chain([3 * MOST_AT_ONCE - 1]) {
            let mut numbers = Vec::from_iter((0..count).map(|_| rand::random::<Number>()));
            numbers.extend(&[[0; _], signing.modulus(), [0x7f; _]][..count % 4]);
            numbers.reverse();
            let together = join_all(numbers.iter().map(|it| signing.sign_in_company(it))).await;
            assert_eq!(together, Vec::from_iter(numbers.iter().map(|it| signing.key.sign_raw(it))));
        }
        // A wrong exponent would be hidden by the library's answers.
        assert!(signing.lanes.is_none_or(|lanes| lanes.sign_all(&[&[0x7f; _]])[0].is_some()));
    }
}
