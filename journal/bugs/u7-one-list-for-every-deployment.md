# U7: what an endorser vouched for in one deployment was signed for every other

Found by the independent review of `998b8ca`.

**How it showed.** After `tally endorse chip` for a staging deployment, `tally endorse renew` for production endorsed the staging chip there.

**Cause.** An endorser's folder had one list, which named no deployment.

**Fix.** There is a list for each deployment, named by its whole trust digest. `withdraw` takes its subject off them all.

**Test.** `what_was_endorsed_for_one_deployment_is_not_signed_for_another` in `commands`.

**Cost.** The folder's format changed, and an old `endorsed.toml` is not read. A build must be endorsed once for each deployment.

## The attempt to break it

By reading only. The digest that names a list is the one that is signed. Nothing was found.
