//! A register for each group of aggregators, which holds how far that group has got. A group stores its watermark here
//! before it gives receipts, so that it finds out if its own disks are ever restored from a backup.
//!
//! Within one generation of the group, the register only rises. Another generation takes it over by compare-and-swap: it
//! must name exactly the watermark that it replaces, which shows that it has judged that one. So evidence is never
//! overwritten unseen, and a process of an earlier generation can store nothing more. An empty register refuses a write that names
//! one to replace, which is how a group learns that the keeper has lost its disk.

use std::{collections::BTreeMap, sync::Arc, time::Instant};

use anyhow::Result;
use axum::{Router, body::Body, extract::State, routing::post};
use platform::DataFolder;
use tlog::VerifierKey;
use tokio::{sync::Mutex, task::spawn_blocking};
use transport::{Problem, StatusCode};
use witness_client::{
    DiskProblems, KeeperSetup,
    watermarks::{Answer, Answerer, Challenge, Contact, MAX_MESSAGE_BYTES, Name, RECENT, Request, Write},
};

use crate::BODY_TIMEOUT;

/// Bounds what the operator can make a keeper keep. Each group that a deployment ever has takes one.
const MAX_REGISTERS: usize = 16 << 10;
const FOLDER: &str = "watermarks";

/// One keeper's registers.
struct WatermarkStore {
    log: VerifierKey,
    key: Answerer,
    challenge: Challenge,
    folder: Arc<DataFolder>,
    problems: DiskProblems,
    /// What is known to be synced. Each has its own lock, so that no group waits for another's write.
    synced: Mutex<BTreeMap<Name, Arc<Mutex<Option<Synced>>>>>,
}

#[derive(Clone)]
struct Synced {
    write: Write,
    /// When the group last told this very process that it had got this far. A write that replaces nothing only asks.
    told_at: Option<Instant>,
}

pub(crate) fn router(setup: &KeeperSetup) -> Result<Router> {
    let registers = WatermarkStore::open(setup)?;
    Ok(Router::new().route("/watermark", post(watermark)).with_state(Arc::new(registers)))
}

async fn watermark(State(registers): State<Arc<WatermarkStore>>, body: Body) -> Result<Vec<u8>, Problem> {
    let body = transport::read_body(body, MAX_MESSAGE_BYTES, BODY_TIMEOUT).await?;
    let request = postcard::from_bytes(&body).map_err(|error| Problem::bad_request("malformed", error))?;
    Ok(postcard::to_stdvec(&registers.exchange(request).await?).expect("bytes and numbers always encode"))
}

impl WatermarkStore {
    /// Opens those in the keeper's `folder`.
    fn open(KeeperSetup { folder, log, seed, problems, .. }: &KeeperSetup) -> Result<Self> {
        let folder = DataFolder::claim(folder.join(FOLDER), &log.to_string())?.into();
        Ok(Self {
            log: log.clone(),
            key: Answerer::new(seed),
            challenge: *platform::Seed::generate().bytes().first_chunk().expect("a seed is longer"),
            folder,
            problems: problems.clone(),
            synced: Mutex::default(),
        })
    }

    /// Takes the write if it supersedes what is held, and answers with what is then on the disk.
    async fn exchange(&self, request: Request) -> Result<(Answer, Contact, Challenge), Problem> {
        let mut synced = self.register_for(&request).await?.lock_owned().await;
        let (folder, problems, write) = (self.folder.clone(), self.problems.clone(), request.write.clone());
        let file = format!("{}-{}", hex::encode(request.register.key), request.register.group);
        let is_in_contact =
            request.repeats(&self.challenge) || synced.as_ref().is_some_and(|it| it.told_at.is_some());
        // The lock goes with the work, so a caller that hangs up cannot part the comparison from the write.
        let work = move || -> Result<Option<Synced>> {
            let told = write.replaces.and(Some(write.watermark)).filter(|_| is_in_contact);
            let told_at = |held: &Write| (told == Some(held.watermark)).then(Instant::now);
            let before = match &mut *synced {
                Some(held) if !write.supersedes(held.write.watermark) => {
                    held.told_at = told_at(&held.write).or(held.told_at);
                    return Ok(Some(held.clone()));
                }
                Some(held) => Some(held.write.clone()),
                // An earlier process may have died before it synced this, so it is stored again either way.
                None => folder.load(&file)?.map(|bytes| postcard::from_bytes(&bytes)).transpose()?,
            };
            if before.is_none() && write.replaces.is_some() {
                return Ok(None);
            }
            let held = before.filter(|held| !write.supersedes(held.watermark)).unwrap_or(write);
            // Commit point. After a failure the disk holds either write, and neither is lower than what was answered.
            problems.watch("watermarks", || folder.store(&file, &postcard::to_stdvec(&held)?))?;
            Ok(Some(synced.insert(Synced { told_at: told_at(&held), write: held }).clone()))
        };
        let held = spawn_blocking(work).await.unwrap_or_else(|error| Err(error.into())).map_err(|error| {
            tracing::error!("cannot store a watermark: {error:#}");
            Problem::unavailable("disk", "this keeper cannot write to its disk")
        })?;
        let empty = || Problem::new(StatusCode::CONFLICT, "empty", "this register holds nothing to replace");
        let held = held.ok_or_else(empty)?;
        let contact = match held.told_at {
            None => Contact::Never,
            Some(at) if at.elapsed() < RECENT => Contact::Recent,
            Some(_) => Contact::Earlier,
        };
        Ok((self.key.answer(&request, held.write), contact, self.challenge))
    }

    async fn register_for(&self, request: &Request) -> Result<Arc<Mutex<Option<Synced>>>, Problem> {
        let (name, refuse) = (request.register, |code, why| Problem::new(StatusCode::FORBIDDEN, code, why));
        if !request.write.is_genuine(name) {
            return Err(refuse("unsigned", "the watermark is not signed with the key that it names"));
        }
        if let Some(register) = self.synced.lock().await.get(&name) {
            return Ok(register.clone());
        }
        if !request.is_certified_by(&self.log) {
            return Err(refuse("unsigned", "the log of this keeper has not certified that key"));
        }
        let mut synced = self.synced.lock().await;
        if synced.len() >= MAX_REGISTERS {
            return Err(refuse("too_many_groups", "this keeper keeps no more groups' watermarks"));
        }
        Ok(synced.entry(name).or_default().clone())
    }
}
