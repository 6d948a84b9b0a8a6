# E3: a guest that allows debugging unsealed the keyring

Found by the independent review of `998b8ca`.

**How it showed.** The genuine build, launched on a group's own chip with debugging allowed, had its quotes refused. But it needed none to load the keyring into memory that its host could read.

**Cause.** The sealing key depended only on the chip, the build and the trust digest.

**Fix.** It now also depends on the guest's policy and privilege level, and on the launched and the committed patch levels. The contract of `Hardware::sealing_key` demands the same of
a real chip's driver. The enclave does not check its own report, because a debugger could skip that.

**Test.** `a44_a_guest_that_its_host_can_read_is_given_another_sealing_key` in `chip`. Only the emulator was tested.

**Cost.** An update of firmware costs a replica its disk, which it refills from its peers.

## The attempt to break it

By reading only. Nothing was found in the emulator. Since new firmware gives a new sealing key, updating most of a group's machines at once loses its open hours, as losing their disks would.
