# MC1: the model gave a sealer three seconds for any amount of copying

Found by `make model-check`, after [the fix of RC8](rc8-receipts-await-witnesses-after-keepers-restart.md) had changed which schedules its seeds draw.

**How it showed.** Seeds 6639 and 9413 failed with "a slot never finishes". Each ended its thread, so about 1,700 later seeds were never played.

**Cause.** The model was wrong. After a dead store is excused, it waited three seconds for the seals. A trace of both seeds shows sealers that never pause: they fetch a batch that only one live store has, put it, and confirm it, about twenty times a second, and are past their fortieth when the time is up.
The faults decide how many such batches there are, and nothing promises a seal within a time that is independent of that.

**Fix.** The three seconds stay. The wait goes on only while some sealer has, within the last 200 ms, given a store a batch that it lacked. So a sealer that stops, or that copies the same batches again, fails as soon as before. No seed or schedule changed.

To copy several batches at once would have passed these two seeds, and only moved the limit.

All 10,000 of the larger schedules then passed, and needed 85 more ticks between them.

**Cost.** None. **Test.** `a_sealer_with_many_batches_to_copy_*` in `model-check` plays both seeds, and demands that they need the longer wait.
