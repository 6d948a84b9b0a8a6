# A keyring that is older than its log

After the aggregator was [split](../an-enclave-without-io.md), an independent check aimed its faults at what was new. [Its page](the-fault-check-of-1fee673.md)
has its last round. This page has what the first round found, on `3c3d74f`.

## The problem
Keys now live in a keyring file beside the log. A host fetches a key before it accepts an entry that names it, so every disk should be able to read its own log.
That argument assumes that the two files never part. Workloads replace only whole disks, so the check used a script that harmed the keyring alone while its replica was down.

| The keyring of one replica | What happened |
|---|---|
| Was missing, empty, damaged or another machine's | The replica set its data aside, and rebuilt from its peers |
| Lacked a sealing key that its snapshot needed | The same |
| Lacked only an upload key, and the whole group restarted | **If that replica won the cold start, the group refused every upload until midnight** |

The winner restored its own log without complaint, because only entries from the network were checked for keys. It had its fresh time from the ledger, so it never
asked a peer for a keyring. It logged no warning, although two good keyrings were beside it. In the first such run, 1,814 of 10,884 check-ins ended as `closed`.

Random harm did not find this. Upload keys and sealing keys are usually drawn within a moment of each other, so almost any old keyring lacks both. The case
came from reading where keys are fetched, and then choosing the one version of the file that had the sealing key and no upload key.

## The fix
Since `541b300`, a replica that has caught up keeps checking that it has every key that its state needs, and fetches any that it lacks. With the same faults, receipts
resumed 7.4 s after the restart on `3c3d74f`, which was the rest of the simulated day, and within 0.31 s in each of four runs on `1fee673`.

## Our own mistakes
- The judge passed the bad run, rightly, since a refusal is never a wrong answer. So did `--recover-within 10`, because the simulated day ended first. We saw it only by reading the report.
- The first script took the keyring's previous version, which lacks the upload key in some runs and not in others. It missed the bug on its second try. We kept those runs, and added
  four that choose the version by what it holds.
- One doctored record passed the judge. We had changed the root of a checkpoint that only an attacker had used, and no promise covers that. The same change to a phone's checkpoint was rejected.

## The other rounds
The first round had 105 runs. Its only other finding was seed 708 of the second phone, which the page on reliability describes. A second round, on `7695885`, was stopped
when the code changed again. Sixty of its runs had ended by then, and all had passed; seed 708 was not among them.
