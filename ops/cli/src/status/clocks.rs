//! Finding the wrong clocks among those of the witnesses and the ledger's replicas.

use std::collections::BTreeMap;

use deployment::{Node, NodeStatus, Role};
use platform::{ClockReading, describe_offset};

/// What is wrong with each node's clock, by the node's name.
///
/// Clocks are held against the earliest one that is not before witnessed time, and not against the majority: the
/// ledger guards witnessed time, so this names the right machines even if most of them have jumped.
pub fn wrong_clocks(up: &[(&Node, &NodeStatus)]) -> BTreeMap<String, String> {
    let ledgers = up.iter().filter(|(node, _)| node.role == Role::Ledger);
    let witnessed = ledgers.filter_map(|(_, status)| status.witnessed_time).max().unwrap_or(0);
    let clocks: Vec<_> = up.iter().filter_map(|(node, status)| Some((&node.name, status.clock?))).collect();
    let is_behind = |clock: &ClockReading| clock.time.saturating_add(clock.tolerance) < witnessed;
    let mut in_order = clocks.clone();
    in_order.sort_by_key(|(_, clock)| clock.time);
    // Witnessed time may have stopped, and then shows nothing. So one clock that is behind all the others, which agree, is wrong.
    let lone_slow = match &in_order[..] {
        [(name, slow), (_, next), _, .., (_, last)] => {
            let agree = |early: &ClockReading, late: &ClockReading| late.time - early.time <= early.tolerance;
            (!agree(slow, next) && agree(next, last)).then_some(*name)
        }
        _ => None,
    };
    let reference = in_order.iter().find(|(name, clock)| !is_behind(clock) && Some(*name) != lone_slow);

    let complaint = |clock: &ClockReading| {
        let from = |time: u64| describe_offset(clock.time.wrapping_sub(time).cast_signed());
        if clock.doubted_jump != 0 {
            return Some(format!("its clock has jumped {}", describe_offset(clock.doubted_jump)));
        }
        if is_behind(clock) {
            return Some(format!("its clock is {} witnessed time", from(witnessed)));
        }
        let (name, earliest) = reference?;
        let of = if clock.time > earliest.time { " of" } else { "" };
        (clock.time.abs_diff(earliest.time) > clock.tolerance)
            .then(|| format!("its clock is {}{of} {name}'s", from(earliest.time)))
    };
    clocks.iter().filter_map(|(name, clock)| Some(((*name).clone(), complaint(clock)?))).collect()
}
