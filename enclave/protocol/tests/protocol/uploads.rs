//! Sealing and opening, against an independent HPKE and against a meddling host.

use std::sync::LazyLock;

use hpke::{
    Deserializable, Kem, OpModeR, OpModeS, Serializable, aead::AesGcm128, kdf::HkdfSha256, kem::XWing,
};
use protocol::{
    Hash, Header, MAX_RECORD_BYTES, MAX_UPLOAD_BYTES, MlKemKey, Opened, Opener, PublicKey, Slot, Upload,
    UploadSecret, Verdict, seal,
};

const TRUST: Hash = Hash([1; 32]);
const SECRET: [u8; 32] = [2; 32];
const HEADER_BYTES: usize = 69;
const ENCAPSULATION_BYTES: usize = 1120;

fn header() -> Header {
    Header { offer: Hash([3; 32]), key: UploadSecret::new(&SECRET).public(), slot: Slot(0x0102_0304) }
}

fn ml_kem() -> MlKemKey {
    UploadSecret::new(&SECRET).ml_kem()
}

fn header_bytes() -> Vec<u8> {
    [&[1][..], &[3; 32], &header().key.0, &[4, 3, 2, 1]].concat()
}

fn info() -> Vec<u8> {
    [b"tally upload\n", &TRUST.0[..], &header_bytes()].concat()
}

fn sealed(record: &[u8]) -> Vec<u8> {
    seal(&TRUST, &header(), &ml_kem(), record, &[4; 64]).unwrap().0
}

/// As an aggregator does: under the header that the upload claims.
fn open(bytes: &[u8]) -> Option<Opened> {
    static KEY: LazyLock<UploadSecret> = LazyLock::new(|| UploadSecret::new(&SECRET));
    let upload = Upload::parse(bytes).ok()?;
    Opener::new(&KEY, &TRUST, &upload.header).open_all(&[upload]).remove(0).ok()
}

fn assert_exports(opened: &Opened, export: impl Fn(&[u8], &mut [u8])) {
    let exported = |context: &[u8]| {
        let mut bytes = [0; 16];
        export(context, &mut bytes);
        bytes
    };
    assert_eq!(opened.id, exported(b"id"));
    assert_eq!(opened.receipt_key.write(Verdict::Saved)[..], [&[0][..], &exported(b"saved")].concat());
    assert_eq!(opened.receipt_key.write(Verdict::Closed)[..], [&[1][..], &exported(b"closed")].concat());
}

#[test]
fn another_hpke_opens_what_we_seal() {
    for length in [0, 1, 100, MAX_RECORD_BYTES] {
        let record: Vec<u8> = (0..length).map(|n| n as u8).collect();
        let upload = sealed(&record);
        let (encapsulation, ciphertext) =
            upload.strip_prefix(&header_bytes()[..]).unwrap().split_at(ENCAPSULATION_BYTES);
        let secret = <XWing as Kem>::PrivateKey::from_bytes(&SECRET).unwrap();
        let encapsulation = <XWing as Kem>::EncappedKey::from_bytes(encapsulation).unwrap();
        let mut context = hpke::setup_receiver::<AesGcm128, HkdfSha256, XWing>(
            &OpModeR::Base,
            &secret,
            &encapsulation,
            &info(),
        )
        .unwrap();
        assert_eq!(context.open(ciphertext, b"").unwrap(), record);
        assert_exports(&open(&upload).unwrap(), |label, out| context.export(label, out).unwrap());
    }
}

#[test]
fn we_open_what_another_hpke_seals() {
    let public = <XWing as Kem>::PublicKey::from_bytes(&[&ml_kem().0[..], &header().key.0].concat()).unwrap();
    let (encapsulation, mut context) =
        hpke::setup_sender::<AesGcm128, HkdfSha256, XWing>(&OpModeS::Base, &public, &info()).unwrap();
    let upload =
        [&header_bytes()[..], &encapsulation.to_bytes(), &context.seal(b"counts", b"").unwrap()].concat();
    let opened = open(&upload).unwrap();
    assert_eq!(*opened.plaintext, b"counts");
    assert_exports(&opened, |label, out| context.export(label, out).unwrap());
}

