//! A busy machine can make any one call run out of patience, so these tests retry as a phone would.

use axum::{
    Router,
    body::Body,
    extract::State,
    response::{IntoResponse, Response},
    routing::post,
};
use protocol::service::{MAX_BATCH_BYTES, MAX_BATCH_UPLOADS};
use tokio::{sync::watch, task::JoinHandle, time::timeout};
use transport::{Problem, listen, read_body, serve};

use super::*;

pub const DEADLINE: Duration = Duration::from_secs(60);
const DISTANCE: Duration = Duration::from_millis(60);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Mood {
    Well,
    /// Hangs up on everyone.
    Dead,
    /// Holds each request until its mood changes.
    Frozen,
    Refusing,
    Garbling,
    /// Has not read the offer yet.
    Behind,
    /// Takes as long as a commit between sites.
    Distant,
    /// Answers, but only after it has been passed over.
    Slow,
    /// Its disk takes longer than a front at first waits.
    Crawling,
    /// Never answers a batch that begins with upload 0, as if its packets were lost.
    Losing,
}

/// A node whose receipt for an upload is the upload's first bytes.
pub struct Fake {
    pub mood: watch::Sender<Mood>,
    /// How many uploads were in each batch that reached it.
    pub batches: Arc<Mutex<Vec<usize>>>,
    address: String,
    server: JoinHandle<()>,
}

#[tokio::test]
async fn a_batch_gets_past_two_bad_nodes_to_the_third() {
    for bad in [Mood::Dead, Mood::Frozen, Mood::Refusing, Mood::Garbling] {
        for last in [Mood::Well, Mood::Slow] {
            let fakes = Fake::group([bad, bad, last]).await;
            // A new dispatcher each time, so that the bad ones are always tried first.
            let outcomes =
                eventually(async || dispatcher(&fakes).send(vec![upload(1), upload(2)]).await).await;
            assert_eq!(outcomes, [receipt(&upload(1)), receipt(&upload(2))], "{bad:?}, {last:?}");
        }
    }
}

#[tokio::test]
async fn with_no_good_node_there_is_no_outcome() {
    let fakes = Fake::group([Mood::Dead, Mood::Frozen, Mood::Refusing, Mood::Garbling]).await;
    for dispatcher in [dispatcher(&fakes), dispatcher(&[])] {
        assert_eq!(timeout(DEADLINE, dispatcher.send(vec![upload(1)])).await, Ok(None));
    }
}

#[tokio::test]
async fn a_batch_that_all_refuse_is_offered_again() {
    let outcomes = eventually(async || {
        let fakes = Fake::group([Mood::Refusing; 3]).await;
        let recover = async {
            eventually(async || (fakes[2].batches() > 0).then_some(())).await;
            fakes[1].mood.send_replace(Mood::Well);
            std::future::pending().await
        };
        let dispatcher = dispatcher(&fakes);
        tokio::select! { outcomes = dispatcher.send(vec![upload(1)]) => outcomes, never = recover => never }
    });
    assert_eq!(outcomes.await, [receipt(&upload(1))]);
}

#[tokio::test]
async fn a_node_that_was_passed_over_goes_last_until_a_probe_finds_it_back() {
    for bad in [Mood::Frozen, Mood::Refusing] {
        let fakes = Fake::group([bad, Mood::Well]).await;
        let dispatcher = dispatcher(&fakes).with_reminders();
        let comes_first = async || {
            dispatcher.send(vec![upload(1)]).await?;
            Some(dispatcher.in_order(Instant::now())[0].address == fakes[0].address)
        };
        eventually(async || comes_first().await.filter(|is_first| !is_first)).await;
        fakes[0].mood.send_replace(Mood::Well);
        eventually(async || comes_first().await.filter(|is_first| *is_first)).await;
    }
}

#[tokio::test]
async fn a_batch_that_later_ones_overtake_goes_to_another_node() {
    let fakes = Fake::group([Mood::Losing, Mood::Well]).await;
    let outcomes = eventually(async || {
        let dispatcher = dispatcher(&fakes);
        let others = async {
            loop {
                dispatcher.send(vec![upload(1)]).await;
                sleep(Duration::from_millis(5)).await;
            }
        };
        tokio::select! { biased; outcomes = dispatcher.send(vec![upload(0)]) => outcomes, never = others => never }
    });
    assert_eq!(outcomes.await, [receipt(&upload(0))]);
}

