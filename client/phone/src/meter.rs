//! The privacy meter: the phone pays for each section that it sends, and holds back any that it cannot afford (P2).
//!
//! Nothing else keeps a job within its epsilon, since the engineer chooses the noise. `docs/privacy.md` gives the argument.
//! A charge is final: it is stored with the sealed upload, and stays whatever the receipt says, because the operator may
//! have kept a copy. The meter shows on which days there were warnings, so it has no `Debug` output.

use privacy::METER_DAYS;
use protocol::{Cell, Day, Hash, Slot, Slots};
use serde::{Deserialize, Serialize};

use crate::{
    Limits, Squares, Tariff,
    price::{Rationed, units},
};

/// The most accounts of jobs that have not yet ended. It bounds the meter's share of the state file.
pub const MAX_ACCOUNTS: usize = 512;

/// What one installation has spent.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Meter {
    /// An account lasts until its job ends, even if the job leaves the offer: it may come back.
    accounts: Vec<Account>,
    /// For all jobs together, those that have ended included. The operator can show a view that is 36 hours old, so a charge
    /// is dated by the later of witnessed time and the phone's clock, and is forgotten by the earlier.
    recent: Recent,
    /// The last day on which the phone may have spent something that the meter has forgotten.
    wiped_on: Option<Day>,
    /// The day of the latest upload by the phone's own clock.
    clock: Option<Day>,
}

/// The limit for which a section is sent empty. Only the phone's owner may be told of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HeldBack {
    /// The job's budget.
    Job,
    /// The part of a long job's budget that is due to 28 days.
    Pace,
    /// What the phone allows all jobs together in 28 days.
    Phone,
    /// An opt-out, damage or a restore from a backup wiped the meter, so the phone cannot tell what is left.
    Wiped,
}

/// How much of a section the meter lets through.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Admitted {
    /// All of it.
    Whole,
    /// All but the narrow counters, which are now zero.
    WithoutNarrow,
    /// None of it.
    Nothing(HeldBack),
}

#[derive(Clone, Serialize, Deserialize)]
struct Account {
    /// A job's id, or the [`narrow_account`] of one.
    job: Hash,
    ends: Slot,
    total: u64,
    recent: Recent,
    /// The releases that the job's last section went into.
    releases: Vec<Contribution>,
}

/// What one section would take from one account.
struct Debit {
    account: Hash,
    charge: u128,
    /// The first of the 28 days after which the charge is forgotten.
    day: Day,
    budget: u64,
    pace: u64,
    /// The account's contributions, once the section is sent.
    releases: Vec<Contribution>,
}

/// The sections that the phone has sent into one release.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Contribution {
    release: Slots,
    sections: u32,
    /// The sum of their prices.
    prices: u64,
}

/// The charges of the last 28 days, by day.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Recent(Vec<(Day, u64)>);

impl Meter {
    /// What an opt-out leaves of the meter, if the phone last sealed on `last_day`. Since any budget may have been spent
    /// by then, it sends nothing for 28 days, and then answers a job that had started as a new installation would.
    pub(crate) fn wiped(&self, last_day: Option<Day>) -> Self {
        Self { wiped_on: last_day.max(self.clock).max(self.wiped_on), ..Self::default() }
    }

    /// Format 2 dated a narrow charge by its section. This dates each no earlier than the last day of its release, as is done now.
    pub(crate) fn redated(mut self) -> Self {
        for place in 0..self.accounts.len() {
            let Account { job, releases, .. } = &self.accounts[place];
            let releases =
                releases.iter().map(|it| (it.release.start.day().0, it.release.days_touched() - 1));
            let (last_day, longest) = releases.fold((0, 0), |(last, most), (first, later_days)| {
                (last.max(first + later_days), most.max(later_days))
            });
            let narrow = narrow_account(*job);
            for account in self.accounts.iter_mut().filter(|it| it.job == narrow) {
                account
                    .recent
                    .0
                    .iter_mut()
                    .for_each(|(day, _)| day.0 = last_day.clamp(day.0, day.0 + longest));
            }
        }
        self
    }

    /// Says on which day the next upload is sealed by the phone's own clock.
    pub fn read_clock(&mut self, day: Day) {
        self.clock = Some(day);
    }

