//! A secret in a configuration file.

use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};
use zeroize::Zeroizing;

/// The 32 secret bytes behind a key, written as hex. It has no `Debug` output and is zeroed on drop.
#[derive(Clone)]
pub struct Seed(Zeroizing<[u8; 32]>);

impl Seed {
    /// A fresh seed from the system's randomness.
    pub fn generate() -> Self {
        let mut seed = Self::from([0; 32]);
        aws_lc_rs::rand::fill(&mut *seed.0).expect("the system has randomness");
        seed
    }

    /// The secret itself.
    pub fn bytes(&self) -> &[u8; 32] {
        &self.0
    }
}

impl From<[u8; 32]> for Seed {
    fn from(bytes: [u8; 32]) -> Self {
        Self(Zeroizing::new(bytes))
    }
}

impl Serialize for Seed {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&Zeroizing::new(hex::encode(self.bytes())))
    }
}

impl<'de> Deserialize<'de> for Seed {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (text, mut seed) = (Zeroizing::new(String::deserialize(deserializer)?), Self::from([0; 32]));
        hex::decode_to_slice(&*text, &mut *seed.0)
            .map_err(|_| D::Error::custom("expected a seed of 64 hex digits"))?;
        Ok(seed)
    }
}
