//! Which deployment a command is about, and with whose token.

use std::path::PathBuf;

use anyhow::{Context, Result};
use deployment::Deployment;
use front::api::{Client, Role, VerifyingClient};
use transport::BearerToken;

/// The option that names a deployment.
#[derive(clap::Args)]
pub struct Folder {
    /// The deployment's folder
    #[arg(long, env = "TALLY_DIR", default_value = DEFAULT, value_name = "FOLDER")]
    pub dir: PathBuf,
}

/// The options of a command that calls a front.
#[derive(clap::Args)]
pub struct Target {
    #[command(flatten)]
    pub folder: Folder,
    /// A bearer token [default: the least that will do from the folder's admin/]
    #[arg(long, env = "TALLY_TOKEN", hide_env_values = true)]
    token: Option<String>,
}

pub const DEFAULT: &str = "tally-local";

impl Folder {
    pub fn open(&self) -> Result<Deployment> {
        Deployment::open(&self.dir)
    }

    /// What a suggested command needs so as to mean this folder.
    pub fn option(&self) -> String {
        if self.dir.as_os_str() == DEFAULT { String::new() } else { format!(" --dir {}", self.dir.display()) }
    }
}

impl Target {
    /// A client that may do what `role` may.
    pub fn client(&self, role: Role) -> Result<Client> {
        let deployment = self.folder.open()?;
        let token = self.token(&deployment, role)?;
        Ok(Client::new(deployment.fronts()?, deployment.tls()?, token))
    }

    /// The one that was given, or else that of `role` in the folder's `admin/`.
    pub fn token(&self, deployment: &Deployment, role: Role) -> Result<BearerToken> {
        let lack =
            || format!("this needs the {}'s token; set TALLY_TOKEN to it, or pass --token", role.name());
        self.given_token()?.map_or_else(|| deployment.token(role).with_context(lack), Ok)
    }

    /// The token from `--token` or `TALLY_TOKEN`, if there is one.
    pub fn given_token(&self) -> Result<Option<BearerToken>> {
        self.token.as_ref().map(|text| text.trim().parse().context("the token given is not one")).transpose()
    }

    /// A reader that checks releases on this machine, by the folder's `public/trust.toml` and `public/endorsers.toml`.
    pub async fn verifying_client(&self) -> Result<VerifyingClient> {
        let deployment = self.folder.open()?;
        Ok(VerifyingClient::new(
            self.client(Role::Reader)?,
            deployment.verified_log()?,
            deployment.endorsers()?,
        )
        .await?
        .distrusting(deployment.distrusted()?)
        .knowing(deployment.schema()?))
    }
}
