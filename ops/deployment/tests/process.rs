//! Signals and accounting reach a node's child, as they must reach a chip's.

use std::{
    fs, thread,
    time::{Duration, Instant},
};

use deployment::{Binaries, Cluster, Options, Shape, Topology, init};
use rustix::{
    process::{Pid, Signal, kill_process},
    thread::{CpuSet, sched_getaffinity},
};

fn eventually<T>(mut attempt: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + Duration::from_secs(60);
    loop {
        match attempt() {
            Some(value) => return value,
            None => assert!(Instant::now() < deadline, "it never happened"),
        }
        thread::sleep(Duration::from_millis(10));
    }
}

fn state(pid: i32) -> Option<char> {
    fs::read_to_string(format!("/proc/{pid}/stat")).ok()?.rsplit_once(") ")?.1.chars().next()
}

fn has_ended(pid: i32) -> bool {
    matches!(state(pid), None | Some('Z' | 'X'))
}

#[test]
fn a_node_is_pinned_paused_measured_and_killed_with_its_child() {
    let folder = tempfile::tempdir().unwrap();
    let deployment =
        init(&Topology::local(Shape::default(), "127.0.0.1"), &folder, Options::default()).unwrap();
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/busy-child");
    let cluster = Cluster::new(deployment, Binaries::beside(script)).unwrap();
    let node = cluster.process("aggregator-0-1").unwrap();
    let child_of_start = |start: usize| -> i32 {
        eventually(|| fs::read_to_string(node.log_path()).ok()?.lines().nth(start)?.parse().ok())
    };
    let allowed = sched_getaffinity(None).unwrap();
    node.pin(&[(0..CpuSet::MAX_CPU).find(|cpu| allowed.is_set(*cpu)).unwrap()]).unwrap();

    // The node must outlive the thread that started it.
    thread::scope(|scope| scope.spawn(|| node.start()).join()).unwrap().unwrap();
    let child = child_of_start(0);
    assert_eq!(sched_getaffinity(Pid::from_raw(child)).unwrap().count(), 1);
    let used = eventually(|| Some(node.usage()).filter(|used| used.cpu > Duration::from_millis(300)));
    assert!(used.peak_rss_bytes > 0);
    node.pause();
    eventually(|| (state(child) == Some('T')).then_some(()));
    node.resume();
    eventually(|| (state(child) == Some('R')).then_some(()));

    node.restart().unwrap();
    assert!(has_ended(child));
    assert!(node.usage().cpu >= used.cpu);
    node.check_alive().unwrap();

    let child = child_of_start(1);
    kill_process(Pid::from_raw(node.pid().unwrap() as i32).unwrap(), Signal::KILL).unwrap();
    let death = eventually(|| node.check_alive().err()).to_string();
    assert!(death.contains("signal 9") && death.ends_with(&format!("| {child}")), "{death}");
    drop(cluster);
    assert!(has_ended(child));
}
