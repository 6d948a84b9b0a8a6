//! `tally endorse`: for a party whose word phones demand before they send anything to a build.

mod home;
mod rebuild;

use std::{path::PathBuf, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use audit::{Auditor, Memory, Source};
use front::api;
use phone::Limits;
use platform::Clock;
use protocol::{Day, Hash, Slot, Subject, Trust};

use self::{home::Home, rebuild::Checkout};
use crate::{
    output::{date, harmless, say},
    target::Folder,
};

#[derive(clap::Subcommand)]
#[command(
    after_help = "All but keygen need the deployment's public/ folder, in --dir. See docs/endorsing.md."
)]
pub enum Command {
    /// Make an endorser's key, and print the public half for the operator and the app
    Keygen {
        /// The endorser's own folder, which is to hold its secret
        home: PathBuf,
    },
    /// Rebuild a commit that you have reviewed, and endorse the logged build if it has the same bytes
    Build {
        /// All 40 digits of the commit. Building it runs its code on this machine
        #[arg(long)]
        commit: String,
        /// The git repository that has it, as a path or a URL
        #[arg(long, value_name = "REPOSITORY")]
        source: String,
        #[command(flatten)]
        place: Place,
    },
    /// Endorse logged chips, once you know who holds their machines and trust them not to tamper with them
    Chip {
        /// Their ids in full, as the machines' keeper gives them to you
        #[arg(required = true)]
        ids: Vec<Hash>,
        #[command(flatten)]
        place: Place,
    },
    /// Stop renewing a build or a chip, in every deployment. What you have signed holds until it expires
    Withdraw {
        /// The first digits of its measurement or id
        subject: String,
        /// The endorser's own folder
        #[arg(long, env = "TALLY_ENDORSER")]
        home: PathBuf,
    },
    /// Sign again for all that you endorse, if your last endorsement is a week old
    Renew {
        /// Keep doing so at this interval, until Ctrl-C
        #[arg(long, value_name = "SECONDS")]
        every: Option<u64>,
        #[command(flatten)]
        place: Place,
    },
}

#[derive(clap::Args)]
pub struct Place {
    /// The endorser's own folder
    #[arg(long, env = "TALLY_ENDORSER")]
    home: PathBuf,
    #[command(flatten)]
    folder: Folder,
}

/// An endorser, and its own verified copy of a deployment's log.
struct Endorser {
    home: Home,
    trust: Trust,
    /// One for each front, of which any will do.
    auditors: Vec<Auditor>,
    api: api::Client,
}

pub async fn run(command: Command) -> Result<()> {
    match command {
        Command::Keygen { home } => {
            let key = Home::create(&home)?.signer().key();
            say!(
                "The secret stays in {}. Give this public key to the operator and to the app's maker:",
                home.display()
            );
            say!("{}", key.0);
        }
        Command::Build { commit, source, place } => {
            let mut endorser = Endorser::open(&place)?;
            let checkout = Checkout::of(&source, &commit, endorser.home.path())?;
            let logged: Vec<_> = endorser.read_log().await?.0.catalog().builds().values().cloned().collect();
            let measurement = checkout.reproduce_one_of(&logged)?;
            say!("Commit {} builds to the logged measurement {measurement}.", checkout.commit);
            endorser.add(vec![Subject::Build(measurement)]).await?;
        }
        Command::Chip { ids, place } => {
            let mut endorser = Endorser::open(&place)?;
            let catalog = endorser.read_log().await?.0.catalog();
            for id in &ids {
                let certificate = catalog.chips().get(id).with_context(|| {
                    format!("the ledger has no chip {id}; it logs one once its aggregator has started")
                })?;
                let chip = certificate.verify(&catalog.trust().vendor)?;
                say!(
                    "Chip {} has hardware id {}, and {}.",
                    id.short(),
                    hex::encode(chip.hardware_id()),
                    chip.level()
                );
            }
            endorser.add(ids.into_iter().map(Subject::Chip).collect()).await?;
        }
        Command::Withdraw { subject, home } => {
            let subject = Home::open(&home)?.withdraw(&subject)?;
            say!("You will not renew {subject}. Your endorsements of it run out within 45 days.");
        }
        Command::Renew { every: None, place } => {
            if !Endorser::open(&place)?.renew().await? {
                say!("Nothing is due.");
            }
        }
        Command::Renew { every: Some(seconds), place } => {
            let (told_to_stop, mut endorser) = (platform::shutdown_signal(), Endorser::open(&place)?);
            say!("Looking every {seconds} s whether a renewal is due. Ctrl-C stops it.");
            tokio::select! {
                never = endorser.keep_renewing(&place, Duration::from_secs(seconds.max(1))) => never,
                () = told_to_stop => {}
            }
        }
    }
    Ok(())
}

