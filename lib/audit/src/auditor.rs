//! Following the log, and judging what is in it.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use endorsing::{CheckedRelease, QuotedRelease, ReleaseError};
use phone::Limits;
use platform::Clock;
use protocol::{Catalog, CheckedJob, Domain, Endorsers, Hash, Trust};
use tlog::{Ed25519, Policy, Signed, Tree, Witnessed};
use transport::Bytes;
use witness_client::StockWitness;

use crate::{
    Error, Fault, Finding, FormerEndorser, Memory, Report, Source, WitnessAnswer, evidence,
    source::CHECKPOINT,
    tiles,
    witnesses::{Witnesses, ahead_of, cosigned_at, level_with},
};

/// One URL may stand for several fronts or caches, of which one is a moment behind. So a log that seems short, or
/// to lack a file, is read again this many times before that is believed.
const SECOND_CHANCES: u32 = 3;
const SECOND_CHANCE_AFTER: Duration = Duration::from_secs(1);

/// How often stock witnesses are asked, a second apart. The log may grow meanwhile, and their clocks may be a little slow.
const STOCK_TRIES: u32 = 10;

/// One log, as far as it has been read. Auditing again fetches only what is new.
pub struct Auditor {
    source: Source,
    memory: Memory,
    endorsers: Endorsers,
    former: Vec<FormerEndorser>,
    witnesses: Witnesses,
    /// The last checkpoint accepted, by this run or an earlier one.
    head: Option<Witnessed>,
    /// Empty until this run accepts a checkpoint, and from then on that of `head`.
    tree: Tree,
    catalog: Catalog,
    checked_blobs: BTreeSet<Hash>,
}

impl Auditor {
    /// Fetches nothing yet. `witnesses` says where to ask each witness, by its name. Those that it leaves out are not asked.
    pub fn new(
        trust: Trust,
        endorsers: Endorsers,
        source: Source,
        witnesses: &BTreeMap<String, String>,
        memory: Memory,
    ) -> Result<Self, Error> {
        Ok(Self {
            endorsers,
            former: Vec::new(),
            witnesses: Witnesses::new(&trust.ledger, witnesses),
            head: memory.recall(&trust.ledger)?,
            tree: Tree::default(),
            catalog: Catalog::new(Arc::new(trust)),
            checked_blobs: BTreeSet::new(),
            source,
            memory,
        })
    }

    /// Lets these endorsers count for the offers of their own days.
    pub fn with_former(self, former: Vec<FormerEndorser>) -> Self {
        Self { former, ..self }
    }

    /// Also asks these witnesses.
    pub fn with_stock_witnesses(mut self, stock: &[StockWitness]) -> Result<Self, Error> {
        self.witnesses.add_stock(&self.catalog.trust().ledger, stock).map(|()| self)
    }

    /// Where it reads.
    pub fn source(&self) -> &Source {
        &self.source
    }

    /// What the entries that it has checked add up to.
    pub fn catalog(&self) -> &Catalog {
        &self.catalog
    }

    /// Makes every check. `now`, in Unix seconds, only bounds how old the checkpoint may be.
    pub async fn audit(&mut self, now: u64) -> Result<Report, Error> {
        let extends = self.head.as_ref().map(|head| head.checkpoint().size);
        let (witnesses, head) = self.hear_witnesses().await?;
        let mut report =
            Report { extends, witnesses, ..Report::of(&self.catalog, &self.endorsers, &self.former, &head) };
        let doubt = self.compare_with_witnesses(&mut report)?;
        // Or else the operator could show an auditor a past in which he had done nothing yet. A quorum's word rules that out
        // better than dates do, of which one may be from a slow clock.
        let policy = &self.catalog.trust().ledger;
        let is_confirmed = level_with(&report.witnesses, report.size) >= policy.quorum;
        let date = if is_confirmed { head.time() } else { last_known_newest(&head, policy) };
        if now.saturating_sub(date) > Limits::default().max_staleness_seconds {
            report.findings.push(
                Fault::Stale.because("no quorum of witnesses has cosigned the checkpoint for 36 hours"),
            );
        }
        for (blob, entry) in self.unchecked_blobs() {
            match self.source.blob(&blob).await {
                Ok(_) => drop(self.checked_blobs.insert(blob)),
                Err(Error::Caught(finding)) => report.findings.push(finding.at(entry)),
                Err(other) => return Err(other),
            }
        }
        match doubt {
            Some(doubt) if report.findings.is_empty() => return Err(Error::Unreachable(doubt)),
            // Silencing the witnesses must not turn a failure into no verdict.
            Some(doubt) => report.findings.push(Fault::Undecided.because(doubt)),
            None => {}
        }
        Ok(Report { blobs_checked: self.checked_blobs.len(), ..report })
    }

