"""The true totals of a release, from the records that were sealed, read as docs/protocol.md says aggregators do."""

from collections import defaultdict, namedtuple
from functools import lru_cache

from phone import counting, jobs

from .record import grouped

# Each maps a cohort to its columns. They differ only where the census was lost and an upload got no receipt.
Totals = namedtuple("Totals", "least most")


def cells(job, section):
    widths, caps, cohorts, before = counting.widths(job), jobs.caps(job), jobs.cohorts(job), 0
    for _ in range(job.max_cohorts):
        numbers = []
        for width in widths:
            section, number = divmod(section, 1 << width)
            numbers.append(number)
        place, *counts = numbers
        if not before < place <= cohorts:
            return
        before = place
        if any(counts) or not counts:
            yield place - counting.tag_offset(job), list(map(min, [1, *counts], caps))


def sections(record, upload):
    bits = int.from_bytes(bytes.fromhex(upload.record), "little")
    for name in map(bytes.hex, record.logged[upload.offer].value.jobs):
        job = record.jobs[name]
        bits, section = divmod(bits, 1 << job.max_cohorts * sum(counting.widths(job)))
        yield name, cells(job, section)


@lru_cache(maxsize=1)
def totals(record):
    """The Totals of each release that was served."""
    found = {window: Totals(*(empty_table(record.jobs[window.job]) for _ in range(2))) for window in record.releases}
    covering = grouped(((w, slot) for w in found for slot in w.slots), lambda pair: (pair[0].job, pair[1]))
    for name, upload in record.uploads.items():
        certain, possible = record.counted(name)
        if possible and upload.offer in record.logged:
            for job, its_cells in sections(record, upload):
                for cohort, columns in its_cells:
                    for window, _ in covering[job, upload.slot]:
                        for table in found[window][not certain :]:
                            table[cohort] = [a + b for a, b in zip(table[cohort], columns, strict=True)]
    return found


def empty_table(job):
    return defaultdict(lambda: [0] * len(jobs.caps(job)))
