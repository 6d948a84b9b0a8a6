//! The disk keeps what POSIX promises, and nothing more. Each program here is a shell with no environment.

use std::{fs, process::Command};

use power_cut::{Disk, Survivors, Syncs};

/// Runs `script` in a folder that holds the synced file `old`, cuts the power, and lists each file that is left.
fn after(script: &str, survivors: Survivors) -> String {
    let folder = tempfile::tempdir().unwrap();
    let data = folder.path().join("data");
    fs::create_dir(&data).unwrap();
    fs::write(data.join("old"), "1").unwrap();
    let disk = Disk::holding(&data).unwrap();
    let shell =
        |script: &str| Command::new("sh").args(["-ec", script]).env_clear().current_dir(&data).output();
    assert!(disk.run(|| shell(script)).unwrap().unwrap().status.success());
    disk.lose_unsynced(survivors).unwrap();
    assert!(disk.unsynced().unwrap().is_empty());
    let listing = shell("for file in $(find * -type f); do echo $file=$(tr '\\0' 0 <$file); done").unwrap();
    String::from_utf8(listing.stdout).unwrap().trim().replace('\n', " ")
}

#[test]
fn a_file_needs_both_its_contents_and_its_name_synced() {
    for (script, left) in [
        ("printf 2 >old", "old=1"),
        ("printf 2 >old; sync --data old; printf 3 >old", "old=2"),
        ("printf 2 >new; sync new", "old=1"),
        ("printf 2 >new; sync .", "new= old=1"),
        ("printf 2 >new; sync new; mv new old", "old=1"),
        ("printf 2 >new; mv new old; sync .", "old="),
        ("printf 2 >new; sync new; mv new old; sync .", "old=2"),
        ("mkdir in; printf 2 >in/new; sync in/new in", "old=1"),
        ("mkdir in; printf 2 >in/new; sync in/new in .", "in/new=2 old=1"),
        ("rm old", "old=1"),
        ("rm old; sync .", ""),
    ] {
        assert_eq!(after(script, Survivors::Nothing), left, "{script}");
    }
}

#[test]
fn some_unsynced_changes_may_survive() {
    assert_eq!(after("printf 2 >new; mv new old", Survivors::Names), "old=");
    assert_eq!(after("printf 2 >new; sync new; rm old", Survivors::Deletions), "");
    assert_eq!(after("printf 2 >new; sync new; mv new old", Survivors::Deletions), "old=1");
    assert_eq!(after("printf 2 >old; printf 3 >new", Survivors::Contents), "old=2");
    let torn = after("printf %0512d 0 | tr 0 a >old; printf b >>old", Survivors::NamesAndTornContents);
    assert_eq!(torn, format!("old=1{}b", "0".repeat(511)));
}

#[test]
fn a_folder_that_the_program_makes_needs_every_new_name_above_it_synced() {
    let folder = tempfile::tempdir().unwrap();
    let (outer, inner) = (folder.path().join("outer"), folder.path().join("outer/inner"));
    let disk = Disk::holding(&inner).unwrap();
    let sync = |path| disk.run(|| fs::File::open(path).unwrap().sync_all()).unwrap();
    fs::create_dir_all(&inner).unwrap();
    sync(outer.as_path()).unwrap();
    assert_eq!(disk.unsynced().unwrap(), std::slice::from_ref(&outer));

    disk.set_syncs(Syncs::Fail);
    assert!(sync(folder.path()).is_err());
    assert_eq!(disk.unsynced().unwrap().len(), 1);
    disk.set_syncs(Syncs::Work);
    sync(folder.path()).unwrap();
    assert!(disk.unsynced().unwrap().is_empty());
}
