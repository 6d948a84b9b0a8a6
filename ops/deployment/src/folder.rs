//! Reading what [`init`](crate::init) wrote. Each file is read when it is needed, so an engineer can work with
//! `public/` and one token, and a machine with its own folder. What is missing is an error, and is never made anew.

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf, absolute},
    str::FromStr,
    sync::Arc,
};

use anyhow::{Context, Result, ensure};
use front::api;
use ledger_client::Ledger;
use platform::Seed;
use protocol::Trust;
use serving::Certificates;
use tee_emulator::Vendor;
use transport::{BearerToken, NotABearerToken, RoleToken};

use crate::{
    Machine, Node, Role, Service, Topology,
    files::{read, read_toml},
};

pub(crate) const TRUST: &str = "public/trust.toml";
pub(crate) const CA: &str = "public/ca.pem";
pub(crate) const FRONTS: &str = "public/fronts.txt";
pub(crate) const ISSUER: &str = "public/issuer.txt";
pub(crate) const ACCOUNTS: &str = "admin/accounts.toml";
pub(crate) const RELAYS: &str = "public/relays.txt";
const SCHEMA: &str = "public/schema.toml";
const LOG_CACHE: &str = "log-cache";
pub(crate) const TOPOLOGY: &str = "admin/topology.toml";
pub(crate) const CA_KEY: &str = "admin/ca-key.pem";
pub(crate) const VENDOR: &str = "admin/vendor.toml";
pub(crate) const WITNESSES: &str = "public/witnesses.toml";
pub(crate) const MOVES: &str = "admin/moves.txt";
pub(crate) const OPERATOR: &str = "operator";
const MACHINE: &str = "machine.toml";

/// A deployment's folder, or the part of it that its user was given.
#[derive(Clone, Debug)]
pub struct Deployment {
    pub(crate) path: PathBuf,
}

/// One machine's folder. Paths in its configurations are relative to it.
#[derive(Clone, Debug)]
pub struct MachineFolder {
    pub(crate) path: PathBuf,
}

impl Deployment {
    /// The deployment in `folder`, unless it needs the bridge.
    pub fn open(folder: impl AsRef<Path>) -> Result<Self> {
        let path = absolute(folder)?;
        ensure!(
            path.join(TRUST).exists(),
            "there is no deployment in {} (it has no {TRUST}); give --dir the folder that has public/ in it, or make a new one with `tally init`",
            path.display()
        );
        let deployment = Self { path };
        deployment.require_bridged()?;
        Ok(deployment)
    }

    /// Where it is.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Its roots of trust.
    pub fn trust(&self) -> Result<Trust> {
        read_toml(&self.path.join(TRUST))
    }

    /// Its fronts, as `host:port`.
    pub fn fronts(&self) -> Result<Vec<String>> {
        self.read_addresses(FRONTS)
    }

    /// Its issuers, each as `host:port`. Any will do. There are none unless uploads need tokens.
    pub fn issuers(&self) -> Result<Vec<String>> {
        self.read_addresses(ISSUER)
    }

    /// The first of those.
    pub fn issuer(&self) -> Result<Option<String>> {
        Ok(self.issuers()?.into_iter().next())
    }

    /// What makes [credentials](issuer::credential), until the issuer is given an account service.
    pub fn accounts_seed(&self) -> Result<Seed> {
        self.read_seed(ACCOUNTS)
    }

    /// What `account` shows the issuer.
    pub fn credential(&self, account: &str) -> Result<BearerToken> {
        Ok(issuer::credential(&self.accounts_seed()?, account.as_bytes()))
    }

    /// The relays that its phones use, as `host:port`.
    pub fn relays(&self) -> Result<Vec<String>> {
        self.read_addresses(RELAYS)
    }

    /// The certificate authorities that may vouch for its fronts, its issuer and its own relays.
    pub fn ca_path(&self) -> PathBuf {
        self.path.join(CA)
    }

    /// The columns that its jobs may use.
    pub fn schema_path(&self) -> PathBuf {
        self.path.join(SCHEMA)
    }

    /// The schema in that file, if there is such a file.
    pub fn schema(&self) -> Result<Option<query::Schema>> {
        Self::schema_beside(&self.path.join(TRUST))
    }

    /// The same for the `schema.toml` beside a `trust.toml`. One that cannot be used is an error, since checks rest on it.
    pub fn schema_beside(trust: &Path) -> Result<Option<query::Schema>> {
        let path = trust.with_file_name("schema.toml");
        let schema = match std::fs::read_to_string(&path) {
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => return Ok(None),
            text => text.map_err(anyhow::Error::from).and_then(|text| Ok(text.parse()?)),
        };
        schema.map(Some).with_context(|| format!("{} is not a usable schema", path.display()))
    }

