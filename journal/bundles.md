# Uploads go from relay to front in bundles, bare, by their key

**Problem.** Each upload was an HTTP/2 stream of its own from relay to front, was encrypted a second time, and went to the fronts in turn. So a front
spent more on an upload than the enclave needs to open it, and every front sent every group its own stream of small batches. A front that was up but cut
off from a group also kept getting its share, because its refusal was inside the encapsulation, where the relay could not see it.

## Bare or encapsulated

Both ways are built, and an app can choose. These are µs of CPU for each check-in at `cd1d4c7`, on an otherwise idle EPYC without IFMA, in three runs of
`tally bench --mode pooled --rate 12000 --groups 4 --server-cores 6 --seconds 4`. Two other benchmarks ran on the machine's other cores.

| | Relay | Fronts | Aggregators | All servers |
|---|---|---|---|---|
| Bare bundles, 1 front | 26, 27, 24 | 7.5, 9.4, 7.7 | 121, 127, 116 | 236, 247, 231 |
| Bare bundles, 12 fronts | 27, 26, 24 | 39, 41, 37 | 136, 128, 120 | 290, 277, 262 |
| Encapsulated, in turn, 12 fronts | 47, 52, 50 | 140, 140, 147 | 175, 194, 179 | 447, 471, 464 |

Twelve fronts cost the aggregators 1.12, 1.01 and 1.04 times what one does. With encapsulation it is about 1.5. The twelve fronts themselves cost five times
as much as one, though eight of them carry nothing. We take that to be following a ledger whose hours last 2.5 s, but did not profile it.

**We chose bare as the default.** It shows the relay an upload's header, its verdict, and that a retry is one. None of these depends on what the phone counted
or links two days, and the relay knows the phone's address anyway. Routing by key is also impossible without the header.

We did not build bundles of encapsulated requests. They would save the streams, but not the second key exchange, and could not be routed.

## One wait, not two

A front gathered uploads for 20 ms. Now the relay does, and the front must not wait again. The obvious way is to send each bundle on as it is. We rejected it
on paper: a group's cost would then grow with the number of *relays*, and a stranger's one-upload bundles would each become a request to the group. So a
front keeps a pace instead. A bundle leaves at once unless a batch left in the last 15 ms, which never happens with one relay. The front reads only each
upload's header, and has one waiter for the whole bundle.

Bundles were first timed and sent on the first serving thread, to save waking another. Near capacity each step then waited for a round of handshakes. At 4,500
`direct` check-ins a second on two cores, the median was 258, 309 and 217 ms there, and 70, 276 and 135 ms from the main runtime. That machine had a load
average over 60, so this is weak evidence. It agrees with [what we found for the front](front-capacity.md), and we kept it.

## Failing over

A group's home front is its id modulo the number of fronts. Ids are consecutive and, unlike a place in the offer, do not change when another group drains.

Uploads are idempotent, so a bundle may go to two fronts. The relay hedges after a failure, or after 300 ms in which the front has settled no bundle. The front
that does better takes over, and the home front gets a spare copy each second until it answers again. A bundle goes to at most two fronts, and the second
differs from one bundle to the next. To try all twelve would multiply the backlog of a group that is simply down.

Our first rule had a fixed 300 ms. With slow disks a healthy group answers less often than that, so every bundle would have been written twice. The silence
now also scales with the last bundle's wait.

Encapsulated requests still go to the fronts in turn. A phone that meets a cut-off front must retry.
