//! The configuration: what the ledger is sent about it, and its entries in the log.

use configuration::{Change, Document, History, IssuerReport, Key, Swap, from_wire, to_wire};
use protocol::{Entry, Hash, MAX_ENTRY_BYTES, decode, encode};

use crate::{numbered, operator::OPERATOR};

/// The first byte says what the rest is.
pub fn messages(input: &[u8]) -> bool {
    let Some((kind, bytes)) = input.split_first() else { return false };
    let (key, mut history) = (Key::new(&[1; 32]), History::default());
    match kind % 3 {
        0 => from_wire::<Swap>(bytes).is_ok_and(|swap| {
            let (entries, version) = key.seal(&swap);
            assert!(entries.iter().all(|entry| encode(entry).len() <= MAX_ENTRY_BYTES));
            entries.iter().for_each(|entry| history.apply(&key, entry.id(), entry));
            assert_eq!(history.took_effect(&version), swap.previous == Hash::default());
            assert!(!history.took_effect(&version) || history.current().document == swap.document);
            true
        }),
        1 => from_wire::<Change>(bytes).is_ok_and(|change| {
            let (catalog, mut before) = (&OPERATOR.catalog, history.current().clone());
            before.document = first_swap().document;
            if let Ok(after) = change.applied_to(&before, catalog) {
                assert_eq!(change.applied_to(&after, catalog).as_ref(), Ok(&after), "a repeat changed more");
            }
            true
        }),
        _ => decode::<Entry>(bytes).is_ok_and(|entry| {
            history.apply(&key, entry.id(), &entry);
            let is_genuine = key.seal(&first_swap()).0.contains(&entry);
            assert!(is_genuine || history.current().document == Document::default());
            true
        }),
    }
}

pub fn seeds() -> Vec<Vec<u8>> {
    let entry = encode(&Key::new(&[1; 32]).seal(&first_swap()).0[0]);
    numbered([to_wire(&first_swap()), to_wire(&Change::Issuer(IssuerReport::default())), entry])
}

fn first_swap() -> Swap {
    let document = Document {
        issuer: Some(Default::default()),
        fronts: Some(Default::default()),
        ..Document::default()
    };
    Swap { previous: Hash::default(), salt: Hash::default(), document, withdrawals: Vec::new() }
}
