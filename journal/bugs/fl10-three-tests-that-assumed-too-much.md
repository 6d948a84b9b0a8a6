# FL10: three kinds of test that assumed too much

Found by runs of the whole suite at `d13499be` and `632284d6`, on a busy machine. None of the changes costs the product anything.

| Tests | How it showed | Cause | Fix |
|---|---|---|---|
| `stored_cells::p1_…` | Once, a damaged chunk did not make a replica refuse its disk | By reading: the test took any chunk, even one whose checkpoint had no manifest yet. It was not reproduced | It takes a chunk that is older than the manifest |
| Two doctored records for `closed-is-true`, in `outside` | The judge said that they held | The doctor took the first saved upload, whether or not its slot took another that was sent later | It picks one whose slot did. Both pass on the record that failed |
| Seven in `attacks` that wait for a checkpoint's parts | They timed out | [Digests](../verdicts-without-a-key.md) add an index, and a page for each closed slot | They count those |
