//! The one object that an app holds: opening it, and the user's choices.

use std::{
    sync::{
        Arc, Mutex, MutexGuard,
        atomic::{AtomicBool, AtomicU64},
    },
    time::Duration,
};

use phone::{Config, Phone, Schema, WarningId};

use crate::{
    Deployment, Https, TallyError, Upload, Vault, Verification,
    folder::Folder,
    history,
    schedule::{now, on_since},
    steps::tidy_history,
    store::{Store, lock},
    vault::vault_in_home,
    withdrawals::Withdrawals,
};

/// How long a step of a check-in waits for the phone, from which another thread may be copying a model's manifest.
const HANDOVER_TIME: Duration = Duration::from_millis(150);
/// How long a task waits for a write of warnings that may have been under way when it began.
const WRITER_TIME: Duration = Duration::from_millis(400);
/// A file that is written only to see how slow the disk is, and its size, which is that of a state file.
const PROBE: &str = "probe";
const PROBE_BYTES: usize = 3 * phone::MAX_WARNINGS_BYTES;

/// Tally on one phone. Any thread may call it. The calls that record return at once and never throw. The others may
/// wait for the disk or the network, so keep them off the main thread.
#[derive(uniffi::Object)]
pub struct Tally {
    /// The phone's lock is never held while the network is awaited, so that an opt-out does not wait for it.
    pub(crate) store: Store,
    pub(crate) config: Config,
    /// Locked for a whole session.
    pub(crate) https: Mutex<Arc<dyn Https>>,
    /// Whether the latest session has called on the issuer, or is about to.
    pub(crate) awaits_issuer: AtomicBool,
    /// Tests change it.
    pub(crate) flush_interval: Duration,
    pub(crate) folder: Folder,
    pub(crate) schema: Schema,
    pub(crate) withdrawals: Withdrawals,
    /// The id of the next event. Ids count up from a number that is drawn when the folder is opened, so that recording
    /// never uses the random generator. Its first use in a process takes tens of milliseconds, and if a warning could
    /// pay for that, the check-in of a phone that had seen one would be that much quicker (P7).
    pub(crate) next_id: AtomicU64,
    /// How many times a child process has tried to record. Only that child's copy counts.
    pub(crate) forked_rows: AtomicU64,
    /// Whether domains are on, unless the disk may not agree. A call that may change that holds this throughout, from before it takes the phone.
    stored_domains_choice: Mutex<Option<bool>>,
}

#[uniffi::export]
impl Tally {
    /// Opens `folder`, which must be private to the app and left out of backups. `schema` is the text of the schema that
    /// the app records by, and `https` reaches the deployment's servers.
    ///
    /// `vault` keeps the recovery secret: an `AndroidVault` or a `KeychainVault`. A computer needs none, and keeps it in the user's home.
    ///
    /// With `encapsulate`, uploads leave only by Oblivious HTTP, so that a relay cannot tell a retry or read a receipt's
    /// verdict. That costs the servers more.
    // `encapsulate` is off by default. It hides an upload's header, its verdict and its retries from the relay, a gain
    // that was not measured. None of those depends on the counts, and it is costly: with twelve fronts, the servers
    // spent 447 to 471 µs on a check-in with it, against 262 to 290 without. Turn it on if the relay must not learn
    // even that much. See journal/bundles.md.
    #[uniffi::constructor(default(encapsulate = false, vault = None))]
    pub fn new(
        folder: String,
        deployment: Arc<Deployment>,
        schema: String,
        https: Arc<dyn Https>,
        encapsulate: bool,
        vault: Option<Arc<dyn Vault>>,
    ) -> Result<Self, TallyError> {
        let (config, schema) = deployment.configure(&schema, encapsulate)?;
        let (given, mut folder) = (&folder, Folder::claim((&folder).into())?);
        folder.vault = match vault {
            // A sandbox's days leap ahead, and a vault would hold the device to the last of them, in any deployment.
            _ if deployment.is_sandbox => None,
            None => vault_in_home(&mut folder, given)?,
            own => own,
        };
        let mut phone = Phone::open(config.clone(), folder.clone())?;
        if deployment.is_sandbox {
            phone.backdate_installation()?;
        }
        // A day on which the app could have recorded counts in every rate, whether or not it does record, or check in.
        phone.note_on(on_since(), now()).ok();
        if phone.is_opted_out() {
            // The app may have been killed in the middle of opting out.
            history::wipe(&folder).ok();
        }
        let stored_domains_choice = Some(phone.names_domains()).into();
        let next_id = WarningId::random().0.into();
        let tally = Self {
            store: Store::open(phone)?,
            config,
            https: https.into(),
            awaits_issuer: false.into(),
            flush_interval: crate::session::FLUSH_INTERVAL,
            folder,
            schema,
            withdrawals: Withdrawals::default(),
            next_id,
            forked_rows: 0.into(),
            stored_domains_choice,
        };
        // Opening may have ended an upload, and the app may have been killed while it turned domains off.
        tidy_history(&tally.store.phone(), &tally.folder).ok();
        Ok(tally)
    }

