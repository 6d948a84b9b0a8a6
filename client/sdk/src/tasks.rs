//! A phone's exchanges with the front and the issuer, on any [`Device`].

use std::{io, time::Duration};

use phone::{Advice, Destination, Phone, Refusal, Step};

use crate::{
    CheckIn, Outcome, TallyError,
    device::Device,
    folder::Folder,
    schedule::{DAY, now},
    steps::{self, Begin},
    timetable::Timetable,
};

/// Why a task could not begin.
pub(crate) const BUSY: &str =
    "another task is under way; try again later, at a time of the app's own choosing";
/// Between the first two rounds of a check-in's tries.
const ROUND_PAUSE: Duration = Duration::from_secs(3);

/// Checks in, with more rounds of tries while there is `spare` time, and tells the timetable.
pub(crate) async fn check_in(device: &impl Device, spare: Duration) -> CheckIn {
    let (until, mut pause) = (now() + spare.as_secs(), ROUND_PAUSE);
    device.flush();
    let (day, is_seen) = (now() / DAY, !device.is_opted_out());
    let bar_fetch = |timetable: &mut Timetable| {
        if is_seen {
            timetable.fetch.bar(now())
        }
    };
    // A disk that cannot take the timetable cannot take a request for a token either, and a pending upload must still leave.
    let begin = |timetable: &mut Timetable| {
        timetable.begin_check_in(now());
        bar_fetch(timetable);
    };
    device.change_timetable(begin).ok();
    let may_pass = |why: &Refusal| {
        why.advice() == Advice::Retry && !matches!(why, Refusal::NoToken | Refusal::Storage(_))
    };
    let mut result = exchange(device, false, Phone::check_in).await;
    while result.as_ref().is_err_and(may_pass) && pause < spare && now() + pause.as_secs() < until {
        device.sleep(pause).await;
        pause *= 2;
        if device.is_stopped() {
            break;
        }
        result = exchange(device, false, Phone::check_in).await;
    }
    let (done_through, days_lost) = {
        let phone = device.phone();
        device.note_drops(&phone);
        (steps::done_through(&result, &phone, day), phone.losses())
    };
    let end = |timetable: &mut Timetable| {
        timetable.done_through = done_through.unwrap_or(timetable.done_through);
        bar_fetch(timetable);
    };
    device.change_timetable(end).ok();
    CheckIn::of(result, days_lost, device)
}

/// This comes last in a task, so that no kill can keep a loss from the app. If it fails, the loss is reported again.
pub(crate) fn note_reported(device: &impl Device, check_in: &CheckIn) {
    if check_in.days_lost > 0 {
        device.phone().forget_losses(check_in.days_lost).ok();
    }
}

/// For the app's own call, which keeps clear of the daily work's check-in.
pub(crate) async fn fetch_tokens(device: &impl Device) -> CheckIn {
    device.flush();
    let stock = device.phone().token_stock(now());
    if stock.is_due && stock.days > 0 && device.timetable().objects_to_a_fetch(now()) {
        return CheckIn::busy("the token can wait, and must be fetched apart from the daily work's check-in");
    }
    CheckIn::of(exchange(device, true, Phone::fetch_tokens).await, 0, device)
}

/// Reads the ledger, and uploads nothing.
pub(crate) async fn refresh(device: &impl Device) -> Result<(), TallyError> {
    let refreshed = exchange(device, false, Phone::refresh).await;
    refreshed.map(drop).map_err(|why| TallyError::Model(device.notes().explain(why)))
}

/// Has `ask` call the issuer, and bars the check-in from before that until well after it.
pub(crate) async fn with_issuer<T>(device: &impl Device, ask: impl Future<Output = T>) -> io::Result<T> {
    let bar = || device.change_timetable(|it| it.check_in.bar(now()));
    bar()?;
    let answer = ask.await;
    // If this fails, the first bar still outlasts the spell.
    bar().ok();
    Ok(answer)
}

pub(crate) async fn exchange(
    device: &impl Device,
    may_ask_issuer: bool,
    begin: Begin,
) -> Result<phone::Outcome, Refusal> {
    let has_withdrawn = device.begin_exchange(may_ask_issuer);
    device.flush();
    let mut step = take_step(device, |phone| begin(phone, now()))?;
    loop {
        let requests = match step {
            Step::Send(requests) => requests,
            Step::Done(outcome) => {
                // A fetch of tokens need not have read the offer.
                if !may_ask_issuer {
                    device.forget_lists();
                }
                return Ok(outcome);
            }
        };
        let sending = device.send(&requests, &has_withdrawn);
        let responses = if requests.iter().all(|it| it.to == Destination::Front) {
            sending.await
        } else if has_withdrawn() || device.is_stopped() {
            // A request that is not made must not bar the check-in.
            None
        } else {
            with_issuer(device, sending).await.ok().flatten()
        };
        step = take_step(device, |phone| steps::resume(phone, responses, device.is_stopped()))?;
    }
}

/// Takes one step, and brings the history up to date under the same lock, so that no opt-out comes between.
fn take_step(
    device: &impl Device,
    take: impl FnOnce(&mut Phone<Folder>) -> Result<Step, Refusal>,
) -> Result<Step, Refusal> {
    steps::take(&mut device.phone(), device.folder(), &mut device.notes().fates.borrow_mut(), take)
}

impl CheckIn {
    pub(crate) fn busy(detail: &str) -> Self {
        Self { outcome: Outcome::Retry, code: "busy".to_owned(), detail: detail.to_owned(), days_lost: 0 }
    }

    pub(crate) fn of(result: Result<phone::Outcome, Refusal>, days_lost: u32, device: &impl Device) -> Self {
        let failure = result.as_ref().err().and_then(|_| device.notes().last_failure.take());
        Self::new(result, days_lost, failure)
    }
}
