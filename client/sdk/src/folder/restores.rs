//! Checks the folder's two rules by enumeration.
//!
//! One write is killed at each of its calls in turn, or has just that call fail. A copy of the folder and a backup of hard links are taken
//! before every call. Once a write has returned, each earlier state in those backups is put back, in each way, with each kind of stamp.

use std::{collections::BTreeSet, sync::Mutex};

use phone::{File::State, Storage};
use power_cut::step_through;
use tempfile::TempDir;

use super::*;

#[derive(Clone, Copy, Debug, PartialEq)]
enum System {
    TellsCreation,
    ReservesSpace,
    /// Every `fallocate` gives `EIO`.
    DoesNeither,
}

#[derive(Clone, Copy, Debug)]
enum Fault {
    KilledAt(usize),
    FailsAt(usize),
}

/// How a file is put back.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Way {
    /// Whatever has its name stays. The backup's is not used.
    Not,
    /// The copy is written into whatever has its name.
    InPlace,
    Copied,
    Linked,
    /// The hard link is put back, and the copy is written into it.
    LinkedAndFilled,
}

/// Each way can undo what the ones before it need, so they are tried in this order.
const WAYS: [Way; 5] = [Way::Not, Way::InPlace, Way::Copied, Way::Linked, Way::LinkedAndFilled];

/// Each file's name, inode number, length and blocks.
type Listing = BTreeSet<(String, u64, u64, u64)>;

struct Run {
    system: System,
    parent: TempDir,
    takes_backups: bool,
    /// The folder's listing at each backup.
    backups: Mutex<Vec<Listing>>,
    calls: Mutex<usize>,
}

impl Run {
    fn new(system: System, takes_backups: bool) -> Arc<Self> {
        // A busy disk takes minutes over these files, so they are in memory unless `TMPDIR` names a file system to try.
        let parent = TempDir::new_in(std::env::var_os("TMPDIR").unwrap_or("/dev/shm".into())).unwrap();
        fs::create_dir(parent.path().join("tally")).unwrap();
        Arc::new(Self { system, parent, takes_backups, backups: Mutex::default(), calls: Mutex::default() })
    }

    fn path(&self, name: impl AsRef<Path>) -> PathBuf {
        self.parent.path().join(name)
    }

    fn claim(&self) -> Folder {
        let folder = Folder::claim(self.path("tally")).unwrap();
        match self.system {
            System::TellsCreation => folder,
            _ => Folder { created: |_| Err(ErrorKind::Unsupported.into()), ..folder },
        }
    }

    /// The state that a phone would believe, if any.
    fn believed(&self) -> Option<Bytes> {
        let mut folder = self.claim();
        let state = Storage::read(&mut folder, State).unwrap();
        state.filter(|it| !it.is_empty() && !folder.holds_a_copy().unwrap())
    }

    /// Returns whether the write said that it had worked.
    fn write(self: &Arc<Self>, state: &'static str, fault: Option<Fault>) -> bool {
        let (run, mut folder) = (self.clone(), self.claim());
        *self.calls.lock().unwrap() = 0;
        let allow = move |reserves: bool| {
            run.back_up();
            let mut calls = run.calls.lock().unwrap();
            *calls += 1;
            match fault {
                _ if reserves && run.system == System::DoesNeither => false,
                Some(Fault::KilledAt(call)) => *calls < call,
                Some(Fault::FailsAt(call)) => *calls != call,
                None => true,
            }
        };
        let written = step_through(|| folder.write(State, state.into()), allow).unwrap();
        self.back_up();
        written.is_ok()
    }

    /// Unless the folder is as it was at an earlier backup. A directory cannot be linked, so `cp -al` copies it.
    fn back_up(&self) {
        let mut backups = self.backups.lock().unwrap();
        let describe = |name: String| {
            let it = fs::symlink_metadata(self.path("tally").join(&name)).unwrap();
            (name, it.ino(), it.len(), it.blocks())
        };
        let listing: Listing = names(&self.path("tally")).into_iter().map(describe).collect();
        if !self.takes_backups || backups.contains(&listing) {
            return;
        }
        for (name, ..) in &listing {
            let (file, number) = (self.path("tally").join(name), backups.len());
            copy(&file, &self.path(format!("copy-{number}-{name}")));
            link(&file, &self.path(format!("link-{number}-{name}")));
        }
        backups.push(listing);
    }