#[test]
fn points_of_low_order_are_refused() {
    let points = [
        "0000000000000000000000000000000000000000000000000000000000000000",
        "0100000000000000000000000000000000000000000000000000000000000000",
        "e0eb7a7c3b41b8ae1656e3faf19fc46ada098deb9c32b1fd866205165f49b800",
        "5f9c95bca3508c24b1d0b1559c83ef5b04445cc4581c8e86d8224eddd09f1157",
        "ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
        "edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
        "eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
    ];
    for (point, top_bit) in points.into_iter().flat_map(|point| [(point, 0), (point, 0x80)]) {
        let mut point = point.parse::<Hash>().unwrap().0;
        point[31] |= top_bit;
        assert!(
            seal(&TRUST, &Header { key: PublicKey(point), ..header() }, &ml_kem(), b"counts", &[4; 64])
                .is_none()
        );
        let mut upload = sealed(b"counts");
        upload[HEADER_BYTES + ENCAPSULATION_BYTES - 32..][..32].copy_from_slice(&point);
        assert!(open(&upload).is_none());
    }
}

#[test]
fn a8_no_changed_bit_and_no_other_framing_opens() {
    let upload = sealed(b"counts");
    assert_eq!(open(&upload).unwrap().id, open(&upload).unwrap().id);
    // This includes the ephemeral key's top bit, which X25519 ignores, and the low bits that ML-KEM's decryption corrects.
    for bit in 0..upload.len() * 8 {
        let mut changed = upload.clone();
        changed[bit / 8] ^= 1 << (bit % 8);
        assert!(open(&changed).is_none(), "bit {bit}");
    }
    assert!((0..upload.len()).all(|length| open(&upload[..length]).is_none()));
    assert!(open(&[&upload[..], &[0]].concat()).is_none());
    assert!(Upload::parse(&sealed(&[0; MAX_RECORD_BYTES + protocol::TOKEN_BYTES + 1])).is_err());
    assert_eq!(sealed(&[0; MAX_RECORD_BYTES + protocol::TOKEN_BYTES]).len(), MAX_UPLOAD_BYTES);
}

#[test]
fn a8_a_relabelled_upload_opens_under_neither_label() {
    let (bytes, key, other_key) =
        (sealed(b"counts"), UploadSecret::new(&SECRET), UploadSecret::new(&[5; 32]));
    let genuine = Upload::parse(&bytes).unwrap();
    let opens = |key, trust, header, upload| Opener::new(key, trust, &header).open_all(&[upload])[0].is_ok();
    assert!(opens(&key, &TRUST, header(), genuine));
    assert!(!opens(&key, &Hash([9; 32]), header(), genuine));
    for label in [
        Header { offer: Hash([9; 32]), ..header() },
        Header { slot: header().slot.plus(1), ..header() },
        Header { key: other_key.public(), ..header() },
    ] {
        let mut relabelled = genuine;
        relabelled.header = label;
        for key in [&key, &other_key] {
            assert!(!opens(key, &TRUST, label, relabelled));
            assert!(!opens(key, &TRUST, header(), relabelled));
        }
    }
}

#[test]
fn a9_a_receipt_says_one_thing_about_one_upload() {
    let (upload, ours) = seal(&TRUST, &header(), &ml_kem(), b"counts", &[4; 64]).unwrap();
    let (other, others) = seal(&TRUST, &header(), &ml_kem(), b"counts", &[5; 64]).unwrap();
    assert_ne!(open(&upload).unwrap().id, open(&other).unwrap().id);
    for verdict in [Verdict::Saved, Verdict::Closed, Verdict::Refused] {
        let receipt = open(&upload).unwrap().receipt_key.write(verdict);
        assert_eq!((ours.check(&receipt), others.check(&receipt)), (Some(verdict), None));
        for bit in 0..receipt.len() * 8 {
            let mut changed = receipt;
            changed[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(ours.check(&changed), None);
        }
    }
}
