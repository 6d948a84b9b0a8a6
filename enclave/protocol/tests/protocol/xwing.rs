//! The hybrid KEM, against its published vectors and against another library's ML-KEM.

use aws_lc_rs::{
    digest::{SHA3_256, digest},
    kem::{DecapsulationKey, EncapsulationKey, ML_KEM_768},
};
use protocol::{MlKemKey, PublicKey, SecretKey, UploadSecret, xwing::Recipient};

#[test]
fn the_published_vectors_hold() {
    let file: serde_json::Value = include_str!("xwing.json").parse().unwrap();
    let vectors = file["vectors"].as_array().unwrap();
    assert_eq!(vectors.len(), 3);
    for vector in vectors {
        let field = |name: &str| hex::decode(vector[name].as_str().unwrap()).unwrap();
        let secret = UploadSecret::new(&field("seed").try_into().unwrap());
        assert_eq!([&secret.ml_kem().0[..], &secret.public().0].concat(), field("pk"));
        let recipient = Recipient::new(&secret.ml_kem(), secret.public()).unwrap();
        let (shared, encapsulation) = recipient.encapsulate(&field("eseed").try_into().unwrap()).unwrap();
        assert_eq!((shared.to_vec(), encapsulation.to_vec()), (field("ss"), field("ct")));
        assert_eq!(secret.decapsulate_all(&[&encapsulation]), [Some(shared)]);
    }
}

/// The `hpke` crate, which `uploads.rs` compares us with, shares our ML-KEM. AWS-LC has its own.
#[test]
fn another_ml_kem_agrees_in_both_directions() {
    let combine = |ml_kem: &[u8], x25519: &[u8; 32], ephemeral: PublicKey, recipient: PublicKey| {
        digest(&SHA3_256, &[ml_kem, x25519, &ephemeral.0, &recipient.0, br"\.//^\"].concat())
    };
    for _ in 0..200 {
        let (ours, ephemeral) = (UploadSecret::new(&rand::random()), SecretKey::new(&rand::random()));
        let key = EncapsulationKey::new(&ML_KEM_768, &*ours.ml_kem().0).unwrap();
        let (ciphertext, secret) = key.encapsulate().unwrap();
        let encapsulation = [ciphertext.as_ref(), &ephemeral.public().0].concat().try_into().unwrap();
        let agreed = ephemeral.agree(&ours.public()).unwrap();
        let expected = combine(secret.as_ref(), &agreed, ephemeral.public(), ours.public());
        assert_eq!(&ours.decapsulate_all(&[&encapsulation])[0].as_ref().unwrap()[..], expected.as_ref());

        let (theirs, x25519) = (DecapsulationKey::generate(&ML_KEM_768).unwrap(), ephemeral);
        let key = theirs.encapsulation_key().unwrap().key_bytes().unwrap();
        let key = MlKemKey(<[u8; _]>::try_from(key.as_ref()).unwrap().into());
        let recipient = Recipient::new(&key, x25519.public()).unwrap();
        let (shared, encapsulation) = recipient.encapsulate(&rand::random()).unwrap();
        let (ciphertext, ephemeral) = encapsulation.split_last_chunk().unwrap();
        let (secret, ephemeral) = (theirs.decapsulate(ciphertext.into()).unwrap(), PublicKey(*ephemeral));
        let expected =
            combine(secret.as_ref(), &x25519.agree(&ephemeral).unwrap(), ephemeral, x25519.public());
        assert_eq!(&shared[..], expected.as_ref());
    }
}

#[test]
fn a_key_with_a_coefficient_out_of_range_is_refused() {
    let secret = UploadSecret::new(&[1; 32]);
    let mut key = *secret.ml_kem().0;
    key[..2].fill(0xff);
    assert!(Recipient::new(&MlKemKey(key.into()), secret.public()).is_none());
}
