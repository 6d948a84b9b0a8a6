# FL12: the tour of `outside` stuck on a busy machine

Found by a run of the whole suite at `13910ced`.

**How it showed.** The tour waited three minutes in vain for receipts, at a load of 127, with its proxies 0.8 s behind. All three groups waited for an election or a cold start. So 24 tests that read its record failed.

**The cause was in the harness.** One Python thread carries every link, and opens the TLS of aggregators' calls with the servers' own keys. It lacked one: the log's key, which a replica proves to whoever asks for
the revoked tokens. Each aggregator asks each replica once a second. Every such handshake failed, and each first made the proxy build all of that server's certificates again.
That kept the thread half busy with no fault in play. A restart or a busy machine then filled it, calls timed out and were dialled again, and no round trip fitted in Raft's 300 ms.
It also meant that no aggregator in `outside` ever got an answer about revocations.

**Wrong guesses.** We suspected the new cold starts, which consult the witnesses. But the logs show all three groups falling silent within the same second, which only the proxies could cause.
The first change only moved `outside` after the other tests.

**The product does not stall.** Under the tour's load, we held each of these for a minute and then lifted it. Every promise held.

| For a minute | Meanwhile | Until 150 receipts in a row |
|---|---|---|
| Every link delayed by 0.8 s each way, or by 0.25 s | No receipts | 4.9 s and 5.0 s |
| The same by 0.14 s, on a busy machine | A few | 4.7 s |
| All servers and the proxies on one core | 845 in a row | 4.5 s |

**The fix.** The proxies know the log's key, and build each certificate once.

| The tour, on eight cores at a load of 55 to 70 | Before | After |
|---|---|---|
| The proxies' thread, between faults | About half of a core | About a fifth |
| Its median lag, in the worst stretch | 0.61 s | 0.03 s |

**Test.** `test_fl12_the_proxies_prove_every_key_that_is_asked_for` fails without the fix, and would for any other key that is added.

**Cost.** None to the product. `outside` still runs after the other tests, now beside the check under Valgrind, each on eight cores of its own.
