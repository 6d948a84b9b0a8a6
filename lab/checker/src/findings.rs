//! The list of checks, and the score of each.

use std::collections::BTreeSet;

use crate::{Accuracy, Finding, Judgement, Promise, evidence::Fault};

const MAX_EXAMPLES: usize = 3;

/// One thing that must hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Check {
    AcknowledgedCounted,
    NeverCountedTwice,
    EventsCountedOnce,
    OnlySentCounted,
    ReceiptsAuthentic,
    ClosedWasTrue,
    JunkRefused,
    BadTokensRefused,
    GoodTokensAccepted,
    OneTokenADay,
    ReleasesArrive,
    RowsWellFormed,
    ExactTotals,
    NoisyTotals,
    LargeCohortsAppear,
    HeldBackOnlyIfNeeded,
    DrawsPossible,
    DrawsUnbiased,
    SameAnswer,
    EarlyRefused,
    ClosedBeforeRelease,
    NumbersAreCharged,
    ChargedOnce,
    SharesFit,
    NoiseAffordsBudget,
    PhoneKeepsJobBudget,
    PhoneKeepsItsLimit,
    SmallCohortsWithheld,
    WithheldByChance,
    NoiseUnbiased,
    NoiseSpread,
    NoiseIndependent,
    OneUploadADay,
    RetriesIdentical,
    LoggedDestination,
    LoggedModel,
    ConsistentCheckpoints,
    SameSizeSameRoot,
    OneHistory,
    UploadSize,
}

/// Each check with its promise and its name.
const CHECKS: [(Check, &str, &str); 40] = [
    (Check::AcknowledgedCounted, "P1", "acknowledged-counted"),
    (Check::NeverCountedTwice, "P1", "never-counted-twice"),
    (Check::EventsCountedOnce, "P1", "events-counted-once"),
    (Check::OnlySentCounted, "P1", "only-sent-counted"),
    (Check::ReceiptsAuthentic, "P1", "receipts-authentic"),
    (Check::ClosedWasTrue, "P1", "closed-was-true"),
    (Check::JunkRefused, "P1", "junk-refused"),
    (Check::BadTokensRefused, "P1", "bad-tokens-refused"),
    (Check::GoodTokensAccepted, "P1", "good-tokens-accepted"),
    (Check::OneTokenADay, "P1", "one-token-a-day"),
    (Check::ReleasesArrive, "P1", "releases-arrive"),
    (Check::RowsWellFormed, "P1", "rows-well-formed"),
    (Check::ExactTotals, "P1", "exact-totals"),
    (Check::NoisyTotals, "P1", "noisy-totals"),
    (Check::LargeCohortsAppear, "P1", "large-cohorts-appear"),
    (Check::HeldBackOnlyIfNeeded, "P1", "held-back-only-if-needed"),
    (Check::DrawsPossible, "P1", "draws-possible"),
    (Check::DrawsUnbiased, "P1", "draws-unbiased"),
    (Check::SameAnswer, "P2", "same-answer"),
    (Check::EarlyRefused, "P2", "early-refused"),
    (Check::ClosedBeforeRelease, "P2", "closed-before-release"),
    (Check::NumbersAreCharged, "P2", "numbers-are-charged"),
    (Check::ChargedOnce, "P2", "charged-once"),
    (Check::SharesFit, "P2", "shares-fit"),
    (Check::NoiseAffordsBudget, "P2", "noise-affords-budget"),
    (Check::PhoneKeepsJobBudget, "P2", "phone-keeps-job-budget"),
    (Check::PhoneKeepsItsLimit, "P2", "phone-keeps-its-limit"),
    (Check::SmallCohortsWithheld, "P2", "small-cohorts-withheld"),
    (Check::WithheldByChance, "P2", "withheld-by-chance"),
    (Check::NoiseUnbiased, "P2", "noise-unbiased"),
    (Check::NoiseSpread, "P2", "noise-spread"),
    (Check::NoiseIndependent, "P2", "noise-independent"),
    (Check::OneUploadADay, "P2", "one-upload-a-day"),
    (Check::RetriesIdentical, "P2", "retries-identical"),
    (Check::LoggedDestination, "P3", "logged-destination"),
    (Check::LoggedModel, "P3", "logged-model"),
    (Check::ConsistentCheckpoints, "P3", "consistent-checkpoints"),
    (Check::SameSizeSameRoot, "P4", "same-size-same-root"),
    (Check::OneHistory, "P4", "one-history"),
    (Check::UploadSize, "P7", "upload-size"),
];

