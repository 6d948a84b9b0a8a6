//! Making chips for aggregators' machines, and keeping their endorsements beside them.
//!
//! An aggregator shows its chip's endorsements to its peers, who otherwise refuse it. Trial endorsers sign for a chip
//! as it is made. Other parties sign once the ledger has logged it, and [`admit_chip`] then hands it their word.

use std::path::PathBuf;

use anyhow::Result;
use endorsing::Signer;
use platform::Clock;
use protocol::{Catalog, ChipEvidence, Endorsement, Hash, Slot, Subject, Trust, chip_id, encode};
use serde_json::{Map, Value, json};
use tee_emulator::{Chip, Vendor};

use crate::{
    Binaries, Deployment, MachineFolder, NODE_FILE, Role,
    files::{SECRET, write},
    read_toml,
};

/// In a host's file.
const ENDORSEMENTS: &str = "chip_endorsements";

/// What it takes to make a chip for a deployment.
pub(crate) struct ChipMaker {
    pub vendor: Vendor,
    pub trust: Trust,
    pub trial_endorsers: Vec<Signer>,
    /// That of a test deployment. Trial endorsers date their word by it, if it is there yet.
    pub clock_plan: Option<PathBuf>,
}

/// A chip, and the endorsements that its aggregator shows to its peers. There may be none yet.
pub(crate) struct EndorsedChip {
    pub chip: Chip,
    pub endorsements: Vec<Endorsement>,
}

impl ChipMaker {
    pub fn of(deployment: &Deployment) -> Result<Self> {
        let (vendor, trust) = (deployment.vendor()?, deployment.trust()?);
        let ledger = deployment.topology()?.nodes().into_iter().find(|node| node.role == Role::Ledger);
        let config = ledger.map(|node| deployment.machine(&node.machine).config(Role::Ledger));
        let clock_plan = config.and_then(|path| read_toml::<ledger::Config>(&path).ok()?.clock_plan);
        Ok(Self { vendor, trust, trial_endorsers: deployment.trial_endorsers()?, clock_plan })
    }

    /// A new chip, with any trial endorsers' word for it.
    pub fn make(&self) -> EndorsedChip {
        let clock = Clock::new(self.clock_plan.as_deref()).unwrap_or_else(|_| Clock::system());
        let (chip, today) = (self.vendor.make_chip(), Slot::at(clock.now()).day());
        let subject = Subject::Chip(chip_id(chip.certificate()));
        let quorum = self.trial_endorsers.iter().take(self.trust.chip_endorsers.quorum);
        let endorsements =
            quorum.map(|signer| signer.endorse(&self.trust, [subject].into(), today)).collect();
        EndorsedChip { chip, endorsements }
    }
}

impl EndorsedChip {
    /// Writes the two files that the chip hands to the aggregator, and returns its own configuration.
    pub fn install(
        self,
        folder: &MachineFolder,
        trust: &Trust,
        mut host: Value,
    ) -> Result<tee_emulator::Config> {
        let config = tee_emulator::Config {
            chip: self.chip,
            binary: Binaries::beside("tally").aggregator,
            trust: "aggregator-trust.bin".into(),
            host: NODE_FILE.into(),
        };
        host[ENDORSEMENTS] = json!(self.endorsements);
        write(&folder.path().join(&config.trust), SECRET, encode(trust))?;
        write(&folder.path().join(&config.host), SECRET, serde_json::to_vec_pretty(&host)?)?;
        Ok(config)
    }
}

impl MachineFolder {
    /// The chip of this machine's aggregator, and the endorsements that it shows.
    pub fn chip_evidence(&self) -> Result<ChipEvidence> {
        let EndorsedChip { chip, endorsements } = self.chip()?;
        Ok(ChipEvidence { certificate: chip.certificate().clone(), endorsements })
    }

    pub(crate) fn chip(&self) -> Result<EndorsedChip> {
        let chip = read_toml::<tee_emulator::Config>(&self.config(Role::Aggregator))?.chip;
        let shown = self.read_host::<Map<_, _>>()?.remove(ENDORSEMENTS).unwrap_or(json!([]));
        Ok(EndorsedChip { chip, endorsements: serde_json::from_value(shown)? })
    }

    /// Takes effect when the aggregator next starts.
    pub(crate) fn set_chip_endorsements(&self, endorsements: Vec<Endorsement>) -> Result<()> {
        self.edit_host(json!({ ENDORSEMENTS: endorsements }))
    }
}

/// Gives the aggregator in `machine` the logged endorsements of its chip that last longest. Returns the chip's id.
pub fn admit_chip(machine: &MachineFolder, catalog: &Catalog) -> Result<Hash> {
    let certificate = machine.chip_evidence()?.certificate;
    let id = chip_id(&certificate);
    let evidence = ChipEvidence { certificate, endorsements: endorsing::to_show_peers(catalog, id) };
    let advice = || match catalog.chips().contains_key(&id) {
        true => format!("ask the endorsers to run `tally endorse chip {id}`, and then try again"),
        false => "start the machine, so that the ledger logs its chip, and then try again".to_owned(),
    };
    evidence.require_endorsed(catalog.trust()).map_err(|why| anyhow::anyhow!("{why}; {}", advice()))?;
    machine.set_chip_endorsements(evidence.endorsements).map(|()| id)
}
