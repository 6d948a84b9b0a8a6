# ED9, JO10: strangers' connections

**Found by** an independent test of `0a02a54c` (ED9), and by reading its journal (JO10).

## ED9: bursts escaped the bound on memory
About 5,900 connections each sent 256 `HEAD` requests in one write, and a relay grew by over 1,100 MiB, against a bound of 256.

**Cause.** A connection was charged for the streams still in hand when its turn ended. These had been answered by then, but the HTTP/2 library keeps the tables that it grew for them.

**Fix.** It is charged for the most streams that began in any one turn, too. **Cost:** such a connection counts for up to 256 KiB more, and so is closed sooner when memory is short.

**Test.** `bursts_that_are_answered_at_once_count_towards_the_bound_on_memory`, in `serving`. The report's other figure, 528 MiB for unfinished uploads, was not measured again.

## JO10: one address could shed everyone's connections
At its cap a server closed the connections that had kept it waiting longest, whoever's they were. So 1,024 new connections to a witness closed the ledger's and the groups' idle ones.

**Fix.** At the HTTP ports between servers, an address or a /64 that holds more than half of the connections pays first. An even share for each address was the other way, but a flood from many would then shed a busy server's
connections before their own stale ones. **Cost:** one more pass over the connections for each shedding. **Test:** `a_flood_from_one_address_sheds_no_connection_from_another`, in `transport`.

**What stays open.** A relay promises never to ask for a caller's address, and fronts and the issuer share its code. Before a handshake nothing else tells a flood from a crowd, so no fix keeps that promise
(it was [narrowed later](../one-loop-for-many-connections.md#one-address-can-no-longer-shed-all-others)). The ports for Raft and for keys queue their callers, and were not changed.
