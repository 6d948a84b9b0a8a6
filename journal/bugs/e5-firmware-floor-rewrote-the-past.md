# E5: raising the firmware floor rewrote the log's past

Found by the independent review of `998b8ca`.

**How it showed.** In a catalog with a key from a chip one step below the floor, a release was ready with one of its two keys. A build with a higher floor would
have released it short, and would have refused every earlier release as unpatched.

**Cause.** The catalog and the readers checked all evidence, however old, against this build's floor.

**Fix.** The catalog applies no floor. Phones, the ledger when it asks for a key, and handshakes still do. A release is held to the floor of its first hour, from the dated list
`Requirements::FORMER`, which is empty until a floor is first raised.

**Tests.** `raising_the_firmware_floor_does_not_change_which_keys_an_old_release_sums` and `a_release_is_held_to_the_firmware_floor_of_its_own_time` in `protocol`.
The planted bug is `floor-applied-to-old-keys`.

**Cost.** Whoever raises a floor must add the old one to that list. A key on old firmware that is logged by hand now has an effect, like one of an unendorsed build, though phones refuse it.

## The attempt to break it

By reading only. Handshakes and phones still apply the floor, so no secret reaches old firmware through the catalog. Nothing was found.
