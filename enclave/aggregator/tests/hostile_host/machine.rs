//! One enclave as its host reaches it, and the connections that the host carries between two of them.

use std::{
    cell::RefCell,
    rc::Rc,
    sync::{Arc, mpsc},
    thread::{self, JoinHandle},
};

use aggregator::{
    Enclave, Host, Request,
    api::{Ask, NODES, Refusal, Setup, Started},
};
use bytes::Bytes;
use protocol::{Hash, encode};
use serde::{Serialize, de::DeserializeOwned};

use crate::deployment::{Deployment, Family};

/// All that the host is told, in order: each message's size, each error's words, and each chunk's name.
pub type View = Rc<RefCell<Vec<String>>>;

#[derive(Clone)]
pub struct Machine {
    pub enclave: Arc<Enclave>,
    pub family: Family,
    view: View,
}

/// The far end of a connection that an enclave has made.
pub struct Link {
    outgoing: mpsc::Sender<Bytes>,
    incoming: mpsc::Receiver<Bytes>,
    peer: Option<JoinHandle<Result<Bytes, Refusal>>>,
    received: Vec<Bytes>,
}

/// A host that answers the enclave's questions with this function.
pub struct Answers<F>(pub F);

impl<F: FnMut(Ask) -> Bytes> Host for Answers<F> {
    fn ask_encoded(&mut self, ask: Ask) -> Result<Bytes, Refusal> {
        Ok(self.0(ask))
    }
}

pub fn answer(value: &impl Serialize) -> Bytes {
    encode(value).into()
}

impl Machine {
    pub fn start(
        deployment: &Deployment,
        family: Family,
        keyring: Option<Bytes>,
        view: View,
    ) -> (Self, Started) {
        let hardware = deployment.chip.pretend(family.0, &deployment.encoded_trust()).unwrap();
        let chip_endorsements = vec![deployment.chip_endorsement.clone()];
        let setup = Setup { group: NODES, keyring, chip_endorsements };
        let (enclave, started) = Enclave::start(hardware, setup).unwrap();
        (Self { enclave: Arc::new(enclave), family, view }, started)
    }

    /// Makes a request to which the enclave has no questions.
    pub fn call<T: DeserializeOwned>(&self, request: Request) -> Option<T> {
        self.converse(request, |_| unreachable!("the enclave has no reason to ask"))
    }

    /// `None` if the enclave refuses.
    pub fn converse<T: DeserializeOwned>(
        &self,
        request: Request,
        mut respond: impl FnMut(Ask) -> Bytes,
    ) -> Option<T> {
        // Numbers that have been charged may depend on the counts.
        let may_depend_on_counts = matches!(request, Request::Reveal(..));
        let mut host = Answers(|ask| {
            self.view.borrow_mut().push(describe_question(&ask));
            respond(ask)
        });
        let result = self.enclave.answer(request, &mut host);
        if !(may_depend_on_counts && result.is_ok()) {
            self.view.borrow_mut().push(describe_result(&result));
        }
        result.ok().map(|bytes| postcard::from_bytes(&bytes).unwrap())
    }

    /// The same enclave, for requests that are no part of what the host sees.
    pub fn unseen(&self) -> Self {
        Self { view: View::default(), ..self.clone() }
    }
}

impl Link {
    /// To `peer`, which has been told to accept by `request`.
    pub fn to(peer: &Machine, request: Request) -> Self {
        let ((outgoing, inbox), (outbox, incoming)) = (mpsc::channel(), mpsc::channel());
        let mut host = Answers(move |ask| match ask {
            Ask::Send(records) => answer(&drop(outbox.send(records))),
            _ => answer(&inbox.recv().unwrap_or_default()),
        });
        let enclave = peer.enclave.clone();
        let peer = thread::spawn(move || enclave.answer(request, &mut host));
        Self { outgoing, incoming, peer: Some(peer), received: Vec::new() }
    }

    /// Plays back what a peer sent on an earlier connection.
    pub fn replaying(recording: Vec<Bytes>) -> Self {
        let (outbox, incoming) = mpsc::channel();
        recording.into_iter().for_each(|records| outbox.send(records).unwrap());
        Self { outgoing: mpsc::channel().0, incoming, peer: None, received: Vec::new() }
    }

    /// Gives the enclave its own records back.
    pub fn reflecting() -> Self {
        let (outgoing, incoming) = mpsc::channel();
        Self { outgoing, incoming, peer: None, received: Vec::new() }
    }

    /// Answers [`Ask::Send`] or [`Ask::Receive`].
    pub fn carry(&mut self, ask: Ask) -> Bytes {
        if let Ask::Send(records) = ask {
            return answer(&drop(self.outgoing.send(records)));
        }
        let records =
            if self.peer.is_some() { self.incoming.recv().ok() } else { self.incoming.try_recv().ok() };
        self.received.extend(records.clone());
        answer(&records.unwrap_or_default())
    }

    /// Adds the peer's own result to `view`, and returns a recording of what it sent.
    pub fn hang_up(self, view: &View) -> Vec<Bytes> {
        drop(self.outgoing);
        view.borrow_mut().extend(self.peer.map(|peer| describe_result(&peer.join().unwrap())));
        self.received
    }
}

fn describe_question(ask: &Ask) -> String {
    let encoded = encode(ask);
    match ask {
        Ask::Send(_) | Ask::Store(_) | Ask::WriteTile(..) => format!("{} sealed bytes", encoded.len()),
        _ => format!("question {} with hash {}", encoded[0], Hash::of(&encoded)),
    }
}

fn describe_result(result: &Result<Bytes, Refusal>) -> String {
    match result {
        Ok(bytes) => format!("an answer of {} bytes", bytes.len()),
        Err(why) => {
            // An error may quote the hash of a ciphertext or of salted numbers, which differs in every run.
            let is_hash = |word: &str| word.len() >= 8 && word.chars().all(|it| it.is_ascii_hexdigit());
            let text = why.to_string();
            Vec::from_iter(text.split(|it: char| !it.is_alphanumeric()).filter(|word| !is_hash(word)))
                .join(" ")
        }
    }
}
