//! A checkpoint with its signature lines (c2sp.org/signed-note).

use crate::{
    Checkpoint, KeyKind, Malformed, SignatureCheck, VerifierKey,
    text::{is_name, parse_base64, to_base64},
};

/// The longest note that is read. It leaves room for other people's post-quantum cosignatures.
pub const MAX_NOTE_BYTES: usize = 64 << 10;

/// Bounds the signature checks that one note can cost. The format asks for at least 16.
const MAX_SIGNATURES: usize = 32;

/// Why a note was refused.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NoteError {
    /// It could not be read.
    #[error("the checkpoint is malformed: {0}")]
    Malformed(#[from] Malformed),
    /// It is about a log other than the expected one.
    #[error("the checkpoint is of another log, {0}")]
    WrongOrigin(String),
    /// The named key, which had to sign it, did not.
    #[error("the checkpoint has no signature by {0}")]
    Unsigned(String),
    /// A line claims the named key, which is a known one, and does not verify.
    #[error("the checkpoint has a false signature in the name of {0}")]
    BadSignature(String),
    /// Too few distinct witnesses cosigned it.
    #[error("the checkpoint is cosigned by {have} known witnesses, and needs {need}")]
    NoQuorum {
        /// How many did.
        have: usize,
        /// The policy's quorum.
        need: usize,
    },
}

/// A checkpoint that its log signed. That is enough for a witness, and for nobody else: a log can
/// sign a fork.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Signed {
    checkpoint: Checkpoint,
    note: String,
}

impl Signed {
    /// Checks the log's signature on `note`. Other lines need only be well formed.
    pub fn verify(note: &str, log: &VerifierKey, check: &dyn SignatureCheck) -> Result<Self, NoteError> {
        let note = Note::parse(note)?;
        let line = signature_line(log, note.log_signature(log, check)?);
        Ok(Self { note: format!("{}\n{line}", note.text), checkpoint: note.checkpoint })
    }

    /// What the log signed.
    pub fn checkpoint(&self) -> &Checkpoint {
        &self.checkpoint
    }

    /// The note, with the log's signature and no other.
    pub fn note(&self) -> &str {
        &self.note
    }

    /// Finds `witness`'s cosignature of this checkpoint among `lines`, and returns that line alone
    /// with its time.
    pub fn cosignature(
        &self,
        lines: &str,
        witness: &VerifierKey,
        check: &dyn SignatureCheck,
    ) -> Result<(String, u64), NoteError> {
        let note = format!("{}{lines}", self.note);
        let note = Note::parse(&note)?;
        let (time, signature) =
            note.cosignature(witness, check)?.ok_or_else(|| NoteError::Unsigned(witness.name().into()))?;
        Ok((signature_line(witness, signature), time))
    }
}

/// A well-formed note, with nothing verified.
pub(crate) struct Note<'a> {
    pub checkpoint: Checkpoint,
    text: &'a str,
    lines: Vec<Line<'a>>,
}

struct Line<'a> {
    name: &'a str,
    id: [u8; 4],
    signature: Vec<u8>,
}

impl<'a> Note<'a> {
    pub fn parse(note: &'a str) -> Result<Self, Malformed> {
        if note.len() > MAX_NOTE_BYTES {
            return Err(Malformed("a note of at most 64 KiB"));
        }
        let blank = note.rfind("\n\n").ok_or(Malformed("a blank line before the signatures"))?;
        let (text, lines) = (&note[..=blank], &note[blank + 2..]);
        let lines = lines.strip_suffix('\n').ok_or(Malformed("signatures that end with a newline"))?;
        if lines.split('\n').count() > MAX_SIGNATURES {
            return Err(Malformed("at most 32 signatures"));
        }
        let lines = lines.split('\n').map(Line::parse).collect::<Result<_, _>>()?;
        Ok(Self { checkpoint: Checkpoint::parse(text)?, text, lines })
    }

    /// The log's signature, if the note is about that log and every line in its name is genuine.
    pub fn log_signature(&self, log: &VerifierKey, check: &dyn SignatureCheck) -> Result<&[u8], NoteError> {
        if self.checkpoint.origin != log.name() {
            return Err(NoteError::WrongOrigin(self.checkpoint.origin.clone()));
        }
        let mut found = None;
        for signature in self.claimed_by(log, KeyKind::Log) {
            if !check.is_valid(log.public_key(), self.text.as_bytes(), signature) {
                return Err(NoteError::BadSignature(log.name().into()));
            }
            found = Some(signature);
        }
        found.ok_or_else(|| NoteError::Unsigned(log.name().into()))
    }

    /// The witness's earliest cosignature and its time, if every line in its name is genuine.
    pub fn cosignature(
        &self,
        witness: &VerifierKey,
        check: &dyn SignatureCheck,
    ) -> Result<Option<(u64, &[u8])>, NoteError> {
        let bad = || NoteError::BadSignature(witness.name().into());
        let mut found = Vec::new();
        for cosignature in self.claimed_by(witness, KeyKind::Witness) {
            let (time, signature) = cosignature.split_first_chunk().ok_or_else(bad)?;
            let time = u64::from_be_bytes(*time);
            let message = cosigned_message(self.text, time);
            if !(1..1 << 63).contains(&time)
                || !check.is_valid(witness.public_key(), message.as_bytes(), signature)
            {
                return Err(bad());
            }
            found.push((time, cosignature));
        }
        Ok(found.into_iter().min())
    }

    fn claimed_by(&self, key: &VerifierKey, kind: KeyKind) -> impl Iterator<Item = &[u8]> {
        self.lines
            .iter()
            .filter(move |line| key.kind() == kind && line.name == key.name() && line.id == key.id())
            .map(|line| &line.signature[..])
    }
}

impl<'a> Line<'a> {
    fn parse(line: &'a str) -> Result<Self, Malformed> {
        let malformed = Malformed("a signature line of the form \"— NAME SIGNATURE\"");
        let (name, encoded) =
            line.strip_prefix("— ").and_then(|rest| rest.split_once(' ')).ok_or(malformed)?;
        match parse_base64(encoded)?.split_first_chunk() {
            Some((id, signature)) if is_name(name) && !signature.is_empty() => {
                Ok(Self { name, id: *id, signature: signature.to_vec() })
            }
            _ => Err(malformed),
        }
    }
}

pub(crate) fn signature_line(key: &VerifierKey, signature: &[u8]) -> String {
    format!("— {} {}\n", key.name(), to_base64(&[&key.id(), signature].concat()))
}

pub(crate) fn cosigned_message(text: &str, time: u64) -> String {
    format!("cosignature/v1\ntime {time}\n{text}")
}
