# AP16c: an attached model that had no room was downloaded every day

**Found** by reading, in an independent test of `ae1dd5fa`. We then showed it in `sdk`: a file that a future job attaches was downloaded on four days of four, and thrown away on three.

**Cause.** [The fix of AP16](ap16-an-older-model-keeps-the-room.md) lets it make way for the newest model, and only the file itself showed that it had come. One that never fitted had always been downloaded daily.

**Fix.** An empty file says that it has come, and lasts for as long as the offer names it. To keep the attached model instead would leave the app on an old classifier, for a file that it never runs.

**Test.** `ap16c_` in `sdk`, which failed before the fix.

**Cost.** If such a model is later offered, a phone that could not keep it downloads it once more.
