"""Usage: far.py SEED

Prints a workload in which sites are far apart, and five roles fail in the same instant. Distance widens the gaps
between a batch's puts and its commit, so faults land inside them. Every third seed also rolls back a whole group.
"""

import random
import re
import sys
from pathlib import Path


def workload(seed: int) -> str:
    chance, faults = random.Random(seed), []
    for at in range(6, 100, 13):
        action = chance.choice(["kill", "pause", "isolate", "wipe-disk", "restore-old-disk"])
        length = chance.choice([0.5, 2, 5])
        roles = [chance.choice(["aggregator-leader", "aggregator"]), chance.choice(["ledger-leader", "ledger"])]
        for role in [*roles, "witness", "front", chance.choice(["issuer", "relay"])]:
            faults.append(
                f'at_s = {at}, action = "{action}", role = "{role}", for_s = {length}, age_s = 5, spare_majority = true'
            )
        if seed % 3 == 0 and at == 58:
            age = f"age_s = {chance.choice([0.3, 1, 3])}"
            faults.append(
                f'at_s = {at + 10}, action = "restore-old-disk", role = "aggregator", count = 3, {age}, for_s = 0.5'
            )
        elif chance.random() < 0.6:
            later, role = at + length + chance.choice([0.2, 0.7, 1.5]), chance.choice(["all", "aggregator", "witness"])
            faults.append(f'at_s = {later}, action = "kill-all", role = "{role}", for_s = 0.5')
    text = (Path(__file__).parent / "workloads/power.toml").read_text().split("\n", 1)[1]
    text = re.sub(r"seed = \d+", f"seed = {seed}\nbetween_sites_ms = {chance.choice([40, 80, 150])}", text)
    text = text.replace("timeout_ms = 1000", "timeout_ms = 3000")
    return re.sub(r"(?s)fault = \[.*?\n]", "fault = [\n" + "".join(f"  {{ {it} }},\n" for it in faults) + "]", text)


if __name__ == "__main__":
    print(workload(int(sys.argv[1])))
