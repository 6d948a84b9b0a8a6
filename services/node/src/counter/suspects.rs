//! Keeping work that ends the enclave from doing so again and again, since the same enclave gives receipts.
//!
//! All work that fails by an enclave's end is a *suspect*, though most only shared it with the culprit. Suspects are tried again one
//! at a time. One that fails so again is *guilty*, and is tried only now and then.

use std::{collections::BTreeMap, sync::Mutex, time::Duration};

use protocol::Hash;
use tokio::time::Instant;

use super::lock;
use crate::node::Setback;

/// Guilty work is tried again after this many silences. No trial holds up the others for longer.
const SILENCES_WHEN_GUILTY: u32 = 10;
/// After an enclave's end, no suspect is tried for this part of a silence.
const RESPITES_PER_SILENCE: u32 = 6;

#[derive(Default)]
pub(super) struct Suspects(Mutex<Docket>);

#[derive(Default)]
struct Docket {
    records: BTreeMap<Hash, Record>,
    /// The suspect that is being tried, and since when.
    on_trial: Option<(Hash, Instant)>,
    last_end: Option<Instant>,
}

#[derive(Clone, Copy)]
struct Record {
    is_guilty: bool,
    ended_at: Instant,
}

/// The work has ended an enclave twice or more.
#[derive(Debug, thiserror::Error)]
#[error("its enclave ends whenever it tries, perhaps for want of memory")]
pub(super) struct Guilty;

/// Lets the next suspect be tried once it is dropped.
struct Trial<'a>(&'a Suspects, (Hash, Instant));

impl Suspects {
    /// Does the `work` that has this `id`, unless it is a suspect that must wait.
    pub async fn run<T>(
        &self,
        id: Hash,
        silence: Duration,
        work: impl Future<Output = Result<T, Setback>>,
    ) -> Result<T, Setback> {
        let trial = self.admit(id, silence)?;
        let outcome = work.await;
        let (mut docket, now) = (lock(&self.0), Instant::now());
        match &outcome {
            Ok(_) => _ = docket.records.remove(&id),
            Err(why) if is_end(why) => {
                docket.last_end = Some(now);
                let record = docket.records.entry(id).or_insert(Record { is_guilty: false, ended_at: now });
                *record = Record { is_guilty: record.is_guilty || trial.is_some(), ended_at: now };
                if record.is_guilty {
                    return Err(Guilty.into());
                }
            }
            Err(_) => {}
        }
        outcome
    }

    fn admit(&self, id: Hash, silence: Duration) -> Result<Option<Trial<'_>>, Setback> {
        let (mut docket, sentence) = (lock(&self.0), silence * SILENCES_WHEN_GUILTY);
        // Another node may have done the work.
        docket.records.retain(|other, record| *other == id || record.ended_at.elapsed() < 10 * sentence);
        let Some(Record { is_guilty, ended_at }) = docket.records.get(&id).copied() else { return Ok(None) };
        let must_wait = is_guilty && ended_at.elapsed() < sentence
            || docket.last_end.is_some_and(|then| then.elapsed() < silence / RESPITES_PER_SILENCE)
            || docket.on_trial.is_some_and(|(_, since)| since.elapsed() < sentence);
        match (must_wait, is_guilty) {
            (false, _) => Ok(Some(Trial(self, *docket.on_trial.insert((id, Instant::now()))))),
            (true, false) => Err("its enclave ended during the last try".into()),
            (true, true) => Err(Guilty.into()),
        }
    }
}

impl Drop for Trial<'_> {
    fn drop(&mut self) {
        lock(&self.0.0).on_trial.take_if(|current| *current == self.1);
    }
}

/// Whether it is an enclave's end.
pub(super) fn is_end(why: &Setback) -> bool {
    why.downcast_ref().is_some_and(enclave_host::is_end)
}

#[cfg(test)]
mod tests {
    use std::{future::pending, os::unix::net::UnixStream, pin::pin};

    use aggregator::api::{NODES, Setup};
    use futures_util::poll;
    use tokio::time::advance;

    use super::*;

    const SILENCE: Duration = Duration::from_secs(60);
    const RESPITE: Duration = Duration::from_secs(10);
    const CULPRIT: Hash = Hash([1; 32]);
    const BYSTANDER: Hash = Hash([2; 32]);

    /// Fails as a call does whose enclave has ended.
    async fn ending() -> Result<(), Setback> {
        let (host, enclave) = UnixStream::pair()?;
        enclave.shutdown(std::net::Shutdown::Write)?;
        let setup = Setup { group: NODES, keyring: None, chip_endorsements: Vec::new() };
        Ok(enclave_host::Enclave::start(host, &setup).map(drop)?)
    }

    async fn is_tried(suspects: &Suspects, id: Hash) -> bool {
        suspects.run(id, SILENCE, async { Ok(()) }).await.is_ok()
    }

    #[tokio::test(start_paused = true)]
    async fn work_that_ends_the_enclave_twice_is_tried_only_every_ten_minutes() {
        let (suspects, began, mut tries) = (Suspects::default(), Instant::now(), Vec::new());
        for second in 0..1300 {
            let work = async {
                tries.push(began.elapsed().as_secs());
                ending().await
            };
            let why = suspects.run(CULPRIT, SILENCE, work).await.unwrap_err();
            assert_eq!(why.is::<Guilty>(), second >= 10, "at {second} s: {why}");
            advance(Duration::from_secs(1)).await;
        }
        assert_eq!(tries, [0, 10, 610, 1210]);
        assert!(is_tried(&suspects, BYSTANDER).await);
    }

    #[tokio::test(start_paused = true)]
    async fn work_that_only_shared_the_enclave_is_tried_apart_from_the_culprit_and_cleared() {
        let suspects = Suspects::default();
        for id in [CULPRIT, BYSTANDER] {
            suspects.run(id, SILENCE, ending()).await.unwrap_err();
        }
        advance(RESPITE).await;
        let mut trial = pin!(suspects.run(CULPRIT, SILENCE, async {
            tokio::time::sleep(SILENCE).await;
            ending().await
        }));
        assert!(poll!(&mut trial).is_pending() && !is_tried(&suspects, BYSTANDER).await);
        assert!(trial.await.unwrap_err().is::<Guilty>() && !is_tried(&suspects, BYSTANDER).await);
        advance(RESPITE).await;
        assert!(is_tried(&suspects, BYSTANDER).await);
        assert!(!suspects.run(BYSTANDER, SILENCE, ending()).await.unwrap_err().is::<Guilty>());
    }

    #[tokio::test(start_paused = true)]
    async fn a_trial_that_hangs_or_is_cancelled_does_not_hold_up_the_others_for_good() {
        let suspects = Suspects::default();
        for is_cancelled in [false, true] {
            for id in [CULPRIT, BYSTANDER] {
                suspects.run(id, SILENCE, ending()).await.unwrap_err();
            }
            advance(10 * SILENCE).await;
            let mut trial = Box::pin(suspects.run::<()>(CULPRIT, SILENCE, pending()));
            assert!(poll!(&mut trial).is_pending() && !is_tried(&suspects, BYSTANDER).await);
            if is_cancelled {
                drop(trial)
            } else {
                advance(10 * SILENCE).await
            }
            assert!(is_tried(&suspects, BYSTANDER).await);
        }
    }
}
