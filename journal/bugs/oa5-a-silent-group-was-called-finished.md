# OA5: a drained group was called finished while its machines were silent

**Found by** an independent test of `c03b216c`.

**How it showed.** A drained group had stood in for another during an outage, and kept the only counts for a weekly release. Once its machines were stopped, `tally group list` said
"can be stopped now", and `tally group drain --wait` returned. `tally group remove` refused, but offered `tally machine lost` as an equal choice. The release was lost, though no disk had failed.

**Cause.** Asking the stores had three outcomes: yes, no and an error. The survey read the error as no. Only the removal asked a second time, and heeded it.

**Fix.** The question now returns a phase, and silence is one of its own. The list calls it `draining` and names the machines, `--wait` says so and waits on, and the removal goes by that same phase.
All three say that `tally machine lost` is only for a disk that is gone. The manual says to remove a group while it runs, since it may stand in until then.

The one other reader of "finished" refuses to add nodes beside a last triple that was stopped and not removed. It had relied on the mistake, and now refuses for a silent one too.
The survey's other question to the nodes, whether they have handed a release over, already took silence for no.

**Cost.** A group that was called off before its machines ever ran is not `finished` until they are declared lost, which its removal needed anyway.
The stores are asked once and side by side, where a removal asked them twice and in turn.

**Not done.** The home triple could copy its files back from a stand-in. That would free a drained group sooner, but would not make silence an answer.

**Test.** `a_drained_group_is_not_called_finished_while_its_nodes_are_silent`.
