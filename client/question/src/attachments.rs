//! The one member that a phone reads even in a question from the future.

use protocol::Hash;
use serde::Deserialize;

/// The entries that `question` attaches. Every phone fetches them, so that its requests do not show whether it can use them.
pub fn attachments(question: &str) -> Vec<Hash> {
    #[derive(Deserialize)]
    struct Attaching {
        attach: Vec<Hash>,
    }
    let read = serde_json::from_str::<Attaching>(question).ok();
    // A struct can also be read from an array.
    read.filter(|_| question.trim_start().starts_with('{')).map_or_else(Vec::new, |it| it.attach)
}
