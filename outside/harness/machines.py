"""One node, started as the systemd unit starts it, and what can be done to its processes and its disk."""

import contextlib
import http.client
import os
import shutil
import signal
import subprocess
import time
from pathlib import Path

PORTS = {"aggregator": 3, "ledger": 2, "witness": 1, "front": 2, "relay": 2, "issuer": 2}
PUBLIC_ROLES = {"front", "relay", "issuer"}


class Machine:
    def __init__(self, tally, deployment, described):
        self.tally, self.name, self.address = tally, described["name"], described["address"]
        (self.role,) = PORTS.keys() & described.keys()
        first, self.group = described[self.role]["port"], described[self.role].get("group")
        self.ports = range(first, first + PORTS[self.role])
        self.folder = deployment / "machines" / self.name
        self.disk, self.backup = self.folder / "data", deployment.parent / "backups" / self.name
        self.process = None

    def start(self):
        command = [self.tally, "run", self.role, self.folder / f"{self.role}.toml"]
        with open(self.folder / "node.log", "ab") as log:
            self.process = subprocess.Popen(command, stdout=log, stderr=log, process_group=0)

    def signal(self, number):
        if process := self.process:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, number)

    def kill(self):
        """Returns once the node, and the aggregator that its chip launched, can write nothing more."""
        if self.process:
            self.signal(signal.SIGKILL)
            self.process.wait()
            while is_alive(self.process.pid):
                time.sleep(0.01)
            self.process = None

    def stop(self):
        self.process.terminate()
        self.process.wait(timeout=120)
        self.kill()

    def is_ready(self):
        port = self.ports[1 if self.role in PUBLIC_ROLES else 0]
        with contextlib.closing(http.client.HTTPConnection(self.address, port, timeout=5)) as connection:
            try:
                connection.request("GET", "/readyz")
                return connection.getresponse().status == 200
            except (OSError, http.client.HTTPException):
                return False

    def back_up(self):
        """Copies the disk as a volume's snapshot would: all at one moment."""
        shutil.rmtree(self.backup, ignore_errors=True)
        self.disk.mkdir(exist_ok=True)
        self.signal(signal.SIGSTOP)
        while is_alive(self.process.pid, unless="ZT"):
            time.sleep(0.01)
        shutil.copytree(self.disk, self.backup)
        self.signal(signal.SIGCONT)

    def empty_disk(self):
        shutil.rmtree(self.disk, ignore_errors=True)

    def old_disk(self):
        self.empty_disk()
        if self.backup.exists():
            shutil.copytree(self.backup, self.disk)

    def flip_a_bit(self, chance):
        files = sorted(path for path in self.disk.rglob("*") if path.is_file() and path.stat().st_size)
        if files:
            path = chance.choice(files)
            data = bytearray(path.read_bytes())
            data[chance.randrange(len(data))] ^= 1 << chance.randrange(8)
            path.write_bytes(data)


def is_alive(group, unless="Z"):
    """Whether any thread of a process group is in a state other than those."""
    for process in filter(str.isdigit, os.listdir("/proc")):
        with contextlib.suppress(OSError):
            if os.getpgid(int(process)) == group:
                for thread in Path(f"/proc/{process}/task").iterdir():
                    if (thread / "stat").read_text().rpartition(")")[2].split()[0] not in unless:
                        return True
    return False
