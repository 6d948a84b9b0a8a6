//! Sections with ids of a test's choosing, which no phone could seal, and in numbers that would take minutes to open.

use protocol::Header;

use super::{
    shard::{Node, STATE},
    world::*,
};
use crate::{
    api::{Refusal, Uses},
    seal::Purpose,
    state::Records,
};

impl Node {
    /// What its section holds of `upload`.
    pub fn records_of(&self, upload: &Sealed) -> Records {
        let (header, sealed) = self.sections(std::slice::from_ref(upload)).remove(0);
        self.enclave.secret_of_section(&header).unwrap().open_value(Purpose::Section, &sealed).unwrap()
    }

    /// Counts a section like that of `example`, with other `bytes` for its uploads.
    pub fn count_like(&self, example: &Sealed, bytes: Vec<u8>) -> Result<Uses, Refusal> {
        let records = Records { bytes: bytes.into(), ..self.records_of(example) };
        let header: Header = records.header;
        let sealed = self.enclave.secret_of_section(&header)?.seal_value(Purpose::Section, &records);
        self.count(STATE, &[(header, sealed)])
    }

    /// Counts the record of `example`, which has no token, once under each of `ids`.
    pub fn count_under(
        &self,
        example: &Sealed,
        ids: impl IntoIterator<Item = u128>,
    ) -> Result<Uses, Refusal> {
        let (opened, mut bytes) = (self.records_of(example).bytes, Vec::new());
        for id in ids {
            bytes.extend(id.to_le_bytes());
            bytes.extend(&opened[size_of::<u128>()..]);
        }
        self.count_like(example, bytes)
    }
}
