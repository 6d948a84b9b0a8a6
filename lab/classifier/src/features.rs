//! What the model sees of a link. Changing this means training the models again.

/// How many weights a model has. Features that hash alike share one.
pub const BUCKETS: usize = 4096;

/// The rest of a longer link is ignored, which bounds the work.
const MAX_URL_BYTES: usize = 512;

/// The buckets of a link's features: every four characters of its host and of its path, and its shape.
pub fn of(url: &str) -> Vec<usize> {
    let url = url[..url.floor_char_boundary(MAX_URL_BYTES)].to_ascii_lowercase();
    let (scheme, rest) = url.split_once("://").unwrap_or(("", &url));
    let (host, path) = rest.split_once('/').unwrap_or((rest, ""));
    let in_host = |wanted: fn(&u8) -> bool| host.bytes().filter(wanted).count().min(4) as u8;

    let mut buckets = vec![
        bucket(b's', scheme.as_bytes()),
        bucket(b'.', &[in_host(|&byte| byte == b'.')]),
        bucket(b'-', &[in_host(|&byte| byte == b'-')]),
        bucket(b'0', &[in_host(u8::is_ascii_digit)]),
        bucket(b'?', &[path.contains('?').into()]),
    ];
    buckets.extend(host.as_bytes().windows(4).map(|gram| bucket(b'h', gram)));
    buckets.extend(path.as_bytes().windows(4).map(|gram| bucket(b'p', gram)));
    buckets
}

/// FNV-1a: unlike the standard library's hasher, it will never change under a shipped model.
fn bucket(kind: u8, value: &[u8]) -> usize {
    let step = |hash: u32, &byte: &u8| (hash ^ u32::from(byte)).wrapping_mul(0x0100_0193);
    let hash = [kind].iter().chain(value).fold(0x811c_9dc5, step);
    (hash ^ (hash >> 16)) as usize % BUCKETS
}
