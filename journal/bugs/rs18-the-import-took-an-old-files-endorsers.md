# RS18: the import took its endorsers from one replica's old file

Found by an independent test of `0a02a54c`.

**How it showed.** Under 0.1, two replicas listed a fourth endorser, and the third had its earlier file. After the upgrade the configuration lacked that endorser.

**Cause.** The proposer that imported went by its own file.

**Fix.** Each proposer reports its endorsers. While both the files and what 0.1 heeded of them differ, the import waits and says so. It has not fenced 0.1 by then.
To go by the majority would be a guess, since two machines may have been replaced from an unedited folder.

**Test.** `the_import_waits_while_the_replicas_files_name_different_endorsers`, in the ledger's `cluster`.

**Cost.** Nothing is logged until the operator has made the files agree.
