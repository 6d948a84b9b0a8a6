//! Claiming a folder, and what is kept in it.

use std::fs;

use platform::{DataFolder, Seed};

fn refusal(claim: anyhow::Result<DataFolder>) -> String {
    format!("{:#}", claim.unwrap_err())
}

#[test]
fn a_folder_serves_one_process_of_one_deployment() {
    let root = tempfile::tempdir().unwrap();
    let path = root.path().join("not/yet/there");
    let first = DataFolder::claim(&path, "blue").unwrap();
    assert!(refusal(DataFolder::claim(&path, "blue")).contains("another process"));
    drop(first);
    assert!(refusal(DataFolder::claim(&path, "green")).contains("another deployment, blue"));

    let leftover = path.join(".unfinished-abc");
    fs::write(&leftover, "half").unwrap();
    DataFolder::claim(&path, "blue").unwrap();
    assert!(!leftover.exists());
}

#[test]
fn any_damage_makes_a_file_count_as_missing() {
    let root = tempfile::tempdir().unwrap();
    let folder = DataFolder::claim(root.path(), "blue").unwrap();
    assert_eq!(folder.load("state").unwrap(), None);
    folder.store("state", b"old").unwrap();
    folder.store("state", b"new").unwrap();
    assert_eq!(folder.load("state").unwrap().unwrap(), b"new");

    let path = root.path().join("state");
    let whole = fs::read(&path).unwrap();
    for at in 0..whole.len() {
        let mut flipped = whole.clone();
        flipped[at] ^= 1;
        for damaged in [&flipped[..], &whole[..at]] {
            fs::write(&path, damaged).unwrap();
            assert_eq!(folder.load("state").unwrap(), None);
        }
    }
}

#[test]
fn a_seed_is_kept_as_hex() {
    let seed = Seed::generate();
    let text = serde_json::to_string(&seed).unwrap();
    assert_eq!(serde_json::from_str::<Seed>(&text).unwrap().bytes(), seed.bytes());
    assert_ne!(Seed::generate().bytes(), seed.bytes());
    assert!(serde_json::from_str::<Seed>("\"abcd\"").is_err());
}

#[test]
fn a_file_that_is_replaced_keeps_its_permissions_and_its_owner() {
    use std::os::unix::fs::{MetadataExt, PermissionsExt, chown};
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("file");
    std::fs::write(&path, "old").unwrap();
    std::fs::set_permissions(&path, std::fs::Permissions::from_mode(0o640)).unwrap();
    // Only root can give a file away. For anyone else it stays his own.
    _ = chown(&path, Some(1234), Some(1234));
    let look = || std::fs::metadata(&path).map(|it| (it.uid(), it.gid(), it.mode())).unwrap();
    let before = look();
    platform::replace_file(&path, b"new").unwrap();
    assert_eq!(look(), before);
}