    /// Its log, for a reader who does not trust its fronts.
    pub fn verified_log(&self) -> Result<api::VerifiedLog> {
        Ok(api::VerifiedLog::new(self.trust()?, self.path.join(LOG_CACHE)))
    }

    /// TLS for reaching its fronts, its issuer and its own relays.
    pub fn tls(&self) -> Result<Arc<rustls::ClientConfig>> {
        platform::tls_client(&self.ca_path())
    }

    /// The certificates of the front on `machine`, for a server that is to pass for it.
    pub fn front_certificates(&self, machine: &str) -> Result<Arc<Certificates>> {
        let folder = self.machine(machine);
        let config: front::Config = read_toml(&folder.config(Role::Front))?;
        Certificates::watch(&Vec::from_iter(config.certificates.iter().map(|it| it.within(folder.path()))))
    }

    /// Its machines.
    pub fn topology(&self) -> Result<Topology> {
        read_toml(&self.path.join(TOPOLOGY))
    }

    /// The token for the engineers' API that has `role`.
    pub fn token(&self, role: api::Role) -> Result<BearerToken> {
        self.read_token(role.name())
    }

    /// The operator's token, which every node obeys and none holds.
    pub fn operator_token(&self) -> Result<RoleToken> {
        self.read_token(OPERATOR)
    }

    /// A client of the engineers' API, with the token for `role`.
    pub fn api(&self, role: api::Role) -> Result<api::Client> {
        Ok(api::Client::new(self.fronts()?, self.tls()?, self.token(role)?))
    }

    /// The operator's own way to the ledger, on which nothing checks what is logged.
    pub fn ledger(&self) -> Result<Ledger> {
        self.ledger_with(&self.operator_token()?)
    }

    pub(crate) fn ledger_with(&self, token: &RoleToken) -> Result<Ledger> {
        let replicas = self.topology()?.nodes().into_iter().filter(|node| node.role == Role::Ledger);
        Ok(Ledger::new(replicas.map(|node| node.address(Service::Main)).collect(), token).for_operator())
    }

    /// The folder of the machine `name`.
    pub fn machine(&self, name: &str) -> MachineFolder {
        MachineFolder { path: self.path.join("machines").join(name) }
    }

    /// The emulated vendor of its chips. This makes an RSA key from the seed in `admin/`.
    pub fn vendor(&self) -> Result<Vendor> {
        Ok(Vendor::from_seed(self.read_seed(VENDOR)?.bytes()))
    }

    fn read_addresses(&self, name: &str) -> Result<Vec<String>> {
        platform::read_addresses(&self.path.join(name))
    }

    fn read_seed(&self, name: &str) -> Result<Seed> {
        let mut file: BTreeMap<String, Seed> = read_toml(&self.path.join(name))?;
        file.remove("seed").with_context(|| format!("{name} has no seed"))
    }

    pub(crate) fn token_path(&self, holder: &str) -> PathBuf {
        self.path.join(format!("admin/{holder}.token"))
    }

    pub(crate) fn read_token<T: FromStr<Err = NotABearerToken>>(&self, holder: &str) -> Result<T> {
        let path = self.token_path(holder);
        read(&path)?.trim().parse().with_context(|| format!("{} does not hold a token", path.display()))
    }
}

impl MachineFolder {
    /// The machine whose folder is `folder`, if it is one.
    pub fn at(folder: impl AsRef<Path>) -> Option<Self> {
        absolute(folder).ok().map(|path| Self { path }).filter(|folder| folder.description().exists())
    }

    /// Where it is.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// What the machine runs.
    pub fn nodes(&self) -> Result<Vec<Node>> {
        read_toml(&self.description()).map(|machine: Machine| machine.nodes())
    }

    /// The file to give to `tally run`.
    pub fn config(&self, role: Role) -> PathBuf {
        self.path.join(format!("{role}.toml"))
    }

    /// All that the role writes, and all that a disk fault may touch.
    pub fn data(&self, role: Role) -> PathBuf {
        self.path.join(Self::relative_data(role))
    }

    /// The role's output.
    pub fn log(&self, role: Role) -> PathBuf {
        self.path.join(format!("logs/{role}.log"))
    }

    /// The last few kilobytes of that, or nothing if there is no such file.
    pub fn log_tail(&self, role: Role) -> String {
        crate::process::read_tail(&self.log(role)).unwrap_or_default()
    }

    /// Where the machine has the aggregator that its group runs, whichever is installed.
    pub fn own_build(&self) -> PathBuf {
        self.path.join("tally-aggregator")
    }

    pub(crate) fn description(&self) -> PathBuf {
        self.path.join(MACHINE)
    }

    pub(crate) fn relative_data(role: Role) -> PathBuf {
        Path::new("data").join(role.name())
    }
}
