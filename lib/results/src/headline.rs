//! The one line that every form of a release has: who answered, and what is most amiss.

use std::fmt;

use query::{Caveat, Interval};

use crate::{Lack, ReleaseReport};

/// A caveat that nothing measures ranks as if it were of one of these sizes. The first is for numbers that may be wrong either way.
const WRONG: f64 = 1.0;
const LOWER_BOUND: f64 = 0.1;
const SLIGHT: f64 = 0.01;
/// It says only what would follow if something had happened, and healthy jobs have it too.
const HYPOTHETICAL: f64 = 0.0;

/// Who answered a release, and its largest caveat. `Display` gives the line.
#[derive(Clone, Debug, PartialEq)]
pub struct Headline {
    /// Those of the hours in which the job was asked. `None` if no phone checked in at all.
    check_ins: Option<u64>,
    answered: Option<Interval>,
    /// The largest first. Besides the release's own caveats there are `hours_missed`, `beyond_bounds` and `lacks:instalments`.
    pub caveats: Vec<SizedCaveat>,
}

/// One thing that is amiss.
#[derive(Clone, Debug, PartialEq)]
pub struct SizedCaveat {
    /// As in exports.
    pub name: String,
    /// A share, if anything measures it.
    pub size: Option<f64>,
    /// What follows the share in a sentence.
    of: &'static str,
    rank: f64,
}

impl ReleaseReport {
    /// With the sizes that the release shows.
    pub fn headline(&self) -> Headline {
        self.headline_given(|_| None)
    }

    /// For a trial, which also `knows` what share of the truth some caveats cost.
    pub fn headline_given(&self, knows: impl Fn(&Caveat) -> Option<f64>) -> Headline {
        let sized = |caveat: &Caveat| {
            let size = knows(caveat).or_else(|| self.size_of(caveat));
            SizedCaveat { name: caveat.to_string(), size, of: unit(caveat), rank: rank(caveat, size) }
        };
        let measured = |name: &str, share: f64, of| {
            (share > 0.0).then(|| SizedCaveat { name: name.into(), size: Some(share), of, rank: share })
        };
        let missed = f64::from(self.hours_missed) / f64::from(self.slots.len());
        let mut caveats = Vec::from_iter(self.caveats.iter().map(sized));
        caveats.extend(measured("hours_missed", missed, "of its hours"));
        caveats.extend(measured(
            "beyond_bounds",
            self.share_beyond_bounds(),
            "of the uploads in its worst row",
        ));
        let awaited = Lack::Instalments
            .star()
            .filter(|_| self.every_row().any(|it| it.lacks.contains(&Lack::Instalments)));
        caveats.extend(awaited.map(|name| SizedCaveat {
            name: name.into(),
            size: None,
            of: "",
            rank: LOWER_BOUND,
        }));
        caveats.sort_by(|a, b| b.rank.total_cmp(&a.rank));
        let check_ins = (self.coverage.check_ins > 0).then(|| self.coverage.asked());
        Headline { check_ins, answered: self.answered, caveats }
    }

    fn share_beyond_bounds(&self) -> f64 {
        let rows = self.rows.iter().chain(&self.totals);
        let shares =
            rows.filter_map(|it| Some(it.beyond_bounds? as f64 / it.estimates.first()?.value.max(1) as f64));
        shares.fold(0.0, f64::max).min(1.0)
    }
}

/// What the size of `caveat` is a share of.
fn unit(caveat: &Caveat) -> &'static str {
    match caveat {
        Caveat::Partial | Caveat::Unmeasured => "of check-ins",
        Caveat::MissingReleases { .. } | Caveat::Unverified => "of its hours",
        Caveat::AfterOutage => "more or less time in each upload",
        _ => "of the true total",
    }
}

fn rank(caveat: &Caveat, size: Option<f64>) -> f64 {
    size.unwrap_or(match caveat {
        Caveat::MayBeMiscompiled
        | Caveat::UnevenBounds
        | Caveat::OffMidnight
        | Caveat::Outgrown { .. }
        | Caveat::PartialUploads
        | Caveat::RepeatedPhones
        | Caveat::InflatedUploads => WRONG,
        Caveat::Bounded
        | Caveat::MayHoldBack
        | Caveat::OlderSdks
        | Caveat::DomainsOff
        | Caveat::WipedMeters
        | Caveat::WithheldCohorts
        | Caveat::Unlisted { .. } => LOWER_BOUND,
        Caveat::SharedLimit | Caveat::OlderApps | Caveat::MayBeOutgrown => HYPOTHETICAL,
        _ => SLIGHT,
    })
}

impl fmt::Display for Headline {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let check_ins = self.check_ins.unwrap_or(0);
        match self.answered.map(|it| [it.value, it.low, it.high].map(percent)) {
            _ if self.check_ins.is_none() => write!(f, "No phone checked in."),
            _ if check_ins == 0 => write!(f, "No phone was asked."),
            None => write!(f, "An unknown share of {check_ins} check-ins answered."),
            Some([value, low, high]) if low == high => {
                write!(f, "{value} of {check_ins} check-ins answered.")
            }
            Some([value, low, high]) => {
                write!(f, "{value} ({low} to {high}) of {check_ins} check-ins answered.")
            }
        }?;
        let Some(SizedCaveat { name, size, of, .. }) = self.caveats.first() else {
            return write!(f, " No caveats.");
        };
        match self.caveats.len() {
            1 => write!(f, " Caveat: {name}, "),
            all => write!(f, " Largest of {all} caveats: {name}, "),
        }?;
        match size {
            Some(size) => write!(f, "{} {of}.", percent(*size)),
            None => write!(f, "of unknown size."),
        }
    }
}

/// A share, as every form of a release words it.
pub fn percent(share: f64) -> String {
    format!("{:.1}%", 100.0 * share)
}