    fn put_back(&self, backup: usize, name: &str, to: &str, way: Way) {
        let [copied, linked] = ["copy", "link"].map(|kind| self.path(format!("{kind}-{backup}-{name}")));
        let to = self.path("tally").join(to);
        if ![Way::Not, Way::InPlace].contains(&way) {
            fs::remove_file(&to).or_else(|_| fs::remove_dir(&to)).ok();
        }
        if [Way::Linked, Way::LinkedAndFilled].contains(&way) {
            link(&linked, &to);
        }
        if ![Way::Not, Way::Linked].contains(&way) {
            copy(&copied, &to);
        }
    }

    /// Has the state name its stamp's present inode number, as if a copy of the stamp had got the old one.
    fn reuse_the_number(&self) {
        let Some([identity, _]) = self.claim().read_identities().unwrap() else { return };
        let Ok(stamp) = fs::symlink_metadata(self.path("tally").join(stamp_name(identity.stamp))) else {
            return;
        };
        let path = self.path("tally/state");
        let mut state = fs::read(&path).unwrap();
        let at = state.len() - IDENTITY_BYTES;
        for at in [at - COPIES_APART, at] {
            state[at..][..8].copy_from_slice(&stamp.ino().to_le_bytes());
        }
        fs::remove_file(&path).and_then(|()| fs::write(&path, state)).unwrap();
    }

    /// A file's times are coarse, and no real restore comes within a tick of the write.
    fn wait_for_a_tick(&self) {
        let now = || last_changed(&tempfile::tempfile_in(self.parent.path()).unwrap().metadata().unwrap());
        let start = now();
        while now() < start + 1_000_000 {
            std::thread::sleep(Duration::from_millis(1));
        }
    }

    /// Puts back every state and draft of every backup, and returns the restores after which one other than `last` is believed.
    fn restores_that_are_believed(&self, last: &str) -> Vec<String> {
        self.wait_for_a_tick();
        let (backups, mut believed) = (self.backups.lock().unwrap(), Vec::new());
        for (stamps_way, states_way) in WAYS.iter().flat_map(|it| WAYS[1..].iter().map(move |way| (it, way)))
        {
            for (backup, listing) in backups.iter().enumerate() {
                let named = |start| listing.iter().map(|it| &it.0).filter(move |it| it.starts_with(start));
                for state in named("state") {
                    // One that is not whole yet is in a later backup too, if it ever was.
                    let bytes = fs::read(self.path(format!("copy-{backup}-{state}"))).unwrap();
                    if bytes.len() <= TRAILER_BYTES
                        || bytes[..bytes.len() - TRAILER_BYTES] == *last.as_bytes()
                    {
                        continue;
                    }
                    named(STAMP).for_each(|stamp| self.put_back(backup, stamp, stamp, *stamps_way));
                    self.put_back(backup, state, "state", *states_way);
                    let mut is_wrong = self.believed().is_some_and(|it| it != last);
                    self.reuse_the_number();
                    is_wrong |= self.believed().is_some_and(|it| it != last);
                    if is_wrong {
                        believed.push(format!(
                            "{state} of backup {backup} {states_way:?}, stamps {stamps_way:?}"
                        ));
                    }
                }
            }
        }
        believed
    }
}

fn names(folder: &Path) -> Vec<String> {
    fs::read_dir(folder).unwrap().map(|it| it.unwrap().file_name().into_string().unwrap()).collect()
}

