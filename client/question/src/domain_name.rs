//! Internet domains, as the values of a column that nobody listed.
//!
//! A link's subdomain, path and query can name its recipient, so a phone keeps only the *registrable domain*: the part
//! that someone bought, such as `example.co.uk`. The Public Suffix List says where that begins. The list is compiled
//! into the app, because an operator who could choose it could make any subdomain count as registrable.

use idna::AsciiDenyList;
use percent_encoding::percent_decode_str;
use protocol::{CohortKey, Hash};
use zeroize::Zeroizing;

/// The longest domain that fits in a key. Longer ones are abbreviated.
pub const MAX_LENGTH: usize = 4 * DIGITS_PER_WORD;

/// How many numbers fit in a key beside a domain. They take its last two digits.
pub const NUMBERS: u64 = BASE.pow(NUMBER_DIGITS as u32);
const NUMBER_DIGITS: usize = 2;

/// A key is a number in base 39, whose digit 0 ends the name. These are the digits from 1 up, in the order of ASCII.
const ALPHABET: &[u8] = b"-.0123456789abcdefghijklmnopqrstuvwxyz";
const BASE: u64 = ALPHABET.len() as u64 + 1;
const DIGITS_PER_WORD: usize = 12;

/// What stands for the middle of an abbreviated domain, and comes before its hash. No real domain has it.
const GAP: &str = "..";
/// How many characters of an abbreviation are the domain's last, and how many its hash. Its first take the rest.
const TAIL: usize = 10;
const HASH_DIGITS: usize = 10;

/// Over four bytes for each of the 253 characters that a name can have. It bounds the time that a link takes.
const MAX_HOST_BYTES: usize = 4096;

/// What a link may bring along from the message that it was in.
const PUNCTUATION: &str = "\"'`()<>[]{}*,;!\u{200b}\u{feff}«»‘’“”…（）「」【】，、。！";
/// After these, browsers find a host behind any number of slashes, even none.
const SPECIAL_SCHEMES: [&str; 5] = ["https", "http", "wss", "ws", "ftp"];
/// Another link follows these.
const WRAPPING_SCHEMES: [&str; 2] = ["blob", "view-source"];

/// The registrable domain of a link or a host, in lower case and in Punycode. `None` for an IP address, a bare suffix, and
/// whatever is no host at all.
///
/// One that does not fit in a key is abbreviated, as in `secure-account-verificat..in.example..c9c90666e9`. That has its
/// start, its end and the start of its SHA-256, so different domains stay different.
pub fn registrable(link: &str) -> Option<String> {
    in_full(link)
        .map(|domain| if is_whole(&domain) { domain.to_string() } else { abbreviate(&domain, MAX_LENGTH) })
}

/// As [`registrable`], but never abbreviated.
pub fn in_full(link: &str) -> Option<Zeroizing<String>> {
    let host = host(link)?;
    let domain = psl2::lookup(host.trim_end_matches('.'))?.registrable_domain()?;
    let is_address = domain.rsplit('.').next()?.starts_with(|first: char| first.is_ascii_digit());
    if is_address || domain.split('.').any(str::is_empty) {
        return None;
    }
    Some(domain.to_owned().into())
}

/// The host that a browser would go to, in ASCII. The link may have brought along the spaces and punctuation around it.
fn host(link: &str) -> Option<Zeroizing<String>> {
    let is_around = |it: char| it.is_whitespace() || it.is_control() || PUNCTUATION.contains(it);
    let link = link.trim_start_matches(is_around).trim_end_matches(|it| is_around(it) || it == '.');
    let link = Zeroizing::new(link.replace(['\t', '\n', '\r'], ""));
    // Browsers end the host at a backslash too, and take what comes before an @ for a user's name.
    let authority = after_scheme(&link).split(['/', '\\', '?', '#']).next()?.rsplit('@').next()?;
    let host = Zeroizing::new(percent_decode_str(authority.split(':').next()?).collect::<Vec<_>>());
    if host.len() > MAX_HOST_BYTES {
        return None;
    }
    match idna::domain_to_ascii_cow(&host, AsciiDenyList::URL) {
        Ok(ascii) => Some(ascii.into_owned().into()),
        // Some browsers open a host whose Punycode is not valid.
        Err(_) if host.iter().all(|it| it.is_ascii_alphanumeric() || b"-._".contains(it)) => {
            Some(str::from_utf8(&host).ok()?.to_ascii_lowercase().into())
        }
        Err(_) => None,
    }
}

/// `link` from its authority on, as in the URL Standard. A link without a scheme is read as in an address bar.
fn after_scheme(mut link: &str) -> &str {
    let is_among = |schemes: &[&str], it: &str| schemes.iter().any(|scheme| scheme.eq_ignore_ascii_case(it));
    while let Some((_, inner)) = link.split_once(':').filter(|(it, _)| is_among(&WRAPPING_SCHEMES, it)) {
        link = inner;
    }
    let is_scheme = |text: &str| text.chars().all(|it| it.is_ascii_alphanumeric() || "+-.".contains(it));
    match link.split_once(':') {
        Some((scheme, rest)) if is_among(&SPECIAL_SCHEMES, scheme) => rest.trim_start_matches(['/', '\\']),
        Some((scheme, rest)) if is_scheme(scheme) && rest.starts_with("//") => &rest[2..],
        _ => link.trim_start_matches(['/', '\\']),
    }
}