    /// Checks that `bytes` are exactly the numbers for which the log charged their job and range, and that an endorsed
    /// build produced them as that release's coordinator.
    pub async fn check_release(&mut self, bytes: &[u8]) -> Result<(Arc<CheckedJob>, CheckedRelease), Error> {
        match self.catch_up().await {
            // That says nothing about the release.
            Err(Error::Caught(Finding { fault: Fault::Withheld, detail, .. })) => {
                return Err(Error::Unreachable(format!("this server is behind: {detail}")));
            }
            outcome => outcome?,
        };
        let check = |auditor: &Self| {
            let quoted = QuotedRelease::check(bytes, auditor.catalog.trust())?;
            quoted.require_charged(&auditor.catalog, &auditor.endorsers)
        };
        let mut checked = check(self);
        // A server that is behind shows no charge either. Only the witnesses can say that the log is whole.
        if matches!(checked, Err(ReleaseError::NotCharged(_))) {
            let (witnesses, head) = self.hear_witnesses().await?;
            let level = level_with(&witnesses, head.checkpoint().size);
            checked = check(self);
            let quorum = self.catalog.trust().ledger.quorum;
            if let (Err(ReleaseError::NotCharged(why)), true) = (&checked, level < quorum) {
                return Err(Error::Unreachable(format!(
                    "{why}, but this server may be behind: {level} witnesses confirm that it shows the whole log, and {quorum} must"
                )));
            }
        }
        let checked = checked.map_err(|why| match why {
            ReleaseError::NotCharged(_) | ReleaseError::OtherNumbers => Fault::UnloggedRelease.because(why),
            ReleaseError::Malformed => Fault::UnattestedRelease
                .because(format!("{why}; `tally release get --format raw` writes one")),
            _ => Fault::UnattestedRelease.because(why),
        })?;
        Ok((self.catalog.jobs()[&checked.release().job].job.clone(), checked))
    }

    /// Checks that `signed` is a past or present state of the public log.
    pub async fn check_checkpoint(&mut self, signed: &Signed) -> Result<(), Error> {
        let (head, size) = (self.catch_up().await?, signed.checkpoint().size);
        if size > self.tree.size() {
            return Err(rollback(size, self.tree.size()));
        }
        self.check_prefix(signed, head.note(), &self.tree)
    }

    /// Reads the log into the [catalog](Self::catalog), and checks it against its checkpoint and the one before.
    pub async fn catch_up(&mut self) -> Result<Witnessed, Error> {
        for _ in 0..SECOND_CHANCES {
            match self.read().await {
                Err(Error::Caught(Finding {
                    fault: Fault::Missing | Fault::Rollback | Fault::Withheld,
                    ..
                })) => {}
                outcome => return outcome,
            }
            tokio::time::sleep(SECOND_CHANCE_AFTER).await;
        }
        self.read().await
    }

