//! What a job would be told, with no server, for an app's own tests. It takes no fixed time, and changes nothing.

use bytes::Bytes;
use protocol::{GroupId, Offer, OfferedKey, Slot, Slots, Weight};
use tlog::Hash;

use crate::{
    Cohort, File, HOURS_TO_ACT, Phone, Storage,
    agenda::Agenda,
    count,
    coverage::Moment,
    known::{Known, Sources},
    reading::Verified,
    sequences::Sequences,
    tables::Tables,
};

impl<S: Storage> Phone<S> {
    /// The cohorts for the job whose `entry` this is, if it were alone on offer and its budget untouched. No row waits for an action, and
    /// a job by whole days is answered as it would be tomorrow. The error says why the phone would skip the job.
    pub fn try_job(&self, entry: &[u8], now: u64) -> Result<Vec<Cohort>, String> {
        if self.state.opted_out {
            return Err("the user has not opted in".into());
        }
        let verified =
            self.offer_of(entry).ok_or("it is not what `tally sdk job` writes, or needs a newer SDK")?;
        let (config, mut state) = (self.config.clone().unhidden(), self.state.clone());
        state.installed = None;
        state.rows.settle();
        let agenda = Agenda::of(&verified, &config, &state);
        agenda.items.iter().try_for_each(|item| item.question.map(drop)).map_err(|why| why.to_string())?;

        let (job, now) = (&agenda.answered[0], Slot::at(now));
        let now = if job.cursor.is_by_day() { now.day().slots().end.plus(HOURS_TO_ACT) } else { now };
        let moment = Moment { slot: now, now, takes_rows: true, is_hurried: false, backlog: None };
        let tables = Tables::of(&state, moment, &config);
        let (record, _) = config.in_fixed_time(agenda.time, |cutoff| {
            count::record(&verified, &agenda, &tables, &mut Sequences::default(), None, cutoff)
        });
        Ok(Cohort::all_in(&record, job, &verified))
    }

    /// It has no key, so nothing can be sealed to it.
    fn offer_of(&self, entry: &[u8]) -> Option<Verified> {
        let (id, mut sources) = (Hash::leaf(entry), Sources::default());
        sources.entries.insert(id, Bytes::copy_from_slice(entry));
        let known = Known::load(File::Entries.frame(&sources), &self.config).ok()?;
        let (job, _) = known.jobs.get(&id)?;
        let slot = job.slots.start;
        let offer = Offer {
            serial: 0,
            slots: Slots::starting(slot, 1),
            builds: Vec::new(),
            endorsements: Vec::new(),
            keys: vec![OfferedKey::vacant(GroupId(0), Weight::new(1)?)],
            jobs: vec![id],
            models: Vec::new(),
            gateway: None,
            issuers: Vec::new(),
        };
        let offer = offer.check(Vec::new(), |_| None, |_| Some(job.clone())).ok()?;
        Some(Verified { slot, offer, known, lost_keys: Vec::new() })
    }
}
