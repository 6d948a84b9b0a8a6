"""One unreadable sector, in padding that never held a batch, stops all releases after a power cut from which another
node does not return.

`control` has no bad sector. `late` declares the node lost 20 s after the start, and not at once.
"""

import sys

import rig
from rig import Cluster, main, save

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
        phones, (sick, _, gone) = save(s, 20), s.all("aggregator")
        slot = phones[0].sealed.upload.slot
        file = max(
            (it for it in sick.disk.rglob("batches/*") if it.stat().st_size > 61 * 4096),
            key=lambda it: it.stat().st_mtime,
        )
        s.say(f"the block holds only zeros: {not any(file.read_bytes()[60 * 4096 : 61 * 4096])}")
        [m.kill() for m in s.all()]
        if not is_control:
            sick.sicken("sector", file.stat().st_ino & 0x7FFFFFFF)
        [m.start() for m in s.all() if m is not gone]
        s.hold(20 * ("late" in sys.argv))
        s.insist("machine", "lost", gone.name)
        s.hold(5)
        save(s, 5)
        s.clock.jump(3)
        release = s.until(lambda: s.release(slot), 70)
        s.say(
            f"the hour's release: {release and (release[0], len(release[1]))}. "
            f"Ready: {[m.is_ready() for m in s.all('aggregator')]}"
        )
        return not release


main(play)
