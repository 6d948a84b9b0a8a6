//! The option `alert`: `TRUE`, or a list such as `'warned rises, overruled > 20%'`.

use phone::UPLOADS;
use protocol::Job;
use question::{CHECK_INS, Formula, MAX_WATCHES, Measure, Notes, Question, Watch, When};
use sqlparser::ast::{Expr, Spanned};

use super::units::is_share;
use crate::{
    error::{Result, SqlError},
    parse::text,
};

const FORMS: &str = "give TRUE, or conditions such as 'warned rises, overruled > 20%'";
/// The parts of ρ for a share of check-ins. `uploads` sets the threshold, and noise on the denominator hardly moves a small rate.
const FOR_UPLOADS: f64 = 0.14;
const FOR_DENOMINATOR: f64 = 0.03;

/// What `value` asks to watch in `job`.
pub(crate) fn watches(value: &Expr, job: &Job) -> Result<Vec<Watch>> {
    let mistake = |(why, hint): (String, String)| SqlError::new(value.span(), why, hint);
    let notes = Notes::of(job);
    let measures = notes.shown_measures();
    let watches = match (text(value), value.to_string().to_lowercase().parse::<bool>()) {
        (_, Ok(false)) => return Ok(Vec::new()),
        (_, Ok(true)) if job.is_opaque() => {
            vec![Watch { of: UPLOADS.into(), when: When::NewDomain, or_equal: false }]
        }
        (_, Ok(true)) => {
            let rates = measures.iter().filter(|it| can_rise(&it.formula));
            rates.map(|it| Watch { of: it.name.clone(), when: When::Rises, or_equal: false }).collect()
        }
        (Some(list), _) => {
            list.split(',').map(|it| condition(it.trim(), &notes).map_err(mistake)).collect::<Result<_>>()?
        }
        (None, _) => return Err(mistake((format!("alert cannot be {value}"), FORMS.into()))),
    };
    let needs_baseline = watches.iter().any(|it| matches!(it.when, When::Rises | When::NewDomain));
    let hours = job.releases.first().map_or(0, |kind| kind.length);
    let (why, hint) = match () {
        () if watches.is_empty() => (
            "this job has no rate to watch".into(),
            "select one, as in COUNTIF(warnings_recent > 0) / COUNT(*) FROM check_ins, or group by a domain",
        ),
        () if watches.len() > MAX_WATCHES => (format!("a job can have {MAX_WATCHES} alerts"), "list fewer"),
        () if job.question.parse().is_ok_and(|it: Question| it.whole_days) => {
            ("a job by whole days cannot raise alerts".into(), "leave out event_date")
        }
        () if needs_baseline && !24_u32.is_multiple_of(hours) => (
            "a rise is told from the same time on other days, so releases must divide a day".into(),
            "add releases = '1h' or '1d', or give a limit, as in alert = 'overruled > 20%'",
        ),
        () => return Ok(watches),
    };
    Err(mistake((why, hint.into())))
}

/// The noise of each column, as a multiple of that on one with the whole budget, if all that `job` does is to watch a
/// share of the check-ins for a rise.
pub(crate) fn relative_noise(job: &Job) -> Option<[f64; 3]> {
    let Notes { alerts, measures, .. } = Notes::of(job);
    let is_share = job.question.parse().is_ok_and(|it: Question| it.from == CHECK_INS && it.sample.is_none())
        && job.counters.len() == 2
        && job.counters.iter().all(|it| it.cap == 1);
    match (&alerts[..], &measures[..]) {
        (
            [Watch { when: When::Rises, .. }],
            [Measure { formula: Formula::Ratio { numerator: numerator @ (1 | 2), .. }, .. }],
        ) if is_share => {
            let mut shares = [FOR_UPLOADS, FOR_DENOMINATOR, FOR_DENOMINATOR];
            shares[*numerator] = 1.0 - FOR_UPLOADS - FOR_DENOMINATOR;
            Some(shares.map(|share| share.sqrt().recip()))
        }
        _ => None,
    }
}

/// A rise is by some factor, which means nothing for a number that can be negative.
fn can_rise(formula: &Formula) -> bool {
    matches!(formula, Formula::Ratio { offset: 0.., .. })
}

/// The error is what is wrong, and what to do.
fn condition(written: &str, notes: &Notes) -> std::result::Result<Watch, (String, String)> {
    let unread = || (format!("the alert '{written}' cannot be read"), FORMS.to_owned());
    let (mut or_equal, mut in_percent, measures) = (false, false, notes.shown_measures());
    let (name, when) = match written.rfind(['<', '>']).map(|at| written.split_at(at)) {
        Some((name, comparison)) => {
            let (sign, limit) = comparison.split_at(1);
            (or_equal, in_percent) = (limit.starts_with('='), limit.ends_with('%'));
            let limit = limit.trim_start_matches('=').trim();
            let (number, unit) = limit.strip_suffix('%').map_or((limit, 1.0), |it| (it.trim(), 100.0));
            let limit = number.parse().ok().filter(|it: &f64| it.is_finite()).ok_or_else(unread)? / unit;
            (name, if sign == ">" { When::Above(limit) } else { When::Below(limit) })
        }
        None => {
            let split = written.rsplit_once(' ').filter(|(_, verb)| verb.eq_ignore_ascii_case("rises"));
            (split.ok_or_else(unread)?.0, When::Rises)
        }
    };
    let watchable = || measures.iter().filter(|it| !matches!(it.formula, Formula::Hourly { .. }));
    let (name, names) = (name.trim(), Vec::from_iter(watchable().map(|it| &*it.name)).join(", "));
    let Some(Measure { name, formula }) = watchable().find(|it| it.name.eq_ignore_ascii_case(name)) else {
        let hint = if names.is_empty() {
            "select a rate, and name it with AS".into()
        } else {
            format!("use {names}")
        };
        return Err((format!("the job has no rate, average or percentile named {name}"), hint));
    };
    match when {
        When::Rises if !can_rise(formula) => Err((
            format!("{name} cannot be watched for a rise"),
            format!("give it a limit, as in '{name} > 100'"),
        )),
        When::Above(limit) | When::Below(limit) if formula.is_rate() && !(0.0 < limit && limit < 1.0) => {
            Err((
                format!("{name} is a rate, so it is always from 0 to 1"),
                "give a limit such as 0.2, or 20%".into(),
            ))
        }
        When::Above(limit) | When::Below(limit) if in_percent && !is_share(formula, &notes.measures) => {
            Err((
                format!("{name} is not plainly a share, so '{written}' has no clear meaning"),
                format!(
                    "write '{}' if {name} is shown in percent, or '{} {limit}' if it is a share of 1",
                    written.trim_end_matches('%').trim(),
                    written.trim_end_matches(|it| !matches!(it, '<' | '>' | '='))
                ),
            ))
        }
        when => Ok(Watch { of: name.clone(), when, or_equal }),
    }
}