    /// Pays for as much of `cells` as the limits allow, and takes the rest out of them. Narrow counters go first.
    /// Slots must never go back from call to call.
    pub fn admit(&mut self, tariff: &Tariff, cells: &mut Vec<Cell>, limits: &Limits) -> Admitted {
        let section = |cells: &[Cell]| Squares::within(tariff.caps.iter().copied(), cells);
        let mut paid = self.pay(tariff, &section(cells), limits).map(|_| Admitted::Whole);
        if paid.is_err() && tariff.is_narrow.contains(&true) {
            for cell in cells.iter_mut() {
                let counts = cell.counts.iter_mut().zip(&tariff.is_narrow);
                counts.for_each(|(count, is_narrow)| *count *= u32::from(!is_narrow));
            }
            // An aggregator passes over such a cell.
            cells.retain(|cell| cell.counts.iter().any(|count| *count > 0));
            paid = self.pay(tariff, &section(cells), limits).map(|_| Admitted::WithoutNarrow);
        }
        paid.inspect_err(|_| cells.clear()).unwrap_or_else(Admitted::Nothing)
    }

    /// Pays for `section` and returns the charge, or else changes nothing. Slots must never go back from call to call.
    pub fn pay(&mut self, tariff: &Tariff, section: &Squares, limits: &Limits) -> Result<u64, HeldBack> {
        if section.sums().is_empty() {
            return Ok(0);
        }
        let today = tariff.slot.day();
        let (earlier, later) = self.both_days(today);
        let rationed = match self.wiped_on {
            Some(day) if is_recent(day, earlier) => None,
            Some(day) if tariff.runs.start.day() <= day => tariff.rationed.once_spent(),
            _ => Some(tariff.rationed),
        };
        let rationed = rationed.ok_or(HeldBack::Wiped)?;
        let earlier_sections = self.account(tariff.job).map_or(&[][..], |it| &it.releases);
        let (charge, releases) = charge(tariff, section, earlier_sections);
        let whole = Debit {
            account: tariff.job,
            charge,
            day: today,
            budget: tariff.budget,
            pace: tariff.pace,
            releases,
        };
        let narrow = match rationed {
            Rationed::Narrow { budget, pace } => {
                let (account, charge) = (narrow_account(tariff.job), tariff.narrow_charge(section));
                let day = tariff.last_day_of_releases();
                (charge > 0).then(|| Debit { account, charge, day, budget, pace, releases: Vec::new() })
            }
            Rationed::Nothing | Rationed::Everything => None,
        };
        let debits = || [&whole].into_iter().chain(&narrow);
        let fits = |spent: u64, charge: u128, limit: u64, otherwise| {
            (u128::from(spent) + charge <= limit.into()).then_some(()).ok_or(otherwise)
        };
        for debit in debits() {
            let account = self.account(debit.account);
            fits(account.map_or(0, |it| it.total), debit.charge, debit.budget, HeldBack::Job)?;
            fits(account.map_or(0, |it| it.recent.sum(today)), debit.charge, debit.pace, HeldBack::Pace)?;
        }
        fits(self.recent.sum(earlier), charge, units(limits.max_rho()), HeldBack::Phone)?;
        let new_accounts = debits().filter(|debit| self.account(debit.account).is_none()).count();
        if self.accounts.len() + new_accounts > MAX_ACCOUNTS {
            return Err(HeldBack::Phone);
        }

        for debit in [whole].into_iter().chain(narrow) {
            let account = self.open_account(debit.account, tariff.runs.end);
            (account.total, account.releases) = (account.total + debit.charge as u64, debit.releases);
            account.recent.add(debit.day, debit.charge as u64);
        }
        self.recent.add(later, charge as u64);
        Ok(charge as u64)
    }

    /// Forgets what can no longer limit anything at `slot`, so that the phone keeps no old trace of its warnings.
    pub fn forget_before(&mut self, slot: Slot) {
        self.accounts.retain(|account| account.ends > slot);
        self.accounts.iter_mut().for_each(|account| account.recent.forget_before(slot.day()));
        self.recent.forget_before(self.both_days(slot.day()).0);
    }

    /// Today by witnessed time and by the phone's clock, the earlier first.
    fn both_days(&self, witnessed: Day) -> (Day, Day) {
        let own = self.clock.unwrap_or(witnessed);
        (own.min(witnessed), own.max(witnessed))
    }

