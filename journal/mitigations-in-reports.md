# Demanding mitigations in a report

## The problem
The verifier never read `PLATFORM_INFO` or the two mitigation vectors. A review altered emulated reports, and both a report with `ALIAS_CHECK_COMPLETE` clear and one of
version 5 with empty vectors were accepted. The first bit is the defence against BadRAM (AMD-SB-3015).

## The alias check
The first guess was that this needed a migration, since every key and release that 0.1 logged would lack the bit. That was wrong: the emulator had always set `0x31`, to make its reports
as long as real ones, and that includes bit 5. So it is demanded of every chip.

## The vectors
0.1's emulator gives reports of version 3, which has no vectors. Its logged keys and releases must go on verifying.

| Option | Why not, or why |
|---|---|
| Demand version 5 of all, and list the old rule in `Requirements::FORMER` | `FORMER` needs one date by which every deployment has upgraded. There is none |
| Check the vectors only if the report has them | Firmware that is too old to have them would pass, and that is the firmware to refuse |
| Raise the emulated chips' patch level, and go by that | Every chip gets a new certificate, which every endorser must vouch for again, for no gain |
| **Demand version 5 unless the vendor's own certificate names the emulator** | Chosen. AMD signs no such name, so no real chip can take this path. Nothing that is logged or sent changes |

## Which bits
Their meanings differ between generations, and AMD's bulletins could not be read here. Other verifiers that were read demand bit 1 on Milan, for AMD-SB-3020, and
one reports that no host it met had bit 4. A mask that nobody can test against hardware would be a guess, so each vector need only be other than zero. Whoever first runs real chips must set masks,
together with the floors.
