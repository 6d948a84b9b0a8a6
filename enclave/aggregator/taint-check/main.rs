//! Runs the aggregator's library for `tools/check-oblivious`, which starts it under Valgrind.

use constant_time::checker::{Allocator, is_watching};

#[global_allocator]
static ALLOCATOR: Allocator = Allocator;

fn main() {
    assert!(is_watching(), "this program proves nothing outside Valgrind on x86-64; run `make oblivious`");
    match std::env::args().nth(1).as_deref() {
        Some("planted") => aggregator::taint::check_that_leaks_are_caught(),
        _ => aggregator::taint::check(),
    }
}
