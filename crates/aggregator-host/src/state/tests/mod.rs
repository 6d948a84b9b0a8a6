//! The state machine under real uploads, real quotes and a really witnessed log, with no sockets, disks or
//! clocks. A test named `a…` or `f…` makes the attack, or tells the accident, of that label.

mod accidents;
mod attacks;
mod bounds;
mod counting;
mod grace;
mod group;
mod large_group;
mod leaks;
mod noise;
mod pauses;
mod random;
mod randomness;
mod rollbacks;
mod scale;
mod stored_cells;
#[allow(dead_code, reason = "only Valgrind can catch the planted leaks")]
mod taint;
mod tokens;
mod world;
