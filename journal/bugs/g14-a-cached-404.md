# G14: a 404 for a tile could be cached, and then failed honest audits

Found by the independent review of `998b8ca`.

**How it showed.** A stranger asked a cache for the next partial tiles early, and audits through that cache failed with `missing`.

**Cause.** A front's refusals had no `Cache-Control`, and caches keep a 404 by default.

**Fix.** Every refusal from a front's router says `no-store`.

**Tests.** `no_cache_may_keep_that_a_tile_or_a_blob_is_not_there_yet` in `commands`.

**Cost.** Requests for what is missing always reach a front.

## The attempt to break it

By reading: the header is set on every answer of 400 or above that passes the front's router. Nothing was found.
