//! What version 0.1 logged and stored about outages.

use protocol::decode;

use super::world::*;
use crate::state::Command;

#[test]
fn the_end_of_an_outage_moves_the_watermark_as_it_did_in_the_version_that_logged_it() {
    let (begin, end, deficit) = (&[7][..], &[8][..], &[14, 60][..]);
    let (_, [mut group], _) = World::collecting(job(DENSE));
    for (command, steps) in [(end, 0), (begin, 0), (deficit, 0), (end, 1), (end, 0), (begin, 0)] {
        let before = group.state.watermark().batches;
        group.apply(decode(command).unwrap());
        assert_eq!(group.state.watermark().batches - before, steps);
        group = group.copy();
    }
    group.cold_start(false);
    group.apply(Command::EndOutage);
    assert_eq!(group.state.watermark().batches, 0);
}
