//! The `getrandom` crate looks that function up by name at run time, so the simulator's own must be exported.

fn main() {
    println!("cargo:rustc-link-arg-bins=-Wl,--export-dynamic-symbol=getrandom");
}
