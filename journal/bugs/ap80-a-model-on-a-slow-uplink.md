# AP80: a large model could not be published over a slow uplink

**Found by** an independent test of `aff0fa36`.

**It showed** on a line of 4 Mbit/s. A file of 40 MiB failed after 60 s on every try, with "No front answers".

**Cause.** The client and the front each gave a file a flat minute.

**Fix.** Both add the time that the file takes at 32 KiB a second, as downloads from the ledger do. The front still closes a connection that falls under 1 kB a second.

**Cost.** The client cannot see how much has left, so a front that hangs during an upload is waited for that long: 35 minutes for the largest file. It first asks for the time, so that it begins with a front that answers.
The same client's downloads still have a flat minute, and a front's line to the ledger must carry 1 MiB a second. Neither was tried.

**Test.** `ap80_`, in `commands`, which timed out without the fix.
