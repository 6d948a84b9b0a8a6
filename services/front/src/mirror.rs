//! The front's copy of the ledger. Phones read from here, so the ledger's load does not grow with their number.

use std::{
    ops::Deref,
    sync::{Arc, OnceLock, RwLock},
    time::{Duration, Instant},
};

use ledger_client::{Ledger, LedgerError};
use log_copy::{LogCopy, Views};
use platform::Clock;
use protocol::{Advance, Catalog, GroupId, Trust};
use tlog::Witnessed;
use tokio::sync::{Notify, watch};

use crate::entry_bundles::EntryBundles;

const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// A check-in reads the log for a few microseconds. For a reader who takes longer than this, it is copied.
const READERS_LEAVE_WITHIN: Duration = Duration::from_millis(1);
/// How long, in protocol time, a cache may keep a view or the checkpoint.
const CACHE_LIFETIME: Duration = Duration::from_secs(60);

/// The log as of its newest witnessed checkpoint. Clones share it.
#[derive(Clone)]
pub struct Mirror(Arc<Shared>);

struct Shared {
    /// The lock is held only to take a reference or to change the log, so nobody waits for a slow reader.
    log: RwLock<Arc<Log>>,
    changed: Notify,
    contact: watch::Sender<Option<Instant>>,
    first_size: OnceLock<u64>,
}

/// One consistent state of the log.
pub struct Log {
    copy: LogCopy,
    pub bundles: EntryBundles,
    /// `None` if no offer is current.
    pub views: Option<Views>,
    /// The `Cache-Control` of whatever changes with the checkpoint.
    pub cache_control: http::HeaderValue,
}

impl Mirror {
    /// Starts a task that follows `ledger` for good.
    pub fn follow(ledger: Ledger, trust: Arc<Trust>, clock: Clock) -> Self {
        let log = Log {
            copy: LogCopy::new(trust.clone()),
            bundles: EntryBundles::default(),
            views: None,
            cache_control: cache_control(&clock),
        };
        let mirror = Self(Arc::new(Shared {
            log: RwLock::new(log.into()),
            changed: Notify::new(),
            contact: watch::Sender::new(None),
            first_size: OnceLock::new(),
        }));
        let follower = mirror.clone();
        tokio::spawn(async move {
            let mut complained = false;
            loop {
                let outcome = follower.catch_up(&ledger, &trust, &clock).await;
                if follower.0.contact.borrow().is_some() != outcome.is_ok() {
                    follower.0.contact.send_replace(outcome.is_ok().then(Instant::now));
                }
                if let Err(why) = &outcome {
                    if !complained {
                        tracing::warn!("serving the last checkpoint until the ledger can be followed: {why}");
                    }
                    tokio::time::sleep(RETRY_PAUSE).await;
                }
                complained = outcome.is_err();
            }
        });
        mirror
    }

    /// Looks at the catalog. `None` before the first checkpoint.
    pub fn read<T>(&self, look: impl FnOnce(&Catalog) -> T) -> Option<T> {
        self.look(|log| look(&log.catalog))
    }

    /// Looks at the whole log. `None` before the first checkpoint.
    pub fn look<T>(&self, look: impl FnOnce(&Log) -> T) -> Option<T> {
        let log = self.0.log.read().expect("no writer panics").clone();
        (!log.note.is_empty()).then(|| look(&log))
    }

    /// How many entries the log had when this front first saw it.
    pub fn first_size(&self) -> Option<u64> {
        self.0.first_size.get().copied()
    }

    /// The groups that the current offer sends phones to.
    pub fn groups_on_offer(&self) -> Vec<GroupId> {
        let groups = |log: &Log| Some(log.current_offer()?.weights().map(|(group, _)| group).collect());
        self.look(groups).flatten().unwrap_or_default()
    }

    /// Resolves at the first checkpoint after this call.
    pub fn changed(&self) -> impl Future<Output = ()> {
        self.0.changed.notified()
    }

    /// Since when the ledger has been followed without a break, or `None` during one.
    pub fn contact(&self) -> watch::Receiver<Option<Instant>> {
        self.0.contact.subscribe()
    }

    async fn catch_up(&self, ledger: &Ledger, trust: &Trust, clock: &Clock) -> Result<(), LedgerError> {
        let position = self.read(|catalog| catalog.position().clone()).unwrap_or_default();
        let (advance, witnessed) = ledger.follow(position, &trust.ledger).await?;
        self.0.first_size.get_or_init(|| witnessed.checkpoint().size);
        self.take_in(advance, &witnessed, clock);
        Ok(())
    }

    /// Only the follower calls this.
    fn take_in(&self, advance: Advance, witnessed: &Witnessed, clock: &Clock) {
        if self.read(|catalog| advance.entries().is_empty() && advance.time() <= catalog.position().time())
            == Some(true)
        {
            return;
        }
        let mut shared = self.0.log.write().expect("no writer panics");
        if Arc::strong_count(&shared) > 1 {
            std::thread::sleep(READERS_LEAVE_WITHIN);
        }
        if let Some(log) = Arc::get_mut(&mut shared) {
            log.advance(advance, witnessed, clock);
            drop(shared);
        } else {
            // Its readers keep the old one, and check-ins go on with it until the new one is ready.
            let old = Arc::clone(&shared);
            drop(shared);
            let (copy, bundles) = (old.copy.clone(), old.bundles.clone());
            let mut new = Log { copy, bundles, views: None, cache_control: old.cache_control.clone() };
            new.advance(advance, witnessed, clock);
            *self.0.log.write().expect("no writer panics") = new.into();
        }
        self.0.changed.notify_waiters();
    }
}

