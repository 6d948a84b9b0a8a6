//! Starting a proposer: making its parts, and running its tasks. No other module knows them all.

use std::{
    convert::Infallible,
    sync::{Arc, OnceLock},
};

use anyhow::Result;
use axum::Router;
use platform::{Clock, SteadyClock};
use tokio::{sync::watch, task::spawn_blocking};
use transport::{Limits, Party};

use crate::{
    Config,
    api::{
        blobs::Blobs,
        configuring::Settings,
        entries::Entries,
        issuer_files,
        readiness::Readiness,
        revocations::{self, Orders},
        routes::{self, Api},
        status::Monitor,
        stores::Forwarding,
    },
    blobs::{
        lost::{self, LostBlobs},
        remote,
        repair::{Repair, keep_scrubbing},
        shelves::Shelves,
        store::BlobStore,
        unstored::Unstored,
    },
    clocks::Clocks,
    election::{
        elector::Elector,
        fitness::Fitness,
        succession::{self, Succession},
    },
    leadership::{cosign::Cosigning, distance, leading::Leading, registers::Registers},
    log::{local::LocalLog, state::State},
    offers::offering::Offering,
    peers::{self, Peer},
    replication::{
        cache::{Cache, Disk},
        following::{self, Following},
        proposing::{self, Proposals},
        refill,
    },
    segments::{
        probing::{self, Prober},
        records::Records,
    },
};

/// Each costs a buffer before its token is checked, so this bounds the memory that strangers can hold.
const MAX_CONNECTIONS: usize = 4096;

/// Each part holds only parts that come before it.
struct Proposer {
    config: Arc<Config>,
    config_key: Arc<configuration::Key>,
    clocks: Arc<Clocks>,
    log: Arc<LocalLog>,
    orders: Arc<Orders>,
    elector: Arc<Elector>,
    succession: Arc<Succession>,
    fitness: Arc<Fitness>,
    disk: Arc<Disk>,
    following: Arc<Following>,
    proposals: Arc<Proposals>,
    registers: Arc<Registers>,
    cosigning: Arc<Cosigning>,
    store: Arc<BlobStore>,
    repair: Arc<Repair>,
    lost_blobs: watch::Sender<LostBlobs>,
    offering: Arc<Offering>,
    prober: Arc<Prober>,
    records: Arc<Records>,
}

/// Runs one proposer until `stop`. It fails if it cannot start, or if its disk does.
pub async fn run(config: Config, stop: impl Future<Output = ()>) -> Result<()> {
    tokio::select! {
        () = stop => Ok(()),
        failure = start(config.into()) => failure,
    }
}

async fn start(config: Arc<Config>) -> Result<()> {
    config.check()?;
    let (proposer, cache) = Proposer::open(config).await?;
    proposer.serve(cache).await
}

impl Proposer {
    async fn open(config: Arc<Config>) -> Result<(Self, Cache)> {
        let clock = SteadyClock::new(Clock::new(config.clock_plan.as_deref())?);
        let config_key = Arc::new(configuration::Key::new(config.peer_seed.bytes()));
        let (mut copy, own) =
            (State::new(Arc::new(config.trust.clone()), config_key.clone()), config.clone());
        let read_disk = move || {
            let (cache, shelves) = (Cache::open(&own, &mut copy)?, Shelves::open(&own)?);
            let log = Arc::new(LocalLog::new(copy, own.callers.clone()));
            anyhow::Ok((cache, shelves, Arc::new(Orders::open(&own, log.clone())?), log))
        };
        let (cache, shelves, orders, log) = spawn_blocking(read_disk).await??;

        let clocks = Arc::new(Clocks::new(clock));
        let prober = Arc::new(Prober::new(&config, clocks.own.inner(), log.clone()));
        let process = register::ProcessId::generate();
        let elector = Arc::new(Elector::new(config.rank(), Peer::all(&config), log.clone()));
        let succession = Arc::new(Succession::new(log.clone(), elector.clone(), process));
        let proposals = Arc::new(Proposals::new(log.clone(), elector.clone()));
        let (disk, lost_blobs) = (Arc::<Disk>::default(), watch::Sender::default());
        let proposer = Self {
            fitness: Arc::new(Fitness {
                config: config.clone(),
                succession: succession.clone(),
                shut_out: OnceLock::new(),
            }),
            following: Arc::new(Following {
                log: log.clone(),
                elector: elector.clone(),
                clocks: clocks.clone(),
                succession: succession.clone(),
            }),
            registers: Arc::new(Registers::new(&config, elector.clone())?),
            cosigning: Arc::new(Cosigning::new(
                &config,
                log.clone(),
                elector.clone(),
                proposals.clone(),
                clocks.clone(),
                disk.clone(),
            )?),
            store: Arc::new(BlobStore { shelves, elector: elector.clone() }),
            repair: Arc::default(),
            offering: Arc::new(Offering::new(
                config.clone(),
                log.clone(),
                elector.clone(),
                proposals.clone(),
                lost_blobs.subscribe(),
            )),
            records: Arc::new(Records::new(log.clone(), proposals.clone())),
            config,
            config_key,
            clocks,
            log,
            orders,
            elector,
            succession,
            disk,
            proposals,
            lost_blobs,
            prober,
        };
        Ok((proposer, cache))
    }

