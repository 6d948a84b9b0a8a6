//! A phone's memory, and the calls that need no network.
//!
//! One rule makes crashes and failed writes harmless: a change is written first and believed afterwards, and
//! every write replaces a whole file or fills one block of the change log. A write that failed may have landed, but
//! the phone acted on neither version, so a restart may find either.

use std::{mem, sync::Arc, time::Duration};

use bytes::Bytes;
use protocol::{Day, Receipt, Slot};
use tlog::{Checkpoint, Hash};

use crate::{
    Action, Change, Columns, Config, Event, Evidence, Fate, File, MemoryStorage, PaddedDisclosure, Refusal,
    Schema, Storage, StorageError, Warning, WarningId,
    arm::Enrolment,
    change_log::{BLOCK_BYTES, FreeBlocks},
    check_in::Waiting,
    evidence,
    head::Head,
    known::{Known, Sources},
    pace::{CHANGES_TIME, STATE_TIME, WIPE_TIME},
    recovery::Recovery,
    rows::Cursor,
    state::State,
    storage::unless_damaged,
};

/// What [`File::OptOut`] and [`File::NoDomains`] hold once the user has agreed.
const UNMARKED: Bytes = Bytes::from_static(b"no");

/// One phone. It may be dropped, or its process killed, at any moment.
pub struct Phone<S> {
    pub(crate) config: Config,
    pub(crate) storage: S,
    pub(crate) state: State,
    /// In the state file's change log.
    free_blocks: FreeBlocks,
    /// Whether the last write in a fixed time succeeded, so that the disk holds the pending upload just as the state does.
    /// No other write changes that upload, and whether there was one must not show.
    pub(crate) is_pending_durable: bool,
    pub(crate) head: Option<Arc<Head>>,
    pub(crate) known: Arc<Known>,
    pub(crate) enrolment: Option<Box<Enrolment>>,
    pub(crate) waiting: Option<Box<Waiting>>,
    pub(crate) fates: Vec<(Slot, Fate)>,
    /// The hash of the account's name, if the app has given that.
    pub(crate) account: Option<Hash>,
}

impl<S: Storage> Phone<S> {
    /// Carries on from `storage`, which is empty on a new phone. Any one file may be damaged or missing. Files of a
    /// format that this version does not know are refused, and nothing is written.
    pub fn open(config: Config, mut storage: S) -> Result<Self, StorageError> {
        let state = File::State.read(&mut storage)?.unwrap_or_default();
        let format = state.get(size_of::<u32>()).copied();
        let state = unless_damaged(State::from_file(&state, &config))?;
        // An earlier version would open its own format, and miss what this one had logged there.
        let is_of_earlier_format = state.is_some() && format < Some(File::State.format());
        let head = Head::open(&mut storage, &config)?;
        let mark = File::OptOut.read(&mut storage)?;
        let (mut state, free_blocks) = state.unwrap_or_else(|| {
            // Without a state, only the mark shows that the user has agreed. So no recovery turns collection on.
            let has_agreed = config.is_first_installation() || mark == Some(UNMARKED);
            let lost_uploads = (has_agreed && head.is_some()).into();
            (
                State { opted_out: !has_agreed, lost_uploads, ..State::after_loss(head.as_deref()) },
                FreeBlocks::default(),
            )
        });
        // The file stays a copy until it is replaced, and what replaces it holds this.
        if storage.holds_a_copy().map_err(|why| StorageError::Failed(File::State, why))? {
            // It may be on another device, so it has the secret only if this device does.
            (state.is_meter_in_doubt, state.recovery) = (true, None);
        }
        if head.is_none() && (state.last_day.is_some() || state.installed > Some(Slot(0))) {
            return Err(StorageError::Damaged(File::Checkpoint));
        }
        // Entries can be fetched again, and are worth nothing without the checkpoint that they were proven in.
        let entries = File::Entries.read(&mut storage).ok().flatten().filter(|_| head.is_some());
        let known = match entries.map(|file| Known::load(file, &config)) {
            Some(Err(Refusal::Storage(unknown @ StorageError::UnknownFormat(_)))) => return Err(unknown),
            known => known.and_then(Result::ok).unwrap_or_default(),
        };
        let enrolment = Enrolment::read(&mut storage)?;
        let mut phone = Self {
            config,
            storage,
            state,
            free_blocks,
            is_pending_durable: false,
            head,
            known,
            enrolment,
            waiting: None,
            fates: Vec::new(),
            account: None,
        };
        phone.limit_old_secret();
        let is_updated = phone.state.adopt_schema(&phone.config);
        phone.agree_with(mark);
        if phone.state.names_domains
            && File::NoDomains.read(&mut phone.storage)?.is_some_and(|file| file.is_empty())
        {
            // It takes effect even if it cannot be written.
            phone.name_domains(false).ok();
        }
        if is_updated || is_of_earlier_format {
            // The change log's rows are taken to be of the schema in its file. If this fails, they pass for older.
            phone.commit(|_| ()).ok();
        }
        let our_log = phone.config.trust().ledger.log.name();
        if phone.checkpoint().is_some_and(|(checkpoint, _)| checkpoint.origin != our_log) {
            phone.leave_earlier_deployment()?;
        }
        Ok(phone)
    }

