# AP32: a home that became read-only stopped uploads without tokens

**Found by.** An independent test of the fixes for `0a02a54c`, before they were released.

**How it showed.** Every check-in after the change said `storage`.

**Cause.** Each upload claims its day in the vault, and opening tried the home only if there was no vault yet.

**Fix.** Opening tries an existing default vault too, and goes without one that cannot be written.

**Test.** `ap32_` in `sdk`.

**Cost, and what is left.** It takes a new launch. An app's own vault that throws still holds uploads back, since to go on could give a second budget.
