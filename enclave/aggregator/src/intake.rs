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
use constant_time::classify;
use counting::Block;
use protocol::{
    CheckedOffer, CheckedToken, Hash, Header, Opener, PublicKey, Receipt, ReceiptKey, Upload, Verdict,
    service::Outcome,
};
use zeroize::Zeroizing;

use crate::{
    Enclave,
    api::{Counted, Opened, Refusal, Sealed, SealingKeyId, StateId},
    keyring::UploadKey,
    seal::Purpose,
    state::{Budget, Records, work_of},
};

/// For each upload of one [`Records`]: its place in the batch, and the key to its receipt.
type Senders = Vec<(usize, ReceiptKey)>;

impl Enclave {
    pub(crate) fn open(
        &self,
        state: StateId,
        keys: &BTreeSet<PublicKey>,
        sealing_key: SealingKeyId,
        batch: &[Bytes],
    ) -> Result<Opened, Refusal> {
        let mut by_header = BTreeMap::<Header, Vec<_>>::new();
        for (place, bytes) in batch.iter().enumerate() {
            if let Ok(upload) = Upload::parse(bytes) {
                by_header.entry(upload.header).or_default().push((place, upload));
            }
        }
        let (mut outcomes, mut opened_keys) = (vec![Outcome::Invalid; batch.len()], BTreeSet::new());
        let (mut commands, mut budget) = (Vec::<(Vec<Records>, Vec<Senders>)>::new(), Budget::default());
        for (header, mut uploads) in by_header {
            let offer = self.read(state, |state| state.catalog.offer(&header.offer).cloned())?;
            if offer.as_ref().is_some_and(|offer| !covers(offer, &header)) {
                continue;
            }
            let key = self.keyring().key_to_open_with(&header.key)?.filter(|_| keys.contains(&header.key));
            // Our own terms decide, in case another build has logged our public key under terms of its own.
            let Some((offer, key)) = offer.zip(key.filter(|key| key.terms.slots.contains(header.slot)))
            else {
                uploads.iter().for_each(|(place, _)| outcomes[*place] = Outcome::Unknown);
                continue;
            };
            if header.slot.day() > sealing_key.last_day() {
                uploads.iter().for_each(|(place, _)| outcomes[*place] = Outcome::Retry);
                continue;
            }
            while !uploads.is_empty() {
                let block = uploads.drain(..uploads.len().min(Block::RECORDS)).collect();
                let (records, senders) = self.open_block(header, block, &offer, &key, &mut outcomes);
                if senders.is_empty() {
                    continue;
                }
                let work = work_of(&offer, senders.len());
                if !budget.take(work) || commands.is_empty() {
                    budget = Budget::beginning_with(work);
                    commands.push(Default::default());
                }
                let command = commands.last_mut().expect("one has been begun");
                command.0.push(records);
                command.1.push(senders);
                opened_keys.insert(header.key);
            }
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

    pub(crate) fn count(&self, state: StateId, command: &Sealed) -> Result<Counted, Refusal> {
        let secret = self.keyring().sealing_key(command.key)?;
        let all: Vec<Records> = secret.open_value(Purpose::Command, &command.bytes)?;
        // Records name their key's readers. A retired chip knows old sealing keys, and must not speak for a later day.
        all.iter().try_for_each(|records| command.key.require_for(records.header.slot.day()))?;
        let mut new_uploads = Vec::new();
        let (verdicts, summary) = self.change(state, |state| {
            let verdicts = all.into_iter().map(|records| state.count(records, &mut new_uploads));
            (verdicts.collect::<Result<Vec<_>, _>>(), state.summary(false))
        })?;
        let bytes = secret.seal_value(Purpose::Verdicts(Hash::of(&command.bytes)), &verdicts?);
        Ok(Counted { verdicts: Sealed { key: command.key, bytes }, new_uploads, summary })
    }

    pub(crate) fn look_up(&self, state: StateId, command: &Sealed) -> Result<Sealed, Refusal> {
        let secret = self.keyring().sealing_key(command.key)?;
        let all: Vec<Records> = secret.open_value(Purpose::Command, &command.bytes)?;
        // A retired chip must not learn whether an id of its choosing was counted on a later day.
        all.iter().try_for_each(|records| command.key.require_for(records.header.slot.day()))?;
        let verdicts: Result<Vec<_>, _> =
            self.read(state, |state| all.into_iter().map(|records| state.look_up(records)).collect())?;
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

    /// Opens up to a block of uploads that share `header`, and checks their tokens. Returns those that are left to count.
    pub(crate) fn open_block(
        &self,
        header: Header,
        uploads: Vec<(usize, Upload<'_>)>,
        offer: &CheckedOffer,
        key: &UploadKey,
        outcomes: &mut [Outcome],
    ) -> (Records, Senders) {
        let (record_bytes, terms) = (offer.layout().bytes(), offer.token_terms(&self.trust));
        let day = header.slot.day();
        // One that lacks only its token is opened too, so that it can be told so.
        let fits =
            |upload: &Upload<'_>| [offer.plaintext_bytes(), record_bytes].contains(&upload.plaintext_bytes());
        let (places, uploads): (Vec<_>, Vec<_>) =
            uploads.into_iter().filter(|(_, upload)| fits(upload)).unzip();
        let is_ours = |token: &CheckedToken| offer.takes(token.lot(day), &header.key);
        let mut bytes = Zeroizing::new(Vec::with_capacity(uploads.len() * Records::stride(offer)));
        let mut senders = Vec::with_capacity(uploads.len());
        let opener = Opener::new(&key.secret, &self.hardware.identity().trust, &header);
        for (place, upload) in zip(places, opener.open_all(&uploads)) {
            let Ok(mut upload) = upload else { continue };
            classify(&mut upload.plaintext[..record_bytes]);
            let (record, token) = upload.plaintext.split_at(record_bytes);
            let token = terms.and_then(|terms| terms.check(token)).filter(is_ours);
            if terms.is_some() && token.is_none() {
                outcomes[place] = Outcome::Receipt(upload.receipt_key.write(Verdict::Refused));
                continue;
            }
            bytes.extend_from_slice(&upload.id);
            bytes.extend(token.iter().flat_map(|token| token.nullifier(day)));
            bytes.extend_from_slice(record);
            senders.push((place, upload.receipt_key));
            outcomes[place] = Outcome::Retry;
        }
        let records = Records {
            header,
            readers: key.terms.readers.clone(),
            storage_secret: key.seed.derive(&"storage"),
            bytes: Bytes::from_owner(bytes),
        };
        (records, senders)
    }
}

/// Whether `offer` is for the slot and the key in `header`.
pub(crate) fn covers(offer: &CheckedOffer, header: &Header) -> bool {
    offer.slots().contains(header.slot) && offer.keys().iter().any(|key| key.public == header.key)
}