impl Endorser {
    fn open(Place { home, folder }: &Place) -> Result<Self> {
        let (home, deployment) = (Home::open(home)?, folder.open()?);
        let (trust, endorsers, tls) = (deployment.trust()?, deployment.endorsers()?, deployment.tls()?);
        let auditor = |front: &String| {
            let source = Source::new(&format!("https://{front}"), tls.clone())?;
            let memory = Memory(home.checkpoint_of(&trust));
            Auditor::new(trust.clone(), endorsers.clone(), source, &[].into(), memory)
        };
        let fronts = deployment.fronts()?;
        let auditors = fronts.iter().map(auditor).collect::<Result<_, _>>()?;
        Ok(Self { auditors, api: api::Client::anonymous(fronts, tls), home, trust })
    }

    /// The newest log that any front has, since one may be cut off, and the witnessed day.
    async fn read_log(&mut self) -> Result<(&Auditor, Day)> {
        let (mut logs, mut failure) = (Vec::new(), None);
        for auditor in &mut self.auditors {
            match auditor.catch_up().await {
                Ok(head) => logs.push(((head.checkpoint().size, head.time()), &*auditor)),
                Err(error) => failure = Some(error),
            }
        }
        let ((_, time), auditor) = match (logs.into_iter().max_by_key(|(head, _)| *head), failure) {
            (Some(newest), _) => newest,
            (None, Some(error)) => return Err(error).context("cannot read the log"),
            (None, None) => bail!("the deployment's fronts.txt is empty"),
        };
        // Only test deployments have another time than ours.
        if !auditor.catalog().trust().no_noise_jobs {
            let (now, limits, said) = (Clock::system().now(), Limits::default(), date(time));
            // An endorsement dated ahead would outlive our wish to withdraw it.
            let is_ahead = time > now + limits.max_lead_seconds;
            ensure!(!is_ahead, "the witnesses say that it is {said} UTC, far ahead of this machine's clock");
            ensure!(
                now <= time + limits.max_staleness_seconds,
                "no front has a later log than that of {said} UTC; tell the operator"
            );
        }
        Ok((auditor, Slot::at(time).day()))
    }

    /// The list is saved first, so if the endorsement cannot be logged now, the next renewal logs it.
    async fn add(&mut self, subjects: Vec<Subject>) -> Result<()> {
        subjects.into_iter().try_for_each(|subject| self.home.add(&self.trust, subject))?;
        if !self.renew().await.context("it is on your list, so `tally endorse renew` will finish this")? {
            say!("Your endorsement is in the ledger already.");
        }
        Ok(())
    }

    /// Logs a new endorsement if one is due, and returns whether it was.
    async fn renew(&mut self) -> Result<bool> {
        let (signer, subjects) = (self.home.signer(), self.home.subjects(&self.trust)?);
        let (auditor, today) = self.read_log().await?;
        let catalog = auditor.catalog();
        let Some(endorsement) =
            signer.renew(catalog.trust(), subjects, today, catalog.endorsements().values())
        else {
            return Ok(false);
        };
        let index = self.api.log_endorsement(&endorsement).await?.index;
        let subjects: Vec<_> = endorsement.terms.subjects.iter().map(ToString::to_string).collect();
        let until = date(endorsement.terms.last_day.slots().end.time());
        say!("Entry {index} of the ledger endorses {} until {until} UTC.", subjects.join(", "));
        Ok(true)
    }

    async fn keep_renewing(&mut self, place: &Place, every: Duration) {
        loop {
            if let Err(error) = self.renew().await {
                eprintln!("The renewal failed, and will be tried again: {}", harmless(&format!("{error:#}")));
                // It may have been handed a new `public/` since, with other fronts.
                match Self::open(place) {
                    Ok(reopened) => *self = reopened,
                    Err(error) => eprintln!("{}", harmless(&format!("{error:#}"))),
                }
            }
            tokio::time::sleep(every).await;
        }
    }
}
