//! PEM files, as people save and join them.

use rustls::pki_types::pem::{Error, PemObject};
use zeroize::Zeroizing;

/// Every `T` in `file`. A block need not begin its line: it may follow a byte order mark, or the end of the block before.
pub fn read_pem<T: PemObject>(file: &[u8]) -> Result<Vec<T>, Error> {
    let text = Zeroizing::new(String::from_utf8_lossy(file).replace("-----BEGIN ", "\n-----BEGIN "));
    T::pem_slice_iter(text.as_bytes()).collect()
}
