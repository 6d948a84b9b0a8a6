# What the auditor calls a failure

**The problem.** An audit that cries wolf is ignored, and one that is lenient is useless. The log accepts any entry, and
some entries without effect are innocent.

**Entries.** A false quote, an uncalibrated job or an offer of an unpublished build has no honest cause, so each fails the
audit, for good. Two things are only notes. The ledger logs a group's first keys before anyone has published its build, so
"a key names an unpublished build" would fail every new deployment. And restarts can log a release twice, of which only the
first is charged. We considered failing only on entries new since the last run. A missed run would then hide a finding, so
the exit status depends on the log alone.

**A log that looks short.** Behind one URL a second front may be a moment behind. `rollback` and `missing` are therefore
believed only after three more readings, a second apart. A fork or a wrong hash is believed at once.

**Tiles.** The tree is rebuilt from the entries, and the served hashes are only compared with it. Using the tiles for
proofs would save downloads, but the auditor has to replay every entry anyway.

**Forks from a power of two.** A consistency proof from such a size leaves out the old root, so a phone's evidence is then
undecided. The auditor holds the whole tree and puts that root first in the proof; a test proves forks for all pairs of
sizes up to 17. For a phone's undecided evidence, `--url` settles it against the public log.

**One day's loss** sums every logged job that collects in an hour, offered or not, and takes the worst hour. Counting only
offered jobs would be tighter, but one more entry can offer any of them.

**The foreign witness.** The ledger publishes at the first three cosignatures, so a fourth witness could be broken and the
test still pass. The test keeps `add-checkpoint` from reaching one of ours, which makes the foreign one necessary. Its first
run timed out: it waited for every node to be ready, which the muted witness never is.

## Why the audit asks the witnesses

The operator chooses which checkpoint you are shown, and could hide up to 36 hours of the log. With the deployment's
`witnesses.toml` beside the policy, or given as `--witnesses`, the audit first asks each witness what it last cosigned. Their answers are signed, so the file's
addresses need not be trusted. The report says how many answered. The audit passes only if three of the four answer and are not ahead of what you are shown. If three are ahead it fails,
and otherwise there is no verdict.
A [stock witness](../docs/witnesses.md#stock-witnesses) signs no such answer, so it counts once it has cosigned the checkpoint that you are shown at a time after the audit began. That takes a second or two, and
up to ten if its clock is behind yours. Its word that it is ahead is unsigned, and gives no verdict. If your own clock is slow, that much of the log can be hidden from you.

The list of readers has every build that any logged key names, even if no offer seems to use that key. Every change of the gateway key gets a note.