fn abbreviate(domain: &str, length: usize) -> String {
    let in_alphabet = |byte: u8| if ALPHABET.contains(&byte) { char::from(byte) } else { '-' };
    let text: String = domain.bytes().map(in_alphabet).collect();
    without_middle(text + GAP + &Hash::of(domain.as_bytes()).to_string()[..HASH_DIGITS], length)
}

/// An `abbreviation` of at most this `length`. To shorten one again gives what its domain would have.
fn without_middle(mut abbreviation: String, length: usize) -> String {
    let end = TAIL + GAP.len() + HASH_DIGITS;
    if abbreviation.len() > length {
        abbreviation.replace_range(length - end - GAP.len()..abbreviation.len() - end, GAP);
    }
    abbreviation
}

/// The key of the [`registrable`] domain of `link`, which may be what that has given already. Nothing else of a link can get into a key.
pub fn pack(link: &str) -> Option<CohortKey> {
    pack_within(link, MAX_LENGTH)
}

/// As [`pack`], with a `number` below [`NUMBERS`] at the end. A domain that leaves no room for that is abbreviated.
pub fn pack_numbered(link: &str, number: u64) -> Option<CohortKey> {
    let mut key = pack_within(link, MAX_LENGTH - NUMBER_DIGITS).filter(|_| number < NUMBERS)?;
    key.0[3] += number;
    Some(key)
}

fn pack_within(link: &str, length: usize) -> Option<CohortKey> {
    let kept = Zeroizing::new(if is_abbreviation(link) { link.into() } else { registrable(link)? });
    let domain = match kept.len() > length {
        false => kept,
        true if is_whole(&kept) => abbreviate(&kept, length).into(),
        true => without_middle(kept.to_string(), length).into(),
    };
    let mut digits = domain.bytes().map(|byte| 1 + ALPHABET.partition_point(|known| *known < byte) as u64);
    let word = |_| (0..DIGITS_PER_WORD).fold(0, |word, _| word * BASE + digits.next().unwrap_or(0));
    Some(CohortKey([(); 4].map(word)))
}

/// The domain and the number from which [`pack_numbered`] made `key`, if it can have.
pub fn unpack_numbered(mut key: CohortKey) -> Option<(String, u64)> {
    let number = key.0[3] % NUMBERS;
    key.0[3] -= number;
    Some((unpack(key)?, number))
}

/// The domain that `key` spells. `None` if no honest phone could have made the key.
///
/// It does not ask whether the domain is registrable, because a newer phone may have a newer list of suffixes.
pub fn unpack(key: CohortKey) -> Option<String> {
    let mut digits = Vec::with_capacity(MAX_LENGTH);
    for word in key.0 {
        if word >= BASE.pow(DIGITS_PER_WORD as u32) {
            return None;
        }
        digits
            .extend((0..DIGITS_PER_WORD as u32).rev().map(|place| (word / BASE.pow(place) % BASE) as usize));
    }
    let (name, padding) = digits.split_at(digits.iter().take_while(|digit| **digit > 0).count());
    let domain: String = name.iter().map(|digit| char::from(ALPHABET[digit - 1])).collect();
    (padding.iter().all(|digit| *digit == 0) && (is_whole(&domain) || is_abbreviation(&domain)))
        .then_some(domain)
}

fn fits(text: &str) -> bool {
    text.len() <= MAX_LENGTH && text.bytes().all(|byte| ALPHABET.contains(&byte))
}

/// Whether `text` is what [`registrable`] gives for a domain that does not fit in a key.
pub fn is_abbreviation(text: &str) -> bool {
    let is_hash = |hash: &str| hash.len() == HASH_DIGITS && hash.bytes().all(|byte| byte.is_ascii_hexdigit());
    fits(text) && text.rsplit_once(GAP).is_some_and(|(start, hash)| start.contains('.') && is_hash(hash))
}

