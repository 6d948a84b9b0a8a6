# RS12: listing a new endorser could make every phone refuse

Found by an independent test of `0a02a54c`.

**How it showed.** On day 38 a fourth endorser was listed, and signed. From day 40, 30 of 30 phones refused with `unendorsed`, while `tally status` and `tally audit` passed. To remove the old key before the new app had shipped did the same.

**Cause.** An offer named exactly a quorum, and preferred the endorsements that last longest. The newcomer's did, and no app knew it. Nothing compared an offer with `public/endorsers.toml`.

**Fix.** An offer names one more endorsement for each listed endorser who is not among the deployment's first. The ledger's status says who vouches for today's and tomorrow's offers, and `tally status` judges that by `public/endorsers.toml`.

The first idea was to name all endorsers while more than three are listed. That leaves the second case, in which three are listed and the app knows two. To have the status read the whole log, as an audit does, would make it slower every year.

**Tests.** `the_first_app_is_served_whenever_…` in the ledger's planner, and `true_status::an_offer_that_the_app_would_refuse_…` in `commands`.

**Cost.** Once an endorser has been replaced, phones fetch three endorsements every five weeks, and not two.

**Left as it is.** `tally audit` still counts every earlier endorsement, and not only those that an offer names, so that the past does not fail when an endorser is replaced.
