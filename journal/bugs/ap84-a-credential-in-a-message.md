# AP84: the SDK copied a credential into a message for logs

**Found** by an independent test of `aff0fa36`. An app's credential had a line break, as wrapped Base64 does. The Python SDK returned all of it in `detail`, which apps are told that they may log.

**Cause.** `http.client` refuses such a header with its value in the message, and the SDK passed that on. OkHttp does the same in Kotlin.

**Fix.** Both connections refuse a credential that is not printable ASCII, in words of their own. To hide every unexpected exception's text would also hide why an app's own `Https` had failed.

**Tests.** `the_example_app_` and `kotlin_phones_` in `commands` now try such a credential, and both failed before the fix.

**Cost.** Python used to send a credential with a letter of Latin-1 or a tab in it, and no longer does. No bearer token may have those.
