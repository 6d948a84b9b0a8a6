//! `tally run`: one node, in the foreground. `tally up`, or a service manager, starts it.

mod full_disk;
mod launcher;

use std::{
    env, fs,
    path::{Path, PathBuf, absolute},
};

use anyhow::{Context, Result, bail, ensure};
use deployment::{Core, Role, kept_build, read_toml};
use protocol::{Hash, Trust};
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
            wait_for_room(&config.folder, &config.listen_status, || {
                config.callers.identity(config.token.plain_text())
            })
            .await?;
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
            if config.host.ends_with(Core::Segments.host_file()) {
                return run_node(tee_emulator::Config { binary, ..config }).await;
            }
            let host: aggregator_host::HostConfig = read_host(&config)?;
            wait_for_room(&host.folder, &host.listen_host, || host.callers.identity(host.token.plain_text()))
                .await?;
            let config = tee_emulator::Config { binary: build_for(&host.folder, binary)?, ..config };
            on_one_thread(async move || {
                let (trust, (_enclave, socket)) = (read_trust(&config)?, tee_emulator::launch(&config)?);
                aggregator_host::run(host, trust, socket).await
            })
            .await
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
    wait_for_room(&host.folder, &host.listen_host, || host.callers.identity(host.token.plain_text())).await?;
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

/// A build cannot unseal another's files, and takes them for a corrupt disk. A whole group that was rebuilt and
/// restarted would so lose every open slot. The host therefore notes, beside the data, which build it is for, and keeps
/// a copy of that build. It returns the copy if another build has been `installed` since.
fn build_for(data: &Path, installed: PathBuf) -> Result<PathBuf> {
    let (note, kept) = (data.with_extension("build"), absolute(kept_build(data))?);
    let has_kept = |build| fs::read(&kept).is_ok_and(|copy| Hash::of(&copy) == build);
    let has_data = fs::read_dir(data).is_ok_and(|mut files| files.next().is_some());
    let binary = read(&installed);
    let noted = fs::read_to_string(&note).ok().and_then(|text| owner_in(&text));
    if let Some(owner) = noted.filter(|_| has_data)
        && !binary.as_ref().is_ok_and(|binary| Hash::of(binary) == owner)
    {
        if has_kept(owner) {
            let (build, installed) = (owner.short(), installed.display());
            tracing::warn!("the data is sealed to build {build}, so its copy runs in place of {installed}");
            return Ok(kept);
        }
        binary?;
        bail!(
            "{} is sealed to build {owner}, and {} is another build, which cannot read it. Run the old build \
             with --aggregator (if it was published, fronts serve it under /v1/blobs/). Or, to give up this \
             replica's counts, move that folder away",
            absolute(data)?.display(),
            installed.display(),
        );
    }
    let binary = binary?;
    let build = Hash::of(&binary);
    if noted != Some(build) {
        platform::create_folder(&note.with_file_name(""))?;
        platform::replace_file(&note, note_of(build).as_bytes())?;
    }
    // A disk that is nearly full must not keep the replica down. The next start tries again.
    if !has_kept(build)
        && let Err(error) = platform::replace_file(&kept, &binary)
    {
        tracing::warn!("no copy of the build is kept, so do not replace it: {error:#}");
    }
    Ok(installed)
}

/// The build is written twice, so that a damaged note counts as none. Taken for another build's, it would keep the
/// replica down until somebody came.
fn note_of(build: Hash) -> String {
    format!("{build}\n{build}\n")
}

fn owner_in(note: &str) -> Option<Hash> {
    note.lines().next()?.parse().ok().filter(|owner| note == note_of(*owner))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn f11_no_flipped_bit_makes_a_note_name_another_build() {
        let build = Hash::of(b"a build");
        assert_eq!(owner_in(&note_of(build)), Some(build));
        for bit in 0..8 * note_of(build).len() {
            let mut note = note_of(build).into_bytes();
            note[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(owner_in(&String::from_utf8_lossy(&note)), None);
        }
    }
}
