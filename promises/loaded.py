"""Plays sicknesses, attacks and changes under the daily peak. The servers are those of play.py, and the phones those of `tally fleet`.

    unshare -rm target/outside-venv/bin/python promises/loaded.py SCENARIO      from the repository's root, after `tools/install outside`

With no scenario it lists them. Programs are in ${TALLY_BIN:-target/release}, and runs in ${TALLY_RUNS:-target/promises}.
The load is that of workloads/peak.toml: 3,000 check-ins a second with 20 jobs, which wants eight free cores.
A seed after the name, as in sick-disks-7, gives other phones, victims and orders. RATE sets another rate, for a trial. Both the fleet's judge and check.py read the record.
"""

import json
import os
import re
import shutil
import signal
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path

import attackers
import changes
import check as checker
import play as base
from harness import engineer
from harness.cluster import Stuck
from harness.site import Site

DAY, RATE, scenario = base.DAY, int(os.environ.get("RATE", 3000)), base.scenario
base.SCENARIOS.clear()
# The fleet brings credentials of its own, and checkpoints keep their real size.
base.configure = lambda machine: None
# Check-ins go on if, over so many seconds, this share of the rate is saved. One phone in sixteen needs the issuer.
WINDOW_S, SHARE = 3, 0.8
SET_UP_S = 15 + RATE // 100


