//! A batch of uploads, from ciphertext to receipts, in three steps.
//!
//! 1. One replica opens the uploads and checks their tokens. That changes nothing, so it can use every core.
//! 2. Every replica counts the sealed commands that come of it. Only this step deduplicates.
//! 3. The first replica writes receipts from those verdicts, and from nothing else.
//!
//! Where step 2 says `closed`, the host may have the command looked up, which gives other verdicts for step 3.

use std::{
    collections::{BTreeMap, BTreeSet},
    iter::zip,
};

use bytes::Bytes;
use id_table::Use;
use protocol::{Hash, Header, PublicKey, Receipt, Verdict};

use super::budget::{Budget, work_of};
use crate::{
    Enclave,
    api::{Counted, FirstUses, Opened, Refusal, Sealed, SealingKeyId, StateId},
    intake::Senders,
    seal::Purpose,
    state::Records,
};

/// What a command holds: some blocks of records, each with its uploads' ranks, as [`FirstUses`] has them.
type Command = Vec<(Records, Vec<usize>)>;

impl Enclave {
    pub(crate) fn open(
        &self,
        state: StateId,
        keys: &BTreeSet<PublicKey>,
        sealing_key: SealingKeyId,
        batch: &[Bytes],
    ) -> Result<Opened, Refusal> {
        let log = self.read(state, |state| state.log.clone())?;
        let is_taken = |header: &Header| header.slot.day() <= sealing_key.last_day();
        let (outcomes, blocks) = self.open_blocks(&log, keys, is_taken, batch)?;
        let opened_keys = blocks.iter().map(|(_, records, _)| records.header.key).collect();
        let mut places = BTreeMap::<_, Vec<usize>>::new();
        for (_, Records { header, .. }, senders) in &blocks {
            places.entry((header.key, header.slot)).or_default().extend(senders.iter().map(|it| it.0));
        }
        places.values_mut().for_each(|places| places.sort_unstable());
        let (mut commands, mut budget) = (Vec::<(Command, Vec<Senders>)>::new(), Budget::default());
        for (offer, records, senders) in blocks {
            let places = &places[&(records.header.key, records.header.slot)];
            let ranks = senders.iter().map(|(own, _)| places.partition_point(|it| it < own)).collect();
            let work = work_of(&offer, senders.len());
            if !budget.take(work) || commands.is_empty() {
                budget = Budget::beginning_with(work);
                commands.push(Default::default());
            }
            let command = commands.last_mut().expect("one has been begun");
            command.0.push((records, ranks));
            command.1.push(senders);
        }

        let secret = self.keyring().sealing_key(sealing_key)?;
        let seal = |(records, senders)| {
            let bytes = secret.seal_value(Purpose::Command, &records);
            ((Hash::of(&bytes), senders), Sealed { key: sealing_key, bytes })
        };
        let (senders, commands): (Vec<_>, _) = commands.into_iter().map(seal).unzip();
        let receipt_keys = self.process_secret.seal_value(Purpose::ReceiptKeys, &senders);
        Ok(Opened { outcomes, commands, keys: opened_keys, receipt_keys })
    }

    pub(crate) fn count(&self, state: StateId, command: &Sealed) -> Result<(Counted, FirstUses), Refusal> {
        let secret = self.keyring().sealing_key(command.key)?;
        let all: Command = secret.open_value(Purpose::Command, &command.bytes)?;
        // Records name their key's readers. A retired chip knows old sealing keys, and must not speak for a later day.
        all.iter().try_for_each(|(records, _)| command.key.require_for(records.header.slot.day()))?;
        let (mut new_uploads, mut first_uses) = (Vec::new(), FirstUses::new());
        let (verdicts, summary) = self.change(state, |state| {
            let verdicts = all.into_iter().map(|(records, ranks)| {
                let (header, mut uses) = (records.header, Vec::new());
                let verdicts = state.count(records, &mut uses)?;
                if !uses.is_empty() {
                    let are_first = || uses.iter().map(|known| *known == Use::First);
                    new_uploads.push((header.key, header.slot, are_first().filter(|it| *it).count()));
                    first_uses.push(zip(ranks, are_first()).filter(|it| it.1).map(|it| it.0).collect());
                }
                Ok(verdicts)
            });
            (verdicts.collect::<Result<Vec<_>, Refusal>>(), state.summary(false))
        })?;
        let bytes = secret.seal_value(Purpose::Verdicts(Hash::of(&command.bytes)), &verdicts?);
        Ok((Counted { verdicts: Sealed { key: command.key, bytes }, new_uploads, summary }, first_uses))
    }

    pub(crate) fn look_up(&self, state: StateId, command: &Sealed) -> Result<Sealed, Refusal> {
        let secret = self.keyring().sealing_key(command.key)?;
        let all: Command = secret.open_value(Purpose::Command, &command.bytes)?;
        // A retired chip must not learn whether an id of its choosing was counted on a later day.
        all.iter().try_for_each(|(records, _)| command.key.require_for(records.header.slot.day()))?;
        let verdicts: Result<Vec<_>, _> =
            self.read(state, |state| all.into_iter().map(|(records, _)| state.look_up(records)).collect())?;
        let bytes = secret.seal_value(Purpose::Verdicts(Hash::of(&command.bytes)), &verdicts?);
        Ok(Sealed { key: command.key, bytes })
    }

    pub(crate) fn write_receipts(
        &self,
        receipt_keys: &[u8],
        verdicts: Vec<Option<Sealed>>,
    ) -> Result<Vec<(usize, Receipt)>, Refusal> {
        let commands: Vec<(Hash, Vec<Senders>)> =
            self.process_secret.open_value(Purpose::ReceiptKeys, receipt_keys)?;
        let mut receipts = Vec::new();
        for ((command, senders), verdicts) in zip(commands, verdicts) {
            let Some(Sealed { key, bytes }) = verdicts else { continue };
            let secret = self.keyring().sealing_key(key)?;
            let verdicts: Vec<Vec<Verdict>> = secret.open_value(Purpose::Verdicts(command), &bytes)?;
            let decided = zip(verdicts, senders).flat_map(|(verdicts, senders)| zip(verdicts, senders));
            receipts.extend(decided.map(|(verdict, (place, key))| (place, key.write(verdict))));
        }
        Ok(receipts)
    }
}
