//! `tally run`: one node, in the foreground. `tally up`, or a service manager, starts it.

use std::{
    env,
    path::{PathBuf, absolute},
};

use anyhow::{Context, Result};
use deployment::{Role, read_toml};

#[derive(clap::Args)]
pub struct Args {
    /// witness, ledger, aggregator or front
    role: Role,
    /// Its configuration. Paths in it are relative to its folder
    config: PathBuf,
    /// What the chip launches [default: the configuration's `binary`, looked for beside this program]
    #[arg(long, value_name = "BINARY")]
    aggregator: Option<PathBuf>,
}

pub async fn run(args: Args) -> Result<()> {
    host::init_logging();
    let (path, aggregator) = (absolute(args.config)?, args.aggregator.map(absolute).transpose()?);
    let folder = path.with_file_name("");
    env::set_current_dir(&folder).with_context(|| format!("cannot enter {}", folder.display()))?;
    match args.role {
        Role::Witness => witness::run(read_toml(&path)?).await,
        Role::Ledger => ledger::run(read_toml(&path)?).await,
        Role::Front => front::run(read_toml(&path)?).await,
        Role::Aggregator => {
            let config: chip::Config = read_toml(&path)?;
            let binary = aggregator.unwrap_or(env::current_exe()?.with_file_name("").join(&config.binary));
            chip::run(chip::Config { binary, ..config }).await
        }
    }
}
