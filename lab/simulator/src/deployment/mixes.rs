//! The rounds that each scenario draws from. One that is listed twice is drawn twice as often.

use crate::{
    Scenario,
    faults::Round::{self, *},
};

#[rustfmt::skip]
const DEPLOYMENT: &[Round] = &[
    Random, Random, Random, Random, Random, Random, Random, Random, Random, Random, Random, Random,
    Storm, Storm, RestoresInTurn, LongChain,
    MovingCut, InterruptedColdStart, LastGoodCopy, UnsyncedWrites, DroppedWrites, StalledRelease, IssuerPowerCuts,
    LostSite, LostSite, RestoredSite, LedgerDown, FatalPowerCut, SickAtARestart, ReplacedMachine, UnendorsedChip, Twin,
    ForgetfulKeepers, KeepersDown, LostLog,
    LostMajority, AbandonedDisk, ReplacedTriple, CopiedTriple, ForgetfulEveryone,
];

#[rustfmt::skip]
const STORM: &[Round] = &[
    Storm, Storm, Storm, Storm, Storm, Storm, Storm, Storm, RestoresInTurn, RestoresInTurn, RestoresInTurn,
    ForgetfulKeepers, ForgetfulKeepers, UnsyncedWrites, DroppedWrites, LastGoodCopy, Twin, LostMajority,
];

pub fn of(scenario: Scenario) -> &'static [Round] {
    if scenario == Scenario::Storm { STORM } else { DEPLOYMENT }
}
