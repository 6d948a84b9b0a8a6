# Testing secrets, and sizes that no test reaches

## The problem
Six planted bugs passed the whole suite. In two, a secret followed from public values. Three showed only at a scale or in
a shape that no test had. The sixth was a metric that summed all counters. A test aimed at each would have missed its
nearest neighbour, such as a seed that is the *hash* of the salt.

## Secrets

| Option | What it misses |
|---|---|
| Try the published values as the secret | Any function of them that the test did not think of |
| Do the same thing twice, and demand different secrets | A secret made from a random value that is published, from the clock, or from four random bytes |
| **Replay the generator with one byte changed, and count the bytes that change the secret and nothing public** | A generator that is itself weak, so its raw output is tested too |

We use the last wherever the code can run in the test's own process, and the second on real clones. The tests of the
command line replace AWS-LC's generator at link time. The aggregator's drafts are private to its crate, so its `random`
has three lines that exist only in tests.

The sealing key comes from the chip and not from the generator. Moving a disk to another chip would not show a key that is the
hash of a quote, so the test plays the chip and changes one bit of the key alone.

Not covered: the keys of phones' TLS connections and of the certificate authority, and the quality of the generator
inside the library that blinds tokens. Of that one we know only that 600 factors were large and different.

## Scale
Real uploads cannot be given chosen ids, and millions take too long to seal. So the test finds the bits in which
commands for equal records differ, and sets them itself. That needs no knowledge of the format, which was about to change.
With ids of 32 bits it counted 1,099,876 of 1,100,000. A single flipped bit shows ids of 64 bits, which no count could.

## A wrong guess
We expected the judge to see one day's noise in releases of two days, given 384 such numbers. It did not. It tested each job
alone, where there were too few, and all jobs together, where the honest releases of three days diluted them. It now also
groups releases by the number of days that they touch.

## Metrics
The test of equal schedules now compares every metric, and a list names those that depend on timing. A new metric is thus
compared unless somebody decides otherwise. `keys_made_today` had to join the list: it showed 0 in one run and 2 in
another, before any upload.
