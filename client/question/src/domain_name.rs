//! Internet domains, as the values of a column that nobody listed.
//!
//! A link's subdomain, path and query can name its recipient, so a phone keeps only the *registrable domain*: the part
//! that someone bought, such as `example.co.uk`. The Public Suffix List says where that begins. The list is compiled
//! into the app, because an operator who could choose it could make any subdomain count as registrable.

use protocol::CohortKey;

/// The longest domain that fits in a key. Longer ones are left out.
pub const MAX_LENGTH: usize = 4 * DIGITS_PER_WORD;

/// A key is a number in base 39, whose digit 0 ends the name. These are the digits from 1 up, in the order of ASCII.
const ALPHABET: &[u8] = b"-.0123456789abcdefghijklmnopqrstuvwxyz";
const BASE: u64 = ALPHABET.len() as u64 + 1;
const DIGITS_PER_WORD: usize = 12;

/// The registrable domain of a link or a host, in lower case. `None` for an IP address, a bare suffix, a host that is
/// not in ASCII, and a domain that does not fit in a key.
pub fn registrable(link: &str) -> Option<String> {
    let is_scheme = |text: &str| text.bytes().all(|byte| byte.is_ascii_alphabetic());
    let rest = link.split_once("://").filter(|(scheme, _)| is_scheme(scheme)).map_or(link, |(_, rest)| rest);
    // Browsers end the host at a backslash too, and take what comes before an @ for a user's name.
    let authority = rest.split(['/', '\\', '?', '#']).next()?.rsplit('@').next()?;
    let host =
        zeroize::Zeroizing::new(authority.split(':').next()?.trim_end_matches('.').to_ascii_lowercase());
    let domain = psl2::lookup(&host)?.registrable_domain()?;
    let is_address = domain.rsplit('.').next()?.starts_with(|first: char| first.is_ascii_digit());
    (is_well_formed(domain) && !is_address).then(|| domain.to_owned())
}

/// The key of the [`registrable`] domain of `link`. Nothing else of a link can get into a key.
pub fn pack(link: &str) -> Option<CohortKey> {
    let domain = zeroize::Zeroizing::new(registrable(link)?);
    let mut digits = domain.bytes().map(|byte| 1 + ALPHABET.partition_point(|known| *known < byte) as u64);
    let word = |_| (0..DIGITS_PER_WORD).fold(0, |word, _| word * BASE + digits.next().unwrap_or(0));
    Some(CohortKey([(); 4].map(word)))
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
    (padding.iter().all(|digit| *digit == 0) && is_well_formed(&domain)).then_some(domain)
}

fn is_well_formed(domain: &str) -> bool {
    domain.len() <= MAX_LENGTH
        && domain.contains('.')
        && domain.bytes().all(|byte| ALPHABET.contains(&byte))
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
            ("https://аpple.com", None),
            ("", None),
        ] {
            assert_eq!(registrable(link).as_deref(), expected, "{link}");
            assert_eq!(pack(link).map(|key| unpack(key).unwrap()).as_deref(), expected, "{link}");
        }
    }

    #[test]
    fn the_longest_domain_fits_and_keys_sort_as_their_domains_do() {
        let longest = format!("{}.zw", "z".repeat(MAX_LENGTH - 3));
        assert_eq!(unpack(pack(&longest).unwrap()), Some(longest.clone()));
        assert_eq!(pack(&format!("z{longest}")), None);
        assert!(["a-b.com", "a.co", "a.com", "a0.com", "b.com", &longest].map(pack).is_sorted());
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
