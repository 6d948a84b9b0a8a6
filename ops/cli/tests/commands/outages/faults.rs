//! Each fault: how it is caused, how it should show, and how it is mended.

use std::{
    fs::{self, File},
    io::{self, ErrorKind},
    path::PathBuf,
    sync::atomic::Ordering::Relaxed,
    time::Duration,
};

use deployment::{Binaries, Role, read_toml};
use protocol::{Entry, MAX_ENDORSED_DAYS, Model};
use rcgen::{CertificateParams, DnType, Issuer, KeyPair, date_time_ymd};
use tokio::time::sleep;

use self::Fault::*;
use super::stage::{Stage, disk_of};
use crate::{
    running::{persist, wait_until_offered},
    site::{TALLY, repository},
};

const TWO_AGGREGATORS: [&str; 2] = ["aggregator-0-1", "aggregator-0-2"];
const TWO_LEDGERS: [&str; 2] = ["ledger-1", "ledger-2"];
const TWO_WITNESSES: [&str; 2] = ["witness-1", "witness-2"];
const RELAYS_CERTIFICATE: &str = "machines/relay-1/relay-ed25519.pem";
const ISSUERS_CONFIG: &str = "machines/issuer-1/issuer.toml";

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    PhonesShutOut,
    RelayDown,
    RelayCutOff,
    ExpiredCertificate,
    FrontFrozen,
    FrontCutOffFromGroup,
    FrontCutOffFromLedger,
    IssuerDown,
    AccountServiceDown,
    GroupMajorityDown,
    GroupDisksFull,
    AnotherBuild,
    GroupCutOffFromLedger,
    LedgerMajorityDown,
    WitnessesDown,
    WitnessesCutOff,
    WitnessDisksFull,
    WrongClocks,
    NoKey,
    ExpiredEndorsements,
}

impl Fault {
    /// The alert that must page, the words that `tally status` must put first, and whether new phones fail at once.
    pub fn signs(self) -> (&'static str, &'static str, bool) {
        match self {
            GroupMajorityDown => {
                ("TallyNoLeader", "aggregator-0-1 does not answer, aggregator-0-2 does not answer", true)
            }
            GroupCutOffFromLedger => {
                ("TallyReleaseOverdue", "group 0 is serving, but it cannot reach the ledger", false)
            }
            PhonesShutOut => ("TallyUploadsStopped", "no upload has been saved for", true),
            RelayDown => ("TallyNoRelay", "no relay is up", true),
            RelayCutOff => ("TallyNoRelay", "relay-1: it can reach no front", true),
            ExpiredCertificate => {
                ("TallyCertificateExpired", "relay-1: its certificate relay-ed25519.pem has expired", true)
            }
            FrontFrozen => ("TallyNoFront", "no front is up", true),
            FrontCutOffFromGroup => ("TallyFrontCutOff", "front-1 cannot reach group 0", true),
            FrontCutOffFromLedger => ("TallyFrontCutOff", "front-1 cannot reach the ledger", false),
            IssuerDown => ("TallyNoIssuer", "the issuer is down", true),
            AccountServiceDown => ("TallyTokensRefused", "the account service gives no verdict", true),
            GroupDisksFull => ("TallyDiskFull", "the disk is full on aggregator-0-1, aggregator-0-2", true),
            AnotherBuild => ("TallyMixedBuilds", "group 0 runs different builds", false),
            LedgerMajorityDown => ("TallyNoLeader", "no answer from ledger-1, ledger-2", false),
            WitnessesDown => ("TallyTooFewWitnesses", "no answer from witness-1, witness-2", true),
            WitnessesCutOff => ("TallyTimeStopped", "the ledger can publish nothing", false),
            WitnessDisksFull => ("TallyTimeStopped", "its disk", true),
            WrongClocks => {
                ("TallyClockWrong", "the clock is wrong on witness-1, witness-2, witness-3", false)
            }
            NoKey => ("TallyNoOffer", "group 0 has given no usable key", true),
            ExpiredEndorsements => ("TallyEndorsementsExpired", "ask the endorsers", true),
        }
    }

