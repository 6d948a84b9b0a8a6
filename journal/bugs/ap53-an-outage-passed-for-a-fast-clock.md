# AP53: an outage passed for a fast clock

**Found by.** An independent test of `63cddcec`, with the Python SDK against a running deployment.

**How it showed.** The ledger was down for seven hours over midnight. Three phones sent yesterday's upload again, and made none for the new day.

**Cause.** [PH33's first fix](ph33-a-fast-clock-polled-all-day.md) took a checkpoint that was six hours old for a fast clock, and let any receipt end the phone's day.

**Fix.** That rule is gone: a day is done when it has an upload by the ledger's time. We thought of keeping it for uploads that were just sealed. But a phone can seal for yesterday during the outage, and one view cannot tell the two causes apart.

**Test.** `ap53_` in `sdk`, with and without a pending upload. PH33's test demanded the guess. It now demands a rest of six hours, an upload on each of 31 days, and under eight runs a day.

**Cost.** A phone whose clock is a whole day fast reads a view at each run, and asks for a few runs a day. None of them is spare, so it shares one for each token.
