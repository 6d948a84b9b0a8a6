# K22d: a backup from before the first takeover trusted empty registers

**How it showed.** By reading, as one of the cases that [K22b's fix](k22b-two-empty-registers-hid-a-rollback.md) left. No short release was produced. A group's first start can make a key before it takes over its register.
Restored to that moment, it took empty registers at once, so two witnesses that had lost their disks could hide all that it had since saved under that key.

**Cause.** A group asked before it wrote only if its own disks said that it had ever held the register. A backup cannot know what came after it.

**Fix.** A cold start that inherits any upload key asks first too. One that inherits none has no slot to release short.

**Test.** `f13_a_backup_from_before_the_first_takeover_takes_no_empty_register_on_trust` in `aggregator-host` failed without the fix, and passes with it.

**Cost.** If a group's very first start is interrupted after it has made a key, and before it has written to two witnesses, its next start waits for all four. It cannot tell that from the rollback.

## The attempt to break it

**By reading only.** No way to a short release was found. The cost is real: a group gives out keys before it has read the ledger, so an ordinary first start passes through that state. A power cut then, with one witness down,
leaves the group waiting until that witness is started. It sees three empty registers and a silent one, just as it would after the rollback, so no rule can tell the two apart. The operator's guide did not name this wait, and now does.
