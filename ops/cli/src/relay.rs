//! `tally relay`: for a party that runs a relay in front of someone else's deployment.

use std::path::PathBuf;

use anyhow::Result;
use serving::Certificate;

use crate::target::Folder;

#[derive(clap::Args)]
pub struct Args {
    /// Only its public/ folder is read
    #[command(flatten)]
    folder: Folder,
    /// Where phones reach it, as HOST:PORT
    #[arg(long, default_value = "0.0.0.0:443")]
    listen: String,
    /// Where it serves /livez, /readyz and /metrics
    #[arg(long, default_value = "127.0.0.1:7451")]
    listen_status: String,
    /// Its own certificate chain, in PEM. It is read again when it changes
    #[arg(long, value_name = "FILE")]
    certificate: PathBuf,
    /// That certificate's key, in PEM
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// The fronts of its own region, from public/fronts.txt. The others get uploads only when these fail [default: all]
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',')]
    prefer: Vec<String>,
}

pub async fn run(Args { folder, listen, listen_status, certificate, key, prefer }: Args) -> Result<()> {
    let deployment = folder.open()?;
    let config = relay::Config {
        listen,
        listen_status,
        fronts: deployment.fronts()?,
        preferred_fronts: prefer,
        fronts_ca: deployment.ca_path(),
        trust: deployment.trust()?,
        clock_plan: None,
        status_seed: None,
        certificates: vec![Certificate { chain: certificate, key, for_addresses: false }],
    };
    platform::init_logging();
    relay::run(config).await
}
