//! Proofs from lists of digests that stay in their pages. The first about a slot reads every page once, and later ones read two.

use std::{
    collections::VecDeque,
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use bytes::Bytes;
use digests::{Digest, Index, Indexer, Proof};
use protocol::Hash;
use tokio::{sync::Semaphore, task::spawn_blocking, time::timeout};

use crate::Setback;

/// Each takes 35 KB for 18 million uploads.
const INDEXES_IN_MEMORY: usize = 256;
const PROOFS_AT_ONCE: usize = 4;
const WAIT_FOR_TURN: Duration = Duration::from_secs(2);

/// One slot's digests, in order and each once, cut into pages. All but the last have the same length.
pub trait Pages: Send + Sync {
    /// Tells this list from any other.
    fn name(&self) -> Hash;

    /// Each page's first digest.
    fn firsts(&self) -> Vec<Digest>;

    /// A page, or `None` if it is gone for good.
    fn read(&self, number: usize) -> impl Future<Output = Result<Option<Bytes>, Setback>> + Send;
}

/// The indexes of the lists that were last asked about. Anyone can ask, so the work in hand is bounded too.
pub struct Lists {
    recent: Mutex<VecDeque<(Hash, Arc<Index>)>>,
    /// One list is indexed at a time. If its asker gives up, the next goes on from there.
    indexing: Arc<tokio::sync::Mutex<Option<Indexing>>>,
    proofs: Arc<Semaphore>,
}

struct Indexing {
    name: Hash,
    indexer: Indexer,
    next_page: usize,
}

impl Default for Lists {
    fn default() -> Self {
        Self {
            recent: Mutex::default(),
            indexing: Default::default(),
            proofs: Semaphore::new(PROOFS_AT_ONCE).into(),
        }
    }
}

impl Lists {
    /// For any digest with this `prefix`. There is none if a page that it needs is gone for good.
    pub async fn prove(&self, pages: &impl Pages, prefix: u32) -> Result<Option<Proof>, Setback> {
        let Some(index) = self.index(pages).await? else { return Ok(None) };
        let turn = timeout(WAIT_FOR_TURN, self.proofs.clone().acquire_owned()).await??;
        let (wanted, firsts, mut read) = (index.subtree_of(prefix), pages.firsts(), Vec::new());
        let pages_below =
            |subtree| firsts.partition_point(|first| index.subtree_of(first.prefix()) < subtree);
        for number in pages_below(wanted).saturating_sub(1)..pages_below(wanted + 1) {
            let Some(page) = pages.read(number).await? else { return Ok(None) };
            read.push(page);
        }
        // Receipts share this thread.
        let prove = move || (index.prove(prefix, &Vec::from_iter(digests_in(&read.concat()))), turn);
        Ok(Some(spawn_blocking(prove).await?.0.ok_or("a list's pages do not match its index")?))
    }

    async fn index(&self, pages: &impl Pages) -> Result<Option<Arc<Index>>, Setback> {
        let name = pages.name();
        let at_hand = || self.recent().iter().find(|it| it.0 == name).map(|it| it.1.clone());
        if let Some(index) = at_hand() {
            return Ok(Some(index));
        }
        let mut turn = timeout(WAIT_FOR_TURN, self.indexing.clone().lock_owned()).await?;
        if let Some(index) = at_hand() {
            return Ok(Some(index));
        }
        let next_page = match turn.as_ref().filter(|it| it.name == name) {
            Some(begun) => begun.next_page,
            None => {
                let Some(length) = length_of(pages).await? else { return Ok(None) };
                turn.insert(Indexing { name, indexer: Indexer::new(length), next_page: 0 }).next_page
            }
        };
        for number in next_page..pages.firsts().len() {
            let Some(page) = pages.read(number).await? else { return Ok(None) };
            let push = move || {
                let indexing = turn.as_mut().expect("it was just filled");
                indexing.indexer.push(digests_in(&page));
                indexing.next_page = number + 1;
                turn
            };
            turn = spawn_blocking(push).await?;
        }
        // A list has tokens' second uses too, and the uploads to the shard's other keys. Each was told `saved`.
        let index = Arc::new(turn.take().expect("it was just filled").indexer.finish(true));
        let mut recent = self.recent();
        recent.push_front((name, index.clone()));
        recent.truncate(INDEXES_IN_MEMORY);
        Ok(Some(index))
    }

    fn recent(&self) -> MutexGuard<'_, VecDeque<(Hash, Arc<Index>)>> {
        self.recent.lock().expect("no holder panics")
    }
}