    /// Says whether this phone may report the domains of links, such as `example.com`. Ask the user first. While it is
    /// off, as it is at first and after an opt-out, a column of domains is not kept and jobs that read one get no answer.
    /// Turning it off takes effect even if this throws; call it again, so that the old domains are wiped from the disk.
    // Off by default, since a domain says more about its reader than a listed value does. Turn it on once the user has
    // agreed. It lets jobs find new scam domains: one that 900 phones named was found on 3,000 of 3,000 simulated days.
    // See journal/questions.md.
    pub fn name_domains(&self, on: bool) -> Result<(), TallyError> {
        self.store.check_process();
        // An app may repeat the choice whenever it is opened, which must not hold up a check-in (P7).
        if self.stored_domains_choice.try_lock().is_ok_and(|stored| *stored == Some(on)) {
            return Ok(());
        }
        let (withdrawals, _withdrawal) = (self.withdrawals.count(), (!on).then(|| self.withdrawals.begin()));
        let mut stored = lock(&self.stored_domains_choice);
        // A later refusal may have overtaken this call at the lock.
        if on && self.withdrawals.count() != withdrawals {
            return Ok(());
        }
        let (mut phone, flushed) = self.flush_in_fixed_time();
        if on {
            // A link that was recorded before the user agreed must be written, without its domain, before this takes effect.
            flushed?;
        }
        *stored = None;
        let named = phone.name_domains(on);
        tidy_history(&phone, &self.folder)?;
        named?;
        *stored = Some(phone.names_domains());
        Ok(())
    }

    /// Whether it may.
    pub fn names_domains(&self) -> bool {
        self.store.phone().names_domains()
    }

    /// Stops recording and uploading, and wipes the history and everything recorded, whether or not it was written yet.
    /// From then on Tally makes no request, unless the app asks for a model.
    /// If it throws, call it again. It also forgets which models are logged, so update the model afterwards.
    pub fn opt_out(&self) -> Result<(), TallyError> {
        self.store.check_process();
        let _withdrawal = self.withdrawals.begin();
        let mut stored = lock(&self.stored_domains_choice);
        let mut phone = self.store.phone();
        self.store.opt_out();
        *stored = Some(false);
        // First, since it makes room.
        let wiped = history::wipe(&self.folder);
        self.forget_lists();
        phone.opt_out()?;
        Ok(wiped?)
    }

    /// Says that the user has agreed to take part. **Until then, a new installation records and sends nothing.** The choice
    /// lasts, so call it when the user makes it, and describe the phone afterwards.
    pub fn opt_in(&self) -> Result<(), TallyError> {
        let mut phone = self.store.phone();
        // An app may repeat the choice whenever it is opened, and a write would hold up a check-in (P7).
        if phone.is_opted_out() {
            phone.opt_in()?;
            self.store.opt_in();
            phone.note_on(on_since(), now()).ok();
        }
        Ok(())
    }

    /// Whether the user has opted out, or has yet to opt in. It returns at once.
    pub fn is_opted_out(&self) -> bool {
        self.store.is_opted_out()
    }

    /// The last 30 uploads, newest first, to show to the user.
    pub fn history(&self) -> Result<Vec<Upload>, TallyError> {
        Ok(history::read(&self.folder))
    }

    /// What the phone verified when it last read the ledger, to show to the user. It makes no request. There is nothing before
    /// the first reading, or after an opt-out.
    pub fn verification(&self) -> Option<Verification> {
        let facts = self.store.phone().facts();
        facts.map(Verification::from)
    }

    /// Checkpoints that the log should not have signed, each a JSON document for `tally audit evidence`.
    /// They say nothing of what the phone counted.
    pub fn evidence(&self) -> Result<Vec<String>, TallyError> {
        let as_json = |evidence| serde_json::to_string(evidence).expect("strings and hashes always encode");
        Ok(self.store.phone().evidence()?.iter().map(as_json).collect())
    }
}

impl Tally {
    /// The phone, for a caller whose timing the operator can see. He can also send the user a link, so a pause for the
    /// lock must not tell him what the app did about it. During a session, no write of a warning holds that lock.
    pub(crate) fn phone_in_fixed_time(&self) -> MutexGuard<'_, Phone<Folder>> {
        self.config.after_fixed_wait(HANDOVER_TIME, || self.store.phone())
    }

    /// The same, with everything that has been recorded written to it. It makes the same writes if nothing has been.
    pub(crate) fn flush_in_fixed_time(
        &self,
    ) -> (MutexGuard<'_, Phone<Folder>>, Result<(), phone::StorageError>) {
        let _pause = self.store.pause_writer();
        let probe = || {
            // Only its time matters.
            self.folder.replace(PROBE, &vec![0; PROBE_BYTES]).ok();
            self.folder.remove(|name| name.starts_with(PROBE)).ok();
        };
        let mut phone = self.config.in_fixed_time_on_disk(WRITER_TIME, || self.store.phone(), probe);
        let flushed = self.store.flush_in_fixed_time(&mut phone, &self.config);
        (phone, flushed)
    }
}