    /// What must have happened before the fault.
    pub async fn prepare(self, stage: &Stage) {
        match self {
            PhonesShutOut => {
                while stage.phones.saved.load(Relaxed) < 900 {
                    stage.check_in().await.ok();
                    sleep(Duration::from_millis(50)).await;
                }
            }
            GroupCutOffFromLedger => {
                let sql = fs::read_to_string(repository("examples/jobs/warnings-by-region.sql")).unwrap();
                fs::write(
                    stage.site.path("job.sql"),
                    sql.replace("OPTIONS (", "OPTIONS (start = 'next hour', "),
                )
                .unwrap();
                let created = persist(async || stage.site.run("job create job.sql")).await;
                let id = created.lines().find_map(|line| line.strip_prefix("id")).unwrap().trim();
                let now = stage.phones.now();
                stage.skip((front::api::earliest_start(now).0 - protocol::Slot::at(now).0).into());
                wait_until_offered(&stage.site, id.parse().unwrap()).await;
            }
            // As with real endorsers, whose keys the ledger does not hold. It would renew the trial ones' for them.
            ExpiredEndorsements => let_the_ledger_renew_endorsements(stage, false).await,
            _ => {}
        }
    }

    pub async fn cause(self, stage: &Stage) {
        let kill = |names: &[&str]| names.iter().for_each(|name| stage.node(name).kill());
        match self {
            PhonesShutOut => stage.phones.are_shut_out.store(true, Relaxed),
            RelayDown => kill(&["relay-1"]),
            IssuerDown => kill(&["issuer-1"]),
            GroupMajorityDown => kill(&TWO_AGGREGATORS),
            LedgerMajorityDown => kill(&TWO_LEDGERS),
            WitnessesDown => kill(&TWO_WITNESSES),
            FrontFrozen => stage.node("front-1").pause(),
            RelayCutOff | FrontCutOffFromGroup | FrontCutOffFromLedger | WitnessesCutOff => {
                self.set_cut(stage, true)
            }
            WrongClocks => stage.set_witnesses_wrong_by(30 * 86_400),
            ExpiredCertificate => {
                replace(stage, RELAYS_CERTIFICATE, &expired_certificate(stage));
                // A running server refuses to change to an expired certificate.
                stage.node("relay-1").restart().unwrap();
            }
            AccountServiceDown => {
                let mut config: issuer::Config = read_toml(&path(stage, ISSUERS_CONFIG)).unwrap();
                let address = format!("{}:1", stage.site.loopback.address());
                config.accounts = issuer::Accounts::Service { address, ca_pem: None };
                replace(stage, ISSUERS_CONFIG, &toml::to_string(&config).unwrap());
                stage.node("issuer-1").restart().unwrap();
            }
            AnotherBuild => {
                let (mut binaries, other) = (Binaries::beside(TALLY), stage.site.path("another-build"));
                fs::copy(&binaries.aggregator, &other).unwrap();
                fs::write(&other, [fs::read(&other).unwrap(), vec![0]].concat()).unwrap();
                binaries.aggregator = other;
                // With nowhere to keep its triple's build, the node cannot fetch that and mend itself.
                start_afresh(stage, binaries, |builds| fs::write(builds, "").unwrap());
            }
            GroupDisksFull => {
                TWO_AGGREGATORS.iter().for_each(|name| fill_disk(stage, name));
            }
            WitnessDisksFull => {
                TWO_WITNESSES.iter().for_each(|name| fill_disk(stage, name));
                // A witness writes its copy only when the log grows, and until then time is not held up.
                let entry = Entry::Model(Model { version: 1, files: [].into() });
                stage.site.deployment().ledger().unwrap().append(&[entry]).await.ok();
            }
            GroupCutOffFromLedger => {
                self.set_cut(stage, true);
                stage.skip(27);
            }
            NoKey => {
                self.set_cut(stage, true);
                stage.skip(4 * 24);
            }
            ExpiredEndorsements => stage.skip(24 * u64::from(MAX_ENDORSED_DAYS + 1)),
        }
    }

    pub async fn mend(self, stage: &Stage) {
        match self {
            PhonesShutOut => stage.phones.are_shut_out.store(false, Relaxed),
            RelayDown | IssuerDown | GroupMajorityDown | LedgerMajorityDown | WitnessesDown => {
                stage.cluster.start_all().unwrap();
            }
            FrontFrozen => stage.node("front-1").resume(),
            RelayCutOff
            | FrontCutOffFromGroup
            | FrontCutOffFromLedger
            | WitnessesCutOff
            | NoKey
            | GroupCutOffFromLedger => self.set_cut(stage, false),
            WrongClocks => stage.set_witnesses_wrong_by(0),
            ExpiredCertificate => put_back(stage, RELAYS_CERTIFICATE),
            AccountServiceDown => {
                put_back(stage, ISSUERS_CONFIG);
                let file = path(stage, ISSUERS_CONFIG);
                let mut config: issuer::Config = read_toml(&file).unwrap();
                config.accounts_revision += 1;
                fs::write(file, toml::to_string(&config).unwrap()).unwrap();
                stage.node("issuer-1").restart().unwrap();
            }
            AnotherBuild => start_afresh(stage, Binaries::beside(TALLY), |_| {}),
            // Nothing is restarted.
            GroupDisksFull => {
                TWO_AGGREGATORS.iter().for_each(|name| fs::remove_file(filler(stage, name)).unwrap())
            }
            WitnessDisksFull => {
                TWO_WITNESSES.iter().for_each(|name| fs::remove_file(filler(stage, name)).unwrap())
            }
            ExpiredEndorsements => let_the_ledger_renew_endorsements(stage, true).await,
        }
    }

