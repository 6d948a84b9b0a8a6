//! A fetch of tokens in the same run as a check-in, for a phone that gets no other run.
//!
//! The operator runs both servers, and only the issuer knows the account. So neither request may follow from the other:
//!
//! - The check-in makes the requests that it makes on any day, and never learns how the fetch is going.
//! - The fetch leaves on its own, at a random moment that is drawn before any server has been heard from.
//! - No run is shared while an upload of an earlier shared run is pending, so no upload is seen beside two fetches.
//! - A page that follows one which was closed during such a run goes on with it. Its fetch keeps its moment, so it leaves once at most.
//!
//! Whatever either server delays or refuses, he learns only that the account was awake then, as were all who uploaded within the
//! run's spare time. See `journal/bugs/s10-one-run-a-day.md`.

use std::{io, time::Duration};

use crate::{
    CheckIn,
    device::Device,
    schedule::{now, random_below},
    tasks::with_issuer,
};

/// What a fetch is left before the run's deadline: enough to connect and ask twice, on a slow network.
const FETCH_TIME: Duration = Duration::from_secs(6);

/// Returns what `check_in` did, and how the fetch ended, which leaves after `delay`.
pub(crate) async fn fetch_tokens_beside<T>(
    device: &impl Device,
    delay: Duration,
    check_in: impl Future<Output = T>,
) -> io::Result<(T, CheckIn)> {
    let has_withdrawn = device.begin_exchange(true);
    let order = device.phone().order_tokens(now());
    let requests = order.as_ref().map(phone::TokenOrder::requests).unwrap_or_default();
    let both = device.send_beside(&requests, delay, &has_withdrawn, check_in);
    let (checked_in, responses) = with_issuer(device, both).await?;
    let fetched = order.and_then(|order| device.phone().receive_tokens(order, responses));
    Ok((checked_in, CheckIn::of(fetched, 0, device)))
}

/// How long the fetch waits. It must end before the deadline, since such a phone has only three runs in which to get its token.
pub(crate) fn draw_delay(spare: Duration, left: Duration) -> Duration {
    // However short the run, the fetch has a moment of its own.
    let latest = spare.min(left.saturating_sub(FETCH_TIME).max(left / 4));
    Duration::from_millis(random_below((latest.as_millis() as u64).max(1)))
}

#[cfg(test)]
mod tests;
