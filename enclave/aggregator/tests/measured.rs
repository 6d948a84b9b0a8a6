//! What goes into the measured binary. Every name added here is more for each auditor to read.

use std::{collections::BTreeSet, fs, path::Path, process::Command};

const MEASURED: &str =
    "aggregator attest constant-time counting id-table privacy protocol rsa-batch tlog x25519-batch";

/// The libraries that a measured crate may name.
const LIBRARIES: &str = "aws-lc-rs base64 bytes chacha20 hashbrown hex hmac libm ml-kem postcard rustix rustls \
    serde sha2 shake thiserror zeroize";

/// Where `unsafe` is allowed: starting a process, the issuer's calls to AWS-LC, the processor's vector instructions,
/// the assembly that hides masks from the optimiser and marks secrets for the taint check, WebAssembly's calls to its page,
/// and tests that stand in for the kernel or its syncs, the random generator or the allocator.
const UNSAFE: &[&str] = &[
    "tee-emulator/src/launch.rs",
    "constant-time/src",
    "counting/src/scan.rs",
    "deployment/src/process.rs",
    "issuer/src/rsa.rs",
    "key-exchange/src/ml_kem",
    "rsa-batch/src/vector",
    "rsa-signing/src/doubles",
    "rsa-signing/src/lanes.rs",
    "rsa-signing/src/powers.rs",
    "sdk/src/web/host.rs",
    "serving/src/socket.rs",
    "x25519-batch/src/vector",
    "power-cut/src/intercept.rs",
    "simulator/src/kernel",
    "cli/tests/attacks/randomness.rs",
    "phone/tests/timing.rs",
];

#[test]
fn the_binary_holds_only_measured_crates_and_the_libraries_listed() {
    let tree = "tree --locked --offline --package aggregator --edges no-dev --prefix depth";
    let output = Command::new(env!("CARGO")).args(tree.split(' ')).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let listed = |list: &str, name| list.split(' ').any(|allowed| allowed == name);

    let (tree, mut parents, mut ours) =
        (String::from_utf8(output.stdout).unwrap(), Vec::new(), BTreeSet::new());
    for line in tree.lines() {
        let (depth, package) = line.split_at(line.find(char::is_alphabetic).unwrap());
        let name = package.split(' ').next().unwrap();
        parents.truncate(depth.parse().unwrap());
        // A package from a folder is printed with its path.
        if package.contains(" (/") {
            assert!(listed(MEASURED, name), "{parents:?} must not depend on {name}, which is not measured");
            ours.insert(name);
        } else if parents.last().is_some_and(|parent| ours.contains(parent)) {
            assert!(listed(LIBRARIES, name), "{parents:?} brings {name} into the measured binary");
        }
        parents.push(name);
    }
    assert!(ours.contains("tlog"), "the tree was not understood: {tree}");
}

/// The workspace's lints deny `unsafe`, but a crate could leave them out, or a file allow it again.
#[test]
fn unsafe_code_is_allowed_only_where_listed() {
    fn check(path: &Path) {
        if path.is_dir() {
            return fs::read_dir(path).unwrap().for_each(|entry| check(&entry.unwrap().path()));
        }
        let (name, text) = (path.to_str().unwrap(), fs::read_to_string(path).unwrap_or_default());
        if name.ends_with("Cargo.toml") {
            assert!(text.contains("[lints]\nworkspace = true"), "{name} leaves out the workspace's lints");
        } else if name.ends_with(".rs")
            && !name.ends_with("tests/measured.rs")
            && text.contains("unsafe_code")
        {
            assert!(UNSAFE.iter().any(|allowed| name.contains(allowed)), "{name} allows unsafe code");
        }
    }
    for folder in ["enclave", "client", "lib", "services", "ops", "lab"] {
        check(&Path::new("../..").join(folder));
    }
}
