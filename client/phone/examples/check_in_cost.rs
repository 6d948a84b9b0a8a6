//! What a returning phone's check-in costs it, with 20 jobs and a log of 20,000 entries.
//!
//! `cargo run --release -p phone --example check_in_cost`

#[path = "../tests/phone/issuer.rs"]
mod issuer;
#[allow(dead_code, reason = "the tests use the rest")]
#[path = "../tests/phone/world.rs"]
mod world;

use std::time::Instant;

use phone::{Columns, Config, Limits, MemoryStorage, Phone};
use world::{World, job, warning};

fn main() {
    let mut world = World::new((0..20).map(|n| job(&n.to_string())));
    world.pad_to(20_000);
    let (real, shared) =
        (world.config(), Config::shared(world.trust.clone(), world.endorsers.clone(), Limits::for_tests()));
    let mut primed = Phone::open(shared.clone(), MemoryStorage::default()).unwrap();
    world.refresh(&mut primed).unwrap();
    world.pad("a day's closes and releases", 600);
    world.pass(24);
    let view = world.serve(&phone::Request::get("/v1/view/20000".into(), 0));

    // The upload gets no answer, so that only the phone's work is timed.
    let check_in = |mut phone: Phone<MemoryStorage>, n: usize| {
        phone.describe(Columns::default().name("region", "PT").integer("app_version", 7)).unwrap();
        phone.record_all(vec![warning(1); if n.is_multiple_of(5) { 3 } else { 0 }]).unwrap();
        let refusal =
            phone.check_in_with(world.time, |request| view.clone().filter(|_| request.body.is_none()));
        assert_eq!(refusal.unwrap_err().code(), "unanswered");
        phone
    };
    let upload = check_in(primed.clone(), 0).pending().unwrap().len();
    println!("view {} bytes, upload {upload} bytes, receipt 17 bytes", view.as_ref().unwrap().len());

    let reopened = |config: &Config| Phone::open(config.clone(), primed.clone().into_storage()).unwrap();
    // All are kept, so that none reuses another's memory.
    let _kept = [
        measure("simulated, cloned", 200_000, |n| check_in(primed.clone(), n)),
        measure("simulated, reopened", 20_000, |n| check_in(reopened(&shared), n)),
        measure("real, from a cold start", 5_000, |n| check_in(reopened(&real), n)),
    ];
}

fn measure<T>(what: &str, count: usize, one: impl Fn(usize) -> T) -> Vec<T> {
    let (start, before) = (Instant::now(), resident_kb());
    let phones: Vec<_> = (0..count).map(one).collect();
    let (each, bytes) = (start.elapsed() / count as u32, (resident_kb() - before) * 1024 / count);
    println!("{what}: {each:.1?} and {bytes} bytes each, over {count} phones");
    phones
}

fn resident_kb() -> usize {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find(|line| line.starts_with("VmRSS")).unwrap();
    line.split_whitespace().nth(1).unwrap().parse().unwrap()
}
