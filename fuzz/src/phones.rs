//! What reaches a phone: a front's answers, an operator's offers, and its own files.

use std::sync::LazyLock;

use bytes::Bytes;
use merkle_tree::Tree;
use phone::*;
use protocol::{Hash, ProvenEntry, Upload, View, encode};

use crate::{
    numbered,
    operator::{LIST, Move, OPERATOR, Operator, TODAY, TRUST, head, note},
    pick, script,
};

const FILES: [File; 4] = [File::State, File::Checkpoint, File::Entries, File::Evidence];

/// Shared, so that a signature that the input leaves alone is checked only once.
static CONFIG: LazyLock<Config> = LazyLock::new(|| {
    Config::shared((**TRUST).clone(), endorsing::policy_of(&*crate::operator::ENDORSERS), Limits::for_tests())
});

/// It has one warning, and has verified the first offer.
static PHONE: LazyLock<Phone<MemoryStorage>> = LazyLock::new(|| {
    let mut phone = Phone::open(CONFIG.clone(), MemoryStorage::default()).unwrap();
    phone.describe(Columns::default().name("r", "PT")).unwrap();
    phone.record(Warning::new(Columns::default().integer("n", 2))).unwrap();
    let front = Front::new(&OPERATOR);
    phone.refresh_with(0, |request| front.serve(request)).unwrap();
    phone
});

/// The same operator, with one more model on offer.
static LATER: LazyLock<Operator> = LazyLock::new(|| {
    let mut operator = OPERATOR.clone();
    operator.make(Move::Model(2));
    operator.make(Move::Offer { slots: TODAY, keys: vec![0], jobs: vec![2, 1], models: vec![1] });
    operator
});
static FRONT: LazyLock<Front> = LazyLock::new(|| Front::new(&LATER));

/// Serves the last offer logged, whether or not it is valid, and no receipts.
pub struct Front<'a> {
    operator: &'a Operator,
    tree: Tree,
    note: String,
}

impl<'a> Front<'a> {
    pub fn new(operator: &'a Operator) -> Self {
        let tree = operator.tree();
        Self { note: note(&head(&tree, tree.size()), operator.catalog.position().time()), operator, tree }
    }

    pub fn view(&self, since: u64) -> Bytes {
        let logged = &self.operator.logged;
        let view = View {
            checkpoint: self.note.clone(),
            consistency: self.tree.consistency(since, self.tree.size()).unwrap_or_default(),
            offer: self.proven(logged.offers.last().unwrap()).unwrap(),
            entries: self.proven(&logged.keys[0].0).into_iter().collect(),
        };
        encode(&view).into()
    }

    fn serve(&self, request: &Request) -> Response {
        match request.path.split('/').collect::<Vec<_>>()[2..] {
            ["view", since] => Some(self.view(since.parse().unwrap())),
            ["entry", id, _] => Some(encode(&self.proven(&id.parse().unwrap())?).into()),
            ["blobs", _] => Some(LIST.clone()),
            _ => None,
        }
    }

    fn proven(&self, id: &Hash) -> Option<ProvenEntry> {
        let index = self.operator.catalog.index_of(id)?;
        let entry = self.operator.catalog.entries()[index as usize].clone();
        Some(ProvenEntry { index, entry, proof: self.tree.inclusion(index, self.tree.size())? })
    }
}

/// A front's answers, in order. The phone holds no checkpoint but a witnessed one, and runs only logged models (P3).
pub fn views(input: &[u8]) -> bool {
    let (mut phone, mut answers) = (PHONE.clone(), script::<Bytes>(input));
    let outcome = phone.refresh_with(0, |_| answers.next());
    let (held, time) = phone.checkpoint().unwrap();
    assert!(*held == head(&FRONT.tree, held.size) && time == TODAY.start.time());
    assert!(
        phone.models().iter().all(|model| LATER.catalog.models().values().any(|logged| logged == *model))
    );
    !matches!(outcome, Err(Refusal::Malformed | Refusal::Unreachable))
}

pub fn view_seeds() -> Vec<Vec<u8>> {
    let mut answers = Vec::new();
    let serve = |request: &Request| FRONT.serve(request).inspect(|answer| answers.extend(encode(answer)));
    PHONE.clone().refresh_with(0, serve).unwrap();
    vec![answers]
}

/// The operator logs what he likes, and has it witnessed. Whatever the phone seals is for a logged key, and has
/// the size that the offer fixes.
pub fn offers(input: &[u8]) -> bool {
    let (mut operator, mut phone) = (OPERATOR.clone(), PHONE.clone());
    script(input).for_each(|step| _ = operator.make(step));
    if operator.catalog.entries().len() == OPERATOR.catalog.entries().len() {
        return false;
    }
    let front = Front::new(&operator);
    _ = phone.check_in_with(0, |request| front.serve(request));
    let Some(upload) = phone.pending().map(|bytes| Upload::parse(bytes).unwrap()) else { return false };
    assert!(operator.logged.keys.iter().any(|(_, key)| *key == upload.header.key));
    // A phone checks one key, and so may take an offer that the catalog refuses for another.
    let offer = operator.catalog.offer(&upload.header.offer);
    assert!(offer.is_none_or(|offer| offer.plaintext_bytes() == upload.plaintext_bytes()));
    true
}

/// One file's contents, under a good checksum. If the phone opens, it goes through a check-in.
pub fn files(input: &[u8]) -> bool {
    let Some((&number, body)) = input.split_first() else { return false };
    let file = *pick(&FILES, number).unwrap();
    // Two of them have had two formats. The seeds are of the second, and the top bit asks for the first.
    let format = if matches!(file, File::State | File::Entries) && number < 128 { 2 } else { 1 };
    let checksum = Hash::of_parts(&[file.name().as_bytes(), b"\n", body]);
    let mut storage = PHONE.clone().into_storage();
    let frame = [&[format], body, &checksum.0].concat();
    let length = &(frame.len() as u32).to_le_bytes()[..length_bytes(file)];
    storage.write(file, [length, &frame].concat().into()).unwrap();
    let Ok(mut phone) = Phone::open(CONFIG.clone(), storage) else { return false };
    let evidence = match phone.evidence() {
        // A whole file that does not decode is another version's, and is not taken for damage.
        Err(phone::StorageError::UnknownFormat(File::Evidence)) => return false,
        evidence => evidence.unwrap(),
    };
    let dropped = (file == File::Evidence && evidence.is_empty()) || phone.models().is_empty();
    if !dropped {
        _ = phone.check_in_with(0, |request| FRONT.serve(request));
    }
    !dropped
}

/// Only the state's frame has its length before it.
fn length_bytes(file: File) -> usize {
    if file == File::State { 4 } else { 0 }
}

pub fn file_seeds() -> Vec<Vec<u8>> {
    let mut storage = PHONE.clone().into_storage();
    let mut body = |file| {
        storage.read(file).unwrap().map(|bytes| bytes[length_bytes(file) + 1..bytes.len() - 32].to_vec())
    };
    let evidence = Evidence { ours: FRONT.note.clone(), theirs: String::new(), proof: vec![] };
    numbered(FILES.map(|file| body(file).unwrap_or_else(|| encode(&vec![(Finding::Fork, &evidence)]))))
}
