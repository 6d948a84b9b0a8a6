//! When faults may have left a set of peers without a quorum. `tests/seeds.rs` includes this file, to run its tests.

use std::{collections::BTreeMap, ops::Range, time::Duration};

pub struct Strike {
    pub servers: Vec<String>,
    pub at: Duration,
    /// When its round was repaired.
    pub undone: Option<Duration>,
}

/// How much of `during` is left without each round's part from when it had struck half of one of the `sets` of peers.
pub fn time_with_quorums(during: Range<Duration>, sets: &[Vec<&str>], strikes: &[Strike]) -> Duration {
    let mut rounds = BTreeMap::<_, Vec<_>>::new();
    for strike in strikes {
        rounds.entry(strike.undone.unwrap_or(Duration::MAX)).or_default().push(strike);
    }
    let outage = |(repaired, strikes): (Duration, Vec<&Strike>)| {
        let mut struck = Vec::new();
        let first = strikes.into_iter().find(|strike| {
            struck.extend(strike.servers.iter().map(String::as_str));
            let struck_in = |set: &[&str]| set.iter().filter(|name| struck.contains(name)).count();
            sets.iter().any(|set| !set.is_empty() && 2 * struck_in(set) >= set.len())
        })?;
        repaired.min(during.end).checked_sub(first.at.max(during.start))
    };
    (during.end - during.start).saturating_sub(rounds.into_iter().filter_map(outage).sum())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Of a silence from 10 to 30 s, given whom each fault struck, when, and when it was repaired.
    fn unexcused_s(faults: &[(&str, u64, u64)]) -> u64 {
        let time = Duration::from_secs;
        let strikes = Vec::from_iter(faults.iter().map(|&(server, at, undone)| Strike {
            servers: vec![server.into()],
            at: time(at),
            undone: Some(time(undone)),
        }));
        let sets = [vec!["n1", "n2", "n3"], vec!["k1", "k2", "k3", "k4"], Vec::new()];
        time_with_quorums(time(10)..time(30), &sets, &strikes).as_secs()
    }

    #[test]
    fn faults_of_a_minority_excuse_no_silence() {
        assert_eq!(unexcused_s(&[]), 20);
        assert_eq!(unexcused_s(&[("k1", 5, 40), ("k1", 6, 40), ("n1", 7, 40)]), 20);
        assert_eq!(unexcused_s(&[("k1", 5, 15), ("k2", 15, 40)]), 20);
    }

    #[test]
    fn a_lost_quorum_excuses_only_the_time_until_its_repair() {
        assert_eq!(unexcused_s(&[("k1", 5, 18), ("k2", 12, 18)]), 14);
        assert_eq!(unexcused_s(&[("n1", 1, 4), ("n2", 2, 4)]), 20);
        assert_eq!(unexcused_s(&[("n1", 5, 40), ("n2", 6, 40)]), 0);
    }
}
