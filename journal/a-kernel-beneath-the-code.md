# A simulated kernel beneath unchanged code

## The problem
A fault schedule on real processes takes about three minutes of processor time, and its seed fixes only the faults, not what
they hit. A failure could not be replayed. An earlier trial had put `replica` alone under a simulator, and had at once found a stall
that hundreds of real runs had missed. We wanted the same for every role, with the existing judge.

The question was where to cut: at which seam real time, threads, sockets and files are replaced. Two facts weighed on it. Most crates
were being changed that very day, and Raft, disks and HTTP are soon to move out of the measured program. A seam that runs
through those crates would be in everybody's way, and would have to be cut twice.

## The options
Only the third was built. The others are judged from the trial and from reading.

1. **A module chosen by `cfg`**, through which all threads, files and sockets go, as in the trial. It is plain Rust, and portable. But the
   workspace would be compiled twice, the simulated build would not be the code that is tested elsewhere, and every new use of `std::fs`
   would be a silent leak. The trial changed 44 lines of one crate, and still left out pauses, clocks that differ, and `serving`, whose
   threads are its purpose.
2. **Replacing the C library's functions** in the simulator's binary, with Tokio's paused clock. That needs no second build. But
   `rustix` makes its system calls itself, and so would pass underneath. A paused clock belongs to one runtime, and each
   replica has two, and more threads besides. Threads and sockets would still need seams.
3. **Answering the system calls.** Linux can turn every system call of a thread into a signal. The handler is then a kernel, and
   threads, epoll, futexes, TCP and files are all ours. Nothing can leak, because a call that we do not know stops the run.
4. **Real processes under a tracer**, as Shadow and Hermit do. That would run the shipped binaries themselves. But every
   call and every turn would cross between processes, and a simulation could not be one cheap process.

We chose the third. The whole change to production code was to make one function of `chip` public. The price is about 2,800 lines of kernel,
all the unsafe code that this takes, and that it runs only on x86-64 Linux with glibc.

## Three things that one process shares
- **Thread-local variables.** Real threads that pass a baton would have their own, but each turn would wait for the host's scheduler,
  on a machine whose cores are all busy. So threads are coroutines, and each gets a copy of the C library's thread record, selected
  by the `fs` register. Swapping only the variables' bytes would be simpler, and wrong: `parking_lot` keeps pointers to them in a shared table.
- **Static variables.** A front keeps its random id in a static. Shared, it would make all fronts one, and a restarted front the same as
  before, which is just what rollback detection must tell apart. We could have forbidden statics, but nothing would enforce that.
  The simulator instead finds them in its own symbol table, and swaps them when it turns to another process.
- **AWS-LC's randomness**, which comes partly from the processor. The library has a hook for its own tests, and we use that. So even
  keys and ciphertexts repeat, and the lengths of signatures with them.

## Results
These are from the development profile, on a machine that was busy with builds.

| | |
|---|---|
| A deployment's seed: 46 simulated seconds, about 300 check-ins | about 4 s of processor time |
| A seed of replicas alone: about 30 simulated seconds | about 0.3 s |
| The first 60 seeds, each played twice, with addresses randomised as usual | all the same |

We had expected to hunt for leaks of nondeterminism, in hashers that draw on addresses above all. None showed.

One guess was wrong. At first every system call took 200 ns of simulated time, reading the clock included. Turning on openraft's log then changed
the run, because printing one of its instants reads the clock, and a failure vanished when we looked at it. Logging and reading the clock now take no time.

## Random faults are not enough
The trial's random schedules caught eight of its ten planted bugs. The two that they missed in 900 seeds make a cold start overlook a
machine that has only just joined. To do harm, that needs five faults in the right order, one of them within milliseconds. So a third of the rounds now set
up one such situation, and leave only the details to the seed.

| Planted bug | First failing seed, of replicas with every kind of round |
|---|---|
| A frame, a draft, a rename, a snapshot or an inherited frame is not synced; a vote is resumed | 4 or earlier, each |
| A cold start does not wait; a failed sync is ignored; a receipt comes before the sync | 6, 8, 18 |
| A cold start overlooks invited machines; it overlooks pending members | 17, 152 |

A witness that never syncs its rename survived 60 seeds of the deployment: the other witnesses cover for it, so no client sees harm. That is why a
seed also fails if a server leaves a file unsynced for good, or if a replica finds damage that no fault caused. An issuer that never syncs
the name of its register was like it: the judge caught that in one campaign, and missed it in the next.

## What the first campaigns found
Several thousand seeds were played while the simulator was being built. None showed a wrong answer, or an unexcused loss.

- Three stalls in recovery, which [have their own page](retired/a-cut-that-moves.md).
- A gap in the judge. When a group loses every disk, its next key may be offered only from the following slot, and the slot between is truthfully
  "not collected". The judge did not know that this settles the fate of the uploads that were sealed for it, and said that it had too little evidence.
- Mistakes in the simulator's own checks after a lost majority. It held a read to receipts that a reported loss had voided, and it failed a short run
  whose every slot was rightly reported lost.

After those were mended, seeds 3,001 to 4,500 all passed, at 2.5 s of processor time each, and so did 277 more that were aimed at lost majorities.
The slowest recovery took 5.7 s. The two slow ones that we read, in an earlier campaign, were the ledger's deliberate wait of 5 s after it has been refilled.

## The first 10,000 seeds
They were played at `3c3d74f`, in about eight minutes on 96 cores. 9,996 passed.

| Seed | What happened | What was done |
|---|---|---|
| 3793 | A replica went on saying that it lacked keys, after it had stopped needing them | Mended |
| 8704 | A failed sync left a record in the page cache alone. The replica restarted and built on it, and found a hole in its log after a later power cut | Mended: [see here](retired/a-failed-sync-and-the-page-cache.md) |
| 7918 | Every disk was wiped on hosts whose clocks were behind. An old disk then won a cold start, and the loss was taken for one already reported | Mended [in the aggregator](retired/one-rollback-costs-slots-once.md#what-it-relies-on). The replica scenario's own state machine has no ledger to consult, so it can still fail this way |
| 6238 | Two disks were wiped and the third was old, while one wiped machine was cut off. The other two started from the old disk and reported nothing | Open. No disk that answered knew of the lost commands, so `replica` alone cannot see this. An aggregator relies on its watermarks here, but the scenario still demands a report |

Seeds play differently after any change to the code, so `make simulate` may still end with one or two failures of these last two kinds.
