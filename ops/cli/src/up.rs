//! `tally up`: runs nodes, starts again any that die, and follows the topology as groups come and go.

use std::{env, fs, path::PathBuf, thread, time::Duration};

use anyhow::{Result, bail};
use deployment::{Binaries, Cluster, MachineFolder, Process};
use futures_util::{StreamExt, stream::FuturesUnordered};
use tokio::time::{Instant, sleep, timeout};

use crate::{output::say, target::Folder};

const POLL: Duration = Duration::from_millis(100);
const FOLLOW_EVERY: Duration = Duration::from_millis(500);
/// After this, a whole cluster that is not ready is reported, and left running.
const READY_WITHIN: Duration = Duration::from_secs(60);
/// Doubles while a node keeps dying. A start that outlasts the longest pause resets it.
const FIRST_PAUSE: Duration = Duration::from_millis(250);
const LONGEST_PAUSE: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    folder: Folder,
    /// Run only this machine's roles. A machine's own folder can be given as --dir instead
    #[arg(long, value_name = "NAME")]
    machine: Option<String>,
    /// What chips launch, if their folder has no tally-aggregator of its own [default: the tally-aggregator beside this program]
    #[arg(long, value_name = "BINARY")]
    aggregator: Option<PathBuf>,
}

pub async fn run(args: Args) -> Result<()> {
    let mut binaries = Binaries::current()?;
    binaries.aggregator = args.aggregator.unwrap_or(binaries.aggregator);
    match machine_folder(&args.folder, args.machine.as_deref())? {
        Some(folder) => {
            folder.require_no_second_log()?;
            let nodes = folder.nodes()?.into_iter();
            let processes: Vec<_> =
                nodes.map(|node| Process::new(node, folder.clone(), binaries.clone())).collect();
            let follow = || {
                let nodes = folder.nodes()?;
                processes.iter().for_each(|process| process.dismiss_unless_among(&nodes));
                Ok(Vec::new())
            };
            // Nobody may be watching, and a role whose disk fails must not take the others with it. So no death is an error.
            let announce = async {
                for process in &processes {
                    say!("Started {}. Its log is {}", process.node().name, process.log_path().display());
                }
                Ok(())
            };
            until_told_to_stop(&processes, announce, follow).await
        }
        None => {
            let deployment = args.folder.open()?;
            deployment.require_no_second_log()?;
            deployment.give_issuers_a_register()?;
            let cluster = Cluster::new(deployment, binaries)?;
            let startup = become_ready(&cluster, &args.folder);
            until_told_to_stop(cluster.processes(), startup, || cluster.follow_topology()).await
        }
    }
}

/// The one machine to run, or `None` for all of them.
fn machine_folder(folder: &Folder, name: Option<&str>) -> Result<Option<MachineFolder>> {
    let own = MachineFolder::at(&folder.dir);
    let own = own.or_else(|| MachineFolder::at(folder.dir.join("machines").join(name?)));
    own.iter().try_for_each(MachineFolder::require_bridged)?;
    let Some(name) = name else { return Ok(own) };
    match own {
        Some(found) if found.nodes()?.iter().all(|node| node.machine == name) => Ok(Some(found)),
        _ => bail!("{} holds no machine named {name}", folder.dir.display()),
    }
}

/// It ends if `startup` fails. After that it restarts the nodes that die,
/// and `follow` dismisses the nodes that have gone, and gives those that have come.
async fn until_told_to_stop<'a>(
    first: &'a [Process],
    startup: impl Future<Output = Result<()>>,
    follow: impl Fn() -> Result<Vec<&'a Process>>,
) -> Result<()> {
    let (told_to_stop, mut processes) = (platform::shutdown_signal(), Vec::from_iter(first));
    let work = async {
        first.iter().try_for_each(Process::start)?;
        startup.await?;
        let mut keeping: FuturesUnordered<_> = first.iter().map(keep_alive).collect();
        while !keeping.is_empty() {
            timeout(FOLLOW_EVERY, keeping.next()).await.ok();
            // A file that is being copied or edited is no reason to stop what is serving.
            for process in follow().unwrap_or_default() {
                start(process, "").await;
                processes.push(process);
                keeping.push(keep_alive(process));
            }
        }
        Ok(())
    };
    let outcome = tokio::select! {
        outcome = work => outcome,
        () = told_to_stop => Ok(()),
    };
    thread::scope(|scope| processes.iter().for_each(|process| drop(scope.spawn(|| process.stop()))));
    outcome.inspect(|()| say!("\nStopped. The data is kept for the next `tally up`."))
}

async fn become_ready(cluster: &Cluster, folder: &Folder) -> Result<()> {
    let (deployment, dir) = (cluster.deployment(), folder.option());
    let logs = folder.dir.join("machines/*/logs");
    say!("Starting {} nodes. Their logs are in {}", cluster.processes().len(), logs.display());
    let readiness = cluster.wait_until_ready(READY_WITHIN).await;
    // A full disk is no reason to stop what is serving.
    if let Err(error) = deployment.note_its_log() {
        say!("{error:#}");
    }
    if let Err(delay) = readiness {
        cluster.check_alive()?;
        say!("Still running, but {delay}");
        return Ok(());
    }
    say!("Ready at https://{}", deployment.fronts()?.join(" and https://"));
    for relay in deployment.relays()? {
        say!("Phones can call the relay at https://{relay}");
    }
    for issuer in deployment.issuers()? {
        say!("Phones get their tokens at https://{issuer}");
    }
    say!("Ctrl-C stops it. In another terminal:");
    say!("  tally build publish{dir} --commit {}", source_commit());
    say!("  tally model publish{dir} --version 1 models/1");
    say!("  tally job create{dir} examples/jobs/warning-rate-by-region.sql");
    say!("  tally status{dir}");
    say!("  tally console{dir}");
    Ok(())
}

/// Shell words for the commit that these programs were built from. A package records it; a clone has to be asked.
fn source_commit() -> String {
    let recorded = env::current_exe()
        .and_then(|tally| fs::read_to_string(tally.with_file_name("../share/tally/COMMIT")));
    recorded.map_or("\"$(git rev-parse HEAD)\"".into(), |commit| commit.trim().into())
}

/// Until it is dismissed.
async fn keep_alive(process: &Process) {
    let (mut started, mut pause) = (Instant::now(), FIRST_PAUSE);
    while !process.is_dismissed() {
        sleep(POLL).await;
        let Err(death) = process.check_alive() else { continue };
        if started.elapsed() > LONGEST_PAUSE {
            pause = FIRST_PAUSE;
        }
        say!("{death}");
        sleep(pause).await;
        start(process, " again").await;
        (started, pause) = (Instant::now(), LONGEST_PAUSE.min(pause * 2));
    }
    say!("Stopped {} for good.", process.node().name);
}

async fn start(process: &Process, again: &str) {
    while let Err(error) = process.start() {
        say!("{error:#}");
        sleep(LONGEST_PAUSE).await;
    }
    say!("Started {}{again}.", process.node().name);
}
