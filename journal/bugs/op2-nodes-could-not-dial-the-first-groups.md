# OP2: nodes could not dial the first groups of a deployment from 0.1

Found by an independent test of `0a02a54c`.

**How it showed.** During `tally upgrade --core segments`, one triple started on one day and the other on the next. Nine releases of the day on which both builds served were still pending three days later, and the old groups could not be removed.

**Cause.** The import takes the first groups from `ledger.toml`, which lacks their ports for partial aggregates. Raft hosts have those in their own files, but nodes go by the configuration alone.
A quick upgrade hid it, since the old build then coordinates every shared release.

**Fix.** The version of the configuration that lists a triple also fills in those ports, from the topology. So no node ever sees a configuration without them.
In a deployment that has moved already, `tally status` names the group, and `tally upgrade` with the serving build mends it.

The ledger could have added two to each first port. That is a guess: its file holds where it dials a group, which may be a proxy.

**Test.** `released::to_nodes::`, in `commands`.

**Cost.** None.
