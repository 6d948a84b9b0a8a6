# Y5b: domains stayed on when the disk was full

**How it showed.** On a full disk `name_domains(false)` threw, and the phone went on keeping domains, and named them once there was room. Found by an independent tester of the clients, by reading the code, and then reproduced.

**Cause.** The setting was believed only once the whole state had been written. That is right for consent, and wrong for its withdrawal.

**Fix.** As with an opt-out, the phone first changes its memory, and then writes an empty file, `no-domains`, which needs no room. A phone that opens with that mark turns domains off again. Turning them on writes the wiped state first and takes the mark away last, so withdrawn domains cannot come back.
The call still throws on a full disk, since the old domains stay there, unsent, until a write succeeds. To empty the state, as an opt-out does, would also lose the warnings and the meter.

**Tests.** `turning_domains_off_takes_effect_on_a_full_disk_and_outlasts_a_restart`, in `phone`. It failed without the fix.

**Cost.** A phone has one more file. Each call makes one more small write, and turning domains off takes 0.1 s longer.

## The attempt to break it

An independent tester turned domains off in the Python SDK on a full disk, restarted it, turned them on again, and killed it or failed a sync at 18 points of each call. No domain was sent once the call to turn them off had returned or thrown.
