# U4b: the operator could thin the crowd that reads an offer, by making the relay shed load

**How it showed.** One phone read an offer, and the operator left 3,750 uploads waiting. The relay refused views for the rest of that offer's minute.

**Cause.** The relay sheds load when uploads wait, and the operator decides how long they do.

**Fix.** It sheds no load for that reason during the minute after an offer is first read. To lengthen the minute instead would not help, since the operator could keep the relay shedding until the offer's slots end.
The relay's bounds on connections, memory and links hold as ever.

**Tests**, in `attacks`: `fronts::the_operator_cannot_thin_the_crowd_that_reads_an_offer`, which fails without the fix. It now counts only the relay's refusals: a front that phones call directly is the operator's own, and rightly sheds load.
`a_relay_sheds_load_once_the_offer_has_had_its_minute` shows that shedding comes back. The tests of X7 first let the minute pass, or they would prove nothing.

**Cost.** For a minute after each new offer, and after a relay starts, an overload is refused as uploads and not as views. Those phones have sealed, and must send again before their hour closes.
The benchmark `overload` runs within a relay's first minute, so it now measures that case. It was not run again.

## The attempt to break it
By reading, shedding before an offer's first read gains the operator nothing, since the minute begins only with a view that is served. He can still fill the relay's connections, as anyone can, and the threat model says so. That was not run.
The bar `overload` will probably be missed now. Its load is no longer refused as views, and an upload may wait 250 ms for room, where the bar wants refusals within 100 ms. `docs/benchmarks.md` now says so. It needs a quiet machine, and was not run.

The changed test is as strict about the relay. It gives up only the front's refusals, which the operator controls anyway. If it takes over a minute it passes without showing anything, since the relay may then rightly shed load.
