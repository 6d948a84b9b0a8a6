"""One unreadable sector on one node, in padding that never held a batch, stops all releases after every machine
restarts.

`control`: the same restart with no bad sector. `one`: only that node restarts. `two`: it and one other restart.
`nodes`: the three nodes restart, and no keeper.
"""

import sys

import rig
from rig import Cluster, main, save

# Reads fail if they touch one block of the file whose inode is state[1].
rig.DISK["sector"] = -1
rig.SHIM = rig.SHIM.replace(
    "ssize_t pread64(int f, void *b, size_t n, off64_t at) { return",
    """
static int bad_sector(int f, size_t n, off64_t at) {
    struct stat of;
    return state[0] == -1 && !fstat(f, &of) && (int)(of.st_ino & 0x7fffffff) == state[1]
        && at <= BAD && BAD < at + (off64_t)n;
}
ssize_t pread64(int f, void *b, size_t n, off64_t at) { if (bad_sector(f, n, at)) return errno = EIO, -1; return""",
).replace("#include <unistd.h>", "#include <unistd.h>\n#include <sys/stat.h>\n#define BAD (60 * 4096)")


def play(is_control):
    with Cluster() as s:
        s.set_up()
        s.arrive(0.01)
        phones, nodes = save(s, 10), s.all("aggregator")
        slot = phones[0].sealed.upload.slot
        sick, file = max(
            ((m, it) for m in nodes for it in m.disk.rglob("batches/*") if it.stat().st_size > 61 * 4096),
            key=lambda it: it[1].stat().st_mtime,
        )
        s.say(
            f"{sick}: the block at {60 * 4096} of {file.name} holds only "
            f"zeros: {not any(file.read_bytes()[60 * 4096 : 61 * 4096])}"
        )
        others = [m for m in nodes if m is not sick]
        victims = (
            [sick]
            if "one" in sys.argv
            else [sick, others[0]]
            if "two" in sys.argv
            else nodes
            if "nodes" in sys.argv
            else s.all()
        )
        [m.kill() for m in victims]
        if not is_control:
            sick.sicken("sector", file.stat().st_ino & 0x7FFFFFFF)
        [m.start() for m in victims]
        s.hold(5)
        phones += save(s, 5)
        s.arrive(1)
        later = save(s, 5)[0].sealed.upload.slot
        s.clock.jump(3)
        first = s.until(lambda: s.release(slot), 45)
        second = s.until(lambda: s.release(later), 5)
        s.say(
            f"the hour's release: {first and (first[0], len(first[1]))}. The next hour's: "
            f"{second and (second[0], len(second[1]))}. Ready: {[m.is_ready() for m in nodes]}"
        )
        if not first:
            s.say(s.status()[1])
        return not first or not second


main(play)
