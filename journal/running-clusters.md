# Many clusters on one machine, and none left behind

## The problem
Tests, the demo and the fleet simulator each start a dozen real processes, kill some and start them again, often
while other clusters do the same. Three things can go wrong: a port is taken while its node is down, a process
outlives whoever started it, or a killed node's CPU time goes uncounted. The last would flatter the figure that
we care most about.

The options below were weighed on paper. Only the chosen ones were built.

## Ports
| Option | Verdict |
|---|---|
| Bind port 0, close it, and hand the number on | It is in the kernel's ephemeral range, so any outgoing connection can take it while the node is down. |
| Blocks of low ports, claimed by lock files | Needs a shared folder, and a size of block that suits both 1 group and 64. |
| A network namespace for each cluster | Needs privileges that a fresh machine may not give. |
| **A loopback address for each cluster** | Chosen. All of 127.0.0.0/8 is local on Linux, so every cluster uses the same low ports. Holding one listener reserves the address, and the kernel lets go of it however the holder ends. |

## Dying with the parent
A node could watch a pipe from its parent, but a paused node watches nothing, and tests pause nodes. So the kernel
does it, with the parent-death signal. That signal follows the *thread* that forked, and a runtime's blocking
threads end when idle, so each node gets a parent thread of its own. The same thread sets the CPUs that the node
inherits, before its runtime counts them.

## CPU time and memory
`wait4` reports a child's time only once its parent has reaped it. A killed chip never reaps its aggregator, so
`wait4` would miss nearly all the work of every node that a test kills. Instead a node's process group is frozen,
read from `/proc`, and only then killed; `deployment/tests/process.rs` checks that on a child that does all the
work. The cost: time comes in ticks of 10 ms, and a node that crashes by itself has only the peak memory that was
last seen.

## When `tally up` gives up
Restarting whatever dies would turn a port in use into an endless loop. Telling mistakes from crashes by exit
status would need every role to agree on one. So time decides: a death before the cluster is first ready is an
error, shown with the node's log, and any later one is a restart. A single machine cannot tell when the rest are
ready, and uses its first five seconds.

## A rebuild that threw the data away
We stopped a cluster, changed one byte of `tally-aggregator`, and ran `tally up` again. It said "Ready". The new
build had another sealing key, so every replica had taken its disk for corrupt, set it aside, and started from
nothing: right for one bad disk, and a silent loss of every open slot after an innocent `git pull`. An aggregator
cannot tell the two apart, since a file that does not unseal says nothing. Its host can, so `tally run` notes the
build beside the data folder and refuses to start another on it. This guards against accidents only, which is
what counting promises.