class Play(changes.Play):
    def __init__(self, name, folder, tally):
        plain, self.seed = re.fullmatch(r"(.*?)(?:-(\d+))?", name).groups()
        options = base.SCENARIOS.setdefault(name, base.SCENARIOS[plain])[1]
        self.load_s, self.hour_s, is_proxied = options.pop("load_s"), options.pop("hour_s", 6), options.pop("proxied", False)
        on_tmpfs, options["start_hour"] = options.pop("tmpfs", False), 0
        super().__init__(name, folder, tally)
        self.commands, self.faults, self.flows, self.counts = [], [], [], []
        if not is_proxied:
            self.cluster.network.connect = lambda machines: None
        # A second relay, so that one may be sick.
        topology, deployment = folder / "topology.toml", self.site.deployment
        address = self.site.addresses("fronts")[0].split(":")[0]
        relay = f'\n[[machine]]\nname = "relay-2"\naddress = "{address}"\n[machine.relay]\nport = 7390\n'
        topology.write_text((deployment / "admin/topology.toml").read_text() + relay)
        shutil.rmtree(deployment)
        self.cluster.command("init", "--topology", topology, "--test-clock", self.clock.path).check_returncode()
        for machine in (deployment / "machines").iterdir():
            (machine / "clock-error").write_bytes(bytes(8))
            if on_tmpfs:
                (machine / "data").mkdir()
                subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1g", "none", machine / "data"], check=True)

    def workload(self):
        text = re.sub(r"(?s)\nfault = \[.*?\n]", "", (Path(__file__).parent / "workloads/peak.toml").read_text())
        phase = f"[{{ duration_s = {self.load_s}, rate = {RATE} }}]"
        for key, value in dict(phones=int(RATE * 25 * self.hour_s), days=self.load_s / self.hour_s / 24, drain_s=15, phase=phase).items():
            text = re.sub(rf"(?m)^{key} = .*", f"{key} = {value}", text)
        text = re.sub(r"(?m)^seed = .*", f"seed = {self.seed}", text) if self.seed else text
        (path := self.site.folder / "workload.toml").write_text(text)
        return path

    def play(self):
        """Returns whether the fleet's own judge passed the run."""
        folder, fleet = self.site.folder, None
        try:
            self.cluster.tend()
            self.cluster.insist("monitoring", folder / "monitor")
            self.cluster.insist("build", "publish", "--commit", "first")
            self.first_slot, self.start_at = self.clock.slot(), int(time.time()) + SET_UP_S
            self.began = time.monotonic() + self.start_at - time.time()
            command = [self.cluster.tally, "fleet", "--workload", self.workload(), "--start-at", str(self.start_at)]
            subprocess.run([*command, "--write-clock", self.clock.path], check=True)
            self.clock.share()
            self.clock.now = lambda: int(self.first_slot * 3600 + max(0, self.now_s()) * 3600 / self.hour_s)
            command += ["--deployment", self.site.deployment, "--history", folder / "history.jsonl", "--report", folder / "report.json"]
            with open(folder / "fleet.log", "w") as log:
                self.commands.append(fleet := subprocess.Popen(command, stdout=log, stderr=log, env=os.environ | {"TMPDIR": str(folder)}))
            self.hold(SET_UP_S)
            self.flows_again("at the start", "recovers-unaided", 10)
            self.script(self)
            self.expect("run-finishes", "the load outlasts the script", lambda: self.now_s() < self.load_s)
            while fleet.poll() is None:
                self.hold(1)
            self.say(f"the fleet exits with {fleet.returncode}")
        except Stuck as stuck:
            self.site.record("expected", rule="recovers-unaided", held=False, what=f"stuck, waiting until {stuck}")
        finally:
            self.cluster.shut_down()
            for process in self.commands:
                process.kill()
        return fleet and fleet.returncode == 0

    def now_s(self):
        return time.monotonic() - self.began

    def say(self, text):
        print(f"{self.now_s():6.1f} s, load {os.getloadavg()[0]:3.0f}, proxies {self.cluster.network.lag_s():.2f} s behind: {text}", flush=True)

    def is_flowing(self):
        """By the fronts' counts, which only pace the script. The phones' record is judged afterwards."""
        if not self.counts or self.now_s() > self.counts[-1][0] + 0.5:
            fronts = [front for front in self.all("front") if not front.is_paused]
            counts = {front: self.gauge(front, r'uploads_total\{outcome="receipt"\}') for front in fronts}
            self.counts.append((self.now_s(), counts))
        now, counts = self.counts[-1]
        then, before = next(((at, it) for at, it in reversed(self.counts) if at <= now - WINDOW_S), (now, {}))
        return sum(max(0, count - before[front]) for front, count in counts.items() if before.get(front)) > 0.9 * RATE * (now - then) > 0

    def flows_again(self, when, rule, within_s):
        self.counts.clear()
        if self.expect(rule, f"receipts keep up with check-ins {when}", self.is_flowing, within_s):
            self.flows.append((rule, self.counts[-1][0], when))

    def is_served(self, slot):
        reader = engineer.Engineer(self.site)
        for front in [front for front, machine in zip(reader.fronts, self.all("front")) if not machine.is_paused]:
            if "census" not in vars(self) and (listed := reader.call(front, "/api/jobs")).status == 200:
                self.census = next(job["id"] for job in json.loads(listed.body) if job["name"].startswith("each upload"))
            if "census" in vars(self) and reader.call(front, f"/api/jobs/{self.census}/releases/{slot}/{slot + 1}/raw").status == 200:
                return True

    def are_ready(self, when):
        self.expect("recovers-unaided", f"every node is ready {when}", lambda: all(machine.is_ready() for machine in self.all()), 40)

    def wrong_clock(self, machine, error_s):
        """Witnesses, the ledger, fronts and relays take the time from a plan. The others have only their real clocks."""
        if machine.name in self.clock.errors:
            self.wrong_clocks([machine], error_s)
        else:
            with open(machine.folder / "clock-error", "r+b") as file:
                file.write(error_s.to_bytes(8, sys.byteorder, signed=True))

    def pause(self, machine, is_paused):
        machine.is_paused = is_paused
        machine.signal(signal.SIGSTOP if is_paused else signal.SIGCONT)


base.Machine.is_paused = False

