//! The reader's own copy of the log.

use super::*;

#[test]
fn a_reader_fetches_the_old_part_of_the_log_once_and_checks_it_every_time() {
    let operator = Operator::start();
    let nonces: Vec<_> = (0..=u8::MAX).map(|number| Entry::Nonce(Hash::of(&[number]))).collect();
    operator.append(&nonces);
    operator.end_first_hour();
    operator.raw_census();
    let (liar, first_bundle) = (LyingFront::start(&operator), "/log/tile/entries/000");
    let (get, kept) =
        (|| liar.run(&["release", "get", "census"]), liar.engineers_folder.path().join("log-cache/0"));
    let (honest, forged) = (get(), log_copy::encode_bundle(nonces.iter().map(encode)).unwrap());
    assert!(honest.0, "{honest:?}");

    fs::write(&kept, &forged).unwrap();
    assert_eq!(get(), honest, "a damaged copy is replaced");
    liar.lie(first_bundle, forged);
    assert_eq!(get(), honest, "a sound copy is used");
    fs::remove_file(kept).unwrap();
    let (is_shown, text) = get();
    assert!(!is_shown && text.contains("its log is not the witnessed one"), "{text}");
}