    async fn serve(&self, cache: Cache) -> Result<()> {
        let Self { config, log, orders, elector, .. } = self;
        let clients = transport::listen(&config.listen).await?;
        let peers = transport::listen(&config.listen_peers).await?;
        tracing::info!("serving the ledger as {} on {}", config.machine, clients.local_addr()?);

        let api = self.api();
        let (identity, heeding) = (config.identity(), revocations::heed_peers(orders, elector.peers.clone()));
        let limits = Limits { connections: MAX_CONNECTIONS, ..Limits::default() };
        tokio::select! {
            never = transport::serve_within(clients, identity, self.routes_for_clients(api.clone()), limits) => match never {},
            never = peers::serve(config, peers, self.routes_for_peers()) => match never {},
            never = heeding => match never {},
            never = revocations::keep_logging(orders, &api.settings) => match never {},
            never = self.following.follow_all() => match never {},
            never = elector.keep_electing() => match never {},
            never = Box::pin(self.lead_in_turn()) => match never {},
            never = self.fitness.stand_aside_while_unfit(log, elector) => match never {},
            never = self.succession.keep_asking() => match never {},
            never = self.keep_blobs() => match never {},
            never = self.records.run(&self.prober) => match never {},
            never = probing::keep_probing(&self.prober) => match never {},
            failure = cache.keep_writing(log, elector, &self.disk) => failure,
        }
    }

    async fn lead_in_turn(&self) -> Infallible {
        let Self {
            config, log: local, elector, fitness, succession, proposals, registers, cosigning, ..
        } = self;
        let duties = || async {
            tokio::join!(self.offering.run(), distance::give_way_while_far(elector, registers));
        };
        Leading { config, local, elector, fitness, succession, proposals, registers, cosigning }
            .run(duties)
            .await
    }

    async fn keep_blobs(&self) -> Infallible {
        let shelves = &self.store.shelves;
        let copying = self.repair.keep_copying(shelves, &self.elector, &self.succession);
        let looking = lost::keep_looking(&self.log, &self.store, &self.lost_blobs);
        tokio::join!(copying, keep_scrubbing(&self.store), looking).0
    }

    fn routes_for_clients(&self, api: Api) -> Router {
        let callers = &self.config.callers;
        let health = transport::health_routes(api.monitor.clone(), Some(callers));
        routes::router(api, callers)
            .merge(health)
            .merge(callers.guard(&[Party::Issuer], issuer_files::router(&self.config.folder)))
            .merge(callers.guard(&[Party::Aggregator], probing::router(self.prober.clone())))
            .merge(revocations::routes(self.orders.clone()))
    }

    fn routes_for_peers(&self) -> Router {
        following::routes(self.following.clone())
            .merge(refill::routes(self.log.clone()))
            .merge(proposing::routes(self.proposals.clone()))
            .merge(remote::routes(self.store.shelves.clone()))
            .merge(distance::routes(self.registers.keepers.clone()))
            .merge(revocations::routes(self.orders.clone()))
            .merge(succession::routes(self.succession.clone()))
    }

    fn api(&self) -> Api {
        let Self { config, log, elector, proposals, store, .. } = self;
        let readiness = Arc::new(Readiness {
            config: config.clone(),
            log: log.clone(),
            elector: elector.clone(),
            fitness: self.fitness.clone(),
            succession: self.succession.clone(),
            disk: self.disk.clone(),
            repair: self.repair.clone(),
        });
        Api {
            entries: Arc::new(Entries {
                log: log.clone(),
                elector: elector.clone(),
                proposals: proposals.clone(),
                readiness: readiness.clone(),
            }),
            blobs: Arc::new(Blobs {
                log: log.clone(),
                proposals: proposals.clone(),
                readiness: readiness.clone(),
                store: store.clone(),
                unstored: Arc::new(Unstored::new(log.clone(), store.clone())),
            }),
            settings: Arc::new(Settings {
                log: log.clone(),
                elector: elector.clone(),
                proposals: proposals.clone(),
                readiness: readiness.clone(),
                callers: config.callers.clone(),
                key: self.config_key.clone(),
                changing: Arc::default(),
            }),
            orders: self.orders.clone(),
            records: self.records.clone(),
            forwarding: Arc::new(Forwarding::new(config.clone(), log.clone())),
            monitor: Arc::new(Monitor {
                config: config.clone(),
                log: log.clone(),
                clocks: self.clocks.clone(),
                elector: elector.clone(),
                fitness: self.fitness.clone(),
                readiness: readiness.clone(),
                registers: self.registers.clone(),
                cosigning: self.cosigning.clone(),
                offering: self.offering.clone(),
                prober: self.prober.clone(),
                shelves: store.shelves.clone(),
                repair: self.repair.clone(),
                lost_blobs: self.lost_blobs.subscribe(),
                requests: Arc::default(),
            }),
            readiness,
        }
    }
}
