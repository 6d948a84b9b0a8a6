//! Simulated phones and faults, judged against each promise.
