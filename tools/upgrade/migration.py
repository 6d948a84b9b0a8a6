"""The upgrade steps of CHANGELOG.md, from release 0.1 to nodes. Each is killed a few times before it may finish."""

import random
import shutil
import time
import tomllib
from collections.abc import Callable

from local_deployment import NEW, OLD_TALLY, LocalDeployment, demand

# A machine's first starts on the new release each end at a random moment within these times.
LIVES_S = (0.1, 0.4, 1.0)


def restart_everything(site: LocalDeployment, before_the_issuer: Callable[[], None]) -> None:
    site.insist("status")
    site.program = NEW / "tally"
    site.interrupt("migrate")
    for witness in named(site, "witness"):
        switch(site, witness)
        site.program = OLD_TALLY
        site.insist("status")
        site.program = NEW / "tally"
    switch(site, *named(site, "ledger"))
    switch(site, *named(site, "issuer"), while_stopped=before_the_issuer)
    site.insist("status")
    for name in named(site, "aggregator") + named(site, "front") + named(site, "relay"):
        switch(site, name)
        site.insist("status")
    print("Every machine runs the new `tally`.")


def make_nodes(site: LocalDeployment) -> None:
    site.interrupt(f"upgrade {NEW}/tally-aggregator --commit new --core segments")


def rotate_role_tokens(site: LocalDeployment) -> None:
    """After this, no link does without TLS."""
    for step in ("add", "switch", "retire"):
        site.interrupt(f"role-tokens {step}")
        site.update(*site.machines())
        site.restart(*site.machines())
    demand(b"without TLS" not in site.insist("status"), "links may still do without TLS")
    print("Every link needs TLS.")


def finish(site: LocalDeployment) -> None:
    site.interrupt("migrate --finish")
    site.update(*site.machines())
    print("The migration is finished.")


def remove_old_groups(site: LocalDeployment) -> None:
    for group in old_groups(site):
        site.insist(f"group drain {group} --wait")
        site.interrupt(f"group remove {group}")
    for name in site.running.keys() - site.machines():
        site.stop(name)
        shutil.rmtree(site.installed / name)
    demand(not old_groups(site), "the topology still has a Raft group")
    site.insist("status")
    print("Only nodes are left.")


def old_groups(site: LocalDeployment) -> list[int]:
    machines = tomllib.loads((site.folder / "tally-local/admin/topology.toml").read_text())["machine"]
    aggregators = [machine["aggregator"] for machine in machines if "aggregator" in machine]
    return sorted({it["group"] for it in aggregators if it.get("core") != "segments"})


def named(site: LocalDeployment, role: str) -> list[str]:
    return [name for name in site.machines() if name.startswith(role)]


def switch(site: LocalDeployment, *names: str, while_stopped: Callable[[], None] = lambda: None) -> None:
    """Restarts those machines together, on the new release."""
    site.update(*names)
    site.stop(*names)
    while_stopped()
    for life_s in LIVES_S:
        site.start()
        time.sleep(random.uniform(0, life_s))
        site.kill(*names)
    site.start()
