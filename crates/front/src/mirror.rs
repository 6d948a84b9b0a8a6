//! This front's copy of the ledger, checked as an auditor would check it.

use std::{sync::Arc, time::Duration};

use ledger_client::Ledger;
use protocol::{Catalog, Trust};
use tokio::{sync::watch, time::sleep};

const RETRY_PAUSE: Duration = Duration::from_millis(100);

/// The witnessed ledger, a little behind. Clones share one copy.
#[derive(Clone)]
pub struct Mirror(watch::Receiver<Catalog>);

impl Mirror {
    /// Follows the ledger in a task of its own, until the last clone is dropped.
    pub fn follow(ledger: Ledger, trust: Arc<Trust>) -> Self {
        let (sender, receiver) = watch::channel(Catalog::new(trust.clone()));
        tokio::spawn(async move {
            while !sender.is_closed() {
                let position = sender.borrow().position().clone();
                match ledger.follow(position, &trust.ledger).await {
                    Ok((advance, _)) => drop(sender.send_if_modified(|catalog| catalog.advance(advance))),
                    Err(error) => {
                        tracing::debug!("cannot follow the ledger: {error}");
                        sleep(RETRY_PAUSE).await;
                    }
                }
            }
        });
        Self(receiver)
    }

    /// Looks at the catalog, unless no checkpoint has come yet.
    pub fn read<T>(&self, look: impl FnOnce(&Catalog) -> T) -> Option<T> {
        let catalog = self.0.borrow();
        (catalog.position().time() > 0).then(|| look(&catalog))
    }

    /// Waits for the next checkpoint.
    pub async fn changed(&self) {
        let mut receiver = self.0.clone();
        receiver.mark_unchanged();
        receiver.changed().await.ok();
    }
}
