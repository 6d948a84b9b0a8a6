//! The host's moves with releases: it misroutes partial aggregates, drafts a range many times, and asks for every draft.

use aggregator::{
    Request,
    api::{Ask, LOG, PartialId, Sealed, Source},
};
use bytes::Bytes;
use protocol::{Entry, Hash, ReleaseEntry, Slots};

use crate::{
    deployment::{Family, STRANGER},
    host::{HostileHost, State},
    judge::Event,
    ledger::QUORUM,
    machine::{Link, answer},
};

/// A release needs three partial aggregates, and the enclave asks again for as long as the host offers any.
const MAX_CONNECTIONS: usize = 6;

#[derive(Clone)]
pub struct Draft {
    family: Family,
    pub entry: ReleaseEntry,
    numbers: Sealed,
}

impl HostileHost<'_> {
    pub fn prepare_release(&mut self) -> Option<()> {
        let (job, slots) = match self.dice.any(&self.drafts).filter(|_| self.dice.percent(30)) {
            Some(rival) => (rival.entry.job, rival.entry.slots),
            None => self.any_range(),
        };
        let state = if self.dice.percent(10) { self.state_of(STRANGER)? } else { self.any_state()? };
        self.dice.percent(85).then(|| self.catch_up(&state));
        // With too little memory for the cells, the sort goes through the host's hands.
        let sort_memory_bytes = self.dice.any(&[0, 200, 400, 1 << 20])?;
        let request = Request::PrepareRelease { state: LOG, job, slots, sort_memory_bytes };

        let (mut link, mut tiles) = (Link::reflecting(), Vec::<(usize, Bytes)>::new());
        let (swaps_tiles, mut connections) = (self.dice.percent(15), 0);
        let prepared = state.machine.converse(request, |ask| match ask {
            Ask::Connect(_) if connections == MAX_CONNECTIONS => answer(&Source::Nowhere),
            Ask::Connect(id) => {
                connections += 1;
                let (source, next) = self.route(&state, id);
                self.recordings.push(std::mem::replace(&mut link, next).hang_up(&self.view));
                answer(&source)
            }
            Ask::Chunk(_, name) => answer(&self.any_chunk(name).unwrap_or_default()),
            Ask::Room(_) => answer(&()),
            Ask::WriteTile(place, tile) => answer(&tiles.push((place, tile))),
            Ask::ReadTile(_) if swaps_tiles && self.dice.percent(20) => {
                answer(&self.dice.any(&tiles).unwrap().1)
            }
            Ask::ReadTile(place) => answer(&tiles.iter().rfind(|tile| tile.0 == place).unwrap().1),
            Ask::SealingKey => answer(&self.sealing_key_of(state.machine.family)),
            ask => link.carry(ask),
        });
        self.recordings.push(link.hang_up(&self.view));
        let (entry, numbers): (_, Sealed) = prepared?;
        self.judge.check_draft(&state.machine, entry, numbers.clone());
        self.drafts.push(Draft { family: state.machine.family, entry, numbers });
        Some(())
    }

    fn any_range(&mut self) -> (Hash, Slots) {
        let job = self.dice.any(&self.deployment.jobs).unwrap();
        (job.id(), self.dice.any(&job.schedule()).unwrap().slots)
    }

    /// Decides who answers when `asker` wants the partial aggregate `wanted`.
    fn route(&mut self, asker: &State, wanted: PartialId) -> (Source, Link) {
        let given = match self.dice.below(20) {
            0 => return (Source::Peer, Link::reflecting()),
            1 => {
                let recording = self.dice.mostly(&self.recordings, |it| !it.is_empty());
                return (Source::Peer, Link::replaying(recording.unwrap_or_default()));
            }
            2 => return (Source::Peer, Link::to(&self.any_state().unwrap().machine, Request::GiveKeys)),
            3..=5 => PartialId { key: self.dice.any(&self.deployment.upload_keys).unwrap().1, ..wanted },
            6 => {
                let (job, slots) = self.any_range();
                PartialId { job, slots, ..wanted }
            }
            _ => wanted,
        };
        let family = self.deployment.family_of(given.key);
        let is_here =
            given == wanted && self.dice.percent(if family == asker.machine.family { 60 } else { 5 });
        let mut giver = if is_here { asker.clone() } else { self.state_of(family).unwrap() };
        if self.dice.percent(90) {
            self.dice.percent(85).then(|| self.catch_up(&giver));
            giver = self.load_named(&giver, given).unwrap_or(giver);
        }
        match is_here {
            true => (Source::In(giver.id), Link::reflecting()),
            false => (Source::Peer, Link::to(&giver.machine, Request::GivePartial(giver.id, given))),
        }
    }

    /// Logs a draft's entry, whether or not its range has one, and asks for its numbers.
    pub fn charge(&mut self) -> Option<()> {
        let draft = self.dice.any(&self.drafts)?;
        self.log(Entry::Release(draft.entry));
        let state = self.state_of(draft.family)?;
        self.catch_up(&state);
        self.reveal(&state, draft.entry, draft.numbers)
    }

    pub fn reveal_anything(&mut self) -> Option<()> {
        let draft = self.dice.any(&self.drafts)?;
        let state = self.state_of(draft.family)?;
        self.dice.percent(50).then(|| self.catch_up(&state));
        // The numbers of one draft may go with the entry that was charged for another.
        let charged = self.ledger.first_for_range_of(&draft.entry).filter(|_| self.dice.percent(50));
        self.reveal(&state, charged.unwrap_or(draft.entry), draft.numbers)
    }

    /// Shows an enclave a history in which some draft was charged: with too few witnesses, or under the true checkpoint.
    pub fn forge_head(&mut self) -> Option<()> {
        let draft = self.dice.any(&self.drafts)?;
        let (state, forged) = (self.state_of(draft.family)?, self.ledger.rewritten_for(draft.entry));
        let mut checkpoint = match self.dice.percent(50) {
            true => forged.cosigned_by(QUORUM - 1),
            false => self.ledger.cosigned_by(QUORUM),
        };
        checkpoint.ledger = forged;
        self.follow(&state, &checkpoint);
        self.reveal(&state, draft.entry, draft.numbers)
    }

    fn reveal(&mut self, state: &State, entry: ReleaseEntry, numbers: Sealed) -> Option<()> {
        let Some(blob) = state.machine.call(Request::Reveal(LOG, entry, numbers)) else {
            let has_rival = self.ledger.first_for_range_of(&entry).is_some_and(|first| first != entry);
            return has_rival.then(|| self.judge.note(Event::RivalDraftRefused));
        };
        self.judge.check_release(&self.ledger, entry, blob);
        Some(())
    }
}
