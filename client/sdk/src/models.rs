//! Downloading classifiers, and loading only those that the ledger names (P3).

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, HashMap},
    io::{self, ErrorKind},
};

use bytes::Bytes;
use phone::{Candidate, CheckedModel, Phone};
use protocol::Hash;

use crate::{
    Tally, TallyError,
    app::block_on,
    download::{PARTIAL, partial_name},
    folder::Folder,
    session::Session,
    tasks::{self, BUSY},
};

const PREFIX: &str = "model-";
/// An empty file for each version that the app has asked for by its number.
const PINNED: &str = "pinned-";
/// An empty file for each attached model's file that has come, whether or not there was room to keep it.
const FETCHED: &str = "fetched-";
/// The free space that a model must leave, so that the phone can still write its state and its history.
pub(crate) const SPARE_BYTES: u64 = 4 << 20;

/// A classifier whose every file has just been hashed and found in the ledger.
#[derive(uniffi::Record)]
pub struct Model {
    /// What warnings should give as `model_version`.
    pub version: u32,
    /// By name. Run these bytes, and do not read the files again.
    pub files: HashMap<String, Vec<u8>>,
}

#[uniffi::export]
impl Tally {
    /// Reads the ledger, downloads what the phone lacks of a model, and loads it: the given version, or else the
    /// newest that the app's schema allows as `model_version`. It blocks on the network. It uploads nothing, and needs no opt-in.
    ///
    /// With no version, a rollout may give this phone its candidate instead. **So never tell a server which version that was.**
    #[uniffi::method(default(version = None))]
    pub fn update_model(&self, version: Option<u32>) -> Result<Model, TallyError> {
        let session = self.session().ok_or_else(|| TallyError::Model(BUSY.into()))?;
        session.notes.is_for_models.set(true);
        block_on(tasks::refresh(&session))?;
        let downloaded = self.download_model(&session, version, true)?;
        let downloaded =
            downloaded.ok_or_else(|| TallyError::Model("the ledger offers no such model".into()))?;
        let (offered, candidate) = manifests(&self.phone_in_fixed_time());
        drop(session);
        self.choose(self.load(&offered, Some(downloaded)), candidate, version)
    }

    /// Loads a model without the network: the given version, or else this phone's candidate, or else the newest that is downloaded and whole.
    #[uniffi::method(default(version = None))]
    pub fn load_model(&self, version: Option<u32>) -> Result<Model, TallyError> {
        let (offered, candidate) = manifests(&self.store.phone());
        self.choose(self.load(&offered, version), candidate, version)
    }
}

impl Tally {
    /// Downloads what the phone lacks of a model in the last offer that it verified: the given version, or else the newest.
    /// Returns its version, or `None` if that offer has no such model. Only if the app itself asks does a [pinned](Self::pin) one make way.
    pub(crate) fn download_model(
        &self,
        session: &Session,
        version: Option<u32>,
        is_apps_call: bool,
    ) -> Result<Option<u32>, TallyError> {
        let (offered, attached) = {
            let phone = self.phone_in_fixed_time();
            (manifests(&phone).0, phone.attached_models())
        };
        let version = version.or_else(|| self.best_first(offered.iter()).first().copied());
        let wanted = offered.iter().find(|model| version == Some(model.version));
        let Some(wanted) = wanted else { return Ok(None) };
        // Files that the offer no longer names can never be loaded, and the new ones may need their room.
        let named = offered.iter().chain(&attached).flat_map(|model| model.files.values());
        let kept: BTreeSet<_> =
            named.flat_map(|hash| [file_name(hash), fetched_name(hash), partial_name(hash)]).collect();
        let is_ours = |name: &str| [PREFIX, FETCHED, PARTIAL].iter().any(|start| name.starts_with(start));
        self.folder.remove(|name| is_ours(name) && !kept.contains(name))?;
        let pins = self.folder.names(|name| name.starts_with(PINNED))?;
        let pinned = offered.iter().filter(|it| !is_apps_call && pins.contains(&pin_name(it.version)));
        let needed = pinned.chain([wanted]).flat_map(|model| model.files.values()).map(file_name).collect();
        self.download_whole(session, wanted, &needed)?;
        // Both arms of a rollout download its candidate. A phone can do without it, so a failure is no error.
        let mut others = attached.iter().flat_map(|model| &model.files);
        others.try_for_each(|(name, hash)| self.download_once(session, name, hash)).ok();
        Ok(Some(wanted.version))
    }

