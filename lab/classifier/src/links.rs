//! Synthetic links. Every brand is invented, and every host ends in a reserved name (RFC 2606).
//!
//! Honest links and scams overlap on purpose, so that there are missed scams and false warnings to count.

use rand::{Rng, RngExt};

/// A link, and the truth about it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Link {
    /// Leads nowhere.
    pub url: String,
    /// What a perfect classifier would say.
    pub is_scam: bool,
}

/// A kind of scam.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Scam {
    /// A sign-in page under a misspelt brand.
    Lookalike,
    /// A prize to claim.
    Prize,
    /// A fee to pay for a parcel.
    Parcel,
    /// Guaranteed returns.
    Investment,
}

impl Scam {
    /// Every kind that [`random`] draws from.
    pub const ALL: [Self; 4] = [Self::Lookalike, Self::Prize, Self::Parcel, Self::Investment];
}

const ENDINGS: &[&str] = &["example", "test", "invalid"];
const BRANDS: &[&str] = &["oakbank", "chatterbox", "mailowl", "shopolis", "coinloft", "filmotter"];
const CARRIERS: &[&str] = &["postowl", "swiftcrate", "parcelfox", "boxheron"];
const TOPICS: &[&str] = &["garden", "city", "music", "travel", "kitchen", "science", "football", "family"];
const OUTLETS: &[&str] = &["journal", "times", "club", "wiki", "forum", "market", "radio", "school"];
const SECTIONS: &[&str] = &["news", "recipes", "photos", "events", "watch", "guides", "reviews"];
const WORDS: &[&str] =
    &["lemon", "cake", "summer", "match", "river", "concert", "best", "weekend", "map", "gift"];

/// A link that is a scam, of any kind, with probability `scam_share`.
pub fn random<R: Rng + ?Sized>(rng: &mut R, scam_share: f64) -> Link {
    let is_scam = rng.random::<f64>() < scam_share;
    let kind = pick(rng, &Scam::ALL);
    Link { url: if is_scam { scam(rng, kind) } else { honest(rng) }, is_scam }
}

/// A harmless link.
pub fn honest<R: Rng + ?Sized>(rng: &mut R) -> String {
    let (host, path) = match rng.random_range(0..100) {
        0 => prize(rng), // a genuine raffle, which nothing in the link tells from a false one
        1..8 => shortened(rng),
        8..20 => {
            let host = format!("{}.{}", pick(rng, &["www", "login", "help"]), pick(rng, BRANDS));
            (host, pick(rng, &["account", "signin", "account/security", "orders"]).to_owned())
        }
        20..28 => (format!("www.{}", pick(rng, CARRIERS)), format!("track?id={}", number(rng))),
        _ => {
            let (prefix, joint) = (pick(rng, &["www.", "blog.", ""]), pick(rng, &["", "", "-"]));
            let host = format!("{prefix}{}{joint}{}", pick(rng, TOPICS), pick(rng, OUTLETS));
            (host, format!("{}/{}-{}", pick(rng, SECTIONS), pick(rng, WORDS), pick(rng, WORDS)))
        }
    };
    url(rng, 0.05, &host, &path)
}

/// A scam of this kind. One in twenty hides behind a link shortener, where no model can see it.
pub fn scam<R: Rng + ?Sized>(rng: &mut R, kind: Scam) -> String {
    let (host, path) = match kind {
        _ if rng.random_ratio(1, 20) => shortened(rng),
        Scam::Lookalike => {
            let (letter, fake) = pick(rng, &[("o", "0"), ("l", "1"), ("o", "oo"), ("a", "4")]);
            let brand = pick(rng, BRANDS).replacen(letter, fake, 1);
            let (before, after) =
                (pick(rng, &["secure", "my", "login"]), pick(rng, &["verify", "alert", "id"]));
            let page = pick(rng, &["account/unlock", "signin/confirm", "password/reset"]);
            (format!("{before}-{brand}-{after}"), format!("{page}?id={}", number(rng)))
        }
        Scam::Prize => prize(rng),
        Scam::Parcel => {
            let host = format!("{}.{}", pick(rng, CARRIERS), pick(rng, &["redelivery", "customs", "depot"]));
            (host, format!("{}/{}", pick(rng, &["track/fee", "unpaid", "reschedule"]), number(rng)))
        }
        Scam::Investment => {
            let host = format!("www.{}{}", pick(rng, &["crypto", "profit", "wealth"]), pick(rng, OUTLETS));
            let lure = pick(rng, &["double-your-savings", "guaranteed-returns", "passive-income"]);
            (host, format!("{}/{lure}", pick(rng, SECTIONS)))
        }
    };
    url(rng, 0.25, &host, &path)
}

fn prize<R: Rng + ?Sized>(rng: &mut R) -> (String, String) {
    let (adjective, noun) = (pick(rng, &["free", "lucky", "mega"]), pick(rng, &["gift", "prize", "voucher"]));
    let host = format!("{adjective}-{noun}{}", rng.random_range(1..100));
    (host, format!("{}?ticket={}", pick(rng, &["claim", "winner", "spin"]), number(rng)))
}

fn shortened<R: Rng + ?Sized>(rng: &mut R) -> (String, String) {
    (pick(rng, &["lnk", "tiny", "go"]).to_owned(), format!("{:06x}", rng.random_range(0..1u32 << 24)))
}

fn url<R: Rng + ?Sized>(rng: &mut R, unencrypted_share: f64, host: &str, path: &str) -> String {
    let scheme = if rng.random_bool(unencrypted_share) { "http" } else { "https" };
    format!("{scheme}://{host}.{}/{path}", pick(rng, ENDINGS))
}

fn number<R: Rng + ?Sized>(rng: &mut R) -> u32 {
    rng.random_range(10_000..100_000)
}

fn pick<R: Rng + ?Sized, T: Copy>(rng: &mut R, choices: &[T]) -> T {
    choices[rng.random_range(0..choices.len())]
}
