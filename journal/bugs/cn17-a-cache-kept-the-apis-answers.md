# CN17: a cache gave a reader's answers to anyone

**Found by** an independent test of `0a02a54c`.

**It showed** behind nginx with `proxy_cache_valid 200 10m`: once a reader had fetched `/api/jobs`, a caller with no token got the same answer.

**Cause.** Only refusals had a `Cache-Control`, and nginx caches answers to requests with a token unless it is told not to.

**Fix.** The layer that checks a token marks every answer `no-store`.

**Test.** `one_tokens_open_requests_are_few_keep_nobody_out_and_end_when_it_is_revoked` demands the header.

**Cost.** A browser fetches a release again after a reload.
