# AP16. An older model that is still offered keeps the room that the newest needs

Found by an independent test of `0a02a54c`.

**Kind:** a phone stays on an old classifier (minor; no count is wrong). **Takes:** a phone with room for one model.

**What a user sees.** Tally's folder may take 18 MiB, and models have 10 MiB. Model 2 is published while 1 is still offered. On each of three days, `doDailyWork` downloads model 2, cannot store it, and the app runs model 1.

**Promise:** docs/sdk.md, "The daily work keeps the newest model downloaded". It excepts a lack of room, so this is at the promise's edge. But Tally's own unused files can be what takes the room: by reading, every offered model that was ever the newest is kept.

**Cause.** client/sdk/src/models.rs:71 deletes only models that are no longer offered, and room is checked only after the download.

**Repeated:** 2 of 2. **Control:** once model 1 is retired, the phone gets model 2.

**Fix to try.** Keep only the model in use and the one wanted. Check the room before a download. Mind AP4.

**Fix.** A file that finds no room stays in memory. Once the whole model has come, the other models' files are deleted, if that makes it fit. A manifest gives no sizes, so room cannot be checked before the download.

**Test.** `ap16_` in `sdk`.

**Cost.** An app that is killed between that deletion and the write has no model until its next run.
