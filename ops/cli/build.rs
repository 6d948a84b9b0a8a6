//! Lets the tests in `tests/attacks/randomness.rs` put their own function in the place of AWS-LC's random generator.
//! The `tally` binary is linked as usual.

fn main() {
    println!("cargo::rerun-if-changed=build.rs");
    println!("cargo::rustc-link-arg-tests=-Wl,--allow-multiple-definition");
}
