# Probes decide when a slot has had its grace

**Problem.** A slot must stay open until phones have had an hour in which they could get their uploads in. A group used to [infer that](retired/grace-counts-time-in-service.md) from signs: fronts' reminders, its quorum, the witnesses' speed, a relay's polls, a standstill of time.
Each sign covered one cause of an outage, and each review found another cause. There were nine fixes, from V6 to V6i, and three bugs were still open: [V6j](bugs/v6j-restarts-hide-a-standstill.md), [V6k](bugs/v6k-late-answers-count-as-grace.md) and [V6l](bugs/v6l-one-sick-front-holds-up-releases.md), which the ninth fix had caused.

**Choice.** Measure the outcome. Once a minute each ledger replica reads a view and sends each group a probe, the way that a phone would. A slot is due an hour after its end, once one replica has had 55 answers while later slots were shown. The limit of 24 hours stays.

A small simulation, which ran none of the product's code, compared three rules. Phones retried every 7.5 to 15 minutes. Each cell has the share of the slot's uploads that was never stored, and the minutes from its end to its close.

| Outage | A fixed hour | An hour in which any upload was stored | Probes |
|---|---|---|---|
| None | 0%, 60 | 0%, 60 | 0%, 60 |
| All down for six hours | 50%, 60 | 0%, 390 | 0%, 384 |
| The ledger down for three hours, then a short cut | 0.92%, 150 | 0%, 213 | 0%, 207 |
| Stored but unanswered for three hours | 0%, 60 | 0%, 60 | 0%, 204 |
| One front of two is sick for good | 0.49%, 60 | 0.49%, 60 | 0.05%, 100 |
| 4 s of service in every 69, for three hours | 32%, 60 | 32%, 60 | 0%, 194 |

[Verdicts](verdicts-on-late-uploads.md) do not make a fixed hour good enough. They move the events to another day, and phones of version 0.1 lose them.

## The details

| Question | Chosen | Otherwise |
|---|---|---|
| What a probe is | An upload's header and length, with a mark in place of the encapsulation | A real upload would be counted where there are no tokens. A route of its own would not test the phones' route |
| How the host knows that it could have opened one | The enclave calls it invalid, which it does only if it has the offer, the key and a fresh time. So the enclave is unchanged | Asking the same questions in the host would be a second copy of them |
| What is committed | A command that does nothing, and then the watermark is confirmed with the witnesses | If it moved the watermark, an idle group would log one every ten minutes, and a restored backup that lacked only probes would be reported as a loss |
| The answer | Seventeen fixed bytes in a receipt's place | A new kind of outcome would make an older relay drop the whole bundle |
| Whose answers count | One replica's, for one group | To add up three replicas' would make twenty minutes of service an hour |
| How the group learns | Its leader asks every replica, only while a slot is past its hour | An entry in the log for each group and hour would be as many again as the closes. Nothing is replicated, since a floor that is lost only delays a close |
| A drained group | It is probed under the last offer that named it, until those slots close | Its last hour would have no grace after an outage |
| Where replicas probe | Two files beside `ledger.toml` | Version 0.1 refuses unknown settings, and the files can be put there before an upgrade |

**V6l needed one more thing.** With probes, a sick front delays a close by under an hour, and no longer by a day. But it still drew phones. Now, when a batch gets no answer, the front sends 16 KiB of junk to each replica, and is not ready until one answers.
Padding the reminders instead would need no new mechanism, but a host of 0.1 refuses long ones, and it would miss a proxy that fails by route.

**Under a test's clock** an hour may last a second or be skipped. Probes then go every 250 ms, and fewer are needed. A clock that is moved by hand gives no hint of how long an hour should be, so it is a second, unless `probe_hour_ms` says otherwise.

## What went wrong on the way

- I first meant to make the three old commands do nothing. But the end of an outage moved the watermark, and a close's mark is a hash of that. A replica that replayed a log of 0.1 would have closed its slots under other marks than the ledger's, and reported them lost. `state/outages.rs` keeps that one effect.
- The V6 tests moved the clock at the very end of their outages. Under probes they would then pass even if every probe were answered, so each outage that a probe must notice now goes on for a whole grace after the move.
- Probes at first ran from a deployment's first minute. They then shared a record of the log with a batch, and a test of P7 saw two sizes. A group is now probed only while it has an earlier slot open.

## Cost

Three probes a minute for each group, each with one commit and one exchange with the witnesses. The ledger's machines must be able to dial the relays. If all three replicas restart within an hour, the next close can be up to an hour late.
A group that no front reaches closes nothing for a day, even if it is otherwise well. The relays' tokens, which existed only to vouch for service, are gone.

**The gateway.** Probes at first went only bare, so a front that had lost its gateway key closed slots on the phones that encapsulate. While a gateway is on offer, each probe now goes both ways, and counts only if both are answered.
To alternate would cost nothing more, but would only double the grace during such an outage. A broken gateway therefore delays releases even where no app uses it, and `tally status` names the cause.

**Not covered.** Probes do not test anything before the address that they are sent to. A front that lies can answer them itself, as it could vouch falsely before.

**Tests.** `floor::tests` in `probe`; `slots::` in `accidents`; `outages::` in `fleet`. The planted bugs `grace-runs-for-an-unread-offer` and `grace-runs-without-witnesses` each answer probes too readily.
