//! `moves.txt`, as people save it.

use std::fs;

use transport::Whereabouts;

#[test]
fn it_gives_the_clean_files_moves_or_an_error_and_is_empty_only_if_it_is_absent() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("moves.txt");
    assert_eq!(Whereabouts::load(&path).unwrap().lines(), []);
    assert!(Whereabouts::load(folder.path()).is_err());
    let load = |text: &[u8]| fs::write(&path, text).and_then(|()| Whereabouts::load(&path));
    for text in ["a:1 b:1", "\u{feff}a:1\tb:1\r\n", "# moved\n\n  a:1  b:1 # in May\n"] {
        assert_eq!(load(text.as_bytes()).unwrap().lines(), [("a:1".into(), "b:1".into())], "{text:?}");
    }
    for text in [&b"a:1"[..], b"a:1 b", b"a:1 b:1 c:1", b"\xff"] {
        assert!(load(text).is_err(), "{text:?}");
    }
    let whole = b"a:1 [::1]:2\nb:1 lost\n";
    for (at, byte) in (0..whole.len()).flat_map(|at| (0..=u8::MAX).map(move |byte| (at, byte))) {
        let changed = [&whole[..at], &[byte], &whole[at + 1..]].concat();
        assert!(load(&changed).ok().is_none_or(|it| it.lines().len() == 2 || byte == b'#'), "{changed:?}");
    }
}
