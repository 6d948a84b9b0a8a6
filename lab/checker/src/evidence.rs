//! A history, read once and kept compactly.
//!
//! Nothing can be totalled until the last release says which uploads counted, so every upload's rows are kept.
//! Once gathered, every number in it names something that was defined.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    io,
    ops::Range,
};

use crate::history::{self, Answer, Asked, Contents, Event, Job, SERIAL_COLUMN, Sealed, Start};

/// No job is longer than 400 days.
const MAX_JOB_SLOTS: u32 = 400 * 24;
/// The faults that leave every process running. All others end in a restart.
const PARTITIONS: [&str; 5] = ["isolate", "pause", "partition", "stale-view", "fork-view"];

/// All that a history holds.
#[derive(Default)]
pub struct Evidence {
    /// The phone's columns, then a warning's own.
    pub columns: Vec<String>,
    pub phone_columns: usize,
    pub shards: Vec<u32>,
    pub limit: Option<history::Limit>,
    pub jobs: BTreeMap<u32, Job>,
    pub offers: BTreeMap<u32, history::Offer>,
    pub keys: BTreeMap<u32, history::Key>,
    pub checkpoints: BTreeMap<u32, history::Checkpoint>,
    pub numbers: BTreeMap<u32, history::Numbers>,
    pub entries: Vec<history::Entry>,
    pub uploads: Vec<Upload>,
    /// Places in `uploads`.
    pub by_serial: HashMap<u64, usize>,
    pub by_slot: BTreeMap<u32, Vec<usize>>,
    values: Vec<u64>,
    pub sightings: Vec<Sighting>,
    pub loads: Vec<Load>,
    pub junk: Vec<history::Junk>,
    pub issued: Vec<history::Issued>,
    pub asked: Vec<Asked>,
    /// By starting time.
    pub faults: Vec<Fault>,
    /// By starting time.
    pub clock: Vec<history::Clock>,
    /// Each group of aggregators that lost a majority of its disks, and when.
    pub groups_lost: Vec<(u32, u64)>,
    /// When every server's disk was first lost at once.
    pub all_lost_ms: Option<u64>,
    pub ended: bool,
    /// The size of the largest checkpoint that each phone has accepted, and the largest that it has been shown.
    reach: HashMap<u32, (u64, u64)>,
}

/// An upload, and what became of the attempts to send it.
pub struct Upload {
    pub serial: u64,
    pub at_ms: u64,
    pub phone: Option<u32>,
    pub slot: u32,
    pub key: u32,
    pub offer: u32,
    pub checkpoint: u32,
    hash: u32,
    pub size: u32,
    values: Range<usize>,
    is_cells: bool,
    /// The jobs that the phone says that its meter told nothing.
    pub held_back: Vec<u32>,
    pub drew: Vec<history::Drew>,
    /// The places in [`Evidence::uploads`] of those whose events it carries.
    pub carries: Vec<usize>,
    pub attempts: u32,
    /// When the first attempt began.
    pub first_sent_ms: u64,
    /// When the last attempt ended.
    pub done_ms: u64,
    pub saved: bool,
    /// When it first had an authentic receipt that its slot is closed.
    pub closed_ms: Option<u64>,
    /// When it first had an authentic receipt that it is not counted.
    pub refused_ms: Option<u64>,
    pub bad_token: Option<history::BadToken>,
    /// The place in [`Evidence::uploads`] of the one that had spent its token.
    pub spent_by: Option<usize>,
    /// The place of the one that used its token again.
    pub reused_by: Option<usize>,
    /// Some attempt was not turned away for good.
    pub may_have_arrived: bool,
    pub forged_receipt: bool,
    pub bytes_changed: bool,
}

/// What is in an upload, as [`Contents`] has it.
pub enum Inside<'a> {
    /// `warnings` is rows of [`Evidence::columns`], end to end.
    Rows {
        phone: &'a [u64],
        warnings: &'a [u64],
    },
    Cells(&'a [[u64; 3]]),
}