SICKNESSES = {
    "have hung disks": lambda s, machine: s.disk([machine], "hang"),
    "have failing syncs": lambda s, machine: s.disk([machine], "fail"),
    "have full disks": lambda s, machine: s.disk([machine], "full"),
    "cannot be dialled": lambda s, machine: s.cut(s.all(), [machine], calls_only=True),
    "cannot dial": lambda s, machine: s.cut([machine], s.all(), calls_only=True),
    "are 30 days ahead": lambda s, machine: s.wrong_clock(machine, 30 * DAY),
    "are 30 days behind": lambda s, machine: s.wrong_clock(machine, -30 * DAY),
    "are frozen": lambda s, machine: s.pause(machine, True),
}


def sicken(s, *sicknesses):
    """Each strikes four roles at once, and then the other four. While it lasts, a release must come and receipts keep up, within a minute."""
    for sickness in s.chance.sample(sicknesses, len(sicknesses)) if s.seed else sicknesses:
        for number in range(2):
            group, ledger = s.ranked("aggregator"), s.ranked("ledger")
            if number == 0:
                victims = {"the group's leader": group[0], "a ledger follower": ledger[1], "a witness": s.chance.choice(s.all("witness"))}
                victims["a front"] = s.chance.choice(s.all("front"))
            else:
                victims = {"a group's follower": group[1], "the ledger's leader": ledger[0], "a relay": s.chance.choice(s.all("relay"))}
                victims["the issuer"] = s.all("issuer")[0]
            began, when = s.now_s(), f"while {', '.join(victims)} {sickness}"
            s.say(f"{[machine.name for machine in victims.values()]} {sickness}")
            for machine in victims.values():
                SICKNESSES[sickness](s, machine)
            slot = s.clock.slot()
            s.expect("minority-costs-little", f"the hour in which it began is released {when}", lambda: s.is_served(slot), 60)
            # A replica gives a hung disk ten seconds.
            s.hold(began + 9 - s.now_s())
            s.flows_again(when, "minority-costs-little", max(WINDOW_S + 1, round(began + 60 - s.now_s())))
            s.heal()
            s.disk(victims.values(), None)
            for machine in victims.values():
                s.wrong_clock(machine, 0)
                s.pause(machine, False)
            s.faults.append([began, s.now_s(), sickness])
            s.are_ready("afterwards")
    s.flows_again("at the end", "recovers-unaided", 30)


@scenario(load_s=140, tmpfs=True)
def sick_disks(s):
    sicken(s, "have hung disks", "have failing syncs", "have full disks")


@scenario(load_s=130, proxied=True)
def sick_links(s):
    """Only servers' calls are cut. A relay or an issuer that phones cannot dial is played by freezing it, in `sick-clocks`."""
    sicken(s, "cannot be dialled", "cannot dial")


@scenario(load_s=140)
def sick_clocks(s):
    sicken(s, "are 30 days ahead", "are 30 days behind", "are frozen")


@scenario(load_s=110)
def attacks(s):
    """Three waves. Check-ins must keep up in every part of each, a release must come, and no node may grow by a gigabyte and a half."""
    megabytes = lambda machine, field: int(re.search(rf"{field}:\s+(\d+)", Path(f"/proc/{machine.process.pid}/status").read_text())[1]) >> 10
    before = {machine: megabytes(machine, "VmRSS") for machine in s.all()}
    for wave in [
        [attackers.untaken_answers, attackers.unfinished_requests, attackers.repeated_endorsements],
        [attackers.witness_bursts, attackers.growing_sql, attackers.endless_endorsements],
        [attackers.long_lists, attackers.untaken_blobs],
    ]:
        began, slot, when = s.now_s(), s.clock.slot(), f"under {', '.join(how.__name__ for how in wave)}"
        processes = [s.processes.Process(target=attackers.attack, args=(Site(s.site.folder), how, 24)) for how in wave]
        for process in processes:
            process.start()
        s.commands += processes
        s.expect("attacks-stop-nothing", f"a release comes {when}", lambda: s.is_served(slot), 24)
        s.cluster.wait_until("the attackers stop", lambda: not any(process.is_alive() for process in processes))
        s.expect("run-finishes", "every attack was made", lambda: not any(process.exitcode for process in processes))
        s.flows += [("attacks-stop-nothing", at, when) for at in range(int(began) + WINDOW_S, int(s.now_s()))]
    grown = {machine.name: megabytes(machine, "VmHWM") - rss for machine, rss in before.items()}
    s.expect("memory-is-bounded", f"no node has grown by 1,536 MB {grown}", lambda: max(grown.values()) < 1536)
    s.are_ready("afterwards")
    s.flows_again("afterwards", "recovers-unaided", 10)


