# Typed calls from the schema

**The problem.** Rows were maps from strings to values, so a misspelt column was found only when that line ran. Once recording stopped throwing, it might never be found.

**What is generated.** One file for each language, which holds the schema's text as well as the calls. If the app shipped the schema separately, the two could differ, and the phone
would answer jobs about columns that the app never records.

| Choice | Why |
|---|---|
| Enums in Kotlin and Swift, but `Literal` strings in Python | A misspelt enum member raises at run time in Python. A misspelt string is refused by mypy, and is only counted as an error if nobody ran mypy |
| Integers stay plain integers | A type for each range would need a conversion that can fail at every call. The range is checked when the row is recorded |
| Names that collide, such as `pt-BR` and `pt_br`, all get a hash of their spelling | Numbering them in order would let a new value take over an old identifier, and the app would compile and record the wrong thing. Refusing them would be for ever, since a schema cannot lose a value |
| In Swift, the values `none` and `some` get an underscore | For an optional column, `.none` means `nil` |

`crates/sdk/tests/awkward.toml` has keywords, colliding names, and texts that would end a comment. All three languages compile it and read back each value.

**Swift.** Debian 12 has no Swift compiler, and we found none on PyPI or npm, so `make test` cannot run it. Debian 13 has one. With its Swift 6.0.3 in a chroot,
`tools/check-swift`, which `make phone-tests` has since replaced, passed: the bindings and both schemas' calls compiled in Swift 6 mode, recorded rows were read back, and three mistakes were refused.
That was on Linux, and with an `Https` that is always offline.
