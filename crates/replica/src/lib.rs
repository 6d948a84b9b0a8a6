//! Keeps a [`StateMachine`] identical on a group of machines. So far a group is one process, in memory.

mod api;
mod pinned;

use std::convert::Infallible;
use std::future::pending;
use std::sync::{Arc, RwLock};

pub use api::*;
pub use pinned::pinned_tls;

/// This process's member of a group.
pub struct Replica<S>(Arc<(String, RwLock<S>)>);

impl<S> Clone for Replica<S> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<S: StateMachine> Replica<S> {
    /// Returns at once; joins or cold-starts in the background.
    pub async fn start(
        config: Config,
        _listener: tokio::net::TcpListener,
        context: S::Context,
    ) -> Result<Self, StartError> {
        let mut state = S::new(&context);
        state.cold_started(true);
        Ok(Self(Arc::new((config.me, RwLock::new(state)))))
    }

    /// Applies a command.
    pub async fn propose(&self, command: S::Command) -> Result<S::Reply, Unavailable> {
        Ok(self.0.1.write().map_err(|_| Unavailable::Stopped)?.apply(command))
    }

    /// Looks at committed state.
    pub fn read<T>(&self, look: impl FnOnce(&S) -> T) -> Result<T, Unavailable> {
        Ok(look(&*self.0.1.read().map_err(|_| Unavailable::Stopped)?))
    }

    /// Afterwards `read` sees all that was committed before the call.
    pub async fn barrier(&self) -> Result<(), Unavailable> {
        Ok(())
    }

    /// Runs `work` whenever this process is the caught-up leader.
    pub async fn lead<F: Future<Output = ()>>(&self, mut work: impl FnMut() -> F) -> Infallible {
        work().await;
        pending().await
    }

    /// What this replica is doing.
    pub fn status(&self) -> Status {
        let me = self.0.0.clone();
        Status {
            role: Role::Leader,
            generation: 1,
            term: 1,
            applied: 0,
            leader: Some(me.clone()),
            voters: vec![me],
            in_touch: true,
            waiting_for: None,
        }
    }

    /// Stops waiting for a machine.
    pub async fn declare_lost(&self, machine: &str) -> Result<(), Unavailable> {
        Err(Unavailable::NotLost(format!("{machine} is not a machine of this group")))
    }

    /// Resolves when the disk has failed and the process must exit.
    pub async fn failed(&self) -> Failure {
        pending().await
    }
}
