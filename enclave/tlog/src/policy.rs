//! Whose signatures make a checkpoint believable.

use std::{collections::BTreeMap, iter};

use serde::{Deserialize, Serialize};

use crate::{
    Checkpoint, KeyKind, Malformed, NoteError, SignatureCheck, VerifierKey,
    note::Note,
    text::{is_name, parse_decimal},
};

/// One log, and how many of which witnesses must cosign it. Two checkpoints that pass are consistent
/// as long as fewer than `2 * quorum - witnesses.len()` witnesses lie or forget.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Policy {
    /// The log's key.
    pub log: VerifierKey,
    /// The witnesses' keys.
    pub witnesses: Vec<VerifierKey>,
    /// How many of them must cosign.
    pub quorum: usize,
}

/// Why a policy cannot be used.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PolicyError {
    /// The named key is a log's where a witness's belongs, or the other way round.
    #[error("the key of {0} is of the wrong kind: one log key is followed by witness keys")]
    WrongKind(String),
    /// The name cannot be written on a signature line.
    #[error("{0:?} cannot name a key: use no spaces or plus signs")]
    BadName(String),
    /// The named key shares its name or its public key with an earlier one.
    #[error("{0} repeats a name or a public key: give the log and each witness their own")]
    Repeated(String),
    /// Two quorums might share no witness, or none could ever be met.
    #[error("a quorum of {quorum} among {witnesses} witnesses is unsound: ask for more than half of them")]
    Quorum {
        /// The quorum asked for.
        quorum: usize,
        /// How many witnesses there are.
        witnesses: usize,
    },
    /// The policy file could not be read.
    #[error("the policy file is malformed: {0}")]
    Malformed(#[from] Malformed),
}

/// A checkpoint that passed a [`Policy`]. Nothing else can make one.
#[derive(Clone, Debug)]
pub struct Witnessed {
    checkpoint: Checkpoint,
    time: u64,
    note: String,
}

impl Policy {
    /// Checks that the keys are distinct and of the right kinds, and that the quorum is a majority.
    pub fn check(&self) -> Result<(), PolicyError> {
        let keys: Vec<_> = iter::once(&self.log).chain(&self.witnesses).collect();
        for (index, key) in keys.iter().enumerate() {
            let name = key.name();
            if !is_name(name) {
                return Err(PolicyError::BadName(name.into()));
            }
            if (key.kind() == KeyKind::Log) != (index == 0) {
                return Err(PolicyError::WrongKind(name.into()));
            }
            if keys[..index].iter().any(|old| old.name() == name || old.public_key() == key.public_key()) {
                return Err(PolicyError::Repeated(name.into()));
            }
        }
        let (quorum, witnesses) = (self.quorum, self.witnesses.len());
        if quorum <= witnesses / 2 || quorum > witnesses {
            return Err(PolicyError::Quorum { quorum, witnesses });
        }
        Ok(())
    }

    /// Accepts a note that the log signed and a quorum of distinct witnesses cosigned. Lines of
    /// unknown keys are skipped; a false signature in a known key's name spoils the whole note.
    pub fn verify(&self, note: &str, check: &dyn SignatureCheck) -> Result<Witnessed, NoteError> {
        let parsed = Note::parse(note)?;
        parsed.log_signature(&self.log, check)?;

        // A cosignature does not cover the witness's name, so it is public keys that are counted.
        let mut by_key = BTreeMap::new();
        for witness in &self.witnesses {
            if let Some((time, _)) = parsed.cosignature(witness, check)? {
                by_key.insert(witness.public_key(), time);
            }
        }
        let mut times: Vec<u64> = by_key.into_values().collect();
        let need = self.quorum.max(1);
        if times.len() < need {
            return Err(NoteError::NoQuorum { have: times.len(), need });
        }
        times.sort_unstable();
        let time = times[(times.len() - 1) / 2];
        Ok(Witnessed { checkpoint: parsed.checkpoint, time, note: note.to_owned() })
    }

    /// The policy as other people's tools read it (c2sp.org/tlog-policy).
    pub fn text(&self) -> String {
        let names: Vec<_> = self.witnesses.iter().map(VerifierKey::name).collect();
        let witnesses: String =
            self.witnesses.iter().map(|key| format!("witness {} {key}\n", key.name())).collect();
        let group = format!("group witnesses {} {}\n", self.quorum, names.join(" "));
        format!("log {}\n{witnesses}{group}quorum witnesses\n", self.log)
    }

    /// Reads and [`check`](Self::check)s a policy file with one log and one group of witnesses, which
    /// is the quorum. Files with nested groups say more than a `Policy` can, and are refused.
    pub fn parse(text: &str) -> Result<Self, PolicyError> {
        let unsupported = Malformed("one log, its witnesses, one group of them, and that group as quorum");
        let (mut log, mut named, mut group, mut chosen) = (None, BTreeMap::new(), None, None);
        for line in text.lines().filter(|line| !line.trim_start().starts_with('#')) {
            match line.split_whitespace().collect::<Vec<_>>()[..] {
                [] => {}
                ["log", key] | ["log", key, _] if log.is_none() => log = Some(key.parse()?),
                ["witness", name, key] | ["witness", name, key, _] if !named.contains_key(name) => {
                    named.insert(name, key.parse::<VerifierKey>()?);
                }
                ["group", name, quorum, ref members @ ..] if group.is_none() => {
                    let keys = members.iter().map(|member| named.get(member).cloned().ok_or(unsupported));
                    let quorum = match quorum {
                        "any" => 1,
                        "all" => members.len(),
                        number => parse_decimal(number)?.try_into().map_err(|_| unsupported)?,
                    };
                    group = Some((name, keys.collect::<Result<Vec<_>, _>>()?, quorum));
                }
                ["quorum", name] if group.is_some() && chosen.is_none() => chosen = Some(name),
                _ => return Err(unsupported.into()),
            }
        }
        let policy = match (log, group) {
            (Some(log), Some((name, witnesses, quorum))) if chosen == Some(name) => {
                Self { log, witnesses, quorum }
            }
            _ => return Err(unsupported.into()),
        };
        policy.check()?;
        Ok(policy)
    }
}

impl Witnessed {
    /// What was signed.
    pub fn checkpoint(&self) -> &Checkpoint {
        &self.checkpoint
    }

    /// Witnessed time, in Unix seconds: the median of the cosignatures' times, or the lower of the two
    /// in the middle. Among three or more, one liar cannot move it outside the honest ones' range.
    pub fn time(&self) -> u64 {
        self.time
    }

    /// The note exactly as it was verified.
    pub fn note(&self) -> &str {
        &self.note
    }
}
