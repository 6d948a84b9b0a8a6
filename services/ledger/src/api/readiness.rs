//! Whether this replica may answer, and what it waits for if not.

use std::sync::Arc;

use transport::Problem;

use crate::{
    Config, ReplicaStatus, Role,
    blobs::repair::Repair,
    election::{
        elector::Elector,
        fitness::Fitness,
        rules::Standing,
        succession::{REPLACED, Succession},
    },
    log::local::LocalLog,
    replication::cache::Disk,
};

pub(crate) struct Readiness {
    pub config: Arc<Config>,
    pub log: Arc<LocalLog>,
    pub elector: Arc<Elector>,
    pub fitness: Arc<Fitness>,
    pub succession: Arc<Succession>,
    pub disk: Arc<Disk>,
    pub repair: Arc<Repair>,
}

impl Readiness {
    /// A replica that is cut off, or that gets no entries, would go on serving an old checkpoint, and its callers would never move on.
    pub fn require_in_touch(&self) -> Result<(), Problem> {
        if self.succession.is_replaced() {
            return Err(Problem::unavailable("out_of_touch", REPLACED));
        }
        if self.elector.standing().is_in_touch {
            return Ok(());
        }
        let status = self.status();
        let reason =
            status.waiting_for.map_or("try another".to_owned(), |what| format!("it waits for {what}"));
        Err(Problem::unavailable(
            "out_of_touch",
            format!("this replica is out of touch with its group: {reason}"),
        ))
    }

    pub fn status(&self) -> ReplicaStatus {
        let (Standing { leader, ballot, obstacle, is_in_touch, .. }, config) =
            (self.elector.standing(), &self.config);
        let waiting_for = if self.disk.hangs() {
            Some("its disk, which hangs".to_owned())
        } else if self.log.read_copy(|state| self.fitness.fault(state)).is_some() {
            Some("its operator".to_owned())
        } else if !is_in_touch {
            Some(obstacle.map_or("a leader with a quorum".to_owned(), |why| format!("a quorum ({why})")))
        } else if !self.elector.hears_a_majority() {
            Some("most of the ledger's replicas, without which no release is stored".to_owned())
        } else {
            (!self.repair.has_peers_blobs()).then(|| "its copy of the blobs".to_owned())
        };
        let mut names = config.machines.iter().map(|machine| machine.name.clone());
        ReplicaStatus {
            role: match leader {
                Some(rank) if rank == config.rank() => Role::Leader,
                Some(_) => Role::Follower,
                None => Role::Starting,
            },
            generation: 0,
            term: ballot.unwrap_or(0),
            applied: self.log.read_copy(|state| state.tree.size()),
            leader: names.find(|name| Some(config.rank_of(name)) == leader),
            voters: Vec::new(),
            in_touch: is_in_touch,
            waiting_for,
        }
    }
}
