# CN4: one stray byte garbled a whole file of events

**Found by** an independent test of `0a02a54c`.

**It showed** as 40 rows of `münchen-bank.example` counted under a domain that was nowhere in the file. One cell of a column that the job did not read was cut in the middle of a letter.

**Cause.** The sniffer gives up on UTF-8 at the first invalid byte, and its guess was used to decode everything.

**Fix.** The guess decodes only cells that are not UTF-8, and only if the file's start has more broken letters than whole ones. That count alone was not enough: the broken letter may be the only one in the first 64 KiB.

**Test.** `a_stray_byte_changes_no_other_cell`.

**Cost.** A cell in a legacy encoding that happens to be valid UTF-8 is read as UTF-8. `--encoding` settles it.
