# Making it cheap to record an event

**The problem.** The phone's state is padded to 512 KiB, so that its size says nothing of the warnings (P7). Each recorded event rewrote all of it. That was
tolerable for a rare warning. Once apps could record every link that they scan, a hundred links a day meant 50 MB of writes.

| Option | Verdict |
|---|---|
| Append events to a file of their own | The file's size, and whether a write fails on a full disk, would follow from the events |
| A second file of a fixed size, overwritten in place | Sealing must empty it in the same atomic step that uses up the day, and opting out must wipe it. That needs a key or a counter shared by two files |
| **A fixed run of blocks at the end of the state file** | Chosen. Every write of the whole file empties the blocks, so sealing and wiping stay one atomic step |

The log has 64 blocks of 4 KiB. A call that records overwrites the next one, and the 65th writes the whole file. Over 260 calls with a restart before each, a call wrote
15.8 KiB on average, against 512. The price is a file of 772 KiB, which a check-in writes twice.

Three details keep a confirmed event from being lost:

- Each block has a checksum of its own, and a bad block does not hide the later ones. A failed sync can leave a block that is readable now and gone after a power cut.
- After a failed write of the whole file, the disk may hold either version. So the next change writes the whole file again.
- Overwriting a block also syncs the folder. An earlier process may have been killed between renaming the file and syncing that.

Opening the phone replays the log inside the fixed time that decoding the state already had, and the test of timing now wakes a phone with 60 blocks in use.

**What is left.** On a file system that copies on write, each block that is overwritten becomes an extent of its own. Reading or freeing the file may then take slightly
longer after a busy day, outside any fixed time. We have not measured that on a real phone.