    /// What the witnesses have cosigned by now, and the log as it is after that.
    async fn hear_witnesses(&mut self) -> Result<(Vec<WitnessAnswer>, Witnessed), Error> {
        let began = Clock::system().now();
        // Reports come first, so that an honest log can only have grown since they were given.
        let mut answers = self.witnesses.ask().await;
        let mut head = self.catch_up_with(&answers).await?;
        if !self.witnesses.has_stock() {
            return Ok((answers, head));
        }
        for _ in 0..STOCK_TRIES {
            // Cosignatures are dated in whole seconds.
            tokio::time::sleep(SECOND_CHANCE_AFTER).await;
            head = self.catch_up().await?;
            let policy = &self.catalog.trust().ledger;
            let signed =
                Signed::verify(head.note(), &policy.log, &Ed25519).expect("it was verified when read");
            self.witnesses.ask_stock(&mut answers, began, &signed, head.note(), &self.tree).await;
            if answers.iter().filter(|answer| answer.size.is_some()).count() >= policy.quorum {
                break;
            }
        }
        Ok((answers, head))
    }

    /// Catches up, and gives the server a few more chances if several `witnesses` are ahead of it, or one whose word is needed.
    async fn catch_up_with(&mut self, witnesses: &[WitnessAnswer]) -> Result<Witnessed, Error> {
        let answered = witnesses.iter().filter(|answer| answer.size.is_some()).count();
        let may_be_ahead = usize::from(answered > self.catalog.trust().ledger.quorum);
        for _ in 0..SECOND_CHANCES {
            let head = self.catch_up().await?;
            if ahead_of(witnesses, head.checkpoint().size).len() <= may_be_ahead {
                return Ok(head);
            }
            tokio::time::sleep(SECOND_CHANCE_AFTER).await;
        }
        self.catch_up().await
    }

    /// Holds the log that was read against what the witnesses in `report` have cosigned. Returns the reason, if
    /// they leave it open whether phones have been shown more.
    fn compare_with_witnesses(&self, report: &mut Report) -> Result<Option<String>, Error> {
        let (head, policy) =
            (self.head.as_ref().expect("the log has been read"), &self.catalog.trust().ledger);
        for cosigned in report.witnesses.iter().filter_map(|answer| answer.checkpoint.as_ref()) {
            self.check_prefix(cosigned, head.note(), &self.tree)?;
        }
        let ahead = ahead_of(&report.witnesses, report.size);
        let detail =
            format!("{} cosigned more than the {} entries that are shown", ahead.join(", "), report.size);
        if ahead.len() >= policy.quorum {
            report.findings.push(Fault::Withheld.because(detail));
            return Ok(None);
        }
        // Only a quorum that is not ahead is sure to have an honest member of any quorum that is. Silence counts for nothing,
        // since the operator can cause it.
        let level = level_with(&report.witnesses, report.size);
        if report.witnesses.is_empty() || level >= policy.quorum {
            return Ok(None);
        }
        let few =
            format!("only {level} witnesses confirm that nothing is withheld, and {} must", policy.quorum);
        let why = if ahead.is_empty() { few } else { format!("{detail}; {few}") };
        let doubt = |answer: &WitnessAnswer| Some(format!("; {}: {}", answer.name, answer.doubt.as_ref()?));
        let doubts: String = report.witnesses.iter().filter_map(doubt).collect();
        Ok(Some(format!("{why}, so phones may have been shown more{doubts}")))
    }

    /// Changes nothing unless every check on the log passes.
    async fn read(&mut self) -> Result<Witnessed, Error> {
        let policy = &self.catalog.trust().ledger;
        let note = String::from_utf8_lossy(&self.source.get(CHECKPOINT).await?).into_owned();
        if let Some(head) = self.head.as_ref().filter(|head| head.note() == note && self.tree.size() > 0) {
            return Ok(head.clone());
        }
        // The witnesses come last, since a fork convicts the log whether or not they signed it.
        let signed =
            Signed::verify(&note, &policy.log, &Ed25519).map_err(|why| Fault::Unwitnessed.because(why))?;
        let head = policy.verify(&note, &Ed25519);
        let (tree, gained) = self.read_entries(&signed, head.as_ref().ok().map(Witnessed::time)).await?;
        let head = head.map_err(|why| Fault::Unwitnessed.because(why))?;

        self.memory.remember(&head)?;
        (self.head, self.tree) = (Some(head.clone()), tree);
        gained.into_iter().for_each(|entry| drop(self.catalog.push(entry)));
        Ok(head)
    }

