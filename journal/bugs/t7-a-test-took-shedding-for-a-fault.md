# T7: a test of handshakes failed whenever the server shed load

**How it showed.** On a busy machine, `handshakes_that_come_together_each_get_their_own_keys` in `serving` failed with "tls handshake eof". With three copies on two cores, it failed in 11 runs of 60.

**Cause.** The test was wrong. It opens 200 connections at once, and a thread with 192 tasks that falls behind closes new ones unanswered, as it is meant to.

**Fix.** The 200 callers now dial again if their connection is closed. Wrong keys still fail the test, because they show as a record that cannot be decrypted.
So that redialling hides no dropped handshake, the test first opens 60 connections, which are too few to be shed, and allows no failure there.

**Test.** The same test, run in the same way, passed 240 times in 240.

**Cost.** None.

## The attempt to break it

A second reading found the test as strict about keys. It is weaker in one way: a fault that drops handshakes only when more than 60 come together would now pass for shedding.

## The gap that was closed
Among the 200 callers, a handshake that was dropped by mistake still looked like one that was shed. The server's threads now count the connections that they shed, and the test demands that exactly so many were closed.
With a server that was made to drop one handshake of the 200 uncounted, the test fails. Without that, it passed 30 times in 30 on one core of a busy machine. The count costs one atomic addition for each connection that is shed.

Someone who did not write that change read it, and ran the test 20 times on a busy machine. It passed each time, and only adds a demand. A connection is counted once, before it is closed, so the count cannot lag behind what the callers saw.
The server also closes a handshake that has taken 15 s, and the test would now fail on a machine that stalled for so long.
