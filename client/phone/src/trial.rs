//! What a job would be told, with no server, for an app's own tests. It takes no fixed time, and changes nothing.

use protocol::{Layout, Slot};
use question::Question;
use tlog::Hash;

use crate::{
    Cohort, HOURS_TO_ACT, Phone, Storage,
    agenda::{Skip, check_needs},
    count::coins,
    coverage::Moment,
    known::check_job,
    limits::Cost,
    rows::Cursor,
    tables::Tables,
};

impl<S: Storage> Phone<S> {
    /// The cohorts for the job whose entry this is, if it were alone on offer and its budget untouched. A job by whole days is
    /// answered as it would be tomorrow. The error says why the phone would skip the job.
    pub fn try_job(&self, entry: &[u8], now: u64) -> Result<Vec<Cohort>, String> {
        if self.state.opted_out {
            return Err("the user has not opted in".into());
        }
        let job = check_job(Hash::leaf(entry), entry, &self.config)
            .map_err(|_| "it is not what `tally sdk job` writes, or needs a newer SDK")?;
        self.config.limits().allowance().spend(&job, Cost::of(&job)).map_err(|why| why.to_string())?;
        let question: Question = job.question.parse().map_err(|_| Skip::Newer.to_string())?;
        check_needs(&job, &question, &self.config, self.state.names_domains)
            .map_err(|why| why.to_string())?;
        let layout = Layout::new(vec![job.clone()]).ok_or("its answer does not fit in an upload")?;

        let (cursor, now) = (Cursor::of(&question, &job, &self.config), Slot::at(now));
        let now = if cursor.is_by_day() { now.day().slots().end.plus(HOURS_TO_ACT) } else { now };
        let tables = Tables::of(&self.state, Moment { slot: now, now }, &self.config);
        let cells = question.cells(&job, tables.rows(cursor, &question.from), &*self.known, coins());
        let mut cohorts = Vec::new();
        layout.read(&layout.pack_sections(vec![(0, cells)]), 0, |cohort, counts| {
            cohorts.push(Cohort::of(&job, cohort, counts, &self.known, question.rollup));
        });
        Ok(cohorts)
    }
}
