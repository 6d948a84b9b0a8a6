//! `tally run`: one node, in the foreground. `tally up`, or a service manager, starts it.

mod full_disk;
mod launcher;

use std::{
    env,
    path::{PathBuf, absolute},
};

use anyhow::{Context, Result, ensure};
use deployment::{Role, read_toml};
use protocol::Trust;
use serde::de::DeserializeOwned;

pub use self::full_disk::DISK_FULL;
use self::full_disk::wait_for_room;
use crate::files::read;

#[derive(clap::Args)]
pub struct Args {
    /// witness, keeper, ledger, aggregator, front, issuer or relay
    role: Role,
    /// Its configuration. Paths in it are relative to its folder
    config: PathBuf,
    /// What the chip launches [default: the configuration's `binary`, in its folder or else beside this program]
    #[arg(long, value_name = "BINARY")]
    aggregator: Option<PathBuf>,
}

pub async fn run(args: Args) -> Result<()> {
    platform::init_logging();
    let (path, aggregator) = (absolute(args.config)?, args.aggregator.map(absolute).transpose()?);
    deployment::require_bridged(args.role, &path)?;
    let folder = path.with_file_name("");
    env::set_current_dir(&folder).with_context(|| format!("cannot enter {}", folder.display()))?;
    transport::Whereabouts::load(transport::MOVES_FILE.as_ref()).context("cannot use moves.txt")?;
    transport::heed_moves();
    match args.role {
        Role::Witness => {
            let config: witness::Config = read_toml(&path)?;
            wait_for_room(&config.folder, &config.listen, || config.identity()).await?;
            tokio::select! {
                outcome = witness::run(config, keeper::routes) => outcome,
                // A write that is under way runs to its end, and the ledger asks again for what it did not get.
                () = platform::shutdown_signal() => Ok(()),
            }
        }
        Role::Keeper => {
            let config: keeper::Config = read_toml(&path)?;
            wait_for_room(&config.folder, &config.listen, || config.identity()).await?;
            tokio::select! {
                outcome = keeper::run(config) => outcome,
                () = platform::shutdown_signal() => Ok(()),
            }
        }
        Role::Ledger => {
            let config: ledger::Config = read_toml(&path)?;
            wait_for_room(&config.folder, &config.listen, || config.identity()).await?;
            ledger::run(config, platform::shutdown_signal()).await
        }
        Role::Issuer => {
            let config: issuer::Config = read_toml(&path)?;
            wait_for_room(&config.folder, &config.listen_status, || config.callers.identity()).await?;
            issuer::run(config).await
        }
        // These two serve phones without writing to a disk.
        Role::Front => front::run(read_toml(&path)?).await,
        Role::Relay => relay::run(read_toml(&path)?).await,
        Role::Aggregator => {
            let config: tee_emulator::Config = read_toml(&path)?;
            let own = Some(folder.join(&config.binary)).filter(|own| own.exists());
            let binary =
                aggregator.or(own).unwrap_or(env::current_exe()?.with_file_name("").join(&config.binary));
            run_node(tee_emulator::Config { binary, ..config }).await
        }
    }
}

async fn run_node(config: tee_emulator::Config) -> Result<()> {
    let host: node::NodeConfig = read_host(&config)?;
    ensure!(
        host.id != deployment::NO_NUMBER,
        "this node has no number yet: once the ledger runs, give `tally machine replace {}` again",
        host.machine
    );
    wait_for_room(&host.folder, &host.listen_host, || host.callers.identity()).await?;
    let launcher = std::sync::Arc::new(launcher::KeptBuilds::new(config.clone(), &host.folder)?);
    on_one_thread(async move || node::run(host, read_trust(&config)?, launcher).await).await
}

/// One thread is enough to move messages, and costs less than several. The disk and the enclave have their own.
async fn on_one_thread(host: impl AsyncFnOnce() -> Result<()> + Send + 'static) -> Result<()> {
    let runtime = || tokio::runtime::Builder::new_current_thread().enable_all().build();
    tokio::task::spawn_blocking(move || runtime()?.block_on(host())).await?
}

fn read_host<T: DeserializeOwned>(config: &tee_emulator::Config) -> Result<T> {
    serde_json::from_slice(&read(&config.host)?)
        .with_context(|| format!("cannot understand {}", config.host.display()))
}

fn read_trust(config: &tee_emulator::Config) -> Result<Trust> {
    protocol::decode(&read(&config.trust)?)
        .with_context(|| format!("cannot understand {}", config.trust.display()))
}
