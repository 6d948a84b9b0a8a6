//! The requests that only a node's enclave answers.

use bytes::Bytes;
use protocol::{Header, encode};

use crate::{
    Enclave, Host, Request,
    api::{Refusal, StateId, UNORDERED_ROOT_VERSION, Uses},
    seal::Purpose,
    state::Records,
};

impl Enclave {
    pub(crate) fn answer_as_node(&self, request: Request, host: &mut dyn Host) -> Result<Vec<u8>, Refusal> {
        Ok(match request {
            Request::FollowLog(update) => {
                self.log.follow(update)?;
                encode(&self.note_time_of(&self.log))
            }
            Request::GenerateShardKey { shard, slots, mut readers } => {
                readers.insert(self.measurement());
                encode(&self.keyring().generate_shard_key(shard, slots, readers)?)
            }
            Request::EraseSecrets(ids) => encode(&self.keyring().erase(&ids)),
            Request::OpenSections { keys, first_slot, uploads } => {
                encode(&self.open_sections(&keys, first_slot, &uploads)?)
            }
            Request::Load(id, root) => encode(&self.add_state(id, self.load(root, host)?)),
            Request::CountSections(id, sections) => encode(&self.count_sections(id, sections)?),
            Request::Checkpoint { state, secret, close } => {
                encode(&self.checkpoint(state, secret, close, host)?)
            }
            Request::EraseReleasedCounts => encode(&self.erase_released_counts()),
            Request::DescribeRoots => encode(&UNORDERED_ROOT_VERSION),
            _ => return Err(Refusal::because("a node's enclave does not answer that")),
        })
    }

    fn count_sections(&self, state: StateId, sections: Vec<(Header, Bytes)>) -> Result<Uses, Refusal> {
        let mut uses = Uses::default();
        for (header, sealed) in sections {
            let records: Records = self.secret_of_section(&header)?.open_value(Purpose::Section, &sealed)?;
            if records.header != header {
                return Err(Refusal::Unsealing("a section under another header than its own".into()));
            }
            self.change(state, |state| state.count_section(records, &mut uses))??;
        }
        Ok(uses)
    }
}
