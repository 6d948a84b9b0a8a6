# X8: a stranger made an outage of the relay count as service

Found by the independent review of `998b8ca`.

**How it showed.** While the only relay was down for three hours, a stranger polled `/log/relay-checkpoint`. A sealed upload was then told `closed`, where without him it was saved.

**Cause.** A front took any such poll for its relay. A group also took any committed batch as a sign of service, and a stranger can upload to a front directly.

**Fix.** The topology's relays have a token, and a front believes only them. A committed batch does not count as service while a front says that phones cannot reach it.

**Test.** `fronts::a_stranger_cannot_make_an_outage_of_the_relay_count_as_service` in `attacks`.

**Cost.** The relay's configuration has a `token`, and the front's its hash. Other parties' relays no longer vouch, so while the topology's own is down, releases wait for up to a day even if phones get in elsewhere.

## The attempt to break it
By reading only. Neither a poll without the token nor a stranger's upload counts as service. The tests' proxy forwards the token only for `/log/`, and still records every header, so the test of what a front can see is as strict as it was.
