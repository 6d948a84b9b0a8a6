//! Batches of key shares, against rustls's own groups as the clients.

use key_exchange::answer_all;
use rustls::{
    NamedGroup,
    crypto::aws_lc_rs::kx_group::{SECP256R1, X25519, X25519MLKEM768},
};

#[test]
fn each_good_share_gets_its_own_answer_whatever_stands_beside_it() {
    for count in 0..60 {
        let kinds = Vec::from_iter((0..count).map(|at| (at * 5 + count) % 9));
        let group = |kind: &usize| *[X25519, SECP256R1].get(*kind).unwrap_or(&X25519MLKEM768);
        let clients = Vec::from_iter(kinds.iter().map(|kind| group(kind).start().unwrap()));
        let mut shares = Vec::from_iter(clients.iter().map(|it| (it.group(), it.pub_key().to_vec())));
        for ((group, share), kind) in shares.iter_mut().zip(&kinds) {
            match kind {
                2 => share[..3].fill(0xff),
                3 => share[1184..].fill(0),
                4 => share.truncate(count),
                5 => *group = NamedGroup::X25519,
                _ => {}
            }
        }
        let answers = answer_all(&Vec::from_iter(shares.iter().map(|(group, share)| (*group, &share[..]))));
        assert_eq!(answers.len(), count);
        for ((client, answer), kind) in clients.into_iter().zip(answers).zip(kinds) {
            assert_eq!(answer.is_none(), (1..=5).contains(&kind), "kind {kind} among {count}");
            let Some(answer) = answer else { continue };
            assert_eq!(answer.group, client.group());
            assert_eq!(
                client.complete(&answer.pub_key).unwrap().secret_bytes(),
                answer.secret.secret_bytes()
            );
        }
    }
}
