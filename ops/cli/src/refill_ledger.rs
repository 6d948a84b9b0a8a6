//! `tally refill-ledger`.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use audit::{Auditor, Memory, Source};
use deployment::{Deployment, Operator, Role};
use futures_util::future::join_all;
use tlog::{Ed25519, Witnessed};
use transport::Bytes;

use crate::{audit::tls_trusting, output::say, target::Folder};

#[derive(clap::Args)]
pub struct Args {
    /// Any server of the log's public files, such as a cache or an auditor's copy [default: the first front, or any aggregator that has more]
    #[arg(long)]
    url: Option<String>,
    #[command(flatten)]
    folder: Folder,
}

pub async fn run(Args { url, folder }: Args) -> Result<()> {
    let deployment = folder.open()?;
    let (nodes, operator, policy) =
        (deployment.topology()?.nodes(), Operator::new(&deployment)?, deployment.trust()?.ledger);
    let statuses = operator.statuses(nodes.iter().filter(|node| node.role == Role::Ledger)).await;
    let published = statuses.iter().flatten().map(|status| status.log_size.unwrap_or(0)).min().unwrap_or(0);

    let aggregators =
        Vec::from_iter(nodes.iter().filter(|node| node.role == Role::Aggregator && url.is_none()));
    let notes = join_all(aggregators.iter().map(|node| operator.checkpoint(node))).await;
    let heads = aggregators
        .into_iter()
        .zip(notes)
        .filter_map(|(node, note)| Some((node, policy.verify(&note.ok()?, &Ed25519).ok()?)));
    let public = public_copy(&deployment, url, published).await;
    let public_size = public.as_ref().map_or(0, |(head, _)| head.checkpoint().size);
    let (head, missing) = match heads.max_by_key(|(_, head)| head.checkpoint().size) {
        Some((node, head)) if head.checkpoint().size > public_size => {
            let missing = operator.entries(node, published..head.checkpoint().size).await?;
            (head, missing)
        }
        _ => public?,
    };
    deployment.ledger()?.refill(head.note(), &missing).await.context("see `tally status`, and try again")?;
    say!(
        "The ledger has all {} entries of that copy, of which it lacked {}.",
        head.checkpoint().size,
        missing.len()
    );
    say!("It goes on once three witnesses have cosigned no more than that: see `tally status`.");
    Ok(())
}

/// The checkpoint at `url` or else at the first front, and its entries from number `from` on.
async fn public_copy(
    deployment: &Deployment,
    url: Option<String>,
    from: u64,
) -> Result<(Witnessed, Vec<Bytes>)> {
    let first_front = deployment.fronts()?.first().map(|front| format!("https://{front}"));
    let url = url.or(first_front).context("say where a copy of the log is, with --url")?;
    let (source, scratch) =
        (Source::new(&url, tls_trusting(Some(&deployment.ca_path()))?)?, tempfile::tempdir()?);
    let memory = Memory(scratch.path().join("checkpoint"));
    let mut copy =
        Auditor::new(deployment.trust()?, deployment.endorsers()?, source, &BTreeMap::new(), memory)?;
    let head = copy.catch_up().await.with_context(|| format!("cannot read the log at {url}"))?;
    Ok((head, copy.catalog().entries().get(from as usize..).unwrap_or_default().to_vec()))
}
