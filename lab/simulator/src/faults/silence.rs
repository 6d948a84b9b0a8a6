//! Judging a group whose receipts stopped, and had not resumed when the phones left.

use std::{ops::Range, time::Duration};

use anyhow::{Result, ensure};

use super::{
    Faults, Peers, Record,
    quorums::{Strike, time_with_quorums},
};

impl Faults<'_> {
    /// Fails if the `silence` was too long. Only the time in which faults may have left no quorum is taken off it.
    pub fn check_last_silence(&self, group: u32, silence: Range<Duration>) -> Result<()> {
        let names =
            |peers| self.among(peers).into_iter().map(|host| &*self.hosts[host].server.name).collect();
        let sets = [Peers::Group(group), Peers::Ledger, Peers::Witnesses, Peers::Keepers].map(names);
        let strike = |it: &Record| Strike { servers: it.servers.clone(), at: it.at, undone: it.undone };
        let unexcused = time_with_quorums(silence, &sets, &Vec::from_iter(self.records.iter().map(strike)));
        ensure!(
            unexcused.as_secs_f64() <= fleet::DEAD_AFTER_S,
            "group {group} stopped giving receipts, though it had every quorum for {unexcused:.1?}"
        );
        Ok(())
    }
}
