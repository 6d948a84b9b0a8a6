# J6: junk for a removed group could page the operator

Found by the independent review of `998b8ca`.

**How it showed.** Fifty pieces of junk for a removed group, sent through a relay, added 100 to `no_quorum`, on which TallyUploadsRefused pages.

**Cause.** A bundle's uploads were marked `Retry` before their route was looked up, and stayed so if there was none. The relay also counted `unknown_offer`, which anyone can cause, among the refusals that page.

**Fix.** They are marked `Unknown`, as a single upload is. The relay counts `unknown_offer` apart.

**Test.** `fronts::junk_for_a_removed_group_is_not_counted_as_an_outage` in `attacks`.

**Cost.** `tally_relay_forwarded_total` has one more outcome.

## The attempt to break it
By reading only. Single and bundled uploads for a group with no route get the same outcome, and the relay still counts every other 503 as refused. Nothing was found.