    /// Between the `offered` model and a rollout's `candidate`, for an app that has `asked` for a version or has not. Both arms
    /// read and hash both models, since a request may be waiting.
    fn choose(
        &self,
        offered: Result<Model, TallyError>,
        candidate: Option<Candidate>,
        asked: Option<u32>,
    ) -> Result<Model, TallyError> {
        if let Some(version) = asked {
            return offered.inspect(|_| self.pin(version));
        }
        // Without the control, one arm would fail where the other ran, and the app might then make requests that tell them apart.
        let offered = offered?;
        // A fix that is published during a rollout must reach both arms.
        let is_better = |it: &CheckedModel| self.rank(it.version()) < self.rank(offered.version);
        let candidate = candidate.and_then(|it| it.load(|_, hash| self.held_file(hash)));
        Ok(candidate.filter(is_better).map_or(offered, Model::from))
    }

    /// Has the daily work keep a model that the app runs by its version. If this fails, the next call tries again.
    fn pin(&self, version: u32) {
        if !self.folder.path.join(pin_name(version)).exists() {
            self.folder.replace(&pin_name(version), &[]).ok();
        }
    }

    fn best_first<'a>(&self, models: impl Iterator<Item = &'a protocol::Model>) -> Vec<u32> {
        let mut versions: Vec<_> = models.map(|model| model.version).collect();
        versions.sort_by_key(|version| self.rank(*version));
        versions
    }

    /// The newest is least. But versions that the app's schema lacks come last, since their warnings cannot be recorded.
    fn rank(&self, version: u32) -> (bool, Reverse<u32>) {
        (self.schema.lacks_model(version), Reverse(version))
    }

    fn held_file(&self, hash: &Hash) -> Option<Vec<u8>> {
        self.folder.read(&file_name(hash)).ok()?
    }

    /// The caller holds no lock: the operator chooses how long this takes, and an app may do it because of a link (P7).
    fn load(&self, offered: &[protocol::Model], version: Option<u32>) -> Result<Model, TallyError> {
        let best_first = || self.best_first(offered.iter());
        let mut obstacle = "no model is known yet; update the model first".to_owned();
        for version in version.map_or_else(best_first, |version| vec![version]) {
            match CheckedModel::load(offered, version, |_, hash| self.held_file(hash)) {
                Ok(model) => return Ok(model.into()),
                Err(why) => obstacle = why.to_string(),
            }
        }
        Err(TallyError::Model(obstacle))
    }

    /// If only the files of models that are not `needed` leave no room for it, they make way, but not before all of it has come.
    fn download_whole(
        &self,
        session: &Session,
        model: &protocol::Model,
        needed: &BTreeSet<String>,
    ) -> Result<(), TallyError> {
        let is_spare = |name: &str| name.starts_with(PREFIX) && !needed.contains(name);
        let (mut unstored, mut room) = (BTreeMap::new(), SPARE_BYTES);
        for (name, hash) in &model.files {
            if unstored.contains_key(hash) {
                continue;
            }
            let Some(file) = self.fetch_unless_held(session, name, hash)? else { continue };
            match self.folder.replace_sparing(SPARE_BYTES, &file_name(hash), &file) {
                Err(why) if why.kind() == ErrorKind::StorageFull => {
                    room += file.len() as u64;
                    unstored.insert(hash, file);
                }
                stored => stored?,
            }
            // After every file, since one that fits takes room too.
            if !unstored.is_empty() && self.folder.free_bytes()? + self.folder.bytes_in(is_spare)? < room {
                return Err(io::Error::from(ErrorKind::StorageFull).into());
            }
        }
        for (hash, file) in unstored {
            self.folder.remove(is_spare)?;
            // With the old model gone, the spare room must absorb any error in that reckoning.
            self.folder.replace(&file_name(hash), &file)?;
        }
        Ok(())
    }

    /// A file that does not fit, or that later makes way, would only be thrown away again.
    fn download_once(&self, session: &Session, name: &str, hash: &Hash) -> Result<(), TallyError> {
        if self.folder.path.join(fetched_name(hash)).exists() {
            return Ok(());
        }
        if let Some(file) = self.fetch_unless_held(session, name, hash)? {
            self.folder.replace_sparing(SPARE_BYTES, &file_name(hash), &file).ok();
        }
        Ok(self.folder.replace(&fetched_name(hash), &[])?)
    }

    fn fetch_unless_held(
        &self,
        session: &Session,
        name: &str,
        hash: &Hash,
    ) -> Result<Option<Bytes>, TallyError> {
        if self.held_file(hash).is_some_and(|held| Hash::of(&held) == *hash) {
            return Ok(None);
        }
        let file = self.download(session, hash).ok_or_else(|| {
            let problem =
                format!("the front did not send the model's file {name} as it is logged; try again");
            TallyError::Model(session.notes.explain(problem))
        })?;
        Ok(Some(file))
    }
}

