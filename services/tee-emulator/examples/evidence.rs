//! Prints what it costs to make emulated evidence, and to check it. Run it with `cargo run --release -p tee-emulator --example evidence`.

use std::{hint::black_box, time::Instant};

use attest::Identity;
use tee_emulator::Vendor;
use tlog::Hash;

fn main() {
    let (vendor, data) = (Vendor::for_tests(), Hash([3; 32]));
    let identity = Identity { measurement: Hash([1; 32]), trust: Hash([2; 32]) };
    let (key, chip) = (vendor.key(), vendor.make_chip());
    let quote = chip.quote(identity, &data);
    println!("µs: the least, median and most of 41");
    time("making a vendor", Vendor::generate);
    time("making a chip", || vendor.make_chip());
    time("making a quote", || chip.quote(identity, &data));
    time("checking a certificate", || quote.chip.verify(&key).expect("it is genuine"));
    time("checking a whole quote", || quote.verify(&key, &identity.trust, &data).expect("it is genuine"));
}

fn time<T>(name: &str, work: impl Fn() -> T) {
    let once = |_| {
        let began = Instant::now();
        black_box(work());
        began.elapsed().as_micros()
    };
    let mut micros: Vec<_> = (0..41).map(once).collect();
    micros.sort_unstable();
    println!("{name:<24} {:>7} {:>7} {:>7}", micros[0], micros[20], micros[40]);
}
