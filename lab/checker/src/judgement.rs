//! What the judge found.

use std::{collections::BTreeSet, fmt};

use serde::Serialize;

use crate::Accuracy;

/// The table for people lists so many excuses. The JSON has all of them.
const MAX_EXCUSES_SHOWN: usize = 40;

/// The verdict on a history. Its `Display` is a table for people.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Judgement {
    /// P1 to P7, in order.
    pub promises: Vec<Promise>,
    /// Why the history is not evidence enough, if it is not. Any of these fails the run.
    pub gaps: Vec<String>,
    /// Everything that broke no promise only because disks were lost. Each sentence names the loss.
    pub excused: BTreeSet<String>,
    /// Whether some of that is excused only because every server lost its disk, from which no deployment recovers.
    pub beyond_repair: bool,
    /// What the releases were worth. It has no part in the verdict.
    #[serde(skip)]
    pub accuracy: Accuracy,
    /// The serial numbers of the uploads that were acknowledged, or else counted all the same.
    #[serde(skip)]
    pub counted: BTreeSet<u64>,
}

/// One promise, and the checks that judge it.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Promise {
    /// Such as "P1".
    pub promise: &'static str,
    /// What is promised.
    pub says: &'static str,
    /// The sum over its checks.
    pub checked: u64,
    /// The sum over its checks.
    pub violations: u64,
    /// Each thing that must hold.
    pub checks: Vec<Finding>,
}

/// How one check came out.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Finding {
    /// A stable name, such as "acknowledged-counted".
    pub check: &'static str,
    /// How many cases the history had. None means that this run says nothing about it.
    pub checked: u64,
    /// How many of them broke the promise.
    pub violations: u64,
    /// The first few that did.
    pub examples: Vec<String>,
}

impl Judgement {
    /// Whether the history is evidence that the promises were kept.
    pub fn ok(&self) -> bool {
        self.gaps.is_empty() && self.promises.iter().all(|promise| promise.violations == 0)
    }
}

impl fmt::Display for Judgement {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for promise in &self.promises {
            writeln!(f, "{}  {}", promise.promise, promise.says)?;
            if promise.checks.is_empty() {
                writeln!(f, "    not exercised: the run had no such fault")?;
            }
            for finding in &promise.checks {
                let outcome = match (finding.checked, finding.violations) {
                    (0, _) => "not exercised".to_owned(),
                    (_, 0) => "ok".to_owned(),
                    (_, violations) => format!("BROKEN in {violations}"),
                };
                writeln!(f, "    {:<28} {:>10} checked  {outcome}", finding.check, finding.checked)?;
                finding.examples.iter().try_for_each(|example| writeln!(f, "        {example}"))?;
            }
        }
        if !self.excused.is_empty() {
            writeln!(f, "EXCUSED in {}:", self.excused.len())?;
            self.excused.iter().take(MAX_EXCUSES_SHOWN).try_for_each(|what| writeln!(f, "    {what}"))?;
            if self.excused.len() > MAX_EXCUSES_SHOWN {
                writeln!(f, "    and {} more, which the JSON lists", self.excused.len() - MAX_EXCUSES_SHOWN)?;
            }
        }
        self.gaps.iter().try_for_each(|gap| writeln!(f, "Not enough evidence: {gap}"))?;
        let broken: Vec<_> = self.promises.iter().filter(|p| p.violations > 0).map(|p| p.promise).collect();
        match (broken.is_empty(), self.gaps.is_empty()) {
            (true, true) if self.excused.is_empty() => write!(f, "No promise was broken."),
            (true, true) => write!(f, "No promise was broken, but lost disks excused the cases above."),
            (true, false) => write!(f, "This history cannot show that the promises were kept."),
            (false, _) => write!(f, "Broken: {}.", broken.join(", ")),
        }
    }
}
