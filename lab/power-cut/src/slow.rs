//! A disk that loses nothing, and can be made very slow.

use std::{
    collections::HashMap,
    fs::File,
    io,
    os::unix::fs::MetadataExt,
    sync::{Arc, Mutex},
    thread::sleep,
    time::Duration,
};

use crate::intercept::{self, Reply};

/// It does one sync at a time. Clones are the same disk.
#[derive(Clone, Default)]
pub struct SlowDisk(Arc<Mutex<Option<Speed>>>);

/// How long a sync takes.
#[derive(Clone, Copy)]
pub struct Speed {
    /// However little it saves.
    pub latency: Duration,
    /// For what the file has gained since its last sync.
    pub bytes_per_second: f64,
}

impl SlowDisk {
    /// With `None` it is as fast as the real disk.
    pub fn set_speed(&self, speed: Option<Speed>) {
        *self.0.lock().expect("no holder panics") = speed;
    }

    /// Sends this disk the syncs of the calling thread, and of every thread and process that it starts from now on.
    pub fn attach_this_thread(&self) -> io::Result<()> {
        let (disk, synced_lengths) = (self.clone(), Mutex::new(HashMap::new()));
        intercept::syncs_of_this_thread(move |file: File| {
            let about = file.metadata()?;
            let before = synced_lengths.lock().expect("no holder panics").insert(about.ino(), about.len());
            // A file that has shrunk is a new one with an old one's number.
            let gained = about.len().checked_sub(before.unwrap_or(0)).unwrap_or(about.len());
            let speed = *disk.0.lock().expect("no holder panics");
            if let Some(Speed { latency, bytes_per_second }) = speed {
                sleep(latency + Duration::from_secs_f64(gained as f64 / bytes_per_second));
            }
            file.sync_data().map(|()| Reply::Success)
        })
    }
}
