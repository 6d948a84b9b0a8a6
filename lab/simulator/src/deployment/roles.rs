//! The main function of each role. They call what `tally run` and `tally-aggregator` call.

use std::{env, fs, os::unix::net::UnixStream, sync::Arc, thread};

use anyhow::Result;
use deployment::{MachineFolder, Role, read_toml};
use node::Launcher;
use protocol::Hash;
use tokio::runtime::Builder;

use super::enclaves::Tap;

/// Stands for the aggregator's binary. Every build runs the same code here, and only its measurement differs.
pub const FIRST_BUILD: &str = "/tally-aggregator";

pub fn run(role: Role, machine: &MachineFolder, tap: &Tap) -> Result<()> {
    env::set_current_dir(machine.path())?;
    let config = machine.config(role);
    transport::heed_moves();
    if role == Role::Aggregator {
        return run_aggregator(machine, &read_toml(&config)?, tap);
    }
    let has_one_thread = matches!(role, Role::Witness | Role::Keeper | Role::Ledger);
    run_to_exit(
        if has_one_thread { Builder::new_current_thread() } else { Builder::new_multi_thread() },
        async {
            match role {
                Role::Witness => witness::run(read_toml(&config)?, keeper::routes).await,
                Role::Keeper => keeper::run(read_toml(&config)?).await,
                Role::Ledger => ledger::run(read_toml(&config)?, platform::shutdown_signal()).await,
                Role::Front => front::run(read_toml(&config)?).await,
                Role::Issuer => issuer::run(read_toml(&config)?).await,
                Role::Relay => relay::run(read_toml(&config)?).await,
                Role::Aggregator => unreachable!("it has a runtime of its own"),
            }
        },
    )
}

/// Runs a process's main future. The runtime is not shut down afterwards, because the process ends.
pub fn run_to_exit<T>(mut runtime: Builder, main: impl Future<Output = Result<T>>) -> Result<T> {
    Box::leak(Box::new(runtime.enable_all().build()?)).block_on(main)
}

/// The enclave has threads in its host's process, since the two live and die as one anyway.
fn run_aggregator(machine: &MachineFolder, config: &tee_emulator::Config, tap: &Tap) -> Result<()> {
    let (binary, trust) =
        (fs::read(machine.own_build()).or_else(|_| fs::read(FIRST_BUILD))?, fs::read(&config.trust)?);
    let (build, chip) = (Hash::of(&binary), config.chip.clone());
    let chip = PretendingChip { chip, trust: trust.clone(), installed: build, tap: tap.clone() };
    let (host, trust) = (fs::read(&config.host)?, protocol::decode(&trust)?);
    run_to_exit(
        Builder::new_current_thread(),
        node::run(serde_json::from_slice(&host)?, trust, Arc::new(chip)),
    )
}

/// It keeps a node's later builds in its machine's folder.
struct PretendingChip {
    chip: tee_emulator::Chip,
    trust: Vec<u8>,
    installed: Hash,
    tap: Tap,
}

impl Launcher for PretendingChip {
    fn builds(&self) -> Vec<Hash> {
        let files = fs::read_dir(".").into_iter().flatten().flatten();
        let kept = files.filter_map(|file| file.file_name().to_str()?.parse().ok());
        [self.installed].into_iter().chain(kept).collect()
    }

    fn keep(&self, binary: &[u8]) -> Result<()> {
        platform::replace_file(Hash::of(binary).to_string(), binary)
    }

    fn binary(&self, build: Hash) -> Option<Vec<u8>> {
        fs::read(build.to_string()).ok()
    }

    fn launch(&self, build: Hash) -> Result<UnixStream> {
        let (hardware, (to_enclave, to_host)) = (self.chip.pretend(build, &self.trust)?, UnixStream::pair()?);
        thread::spawn(move || aggregator::serve(hardware, to_host));
        Ok(self.tap.insert(to_enclave)?)
    }

    fn forget(&self, build: Hash) {
        _ = fs::remove_file(build.to_string());
    }
}