    fn account(&self, job: Hash) -> Option<&Account> {
        self.accounts.iter().find(|account| account.job == job)
    }

    fn open_account(&mut self, job: Hash, ends: Slot) -> &mut Account {
        let place = self.accounts.iter().position(|account| account.job == job).unwrap_or_else(|| {
            self.accounts.push(Account {
                job,
                ends,
                total: 0,
                recent: Recent::default(),
                releases: Vec::new(),
            });
            self.accounts.len() - 1
        });
        &mut self.accounts[place]
    }
}

/// Where the narrow counters of `job` are charged. An entry's id is the hash of bytes that begin with 0, so no job has this one.
fn narrow_account(job: Hash) -> Hash {
    Hash::of(&[b"narrow".as_slice(), &job.0].concat())
}

/// The charge for `section`, and the phone's contributions once it is sent.
///
/// Sections that fall in one release add their shifts, so n of them can cost n times the sum of their prices. The charge
/// is what this section adds to that product.
fn charge(tariff: &Tariff, section: &Squares, earlier: &[Contribution]) -> (u128, Vec<Contribution>) {
    let mut charge = 0;
    let contributions = tariff.releases.iter().map(|(release, variances)| {
        let same = earlier.iter().find(|earlier| earlier.release == *release);
        let (sections, prices) = same.map_or((1, 0), |it| (it.sections + 1, u128::from(it.prices)));
        let price = section.price(variances);
        charge += u128::from(sections) * price + prices;
        // The sum is at most the charge, so it fits in 64 bits whenever the charge is affordable.
        Contribution { release: *release, sections, prices: (prices + price) as u64 }
    });
    let contributions = contributions.collect();
    (charge, contributions)
}

impl Recent {
    fn forget_before(&mut self, today: Day) {
        self.0.retain(|(day, _)| is_recent(*day, today));
    }

    fn sum(&self, today: Day) -> u64 {
        self.0.iter().filter(|(day, _)| is_recent(*day, today)).map(|(_, charge)| charge).sum()
    }

    fn add(&mut self, today: Day, charge: u64) {
        match self.0.last_mut() {
            Some((day, sum)) if *day == today => *sum += charge,
            _ => self.0.push((today, charge)),
        }
    }
}

/// Whether `day` is one of the 28 that end with `today`.
fn is_recent(day: Day, today: Day) -> bool {
    today.0 < day.0.saturating_add(METER_DAYS)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many whole answers busy phones hold back in the later releases of a long job, if their meters go through `update` in its first.
    fn held_back_after(update: fn(Meter) -> Meter) -> usize {
        let sql = "SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 2, noise = 'typical', days = 60, releases = '20d')
            COUNT(*) AS n FROM warnings";
        let job = query::compile("a", sql, &query::Schema::EXAMPLE.parse().unwrap(), Slot(0)).unwrap();
        let job = job.check_for(false).unwrap();
        let (narrow, mut held_back) = (narrow_account(job.id()), 0);
        for (count, updated) in (18..=26).flat_map(|count| (1..20).map(move |updated| (count, updated))) {
            let mut meter = Meter::default();
            for day in 0..60 {
                if day == updated {
                    meter = update(meter);
                }
                let mut tariff = Tariff::of(&job, Slot(24 * day)).unwrap();
                // Format 2 gave the narrow counters their whole share of the pace, and dated a charge by its section.
                if let Rationed::Narrow { budget, pace } = &mut tariff.rationed
                    && day < updated
                {
                    *pace = *budget * 28 / 60;
                }
                let counts = vec![count, count, (count > job.counters[0].cap).into()];
                let sent =
                    meter.admit(&tariff, &mut vec![Cell { cohort: 0.into(), counts }], &Limits::for_tests());
                if day < updated && sent == Admitted::Whole {
                    meter.open_account(narrow, job.slots.end).recent.0.last_mut().unwrap().0 = Day(day);
                }
                held_back += usize::from(day >= 20 && matches!(sent, Admitted::Nothing(_)));
            }
        }
        held_back
    }

    #[test]
    fn narrow_charges_from_before_an_update_are_remembered_from_the_end_of_their_release() {
        assert!(held_back_after(|meter| meter) > 0);
        assert_eq!(held_back_after(Meter::redated), 0);
    }
}
