# G2: two fast clocks carried witnessed time ahead without limit

Found by the independent review of `998b8ca`.

**How it showed.** Two witnesses that gained four minutes a round took witnessed time six hours ahead of the ledger's right clock.

**Cause.** The allowed lead was measured from the later of the ledger's clock and the time last witnessed, so each lead allowed a greater one.

**Fix.** The lead is measured from the ledger's clock. A unanimous quorum may also be that far ahead of a time by dead reckoning, which is one that the ledger's
clock bore out plus what has really passed. That keeps a ledger with slow clocks going. The leader also waits a second for the fourth witness whenever the first
three are over a minute ahead, so two right ones keep the time exact.

**Tests.** In `ledger`: `two_witnesses_whose_clocks_run_fast_do_not_take_witnessed_time_with_them` and
`witnesses_that_gain_a_little_in_every_round_never_get_far_ahead`. `witnessed_time_never_goes_back_though_clocks_differ` had demanded a time 33 minutes ahead of
the ledger, from witnesses that disagreed, which is this bug. Its ledger now has a clock within their range.

**Cost.** A new leader reckoned from the time last witnessed, so three fast witnesses that agreed could gain up to 20 minutes at each election.

## The attempt to break it

An independent review ran the gain at each election that the cost above admits. It broke the promise of `docs/operations.md`, and is mended as
[G2b](g2b-fast-witnesses-gained-at-each-election.md).