fn copy(from: &Path, to: &Path) {
    // A symbolic link cannot be written into, nor be written into a file.
    if to.is_symlink() || from.is_symlink() && to.exists() {
        return;
    }
    if let Ok(target) = fs::read_link(from) {
        return symlink(target, to).unwrap();
    }
    if from.is_dir() { fs::create_dir_all(to) } else { fs::write(to, fs::read(from).unwrap()) }.unwrap();
}

fn link(from: &Path, to: &Path) {
    if from.is_dir() { fs::create_dir(to) } else { fs::hard_link(from, to) }.unwrap();
}

/// The state before the write, if any, and the one that it writes.
const WRITES: [(Option<&str>, &str); 4] =
    [(None, "new"), (Some("old"), "new"), (Some("old"), ""), (Some(""), "new")];

/// Calls `check` after each write with each fault, and tells it the states before and after, and whether the write returned.
fn after_every_fault(
    takes_backups: bool,
    check: impl Fn(&Arc<Run>, &str, &'static str, bool) -> Vec<String>,
) {
    let mut failures = Vec::new();
    for system in [System::TellsCreation, System::ReservesSpace, System::DoesNeither] {
        for (old, new) in WRITES {
            for fault in [Fault::KilledAt, Fault::FailsAt] {
                for call in 1.. {
                    let (run, fault) = (Run::new(system, takes_backups), fault(call));
                    assert!(old.is_none_or(|old| run.write(old, None)), "no write works on {system:?}");
                    let has_returned = run.write(new, Some(fault));
                    let calls = *run.calls.lock().unwrap();
                    if let Some(first) = check(&run, old.unwrap_or(""), new, has_returned).first() {
                        failures.push(format!("{system:?}, {old:?} to {new:?}, {fault:?}: {first}"));
                    }
                    if calls < call {
                        assert!(has_returned && calls >= 4, "{system:?}, after {calls} calls");
                        break;
                    }
                }
            }
        }
    }
    assert!(failures.is_empty(), "{} failures:\n{}", failures.len(), failures.join("\n"));
}

#[test]
fn once_a_write_has_returned_no_restore_has_an_earlier_state_believed() {
    after_every_fault(true, |run, _, new, has_returned| {
        // A phone writes again before it sends anything.
        assert!(has_returned || run.write("last", None));
        run.restores_that_are_believed(if has_returned { new } else { "last" })
    });
}

#[test]
fn no_kill_or_failed_call_makes_a_state_look_restored_or_stops_the_next_write() {
    after_every_fault(false, |run, old, new, has_returned| {
        let state = run.believed().unwrap_or_default();
        let is_kept = state == new || (state == old && !has_returned);
        let is_empty = Storage::read(&mut run.claim(), State).unwrap().is_none_or(|it| it.is_empty());
        if !is_kept || state.is_empty() != is_empty {
            return vec!["the state is not believed".into()];
        }
        let goes_on = run.write("last", None) && run.believed().is_some_and(|it| it == "last");
        let left = names(&run.path("tally"));
        if goes_on && left.len() == 2 { Vec::new() } else { vec![format!("the next write leaves {left:?}")] }
    });
}

/// Whether a state is believed after `command`, where its stamp has only its time of last change.
fn is_believed_without_a_mark_after(command: &str) -> bool {
    let run = Run::new(System::DoesNeither, false);
    assert!(run.write("state", None));
    run.wait_for_a_tick();
    let mut shell = process::Command::new("sh");
    assert!(shell.args(["-c", command]).current_dir(&run.parent).status().unwrap().success());
    run.believed().is_some()
}

#[test]
fn a_change_of_mode_is_harmless_where_a_stamp_has_only_its_time_of_last_change() {
    for command in ["chmod -R go= tally", "chmod 600 tally/*", "touch tally/*"] {
        assert!(is_believed_without_a_mark_after(command), "{command}");
    }
}

#[test]
#[should_panic(expected = "it passes for a restore")]
fn known_issue_k4fb_a_change_of_owner_is_harmless_where_a_stamp_has_only_its_time_of_last_change() {
    assert!(is_believed_without_a_mark_after("chown -R $(id -u) tally"), "it passes for a restore");
}
