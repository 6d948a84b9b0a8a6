//! A part of a list of releases.

use transport::Problem;

/// Which releases to list. By default, it is all of them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Page {
    /// Only so many, from the end. Unless `before` is given, the end is the last that has begun, or else the first.
    pub last: Option<usize>,
    /// Only those with lower numbers.
    pub before: Option<usize>,
    /// Only those of this length.
    pub hours: Option<u32>,
}

impl Page {
    /// From a query string.
    pub fn parse(query: &str) -> Result<Self, Problem> {
        let add = |mut page: Self, pair: &str| {
            let (name, number) = pair.split_once('=')?;
            let is_repeated = match (name, number.parse::<u32>().ok()?) {
                ("last", number) => page.last.replace(number as usize).is_some(),
                ("before", number) => page.before.replace(number as usize).is_some(),
                ("hours", number) => page.hours.replace(number).is_some(),
                _ => return None,
            };
            (!is_repeated).then_some(page)
        };
        let page = query.split('&').filter(|pair| !pair.is_empty()).try_fold(Self::default(), add);
        page.ok_or_else(|| {
            Problem::bad_request(
                "bad_query",
                "the parameters are `last`, `before` and `hours`, each a whole number",
            )
        })
    }

    /// The inverse, with its question mark.
    pub(super) fn query(self) -> String {
        let all = [("last", self.last), ("before", self.before), ("hours", self.hours.map(|it| it as usize))];
        let given =
            Vec::from_iter(all.into_iter().filter_map(|(name, value)| Some(format!("{name}={}", value?))));
        if given.is_empty() { String::new() } else { format!("?{}", given.join("&")) }
    }
}
