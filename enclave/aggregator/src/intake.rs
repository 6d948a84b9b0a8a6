//! Uploads become sealed sections, and sections become counts.
//!
//! Opening uploads and checking their tokens changes no state, so it can use every core. Retries and reused tokens are found
//! when the sections are counted. Tags only let the host keep them from filling its disks.

use std::{
    collections::{BTreeMap, BTreeSet},
    iter::zip,
    sync::Arc,
};

use bytes::Bytes;
use constant_time::classify;
use counting::Block;
use protocol::{
    CheckedOffer, CheckedToken, Header, Opener, PublicKey, ReceiptKey, Slot, Upload, Verdict,
    service::Outcome,
};
use sha2::{Digest, Sha256};
use zeroize::Zeroizing;

use crate::{
    Enclave,
    api::{OpenedSection, Receipts, Refusal, SealingKeyId, Sections, StateId, Tag, Uses},
    keyring::UploadKey,
    seal::{Purpose, Secret},
    state::Records,
};

/// For each upload of one [`Records`]: its place in the batch, and the key to its receipt.
type Senders = Vec<(usize, ReceiptKey)>;
/// Up to a block of uploads that passed every check, and at least one.
type OpenedBlock = (Arc<CheckedOffer>, Records, Senders);

impl Enclave {
    pub(crate) fn open_sections(
        &self,
        keys: &BTreeSet<PublicKey>,
        first_slot: Slot,
        batch: &[Bytes],
    ) -> Result<Sections, Refusal> {
        let (outcomes, blocks) = self.open_blocks(keys, first_slot, batch)?;
        let (mut sections, mut tags) = (Vec::new(), Vec::new());
        for (offer, records, senders) in blocks {
            tags.push(tags_of(&records, &offer));
            let header = records.header;
            let sealed = if header.slot < first_slot {
                let mut late = self.late.lock().expect("no holder panics");
                records.names(&offer).for_each(|name| late.note(name));
                None
            } else {
                Some(self.secret_of_section(&header)?.seal_value(Purpose::Section, &records))
            };
            let receipts = |(place, key): (usize, ReceiptKey)| {
                let [saved, not_counted, closed] =
                    [Verdict::Saved, Verdict::Refused, Verdict::Closed].map(|verdict| key.write(verdict));
                (place, Receipts { saved, not_counted, closed })
            };
            sections.push(OpenedSection {
                header,
                uploads: senders.into_iter().map(receipts).collect(),
                sealed,
            });
        }
        let late_uploads = self.late.lock().expect("no holder panics").total;
        Ok(Sections { outcomes, sections, late_uploads, tags })
    }

    /// The host could have had those uploads opened by themselves, so this lets it do nothing new.
    pub(crate) fn thin_section(
        &self,
        header: &Header,
        sealed: &[u8],
        kept: &[bool],
    ) -> Result<Bytes, Refusal> {
        let records = self.unseal_section(header, sealed)?;
        let stride = self.log.catalog().offer(&header.offer).map(|offer| Records::stride(offer));
        let stride = stride.filter(|it| it * kept.len() == records.bytes.len() && kept.contains(&true));
        let stride = stride.ok_or(Refusal::because("mark each of the section's uploads, and keep one"))?;
        let (all, mut bytes) = (Zeroizing::new(Vec::from(records.bytes)), Zeroizing::new(Vec::new()));
        bytes.reserve(all.len());
        for (upload, _) in zip(all.chunks_exact(stride), kept).filter(|(_, is_kept)| **is_kept) {
            bytes.extend_from_slice(upload);
        }
        let records = Records { bytes: Bytes::from_owner(bytes), ..records };
        Ok(self.secret_of_section(header)?.seal_value(Purpose::Section, &records))
    }

    pub(crate) fn count_sections(
        &self,
        state: StateId,
        sections: Vec<(Header, Bytes)>,
    ) -> Result<Uses, Refusal> {
        let mut uses = Uses::default();
        for (header, sealed) in sections {
            let records = self.unseal_section(&header, &sealed)?;
            self.change(state, |state| state.count_section(records, &mut uses))??;
        }
        Ok(uses)
    }

    fn unseal_section(&self, header: &Header, sealed: &[u8]) -> Result<Records, Refusal> {
        let records: Records = self.secret_of_section(header)?.open_value(Purpose::Section, sealed)?;
        if records.header != *header {
            return Err(Refusal::Unsealing("a section under another header than its own".into()));
        }
        Ok(records)
    }

    /// The header's own day names the secret. So a retired chip, which knows older ones, cannot speak for a later day.
    pub(crate) fn secret_of_section(&self, header: &Header) -> Result<Secret, Refusal> {
        self.keyring().sealing_key(SealingKeyId::of_batches(&header.key, header.slot.day()))
    }

    /// Opens the uploads that are for one of `keys`. Returns an outcome for each, and those that are left to count.
    fn open_blocks(
        &self,
        keys: &BTreeSet<PublicKey>,
        first_slot: Slot,
        batch: &[Bytes],
    ) -> Result<(Vec<Outcome>, Vec<OpenedBlock>), Refusal> {
        let mut by_header = BTreeMap::<Header, Vec<_>>::new();
        for (place, bytes) in batch.iter().enumerate() {
            if let Ok(upload) = Upload::parse(bytes) {
                by_header.entry(upload.header).or_default().push((place, upload));
            }
        }
        let (mut outcomes, mut blocks) = (vec![Outcome::Invalid; batch.len()], Vec::new());
        for (header, mut uploads) in by_header {
            let offer = self.log.catalog().offer(&header.offer).cloned();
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
            if header.slot >= first_slot && self.secret_of_section(&header).is_err() {
                uploads.iter().for_each(|(place, _)| outcomes[*place] = Outcome::Retry);
                continue;
            }
            while !uploads.is_empty() {
                let block = uploads.drain(..uploads.len().min(Block::RECORDS)).collect();
                let (records, senders) = self.open_block(header, block, &offer, &key, &mut outcomes);
                blocks.extend((!senders.is_empty()).then(|| (offer.clone(), records, senders)));
            }
        }
        Ok((outcomes, blocks))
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
        let opened = opener.open_all(&uploads);
        let tokens = Vec::from_iter(opened.iter().flatten().map(|upload| &upload.plaintext[record_bytes..]));
        let mut tokens = terms.map(|terms| terms.check_all(&tokens)).into_iter().flatten();
        for (place, upload) in zip(places, opened) {
            let Ok(mut upload) = upload else { continue };
            let record = &mut upload.plaintext[..record_bytes];
            classify(record);
            let token = tokens.next().flatten().filter(is_ours);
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

/// The key is secret, because phones can grind the ids of uploads and choose the nonces of tokens.
fn tags_of(records: &Records, offer: &CheckedOffer) -> Vec<Tag> {
    let key = records.storage_secret.derive(&"tags");
    let hash = |name| Sha256::new().chain_update(key.bytes()).chain_update(name).finalize();
    records.names(offer).map(|name| *hash(name).first_chunk().expect("a hash is longer")).collect()
}

/// Whether `offer` is for the slot and the key in `header`.
pub(crate) fn covers(offer: &CheckedOffer, header: &Header) -> bool {
    offer.slots().contains(header.slot) && offer.keys().iter().any(|key| key.public == header.key)
}
