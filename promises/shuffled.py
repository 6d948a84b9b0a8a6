"""Usage: shuffled.py WORKLOAD SEED

Prints that workload with a new seed, and with the same faults at the same times in another order.
"""

import random
import re
import sys
from pathlib import Path


def workload(text: str, seed: int) -> str:
    times = re.findall(r"at_s = [\d.]+", text)
    random.Random(seed).shuffle(times)
    text = re.sub(r"at_s = [\d.]+", lambda _: times.pop(), text)
    return re.sub(r"(?m)^seed = \d+", f"seed = {seed}", text)


if __name__ == "__main__":
    print(workload(Path(sys.argv[1]).read_text(), int(sys.argv[2])))
