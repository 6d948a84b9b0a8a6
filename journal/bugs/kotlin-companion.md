# A column named `companion` gave Kotlin that did not compile

**Found by.** An independent test of `0a02a54c`.

**Cause.** Its enum was named `Companion`, as is the object inside each enum.

**Fix.** That name is reserved, like those of the SDK's own types.

**Test.** `awkward.toml` has such a column, and the tests of the apps compile it.

**Cost.** The type is renamed in Swift and Python too.