    fn set_cut(self, stage: &Stage, is_cut: bool) {
        let (from, to) = match self {
            RelayCutOff => (Role::Relay, Role::Front),
            FrontCutOffFromGroup => (Role::Front, Role::Aggregator),
            FrontCutOffFromLedger => (Role::Front, Role::Ledger),
            WitnessesCutOff => (Role::Ledger, Role::Witness),
            GroupCutOffFromLedger => (Role::Aggregator, Role::Ledger),
            // The ledger asks groups for their keys.
            NoKey => (Role::Ledger, Role::Aggregator),
            _ => unreachable!("{self:?} cuts no link"),
        };
        stage.set_cut(from, to, is_cut);
    }
}

/// Gives the ledger's replicas the trial endorsers' keys, or takes them away.
async fn let_the_ledger_renew_endorsements(stage: &Stage, may_renew: bool) {
    let mut secrets: toml::Table = read_toml(&path(stage, "admin/trial-endorsers.toml")).unwrap();
    let seeds: Vec<platform::Seed> = secrets.remove("seeds").unwrap().try_into().unwrap();
    for ledger in stage.cluster.with_role(Role::Ledger) {
        let path = stage.site.deployment().machine(&ledger.node().machine).config(Role::Ledger);
        let trial_endorsers = if may_renew { seeds.clone() } else { Vec::new() };
        let config = ledger::Config { trial_endorsers, ..read_toml(&path).unwrap() };
        fs::write(path, toml::to_string(&config).unwrap()).unwrap();
        ledger.restart().unwrap();
    }
    stage.until_healthy().await;
}

/// Restarts a node with no data. `prepare` is given the place, now empty, where it keeps the builds that it fetches.
fn start_afresh(stage: &Stage, binaries: Binaries, prepare: impl FnOnce(PathBuf)) {
    let node = stage.node(TWO_AGGREGATORS[1]);
    node.kill();
    let builds = node.data_folder().with_extension("builds");
    fs::remove_dir_all(node.data_folder()).unwrap();
    fs::remove_dir_all(&builds).or_else(|_| fs::remove_file(&builds)).ok();
    prepare(builds);
    node.set_binaries(binaries);
    node.start().unwrap();
}

/// The relay's own certificate, from the same authority and for the same key, but of last century.
fn expired_certificate(stage: &Stage) -> String {
    let key = |name: &str| KeyPair::from_pem(&fs::read_to_string(path(stage, name)).unwrap()).unwrap();
    let mut authority = CertificateParams::default();
    let name = format!("Tally {}", stage.site.deployment().trust().unwrap().deployment);
    authority.distinguished_name.push(DnType::CommonName, name);
    let mut own = CertificateParams::new([stage.site.loopback.address()]).unwrap();
    own.not_after = date_time_ymd(1999, 1, 1);
    let authority = Issuer::new(authority, key("admin/ca-key.pem"));
    own.signed_by(&key(&RELAYS_CERTIFICATE.replace(".pem", ".key")), &authority).unwrap().pem()
}

fn fill_disk(stage: &Stage, node: &str) {
    let filled = io::copy(&mut io::repeat(1), &mut File::create(filler(stage, node)).unwrap());
    assert_eq!(filled.unwrap_err().kind(), ErrorKind::StorageFull);
}

fn filler(stage: &Stage, node: &str) -> PathBuf {
    assert!(std::env::var_os("MAY_MOUNT").is_some(), "this would fill the machine's own disk");
    disk_of(stage.node(node)).join("filler")
}

fn replace(stage: &Stage, name: &str, text: &str) {
    fs::rename(path(stage, name), stage.site.path("kept")).unwrap();
    fs::write(path(stage, name), text).unwrap();
}

fn put_back(stage: &Stage, name: &str) {
    fs::rename(stage.site.path("kept"), path(stage, name)).unwrap();
}

fn path(stage: &Stage, name: &str) -> PathBuf {
    stage.site.deployment().path().join(name)
}
