//! A run that several machines played, each writing a history of its own, made into one history.
//!
//! The shares have different phones and serial numbers, and count time from the same moment. So their lines need no
//! sorting: one history follows another, with what they define under the same numbers and the ledger given once.

use std::{
    collections::{BTreeSet, HashMap},
    io,
};

use crate::history::{self, Entry, Event, Job, Reply, Share, Start};

/// The histories of a run, read as one. See [`merge`].
struct Merged<H> {
    waiting: std::vec::IntoIter<(Share, H)>,
    reading: Option<(Share, H)>,
    jobs: HashMap<u32, Job>,
    offers: Numbering,
    keys: Numbering,
    checkpoints: Numbering,
    numbers: Numbering,
    /// The longest that any share has ended with.
    ledger: Vec<Entry>,
    end_ms: u64,
}

/// Gives equal definitions one number, whichever shares they are in.
#[derive(Default)]
struct Numbering {
    merged: HashMap<String, u32>,
    /// From the numbers of the share that is being read.
    renamed: HashMap<u32, u32>,
}

/// Fails unless `shares` are all the shares of one run, once each.
pub fn require_whole<'a>(shares: impl IntoIterator<Item = &'a Share>) -> io::Result<()> {
    let mut shares = shares.into_iter().peekable();
    let first = *shares.peek().ok_or_else(|| invalid("no share was given".into()))?;
    let mut given = BTreeSet::new();
    for Share { run, number, of } in shares {
        if (run, of) != (&first.run, &first.of) || number >= of {
            let causes = "its workload, rate, start, deployment or number of shares differs";
            return Err(invalid(format!("share {number} is from another run: {causes}")));
        }
        if !given.insert(*number) {
            return Err(invalid(format!("share {number} was given twice")));
        }
    }
    let missing = (0..first.of).find(|number| !given.contains(number));
    missing.map_or(Ok(()), |number| {
        Err(invalid(format!("share {number} is missing; give all {} shares", first.of)))
    })
}

/// The one history that `histories` make: either a whole run's, or one for each of its shares in any order.
pub fn merge<'a, H: Iterator<Item = io::Result<Event>> + 'a>(
    mut histories: Vec<H>,
) -> io::Result<Box<dyn Iterator<Item = io::Result<Event>> + 'a>> {
    let starts = histories.iter_mut().map(|history| match history.next().transpose()? {
        Some(Event::Start(start)) => Ok(start),
        _ => Err(invalid("a history begins with `start`".into())),
    });
    let starts = starts.collect::<io::Result<Vec<Start>>>()?;
    if let [whole @ Start { share: None, .. }] = &starts[..] {
        return Ok(Box::new([Ok(Event::Start(whole.clone()))].into_iter().chain(histories.remove(0))));
    }
    let shares = starts.iter().map(|start| start.share.clone()).collect::<Option<Vec<_>>>();
    let shares =
        shares.ok_or_else(|| invalid("one of these is a whole run's history; judge it alone".into()))?;
    require_whole(&shares)?;
    let start = Start { share: None, ..starts[0].clone() };
    if starts.into_iter().any(|other| Start { share: None, ..other } != start) {
        return Err(invalid("the shares have different columns".into()));
    }

    let mut waiting: Vec<_> = shares.into_iter().zip(histories).collect();
    waiting.sort_by_key(|(share, _)| share.number);
    let mut merged = Merged {
        waiting: waiting.into_iter(),
        reading: None,
        jobs: HashMap::new(),
        offers: Numbering::default(),
        keys: Numbering::default(),
        checkpoints: Numbering::default(),
        numbers: Numbering::default(),
        ledger: Vec::new(),
        end_ms: 0,
    };
    let mut ending = None;
    let rest = std::iter::from_fn(move || {
        if ending.is_none()
            && let Some(event) = merged.next_line().transpose()
        {
            return Some(event);
        }
        let end = Event::End(history::End { at_ms: merged.end_ms });
        let ledger = || std::mem::take(&mut merged.ledger).into_iter().map(Event::Entry).chain([end]);
        ending.get_or_insert_with(ledger).next().map(Ok)
    });
    Ok(Box::new([Ok(Event::Start(start))].into_iter().chain(rest)))
}

