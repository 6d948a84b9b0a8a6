# JN30: one flipped bit in a format's number stopped a phone for good

**Found by.** An independent test of `0a02a54c`, with the Python SDK against a running deployment.

**How it showed.** Opening threw `UnknownFormat` at every launch. In the vault it outlasted a reinstall.

**Cause.** The checksum leaves that byte out.

**Fix.** A reader goes by the body, which the checksum covers, and tries each format that it knows. Encodings are canonical, so a newer body is still refused.

**Test.** `jn30_` in `phone`.

**Cost, and what is left.** No later format may have a body that decodes as an earlier one's.