@scenario(load_s=130, hour_s=2)
def peak_changes(s):
    """An upgrade, a new group, new weights and three new machines, each with faults in its middle. The new groups serve from 96 s."""
    for words in [["upgrade", s.new_build(), "--commit", "next"], ["group", "add"], ["group", "weigh", "0=70", "1=130"]]:
        began, finish = s.now_s(), s.attempt(*words)
        s.hold(s.chance.choice([0.1, 0.4]))
        s.restart(s.ranked("aggregator")[0], s.ranked("ledger")[0])
        status, text = finish()
        s.expect("commands-work", f"`tally {words[0]}` ends well {text * (status != 0)}", lambda: status == 0)
        s.faults.append([began, s.now_s(), "change"])
        s.are_ready("afterwards")
        s.flows_again("afterwards", "recovers-unaided", 30)
    for at_s, role, group in [(0, "aggregator", 0), (0, "ledger", 0), (97, "aggregator", 1)]:
        s.hold(at_s - s.now_s())
        began = s.now_s()
        s.kill(leader := s.ranked(role, group)[0])
        s.replace(leader, declare=True)
        s.start(leader)
        s.faults.append([began, s.now_s(), "replace"])
        s.are_ready(f"with the new {leader.name}")
        s.flows_again(f"with the new {leader.name}", "recovers-unaided", 30)
    slot = s.clock.slot()
    s.expect("recovers-unaided", "the new groups release an hour", lambda: s.is_served(slot), 20)


def judge(s):
    """Adds what the script did and saw to the phones' record."""
    folder = s.site.folder
    r = checker.from_fleet(next(iter(json.loads(line).items())) for line in (folder / "history.jsonl").open())
    events = [json.loads(line) for file in (folder / "record").glob("*.jsonl") for line in file.read_text().splitlines()]
    r.faults, r.load = s.faults, (0, s.load_s)
    r.extra += [(e["rule"], e["held"], e["what"]) for e in events if e["event"] == "expected"]
    r.extra += [("no-crash", e["was_expected"], f"{e['machine']} exited with {e['status']}") for e in events if e["event"] == "exit"]
    tenths = Counter(int(u.heard["saved"] * 10) for u in r.uploads.values() if u.phone is not None and "saved" in u.heard)
    for rule, at, when in s.flows:
        rate = sum(tenths[int(at * 10) - back] for back in range(10 * WINDOW_S)) / WINDOW_S
        r.extra.append((rule, rate >= SHARE * RATE, f"{rate:.0f} uploads a second were saved up to {at:.0f} s, {when}"))
    print("saved in each second:", *[sum(tenths[10 * second + tenth] for tenth in range(10)) for second in range(s.load_s)])
    return checker.tell(folder.name, r)


def main(names):
    if len(names) != 1:
        sys.exit(f"{__doc__}\nScenarios: {' '.join(base.SCENARIOS)}")
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    folder = Path(os.environ.get("TALLY_RUNS", "target/promises")).absolute() / names[0]
    shutil.rmtree(folder, ignore_errors=True)
    play = Play(names[0], folder, Path(os.environ.get("TALLY_BIN", "target/release")).absolute() / "tally")
    has_passed = play.play()
    print((folder / "fleet.log").read_text())
    return judge(play) or not has_passed


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))
