# Transport: one clock per connection

**The problem.** The front faces strangers, and an aggregator faces its host. hyper times only the reading of headers, and has
no cap on connections. A plain cap is itself a weapon: silent clients fill it, and honest ones are refused.

**The choice.** Each connection notes whose turn it is and since when. One sweep per server, twice a second, closes those that
have waited too long; at the cap the same two facts pick which to shed. Every byte moved forgives a millisecond, so one rule
covers the handshake, headers, body and answer, at any size: keep up 1 kB/s. The alternative, a timer per phase, would have
needed a second mechanism for shedding, and a body timeout to suit both an upload and a binary.

Server CPU per 1 kB POST, in µs: one thread, 96 callers, loopback, no TLS. Median (range) of five interleaved runs, on a machine
that was busy with other work.

| Server | Kept connections | A connection each |
|---|---|---|
| hyper, no protection | 7.8 (6.3-11.4) | 26.6 (22.9-34.8) |
| hyper with header and body timers | 10.1 (7.4-11.0) | 30.1 (23.8-34.0) |
| `serve_service` | 7.5 (7.2-13.5) | 27.6 (23.0-36.7) |
| `serve`, through a router | 9.9 (7.0-10.9) | 31.9 (27.8-37.2) |

We expected timers to be clearly dearer. The ranges overlap, so all this shows is that the protection costs little.

**A hole in the first version.** Connections whose handler is at work are not timed, and are shed last. But hyper can accept a
pipelined request while the previous answer is unsent, and never run its handler. A client that stopped reading could so hold a
connection for ever, looking busy. Our first attempt to show this passed, because it takes a body that spans two reads; the
second hung. Now a blocked write makes it the client's turn.

**Refusing early.** Closing a socket with unread bytes resets it, so a caller still sending a large body could see a broken
connection in place of its 413. The server discards the rest for up to 5 s. The test fails without that.

**The client** drives each connection from the call that holds it, with no background task. A call that times out or is dropped
takes its connection with it, so no later call can inherit half an answer. The price: a connection that died while idle is found
only on use, and the request is then sent once more. Every request in the system must be safe to repeat.

**Not covered.** Nothing limits one address's share. A flood that opens a whole cap's worth of connections within one honest
handshake can still shed it.
