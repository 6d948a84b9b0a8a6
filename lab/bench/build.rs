//! Has the crate built again when an example job is added, changed or removed, because they are compiled into it.

fn main() {
    println!("cargo::rerun-if-changed=../../examples/jobs");
}
