//! How much of its cores' time nobody has wanted.

use std::{fs, time::Duration};

use rustix::thread::{CpuSet, sched_getaffinity};

/// Linux gives these times in hundredths of a second.
const TICK: Duration = Duration::from_millis(10);

/// For how long the cores that this thread may use have been idle since the machine started, all added up. `None` if the
/// system does not say.
pub fn idle_time() -> Option<Duration> {
    let allowed = sched_getaffinity(None).ok()?;
    idle_in(&fs::read_to_string("/proc/stat").ok()?, |core| core < CpuSet::MAX_CPU && allowed.is_set(core))
}

fn idle_in(stat: &str, is_ours: impl Fn(usize) -> bool) -> Option<Duration> {
    let of_core = |line: &str| {
        let mut fields = line.strip_prefix("cpu")?.split(' ');
        is_ours(fields.next()?.parse().ok()?).then_some(())?;
        let (idle, waiting_for_disk) = (fields.nth(3)?.parse::<u64>().ok()?, fields.next()?.parse().ok()?);
        Some(idle.saturating_add(waiting_for_disk))
    };
    let ticks = stat.lines().filter_map(of_core).reduce(u64::saturating_add)?;
    Some(Duration::from_millis(ticks.saturating_mul(TICK.as_millis() as u64)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_our_own_cores_count() {
        let stat = "cpu  9 9 9 999 99 0\ncpu0 1 1 1 100 10 0\ncpu1 1 1 1 200 20 0\ncpu2 1 1 1 400 40 0\nintr 5 5 5 5 5 5";
        assert_eq!(idle_in(stat, |core| core != 1), Some(550 * TICK));
        assert_eq!([idle_in(stat, |_| false), idle_in("cpu0 1 x", |_| true)], [None, None]);
        assert!(idle_time().is_some());
    }
}
