//! Differential privacy for Tally's releases. No I/O; `docs/privacy.md` gives the claim and the argument.
//!
//! A job publishes its [`Terms`]. From them follows a [`Calibration`] for each kind of release: the few
//! integers that say how much [`Noise`] to add and which cohorts to withhold. An [`Accountant`] lets each
//! of the job's releases happen once, and each phone's meter keeps what it sends them within the job's [`Budget`].
//!
//! ```
//! use privacy::{Accountant, Budget, Charge, Fraction, Noise, Terms};
//!
//! let half: Fraction = "1/2".parse()?;
//! let terms = Terms {
//!     budget: Budget { epsilon: 4.0, delta: 1e-9 },
//!     days: 28,
//!     max_cohorts: 1,
//!     k: 100,
//!     caps: vec![1, 3],
//!     weights: vec![half, half],
//! };
//! let hourly = terms.calibrate(half, 1)?;
//! terms.check(half, 1, &hourly)?; // what a phone does before it takes part
//!
//! let mut accountant = Accountant::new(28 * 24);
//! assert_eq!(accountant.charge(0..1, half), Charge::Accepted);
//!
//! let mut noise = Noise::from_seed([7; 32]); // in earnest: fresh, secret and used once
//! assert!(hourly.release(&[5_000, 9_000], &mut noise).is_some());
//! assert!(hourly.release(&[99, 297], &mut noise).is_none());
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```
//!
//! Terms and calibrations are read from a log that the operator writes, so no value of any argument
//! causes a panic.

mod accountant;
mod budget;
mod calibration;
mod fraction;
mod noise;
mod terms;

pub use accountant::{Accountant, Charge};
pub use budget::{Budget, epsilon_from_rho, rho_from_epsilon};
pub use calibration::{Calibration, MAX_COUNT};
pub use fraction::{Fraction, FractionError};
pub use noise::{MAX_VARIANCE, Noise, SAMPLER_ERROR};
pub use terms::{METER_DAYS, PrivacyError, Terms};