/// A checkpoint that somebody accepted, held or sealed an upload under.
pub struct Sighting {
    pub at_ms: u64,
    pub phone: Option<u32>,
    pub checkpoint: u32,
    /// The size of the largest that the phone had accepted before.
    pub earlier_size: u64,
}

/// A phone was handed a model.
pub struct Load {
    pub loaded: history::Loaded,
    /// The size of the largest checkpoint that it had been shown, if the history tells of any.
    pub horizon: Option<u64>,
}

/// A fault, as far as P5 and P6 care.
pub struct Fault {
    pub at_ms: u64,
    pub undone_ms: u64,
    pub partitions: bool,
}

impl Evidence {
    pub fn gather(events: impl Iterator<Item = io::Result<Event>>) -> io::Result<Self> {
        let mut evidence = Self::default();
        for (event, line) in events.zip(1u64..) {
            let event = event?;
            let in_place = !evidence.ended && (line == 1) == matches!(event, Event::Start(_));
            require(in_place, "a history begins with `start` and stops at `end`")
                .and_then(|()| evidence.take(event))
                .map_err(|why| io::Error::new(io::ErrorKind::InvalidData, format!("line {line}: {why}")))?;
        }
        evidence.faults.sort_by_key(|fault| fault.at_ms);
        evidence.clock.sort_by_key(|clock| clock.at_ms);
        Ok(evidence)
    }

    /// The protocol time at a moment of the history, in Unix seconds.
    pub fn time_at(&self, at_ms: u64) -> u64 {
        self.clock.iter().rfind(|clock| clock.at_ms <= at_ms).map_or(0, |clock| {
            let passed = (at_ms - clock.at_ms) as f64 / 1000.0 * clock.speed;
            clock.time.saturating_add(passed as u64)
        })
    }

