//! The shipped models, on links drawn from another seed than the trainer's.

use classifier::links::{self, Scam};
use classifier::{Classifier, ModelError, SETTINGS_FILE, WEIGHTS_FILE, shipped};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

const LINKS: usize = 10_000;

fn model(version: u32) -> Classifier {
    Classifier::from_files(&shipped(version).unwrap()).unwrap()
}

fn share_warned(version: u32, link: impl Fn(&mut ChaCha8Rng) -> String) -> f64 {
    let (model, mut rng) = (model(version), ChaCha8Rng::seed_from_u64(1));
    (0..LINKS).filter(|_| model.warns(&link(&mut rng)).is_some()).count() as f64 / LINKS as f64
}

#[test]
fn each_version_catches_the_scams_that_it_was_shown() {
    for kind in Scam::ALL {
        let [old, new] = [1, 2].map(|version| share_warned(version, |rng| links::scam(rng, kind)));
        println!("{kind:?}: version 1 catches {old}, version 2 catches {new}");
        let version_1_knows_it = matches!(kind, Scam::Lookalike | Scam::Prize);
        assert!(if version_1_knows_it { old > 0.9 } else { old < 0.2 });
        assert!(new > 0.9);
    }
}

#[test]
fn false_warnings_are_rare_but_happen() {
    for version in [1, 2] {
        let share = share_warned(version, links::honest);
        println!("version {version} warns of {share} of honest links");
        assert!(share > 0.0 && share < 0.02);
    }
}

#[test]
fn links_lead_nowhere_and_are_scams_as_often_as_asked() {
    let mut rng = ChaCha8Rng::seed_from_u64(2);
    let drawn: Vec<_> = (0..LINKS).map(|_| links::random(&mut rng, 0.3)).collect();
    for link in &drawn {
        let host = link.url.split('/').nth(2).unwrap();
        assert!([".example", ".test", ".invalid"].iter().any(|ending| host.ends_with(ending)), "{link:?}");
    }
    assert!((2_800..3_200).contains(&drawn.iter().filter(|link| link.is_scam).count()));
}

#[test]
fn any_text_can_be_classified() {
    let model = model(2);
    for text in ["", "://", "/", "ü", &"€".repeat(1_000)] {
        assert!(model.warns(text).is_none_or(|verdict| (0.7..=1.0).contains(&verdict.score)));
    }
}

#[test]
fn damaged_files_are_refused() {
    let with = |name: &str, contents: &[u8]| {
        let mut files = shipped(1).unwrap();
        files.insert(name.into(), contents.into());
        Classifier::from_files(&files).unwrap_err()
    };
    assert!(matches!(with(WEIGHTS_FILE, &[0; 7]), ModelError::Weights(7)));
    assert!(matches!(with(SETTINGS_FILE, b"\xff"), ModelError::Settings(_)));
    assert!(matches!(with(SETTINGS_FILE, b"bias = 0\nscale = 0\nthreshold = 0.5"), ModelError::OutOfRange));
    assert!(matches!(with(SETTINGS_FILE, b"bias = 0\nscale = 1\nthreshold = nan"), ModelError::OutOfRange));
    assert!(matches!(Classifier::from_files(&Default::default()), Err(ModelError::Missing(_))));
    assert_eq!(shipped(3), None);
}
