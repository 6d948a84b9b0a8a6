# SD10: apps that passed over the candidate counted in its arm

**Found by** an independent test of `7b0cf15e`.

**How it showed.** Model 17 was rolled out to apps whose `model_version` ended at 16. They ran 16, and told the rollout `candidate`.

**The cause.** Only the choice of a model knew of the schema. Joining a stage did not, and nor did the rollout's jobs.

**The fix.** A phone that passes over the candidate joins no stage, and leaves one that it has joined. For apps in the field, all of a rollout's jobs now need that version, so those skip them.

**The cost.** Such phones are in neither arm, so a rollout has fewer phones until apps are updated. A rollout that was logged earlier is mended only on phones with this SDK.

**The test.** `an_app_whose_schema_cannot_hold_the_candidates_version_is_in_neither_arm`, and `lib/query/tests/arms.rs`.