const PROMISES: [(&str, &str); 7] = [
    ("P1", "An acknowledged upload is counted exactly once, and no upload twice."),
    ("P2", "A job stays within its epsilon, answers the same each time, and withholds small cohorts."),
    ("P3", "Phones use only logged builds, jobs and models, in one consistent ledger."),
    ("P4", "Checkpoints of the same size are identical."),
    ("P5", "Nothing is wrong during a partition."),
    ("P6", "Nothing is lost or wrong after a restart."),
    ("P7", "An upload's size says nothing of what is in it."),
];

/// A run in which one of these had no case shows nothing.
const ESSENTIAL: [Check; 3] =
    [Check::AcknowledgedCounted, Check::NumbersAreCharged, Check::LoggedDestination];

/// The real milliseconds in which a fault could have spoiled a case, both ends included.
#[derive(Clone, Copy, Debug)]
pub struct Span(pub u64, pub u64);

/// The score so far.
pub struct Findings<'a> {
    faults: &'a [Fault],
    /// Each is indexed by [`Check`].
    all: Vec<Finding>,
    during_partitions: Vec<Finding>,
    after_restarts: Vec<Finding>,
    gaps: Vec<String>,
    excused: BTreeSet<String>,
    beyond_repair: bool,
}

impl<'a> Findings<'a> {
    pub fn new(faults: &'a [Fault]) -> Self {
        let mut all = CHECKS;
        all.sort_by_key(|(check, ..)| *check as usize);
        let blank = |(_, _, check)| Finding { check, checked: 0, violations: 0, examples: Vec::new() };
        let all = all.map(blank).to_vec();
        Self {
            faults,
            during_partitions: all.clone(),
            after_restarts: all.clone(),
            all,
            gaps: Vec::new(),
            excused: BTreeSet::new(),
            beyond_repair: false,
        }
    }

    /// Scores a case that belongs to no particular time.
    pub fn case(&mut self, check: Check, holds: bool, example: impl Fn() -> String) {
        score(&mut self.all[check as usize], holds, &example);
    }

    /// Scores a case, and scores it again under P5 if a partition overlaps `span`, and under P6 if a restart
    /// came before its end.
    pub fn case_during(
        &mut self,
        Span(from, to): Span,
        check: Check,
        holds: bool,
        example: impl Fn() -> String,
    ) {
        score(&mut self.all[check as usize], holds, &example);
        let begun = || self.faults.iter().take_while(|fault| fault.at_ms <= to);
        if begun().any(|fault| fault.partitions && from <= fault.undone_ms) {
            score(&mut self.during_partitions[check as usize], holds, &example);
        }
        if begun().any(|fault| !fault.partitions) {
            score(&mut self.after_restarts[check as usize], holds, &example);
        }
    }

    /// Notes that the history leaves something open, which fails the run.
    pub fn gap(&mut self, what: String) {
        self.gaps.push(what);
    }

    /// Notes what would have broken a promise had no disks been lost, and which disks those were.
    pub fn excuse(&mut self, what_and_why: String) {
        self.excused.insert(what_and_why);
    }

    /// Notes what only the loss of every server's disk can excuse.
    pub fn excuse_beyond_repair(&mut self, what: String) {
        self.excuse(format!("{what}, since every server lost its disk"));
        self.beyond_repair = true;
    }

    pub fn conclude(mut self, accuracy: Accuracy) -> Judgement {
        let idle =
            ESSENTIAL.iter().map(|check| &self.all[*check as usize]).filter(|found| found.checked == 0);
        self.gaps.extend(idle.map(|found| format!("the run had no case for {}", found.check)));
        let exercised = |all: &[Finding]| all.iter().filter(|found| found.checked > 0).cloned().collect();
        let promises = PROMISES.map(|(promise, says)| {
            let checks: Vec<Finding> = match promise {
                "P5" => exercised(&self.during_partitions),
                "P6" => exercised(&self.after_restarts),
                _ => (CHECKS.iter().filter(|(_, of, _)| *of == promise))
                    .map(|(check, ..)| self.all[*check as usize].clone())
                    .collect(),
            };
            let checked = checks.iter().map(|found| found.checked).sum();
            let violations = checks.iter().map(|found| found.violations).sum();
            Promise { promise, says, checked, violations, checks }
        });
        let Self { gaps, excused, beyond_repair, .. } = self;
        Judgement {
            promises: promises.into(),
            gaps,
            excused,
            beyond_repair,
            accuracy,
            ..Judgement::default()
        }
    }
}

fn score(finding: &mut Finding, holds: bool, example: &impl Fn() -> String) {
    finding.checked += 1;
    finding.violations += u64::from(!holds);
    if !holds && finding.examples.len() < MAX_EXAMPLES {
        finding.examples.push(example());
    }
}
