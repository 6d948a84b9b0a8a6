# OP81, OP85, AP83: an unreadable disk, a missing key and a narrow line

Independent tests of `aff0fa36` found all three.

## OP81: releases were given up beside a front that could not read its disk
**How it showed.** After a restore, the front with the only copies started on a failing disk. `tally release give-up` logged seven releases as lost, and they came back with the disk.

**Cause.** The front took an error of its disk for a missing file, and said `pending`. The command takes that for its word that it has no copy.

**Fix.** Asked for that one release, it says 503 instead, and the command logs nothing. Lists and exports still say `pending`, so that a failing disk does not stop them. **Cost:** a second look at the disk for a pending release.

**Test.** `releases::op81_*`, in `accidents`.

## OP85: a restored issuer waited, and did not say for what
**How it showed.** A deployment of `0a02a54c` was restored, in the middle of its rotation to TLS, from a backup before it. The issuer never served, and blamed the ledger and the witnesses, which were up.

**Cause.** The witnesses' lines were tagged with a key that its old file lacked. It is right to wait, since to skip lines could give an account a second token. But it dropped the reason.

**Fix.** Once too many witnesses have given such lines for a quorum to be left, its status names the key, and the command that brings it. **Cost:** none.

**Test.** `op85_*`, in `issuer`.

## AP83: no build could be published through a narrow line to the ledger
**How it showed.** With 4 Mbit/s from the front to the ledger, a build of 5 MB and a model of 10 MiB failed on every try.

**Cause.** A blob had to travel at 1 MiB a second. After that it was sent to the next replica, over the same line.

**Fix.** It is given up only below 32 KiB a second, as reads are, and is sent to a second replica only below 256. So that a frozen replica does not cost that long, a large blob follows a `HEAD` that must be answered in three seconds.
To time it by the bytes that have left would mislead, since the kernel and any proxy take megabytes at once.

**Cost.** A replica that freezes in the middle of a transfer holds it up four times as long. A replica still gives a request's body two minutes, which is 60 MB on that line.

**Test.** `slow_lines::ap83_*`, in the ledger's `cluster`.