#[tokio::test]
async fn a_slow_node_is_waited_for_as_long_as_it_has_a_quorum() {
    let fakes = Fake::group([Mood::Crawling]).await;
    eventually(async || {
        let dispatcher = dispatcher(&fakes).with_reminders();
        eventually(async || dispatcher.nodes[0].is_live().then_some(())).await;
        let before = fakes[0].batches();
        dispatcher.send(vec![upload(1)]).await.filter(|_| fakes[0].batches() == before + 1)
    })
    .await;
}

#[tokio::test]
async fn a_batch_is_hedged_once_its_node_has_lost_its_quorum() {
    let fakes = Fake::group([Mood::Losing, Mood::Well]).await;
    let outcomes = eventually(async || {
        fakes[0].mood.send_replace(Mood::Losing);
        let dispatcher = dispatcher(&fakes).with_reminders();
        eventually(async || dispatcher.nodes[0].is_live().then_some(())).await;
        fakes[0].mood.send_replace(Mood::Frozen);
        dispatcher.send(vec![upload(0)]).await
    });
    assert_eq!(outcomes.await, [receipt(&upload(0))]);
}

/// As when the front's own line is full: every node takes as long, and far longer than the one answer that got through.
#[tokio::test]
async fn hedges_that_lose_the_race_soon_cease() {
    const BATCHES: usize = 8;
    eventually(async || {
        let fakes = Fake::group([Mood::Slow; 2]).await;
        let dispatcher = dispatcher(&fakes);
        for _ in 0..BATCHES {
            let now = Instant::now();
            for node in &dispatcher.nodes {
                let asked = node.timings().ask(now);
                node.timings().answered(asked, now);
                node.set(Health::Answering { asked: now, last: now });
            }
            dispatcher.send(vec![upload(1)]).await?;
        }
        (fakes.iter().map(Fake::batches).sum::<usize>() < 2 * BATCHES).then_some(())
    })
    .await;
}

/// As when their disks are what is slow: each says that it can commit, and a copy only lengthens the queue.
#[tokio::test]
async fn few_batches_are_copied_while_every_node_is_late() {
    const BATCHES: usize = 100;
    let fakes = Fake::group([Mood::Losing; 3]).await;
    let dispatcher = dispatcher(&fakes);
    dispatcher.nodes.iter().for_each(|node| *node.had_quorum.lock().unwrap() = Some(Instant::now()));
    let batch = vec![upload(0), vec![0; 64 << 10].into()];
    futures_util::future::join_all((0..BATCHES).map(|_| dispatcher.send(batch.clone()))).await;
    let sent: usize = fakes.iter().map(Fake::batches).sum();
    assert!(sent <= BATCHES + BATCHES / 3, "{BATCHES} batches were sent {sent} times");
}

#[tokio::test]
async fn a_batch_that_all_refuse_is_offered_ever_less_often() {
    let fakes = Fake::group([Mood::Refusing]).await;
    assert_eq!(dispatcher(&fakes).send(vec![upload(1)]).await, None);
    assert!(fakes[0].batches() <= 7, "it was offered {} times", fakes[0].batches());
}

#[tokio::test]
async fn a_batch_goes_past_any_number_of_nodes_that_lack_its_key() {
    let fakes = Fake::group([Mood::Behind, Mood::Behind, Mood::Behind, Mood::Well]).await;
    eventually(async || {
        let dispatcher = dispatcher(&fakes);
        dispatcher.nodes.iter().for_each(|node| *node.had_quorum.lock().unwrap() = Some(Instant::now()));
        let (first, body) = (&dispatcher.nodes[0], encode(&vec![upload(1)]).into());
        let outcomes = dispatcher.with_second_opinion(first, &body, vec![Outcome::Unknown]).await;
        let comes_first = dispatcher.in_order(Instant::now())[0].address == fakes[3].address;
        (outcomes == [receipt(&upload(1))] && comes_first).then_some(())
    })
    .await;
}

#[tokio::test]
async fn uploads_that_no_node_knows_are_seldom_shown_to_all() {
    eventually(async || {
        let fakes = Fake::group([Mood::Behind; 4]).await;
        let dispatcher = dispatcher(&fakes);
        dispatcher.nodes.iter().for_each(|node| *node.had_quorum.lock().unwrap() = Some(Instant::now()));
        let (first, body) = (&dispatcher.nodes[0], encode(&vec![upload(1)]).into());
        for _ in 0..5 {
            dispatcher.with_second_opinion(first, &body, vec![Outcome::Unknown]).await;
        }
        (fakes.iter().map(Fake::batches).sum::<usize>() == 3 + 4).then_some(())
    })
    .await;
}

