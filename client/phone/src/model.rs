//! Loading a classifier, only ever through a logged manifest (P3).

use std::collections::BTreeMap;

use protocol::{Entry, Model, decode};
use tlog::Hash;

use crate::{Phone, Storage};

/// A model's files, each just hashed and found in a manifest that the verified offer names, or that its rollout attaches.
pub struct CheckedModel {
    version: u32,
    files: BTreeMap<String, Vec<u8>>,
}

/// Why a model may not run.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum ModelError {
    #[error("the last verified offer names no model of version {0}; refresh, or use a version that it names")]
    NotOffered(u32),
    #[error("the model's file {0} is missing; download it")]
    Missing(String),
    #[error("the model's file {0} is not the one in the ledger; download it again")]
    Altered(String),
}

impl CheckedModel {
    /// As [`Phone::load_model`], for a caller that has copied the [`models`](Phone::models), so as not to hold the phone meanwhile.
    pub fn load<'a>(
        offered: impl IntoIterator<Item = &'a Model>,
        version: u32,
        mut read: impl FnMut(&str, &Hash) -> Option<Vec<u8>>,
    ) -> Result<Self, ModelError> {
        let manifest = offered.into_iter().find(|model| model.version == version);
        let mut files = BTreeMap::new();
        for (name, hash) in &manifest.ok_or(ModelError::NotOffered(version))?.files {
            let bytes = read(name, hash).ok_or_else(|| ModelError::Missing(name.clone()))?;
            if Hash::of(&bytes) != *hash {
                return Err(ModelError::Altered(name.clone()));
            }
            files.insert(name.clone(), bytes);
        }
        Ok(Self { version, files })
    }

    /// What warnings should give as `model_version`.
    pub fn version(&self) -> u32 {
        self.version
    }

    /// The bytes that were hashed, by name. Run these, and do not read the files again.
    pub fn files(&self) -> &BTreeMap<String, Vec<u8>> {
        &self.files
    }

    /// The same, without a copy.
    pub fn into_files(self) -> BTreeMap<String, Vec<u8>> {
        self.files
    }
}

impl ModelError {
    /// A short name that will not change, for metrics and reports.
    pub fn code(&self) -> &'static str {
        match self {
            Self::NotOffered(_) => "unlogged-model",
            Self::Missing(_) => "missing-model-file",
            Self::Altered(_) => "altered-model-file",
        }
    }
}

impl<S: Storage> Phone<S> {
    /// The manifests that the last verified offer names, by version. Of two with one version, it is the one with the lesser id.
    /// Each file is at `/v1/blobs/{hash}`.
    pub fn models(&self) -> Vec<&Model> {
        let mut models: Vec<_> = self.known.models.values().collect();
        models.sort_by_key(|model| model.version);
        models.dedup_by_key(|model| model.version);
        models
    }

    /// The manifests that its jobs attach. Download their files after the others, whether or not the phone is to [run one](Self::candidate).
    pub fn attached_models(&self) -> Vec<Model> {
        let entries = self.known.sources.attached.values().filter_map(|entry| decode(entry).ok());
        entries.filter_map(|entry| if let Entry::Model(model) = entry { Some(model) } else { None }).collect()
    }

    /// Loads a model. `read` is given the name and hash of each file in its manifest, and finds the bytes
    /// anywhere it likes: they are hashed on every load.
    pub fn load_model(
        &self,
        version: u32,
        read: impl FnMut(&str, &Hash) -> Option<Vec<u8>>,
    ) -> Result<CheckedModel, ModelError> {
        CheckedModel::load(self.models(), version, read)
    }
}
