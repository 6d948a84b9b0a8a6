//! Has the linker put some of the simulator's functions in place of libraries' own.

fn main() {
    // The `getrandom` crate looks this up by name at run time.
    println!("cargo:rustc-link-arg-bins=-Wl,--export-dynamic-symbol=getrandom");
    // See `kernel/signatures.rs`.
    println!("cargo:rustc-link-arg-bins=-Wl,--wrap=aws_lc_0_48_0_ED25519_verify");
}
