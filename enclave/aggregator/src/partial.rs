//! Partial aggregates: one upload key's exact counts for one release. They pass between enclaves over RA-TLS, and nowhere else.
//!
//! A small job's partial is its table of totals. A large job's is the list of its chunks of cells, each with the secret that
//! opens it, so that the hosts can pass the sealed chunks themselves.

use protocol::{CheckedKey, Hash, encode};
use zeroize::Zeroizing;

use crate::{
    Enclave, Host,
    api::{Ask, PartialId, Refusal, Source, StateId},
    peer,
};

impl Enclave {
    pub(crate) fn give_partial(
        &self,
        state: StateId,
        id: PartialId,
        host: &mut dyn Host,
    ) -> Result<(), Refusal> {
        peer::give(&self.tls().any_build, host, &label(id), |requester| {
            // One look for both, since the host can put another state under this id at any moment.
            let partial = self.read(state, |state| {
                if state.day_of(&id.key).is_some_and(|day| day > requester.endorsed_until) {
                    return Err(Refusal::because("the chip that asks is not endorsed for the key's day"));
                }
                state.partial(id, requester.build)
            });
            Ok(partial??.to_bytes())
        })
    }

    /// Gets the partial `id` from the build that holds `key`, wherever the host says that it is.
    pub(crate) fn fetch_partial(
        &self,
        key: &CheckedKey,
        id: PartialId,
        host: &mut dyn Host,
    ) -> Result<Zeroizing<Vec<u8>>, Refusal> {
        let mut failure = Refusal::because("none of its nodes can give it yet");
        loop {
            let fetched = match host.ask(Ask::Connect(id))? {
                Source::In(state) => self.own_partial(state, id),
                Source::Peer => {
                    peer::take(&self.tls().any_build, host, &label(id)).and_then(|(sender, partial)| {
                        match sender.endorsed_until >= key.slots.start.day() {
                            true => Ok((sender.build, partial)),
                            false => Err(Refusal::because(
                                "it came from a chip that is not endorsed for the key's day",
                            )),
                        }
                    })
                }
                Source::Nowhere | Source::Reserved0 => {
                    return Err(Refusal::because(format!("group {} gave no partial: {failure}", key.group)));
                }
            };
            failure = match fetched {
                Ok((sender, partial)) if sender == key.build() => return Ok(partial),
                Ok(_) => Refusal::because("it came from a build other than the one that holds its key"),
                Err(why) => why,
            };
        }
    }

    /// Returns our own build, and the partial.
    fn own_partial(&self, state: StateId, id: PartialId) -> Result<(Hash, Zeroizing<Vec<u8>>), Refusal> {
        let build = self.measurement();
        // Summing takes a while, so it happens after the state's lock is released.
        Ok((build, self.read(state, |state| state.partial(id, build))??.to_bytes()))
    }
}

fn label(id: PartialId) -> Vec<u8> {
    Hash::of_parts(&[b"tally partial v1\n", &encode(&id)]).0.into()
}
