# Oblivious HTTP, and the second key exchange

An upload is sealed to an aggregator with one X25519. Oblivious HTTP seals it again, to the front, with another. All figures are from a Xeon
with IFMA that was **heavily** loaded with other work (a load average of 50 to 110 on 32 cores), so compare them only with each other.

## Whose HPKE

To open a 440-byte upload and seal its receipt, in three runs of `cargo run --release -p ohttp-codec --example gateway_cost`:

| | µs each |
|---|---|
| The `ohttp` crate, 0.8 | 93 to 95 |
| Ours, one at a time | 30 to 31 |
| Ours, 4 at a time | 16 to 17 |
| Ours, 8 at a time | 10.3 |
| Ours, 64 at a time | 9.1 |

The crate would have cost twice as much as all the rest of a pooled check-in. It opens one request at a
time. We already had the suite, so RFC 9458 on top of it is about 200 lines. Binary HTTP is the `bhttp` crate's, and the `ohttp` crate stays as the
other implementation in tests. Nothing entered the measured binary but the offer's field; `protocol::hpke` only became public.

A serving thread already works in rounds. The first encapsulated request of a round starts a task, which runs last and opens them all. We did not
copy the handshakes' trick of yielding once: an HTTP/2 connection's streams are one task, and by our reading each yield would have ended its turn.

## The variants

`tally bench --mode pooled --rate 10000 --seconds 5 --relay …`, alternately, three runs each. µs of CPU for each check-in; every release was right.

| Variant | Key exchanges at servers | Front | Relay | All servers |
|---|---|---|---|---|
| `off`: no relay | 1 | 16.4 to 19.2 | | 41.5 to 48.8 |
| `bare`: the relay serves the view, and forwards the upload as it is | 1 | 9.0 to 9.8 | 20.6 to 22.1 | 55.1 to 56.8 |
| `on`: the same, with the upload encapsulated | 2 | 21.8 to 23.9 | 24.3 to 27.3 | 74.2 to 76.8 |
| `whole`: the view is encapsulated too | 3 | 40.9 to 44.9 | 29.9 to 41.2 | 96.6 to 112.9 |

So the gateway costs the front 13 to 14 µs, and the relay's serving of views gives half of that back. With a new connection for each phone
(`--mode direct`, 2,000 a second), the handshake moves to the relay: the front fell from 136–212 µs to 38–58, the relay took 148–209, and all
servers together rose from 223–317 to 272–376. A phone sends and receives 174 bytes more.

Latency was not measurable on that machine. `off` and `bare` kept a p99 under 90 ms, but `on` had 56, 397 and 3,260 ms, and `whole` had 150 ms to
5 s and refused up to 8%. The bad runs came while compilers shared the cores. We have not shown that this is the only cause.
Two later pairs cost more all round (`off` 49 and 58 µs, `on` 84 and 99); `on` had a p99 of 61 ms in one, and refused 1% in the other.
One overload run there (`--overload --rate 12000`, 2 cores) answered every check-in and released the right numbers, but with a p99 of seconds, and
was not back under 100 ms by its end. A front's refusal now comes after the phone has sealed, since the relay goes on serving views.

(Bare forwarding has since [become the default](bundles.md).)

**Bare forwarding is the way round the second exchange**, and we kept it. An upload is already sealed, of a fixed size, with a receipt that only the
aggregator can write, and what hides the phone from the front is the relay, not the wrapping. The relay then also learns the offer, key and slot, the
verdict, and that a retry is one; from the view that it served and the caller's address it could guess most of that. The default is still
encapsulated, because that is the standard: a relay's operator can be told "you see nothing" without reading our protocol, and any standard relay can
carry it.

On paper only:

- **The aggregator as the gateway**, with the OHTTP message as the upload. One exchange, and standard. But the relay or the front must route by a key
  id of one byte, the offer and slot that HPKE's `info` binds today would move inside, and Binary HTTP's parser would be measured. And a retry must be
  encapsulated afresh, so the id could no longer come from the encryption, nor a receipt be checked after a restart without keeping the record in the clear.
  With the same bytes for each retry, it is bare forwarding under another name.
- **One context for the view and the upload.** It would bring `whole` down to two exchanges, which `on` has already. RFC 9458 has one request to a
  context; the front would keep state between the two, and so link them, and both would have to reach the same front.
- **One ephemeral key for both layers.** It saves the phone one multiplication of four, and the servers none, since their secrets differ.
- **The same key for the gateway and the group** would give the front the aggregators' secret.

## Overload

A front sheds load at the view, and the relay served views whatever the fronts did. Uploads then queued on its links, up to 16,384 of them. The relay
now refuses views while many uploads wait and none has come through in good time, reckoned from the quickest of late. Both are needed: a count alone
would take a distant front, or one dead group, for overload. Also, a request that found every link full was woken only by a new link, so it could
wait 250 ms beside a free stream.

`tally bench --mode pooled --relay on --overload --seconds 5`, on 2 cores of a shared machine:

| Refuse views when | `--rate` | Goodput | p99 of the saved, ms | p99 of refusals, ms | Recovery, s |
|---|---|---|---|---|---|
| Only if its own thread is behind | 24,000 | 89% | 1,458 | 971 | 1 |
| 1,024 wait, 50 ms late | 26,000 | 88, 100% | 239, 167 | 71, 52 | 8, 1; it refused some in the calm |
| 1,024 wait, 100 ms late | 26,000 | 87, 119, 110% | 473, 414, 422 | 183, 144, 164 | 1, 0, 1 |
| **2,048 wait, 50 ms late** | 26,000 | 131, 114, 107% | 160, 187, 202 | 44, 59, 65 | 0, 0, 1 |

The machine grew quieter for the last row, and its capacity then was above the rate that we gave, so that goodput is flattered.

## A cache does not hide `since`

The plan was for the relay to cache views by path, so that the front would not see `since`. That was a wrong guess: it sees the first request for each.
An operator who logs an entry between any two phones, or says `max-age=0`, makes every request a first one, and `since` then names yesterday's
visit. So the relay makes views itself, from `/v1/view/0` and the log's hashes, which is 64 bytes an entry. It checks the witnesses only so that a
front cannot make it fetch an endless log. The test plays exactly that operator.

## Smaller things

- **The relay sends an upload twice only if the first certainly went nowhere.** A second copy would count once, but a refusal of it would then
  read as "not counted" when the first may have been.
- **Fronts take turns**, where we first thought of keeping to one. A front that is cut off from its groups says so inside the encapsulation, where the
  relay cannot see it, so phones would have been stuck with it.
- **Overload is refused in the clear, before the key exchange.** A front used to refuse at the view, which it no longer serves.
- **The key's id is its first byte**, so that 32 bytes in the offer settle the whole configuration, and an id cannot mark a phone.
- The `gateway` fuzz target found nothing in 492,000 inputs, of which 5% were read as requests.
- An existing test found that the relay could not follow a front that had moved: it dialled the new address and checked the old name.
