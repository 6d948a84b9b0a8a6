# JN15: one section that could not be counted stopped its shard for good

[The design of counting](counting-afterwards.md) noted it. Only a faulty host or enclave can store such a section.

**How it showed.** The slot stayed open, and so did every later one of its shard. The design left that to a person, who had no command for it.

**Fix.** `tally status` names `tally group give-up GROUP SLOT`, which logs just the slot whose count is due as lost. Nodes do not give it up by themselves, since a mended program might count it yet, and a loss cannot be taken back.

**Test.** `stalls::*`, in `ops/cli/tests/nodes`. **What is left.** Releases still wait for that person, and the slot's other uploads go with it.