impl From<CheckedModel> for Model {
    fn from(model: CheckedModel) -> Self {
        Self { version: model.version(), files: model.into_files().into_iter().collect() }
    }
}

/// Those of the last offer that `phone` verified, and that of its rollout.
fn manifests(phone: &Phone<Folder>) -> (Vec<protocol::Model>, Option<Candidate>) {
    (phone.models().into_iter().cloned().collect(), phone.candidate())
}

fn pin_name(version: u32) -> String {
    format!("{PINNED}{version}")
}

fn fetched_name(hash: &Hash) -> String {
    format!("{FETCHED}{hash}")
}

/// Files go by their hashes, so no name that the operator chose becomes a path.
fn file_name(hash: &Hash) -> String {
    format!("{PREFIX}{hash}")
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{test_app, world::World};

    #[test]
    fn a_model_that_a_future_job_attaches_is_downloaded_once_and_never_run() {
        let mut world = World::new([]);
        let (offered, candidate) = (world.log_model(1, b"offered"), world.log_model(2, b"candidate"));
        (world.offer.models, world.offer.jobs) =
            (vec![offered], vec![world.log_future_job("rollout", &[candidate])]);
        let (_folder, tally, servers) = test_app::open(world);
        assert_eq!([(); 2].map(|()| tally.update_model(None).unwrap().version), [1; 2]);
        assert!(tally.load_model(Some(2)).is_err());
        let path = format!("/v1/blobs/{}", Hash::of(b"candidate"));
        assert_eq!(servers.0.lock().unwrap().requests.iter().filter(|it| it.path == path).count(), 1);
    }

    #[test]
    fn both_arms_of_a_rollout_make_the_same_requests_and_a_rollback_needs_no_download() {
        let mut world = World::new([]);
        world.pass((crate::schedule::now() - world.time) / crate::world::HOUR);
        world.begin_rollout(50);
        let mut seen = HashMap::new();
        // All land in one arm once in 500 billion runs.
        for _ in 0..40 {
            let (_folder, tally, servers) = test_app::open(world.clone());
            let version = tally.update_model(None).unwrap().version;
            assert_eq!(tally.load_model(None).unwrap().version, version);
            assert!(tally.load_model(Some(2)).is_err());
            let mut world = servers.0.lock().unwrap();
            seen.insert(version, std::mem::take(&mut world.requests));
            let fix = world.log_model(3, b"offered");
            world.offer.models.push(fix);
            world.publish();
            drop(world);
            assert_eq!(tally.update_model(None).unwrap().version, 3);
            let mut world = servers.0.lock().unwrap();
            world.offer.models.pop();
            world.offer.jobs.clear();
            world.publish();
            drop(world);
            assert_eq!(tally.update_model(None).unwrap().version, 1);
            assert!(servers.0.lock().unwrap().requests.iter().all(|it| !it.path.contains("blobs")));
            if seen.len() == 2 {
                break;
            }
        }
        assert_eq!(seen[&1], seen[&2]);
    }

    #[test]
    fn a_check_in_does_not_wait_for_a_model_that_is_being_loaded() {
        let mut world = World::new([]);
        world.offer.models = vec![world.log_model(1, b"weights")];
        let (parent, tally, _) = test_app::open(world);
        tally.update_model(None).unwrap();
        // As a pipe, the file holds whoever reads it.
        let path = parent.path().join("tally").join(file_name(&Hash::of(b"weights")));
        std::fs::remove_file(&path).unwrap();
        assert!(std::process::Command::new("mkfifo").arg(&path).status().unwrap().success());
        std::thread::scope(|threads| {
            threads.spawn(|| tally.load_model(None).is_ok());
            let _being_read = std::fs::File::create(&path).unwrap();
            let checking_in = threads.spawn(|| tally.check_in().code);
            crate::recording::tests::wait_until(|| checking_in.is_finished());
            assert_eq!(checking_in.join().unwrap(), "saved");
        });
    }
}
