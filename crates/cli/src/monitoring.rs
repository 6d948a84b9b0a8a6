//! `tally monitoring`.

use std::{
    fs::{self, File},
    io::Write,
    os::unix::fs::OpenOptionsExt,
    path::PathBuf,
};

use anyhow::{Context, Result};
use deployment::{Node, Service};

use crate::{output::say, target::Folder};

const ALERTS: &str = include_str!("../../../deploy/alerts.yml");

#[derive(clap::Args)]
pub struct Args {
    /// Where to write prometheus.yml, alerts.yml and metrics.token
    #[arg(value_name = "OUTPUT")]
    output: PathBuf,
    #[command(flatten)]
    folder: Folder,
}

pub fn run(args: &Args) -> Result<()> {
    let deployment = args.folder.open()?;
    let (others, ours): (Vec<_>, Vec<_>) =
        deployment.topology()?.nodes().into_iter().partition(|node| node.role.is_outside());
    let config = format!(
        "# Made by `tally monitoring`. Make it again when machines are added or removed.
global: {{ scrape_interval: 15s, evaluation_interval: 15s }}
rule_files: [alerts.yml]
scrape_configs:
  - job_name: tally
    authorization: {{ credentials_file: metrics.token }}
    static_configs:
{}  # Witnesses and relays belong to other parties, who are not to see a token.
  - job_name: tally-witnesses
    static_configs:
{}",
        targets(&ours),
        targets(&others)
    );
    let token = deployment.operator_token()?.for_metrics();
    let write = || {
        fs::create_dir_all(&args.output)?;
        fs::write(args.output.join("prometheus.yml"), &config)?;
        fs::write(args.output.join("alerts.yml"), ALERTS)?;
        let mut secret = File::options();
        secret.write(true).create(true).truncate(true).mode(0o600);
        secret.open(args.output.join("metrics.token"))?.write_all(token.reveal().as_bytes())
    };
    write().with_context(|| format!("cannot write to {}", args.output.display()))?;
    say!("Start Prometheus with: prometheus --config.file={}", args.output.join("prometheus.yml").display());
    say!("Its token, in metrics.token, can read metrics and nothing else.");
    Ok(())
}

fn targets(nodes: &[Node]) -> String {
    let target = |node: &Node| {
        let group = node.group.map(|group| format!(", group: \"{group}\"")).unwrap_or_default();
        let (address, name, role) = (node.address(Service::Status), &node.name, node.role);
        format!("      - {{ targets: [{address:?}], labels: {{ node: {name:?}, role: {role}{group} }} }}\n")
    };
    nodes.iter().map(target).collect()
}