impl Log {
    fn advance(&mut self, advance: Advance, witnessed: &Witnessed, clock: &Clock) {
        self.copy.advance(advance, witnessed);
        self.bundles.extend_to(self.copy.catalog.entries());
        self.cache_control = cache_control(clock);
        self.views = self.current_offer().and_then(|offer| Views::of(self, offer));
    }
}

impl Deref for Log {
    type Target = LogCopy;

    fn deref(&self) -> &LogCopy {
        &self.copy
    }
}

fn cache_control(clock: &Clock) -> http::HeaderValue {
    // A simulation's clock that stands still will be moved by hand, at any moment.
    let lifetime = if clock.speed() == 0.0 { Duration::ZERO } else { clock.real(CACHE_LIFETIME) };
    format!("max-age={}", lifetime.as_secs()).try_into().expect("it is plain ASCII")
}

#[cfg(test)]
impl Mirror {
    /// Takes in a checkpoint that adds `entries`, and was witnessed at `time`.
    pub fn hear_of(&self, entries: Vec<bytes::Bytes>, time: u64) {
        use tlog::{Checkpoint, Hash, Signer};

        let witness = Signer::witness("witness", &[1; 32]);
        let policy =
            tlog::Policy { witnesses: vec![witness.vkey()], quorum: 1, ..crate::keyless_trust().ledger };
        let mut tree = self.look(|log| log.tree.clone()).unwrap_or_default();
        entries.iter().for_each(|entry| tree.push(Hash::leaf(entry)));
        let size = tree.size();
        let checkpoint = Checkpoint { origin: "log".into(), size, root: tree.root(size).unwrap() };
        let checkpoint = Signer::log("log", &[0; 32]).sign(&checkpoint) + &witness.cosign(&checkpoint, time);
        let position = self.read(|catalog| catalog.position().clone()).unwrap_or_default();
        let (advance, witnessed) =
            position.check(protocol::LogUpdate { checkpoint, size, entries }, &policy).unwrap();
        self.take_in(advance, &witnessed, &Clock::system());
    }
}

#[cfg(test)]
mod tests {
    use std::{sync::mpsc, thread};

    use bytes::Bytes;
    use protocol::Hash;
    use tokio::{io::AsyncReadExt, net::TcpListener, time::timeout};

    use super::*;
    use crate::{blobs::Blobs, keyless_trust, spares::Spares};

    /// Has `mirror` hear of the log's entry number `size`, counting from 1.
    fn grow(mirror: &Mirror, size: u8) {
        mirror.hear_of(vec![vec![size].into()], 1);
    }

    #[tokio::test]
    async fn a_slow_reader_holds_up_neither_the_log_nor_other_readers() {
        let ledger = Ledger::new(Vec::new(), &transport::RoleToken::generate());
        let mirror = Mirror::follow(ledger, keyless_trust().into(), Clock::system());
        grow(&mirror, 1);
        let ((report, reports), other) = (mpsc::channel(), mirror.clone());
        mirror.look(|slowly_read| {
            thread::spawn(move || {
                grow(&other, 2);
                report.send(other.look(|log| log.tree.size()))
            });
            assert_eq!(reports.recv_timeout(Duration::from_secs(30)), Ok(Some(2)));
            assert_eq!(slowly_read.tree.size(), 1);
        });
    }

    #[tokio::test]
    async fn spare_copies_are_offered_to_a_ledger_that_was_reached_before_they_were_opened() {
        let token = transport::RoleToken::generate();
        let listen = async || {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            let address = listener.local_addr().unwrap().to_string();
            (Ledger::new(vec![address], &token), listener)
        };
        let ((silent, _kept_open), (ledger, listener)) = (listen().await, listen().await);
        let mirror = Mirror::follow(silent, keyless_trust().into(), Clock::system());
        let (folder, hash) = (tempfile::tempdir().unwrap(), Hash::of(b"numbers"));
        let spares = Spares::new(folder.path(), "test");
        spares.store((ledger_client::Visibility::Private, hash), Bytes::from("numbers")).await.unwrap();
        mirror.0.contact.send_replace(Some(Instant::now()));
        let _blobs = Blobs::start(ledger, spares, &mirror);

        let call = timeout(Duration::from_secs(30), listener.accept()).await;
        let (connection, _) = call.expect("the ledger is never asked whether it has the copy").unwrap();
        let identity = token.callers_of(transport::Party::Ledger).identity();
        let mut connection = identity.accept(connection).await.unwrap();
        let mut request = [0; 15];
        connection.read_exact(&mut request).await.unwrap();
        assert_eq!(&request, b"HEAD /v1/blobs/");
    }
}