async fn length_of(pages: &impl Pages) -> Result<Option<usize>, Setback> {
    let Some(last) = pages.firsts().len().checked_sub(1) else { return Ok(Some(0)) };
    let ends = pages.read(0).await?.zip(pages.read(last).await?);
    Ok(ends.map(|(full, rest)| (last * full.len() + rest.len()) / size_of::<Digest>()))
}

fn digests_in(page: &[u8]) -> impl Iterator<Item = Digest> {
    page.as_chunks().0.iter().copied().map(Digest)
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use digests::List;
    use protocol::encode;

    use super::*;

    const PER_PAGE: usize = 1 << 16;

    #[derive(Default)]
    struct Shelf {
        sorted: Vec<Digest>,
        reads: AtomicUsize,
        /// Reads fail while they have this number.
        fails_at: Option<usize>,
        gone: Option<usize>,
    }

    impl Shelf {
        fn of(length: u32) -> Self {
            let mut sorted = Vec::from_iter((0..length).map(|it| Digest::of(&it.to_le_bytes())));
            sorted.sort();
            Self { sorted, ..Self::default() }
        }
    }

    impl Pages for Shelf {
        fn name(&self) -> Hash {
            Hash::of(&encode(&self.sorted.len()))
        }

        fn firsts(&self) -> Vec<Digest> {
            self.sorted.iter().step_by(PER_PAGE).copied().collect()
        }

        async fn read(&self, number: usize) -> Result<Option<Bytes>, Setback> {
            if Some(self.reads.fetch_add(1, Relaxed)) == self.fails_at {
                return Err("the store is silent".into());
            }
            let page = self.sorted.chunks(PER_PAGE).nth(number).filter(|_| self.gone != Some(number));
            Ok(page.map(|page| page.iter().flat_map(|it| it.0).collect()))
        }
    }

    #[tokio::test]
    async fn every_proof_is_the_whole_lists_and_all_but_the_first_read_two_pages_at_most() {
        let lists = Lists::default();
        for shelf in [0, 1, 65_536, 300_000].map(Shelf::of) {
            let whole = List::new(shelf.sorted.clone(), shelf.sorted.len() as u64);
            let edges =
                shelf.firsts().into_iter().flat_map(|it| [it.prefix().saturating_sub(1), it.prefix()]);
            for (asked, prefix) in (0..=u32::MAX).step_by(u32::MAX as usize / 17).chain(edges).enumerate() {
                let proof = lists.prove(&shelf, prefix).await.unwrap().unwrap();
                assert_eq!(encode(&proof), encode(&whole.prove(prefix)));
                assert!(shelf.reads.swap(0, Relaxed) <= 2 || asked == 0);
            }
        }
    }

    #[tokio::test]
    async fn an_index_that_was_interrupted_goes_on_and_a_list_with_a_page_missing_proves_nothing() {
        let (lists, shelf) = (Lists::default(), Shelf { fails_at: Some(5), ..Shelf::of(300_000) });
        assert!(lists.prove(&shelf, 0).await.is_err());
        let proof = lists.prove(&shelf, 0).await.unwrap().unwrap();
        assert_eq!(encode(&proof), encode(&List::new(shelf.sorted.clone(), 300_000).prove(0)));
        // Both ends for the length, five pages, the failure, and one for the proof.
        assert_eq!(shelf.reads.load(Relaxed), 9);

        let shelf = Shelf { gone: Some(2), ..Shelf::of(300_000) };
        assert!(lists.prove(&shelf, shelf.firsts()[2].prefix()).await.unwrap().is_none());
        assert!(Lists::default().prove(&shelf, 0).await.unwrap().is_none());
    }
}
