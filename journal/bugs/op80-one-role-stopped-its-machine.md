# OP80: one role that could not start stopped its whole machine

Found by an independent test of `aff0fa36`.

**How it showed.** An aggregator's folder was read-only for ten seconds while `tally up` started its machine. The command ended the ledger replica, the front and the only issuer too, and exited for good. A front whose folder was read-only never started.

**Cause.** A death in the first five seconds was taken for a wrong setting, and so for an error. And no role was started unless its log could be opened.

**Fix.** On one machine, `tally up` treats an early death as any other: it prints the end of the log, and tries again. A role whose log cannot be opened writes to the command's own output.

To fail only at a machine's first start would have kept a quick error for a wrong setting. But a disk that fails can also hide that the machine has run before.

**Cost.** A machine that is set up wrongly says so again and again, where it used to exit. `tally up` of a whole deployment, which is for trials, still exits.

**Test.** `operating::op80_*`, in `commands`.
