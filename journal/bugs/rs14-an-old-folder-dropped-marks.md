# RS14: an old `admin/` dropped the marks of lost machines

**Found by** an independent test of `0a02a54c`, from the code. [The first fix](rs1-restores-with-no-way-out.md) covered only moves.

**How it showed.** After `tally machine lost`, a `tally machine replace` of another machine, from an earlier copy of `admin/`, wrote a `moves.txt` without the mark.

**Cause.** A mark that a machine has and `admin/` lacks may mean that `admin/` is old. But it also looks so just after a replacement, until the file has been handed round.

**Fix.** The file has a serial, in a comment, which rises whenever a mark changes. The commands refuse, and the status fails, if a machine's folder or a running replica of the ledger has a higher serial and another mark.
To keep every mark that anyone has was the other way, but two replacements in a row would have brought the first one's back.

**Cost.** One line in the file. Marks that were made before it have no serial, and are not guarded.

**Test.** `an_old_copy_of_the_folder_drops_no_mark_of_a_lost_machine`, in `commands`.