    /// Makes the state and the opt-out's `mark` agree, so that either may be lost. If one says that the user has opted out,
    /// that takes effect even if it cannot be written, and the next opening tries again.
    fn agree_with(&mut self, mark: Option<Bytes>) {
        match (self.state.opted_out, mark) {
            (false, Some(mark)) if mark.is_empty() => self.opt_out(),
            (true, Some(mark)) if !mark.is_empty() => File::OptOut.write(&mut self.storage, Bytes::new()),
            // Format 1 had no mark for a phone that had never opted out.
            (false, mark) if mark != Some(UNMARKED) && !self.config.is_first_installation() => {
                File::OptOut.write(&mut self.storage, UNMARKED)
            }
            _ => Ok(()),
        }
        .ok();
    }

    /// An update of the app has moved the phone to another deployment, which is how witnesses and vendors are changed.
    /// The last day and the meter stay, so that a move buys the operator neither a second upload nor a fresh budget.
    ///
    /// The old checkpoint stays on disk until the first new one replaces it, so after a crash this is simply done again.
    fn leave_earlier_deployment(&mut self) -> Result<(), StorageError> {
        (self.head, self.known) = (None, Arc::default());
        File::Entries.write(&mut self.storage, File::Entries.frame(&Sources::default()))?;
        self.give_up_upload()?;
        self.commit(|state| state.tokens.clear())
    }

    /// Sets the columns that describe the phone, such as its region. Jobs that count check-ins see them, and
    /// warnings recorded from now on take from them any column that they lack.
    pub fn describe(&mut self, columns: Columns) -> Result<(), StorageError> {
        self.configure(|state| state.columns = columns)
    }

    /// The columns that describe the phone.
    pub fn description(&self) -> &Columns {
        &self.state.columns
    }

    /// Keeps a warning, or any other event, for the next upload.
    pub fn record(&mut self, event: impl Into<Event>) -> Result<WarningId, StorageError> {
        Ok(self.record_events(vec![event.into()])?[0])
    }

    /// Keeps `warnings`, in order, with one write.
    pub fn record_all(&mut self, warnings: Vec<Warning>) -> Result<Vec<WarningId>, StorageError> {
        self.record_events(warnings.into_iter().map(Event::from).collect())
    }

    /// Keeps `events`, in order, with one write.
    pub fn record_events(&mut self, events: Vec<Event>) -> Result<Vec<WarningId>, StorageError> {
        let ids: Vec<_> = events.iter().map(|_| WarningId::random()).collect();
        let described =
            events.into_iter().map(|event| Event { columns: event.columns.or(&self.state.columns), ..event });
        self.apply(ids.iter().zip(described).map(|(id, event)| Change::Record(*id, event)).collect())?;
        Ok(ids)
    }

    /// Makes `changes`, in order, with one write. After an error the phone has made none of them, and the call can be
    /// repeated. Its time depends on the changes, so no request may wait for it.
    pub fn apply(&mut self, mut changes: Vec<Change>) -> Result<(), StorageError> {
        if self.state.opted_out {
            return Ok(());
        }
        if !self.state.names_domains {
            changes.iter_mut().for_each(|change| change.wipe_domains(&self.config));
        }
        let config = self.config.clone();
        let Some(block) = self.free_blocks.block_for(&changes) else {
            return self.commit_at_once(|state| state.apply(changes, &config));
        };
        if self.free_blocks.needs_sync {
            File::State.overwrite(&mut self.storage, 0, Bytes::new())?;
        }
        // The parity is then all that holds a page, and a power cut could tear it.
        if let Some((offset, page)) = self.free_blocks.repaired.clone() {
            File::State.overwrite(&mut self.storage, offset, page)?;
        }
        File::State.overwrite(&mut self.storage, block.offset, block.bytes.clone())?;
        // The changes are durable by now, so the call must not fail and be repeated.
        _ = File::State.overwrite(&mut self.storage, self.free_blocks.parity_offset(), block.parity.clone());
        self.free_blocks.add(block);
        self.state.apply(changes, &config);
        Ok(())
    }

