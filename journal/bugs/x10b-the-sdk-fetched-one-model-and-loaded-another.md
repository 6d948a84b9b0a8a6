# X10b: of two models with one version, the SDK fetched one and loaded the other

**How it showed.** If an offer named two models of one version, the SDK downloaded the one with the greater id. Loading takes the one with the lesser id, as `docs/protocol.md` says, so that version never loaded.
It takes an offer that is logged by hand, since the ledger offers only one ([X10](x10-two-models-of-one-version.md)). No unlogged model could run. Found by reading the documents against the code.

**Cause.** The phone listed both, and the download and the load each chose for itself.

**Fix.** `Phone::models` lists only the one with the lesser id, and both the download and the load go by that list.

**Test.** `life::of_two_offered_models_with_one_version_the_phone_lists_only_the_one_that_it_loads`, in `phone`, fetches each listed model's files as the SDK does, and failed without the fix. It does not run the SDK itself.

**Cost.** None.

## The attempt to break it

An independent tester read it, and found no way round it. It was not played on the shipped SDK.
