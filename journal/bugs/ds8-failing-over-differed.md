# DS8: the SDKs failed over by different rules

**Found by** an independent test of `7b0cf15e`.

**How it showed.** From reading the code. With two slow relays, Swift sent an upload to each in turn. It took flight mode for a request that may have left, and so spent the day's tries. A credential with a line break counted as sent in Kotlin and Python.

**The cause.** Swift limited the whole request to 8 s where Kotlin and Python limit only connecting, and its list of errors was short.

**The fix.** In Swift, the short limit holds only until a server shows that it has taken the connection, and only while another is left that has not failed. Being offline means that nothing left, unless some byte was sent. A bad credential is `NotSent` everywhere. For pages, see [SD6](sd6-a-page-gave-up-a-slow-relay.md).

**The cost.** In Swift, a relay that takes an upload and falls silent costs 30 s, as elsewhere.

**The test.** `client/sdk/tests/swift/Slow.swift`, in `make phone-tests`. Foundation for Linux has no flight mode, so that part has never run.

**What else was considered.** The rule is still written in each language. What differs is what each HTTPS library can tell of a connection, and moving the order of addresses into Rust would have mended none of these.
