//! Turns to call the provider. Anyone can have the front do that, so only a few such calls are made at once.
//!
//! The queue is fair among addresses. The requests of one address wait in a line of their own, and only the first of each line
//! waits for a turn. So however many requests a stranger sends, a person waits behind one of them.

use std::{
    collections::BTreeMap,
    net::{IpAddr, Ipv6Addr},
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use tokio::{
    sync::{Semaphore, SemaphorePermit},
    time::timeout,
};
use transport::Problem;

const AT_ONCE: usize = 32;
const TURN_TIMEOUT: Duration = Duration::from_secs(20);
/// One customer of a network may have all the IPv6 addresses that share their first 48 bits.
const IPV6_SITE: Ipv6Addr = Ipv6Addr::from_bits(!0 << 80);

/// How many requests are in the line, and the lock that its first holds.
type Line = (usize, Arc<tokio::sync::Mutex<()>>);

pub(super) struct Turns {
    free: Semaphore,
    lines: Mutex<BTreeMap<IpAddr, Line>>,
}

/// A request's place in the line of an address. An empty line is forgotten.
struct Place<'a>(&'a Turns, IpAddr);

impl Turns {
    pub const fn new() -> Self {
        Self { free: Semaphore::const_new(AT_ONCE), lines: Mutex::new(BTreeMap::new()) }
    }

    pub async fn take(&self, caller: IpAddr) -> Result<SemaphorePermit<'_>, Problem> {
        let (_place, head) = self.join(caller);
        let turn = async {
            let _is_first = head.lock().await;
            self.free.acquire().await
        };
        let busy = || Problem::unavailable("overloaded", "too many people are signing in; try again");
        timeout(TURN_TIMEOUT, turn).await.ok().and_then(Result::ok).ok_or_else(busy)
    }

    fn join(&self, caller: IpAddr) -> (Place<'_>, Arc<tokio::sync::Mutex<()>>) {
        let caller = match caller.to_canonical() {
            IpAddr::V6(address) => IpAddr::V6(address & IPV6_SITE),
            address => address,
        };
        let mut lines = self.lines();
        let (length, head) = lines.entry(caller).or_default();
        *length += 1;
        (Place(self, caller), head.clone())
    }

    fn lines(&self) -> MutexGuard<'_, BTreeMap<IpAddr, Line>> {
        self.lines.lock().expect("no holder panics")
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        let mut lines = self.0.lines();
        let (length, _) = lines.get_mut(&self.1).expect("a line lasts as long as its places");
        *length -= 1;
        if *length == 0 {
            lines.remove(&self.1);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use futures_util::FutureExt;

    use super::*;

    const PERSON: IpAddr = IpAddr::V4(Ipv4Addr::new(192, 0, 2, 1));

    #[tokio::test]
    async fn strangers_who_take_every_turn_again_and_again_keep_nobody_out() {
        let turns = Turns::new();
        let mut strangers = Vec::from_iter(std::iter::from_fn(|| turns.free.try_acquire().ok()));
        let mut person = Box::pin(turns.take(PERSON));
        assert!((&mut person).now_or_never().is_none(), "the person was turned away");
        strangers.pop();
        assert!(turns.free.try_acquire().is_err(), "a stranger went first");
        assert!(person.await.is_ok());
    }

    /// The flood slows the provider, which takes three seconds to refuse each made-up code.
    async fn assert_a_person_gets_past(address_of: impl Fn(u32) -> IpAddr) {
        let turns = Turns::new();
        let stranger = async |number| {
            if let Ok(_turn) = turns.take(address_of(number)).await {
                tokio::time::sleep(Duration::from_secs(3)).await;
            }
        };
        let strangers = futures_util::future::join_all((0..2000).map(stranger));
        let mut strangers = Box::pin(tokio::task::unconstrained(strangers));
        let waiting = || turns.lines().values().map(|(length, _)| length).sum::<usize>();
        while waiting() < 2000 - AT_ONCE {
            _ = (&mut strangers).now_or_never();
        }
        tokio::select! {
            person = turns.take(PERSON) => assert!(person.is_ok(), "the strangers kept a person out"),
            _ = strangers => panic!("the strangers kept a person out"),
        }
        assert_eq!(turns.lines().len(), 0);
    }

    #[tokio::test]
    async fn thousands_of_requests_from_a_few_networks_keep_nobody_out() {
        tokio::join!(
            assert_a_person_gets_past(|number| Ipv4Addr::from_bits(number % 20).into()),
            assert_a_person_gets_past(|number| [0x2001, 0xdb8, 1, number as u16, 0, 0, 0, 1].into()),
        );
    }

    #[tokio::test]
    #[ignore = "known issue X15c"]
    #[should_panic(expected = "the strangers kept a person out")]
    async fn known_issue_x15c_strangers_at_thousands_of_addresses_keep_nobody_out() {
        assert_a_person_gets_past(|number| Ipv4Addr::from_bits(number).into()).await;
    }
}
