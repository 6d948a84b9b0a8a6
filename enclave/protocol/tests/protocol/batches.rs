//! Uploads are opened together, but each stands or falls alone.

use protocol::{Hash, Header, Opener, Slot, Upload, UploadSecret, Verdict, seal};

const EPHEMERAL_KEY: std::ops::Range<usize> = 1157..1189;

#[test]
fn a_bad_upload_spoils_no_other_wherever_it_is_in_the_batch() {
    let (key, trust) = (UploadSecret::new(&[1; 32]), Hash::of(b"trust"));
    let header = Header { offer: Hash::of(b"offer"), key: key.public(), slot: Slot(1) };
    let opener = Opener::new(&key, &trust, &header);
    let (honest, receipt_keys): (Vec<_>, Vec<_>) =
        (0..17).map(|n| seal(&trust, &header, &key.ml_kem(), &[n; 40], &[n + 1; 64]).unwrap()).unzip();
    let id_alone = |bytes: &[u8]| opener.open_all(&[Upload::parse(bytes).unwrap()]).remove(0).unwrap().id;

    let damages: [fn(&mut [u8]); 4] = [
        |upload| upload[EPHEMERAL_KEY.start - 1] ^= 1,
        |upload| upload[EPHEMERAL_KEY].fill(0),
        // The same point, spelled differently. If this opened, anyone could make one upload count twice.
        |upload| upload[EPHEMERAL_KEY.end - 1] ^= 0x80,
        |upload| upload[EPHEMERAL_KEY.end] ^= 1,
    ];
    for damage in damages {
        for bad in 0..honest.len() {
            let mut sent = honest.clone();
            damage(&mut sent[bad]);
            let uploads: Vec<_> = sent.iter().map(|bytes| Upload::parse(bytes).unwrap()).collect();
            let results = opener.open_all(&uploads);
            assert_eq!(results.len(), sent.len());
            for (n, result) in results.iter().enumerate() {
                assert_eq!(result.is_err(), n == bad);
                let Ok(opened) = result else { continue };
                assert_eq!(*opened.plaintext, [n as u8; 40]);
                assert_eq!(opened.id, id_alone(&honest[n]));
                let receipt = opened.receipt_key.write(Verdict::Saved);
                assert_eq!(receipt_keys[n].check(&receipt), Some(Verdict::Saved));
            }
        }
    }
}
