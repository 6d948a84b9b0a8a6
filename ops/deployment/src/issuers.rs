//! What issuers need for their register at the keepers.

use anyhow::Result;
use issuer::RegisterConfig;
use platform::Seed;
use protocol::Hash;
use tlog::{Policy, VerifierKey};
use witness_client::{IssuerCertificate, Seat};

use crate::{Deployment, Role, files::edit, read_toml};

impl Deployment {
    /// Gives each issuer's file from an earlier release its register, into which the issuer imports that release's lines. Returns
    /// the machines whose files it has changed.
    pub fn give_issuers_a_register(&self) -> Result<Vec<String>> {
        let mut changed = Vec::new();
        for node in self.topology()?.nodes().into_iter().filter(|node| node.role == Role::Issuer) {
            let path = self.machine(&node.machine).config(node.role);
            // Its own start says what is wrong with a file that cannot be read.
            if read_toml::<issuer::Config>(&path).is_ok_and(|config| config.register.is_none()) {
                let ledger = self.ledgers_file()?;
                let register = register_config(&ledger.log_seed, &ledger.trust.ledger, &ledger.keepers);
                let register = Some(RegisterConfig { imports: true, ..register });
                edit(&path, |old| Ok(issuer::Config { register, ..old }))?;
                changed.push(node.machine);
            }
        }
        Ok(changed)
    }
}

/// `keepers` is empty if the witnesses keep the register.
pub(crate) fn register_config(log_seed: &Seed, policy: &Policy, keepers: &[Seat]) -> RegisterConfig {
    let (seed, certificate) = IssuerCertificate::derive(log_seed);
    let bytes = |key: &VerifierKey| Hash(*key.public_key());
    let keepers = match keepers {
        [] => policy.witnesses.iter().map(bytes).collect(),
        _ => keepers.iter().map(|seat| bytes(&seat.key)).collect(),
    };
    RegisterConfig { seed, certificate, keepers, imports: false, chunk_every_bytes: None }
}
