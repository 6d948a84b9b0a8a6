//! Judges a run of Tally from the clients' side alone. It shares no code with the system that it judges.

pub mod history;
