//! RSASP1 (RFC 8017) under one key of 2,048 bits: four numbers at a time with AVX-512 IFMA, and two with AVX2 and FMA.
//!
//! A number takes two lanes, one for each prime. No branch and no address depends on the key. Each number is blinded, and
//! each signature is checked before it is returned, since a wrong one would give a prime away. See
//! `journal/rsa-in-lanes.md`.

#[cfg(target_arch = "x86_64")]
mod doubles;
#[cfg(target_arch = "x86_64")]
mod lanes;
#[cfg(target_arch = "x86_64")]
mod powers;

use std::iter::zip;

pub use rsa_batch::Number;

/// A big-endian number of half a modulus's size.
pub type Half = [u8; 128];

/// A private key, as RFC 8017 has it.
pub struct Parts<'a> {
    /// The product of the primes.
    pub modulus: &'a Number,
    /// Each has its top bit set.
    pub primes: [&'a Half; 2],
    /// The inverse of 65,537, modulo each prime less one.
    pub exponents: [&'a Half; 2],
    /// Fresh and secret random bytes, from which the first blinding follows.
    pub random: &'a Half,
}

/// A private key, prepared for one kind of vector.
pub struct Signer {
    private: Box<dyn Sign>,
    public: rsa_batch::Key,
}

trait Sign: Send + Sync {
    fn at_once(&self) -> usize;
    /// Appends a signature for each of at most [`at_once`](Self::at_once) numbers.
    fn sign(&self, numbers: &[&Number], signatures: &mut Vec<Number>);
}

impl Signer {
    /// The signer for each kind of vector that this processor has, the quickest first. With none, a library must sign.
    pub fn supported<'a>(parts: &'a Parts<'_>) -> impl Iterator<Item = Self> + 'a {
        type New = fn(&Parts<'_>) -> Option<Box<dyn Sign>>;
        let kinds: &[New] = &[
            #[cfg(target_arch = "x86_64")]
            lanes::new::<rsa_batch::Ifma, powers::Integers, 20, 40>,
            #[cfg(target_arch = "x86_64")]
            lanes::new::<rsa_batch::Avx2, doubles::Doubles, 37, 74>,
        ];
        let public = || rsa_batch::Key::supported(parts.modulus).next();
        kinds.iter().filter_map(move |new| Some(Self { private: new(parts)?, public: public()? }))
    }

    /// So many numbers cost no more than one does.
    pub fn at_once(&self) -> usize {
        self.private.at_once()
    }

    /// `None` for a number that is not below the modulus, or whose signature fails its check.
    pub fn sign_all(&self, numbers: &[&Number]) -> Vec<Option<Number>> {
        let mut signatures = Vec::with_capacity(numbers.len());
        numbers.chunks(self.at_once()).for_each(|numbers| self.private.sign(numbers, &mut signatures));
        constant_time::declassify_bytes(signatures.as_flattened_mut());
        let raised = self.public.raise_all(&Vec::from_iter(&signatures));
        zip(signatures, zip(raised, numbers))
            .map(|(it, (raised, number))| (raised == **number).then_some(it))
            .collect()
    }
}
