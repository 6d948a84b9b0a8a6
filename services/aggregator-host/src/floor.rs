//! The leader asks the ledger's replicas how far their [probes](probe) have got.

use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join_all;
use probe::FLOOR_PATH;
use protocol::{Slot, decode};
use transport::Method;

use crate::node::{Node, Setback};

const ASK_EVERY: Duration = Duration::from_millis(250);
const PATIENCE: Duration = Duration::from_secs(2);

/// Runs until dropped. Each replica has a loop of its own, since any one may be the only one whose probes get through.
pub(crate) async fn keep_asking(node: &Node) {
    let keep_asking = async |address: &String| {
        loop {
            if let Err(why) = ask_if_waiting(node, address).await {
                tracing::debug!("{address} gives no floor: {why}");
            }
            tokio::time::sleep(ASK_EVERY).await;
        }
    };
    join_all(node.ledger.replicas().addresses().iter().map(keep_asking)).await;
}

async fn ask_if_waiting(node: &Node, address: &str) -> Result<(), Setback> {
    let is_waiting = node.replica.read(|state| {
        let an_hour_ago = Slot::first_not_due(state.catalog().position().time());
        *node.floor.borrow() < an_hour_ago && state.has_open_slot_before(an_hour_ago)
    });
    if is_waiting? {
        let (client, path) = (node.ledger.replicas().client(), format!("{FLOOR_PATH}/{}", node.group));
        let floor =
            decode(&client.call(Method::GET, address, &path, Bytes::new(), PATIENCE).await?.ok()?.body)?;
        node.floor.send_modify(|highest| *highest = Slot::max(*highest, floor));
    }
    Ok(())
}