impl<H: Iterator<Item = io::Result<Event>>> Merged<H> {
    /// The next line that comes before the ledger.
    fn next_line(&mut self) -> io::Result<Option<Event>> {
        loop {
            let Some((share, mut history)) = self.reading.take().or_else(|| self.waiting.next()) else {
                return Ok(None);
            };
            let spoiled = |why: &str| invalid(format!("share {}: {why}", share.number));
            let event = history.next().ok_or_else(|| spoiled("its history was cut short"))?;
            match event.map_err(|error| spoiled(&error.to_string()))? {
                Event::End(_) if history.next().is_some() => return Err(spoiled("it goes on after `end`")),
                Event::End(end) => {
                    self.end_ms = self.end_ms.max(end.at_ms);
                    for numbering in
                        [&mut self.offers, &mut self.keys, &mut self.checkpoints, &mut self.numbers]
                    {
                        numbering.renamed.clear();
                    }
                }
                mut event => {
                    let is_new = self.take(&mut event).map_err(spoiled)?;
                    self.reading = Some((share, history));
                    if is_new {
                        return Ok(Some(event));
                    }
                }
            }
        }
    }

    /// Gives `event` the merged history's numbers. False if that has the line already, or will at its end.
    fn take(&mut self, event: &mut Event) -> Result<bool, &'static str> {
        match event {
            Event::Job(job) => {
                return match self.jobs.insert(job.job, job.clone()) {
                    Some(earlier) if earlier != *job => Err("a job differs from another share's"),
                    earlier => Ok(earlier.is_none()),
                };
            }
            Event::Offer(it) => return self.offers.define(&mut it.offer, (&it.id, &it.jobs)),
            Event::Key(it) => {
                return self.keys.define(&mut it.key, (&it.public, it.group, &it.build, &it.readers));
            }
            Event::Checkpoint(it) => return self.checkpoints.define(&mut it.checkpoint, (it.size, &it.root)),
            Event::Numbers(it) => return self.numbers.define(&mut it.numbers, (&it.hash, &it.rows)),
            Event::Entry(entry) => {
                match self.ledger.get(entry.index as usize) {
                    None => self.ledger.push(entry.clone()),
                    Some(known) if known != entry => return Err("its ledger differs from another share's"),
                    Some(_) => {}
                }
                return Ok(false);
            }
            Event::Saw(saw) => {
                saw.held.iter_mut().chain([&mut saw.shown]).try_for_each(|it| self.checkpoints.rename(it))?;
            }
            Event::Sealed(sealed) => {
                self.keys.rename(&mut sealed.key)?;
                self.offers.rename(&mut sealed.offer)?;
                self.checkpoints.rename(&mut sealed.checkpoint)?;
            }
            Event::Asked(asked) => {
                if let Reply::Released(numbers) = &mut asked.reply {
                    self.numbers.rename(numbers)?;
                }
            }
            Event::Start(_)
            | Event::Loaded(_)
            | Event::Attempt(_)
            | Event::HeldBack(_)
            | Event::Drew(_)
            | Event::Carried(_)
            | Event::Cheated(_)
            | Event::Issued(_)
            | Event::Junk(_)
            | Event::Limit(_)
            | Event::Fault(_)
            | Event::Undone(_)
            | Event::Clock(_)
            | Event::End(_) => {}
        }
        Ok(true)
    }
}

impl Numbering {
    /// Changes `number` to the merged history's for `definition`, and says whether that is new.
    fn define(&mut self, number: &mut u32, definition: impl serde::Serialize) -> Result<bool, &'static str> {
        let next = self.merged.len() as u32;
        let text = serde_json::to_string(&definition).expect("it was read from JSON");
        let merged = *self.merged.entry(text).or_insert(next);
        match self.renamed.insert(std::mem::replace(number, merged), merged) {
            None => Ok(merged == next),
            Some(_) => Err("it defines a number twice"),
        }
    }

    fn rename(&self, number: &mut u32) -> Result<(), &'static str> {
        *number = *self.renamed.get(number).ok_or("it uses a number that it has not defined")?;
        Ok(())
    }
}

fn invalid(why: String) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, why)
}
