# PV8b: an updated phone held a whole answer back a month later

**Found** by an independent test of `ae1dd5fa`, in a job with `noise = 'typical', days = 60, releases = '20d'`. A phone with 24 warnings a day was updated from `0a02a54c` on day 10, and sent nothing on day 40.

**Cause.** [The fix of PV8](pv8-long-releases-hold-answers-back.md) remembers a narrow charge from the last day of its release. The charges in an old meter were still dated by their sections, and so were forgotten up to 19 days early. The narrow counters then took the pace that the wide ones needed.

**Fix.** Opening a state of format 2 moves each narrow charge to the last day of its release. The meter knows only a job's latest releases, so an older charge may be dated too late, by less than one release.

**Test.** `pv8b_` in `phone` plays 171 such lives. With the old dates they hold 27 answers back after the first release, that one among them, and with the new dates none.

**Cost.** Such a phone sends its narrow counts again a little later. What the old SDK spent beyond today's narrow pace stays spent, so we cannot show that no answer is held back in the 28 days that include it.
