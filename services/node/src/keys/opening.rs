//! Giving each upload to the enclave that holds its key, so that one build's trouble costs another's uploads nothing.

use std::{
    collections::BTreeSet,
    io,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use aggregator::{Request, api::Sections};
use futures_util::future::join_all;
use protocol::{
    Header, PublicKey, Slot, Upload,
    service::{Batch, Outcome},
};
use transport::Bytes;

use super::{Build, Keys};

impl Keys {
    /// Whether `upload` is for a key that every node has said it lacks, so that no retry can ever be saved.
    pub fn is_for_a_lost_key(&self, upload: &[u8]) -> bool {
        let is_gone = |key| self.running().iter().any(|build| build.holdings.borrow().is_gone(&key));
        Upload::parse(upload).is_ok_and(|it| is_gone(it.header.key))
    }

    /// Whether it waits for keys, and meanwhile could open no upload to any of the `offered` ones, though another node may.
    pub fn opens_none_of(&self, offered: &[PublicKey]) -> bool {
        let serves = |build: &Arc<Build>| {
            let holdings = build.holdings.borrow();
            offered.iter().any(|key| holdings.may_open(key) || holdings.is_gone(key))
        };
        !self.running().iter().any(serves) && self.lacks().is_some()
    }

    /// The section that [`open`](Self::open) has just `sealed`, with only the uploads that are `kept`.
    pub async fn thin(&self, header: Header, sealed: Bytes, kept: Vec<bool>) -> io::Result<Bytes> {
        let has_key = |build: &Arc<Build>| build.holdings.borrow().held.upload_keys.contains(&header.key);
        let build = self.running().into_iter().find(has_key);
        let build = build.ok_or_else(|| io::Error::other("the enclave that opened the uploads has ended"))?;
        build.enclave.call(Request::ThinSection(header, sealed, kept)).await
    }

    /// Opens each upload in the enclave that holds its key, if this triple may write under that. The uploads of an enclave that
    /// fails stay [`Outcome::Unknown`], for another node. It is an error only if none succeeds.
    pub async fn open(&self, first_slot: Slot, uploads: Batch) -> io::Result<Sections> {
        let sent_to = Vec::from_iter(uploads.iter().map(|it| Upload::parse(it).ok().map(|it| it.header.key)));
        let open_its_own = |build: Arc<Build>| {
            let keys: BTreeSet<_> = build.holdings.borrow().keys_to_open_with().collect();
            let is_its = |place: &usize| sent_to[*place].is_some_and(|key| keys.contains(&key));
            let places = Vec::from_iter((0..uploads.len()).filter(is_its));
            let uploads = places.iter().map(|place| uploads[*place].clone()).collect();
            let request = Request::OpenSections { keys, first_slot, uploads };
            (!places.is_empty()).then_some(async move { (places, build.open(request).await) })
        };
        let answers = join_all(Vec::from_iter(self.running().into_iter().filter_map(open_its_own))).await;
        let any_succeeded = answers.iter().any(|(_, answer)| answer.is_ok());
        let mut all = Sections {
            outcomes: sent_to.iter().map(|key| key.map_or(Outcome::Invalid, |_| Outcome::Unknown)).collect(),
            sections: Vec::new(),
            tags: Vec::new(),
            late_uploads: self.running().iter().map(|it| it.late_uploads.load(Relaxed)).sum(),
        };
        for (places, answer) in answers.into_iter().filter(|(_, answer)| answer.is_ok() || !any_succeeded) {
            let Sections { outcomes, mut sections, tags, .. } = answer?;
            places.iter().zip(outcomes).for_each(|(place, outcome)| all.outcomes[*place] = outcome);
            sections.iter_mut().flat_map(|it| &mut it.uploads).for_each(|(place, _)| *place = places[*place]);
            all.sections.extend(sections);
            all.tags.extend(tags);
            all.tags.resize(all.sections.len(), Vec::new());
        }
        Ok(all)
    }
}

impl Build {
    async fn open(&self, request: Request) -> io::Result<Sections> {
        let sections: Sections = self.enclave.call(request).await?;
        self.late_uploads.fetch_max(sections.late_uploads, Relaxed);
        Ok(sections)
    }
}
