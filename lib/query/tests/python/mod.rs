//! SQLite is Python's.

use std::{
    io::Write,
    process::{Command, Stdio},
};

/// What `program` prints, given `input`. Both are JSON.
pub fn run<T: serde::de::DeserializeOwned>(program: &str, input: &serde_json::Value) -> T {
    let mut python = Command::new("python3")
        .args(["-c", program])
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .spawn()
        .unwrap();
    python.stdin.take().unwrap().write_all(input.to_string().as_bytes()).unwrap();
    serde_json::from_slice(&python.wait_with_output().unwrap().stdout).unwrap()
}
