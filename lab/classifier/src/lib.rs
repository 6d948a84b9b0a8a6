//! The model that simulated phones run: logistic regression over a link's hashed [`features`].
//!
//! It is a real classifier, but it has only ever seen the synthetic [`links`] of this crate. It gives the
//! simulation something to publish, verify and measure; it would protect nobody from a real scam.
//!
//! ```
//! use classifier::Classifier;
//!
//! let model = Classifier::from_files(&classifier::shipped(2).unwrap())?;
//! assert!(model.warns("http://secure-0akbank-verify.test/account/unlock?id=48213").is_some());
//! assert!(model.warns("https://www.gardenjournal.example/recipes/lemon-cake").is_none());
//! # Ok::<(), classifier::ModelError>(())
//! ```

pub mod features;
pub mod links;

use std::collections::BTreeMap;

use serde::Deserialize;

/// The model's file of settings: its bias, scale and threshold.
pub const SETTINGS_FILE: &str = "model.toml";
/// The model's file of weights: one signed byte for each of [`features::BUCKETS`].
pub const WEIGHTS_FILE: &str = "weights.bin";

/// A loaded model.
#[derive(Clone, Debug)]
pub struct Classifier {
    settings: Settings,
    weights: Vec<i8>,
}

/// A warning about one link.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Verdict {
    /// The model's belief that the link is a scam: at least its threshold, and at most 1.
    pub score: f64,
}

/// Why a set of files is not a model.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum ModelError {
    #[error("the model has no file named {0}")]
    Missing(&'static str),
    #[error("{SETTINGS_FILE} cannot be read: {0}")]
    Settings(#[from] toml::de::Error),
    #[error("{SETTINGS_FILE} needs a scale of at least 1 and a threshold between 0 and 1")]
    OutOfRange,
    #[error("{WEIGHTS_FILE} has {0} bytes, but needs {expected}", expected = features::BUCKETS)]
    Weights(usize),
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
struct Settings {
    bias: i32,
    /// The log odds are (bias + the sum of the link's weights) / scale.
    scale: u32,
    threshold: f64,
}

impl Classifier {
    /// Loads a model from its files, by name. Checking them against the ledger is the caller's job.
    pub fn from_files(files: &BTreeMap<String, Vec<u8>>) -> Result<Self, ModelError> {
        let file = |name| files.get(name).ok_or(ModelError::Missing(name));
        let settings: Settings = toml::from_slice(file(SETTINGS_FILE)?)?;
        if settings.scale == 0 || !(0.0..=1.0).contains(&settings.threshold) {
            return Err(ModelError::OutOfRange);
        }
        let weights: Vec<i8> = file(WEIGHTS_FILE)?.iter().map(|byte| byte.cast_signed()).collect();
        if weights.len() != features::BUCKETS {
            return Err(ModelError::Weights(weights.len()));
        }
        Ok(Self { settings, weights })
    }

    /// The warning to show for `url`, if any.
    pub fn warns(&self, url: &str) -> Option<Verdict> {
        let Settings { bias, scale, threshold } = self.settings;
        let sum: i32 = features::of(url).into_iter().map(|bucket| i32::from(self.weights[bucket])).sum();
        let log_odds = (f64::from(bias) + f64::from(sum)) / f64::from(scale);
        let score = 1.0 / (1.0 + (-log_odds).exp());
        (score >= threshold).then_some(Verdict { score })
    }
}

/// The files of `models/1` or `models/2`, compiled in. Version 2 knows more kinds of scam.
pub fn shipped(version: u32) -> Option<BTreeMap<String, Vec<u8>>> {
    let (settings, weights): (&[u8], &[u8]) = match version {
        1 => {
            (include_bytes!("../../../models/1/model.toml"), include_bytes!("../../../models/1/weights.bin"))
        }
        2 => {
            (include_bytes!("../../../models/2/model.toml"), include_bytes!("../../../models/2/weights.bin"))
        }
        _ => return None,
    };
    Some([(SETTINGS_FILE.into(), settings.into()), (WEIGHTS_FILE.into(), weights.into())].into())
}
