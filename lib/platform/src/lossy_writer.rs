//! Writing log lines to something that may stall, such as a full pipe. See journal/a-stalled-log.md.

use std::{
    io::{self, Write},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
        mpsc::{SyncSender, sync_channel},
    },
    thread,
    time::Duration,
};

/// Lines that wait for a stalled reader. Any more are dropped.
const MAX_WAITING: usize = 1024;
const PATIENCE: Duration = Duration::from_millis(100);

/// Takes each write as one line, and hands it to a thread. It waits until that has written it, so that a crash loses no
/// line, but not once a line has taken too long.
pub(crate) struct LossyWriter {
    lines: SyncSender<(Vec<u8>, SyncSender<()>)>,
    state: Arc<State>,
}

#[derive(Default)]
struct State {
    is_stalled: AtomicBool,
    dropped: AtomicU64,
}

impl LossyWriter {
    pub fn to(mut sink: impl Write + Send + 'static) -> Self {
        let (lines, waiting) = sync_channel::<(Vec<u8>, SyncSender<()>)>(MAX_WAITING);
        let state = Arc::<State>::default();
        let writer = Self { lines, state: state.clone() };
        thread::spawn(move || {
            for (line, written) in waiting {
                if sink.write_all(&line).is_err() {
                    state.dropped.fetch_add(1, Relaxed);
                }
                state.is_stalled.store(false, Relaxed);
                _ = written.send(());
            }
        });
        writer
    }

    pub fn dropped(&self) -> u64 {
        self.state.dropped.load(Relaxed)
    }
}

impl Write for &LossyWriter {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let (written, news) = sync_channel(1);
        if self.lines.try_send((line.to_vec(), written)).is_err() {
            self.state.dropped.fetch_add(1, Relaxed);
        } else if !self.state.is_stalled.load(Relaxed) && news.recv_timeout(PATIENCE).is_err() {
            self.state.is_stalled.store(true, Relaxed);
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader};

    use super::*;

    #[test]
    fn lines_that_a_full_pipe_has_no_room_for_are_counted_and_the_rest_come_whole_and_in_order() {
        let (reader, pipe) = io::pipe().unwrap();
        let (writer, lines) = (LossyWriter::to(pipe), 10_000);
        for number in 0..lines {
            (&writer).write_all(format!("{number:0999}\n").as_bytes()).unwrap();
        }
        let dropped = writer.dropped();
        drop(writer);
        let read =
            Vec::from_iter(BufReader::new(reader).lines().map(|it| it.unwrap().parse::<u64>().unwrap()));
        assert!(read.is_sorted() && read.len() >= MAX_WAITING && dropped > 0);
        assert_eq!(read.len() as u64 + dropped, lines);
    }
}