    /// The same, for an app that records by an `earlier` schema than the phone counts by, as a page does that was loaded before its
    /// site's update. The rows, and the time up to `now`, are then that app's.
    pub fn apply_by(&mut self, earlier: &Schema, changes: Vec<Change>, now: u64) -> Result<(), StorageError> {
        if self.state.opted_out {
            return Ok(());
        }
        let config = self.config.clone();
        self.commit(|state| state.apply_by(earlier, changes, Slot::at(now).day(), &config))
    }

    /// Whether some job has yet to count a row that was recorded by a later schema than this one.
    pub fn has_rows_beyond(&self, schema: &Schema) -> bool {
        self.state.rows.greatest_schema() > schema.size().unsigned_abs()
    }

    /// Takes in what another phone with the same [`Config`] has written to the same storage, as another tab of a browser does. That must
    /// have written no other file than the state, and have begun no task. This one's task goes on.
    pub fn reread_state(&mut self) -> Result<(), StorageError> {
        let file = File::State.read(&mut self.storage)?.unwrap_or_default();
        let (mut state, free_blocks) = State::from_file(&file, &self.config)?;
        state.adopt_schema(&self.config);
        state.rows.dropped = self.state.rows.dropped;
        (self.state, self.free_blocks) = (state, free_blocks);
        Ok(())
    }

    /// Makes as many of the first `changes` as fit in one block of the change log, and returns how many that is. This needs
    /// no room on the disk.
    pub fn apply_first(&mut self, changes: &[Change]) -> Result<usize, StorageError> {
        let fits = |count: &usize| self.free_blocks.block_for(&changes[..*count]).is_some();
        let Some(count) = (1..=changes.len()).take_while(fits).last() else { return Ok(0) };
        self.apply(changes[..count].to_vec()).map(|()| count)
    }

    /// The same as [`apply`](Self::apply), for when a request waits. It writes the whole state, even if there are no changes.
    pub fn apply_in_fixed_time(&mut self, changes: &[Change]) -> Result<(), StorageError> {
        if self.state.opted_out {
            return Ok(());
        }
        let config = self.config.clone();
        self.commit_within(CHANGES_TIME, |_| Ok(()), |state| state.apply(changes.to_vec(), &config))
    }

    /// The events that wait for a later upload, oldest first. Those that wait only for their day to end are left out.
    pub fn events(&self) -> impl Iterator<Item = &Event> {
        self.state.rows.waiting_for(&[Cursor::Prompt, Cursor::Settled])
    }

    /// Those of them that the jobs which read no action have yet to count.
    pub fn events_for_next_upload(&self) -> impl Iterator<Item = &Event> {
        self.state.rows.waiting_for(&[Cursor::Prompt])
    }

    /// How many events have been dropped for lack of room since the phone was opened. It follows from what the user saw.
    pub fn dropped_events(&self) -> u64 {
        self.state.rows.dropped
    }

    /// The events in the pending upload, oldest first, as the jobs that read no action see them.
    pub fn sealed_events(&self) -> impl Iterator<Item = &Event> {
        self.state.rows.sealed(Cursor::Prompt)
    }

    /// The same for such jobs by whole days, each with its [`EVENT_DATE`](crate::coverage::EVENT_DATE).
    pub fn sealed_days(&self) -> impl Iterator<Item = (&Event, u32)> {
        let days_ago =
            |event: &Event| self.state.rows.coverage.days_ago(event.hour?.day(), self.state.last_day?);
        self.state.rows.sealed(Cursor::WholeDay).filter_map(move |event| Some((event, days_ago(event)?)))
    }

