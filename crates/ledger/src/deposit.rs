//! Leaving the entries with a witness before it is asked to cosign them. Whichever witnesses hold a rolled-back log to
//! a checkpoint can then give it the entries too (`refill`).

use tlog::Signed;
use witness::{
    AddEntries, Held, PAGE_ENTRIES,
    client::{Error, Witness},
};

use crate::{node::Node, state::State};

/// What one witness is known to keep.
#[derive(Default)]
pub(crate) struct Deposit {
    /// How many of our entries, once it has said.
    size: Option<u64>,
}

impl Deposit {
    /// Returns once `witness` has every entry of `signed` on its disk, or has said that it keeps no more.
    ///
    /// It is asked even if the log has not grown, since it may have lost its disk.
    pub async fn fill(&mut self, node: &Node, witness: &Witness, signed: &Signed) -> Result<(), Error> {
        let (goal, mut steps_back) = (signed.checkpoint().size, 0);
        loop {
            let from = self.size.unwrap_or(goal).min(goal);
            let request = node.replica.read(|state| request(state, signed, from));
            let request = request.ok().flatten().ok_or(Error::NoProof(from))?;
            let Some(Held { size, root }) = witness.add_entries(&request).await? else { return Ok(()) };
            let is_ours = node.replica.read(|state| state.tree.root(size) == Some(root)) == Ok(true);
            let size = *self.size.insert(if is_ours { size } else { 0 });
            if size >= goal {
                return Ok(());
            }
            // An honest witness sends us back once if it is behind, and once more if its copy is damaged.
            steps_back += u8::from(size <= from);
            if steps_back > 2 {
                return Err(Error::BadAnswer("it does not keep the entries that it is sent".to_owned()));
            }
        }
    }
}

fn request(state: &State, signed: &Signed, from: u64) -> Option<AddEntries> {
    let size = signed.checkpoint().size;
    let proven = |index| {
        Some((state.catalog.entries().get(index as usize)?.clone(), state.tree.inclusion(index, size)?))
    };
    let entries = (from..size).take(PAGE_ENTRIES).map(proven).collect::<Option<_>>()?;
    Some(AddEntries { note: signed.note().to_owned(), from, entries })
}