    pub fn inside(&self, upload: &Upload) -> Inside<'_> {
        let values = &self.values[upload.values.clone()];
        if upload.is_cells {
            return Inside::Cells(values.as_chunks().0);
        }
        let (phone, warnings) = values.split_at(self.phone_columns);
        Inside::Rows { phone, warnings }
    }

    /// The places in [`Self::uploads`] of those that have a section for `job` and were sealed in `slots`.
    pub fn uploads_to(&self, job: &Job, slots: history::Slots) -> impl Iterator<Item = usize> {
        let offers = self.offers.values().filter(|offer| offer.jobs.contains(&job.id));
        let offers: Vec<u32> = offers.map(|offer| offer.offer).collect();
        let sealed = self.by_slot.range(slots.start..slots.end).flat_map(|(_, places)| places).copied();
        sealed.filter(move |place| offers.binary_search(&self.uploads[*place].offer).is_ok())
    }

    fn take(&mut self, event: Event) -> Result<(), &'static str> {
        match event {
            Event::Start(Start { phone_columns, warning_columns, shards, share, .. }) => {
                require(share.is_none(), "one share cannot be judged without the others")?;
                self.shards = shards;
                self.phone_columns = phone_columns.len();
                self.columns = [phone_columns, warning_columns].concat();
            }
            Event::Limit(limit) => self.limit = Some(limit),
            Event::Job(job) => self.take_job(job)?,
            Event::Offer(offer) => define(&mut self.offers, offer.offer, offer)?,
            Event::Key(key) => {
                // A group that is added during the run has a higher number, and is a shard too.
                let is_added =
                    |group: &u32| self.shards.iter().any(|it| it < group) && !self.shards.contains(group);
                let added = key.group.filter(is_added);
                self.shards.extend(added);
                define(&mut self.keys, key.key, key)?
            }
            Event::Checkpoint(it) => define(&mut self.checkpoints, it.checkpoint, it)?,
            Event::Numbers(numbers) => define(&mut self.numbers, numbers.numbers, numbers)?,
            Event::Saw(saw) => {
                if let Some(held) = saw.held {
                    self.sight(saw.at_ms, saw.phone, held, true)?;
                }
                self.sight(saw.at_ms, saw.phone, saw.shown, saw.refused.is_none())?;
            }
            Event::Loaded(loaded) => {
                let horizon = self.reach.get(&loaded.phone).map(|(_, shown)| *shown);
                self.loads.push(Load { loaded, horizon });
            }
            Event::Sealed(sealed) => self.take_upload(sealed)?,
            Event::Attempt(attempt) => self.take_attempt(&attempt)?,
            Event::HeldBack(history::HeldBack { serial, job }) => {
                let place = *self.by_serial.get(&serial).ok_or("nobody sealed its upload")?;
                self.uploads[place].held_back.push(job);
            }
            Event::Carried(history::Carried { serial, earlier }) => {
                let place = |serial| self.by_serial.get(&serial).copied().ok_or("nobody sealed its upload");
                self.uploads[place(serial)?].carries =
                    earlier.into_iter().map(place).collect::<Result<_, _>>()?;
            }
            Event::Drew(drew) => {
                let place = *self.by_serial.get(&drew.serial).ok_or("nobody sealed its upload")?;
                self.uploads[place].drew.push(drew);
            }
            Event::Cheated(cheated) => {
                let place = |serial| self.by_serial.get(&serial).copied().ok_or("nobody sealed its upload");
                let (second, first) = (place(cheated.serial)?, cheated.spent_by.map(place).transpose()?);
                self.uploads[second].bad_token = Some(cheated.token);
                self.uploads[second].spent_by = first;
                if let Some(first) = first {
                    self.uploads[first].reused_by = Some(second);
                }
            }
            Event::Issued(issued) => self.issued.push(issued),
            Event::Junk(junk) => self.junk.push(junk),
            Event::Asked(asked) => {
                require(self.jobs.contains_key(&asked.job), "its job is not defined")?;
                if let history::Reply::Released(numbers) = &asked.reply {
                    require(self.numbers.contains_key(numbers), "its numbers are not defined")?;
                }
                self.asked.push(asked);
            }
            Event::Fault(fault) => {
                let partitions = PARTITIONS.contains(&fault.action.as_str());
                self.faults.push(Fault { at_ms: fault.at_ms, undone_ms: u64::MAX, partitions });
                let mut lost = BTreeSet::from_iter(&fault.groups_lost);
                if self.shards.iter().any(|shard| lost.contains(shard)) {
                    lost.extend(&self.shards);
                }
                self.groups_lost.extend(lost.into_iter().map(|group| (*group, fault.at_ms)));
                if fault.every_disk_lost {
                    self.all_lost_ms = Some(fault.at_ms.min(self.all_lost_ms.unwrap_or(u64::MAX)));
                }
            }
            Event::Undone(undone) => {
                let mut going = self.faults.iter_mut().filter(|fault| fault.undone_ms == u64::MAX);
                going
                    .find(|fault| fault.at_ms == undone.began_ms)
                    .ok_or("no such fault is going")?
                    .undone_ms = undone.at_ms;
            }
            Event::Clock(clock) => self.clock.push(clock),
            Event::Entry(entry) => {
                require(entry.index == self.entries.len() as u64, "the ledger's entries are out of order")?;
                self.entries.push(entry);
            }
            Event::End(_) => self.ended = true,
        }
        Ok(())
    }

    fn take_job(&mut self, job: Job) -> Result<(), &'static str> {
        let known =
            if job.max_count.is_some() { &self.columns[..] } else { &self.columns[..self.phone_columns] };
        let has =
            |column: &String| known.contains(column) || job.max_count.is_none() && column == SERIAL_COLUMN;
        require(job.dimensions.iter().all(|it| has(&it.column)), "it groups by a column that its rows lack")?;
        require(job.narrow_count.is_none() || job.max_count.is_some(), "a narrow count needs a wide one")?;
        let cohorts = job.dimensions.iter().try_fold(1u64, |product, it| product.checked_mul(it.size));
        require(cohorts.is_some(), "it has too many cohorts")?;
        require(job.slots.end.saturating_sub(job.slots.start) <= MAX_JOB_SLOTS, "it runs for too long")?;
        for history::Scheduled { slots, share, variances, .. } in &job.releases {
            let within =
                job.slots.start <= slots.start && slots.start < slots.end && slots.end <= job.slots.end;
            require(within, "a release lies outside its job")?;
            require(share.1 > 0, "a share has no denominator")?;
            require(variances.len() == job.columns(), "each column needs a variance")?;
        }
        define(&mut self.jobs, job.job, job)
    }

    fn take_upload(&mut self, sealed: Sealed) -> Result<(), &'static str> {
        let Sealed { serial, at_ms, phone, slot, key, offer, checkpoint, contents, hash, size } = sealed;
        require(self.keys.contains_key(&key), "its key is not defined")?;
        require(self.offers.contains_key(&offer), "its offer is not defined")?;
        require(self.by_serial.insert(serial, self.uploads.len()).is_none(), "its serial was used before")?;
        if phone.is_some() {
            self.sight(at_ms, phone, checkpoint, true)?;
        }
        let start = self.values.len();
        match &contents {
            Contents::Rows { phone, warnings } => {
                let fits = warnings.iter().all(|row| row.len() == self.columns.len() && !row.is_empty());
                require(fits && phone.len() == self.phone_columns, "its rows do not match the columns")?;
                self.values.extend(phone.iter().chain(warnings.iter().flatten()));
            }
            Contents::Cells(cells) => {
                self.values
                    .extend(cells.iter().flat_map(|&(job, cohort, count)| [job.into(), cohort, count]));
            }
        }
        self.by_slot.entry(slot).or_default().push(self.uploads.len());
        self.uploads.push(Upload {
            serial,
            at_ms,
            phone,
            slot,
            key,
            offer,
            checkpoint,
            hash,
            size,
            values: start..self.values.len(),
            is_cells: matches!(contents, Contents::Cells(_)),
            held_back: Vec::new(),
            drew: Vec::new(),
            carries: Vec::new(),
            attempts: 0,
            first_sent_ms: u64::MAX,
            done_ms: at_ms,
            saved: false,
            closed_ms: None,
            refused_ms: None,
            bad_token: None,
            spent_by: None,
            reused_by: None,
            may_have_arrived: false,
            forged_receipt: false,
            bytes_changed: false,
        });
        Ok(())
    }

    fn take_attempt(&mut self, attempt: &history::Attempt) -> Result<(), &'static str> {
        let upload =
            &mut self.uploads[*self.by_serial.get(&attempt.serial).ok_or("nobody sealed its upload")?];
        upload.attempts = upload.attempts.saturating_add(1);
        upload.done_ms = upload.done_ms.max(attempt.done_ms);
        upload.first_sent_ms = upload.first_sent_ms.min(attempt.sent_ms);
        if attempt.answer == Answer::Closed {
            upload.closed_ms = Some(attempt.done_ms.min(upload.closed_ms.unwrap_or(u64::MAX)));
        }
        if attempt.answer == Answer::Saved {
            upload.saved = true;
        }
        if attempt.answer == Answer::Refused {
            upload.refused_ms = Some(attempt.done_ms.min(upload.refused_ms.unwrap_or(u64::MAX)));
        }
        upload.may_have_arrived |= !matches!(attempt.answer, Answer::Status(400 | 413));
        upload.forged_receipt |= attempt.answer == Answer::Forged;
        upload.bytes_changed |= attempt.hash != upload.hash;
        Ok(())
    }

    fn sight(
        &mut self,
        at_ms: u64,
        phone: Option<u32>,
        checkpoint: u32,
        accepted: bool,
    ) -> Result<(), &'static str> {
        let size = self.checkpoints.get(&checkpoint).ok_or("its checkpoint is not defined")?.size;
        let mut observer = (0, 0);
        let (largest, shown) = phone.map_or(&mut observer, |phone| self.reach.entry(phone).or_default());
        *shown = size.max(*shown);
        if accepted {
            self.sightings.push(Sighting { at_ms, phone, checkpoint, earlier_size: *largest });
            *largest = size.max(*largest);
        }
        Ok(())
    }
}

fn define<T>(known: &mut BTreeMap<u32, T>, number: u32, it: T) -> Result<(), &'static str> {
    require(known.insert(number, it).is_none(), "its number was defined before")
}

fn require(holds: bool, otherwise: &'static str) -> Result<(), &'static str> {
    holds.then_some(()).ok_or(otherwise)
}
