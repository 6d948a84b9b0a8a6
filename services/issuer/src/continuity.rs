//! Whether the keepers can have forgotten what another issuer signed.
//!
//! The register outlives one keeper's old disk, and an issuer's own disk makes good any number. But an issuer that has peers lacks
//! their newest lines, and keepers that all came back on old disks would not tell it so. A process cannot forget, though, and one that
//! has caught up from running peers holds what they did. So each snapshot names the keepers' processes of its time, and an issuer
//! with peers counts only those and their descendants. If they make no quorum, it must first have every peer's own copy.

use std::{convert::Infallible, time::Duration};

use futures_util::future::select_all;
use register::{Answer, Keepers, Lineage, Outcome, ProcessId, Request, Seats};
use tokio::{sync::watch, time::sleep};

const ASK_EVERY: Duration = Duration::from_secs(1);
const RETRY_PAUSE: Duration = Duration::from_millis(250);

/// Keepers' processes, by seat.
pub type Processes = Vec<Option<ProcessId>>;

/// By seat, the last process that has answered, and what it said of its own start and others'.
#[derive(Clone, PartialEq)]
pub struct Sighting(Vec<Option<(ProcessId, Lineage)>>);

impl Sighting {
    pub fn none(seats: Seats) -> Self {
        Self(vec![None; seats.count()])
    }

    pub fn processes(&self) -> Processes {
        self.0.iter().map(|seen| Some(seen.as_ref()?.0)).collect()
    }

    pub fn is_of_all(&self) -> bool {
        self.0.iter().all(Option::is_some)
    }

    /// Whether it has a process for a seat that has none among `earlier`.
    pub fn fills_a_gap_in(&self, earlier: &[Option<ProcessId>]) -> bool {
        self.0.iter().zip(earlier).any(|(now, then)| now.is_some() && then.is_none())
    }

    pub fn is_of_a_quorum(&self) -> bool {
        self.descending_from(&self.processes()).is_some()
    }

    /// Those that hold all that `earlier` processes did, if they are a quorum.
    pub fn descending_from(&self, earlier: &[Option<ProcessId>]) -> Option<Processes> {
        let seats = Seats::of(self.0.len()).expect("it was made for some seats");
        let known = earlier.iter().enumerate().filter_map(|(seat, process)| Some((seat, (*process)?)));
        let known = Lineage::descendants(self.0.iter().flatten().map(|it| &it.1), known.collect(), seats);
        let seen = self.processes().into_iter().enumerate();
        let counted = Vec::from_iter(seen.map(|(seat, it)| it.filter(|it| known.contains(&(seat, *it)))));
        (counted.iter().flatten().count() >= seats.quorum()).then_some(counted)
    }
}

/// Keeps `sighting` up to date. Each seat has its own loop, so a frozen one delays nothing.
pub async fn watch_keepers(keepers: &Keepers, sighting: &watch::Sender<Sighting>) -> Infallible {
    let watch_seat = async |seat: usize| -> Infallible {
        loop {
            let Ok(Answer { stamp, outcome: Outcome::Lineage(lineage) }) =
                keepers.call(seat, &Request::Lineage).await
            else {
                sleep(RETRY_PAUSE).await;
                continue;
            };
            let seen = Some((stamp.process, lineage));
            sighting.send_if_modified(|all| std::mem::replace(&mut all.0[seat], seen.clone()) != seen);
            sleep(ASK_EVERY).await;
        }
    };
    select_all((0..keepers.seats().count()).map(|seat| Box::pin(watch_seat(seat)))).await.0
}
