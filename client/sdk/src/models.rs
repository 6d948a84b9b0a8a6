//! Downloading classifiers, and loading only those that the ledger names (P3).

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, HashMap},
    io::{self, ErrorKind},
};

use bytes::Bytes;
use phone::{CheckedModel, Phone};
use protocol::Hash;

use crate::{
    Tally, TallyError,
    download::{PARTIAL, partial_name},
    folder::Folder,
    session::{BUSY, Session},
};

const PREFIX: &str = "model-";
/// An empty file for each version that the app has asked for by its number.
const PINNED: &str = "pinned-";
/// An empty file for each attached model's file that has come, whether or not there was room to keep it.
const FETCHED: &str = "fetched-";
const VERSION_COLUMN: &str = "model_version";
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
    #[uniffi::method(default(version = None))]
    pub fn update_model(&self, version: Option<u32>) -> Result<Model, TallyError> {
        let session = self.session().ok_or_else(|| TallyError::Model(BUSY.into()))?;
        session.is_for_models.set(true);
        self.refresh(&session)?;
        let is_by_version = version.is_some();
        let version = self.download_model(&session, version, true)?;
        let version = version.ok_or_else(|| TallyError::Model("the ledger offers no such model".into()))?;
        let offered = manifests(&self.phone_in_fixed_time());
        drop(session);
        self.load(&offered, Some(version)).inspect(|it| self.pin(is_by_version.then_some(it.version)))
    }

    /// Loads a model without the network: the given version, or else the newest that is downloaded and whole.
    #[uniffi::method(default(version = None))]
    pub fn load_model(&self, version: Option<u32>) -> Result<Model, TallyError> {
        let offered = manifests(&self.store.phone());
        self.load(&offered, version).inspect(|_| self.pin(version))
    }
}

impl Tally {
    pub(crate) fn refresh(&self, session: &Session) -> Result<(), TallyError> {
        let refreshed = self.exchange(session, None, Phone::refresh);
        refreshed.map(drop).map_err(|why| TallyError::Model(session.explain(why)))
    }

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
            (manifests(&phone), phone.attached_models())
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
        // Only so that its requests are those of an app that can run them. So a failure is no error.
        let mut others = attached.iter().flat_map(|model| &model.files);
        others.try_for_each(|(name, hash)| self.download_once(session, name, hash)).ok();
        Ok(Some(wanted.version))
    }

    /// Has the daily work keep a model that the app runs by its version. If this fails, the next call tries again.
    fn pin(&self, version: Option<u32>) {
        if let Some(name) = version.map(pin_name).filter(|name| !self.folder.path.join(name).exists()) {
            self.folder.replace(&name, &[]).ok();
        }
    }

    /// The newest first. But those whose versions the app's schema lacks come last, since their warnings cannot be recorded.
    fn best_first<'a>(&self, models: impl Iterator<Item = &'a protocol::Model>) -> Vec<u32> {
        let is_lacking = |version: u32| {
            self.schema.may_describe(VERSION_COLUMN, &phone::Value::Integer(version.into())) == Some(false)
        };
        let mut versions: Vec<_> = models.map(|model| model.version).collect();
        versions.sort_by_key(|version| (is_lacking(*version), Reverse(*version)));
        versions
    }

    /// The caller holds no lock: the operator chooses how long this takes, and an app may do it because of a link (P7).
    fn load(&self, offered: &[protocol::Model], version: Option<u32>) -> Result<Model, TallyError> {
        let best_first = || self.best_first(offered.iter());
        let mut obstacle = "no model is known yet; update the model first".to_owned();
        for version in version.map_or_else(best_first, |version| vec![version]) {
            match CheckedModel::load(offered, version, |_, hash| self.folder.read(&file_name(hash)).ok()?) {
                Ok(model) => {
                    return Ok(Model { version, files: model.files().clone().into_iter().collect() });
                }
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
        if self.folder.read(&file_name(hash)).ok().flatten().is_some_and(|held| Hash::of(&held) == *hash) {
            return Ok(None);
        }
        let file = self.download(session, hash).ok_or_else(|| {
            let problem =
                format!("the front did not send the model's file {name} as it is logged; try again");
            TallyError::Model(session.explain(problem))
        })?;
        Ok(Some(file))
    }
}

/// Those of the last offer that `phone` verified.
fn manifests(phone: &Phone<Folder>) -> Vec<protocol::Model> {
    phone.models().into_iter().cloned().collect()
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
    fn pv5_a_check_in_does_not_wait_for_a_model_that_is_being_loaded() {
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
