# O7h: a run that was on offer got a second key after the directory was lost

**How it showed.** In the test of [O7g](o7g-a-lost-directory-forgot-what-was-replaced.md), every copy of the directory was lost after the issuer's seed had been replaced. The issuer then refused a request for today's key with 422,
since it had published another key for today. By reading, the ledger would then have logged an offer with the second key, which relays and auditors refuse.

**Cause.** Only the directory told the issuer which runs had a key already. It gave every other run a key from its newest seed.

**Fix.** When the ledger appends an offer, as it does when it refills its log from the witnesses, it puts the offer's issuer keys into the directory. The first key for a run holds, as before.

**Test.** The last step of `issuing::replaced_accounts_and_seeds_stay_out_after_every_copy_of_the_directory_is_lost`, in `commands`. It failed with the 422 before the fix.

**Cost.** None.

## The attempt to break it

By reading, and by running its test again. It found no fault. Only the ledger's leader and the operator can log an offer, so no other role can plant a key this way.
