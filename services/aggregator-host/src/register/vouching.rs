//! Whether a new generation can know that it lacks no receipt, whatever has become of every disk.
//!
//! A witness *vouches* for its register if the group has written to its very process. Each receipt reached three of the four, so two
//! that vouch know of them all. With fewer, the open slots are logged as [unverified] first. That must come before the generation's
//! first write, for which any witness would vouch.
//!
//! Nor does a generation write while an earlier one still does. It is then a copy, as in a trial of a restore, and would cost the
//! group that has every upload its open slots.

use std::{sync::Mutex, time::Duration};

use ledger_client::unverified;
use protocol::Generation;
use tokio::time::Instant;
use witness_client::watermarks::Contact;

use super::{
    Heard,
    record::{is_vouched_for, unsealed},
};
use crate::node::{Node, Setback};

/// How long the last witness is given, once a quorum has answered.
const PATIENCE: Duration = Duration::from_secs(2);

/// Which generation has heard a quorum in which too few vouch, and since when.
#[derive(Default)]
pub(super) struct Wait(Mutex<Option<(Generation, Instant)>>);

/// Whether the generation `ours`, which has read the ledger afresh, may replace what a witness holds.
pub(super) async fn may_write(node: &Node, ours: Generation) -> Result<bool, Setback> {
    let register = &node.register;
    // Whichever replica wrote that has been through all this.
    if register.heard.borrow().iter().any(|it| it.held.is_some_and(|held| held.generation == ours)) {
        return Ok(true);
    }
    let heard = register.heard.borrow().clone();
    let has_answered = |it: &&Heard| it.asked_by == ours && it.held.is_some();
    let answers = || heard.iter().filter(has_answered);
    let are_enough = |count| count + register.quorum > heard.len();
    if answers().count() < register.quorum
        || are_enough(answers().filter(|it| it.contact == Contact::Recent).count())
    {
        return Ok(false);
    }
    let slots = node.replica.read(|state| {
        let vouched =
            answers().filter_map(|it| it.held.filter(|held| is_vouched_for(*held, it.contact))).map(unsealed);
        if state.watermark().generation != ours {
            None
        } else if are_enough(vouched.clone().count()) {
            are_enough(vouched.filter(|held| state.may_replace(*held)).count()).then(Default::default)
        } else {
            Some(unverified::to_log(state.catalog(), |key, _| key.group == node.group))
        }
    })?;
    let Some(slots) = slots else { return Ok(false) };
    if !slots.is_empty() {
        let is_one_silent = heard.iter().any(|it| !has_answered(&it) && !it.keeps_no_register);
        if is_one_silent && !register.wait_for_vouchers.is_over(ours) {
            return Ok(false);
        }
        node.ledger.log_unverified(slots).await?;
        tracing::warn!(
            "most {} were stopped together with this group, so nothing can show whether all their disks are old copies; the open \
             slots are logged as unverified",
            register.kept_by
        );
    }
    Ok(true)
}

impl Wait {
    fn is_over(&self, generation: Generation) -> bool {
        let mut wait = self.0.lock().expect("no holder panics");
        wait.take_if(|(waiting, _)| *waiting != generation);
        wait.get_or_insert((generation, Instant::now())).1.elapsed() >= PATIENCE
    }
}
