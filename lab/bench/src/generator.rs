//! A trial's phones: threads with a core each, in as many processes as their connections need.
//!
//! A further process is sent its [`Part`], and answers with one byte once it has connected. It starts when its input ends,
//! and then writes its results.

use std::{
    io::{self, Read, Write},
    path::PathBuf,
    process::Stdio,
    sync::Arc,
    time::Instant,
};

use anyhow::{Context, Result, ensure};
use deployment::Deployment;
use fleet::workload::Workload;
use futures_util::future::try_join_all;
use protocol::{Day, Slot};
use serde::{Deserialize, Serialize};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    process::{Child, Command},
    sync::{Barrier, watch},
    task::spawn_blocking,
};

use crate::{
    Cores, Scenario,
    collection::Collection,
    cores::run_on,
    issuing::Issuing,
    load::{Load, Phase, TrueTime},
    results::Results,
    stage::Stage,
};

/// One process's share of the load.
#[derive(Serialize, Deserialize)]
struct Part {
    /// With only this process's cores for phones.
    scenario: Scenario,
    first_thread: usize,
    threads_in_all: usize,
    phases: Vec<Phase>,
    folder: PathBuf,
    clock_file: PathBuf,
    /// How long the jobs last.
    seconds: f64,
    first_slot: Slot,
    yesterday: u64,
    issued_run: Option<Day>,
}

/// Offers `phases` of `workload`, whose jobs last for `seconds`. `begin` is called once every thread has connected, and
/// `meanwhile` is told when they began.
pub(crate) async fn offer<T>(
    stage: &Stage,
    scenario: &Scenario,
    (workload, seconds): (&Arc<Workload>, f64),
    phases: &[Phase],
    begin: impl FnOnce() -> Result<()>,
    meanwhile: impl AsyncFnOnce(Instant) -> Result<T>,
) -> Result<(Results, T)> {
    let Cores { servers, phones } = &scenario.cores;
    let (threads_in_all, count) =
        scenario.generators(phases.iter().map(|phase| phase.rate).fold(0.0, f64::max));
    let part = |number: usize| {
        let threads = number * threads_in_all / count..(number + 1) * threads_in_all / count;
        Part {
            first_thread: threads.start,
            threads_in_all,
            scenario: Scenario {
                cores: Cores { servers: servers.clone(), phones: phones[threads].into() },
                ..scenario.clone()
            },
            phases: phases.into(),
            folder: stage.deployment.path().into(),
            clock_file: stage.cluster.clock_file().into(),
            seconds,
            first_slot: stage.slots.start,
            yesterday: stage.yesterday,
            issued_run: stage.issuing.as_ref().map(|issuing| issuing.run),
        }
    };
    let mut others = try_join_all((1..count).map(|number| part(number).start_process())).await?;
    let conduct = async |start: &dyn Fn() -> Instant| {
        begin()?;
        others.iter_mut().for_each(|other| other.stdin = None);
        meanwhile(start()).await
    };
    let (mut results, outcome) = part(0).offer(stage, workload, stage.issuing.as_ref(), conduct).await?;
    for other in others {
        let output = other.wait_with_output().await?;
        ensure!(output.status.success(), "a process of phones failed with {}", output.status);
        results.absorb(postcard::from_bytes(&output.stdout)?);
    }
    Ok((results, outcome))
}

/// Plays one of the further processes.
pub async fn generate() -> Result<()> {
    let (part, _): (Part, _) = postcard::from_io((io::stdin(), &mut [0; 1 << 14]))?;
    part.scenario.cores.take_phones_side()?;
    let (deployment, workload) =
        (Deployment::open(&part.folder)?, Arc::new(part.scenario.workload(part.seconds)?));
    let issuing = match part.issued_run {
        Some(run) => Some(Issuing::of(&deployment, run).await?),
        None => None,
    };
    let collection = Collection::watch(deployment, &part.scenario, &workload, part.first_slot)?;
    collection.until_offered().await?;
    let conduct = async |start: &dyn Fn() -> Instant| {
        io::stdout().write_all(b"\n")?;
        spawn_blocking(|| io::stdin().read_to_end(&mut Vec::new())).await??;
        Ok(start())
    };
    let (results, _) = part.offer(&collection, &workload, issuing.as_ref(), conduct).await?;
    Ok(postcard::to_io(&results, io::BufWriter::new(io::stdout()))?.flush()?)
}

impl Part {
    async fn start_process(self) -> Result<Child> {
        let mut command = Command::new(std::env::current_exe()?);
        command.arg("generate-for-bench").stdin(Stdio::piped()).stdout(Stdio::piped()).kill_on_drop(true);
        let mut process = command.spawn()?;
        let (input, output) = process.stdin.as_mut().zip(process.stdout.as_mut()).expect("both are piped");
        input.write_all(&postcard::to_stdvec(&self)?).await?;
        output.read_u8().await.context("a process of phones could not connect")?;
        Ok(process)
    }

    /// Once every thread has connected, `conduct` is given a function that starts them.
    async fn offer<T>(
        &self,
        collection: &Collection,
        workload: &Arc<Workload>,
        issuing: Option<&Issuing>,
        conduct: impl AsyncFnOnce(&dyn Fn() -> Instant) -> Result<T>,
    ) -> Result<(Results, T)> {
        let cores = &self.scenario.cores.phones;
        let (connected, start) = (Arc::new(Barrier::new(cores.len() + 1)), watch::Sender::new(None));
        let threads = cores.iter().zip(self.first_thread..).map(|(core, thread)| {
            let time = TrueTime::File(self.clock_file.clone());
            let load = Load::new(collection, &self.scenario, workload, thread, self.yesterday, issuing, time);
            let (connected, mut start) = (connected.clone(), start.subscribe());
            let (phases, share) = (self.phases.clone(), 1.0 / self.threads_in_all as f64);
            run_on(*core, async move || {
                let ready = load?.connect().await?;
                connected.wait().await;
                let start = start.wait_for(Option::is_some).await?.expect("it was waited for");
                Ok(ready.offer(start, &phases, share).await)
            })
        });
        let begin = || {
            let now = Instant::now();
            start.send_replace(Some(now));
            now
        };
        let conduct = async {
            connected.wait().await;
            conduct(&begin).await
        };
        let (shares, outcome) = tokio::try_join!(try_join_all(threads), conduct)?;
        let mut results = Results::default();
        shares.into_iter().for_each(|share| results.absorb(share));
        Ok((results, outcome))
    }
}
