//! The parts of AWS-LC's RSA that `aws-lc-rs` does not wrap. All of this crate's `unsafe` is here.
//!
//! The arithmetic is the library's. Its private operation is constant-time, blinded, and checked before it returns.
//! With sound arguments these calls fail only for want of memory, which stops the process as it would in Rust.

#![allow(unsafe_code, reason = "it calls C")]

use std::ptr::{NonNull, null, null_mut};

use aws_lc_sys as c;
use protocol::RSA_BYTES;
use zeroize::Zeroizing;

const EXPONENT: u32 = 65_537;
const NO_PADDING: i32 = 3;

/// A big-endian number of half a modulus's size.
pub type Half = [u8; RSA_BYTES / 2];

/// A private key, which the library zeroes when it is dropped.
pub struct PrivateKey(NonNull<c::RSA>);

// SAFETY: a key is never changed once made, and the library locks the caches inside it.
unsafe impl Send for PrivateKey {}
// SAFETY: as above.
unsafe impl Sync for PrivateKey {}

struct Number(NonNull<c::BIGNUM>);

/// Room for the library's intermediate results.
struct Scratch(NonNull<c::BN_CTX>);

/// Whether `candidate`, which must have been drawn at random, is a prime that suits the public exponent.
pub fn is_suitable_prime(candidate: &Half) -> bool {
    let (number, scratch, mut prime) = (Number::from(candidate), Scratch::new(), 0);
    // SAFETY: the pointers are live. No count of checks means as many as a random number of this size needs.
    succeed(unsafe { c::BN_primality_test(&mut prime, number.raw(), 0, scratch.raw(), 1, null_mut()) });
    // SAFETY: the pointer is live.
    prime == 1 && unsafe { c::BN_mod_word(number.raw(), EXPONENT.into()) } != 1
}

/// The inverse of the public exponent, modulo one less than a [suitable](is_suitable_prime) `prime`.
pub fn private_exponent(prime: &Half) -> Zeroizing<Half> {
    let exponent = Number::from(&EXPONENT.to_be_bytes()).inverse(&Number::from(prime).minus(1));
    let mut bytes = Zeroizing::new([0; _]);
    // SAFETY: the number is live, and the length is the buffer's.
    succeed(unsafe { c::BN_bn2bin_padded(bytes.as_mut_ptr(), size_of::<Half>(), exponent.raw()) });
    bytes
}

impl PrivateKey {
    /// The key with two distinct [suitable](is_suitable_prime) primes.
    pub fn new(primes: [&Half; 2]) -> Self {
        let (p, q) = (Number::from(primes[0].max(primes[1])), Number::from(primes[0].min(primes[1])));
        let (e, p_1, q_1) = (Number::from(&EXPONENT.to_be_bytes()), p.minus(1), q.minus(1));
        let d = e.inverse(&p_1.times(&q_1));
        let (d_p, d_q, q_inverse) = (e.inverse(&p_1), e.inverse(&q_1), q.power(&p.minus(2), &p));
        let n = p.times(&q);
        let [n, e, d, p, q, d_p, d_q, q_inverse] =
            [&n, &e, &d, &p, &q, &d_p, &d_q, &q_inverse].map(Number::raw);
        // SAFETY: the numbers live to the end of this function. The library copies them, and checks that they fit.
        Self(made(unsafe { c::RSA_new_private_key(n, e, d, p, q, d_p, d_q, q_inverse) }))
    }

    pub fn modulus(&self) -> [u8; RSA_BYTES] {
        let mut bytes = [0; RSA_BYTES];
        // SAFETY: the key is live, and the length is the buffer's.
        succeed(unsafe {
            c::BN_bn2bin_padded(bytes.as_mut_ptr(), RSA_BYTES, c::RSA_get0_n(self.0.as_ptr()))
        });
        bytes
    }

    /// RSASP1 of RFC 8017. `None` if `number` is 0 or not below the modulus, or the result fails its check.
    pub fn sign_raw(&self, number: &[u8; RSA_BYTES]) -> Option<[u8; RSA_BYTES]> {
        let (mut signature, mut length) = ([0; RSA_BYTES], 0);
        let (key, out) = (self.0.as_ptr(), signature.as_mut_ptr());
        // SAFETY: the key is live, and the lengths are the buffers'.
        let done = unsafe {
            c::RSA_sign_raw(key, &mut length, out, RSA_BYTES, number.as_ptr(), RSA_BYTES, NO_PADDING)
        };
        (done == 1).then_some(signature)
    }
}

impl Number {
    fn from(big_endian: &[u8]) -> Self {
        // SAFETY: the length is the slice's. Null asks for a new number.
        Self(made(unsafe { c::BN_bin2bn(big_endian.as_ptr(), big_endian.len(), null_mut()) }))
    }

    fn minus(&self, small: u8) -> Self {
        let result = Self::from(&[]);
        // SAFETY: the pointers are live.
        succeed(unsafe { c::BN_sub(result.raw(), self.raw(), Self::from(&[small]).raw()) });
        result
    }

    fn times(&self, other: &Self) -> Self {
        let result = Self::from(&[]);
        // SAFETY: the pointers are live.
        succeed(unsafe { c::BN_mul(result.raw(), self.raw(), other.raw(), Scratch::new().raw()) });
        result
    }

    /// The library takes constant time only if `modulus` is even.
    fn inverse(&self, modulus: &Self) -> Self {
        // SAFETY: the pointers are live. Null asks for a new number.
        Self(made(unsafe { c::BN_mod_inverse(null_mut(), self.raw(), modulus.raw(), Scratch::new().raw()) }))
    }

    /// `modulus` must be odd, and larger than this.
    fn power(&self, exponent: &Self, modulus: &Self) -> Self {
        let (result, scratch) = (Self::from(&[]), Scratch::new());
        // SAFETY: the pointers are live. Null leaves the Montgomery form to the library.
        succeed(unsafe {
            c::BN_mod_exp_mont_consttime(
                result.raw(),
                self.raw(),
                exponent.raw(),
                modulus.raw(),
                scratch.raw(),
                null(),
            )
        });
        result
    }

    fn raw(&self) -> *mut c::BIGNUM {
        self.0.as_ptr()
    }
}

impl Scratch {
    fn new() -> Self {
        // SAFETY: it takes no arguments.
        Self(made(unsafe { c::BN_CTX_new() }))
    }

    fn raw(&self) -> *mut c::BN_CTX {
        self.0.as_ptr()
    }
}

impl Drop for PrivateKey {
    fn drop(&mut self) {
        // SAFETY: this is its only owner.
        unsafe { c::RSA_free(self.0.as_ptr()) }
    }
}

impl Drop for Number {
    fn drop(&mut self) {
        // SAFETY: this is its only owner.
        unsafe { c::BN_clear_free(self.raw()) }
    }
}

impl Drop for Scratch {
    fn drop(&mut self) {
        // SAFETY: this is its only owner.
        unsafe { c::BN_CTX_free(self.raw()) }
    }
}

fn made<T>(pointer: *mut T) -> NonNull<T> {
    NonNull::new(pointer).expect("the arguments are sound")
}

fn succeed(outcome: i32) {
    assert_eq!(outcome, 1, "the arguments are sound");
}