    /// Says whether the phone may keep the domains of links, and name them to jobs. It is off on a new phone, and after an
    /// opt-out. Turning it off wipes the domains that have not been sent yet. So it never again sends an upload that has no receipt, if that
    /// answers a job which reads domains, and only asks whether it counted. To stop only one that names a domain would tell the operator so (P7).
    ///
    /// Turning it off takes effect at once even if a write fails, and on a full disk it outlasts a restart. After an error the
    /// old domains may still be on the disk, though they are never sent; call again until it succeeds.
    // Off by default, since a domain says more about its reader than a listed value does. Turn it on once the user has
    // agreed. With it, a domain that 900 phones named was found on 3,000 of 3,000 simulated days. See
    // journal/questions.md.
    pub fn name_domains(&mut self, is_on: bool) -> Result<(), StorageError> {
        if self.state.opted_out {
            return Ok(());
        }
        let (config, was_on) = (self.config.clone(), self.state.names_domains);
        if is_on {
            // The mark goes last, since the old state may still hold domains that the user withdrew.
            self.commit(|state| state.names_domains = true)?;
            let unmarked = File::NoDomains.write(&mut self.storage, UNMARKED);
            self.state.names_domains = was_on || unmarked.is_ok();
            return unmarked;
        }
        let must_stop = was_on && self.state.may_send_domains;
        self.state.pending.iter_mut().filter(|_| must_stop).for_each(|pending| pending.withhold());
        let dropped = self.state.pending.take_if(|pending| must_stop && !pending.may_have_left);
        config.in_fixed_time(STATE_TIME, |_| {
            self.state.names_domains = false;
            self.state.keep_to_consent(&config);
            dropped.iter().for_each(|pending| self.state.end_upload(pending.fate_if_given_up()));
        });
        self.fates.extend(dropped.map(|pending| (pending.slot, pending.fate_if_given_up())));
        // Commit point, which needs no room.
        let marked = File::NoDomains.write(&mut self.storage, Bytes::new());
        self.commit(|_| ()).and(marked)
    }

    /// Whether it may.
    pub fn names_domains(&self) -> bool {
        self.state.names_domains
    }

    /// Adds to what the user did about a warning. Returns whether a later upload will count that. A warning that has a time
    /// waits for [`HOURS_TO_ACT`](crate::HOURS_TO_ACT), and for a week a later action still adds to the counts that it raises.
    pub fn record_action(&mut self, warning: WarningId, action: Action) -> Result<bool, StorageError> {
        self.apply(vec![Change::Act(warning, action)])?;
        Ok(self.state.rows.awaits_action(warning))
    }

    /// Says that the app is running at `now`, by the phone's clock in Unix seconds. A later upload then [covers](crate::coverage)
    /// this day, which without one of its own would pass for a day on which the phone was off. It writes once a day at most.
    pub fn note_running(&mut self, now: u64) -> Result<(), StorageError> {
        self.note_on(now, now)
    }

    /// The same, on a device that has been on `since` then. Those days are covered too. Otherwise an app that is launched
    /// only to record, or only with a network, would cover the days with events and leave out quiet ones.
    pub fn note_on(&mut self, since: u64, now: u64) -> Result<(), StorageError> {
        if self.state.opted_out || self.state.rows.coverage.has_attempt(Slot::at(now)) {
            return Ok(());
        }
        self.commit(|state| state.rows.coverage.note_on(Slot::at(since), Slot::at(now)))
    }

    /// The same, for an app that says so only when a check-in has failed.
    pub fn note_failed_check_in(&mut self, now: u64) -> Result<(), StorageError> {
        self.note_running(now)
    }

    /// For tests: has the next upload count the warnings so far for every job, without waiting for what the user does.
    pub fn settle_warnings(&mut self) -> Result<(), StorageError> {
        self.commit_at_once(|state| state.rows.settle())
    }

