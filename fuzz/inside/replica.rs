//! The fuzzer's way in to the replica's private files. It is compiled as a module of that crate, and only under
//! `--cfg fuzzing`.

#![allow(missing_docs)]

use std::{
    collections::BTreeSet,
    fs,
    path::{Path, PathBuf},
    sync::Arc,
};

use bytes::Bytes;
use openraft::{EntryPayload, raft::AppendEntriesRequest};

use super::{
    checkpoint::{Manifest, Progress, SnapshotStore},
    folder::Folder,
    is_damage,
    seal::{Chain, FileKey, Sealer},
    segment::{self, Appender},
    wal::{Change, Frame},
};
use crate::{
    Part,
    net::calls::{Answer, Request},
    raft::{Action, Entry, LeaderId, LogId, Membership, Term, Types, Vote},
};

const KEY: [u8; 32] = [1; 32];
const BODIES: [&[u8]; 3] = [b"first", &[2; 5000], b"third"];
const PARTS: [&[u8]; 2] = [b"one part", b"and more"];

/// One file of the log, with three frames.
pub struct SealedSegment {
    file: Vec<u8>,
    key: FileKey,
    end: Chain,
}

/// A checkpoint of two parts, in a folder of its own.
pub struct SealedCheckpoint {
    folder: Arc<Folder>,
    files: Vec<(PathBuf, Vec<u8>)>,
}

impl SealedSegment {
    pub fn write(path: &Path) -> Self {
        let key = || Sealer::new(&KEY, "").key("", &Default::default());
        let mut appender = Appender::create(path, key(), Chain::default()).unwrap();
        BODIES.iter().for_each(|body| appender.append(body).unwrap());
        Self { file: fs::read(path).unwrap(), key: key(), end: appender.chain }
    }

    pub fn file(&self) -> &[u8] {
        &self.file
    }

    /// Whatever `file` holds, only a prefix of the frames is replayed. Unless that is all of them, the file must be
    /// called damaged, or else be the `newest`, whose end a crash may have torn.
    pub fn replay(&self, mut file: Vec<u8>, newest: bool) {
        let mut bodies = BODIES.iter();
        let read =
            segment::read(&mut file, &self.key, Chain::default(), (!newest).then_some(self.end), |body| {
                assert_eq!(postcard::from_bytes::<&[u8]>(body).ok(), bodies.next().copied());
                Ok(())
            });
        assert!(read.map_or_else(|error| is_damage(&error), |_| newest || bodies.len() == 0));
    }
}

impl SealedCheckpoint {
    pub fn write(path: &Path) -> Self {
        _ = fs::remove_dir_all(path);
        let folder = Arc::new(Folder::claim(path, "fuzz", &KEY).unwrap());
        folder.prepare().unwrap();
        let part = |bytes: &'static [u8]| Part {
            role: String::new(),
            frozen: false,
            bytes: Box::new(|| Ok(bytes.into())),
        };
        SnapshotStore::open(folder.clone())
            .unwrap()
            .write(Progress::default(), PARTS.map(part).into())
            .unwrap();
        let paths = fs::read_dir(folder.checkpoint()).unwrap().map(|file| file.unwrap().path());
        let paths: BTreeSet<_> = paths.collect();
        Self {
            folder,
            files: paths.into_iter().map(|path| (path.clone(), fs::read(path).unwrap())).collect(),
        }
    }

    pub fn files(&self) -> &[(PathBuf, Vec<u8>)] {
        &self.files
    }

    /// With `contents` in file `number`, the parts must read as they were written, or be called damaged.
    pub fn read_with(&self, number: usize, contents: &[u8]) {
        let (path, original) = &self.files[number];
        overwrite(path, contents);
        let read = |shelf: SnapshotStore| shelf.newest().unwrap().read(&self.folder, |_| false);
        match SnapshotStore::open(self.folder.clone()).and_then(read) {
            Ok(parts) => assert!(parts.iter().map(|(_, bytes)| &bytes[..]).eq(PARTS)),
            Err(error) => assert!(is_damage(&error)),
        }
        overwrite(path, original);
    }
}

/// Without first cutting the file to nothing, which makes some file systems flush it.
fn overwrite(path: &Path, contents: &[u8]) {
    let mut file = fs::File::options().write(true).open(path).unwrap();
    std::io::Write::write_all(&mut file, contents)
        .and_then(|()| file.set_len(contents.len() as u64))
        .unwrap();
}

/// What lies under a seal, or comes from an attested peer. The first byte says which.
pub fn decode_record(input: &[u8]) -> bool {
    match input {
        [0, rest @ ..] => postcard::from_bytes::<Frame>(rest).is_ok(),
        [1, rest @ ..] => postcard::from_bytes::<Manifest>(rest).is_ok(),
        [2, rest @ ..] => postcard::from_bytes::<Request>(rest).is_ok(),
        [3, rest @ ..] => postcard::from_bytes::<Answer>(rest).is_ok(),
        [_, rest @ ..] => postcard::from_bytes::<AppendEntriesRequest<Types>>(rest).is_ok(),
        [] => false,
    }
}

pub fn record_seeds() -> Vec<Vec<u8>> {
    let node_id = Default::default();
    let log_id = LogId::new(LeaderId { term: Term::default(), node_id }, 1);
    let payloads = [
        EntryPayload::Normal(Action::Command(Bytes::from("c"))),
        EntryPayload::Membership(Membership::default()),
    ];
    let entries = payloads.map(|payload| Entry { log_id, payload });
    let frame = Frame { changes: entries.clone().map(Change::Append).into(), committed: Some(log_id) };
    let append = AppendEntriesRequest::<Types> {
        vote: Vote::new(Term::default(), node_id),
        prev_log_id: None,
        entries: entries.into(),
        leader_commit: None,
    };
    let seeds = [
        postcard::to_stdvec(&(0u8, frame)),
        postcard::to_stdvec(&(1u8, Manifest { progress: Progress::default(), parts: Vec::new() })),
        postcard::to_stdvec(&(2u8, Request::Propose(Bytes::from("c")))),
        postcard::to_stdvec(&(3u8, Answer::Reply(Bytes::from("r")))),
        postcard::to_stdvec(&(4u8, append)),
    ];
    seeds.map(Result::unwrap).into()
}