#[tokio::test]
async fn a_hedge_that_wins_leaves_the_next_as_quick() {
    let fakes = Fake::group([Mood::Frozen, Mood::Well]).await;
    let dispatcher = eventually(async || {
        let dispatcher = dispatcher(&fakes);
        dispatcher.send(vec![upload(1)]).await.map(|_| dispatcher)
    });
    assert_eq!(dispatcher.await.caution.least_wait(Instant::now()), Duration::ZERO);
}

#[tokio::test]
async fn an_answer_that_needed_no_commit_does_not_make_those_that_do_look_late() {
    let fakes = Fake::group([Mood::Distant]).await;
    let dispatcher = dispatcher(&fakes);
    for mood in [Mood::Distant, Mood::Behind] {
        fakes[0].mood.send_replace(mood);
        eventually(async || dispatcher.send(vec![upload(1)]).await).await;
    }
    let usual = dispatcher.nodes[0].timings().quickest(Instant::now());
    assert!(usual >= Some(DISTANCE), "{usual:?}");
}

impl Fake {
    pub async fn group<const N: usize>(moods: [Mood; N]) -> Vec<Self> {
        futures_util::future::join_all(moods.map(Self::start)).await
    }

    async fn start(first: Mood) -> Self {
        let listener = listen("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let (mood, batches) = (watch::Sender::new(first), Arc::default());
        let router =
            Router::new().route(UPLOADS_PATH, post(answer)).route(REMINDER_PATH, post(take_reminder));
        let router = router.with_state((mood.subscribe(), Arc::clone(&batches)));
        let server = tokio::spawn(async move {
            if first != Mood::Dead {
                match serve(listener, router).await {}
            }
            // The port stays ours, so that no other test's server can take it.
            while listener.accept().await.is_ok() {}
        });
        Self { mood, batches, address, server }
    }

    fn batches(&self) -> usize {
        self.batches.lock().unwrap().len()
    }
}

impl Drop for Fake {
    fn drop(&mut self) {
        self.server.abort();
    }
}

type FakeState = State<(watch::Receiver<Mood>, Arc<Mutex<Vec<usize>>>)>;

async fn take_reminder(State((mood, _)): FakeState, _reminder: Bytes) -> Vec<u8> {
    encode(&ReminderAnswer { has_quorum: *mood.borrow() != Mood::Frozen, time: 0 })
}

async fn answer(State((mut mood, batches)): FakeState, body: Body) -> Result<Response, Problem> {
    let batch: Batch = decode(&read_body(body, MAX_BATCH_BYTES, DEADLINE).await?).unwrap();
    assert!(batch.len() <= MAX_BATCH_UPLOADS);
    let mood = mood.wait_for(|mood| *mood != Mood::Frozen).await.map_or(Mood::Refusing, |mood| *mood);
    batches.lock().unwrap().push(batch.len());
    let unknown = encode(&batch.iter().map(|_| Outcome::Unknown).collect::<Vec<_>>());
    match mood {
        Mood::Refusing => return Err(Problem::unavailable("unavailable", "it cannot commit")),
        Mood::Garbling => return Ok(b"\xff\xff".into_response()),
        Mood::Behind => return Ok(unknown.into_response()),
        Mood::Distant => sleep(DISTANCE).await,
        Mood::Slow => sleep(3 * LOOK_EVERY).await,
        Mood::Crawling => sleep(PATIENCE + 3 * LOOK_EVERY).await,
        Mood::Losing if batch[0] == upload(0) => std::future::pending().await,
        _ => {}
    }
    Ok(([(COMMITTED_HEADER, "1")], encode(&batch.iter().map(|upload| receipt(upload)).collect::<Vec<_>>()))
        .into_response())
}

pub fn dispatcher(fakes: &[Fake]) -> Dispatcher {
    Dispatcher::new(Client::plain(), fakes.iter().map(|fake| fake.address.clone()).collect())
}

pub fn upload(number: usize) -> Bytes {
    format!("{number:017}").into()
}

pub fn receipt(upload: &[u8]) -> Outcome {
    Outcome::Receipt(*upload.first_chunk().unwrap())
}

pub async fn eventually<T>(mut attempt: impl AsyncFnMut() -> Option<T>) -> T {
    let attempts = async {
        loop {
            match attempt().await {
                Some(done) => return done,
                None => sleep(Duration::from_millis(5)).await,
            }
        }
    };
    timeout(DEADLINE, attempts).await.expect("it never happened")
}
