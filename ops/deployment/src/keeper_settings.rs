//! The keys by which keepers know the aggregators and the issuer.

use anyhow::{Context, Result, ensure};
use platform::Seed;
use protocol::Hash;
use register::PublicKey;
use witness_client::IssuerTerms;

use crate::{
    Deployment, Operator, Placement, Role, extend::Editing, folder::WITNESSES, outside_witness::Witnesses,
    read_toml,
};

/// An account takes 14 bytes in each open run, so this is seven times what two runs need.
const ACCOUNTS_PER_GIB: u64 = 5_000_000;

/// What the configuration of every witness and keeper must say. They are the first lines of `public/witnesses.toml`.
#[derive(Clone, Copy)]
pub(crate) struct KeeperSettings {
    pub segments_key: Hash,
    pub issuer: Option<IssuerTerms>,
}

/// It follows from the secret that all aggregators' hosts share, so a deployment of any age has it.
pub(crate) fn segments_seed(peer_seed: &Seed) -> Seed {
    Seed::from(Hash::of_parts(&[b"tally segments key v1\n", peer_seed.bytes()]).0)
}

/// It follows from the log's secret, since the issuer's own seeds can be replaced.
pub(crate) fn issuer_seed(log_seed: &Seed) -> Seed {
    Seed::from(Hash::of_parts(&[b"tally issuer's register key v1\n", log_seed.bytes()]).0)
}

impl KeeperSettings {
    /// `log_seed` is given if there is an issuer.
    pub fn new(peer_seed: &Seed, log_seed: Option<&Seed>, phones: u64) -> Self {
        let max_gib = phones.max(protocol::REFERENCE_FLEET).div_ceil(ACCOUNTS_PER_GIB) as u32;
        let key = |seed: Seed| PublicKey::of(seed.bytes()).into();
        Self {
            segments_key: key(segments_seed(peer_seed)),
            issuer: log_seed.map(|seed| IssuerTerms { key: key(issuer_seed(seed)), max_gib }),
        }
    }

    /// With no headings, so that they can be put first in a TOML file.
    pub fn lines(&self) -> String {
        let issuer =
            self.issuer.map(|it| format!("issuer = {{ key = \"{}\", max_gib = {} }}\n", it.key, it.max_gib));
        format!("segments_key = \"{}\"\n{}", self.segments_key, issuer.unwrap_or_default())
    }
}

impl Deployment {
    /// Fails unless every keeper has the aggregators' key, since one without it could not copy the others' registers when it
    /// next starts.
    pub(crate) async fn ready_keepers(&self, editing: &Editing) -> Result<()> {
        let settings =
            self.keeper_settings()?.context("release 0.1 made this folder: run `tally migrate` first")?;
        let topology = &editing.topology;
        let role = if topology.placement() == Placement::AtWitnesses { Role::Witness } else { Role::Keeper };
        let keepers = Vec::from_iter(topology.nodes().into_iter().filter(|node| node.role == role));
        let answers = keepers.iter().zip(Operator::new(self)?.patient_statuses(&keepers).await);
        let key = Some(settings.segments_key);
        let unready = answers.filter(|(_, answer)| !answer.as_ref().is_ok_and(|it| it.segments_key == key));
        let unready = Vec::from_iter(unready.map(|(node, _)| node.name.as_str()));
        ensure!(
            unready.is_empty(),
            "every {role} must be running with the aggregators' key, and these are not: {}. Put these lines first in the \
             {role}.toml of each that lacks them, restart them one at a time, and try again:\n{}",
            unready.join(", "),
            settings.lines().trim_end()
        );
        Ok(())
    }

    /// A folder that release 0.1 made has none until it is [migrated](crate::migrate()).
    pub(crate) fn keeper_settings(&self) -> Result<Option<KeeperSettings>> {
        let Witnesses { segments_key, issuer, .. } = read_toml(&self.path().join(WITNESSES))?;
        Ok(segments_key.map(|segments_key| KeeperSettings { segments_key, issuer }))
    }
}
