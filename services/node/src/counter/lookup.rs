//! Whether a closed slot holds an upload, for a retry that comes late, or a phone that asks.

use std::time::Duration;

use bytes::Bytes;
use enclave_host::{Archive, Pages};
use protocol::{Catalog, Closing, GroupId, Hash, PublicKey, Slot};
use segment::Digest;

use super::{
    agenda::root_at,
    checkpoints,
    files::{Kind, Part, RootName, page_holds},
    stores::Stores,
};
use crate::{Node, node::Setback};

/// The phone is waiting, and will ask again.
const TIMEOUT: Duration = Duration::from_secs(2);

/// What can be said of some uploads to one key and slot.
#[derive(Debug, PartialEq)]
pub(crate) enum Lookup {
    /// For each, whether the slot holds it. That never changes.
    Listed(Vec<bool>),
    /// The slot is lost, so nobody can tell.
    Lost,
    /// The slot's close is not witnessed, or no store gives its list. Only the log can say that it is lost.
    NotYet,
}

/// Looks in the list that the witnessed close names. Every byte of it is checked against that close's mark.
pub(crate) async fn look_up(node: &Node, key: PublicKey, slot: Slot, digests: &[Digest]) -> Lookup {
    let root = {
        let catalog = &node.log.borrow().catalog;
        match catalog.key(&key).zip(catalog.closing(&key, slot)) {
            None => return Lookup::NotYet,
            Some((_, Closing::Lost)) => return Lookup::Lost,
            Some(((key, _), _)) => root_at(catalog, key, slot),
        }
    };
    let Some(root) = root else { return Lookup::Listed(vec![false; digests.len()]) };
    let found = search(Stores { node, timeout: TIMEOUT }, root, slot, digests).await;
    found.unwrap_or_else(|why| {
        tracing::debug!("late uploads get no verdict yet: {why}");
        Lookup::NotYet
    })
}

impl Archive for Node {
    fn read_log<T>(&self, read: impl FnOnce(&Catalog) -> T) -> Result<T, Setback> {
        Ok(read(&self.log.borrow().catalog))
    }

    async fn pages(&self, key: PublicKey, slot: Slot) -> Result<Option<impl Pages>, Setback> {
        let stores = Stores { node: self, timeout: TIMEOUT };
        let Some(name) = self.read_log(|log| root_at(log, log.key(&key)?.0, slot))? else { return Ok(None) };
        let root = checkpoints::root(stores, name).await?;
        let Some(root) = root.ok().filter(|root| root.slot == slot) else { return Ok(None) };
        let page =
            |part: &Part| if let Kind::Digests(first) = part.kind { Some((first, *part)) } else { None };
        Ok(Some(StoredList { stores, name, pages: root.parts.iter().filter_map(page).collect() }))
    }
}

/// The digests that one root names.
struct StoredList<'a> {
    stores: Stores<'a>,
    name: RootName,
    pages: Vec<(Digest, Part)>,
}

impl Pages for StoredList<'_> {
    fn name(&self) -> Hash {
        self.name.mark
    }

    fn firsts(&self) -> Vec<Digest> {
        self.pages.iter().map(|(first, _)| *first).collect()
    }

    async fn read(&self, number: usize) -> Result<Option<Bytes>, Setback> {
        page(self.stores, self.name.shard, self.pages[number].1).await
    }
}

async fn search(
    stores: Stores<'_>,
    name: RootName,
    slot: Slot,
    digests: &[Digest],
) -> Result<Lookup, Setback> {
    let Ok(root) = checkpoints::root(stores, name).await? else { return Ok(Lookup::NotYet) };
    let mut are_held = vec![false; digests.len()];
    // In order, so that each page is read once.
    let mut places = Vec::from_iter(0..digests.len());
    places.sort_by_key(|place| digests[*place]);
    for place in places {
        // A slot with no uploads repeats an earlier slot's mark.
        let Some(part) = root.page_of(digests[place]).filter(|_| root.slot == slot) else { continue };
        let Some(page) = page(stores, name.shard, part).await? else { return Ok(Lookup::NotYet) };
        are_held[place] = page_holds(&page, digests[place]);
    }
    Ok(Lookup::Listed(are_held))
}

async fn page(stores: Stores<'_>, shard: GroupId, part: Part) -> Result<Option<Bytes>, Setback> {
    let cell = stores.node.counter.pages.cell(part.hash);
    let fetch = async || stores.get(shard, &part.file(shard)).await.map_err(Some)?.or(Err(None));
    cell.get_or_try_init(fetch).await.map(|page| Some(page.clone())).or_else(|why| why.map_or(Ok(None), Err))
}