    /// Stops recording and uploading, and wipes all but the checkpoint, its time, the hour of installation, the last day used and
    /// the recovery secrets. Those stay so that opting in again allows neither a second history nor a second upload that day, and
    /// gets the same tokens again.
    /// The meter is wiped as well, so its uploads are empty until 28 days after its last one, and it then answers
    /// a job that had started only as a new installation would.
    ///
    /// This phone stops at once even if a write fails; call again until it succeeds. Models need a
    /// [`refresh`](Self::refresh) before they load again.
    pub fn opt_out(&mut self) -> Result<(), StorageError> {
        let (last_day, meter) = (self.state.last_day, self.state.meter.wiped(self.state.last_day));
        let recovery = self.state.recovery.take();
        let State { installed, is_meter_in_doubt, follows_another, used_by_another, last_old_run, .. } =
            self.state;
        self.state = State {
            opted_out: true,
            last_day,
            installed,
            meter,
            is_meter_in_doubt,
            recovery,
            follows_another,
            used_by_another,
            last_old_run,
            ..State::default()
        };
        (self.known, self.waiting) = (Arc::default(), None);
        // Commit point. Empty files need no room, so this works on a full disk.
        let marked = File::OptOut.write(&mut self.storage, Bytes::new());
        let emptied = [File::Entries, File::Evidence].map(|file| file.write(&mut self.storage, Bytes::new()));
        let forgotten = self.forget_arm();
        let mut wiped = self.commit(|_| ());
        if wiped.is_err() && marked.is_ok() {
            // A phone that has lost its state keeps to the same limits. With the room that this frees, it need not come to that.
            wiped = File::State.write(&mut self.storage, Bytes::new());
            self.commit(|_| ()).ok();
        }
        [marked, wiped, forgotten].into_iter().chain(emptied).collect()
    }

    /// Says that the user has agreed to take part. Until then a new phone records and uploads nothing.
    pub fn opt_in(&mut self) -> Result<(), StorageError> {
        File::OptOut.write(&mut self.storage, UNMARKED)?;
        let config = self.config.clone();
        let change = |state: &mut State| {
            state.opted_out = false;
            state.adopt_schema(&config);
            // This saves the first fetch of tokens a write.
            state.recovery.get_or_insert_with(Recovery::new);
        };
        if !self.state.opted_out {
            return self.commit(change);
        }
        // A phone that has opted out has no rows whose time to hide. If it has no state, the mark alone would opt it in.
        self.commit_at_once(change).inspect_err(|_| drop(File::OptOut.write(&mut self.storage, Bytes::new())))
    }

    /// For tests: has the phone answer jobs that began before it was installed, or before its files were copied. **A phone
    /// on which the app was installed before then gives those jobs a second budget.**
    pub fn backdate_installation(&mut self) -> Result<(), StorageError> {
        self.commit_at_once(|state| (state.installed, state.is_meter_in_doubt) = (Some(Slot(0)), false))
    }

    /// For simulations: empties the privacy meter. **The phone then gives every job a second budget.**
    pub fn forget_spending(&mut self) -> Result<(), StorageError> {
        self.commit_at_once(|state| state.meter = crate::Meter::default())
    }

    /// Whether the user has opted out, or has yet to opt in.
    pub fn is_opted_out(&self) -> bool {
        self.state.opted_out
    }

    /// The upload that awaits its receipt. However often these bytes are sent, they count once. But whoever has sent them must not
    /// call [`resume_unsent`](Self::resume_unsent), or send them after it: the phone would carry their events, which would count twice.
    pub fn pending(&self) -> Option<&Bytes> {
        self.state.pending.as_ref()?.bytes()
    }

    /// When that was sealed, by the phone's clock, in Unix seconds.
    pub fn pending_since(&self) -> Option<u64> {
        self.pending().and(self.state.pending.as_ref()).map(|pending| pending.sealed_at)
    }

    /// What the pending upload holds, if the phone was [told to keep that](Config::disclosing).
    pub fn disclosure(&self) -> Option<&PaddedDisclosure> {
        self.state.pending.as_ref()?.disclosure.as_ref()
    }

    /// The witnessed day on which the phone last sealed an upload.
    pub fn last_day(&self) -> Option<Day> {
        self.state.last_day
    }

    /// The latest checkpoint that the phone accepted, and its witnessed time.
    pub fn checkpoint(&self) -> Option<(&Checkpoint, u64)> {
        self.head.as_ref().map(|head| (&head.checkpoint, head.time))
    }

    /// Whether the phone holds the entries of an offer. A new one does not, nor one that has just opted out.
    pub fn knows_an_offer(&self) -> bool {
        !self.known.builds.is_empty()
    }

    /// The certificate of a chip whose key the phone has checked, if it still holds that.
    pub fn chip(&self, id: &tlog::Hash) -> Option<&protocol::ChipCertificate> {
        self.known.chips.get(id)
    }

    /// Signed checkpoints that the phone refused, proven forks first. They say nothing of what it counted.
    pub fn evidence(&mut self) -> Result<Vec<Evidence>, StorageError> {
        Ok(evidence::load(&mut self.storage)?.into_iter().map(|(_, evidence)| evidence).collect())
    }

