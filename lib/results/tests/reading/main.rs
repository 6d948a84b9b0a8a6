//! What is worked out from many releases, with no server.

mod meaning;
mod periods;
mod trials;
mod verdicts;
