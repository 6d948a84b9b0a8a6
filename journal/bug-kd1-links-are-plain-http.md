# KD1: links between servers are plain HTTP

Found by an independent review of `a628eab1`. **It is open.**

**How it shows.** Tokens and released numbers can be read on the network, also on the way to other companies' witnesses.

**The fix so far** is the commit `514a007c`, which is in the history and has no part in the present tree. Its own journal has the design, the tests and what is left.
With it, a capture of every link showed no token, and two upgrades from `0a02a54c` under load lost nothing. It has had no whole run of CI, no independent test, and no upgrade from 0.1.

Git takes it for merged, so apply `git diff 43709123 514a007c` to go on with it.