    /// Closes the phone. It writes nothing on the way out, so to reopen the result is to simulate a crash.
    pub fn into_storage(self) -> S {
        self.storage
    }

    /// Writes a change, in a time that does not depend on the warnings. Every write of a check-in, a refresh or a fetch
    /// of tokens goes through here, since the operator sees how long those take.
    pub(crate) fn commit(&mut self, change: impl FnOnce(&mut State)) -> Result<(), StorageError> {
        self.commit_if(|_| Ok(()), change)
    }

    /// The same, unless `check` fails at the last moment before the write.
    pub(crate) fn commit_if<E: From<StorageError>>(
        &mut self,
        check: impl FnOnce(&Config) -> Result<(), E>,
        change: impl FnOnce(&mut State),
    ) -> Result<(), E> {
        self.commit_within(STATE_TIME, check, change)
    }

    fn commit_within<E: From<StorageError>>(
        &mut self,
        time: Duration,
        check: impl FnOnce(&Config) -> Result<(), E>,
        change: impl FnOnce(&mut State),
    ) -> Result<(), E> {
        let (mut state, padded) = self.config.in_fixed_time(time, |_| self.changed(change));
        let written = check(&self.config).and_then(|()| Ok(self.replace_file(&state, padded)?));
        self.is_pending_durable = written.is_ok();
        if written.is_ok() {
            mem::swap(&mut self.state, &mut state);
        }
        self.config.in_fixed_time(WIPE_TIME, |_| drop(state));
        written
    }

    /// Makes the pending upload durable as it is. A full disk can do that too, if it is known to hold this very state.
    pub(crate) fn secure_pending(&mut self) -> Result<(), StorageError> {
        match self.commit(|_| ()) {
            Err(why) if why.is_for_lack_of_room() && self.free_blocks.end() > 0 => {
                self.storage.finish_writing_state().map_err(|_| why)
            }
            written => written,
        }
    }

    /// Keeps the pending upload's `receipt` in the block that is reserved for it, for when the state cannot be written.
    pub(crate) fn keep_receipt(&mut self, receipt: Receipt) -> Result<(), StorageError> {
        self.state.receipt = Some(receipt);
        match self.free_blocks.end() {
            end if end > 0 && self.state.has_tail => {
                File::State.overwrite(&mut self.storage, end + BLOCK_BYTES, Bytes::from_owner(receipt))
            }
            _ => Ok(()),
        }
    }

    /// Writes a change, in a time that may show what the phone holds.
    fn commit_at_once(&mut self, change: impl FnOnce(&mut State)) -> Result<(), StorageError> {
        let (state, padded) = self.changed(change);
        self.replace_file(&state, padded)?;
        self.state = state;
        Ok(())
    }

    /// Writes a setting. An app may well do that between two requests, so it takes a fixed time too.
    fn configure(&mut self, change: impl FnOnce(&mut State)) -> Result<(), StorageError> {
        if self.state.opted_out { Ok(()) } else { self.commit(change) }
    }

    fn replace_file(&mut self, state: &State, padded: Bytes) -> Result<(), StorageError> {
        let (file, free_blocks) = state.to_file(padded, &self.config);
        // After a failure the disk may hold either file, so the next change must not be logged in it.
        let old_blocks = mem::take(&mut self.free_blocks);
        let written = File::State.write(&mut self.storage, file);
        match &written {
            Ok(()) => self.free_blocks = free_blocks,
            // The old file is there for certain, and its log needs no room.
            Err(why) if why.is_for_lack_of_room() => self.free_blocks = old_blocks,
            Err(_) => {}
        }
        written
    }

    fn changed(&self, change: impl FnOnce(&mut State)) -> (State, Bytes) {
        let mut state = self.state.clone();
        change(&mut state);
        state.has_tail = true;
        let padded = state.padded(&self.config);
        (state, padded)
    }
}

/// Only a simulated phone can be copied: a real one and its copy would each upload the same warnings.
/// The copy has no check-in under way.
impl Clone for Phone<MemoryStorage> {
    fn clone(&self) -> Self {
        Self {
            config: self.config.clone(),
            storage: self.storage.clone(),
            state: self.state.clone(),
            free_blocks: self.free_blocks.clone(),
            is_pending_durable: self.is_pending_durable,
            head: self.head.clone(),
            known: self.known.clone(),
            enrolment: self.enrolment.clone(),
            waiting: None,
            fates: self.fates.clone(),
            account: self.account,
        }
    }
}
