# AP9, PH9: an opt-out could be forgotten, or forged by damage

**Found by.** An independent test of `0a02a54c`, with the Python SDK against a running deployment.

**How it showed.** On a disk that could make no file, three phones of three were opted in again at the next launch. And a mark that was cut to nothing opted the user out, and wiped all events.

**Cause.** A refusal was an empty file, which needs a new inode, and is also a common form of damage.

**Fix.** Each choice is the name of a file, and a change is a rename. A state that cannot be emptied is removed.

**Test.** `ap9_` and `ph9_` in `sdk`.

**Cost, and what is left.** A mark of format 2 that is already empty still counts as a refusal.
