# AP70, AP16b: making room deleted a model that the app needed

**Found by.** An independent test of `ae1dd5fa` (AP70), and a reading of [AP16's fix](ap16-an-older-model-keeps-the-room.md) (AP16b).

**How it showed.** On a nearly full phone, the daily work deleted the only model, and then had no room for a new one of two files (AP70). It also deleted a model that the app loads by its version (AP16b).

**Cause.** Room was reckoned only when a file did not fit, and a later, smaller one then took some of it. And the SDK did not know which model the app runs.

**Fix.** Room is reckoned after every file. Once the old model is gone, the new one may use the 4 MiB that are kept spare, so that no rounding leaves the app with neither. An empty file notes each version that the app has asked for by its number, and the daily work deletes none of those while it is offered. `updateModel` still may.

**Test.** `ap16b_` and `ap70_` in `sdk`, which both failed without the fix.

**Cost.** A phone that has room only for the version that its app asks for downloads the newest in vain once a day, as it did before AP16's fix. So the operator can tell that the app has asked, and an app must not first ask because of a link.
