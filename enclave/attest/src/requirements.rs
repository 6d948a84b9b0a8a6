//! Patch levels, and the least that this build accepts.
//!
//! The floor is in the build and not in the trust configuration, because a changed trust configuration is a new
//! deployment. Raising it is an ordinary upgrade of the aggregators, and an update of the app. It must not change what
//! the log's past means, so it applies only where secrets move, and to releases from its own day on.

use std::fmt;

/// The security version of each part of a chip's firmware. AMD calls it the TCB version.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PatchLevel {
    /// The first code that the security processor runs from flash. Only Turin has it.
    pub fmc: u8,
    /// The security processor's boot loader.
    pub boot_loader: u8,
    /// The security processor's operating system.
    pub tee: u8,
    /// The SEV-SNP firmware.
    pub snp: u8,
    /// The main cores' microcode.
    pub microcode: u8,
}

/// Which processors a chip belongs to, as far as that changes the formats.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Generation {
    MilanOrGenoa,
    Turin,
}

/// What a report must show, besides the things that no caller may waive.
#[derive(Clone, Copy, Debug)]
pub struct Requirements {
    /// The floor for Milan and Genoa.
    pub milan_or_genoa: PatchLevel,
    /// The floor for Turin.
    pub turin: PatchLevel,
    /// The host must be unable to read the guest's memory even as ciphertext, which would show when a value changes.
    pub hidden_ciphertext: bool,
    /// The firmware must have verified its mitigations, and checked that no memory has two addresses.
    pub mitigations: bool,
}

impl Requirements {
    /// What this build demands. Before using real chips, raise the floors to those of AMD's latest security bulletins.
    pub const CURRENT: Self = Self {
        // The fix for forged microcode (AMD-SB-3019).
        milan_or_genoa: PatchLevel { fmc: 0, boot_loader: 0, tee: 0, snp: 0x18, microcode: 0 },
        // That of the only genuine Turin certificate that we have.
        turin: PatchLevel { fmc: 0, boot_loader: 0, tee: 0, snp: 0, microcode: 9 },
        hidden_ciphertext: true,
        mitigations: true,
    };

    /// For replaying the log, which must give the same result in every build.
    pub const ANY_FIRMWARE: Self = Self {
        milan_or_genoa: PatchLevel::LOWEST,
        turin: PatchLevel::LOWEST,
        mitigations: false,
        ..Self::CURRENT
    };

    /// What [`Self::CURRENT`] was in earlier builds, oldest first, each with the Unix time by which no aggregator ran on
    /// such firmware any more. Whoever raises a floor adds the old one here.
    pub const FORMER: &[(Self, u64)] = &[];

    /// What was demanded at the Unix time `time`, given the `former` requirements.
    pub fn at(time: u64, former: &[(Self, u64)]) -> Self {
        former
            .iter()
            .find(|(_, until)| time < *until)
            .map_or(Self::CURRENT, |(requirements, _)| *requirements)
    }

    pub(crate) fn floor(&self, generation: Generation) -> PatchLevel {
        match generation {
            Generation::MilanOrGenoa => self.milan_or_genoa,
            Generation::Turin => self.turin,
        }
    }
}

impl PatchLevel {
    const LOWEST: Self = Self { fmc: 0, boot_loader: 0, tee: 0, snp: 0, microcode: 0 };

    /// From the eight bytes of a report.
    pub(crate) fn read(bytes: [u8; 8], generation: Generation) -> Self {
        let (fmc, boot_loader, tee, snp) = match generation {
            Generation::MilanOrGenoa => (0, bytes[0], bytes[1], bytes[6]),
            Generation::Turin => (bytes[0], bytes[1], bytes[2], bytes[3]),
        };
        Self { fmc, boot_loader, tee, snp, microcode: bytes[7] }
    }

    /// Every part must reach the floor by itself: new microcode does not make up for an old boot loader.
    pub(crate) fn reaches(self, floor: Self) -> bool {
        self.parts().into_iter().zip(floor.parts()).all(|(part, least)| part >= least)
    }

    fn parts(self) -> [u8; 5] {
        [self.fmc, self.boot_loader, self.tee, self.snp, self.microcode]
    }
}

impl fmt::Display for PatchLevel {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { fmc, boot_loader, tee, snp, microcode } = self;
        write!(f, "FMC {fmc}, boot loader {boot_loader}, TEE {tee}, SNP {snp}, microcode {microcode}")
    }
}
