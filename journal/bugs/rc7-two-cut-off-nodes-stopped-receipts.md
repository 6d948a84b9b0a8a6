# RC7: two nodes that could not reach the ledger stopped every receipt

An independent test of `0a02a54c` found it.

**How it showed.** Nodes 1 and 2 of five lost their links to the ledger, and a job was created. None of 50 uploads got a receipt in 150 s, though three nodes were well.

**Cause.** Such a node can still commit, and says at once that it does not know the offer, so it stays first. The front took one second opinion, always from the next in the same order, and gave it only 60 ms more than usual.

**Fix.** The second opinion comes from the node whose reminders show the latest witnessed time. It gets the front's whole patience if it holds up nobody's answer.
Asking every node in turn would send each batch of expired uploads to all of them.

**Test.** `rc7_*`, in `services/front/src/dispatch/nodes.rs`. **Cost.** A batch of nothing but unknown uploads can wait 1.5 s for a silent node.
