//! All that passes between WebAssembly and `web/worker.ts`: named buffers, two clocks and randomness.
#![allow(unsafe_code)]

use std::{cell::RefCell, time::Duration};

use serde::de::DeserializeOwned;
use serde_json::{Value as Json, json};

use super::Browser;

#[link(wasm_import_module = "host")]
unsafe extern "C" {
    /// Negative if there is no such buffer.
    fn buffer_length(name: *const u8, name_length: usize) -> isize;
    fn buffer_read(name: *const u8, name_length: usize, into: *mut u8, length: usize);
    fn buffer_write(name: *const u8, name_length: usize, bytes: *const u8, length: usize);
    fn buffer_remove(name: *const u8, name_length: usize);
    fn fill_random(into: *mut u8, length: usize);
    safe fn monotonic_ms() -> f64;
    safe fn sleep_ms(time: f64);
    safe fn wall_ms() -> f64;
}

thread_local!(static BROWSER: RefCell<Option<Browser>> = const { RefCell::new(None) });

pub(crate) struct Worker;

impl crate::page_clock::Page for Worker {
    fn now(&self) -> Duration {
        Duration::from_secs_f64(monotonic_ms() / 1e3)
    }

    fn sleep(&self, time: Duration) {
        sleep_ms(time.as_secs_f64() * 1e3);
    }

    fn wall_time(&self) -> Duration {
        Duration::from_millis(wall_ms() as u64)
    }
}

pub(crate) fn read(name: &str) -> Option<Vec<u8>> {
    // SAFETY: the host only reads the name.
    let mut bytes = vec![0; unsafe { buffer_length(name.as_ptr(), name.len()) }.try_into().ok()?];
    // SAFETY: it writes no more bytes than it is told to.
    unsafe { buffer_read(name.as_ptr(), name.len(), bytes.as_mut_ptr(), bytes.len()) };
    Some(bytes)
}

pub(crate) fn write(name: &str, bytes: &[u8]) {
    // SAFETY: the host only reads the two slices.
    unsafe { buffer_write(name.as_ptr(), name.len(), bytes.as_ptr(), bytes.len()) }
}

pub(crate) fn remove(name: &str) {
    // SAFETY: the host only reads the name.
    unsafe { buffer_remove(name.as_ptr(), name.len()) }
}

#[unsafe(no_mangle)]
extern "C" fn tally_open() {
    serve(|settings| {
        let (browser, addresses) = Browser::open(settings)?;
        BROWSER.set(Some(browser));
        Ok(addresses)
    });
}

#[unsafe(no_mangle)]
extern "C" fn tally_call() {
    serve(|call| BROWSER.with_borrow_mut(|it| it.as_mut().expect("it is opened first").answer(call)));
}

/// From the buffer `input` to the buffer `output`, both in JSON.
fn serve<T: DeserializeOwned>(answer: impl FnOnce(T) -> Result<Json, crate::TallyError>) {
    let input = serde_json::from_slice(&read("input").unwrap_or_default()).map_err(|why| why.to_string());
    let output = match input.and_then(|input| answer(input).map_err(|why| why.to_string())) {
        Ok(value) => {
            json!({ "value": value, "news": BROWSER.with_borrow_mut(|it| it.as_mut().map(Browser::news)) })
        }
        Err(why) => json!({ "error": why }),
    };
    write("output", output.to_string().as_bytes());
}

/// Where `getrandom` looks, under `--cfg getrandom_backend="custom"`.
#[unsafe(no_mangle)]
unsafe extern "Rust" fn __getrandom_v03_custom(into: *mut u8, length: usize) -> Result<(), getrandom::Error> {
    // SAFETY: the caller passes `length` writable bytes.
    unsafe { fill_random(into, length) };
    Ok(())
}
