# K22b: two witnesses that forget can hide a rollback

This bug is open. The README said without any condition that a group which is restored from backups releases no hour short.

**How it showed.** One witness was down while uploads were saved. Two others then lost their registers, the fourth froze, and the group's disks were restored. The hour was released short, with no mark.

**Cause.** A cold start hears three witnesses, and an empty register counts like any other. The ledger gets a watermark only every ten minutes.
This is beyond P1, which covers the loss of a minority of a group's disks, and beyond the one forgetful witness that P4 allows.

**What no fix can close.** With every register empty, the group sees exactly what it sees after a power cut in which only the witnesses lost their disks. To report those hours lost would throw away uploads that every replica still has, against P6.
With two old disks it sees exactly a power cut with one witness down.

**An attempt at the rest.** A group that has ever held its register can ask before it writes, by writing a blank watermark that only an empty register takes. It replaces a blank one only once it has taken over at
two other witnesses, or has heard all four. That needs no change in the witnesses. It was built, and the restored group then gave no receipt while the fourth witness was frozen. The older tests of rollbacks in `accidents` passed.
But `a22_a_cold_start_from_the_disks_of_two_clones_counts_nothing_twice` hung in some runs. In the one that was examined, the log of the other clone than the test expects won the cold start.
Whether the change causes that was not established, and the simulator was not run, so it is not in the code.

**Test.** `known_issue_k22b_a_rollback_is_reported_though_two_witnesses_forget_and_the_third_is_silent`, in `accidents`, is expected to fail.

The same sentence of the README passed over the cost of [K23](bug-k23-lost-and-then-served.md): a release whose numbers are lost after it was charged stays `pending`. It now says so.
