//! `tally monitoring`.

mod results;

use std::{
    fs::{self, File},
    io::Write,
    os::unix::fs::OpenOptionsExt,
    path::{PathBuf, absolute},
};

use anyhow::{Context, Result};
use deployment::{Deployment, Node, Operator, Role, Service};
use front::api::Client;

use crate::{files::read_text, output::say, target::Folder};

const ALERTS: &str = include_str!("../../../deploy/alerts.yml");
const RESULT_ALERTS: &str = include_str!("../../../deploy/result-alerts.yml");
const DASHBOARD: &str = include_str!("../../../deploy/dashboard.json");
const RESULTS: &str = "results.json";

#[derive(clap::Args)]
pub struct Args {
    /// Where to write Prometheus's configuration, the alert rules, and a dashboard for Grafana
    #[arg(value_name = "OUTPUT")]
    output: PathBuf,
    /// Scrape and chart jobs' results too, with the reader's token in this file. Whoever can query Prometheus can then read them
    #[arg(long, value_name = "FILE")]
    results_token: Option<PathBuf>,
    #[command(flatten)]
    folder: Folder,
}

pub async fn run(args: &Args) -> Result<()> {
    let deployment = args.folder.open()?;
    let (others, ours): (Vec<_>, Vec<_>) =
        deployment.topology()?.nodes().into_iter().partition(|node| node.role.is_outside());
    let token = deployment.operator_token()?.for_metrics();
    let (name, mut roots) = (token.server_key().name(), token.server_key().root_pem());
    let mut config = format!(
        "# Made by `tally monitoring`. Make it again when machines are added or removed.
global: {{ scrape_interval: 15s, evaluation_interval: 15s }}
rule_files: [alerts.yml{}]
scrape_configs:
  - job_name: tally
    scheme: https
    tls_config: {{ ca_file: servers.pem, server_name: {name} }}
    authorization: {{ credentials_file: metrics.token }}
    static_configs:
{}  # These may belong to other parties, who are not to see a token. Each proves a key of its own.
",
        if args.results_token.is_some() { ", result-alerts.yml" } else { "" },
        targets(&ours),
    );
    for node in others {
        config += &format!("  - job_name: {:?}\n", format!("tally-{}", node.name));
        if Operator::new(&deployment)?.is_keyless_relay(&node).await {
            say!(
                "{} does not run from its folder, so it is scraped in plain HTTP, with no token.",
                node.name
            );
        } else if let Some(key) = deployment.server_key(&node)? {
            roots += &key.root_pem();
            config += "    scheme: https\n";
            config += &format!("    tls_config: {{ ca_file: servers.pem, server_name: {} }}\n", key.name());
        }
        config += "    relabel_configs: [{ target_label: job, replacement: tally-witnesses }]\n";
        config += &format!("    static_configs:\n{}", targets(&[node]));
    }
    let curl = format!(
        "url = https://{name}/metrics\nnoproxy = {name}\ncacert = {:?}\noauth2-bearer = {}\n",
        absolute(args.output.join("servers.pem"))?,
        token.reveal()
    );
    let mut files = vec![
        ("alerts.yml", ALERTS.to_owned()),
        ("dashboard.json", DASHBOARD.to_owned()),
        ("servers.pem", roots),
    ];
    let mut secrets = vec![("metrics.token", token.reveal().to_owned()), ("metrics.curlrc", curl)];
    if let Some(token) = &args.results_token {
        config += &results_job(&ours);
        files.extend([
            ("result-alerts.yml", RESULT_ALERTS.to_owned()),
            ("ca.pem", read_text(&deployment.ca_path())?),
        ]);
        let token = read_text(token)?;
        match results_dashboard(&deployment, &token).await {
            Ok(dashboard) => files.push((RESULTS, dashboard)),
            Err(why) => eprintln!("{RESULTS} is not written, since the jobs cannot be listed: {why:#}"),
        }
        secrets.push(("results.token", token));
    }
    files.push(("prometheus.yml", config));
    let write = || {
        fs::create_dir_all(&args.output)?;
        files.iter().try_for_each(|(name, text)| fs::write(args.output.join(name), text))?;
        let mut secret = File::options();
        secret.write(true).create(true).truncate(true).mode(0o600);
        secrets
            .iter()
            .try_for_each(|(name, text)| secret.open(args.output.join(name))?.write_all(text.as_bytes()))
    };
    write().with_context(|| format!("cannot write to {}", args.output.display()))?;
    say!("Start Prometheus with: prometheus --config.file={}", args.output.join("prometheus.yml").display());
    say!("Its token, in metrics.token, can read the nodes' metrics and nothing else.");
    for (name, _) in files.iter().filter(|(name, _)| name.ends_with(".json")) {
        say!("In Grafana, import {}", args.output.join(name).display());
    }
    Ok(())
}

async fn results_dashboard(deployment: &Deployment, token: &str) -> Result<String> {
    let token = token.trim().parse().context("the token given is not one")?;
    let client = Client::new(deployment.fronts()?, deployment.tls()?, token);
    Ok(results::dashboard(&results::jobs(&client, &deployment.trust()?).await?))
}

/// Every front serves the same results. All are scraped, so that the loss of one leaves no gap.
fn results_job(nodes: &[Node]) -> String {
    let target = |front: &Node| {
        let (address, name) = (front.address(Service::Main), format!("the API of {}", front.name));
        format!("      - {{ targets: [{address:?}], labels: {{ node: {name:?} }} }}\n")
    };
    let targets: String = nodes.iter().filter(|node| node.role == Role::Front).map(target).collect();
    format!(
        "  - job_name: tally-results
    scheme: https
    metrics_path: /api/metrics
    tls_config: {{ ca_file: ca.pem }}
    authorization: {{ credentials_file: results.token }}
    static_configs:
{targets}"
    )
}

fn targets(nodes: &[Node]) -> String {
    let target = |node: &Node| {
        let group = node.group.map(|group| format!(", group: \"{group}\"")).unwrap_or_default();
        let (address, name, role) = (node.address(Service::Status), &node.name, node.role);
        format!("      - {{ targets: [{address:?}], labels: {{ node: {name:?}, role: {role}{group} }} }}\n")
    };
    nodes.iter().map(target).collect()
}
