"""Devices with the SDK as it ships live through a week of faults and reinstalls. meters.py judges what they sent."""

import json
import math
import os
import shutil
import subprocess
import sys
import time
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import changes
import play
from harness import changes as commands
from harness import workload
from phone import jobs

DAYS, WARNINGS = 6, 4
EPSILON, DELTA = 0.9, 5e-11
REINSTALLS = ["reinstall", "reinstall twice a day", "new account", "new account twice a day", "new account, slow clock"]
PER_PHONE = [("uploads", 1, 0.4), ("warnings", WARNINGS // 2, 0.3), ("phones", 1, 0.29)]
LOSSES = ["lost upload", "lost receipt", "offline"]


def job(name: str, slots: range, columns: list[tuple[str, int, float]], **sample: object) -> dict[str, Any]:
    """Each column has a name, a cap, and what it would cost at its cap on every day, as a share of the budget."""
    counters = [workload.counter(column, cap) for column, cap, _ in columns[1:]]
    described: dict[str, Any] = workload.job(
        name, "warnings", slots, [workload.names("region", ["BR", "PT"])], counters, {24: "1"}, k=50
    )
    if sample:
        described["question"] = json.dumps(json.loads(described["question"]) | {"sample": sample})
    budget = SimpleNamespace(epsilon=EPSILON, delta=DELTA)
    terms, kinds = (
        SimpleNamespace(slots=slots, max_cohorts=1, budget=budget, counters=[SimpleNamespace(**it) for it in counters]),
        [],
    )
    for m in [1, 3]:
        variances = [math.ceil(m * DAYS * cap**2 / (jobs.rho(EPSILON, DELTA) * share)) for _, cap, share in columns]
        threshold = 50 * m + math.ceil(jobs.least_margin(terms, 0.5, variances[0]))
        calibration = {"variances": variances, "gate": 49 * m + 1, "threshold": threshold}
        kinds.append({"length": 24 * m, "share": "1/2", "calibrations": {m: calibration}})
    return described | {"budget": vars(budget), "releases": kinds}


class Device:
    runs_models = False

    def __init__(self, s: changes.Play, number: int, habit: str) -> None:
        self.s, self.number, self.habit, self.folder = s, number, habit, s.site.folder / f"devices/{number}"
        self.account, self.installation, self.clock_error_s = s.new_phone().account, 0, 0
        # This installation's uploads, by slot.
        self.uploads: dict[int, str] = {}
        self.folder.mkdir(parents=True)

    def reinstall(self) -> None:
        shutil.rmtree(self.folder / "app")
        self.installation, self.uploads = self.installation + 1, {}
        if "new account" in self.habit:
            # Neither the issuer nor the vault then stands in the way of a second budget.
            shutil.rmtree(self.folder / "vault", ignore_errors=True)
            self.account = self.s.new_phone().account
        self.clock_error_s = -30 * play.HOUR * ("slow clock" in self.habit)

    def launch(self, mishap: str = "", warnings: int = WARNINGS) -> dict[str, Any]:
        site = self.s.site
        orders = {"account": self.account, "mishap": mishap, "warnings": warnings, "earlier": [*self.uploads.values()]}
        orders |= {"has_consented": (self.folder / "app").exists(), "runs_models": self.runs_models}
        error_s = site.clock.now() + self.clock_error_s - int(time.time())
        variables = {
            "LD_PRELOAD": str(site.folder / "shim.so"),
            "MACHINE_FOLDER": str(self.folder),
            "CLOCK_ERROR_S": str(error_s),
        }
        command: list[Any] = [
            sys.executable,
            Path(__file__).with_name("device.py"),
            site.deployment / "public",
            self.folder,
            json.dumps(orders),
        ]
        said: dict[str, Any] = json.loads(
            subprocess.check_output(command, env=os.environ | variables | {"PYTHONPATH": "target/sdk/python"})
        )
        if not orders["has_consented"] or mishap == "opt-out":
            site.record("expected", rule="consent-comes-first", held=not said["unasked"], what="a request was made")
        if said["new"]:
            self.uploads[said["history"][0]["slot"]] = said["new"][0]
        facts = {"device": self.number, "installation": self.installation}
        site.record(
            "launched-for-models" if self.runs_models else "launched",
            **facts,
            warnings=warnings,
            mishap=mishap,
            code=said["code"],
            tokens=said["tokens"],
            new=said["new"],
        )
        for it in said["history"]:
            site.record("app-upload", **facts, upload=self.uploads[it["slot"]], **it)
        return said

    def live(self, day: int, is_struck: bool, loss: str) -> None:
        """An installation that follows a check-in can answer from the next day on, if at all."""
        mishap = {"losses": loss, "opt-out": "opt-out"}.get(self.habit, "") if is_struck else ""
        said = self.launch(mishap)
        is_saved = said["code"] == "saved" or mishap in LOSSES
        what = f"device {self.number} ({self.habit}) got `{said['tokens']}` and `{said['code']}` on day {day}"
        self.s.site.record("expected", rule="sdk-saves", held=is_saved, what=what)
        for _ in range((1 + ("twice" in self.habit)) * (is_struck and self.habit in REINSTALLS)):
            self.reinstall()
            code = self.launch()["code"]
            if "new account" not in self.habit:
                self.s.site.record(
                    "expected", rule="one-upload-a-day", held=code == "day-used", what=f"after a reinstall: {code}"
                )


def reinstalls(s: changes.Play) -> None:
    """D42. One job needs the meter, one needs it for its narrow counter alone, and two need none."""
    subprocess.run(["tools/build-sdk"], check=True)
    s.clock.set(s.clock.now(), speed=20)
    slots = range(start := (s.clock.slot() // 24 + 1) * 24, start + DAYS * 24)
    for described in [
        job("metered", slots, [("uploads", 1, 0.3), ("warnings", WARNINGS, 4)]),
        job("unmetered", slots, [("uploads", 1, 0.8), ("warnings", 4 * WARNINGS, 0.19)]),
        job(
            "sampled", slots, [("uploads", 1, 0.4), ("warnings", WARNINGS, 0.1), ("narrow", 2, 1.4)], narrow=["narrow"]
        ),
        job("per-phone", slots, PER_PHONE, mean=["phones"], unit={"warnings": 2}),
    ]:
        commands.create_job(s.site, described.copy)
    devices = [
        Device(s, n, habit) for n, habit in enumerate(["none", "opt-out", *REINSTALLS, "new account", *["losses"] * 4])
    ]
    with ThreadPoolExecutor(len(devices)) as pool:
        running: list[Future[Any]] = [pool.submit(device.launch, warnings=0) for device in devices]
        for day in range(DAYS + 1):
            s.cluster.wait_until("the apps end", lambda launches=running: all(it.done() for it in launches))
            for it in running:
                it.result()
            if day == DAYS:
                break
            s.clock.set((start + 24 * day + s.chance.randrange(22)) * play.HOUR, speed=20)
            s.expect(
                "time-stays-right", f"day {day} has come", lambda: s.witnessed_time() >= s.clock.slot() * play.HOUR, 30
            )
            # Every third day is spared, so that no event is given up.
            is_struck = [day % 3 < 2 if it.habit == "losses" else day > 0 and s.chance.random() < 0.7 for it in devices]
            running = [
                pool.submit(it.live, day, struck, s.chance.choice(LOSSES))
                for it, struck in zip(devices, is_struck, strict=True)
            ]
            done, undo = changes.strike(s, None)
            s.hold(2)
            undo()
            s.well(f"after {done}")
            if s.chance.random() < 0.5:
                s.restart(*s.all())
                s.well("after a power cut")
    s.clock.set(s.clock.now())


SCENARIOS = {f"reinstalls-{seed}": (reinstalls, {"start_hour": seed % 16, "days": 9}) for seed in range(1, 49)}
