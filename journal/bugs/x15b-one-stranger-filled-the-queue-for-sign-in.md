# X15b: one stranger could fill the queue for signing in

**How it showed.** Two thousand made-up codes, at a provider that takes 3 s for each, outlasted a person's 20 s in the queue.

**Cause.** There was one queue for all, so a caller's share of the turns grew with the number of his requests.

**Fix.** Fair queueing among addresses. Each IPv4 address, and each /48 of IPv6, has a line of its own, and only the first of each line waits for a turn.
One address can still use all 32 turns while nobody else wants one. Memory is bounded as before, since each waiting request is charged to its connection.

**Test.** `thousands_of_requests_from_a_few_networks_keep_nobody_out` in `front`, with the same 2,000 requests and the same provider. It fails without the lines. The tests that sign in at a real front fail if the address does not reach the route.

**Cost.** A front that has `[oidc]` asks the kernel for the address of each connection, which is one more system call. It keeps that in memory only. Other fronts, and relays, still never ask.

## What is left: X15c
At that provider, 32 turns serve about 210 addresses in 20 s. Strangers with more addresses still keep a person out, as does one who shares the person's address, say behind a balancer that hides addresses.
No order of service cures that. Before the provider is asked, a first-time visitor's request is like a stranger's in all but its address. So among N such callers, of whom the provider can answer C in the time,
each is served with a chance of at most C in N. More turns only pass the flood on to the provider. `known_issue_x15c_strangers_at_thousands_of_addresses_keep_nobody_out` shows it.

## The attempt to break it
By reading, a front learns no address that it could not see before: behind a relay it gets the relay's. An address is never logged, and only the route for signing in reads it. A relay still never asks for one, as `docs/relay.md` says.
The new test has the old one's requests, provider and time limit. The old one had no addresses, and its hardest reading, in which each request has its own, stays as X15c's test.

The argument for X15c holds for any order of service, but it does not show that there is no fix. If the browser redeemed its code at the provider itself, the front would only check a signature, and have no queue.
That needs a provider which allows cross-origin requests and clients without a secret, which the present design avoids. It was not attempted.
X15c's test was run, and fails as expected.

That fix [was made later](x15c-many-strangers-filled-the-queue-for-sign-in.md). The route, the queue and their tests are gone.
