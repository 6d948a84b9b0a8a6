# A stalled log

## The problem
With standard error a full pipe, as when the system's journal hangs, a server blocked at its next log line. When one witness then stopped, all three nodes tried to say so, and froze together.

## Options
| | For | Against |
|---|---|---|
| `tracing-appender`'s lossy writer | One call, and well kept | It returns before the line is written. Release builds abort at a panic, so the lines just before a crash would be lost, and those are the ones that matter. Tests that read a log after an answer would race its thread |
| Set `O_NONBLOCK` | No thread | The flag is shared with every process that has the pipe. It does nothing for a file on a hung disk, and a line can be cut in half |
| `poll` before each write | No thread | Another process can fill the pipe in between |
| **A thread, which the caller waits for up to 100 ms** | A healthy log is as synchronous as before | About 50 lines of our own |

None was timed. A line costs two more switches of thread, and no check-in writes one.

After one line has taken 100 ms, callers no longer wait. Up to 1,024 lines queue, and the rest are counted in `tally_log_lines_dropped_total`. A reader that takes just under 100 ms for each line slows the threads that log by that much, which we accept.
A panic's message still goes straight to standard error.
