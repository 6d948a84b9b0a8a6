//! The text of the public files, as people save and join them. It uses nothing else of this crate, so that the fuzzer can include it.

/// Each line, up to any `#`.
pub(crate) fn uncommented(text: &str) -> impl Iterator<Item = &str> {
    text.split(['\n', '\r']).filter_map(|line| line.split('#').next())
}

/// The certificates of a PEM file, without the text around them, which RFC 7468 allows and some TLS libraries refuse.
pub(crate) fn certificates(pem: &str) -> Result<String, &'static str> {
    const BEGIN: &str = "-----BEGIN CERTIFICATE-----";
    const END: &str = "-----END CERTIFICATE-----";
    let pem = uncommented(pem).collect::<Vec<_>>().join("\n");
    let certificate = |rest: &str| {
        let (base64, _) = rest.split_once(END).filter(|(base64, _)| base64.is_ascii())?;
        Some(format!("{BEGIN}\n{}\n{END}\n", base64.split_whitespace().collect::<Vec<_>>().join("\n")))
    };
    match pem.split(BEGIN).skip(1).map(certificate).collect::<Option<String>>() {
        None => Err("one of its certificates is damaged or cut short"),
        Some(none) if none.is_empty() && !pem.trim().is_empty() => Err("it holds no certificate"),
        Some(certificates) => Ok(certificates),
    }
}
