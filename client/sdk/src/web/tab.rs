//! A tab as a [`Device`]. Its task is a future, which is pending whenever the page has requests to make.

use std::{
    cell::{Cell, RefCell},
    future::poll_fn,
    ops::DerefMut,
    pin::Pin,
    rc::Rc,
    task::{Context, Poll, Waker},
    time::Duration,
};

use phone::{Config, Destination, Phone, Request, Response};
use serde::{Deserialize, Serialize};
use serde_json::{Value as Json, json};

use super::host;
use crate::{
    device::{Device, Notes, Responses},
    folder::Folder,
    schedule::now,
};

/// While a shared run is under way, the second before which its fetch does not leave.
const FETCH_MOMENT: &str = "fetch-moment";

/// The page makes one lane's requests in order, whatever becomes of the other's.
#[derive(Clone, Copy, Serialize)]
#[serde(rename_all = "camelCase")]
enum Lane {
    Main,
    Beside,
}

/// How a lane's requests went. The responses themselves are in buffers.
#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub(crate) struct Reply {
    may_have_left: bool,
    /// As in [`Notes`].
    has_network: Option<bool>,
    failure: Option<String>,
    is_stopped: bool,
}

pub(super) struct Tab {
    phone: Rc<RefCell<Phone<Folder>>>,
    config: Config,
    has_issuer: bool,
    notes: Notes,
    is_stopped: Cell<bool>,
    /// The lanes that the page has yet to be told to begin.
    unbegun: RefCell<Vec<Json>>,
    awaited: Cell<Lane>,
    reply: Cell<Option<Reply>>,
}

/// A task that is under way.
pub(super) struct Task {
    tab: Rc<Tab>,
    work: Pin<Box<dyn Future<Output = Json>>>,
}

impl Task {
    pub fn new<T: Serialize>(tab: Tab, work: impl AsyncFnOnce(&Tab) -> T + 'static) -> Self {
        let tab = Rc::new(tab);
        Self { tab: tab.clone(), work: Box::pin(async move { json!(work(&tab).await) }) }
    }

    /// Goes on from the `reply` that it awaited. Returns what the page is to do, and itself unless it has ended.
    pub fn go_on(mut self, reply: Option<Reply>) -> (Json, Option<Self>) {
        self.tab.reply.set(reply);
        match self.work.as_mut().poll(&mut Context::from_waker(Waker::noop())) {
            Poll::Ready(result) => (json!({ "done": result }), None),
            Poll::Pending => {
                (json!({ "begins": self.tab.unbegun.take(), "awaits": self.tab.awaited.get() }), Some(self))
            }
        }
    }
}

impl Tab {
    pub fn new(phone: Rc<RefCell<Phone<Folder>>>, config: Config, has_issuer: bool) -> Self {
        Self {
            phone,
            config,
            has_issuer,
            notes: Notes::default(),
            is_stopped: false.into(),
            unbegun: RefCell::default(),
            awaited: Lane::Main.into(),
            reply: None.into(),
        }
    }

    fn begin(&self, lane: Lane, pause: Duration, requests: &[Request]) {
        let requests = Vec::from_iter(requests.iter().map(to_json));
        let batch = json!({ "lane": lane, "pauseMs": pause.as_millis() as u64, "requests": requests });
        self.unbegun.borrow_mut().push(batch);
    }

    /// The responses to a `lane` of so many requests.
    async fn end_of(&self, lane: Lane, count: usize) -> Responses {
        self.awaited.set(lane);
        let reply = poll_fn(|_| self.reply.take().map_or(Poll::Pending, Poll::Ready)).await;
        self.is_stopped.set(reply.is_stopped);
        self.notes.has_network.update(|it| it.max(reply.has_network));
        self.notes.last_failure.set(reply.failure.or(self.notes.last_failure.take()));
        let response = |place| host::read(&format!("response-{place}")).map(Into::into);
        reply.may_have_left.then(|| (0..count).map(response).collect())
    }
}

impl Device for Tab {
    fn config(&self) -> &Config {
        &self.config
    }

    fn folder(&self) -> &Folder {
        &Folder
    }

    fn notes(&self) -> &Notes {
        &self.notes
    }

    fn phone(&self) -> impl DerefMut<Target = Phone<Folder>> {
        self.phone.borrow_mut()
    }

    fn is_opted_out(&self) -> bool {
        self.phone.borrow().is_opted_out()
    }

    fn has_issuer(&self) -> bool {
        self.has_issuer
    }

    fn is_stopped(&self) -> bool {
        self.is_stopped.get()
    }

    fn time_left(&self) -> Duration {
        Duration::MAX
    }

    /// The page has written its rows already. A browser counts as on only while it is open.
    fn flush(&self) {
        self.phone().note_running(now()).ok();
    }

    /// The page itself ends a task when the user withdraws.
    fn begin_exchange(&self, _: bool) -> impl Fn() -> bool + Sync {
        || false
    }

    async fn sleep(&self, time: Duration) {
        self.begin(Lane::Main, time, &[]);
        self.end_of(Lane::Main, 0).await;
    }

    async fn send(&self, requests: &[Request], _: &impl Fn() -> bool) -> Responses {
        if requests.iter().any(|it| it.to == Destination::Front && it.body.is_some()) {
            // The tab may have been frozen since its check-in began, and may be closed before that ends.
            self.change_timetable(|it| it.fetch.bar(now())).ok()?;
        }
        self.begin(Lane::Main, requests.iter().map(|it| it.pause).max().unwrap_or_default(), requests);
        self.end_of(Lane::Main, requests.len()).await
    }

    async fn send_beside<T>(
        &self,
        requests: &[Request],
        delay: Duration,
        _: &(impl Fn() -> bool + Sync),
        check_in: impl Future<Output = T>,
    ) -> (T, Vec<Response>) {
        Folder.replace(FETCH_MOMENT, &(now() + delay.as_secs()).to_le_bytes()).ok();
        self.begin(Lane::Beside, delay, requests);
        let checked_in = check_in.await;
        self.notes.last_failure.set(None);
        let responses = self.end_of(Lane::Beside, requests.len()).await;
        self.forget_cut_off_fetch();
        (checked_in, responses.unwrap_or_else(|| vec![None; requests.len()]))
    }

    fn cut_off_fetch(&self) -> Option<u64> {
        Some(u64::from_le_bytes(Folder.read(FETCH_MOMENT).ok()??.try_into().ok()?))
    }

    fn forget_cut_off_fetch(&self) {
        if !self.is_stopped() {
            Folder.remove(|name| name == FETCH_MOMENT).ok();
        }
    }
}

fn to_json(request: &Request) -> Json {
    json!({
        "to": if request.to == Destination::Issuer { "issuer" } else { "front" },
        "path": request.path,
        "body": request.body.as_deref(),
        "contentType": request.content_type(),
        "maxResponseBytes": request.max_response_bytes,
    })
}