    /// The tree of `new`, proven to extend the last checkpoint, and the entries that we lacked. `time` is its witnessed time.
    async fn read_entries(&self, new: &Signed, time: Option<u64>) -> Result<(Tree, Vec<Bytes>), Error> {
        let (head, policy) = (new.checkpoint(), &self.catalog.trust().ledger);
        let Some(known) = &self.head else { return tiles::extend(&self.source, Tree::default(), head).await };
        let last = Signed::verify(known.note(), &policy.log, &Ed25519)
            .map_err(|why| Fault::Unwitnessed.because(why))?;
        if head.size < last.checkpoint().size {
            self.check_prefix(new, last.note(), &self.tree)?;
            let (had, has) = (last.checkpoint().size, head.size);
            // An earlier checkpoint shows that the server is behind, and not that the log went back.
            if time.is_some_and(|time| time <= known.time()) {
                let detail = format!("a quorum has cosigned {had} entries, and only {has} are shown");
                return Err(Fault::Withheld.because(detail).into());
            }
            return Err(rollback(had, has));
        }
        let grown = tiles::extend(&self.source, self.tree.clone(), head).await;
        match &grown {
            Ok((tree, _)) => self.check_prefix(&last, new.note(), tree)?,
            // Entries that do not fit the ones we hold may be a fork, which only the whole new tree can prove.
            Err(Error::Caught(_)) if self.tree.size() > 0 => {
                let (tree, _) = tiles::extend(&self.source, Tree::default(), head).await?;
                self.check_prefix(&last, new.note(), &tree)?;
            }
            Err(_) => {}
        }
        grown
    }

    /// Fails if `tree`, whose note is `long`, shows that it does not begin with `short`.
    fn check_prefix(&self, short: &Signed, long: &str, tree: &Tree) -> Result<(), Error> {
        let size = short.checkpoint().size;
        if tree.root(size).is_none_or(|root| root == short.checkpoint().root) {
            return Ok(());
        }
        let kept = self.memory.keep(&evidence::against(short.note(), size, long, tree));
        Err(Fault::Fork
            .because(format!("the log has signed two histories of its first {size} entries; {kept}"))
            .into())
    }

    /// Builds, models' files and jobs' lists of names, each with an entry that names it.
    fn unchecked_blobs(&self) -> BTreeMap<Hash, u64> {
        let catalog = &self.catalog;
        let builds = catalog.builds().iter().map(|(id, build)| (build.measurement, id));
        let files =
            catalog.models().iter().flat_map(|(id, model)| model.files.values().map(move |file| (*file, id)));
        let lists = catalog.jobs().iter().flat_map(|(id, logged)| {
            logged.job.dimensions.iter().filter_map(move |dimension| match dimension.domain {
                Domain::Listed { blob, .. } => Some((blob, id)),
                Domain::Names(_) | Domain::Range { .. } | Domain::Opaque => None,
            })
        });
        let unchecked =
            builds.chain(files).chain(lists).filter(|(blob, _)| !self.checked_blobs.contains(blob));
        unchecked.filter_map(|(blob, id)| Some((blob, catalog.index_of(id)?))).collect()
    }
}

/// The last time at which a whole quorum had cosigned nothing newer than `head`.
///
/// Witnessed time, which is the median, would not do: a liar and one witness that is kept in the dark can keep that fresh.
fn last_known_newest(head: &Witnessed, policy: &Policy) -> u64 {
    let Ok(signed) = Signed::verify(head.note(), &policy.log, &Ed25519) else { return 0 };
    let mut times: Vec<_> =
        policy.witnesses.iter().filter_map(|key| cosigned_at(&signed, head.note(), key)).collect();
    times.sort_unstable();
    times.into_iter().nth_back(policy.quorum.saturating_sub(1)).unwrap_or(0)
}

fn rollback(had: u64, has: u64) -> Error {
    Fault::Rollback.because(format!("the log signed for {had} entries, and now shows {has}")).into()
}
