//! `tally token`. Tokens are issued through the ledger's directory, so it takes the operator's folder.

use anyhow::{Context, Result, bail, ensure};
use deployment::Deployment;
use front::api::{Role, TokenGrant};
use ledger_client::{Directory, Grant};
use protocol::Hash;
use serde::Serialize;
use transport::BearerToken;

use crate::{
    output::{self, say, table},
    target::Folder,
};

const MAX_NAME_BYTES: usize = 64;

#[derive(clap::Subcommand)]
#[command(after_help = "Examples:
  tally token create dashboard --role reader > dashboard.token
  TALLY_TOKEN=$(cat dashboard.token) tally job list
  tally token revoke dashboard")]
pub enum Command {
    /// Make a token, and print it this once. Only its hash is kept
    Create {
        /// Who or what it is for
        name: String,
        /// reader (jobs and releases), engineer (also creates jobs) or publisher (also builds and models)
        #[arg(long)]
        role: Role,
        #[command(flatten)]
        folder: Folder,
    },
    /// List every token, by name and hash
    List {
        /// Print JSON
        #[arg(long)]
        json: bool,
        #[command(flatten)]
        folder: Folder,
    },
    /// Make a token useless, for good
    Revoke {
        /// Its name, or its id in `tally token list`
        token: String,
        #[command(flatten)]
        folder: Folder,
    },
}

#[derive(Serialize)]
struct Listed {
    sha256: Hash,
    name: String,
    role: String,
    revoked: bool,
}

pub async fn run(command: Command) -> Result<()> {
    let (Command::Create { folder, .. } | Command::List { folder, .. } | Command::Revoke { folder, .. }) =
        &command;
    let deployment = folder.open()?;
    let ledger = deployment.ledger().context("only the operator, who has admin/, can manage tokens")?;
    let tokens = list(&deployment, ledger.directory().await?);
    match command {
        Command::Create { name, role, .. } => {
            let is_plain = name.chars().all(|it| it.is_ascii_graphic());
            ensure!(
                is_plain && (1..=MAX_NAME_BYTES).contains(&name.len()),
                "a token's name is 1 to {MAX_NAME_BYTES} letters, digits and signs, with no spaces"
            );
            let is_taken = tokens.iter().any(|it| it.name == name && !it.revoked);
            ensure!(!is_taken, "a token is named {name} already; revoke it, or choose another name");
            let token = BearerToken::generate();
            let grant = (TokenGrant::new(role, &token).sha256, Grant { name, role: role.name().to_owned() });
            ledger.amend(&Directory { tokens: [grant].into(), ..Directory::default() }).await?;
            say!("{}", token.reveal());
            eprintln!("That is a new {}'s token. It cannot be shown again.", role.name());
        }
        Command::List { json: true, .. } => output::json(&tokens)?,
        Command::List { .. } => {
            let row = |Listed { sha256, name, role, revoked }| {
                vec![sha256.short(), name, role, if revoked { "revoked" } else { "active" }.to_owned()]
            };
            say!("{}", table(["ID", "NAME", "ROLE", "STATE"], tokens.into_iter().map(row)));
        }
        Command::Revoke { token, .. } => {
            let is_meant =
                |it: &&Listed| [&it.name, &it.sha256.short(), &it.sha256.to_string()].contains(&&token);
            let revoked = tokens.iter().filter(is_meant).map(|it| it.sha256).collect();
            let changes = Directory { revoked, ..Directory::default() };
            if changes.revoked.is_empty() {
                bail!("no token is named {token} or has that id; `tally token list` shows them");
            }
            ledger.amend(&changes).await?;
            say!("Revoked. Fronts refuse it within about a second, or a minute if cut off from the ledger.");
        }
    }
    Ok(())
}

/// Those that `tally init` made, which bear their roles' names, and then the rest by name.
fn list(deployment: &Deployment, Directory { tokens, revoked, .. }: Directory) -> Vec<Listed> {
    let first = Role::ALL.into_iter().filter_map(|role| {
        let grant = Grant { name: role.name().to_owned(), role: role.name().to_owned() };
        Some((TokenGrant::new(role, &deployment.token(role).ok()?).sha256, grant))
    });
    let mut later: Vec<_> = tokens.into_iter().collect();
    later.sort_by(|(_, one), (_, other)| one.name.cmp(&other.name));
    let listed =
        |(sha256, Grant { name, role })| Listed { sha256, name, role, revoked: revoked.contains(&sha256) };
    first.chain(later).map(listed).collect()
}