fn is_whole(domain: &str) -> bool {
    fits(domain)
        && domain.contains('.')
        && domain.split('.').all(|label| !label.is_empty() && !label.starts_with('-'))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_registrable_domain_of_a_link_is_kept() {
        for (link, expected) in [
            ("https://Zoe.Parcel-Fee.co.uk:8443/pay?to=zoe@mail.com#x", Some("parcel-fee.co.uk")),
            ("http://bank.com:login@a.b.evil.top./", Some("evil.top")),
            ("https://evil.top\\@bank.com/", Some("evil.top")),
            ("evil.top/go?to=https://bank.com", Some("evil.top")),
            ("www.xn--pple-43d.com", Some("xn--pple-43d.com")),
            ("https://zoe.scam.web.app/", Some("scam.web.app")),
            ("co.uk", None),
            ("localhost", None),
            ("http://192.168.0.1/", None),
            ("http://[2001:db8::1]/", None),
            ("https://аpple.com", Some("xn--pple-43d.com")),
            ("https://www.BÜCHER.example/ü", Some("xn--bcher-kva.example")),
            ("https://b%C3%BCcher.example", Some("xn--bcher-kva.example")),
            ("http://ｅｖｉｌ。ｔｏｐ/", Some("evil.top")),
            ("https://zoe.пример.рф", Some("xn--e1afmkfd.xn--p1ai")),
            ("https://xn--0.evil.top", Some("evil.top")),
            (" https://evil.top/", Some("evil.top")),
            ("\u{a0}<https://ev\til.top>,\r\n", Some("evil.top")),
            ("https:\\\\evil.top", Some("evil.top")),
            ("//evil.top", Some("evil.top")),
            ("web+app://evil.top:1", Some("evil.top")),
            ("evil.top:8443/x", Some("evil.top")),
            ("see evil.top", None),
            ("https://zoe..com", None),
            ("http://０x7f.1/", None),
            ("", None),
        ] {
            assert_eq!(registrable(link).as_deref(), expected, "{link}");
            assert_eq!(pack(link).map(|key| unpack(key).unwrap()).as_deref(), expected, "{link}");
        }
    }

    /// The hosts are those of the URL Standard, on a page of another scheme.
    #[test]
    fn a_link_has_its_host_wherever_a_browser_finds_one() {
        for scheme in ["", "https:", "HTTP:", "ws:", "wss:", "ftp:", "blob:https:", "view-source:Http:"] {
            for slashes in ["", "/", "//", "///", "\\", "/\\", "\\\\/"] {
                for rest in ["evil.top", "evil.top:/x", "bank.com:443@evil.top", "a@b@evil.top.:8/?x://y.com"]
                {
                    for (before, after) in [("", ""), ("[", "]"), ("*", "*"), ("「", "」。"), ("", "，")]
                    {
                        let link = [before, scheme, slashes, rest, after].concat();
                        assert_eq!(registrable(&link).as_deref(), Some("evil.top"), "{link}");
                    }
                }
            }
        }
        for hostless in ["file:///evil.top", "app:/evil.top", "app:///evil.top", "https:", "https:1.2.3.4"] {
            assert_eq!(registrable(hostless), None, "{hostless}");
        }
    }

    #[test]
    fn the_longest_domain_fits_and_keys_sort_as_their_domains_do() {
        let longest = format!("{}.zw", "z".repeat(MAX_LENGTH - 3));
        assert_eq!(unpack(pack(&longest).unwrap()), Some(longest.clone()));
        assert!(["a-b.com", "a.co", "a.com", "a0.com", "b.com", &longest].map(pack).is_sorted());
    }

    #[test]
    fn domains_that_do_not_fit_are_abbreviated_and_stay_apart() {
        let long = |middle| format!("secure-account-verification-{middle}-support-login.example");
        let domains = [
            long("center"),
            long("centre"),
            "a_b.web.app".into(),
            "-ab.web.app".into(),
            "a-b.web.app".into(),
        ];
        let kept =
            domains.each_ref().map(|domain| registrable(&format!("https://zoe.{domain}/pay")).unwrap());
        assert_eq!(kept[0], "secure-account-verificat..in.example..c9c90666e9");
        assert_eq!(std::collections::BTreeSet::from_iter(&kept).len(), domains.len());
        for (kept, domain) in kept.iter().zip(&domains) {
            assert_eq!((pack(kept), unpack(pack(domain).unwrap()).as_ref()), (pack(domain), Some(kept)));
        }
        assert_eq!(registrable("zoe.secret..0123456789"), None, "a link must not pass for an abbreviation");
    }

    #[test]
    fn a_number_beside_a_domain_takes_two_of_its_characters() {
        let of_length = |length: usize| format!("{}.example", &"0123456789".repeat(9)[..length - 8]);
        let spelt = |link: &str| {
            let (domain, number) = unpack_numbered(pack_numbered(link, NUMBERS - 1).unwrap()).unwrap();
            assert_eq!(number, NUMBERS - 1);
            domain
        };
        assert_eq!(spelt(&of_length(46)), of_length(46));
        for domain in [47, 48, 49, 70].map(of_length).into_iter().chain([format!("_{}", of_length(35))]) {
            // A row holds what `registrable` gave, and must have the same key as its link.
            let (short, kept) = (spelt(&domain), registrable(&domain).unwrap());
            assert_eq!((short.len(), &short[1..22], spelt(&kept)), (46, &domain[1..22], short.clone()));
            assert!(
                short.ends_with(&format!(".example..{}", &Hash::of(domain.as_bytes()).to_string()[..10]))
            );
        }
        assert_eq!(pack_numbered("a.com", NUMBERS), None);
    }

    #[test]
    fn a_key_that_no_phone_could_make_spells_nothing() {
        let CohortKey([first, ..]) = pack("a.com").unwrap();
        for key in [
            [0; 4],
            [u64::MAX; 4],
            [first, 0, 0, 5],
            [first + BASE.pow(12), 0, 0, 0],
            [BASE.pow(11), 0, 0, 0],
        ] {
            assert_eq!(unpack(CohortKey(key)), None, "{key:?}");
        }
    }
}
