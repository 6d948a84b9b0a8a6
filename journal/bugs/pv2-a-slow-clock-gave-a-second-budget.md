# PV2, PV7: a reinstall or a restore with a slow clock gave a second budget

**Found by.** An independent test of `0a02a54c`, with the Python SDK against a running deployment.

**How it showed.** A job got 2.6 times its budget after two reinstalls, and 1.7 times after a restore.

**Cause.** The installation, and the meter's wipe, were dated by the clock and the view alone.

**Fix.** Neither is dated before the last day that the vault shows for any folder on the device.

**Test.** `pv2_` and `pv7_` in `phone`.

**Cost, and what is left.** A phone with no vault has nothing to go by. To date it again at each view until its first upload would not help, since the operator can take that upload under the old view too.
