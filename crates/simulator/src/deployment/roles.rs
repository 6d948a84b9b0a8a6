//! The main function of each role. They call what `tally run` and `tally-aggregator` call.

use std::{env, fs, os::fd::AsRawFd};

use anyhow::{Result, anyhow};
use deployment::{MachineFolder, Role, read_toml};
use protocol::Hash;
use tokio::runtime::Builder;

/// Stands for the aggregator's binary. Every build runs the same code here, and only its measurement differs.
pub const FIRST_BUILD: &str = "/tally-aggregator";

pub fn run(role: Role, machine: &MachineFolder) -> Result<()> {
    env::set_current_dir(machine.path())?;
    let config = machine.config(role);
    if role == Role::Aggregator {
        attach_chip(machine, &read_toml(&config)?)?;
        return run_to_exit(Builder::new_current_thread(), async {
            aggregator::run().await.map_err(|it| anyhow!(it))
        });
    }
    transport::heed_moves();
    run_to_exit(Builder::new_multi_thread(), async {
        match role {
            Role::Witness => witness::run(read_toml(&config)?).await,
            Role::Ledger => ledger::run(read_toml(&config)?, host::shutdown_signal()).await,
            Role::Front => front::run(read_toml(&config)?).await,
            Role::Issuer => issuer::run(read_toml(&config)?).await,
            Role::Relay => relay::run(read_toml(&config)?).await,
            Role::Aggregator => unreachable!("it has a runtime of its own"),
        }
    })
}

/// Runs a process's main future. The runtime is not shut down afterwards, because the process ends.
pub fn run_to_exit<T>(mut runtime: Builder, main: impl Future<Output = Result<T>>) -> Result<T> {
    Box::leak(Box::new(runtime.enable_all().build()?)).block_on(main)
}

/// Makes the chip's socket this process's standard input, as a launch does.
fn attach_chip(machine: &MachineFolder, config: &chip::Config) -> Result<()> {
    let binary = fs::read(machine.own_build()).or_else(|_| fs::read(FIRST_BUILD))?;
    let socket = config.chip.attach(Hash::of(&binary), fs::read(&config.trust)?, fs::read(&config.host)?)?;
    crate::kernel::kernel().make_standard_input(socket.as_raw_fd());
    Ok(())
}
