"""Accounts that keep asking for second tokens, all through an upgrade."""

import base64
import hashlib
import http.client
import json
import random
import shutil
import ssl
import subprocess
import threading
import tomllib
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field

from local_deployment import OLD_TALLY, LocalDeployment, demand, eventually

AT_ONCE = 4
COPYS_PORT = 19_001


@dataclass
class Account:
    """One account in one run of days."""

    credential: str
    path: str
    key_id: bytes
    # By the byte that fills the request.
    signatures: dict[int, bytes] = field(default_factory=dict)


class Accounts:
    """Within its `with` block, new accounts keep coming, and old ones keep returning with other requests."""

    def __init__(self, site: LocalDeployment) -> None:
        self.site, self.copy = site, site.folder / "old-issuer"
        self.tls = ssl.create_default_context(cafile=site.folder / "tally-local/public/ca.pem")
        self.addresses = (site.folder / "tally-local/public/issuer.txt").read_text().split()
        self.accounts: list[Account] = []
        self.old_issuer: subprocess.Popen[bytes] | None = None
        self.refused_by_the_copy = 0
        self.is_over, self.pool = threading.Event(), ThreadPoolExecutor(AT_ONCE)
        shutil.copytree(site.folder / "tally-local/machines/issuer-1", self.copy)

    def __enter__(self) -> "Accounts":
        self.askers = [self.pool.submit(self.keep_asking) for _ in range(AT_ONCE)]
        return self

    def __exit__(self, failure: object, *_: object) -> None:
        self.is_over.set()
        self.pool.shutdown()
        if self.old_issuer:
            self.old_issuer.kill()
            self.old_issuer.wait()
        for asker in self.askers:
            asker.result()
        if not failure:
            demand(self.refused_by_the_copy, "the copy of the old issuer was never asked")
            print(f"None of {len(self.accounts)} accounts got a second token, and 0.1's issuer stays shut out.")

    def lose_the_issuers_disk(self) -> None:
        """It goes to the copy, so the new issuer has only what the ledger and the witnesses kept."""
        self.served_by_0_1 = [account for account in self.accounts if account.signatures]
        (self.site.installed / "issuer-1/data").rename(self.copy / "data")

    def start_a_copy_of_the_old_issuer(self) -> None:
        config, host = self.copy / "issuer.toml", self.addresses[0].rpartition(":")[0]
        text = config.read_text()
        for port, name in enumerate(("listen", "listen_status"), COPYS_PORT):
            text = text.replace(tomllib.loads(text)[name], f"{host}:{port}")
        config.write_text(text)
        with (self.site.folder / "old-issuer.log").open("wb") as log:
            self.old_issuer = subprocess.Popen([OLD_TALLY, "run", "issuer", config], stdout=log, stderr=log)
        self.addresses.append(f"{host}:{COPYS_PORT}")

    def ask_all_again(self) -> None:
        def check(account: Account) -> None:
            (first,) = account.signatures
            for fill, status in [(first + 1, 409), (first, 200)]:
                answer = self.ask(self.addresses[0], account, fill)
                demand(answer == status, f"an account that 0.1 served got {answer}, and not {status}")

        demand(len(self.served_by_0_1) >= 20, "0.1 served too few accounts")
        with ThreadPoolExecutor(16) as pool:
            list(pool.map(lambda account: eventually(lambda: check(account)), self.served_by_0_1))
        print(f"The issuer knows all {len(self.served_by_0_1)} accounts that 0.1 served.")

    def keep_asking(self) -> None:
        while not self.is_over.wait(0.5):
            status, body = self.call(self.addresses[0], "/.well-known/private-token-issuer-directory")
            if status != 200:
                continue
            directory = json.loads(body)
            key_id = hashlib.sha256(base64.urlsafe_b64decode(directory["token-keys"][0]["token-key"])).digest()[-1:]
            command = [str(OLD_TALLY), "credential", f"account-{random.getrandbits(64)}"]
            credential = subprocess.check_output(command, cwd=self.site.folder, text=True).strip()
            new = Account(credential, directory["issuer-request-uri"], key_id)
            self.accounts.append(new)
            for account in (new, random.choice(self.accounts)):
                self.ask(random.choice(self.addresses), account, random.randrange(1, 4))

    def ask(self, address: str, account: Account, fill: int) -> int:
        """To an issuer, any number below the modulus is a blinded message."""
        request = b"\0\2" + account.key_id + bytes([fill]) * 256
        status, signature = self.call(address, account.path, request, account.credential)
        if address != self.addresses[0]:
            assert status != 200, "0.1's issuer has signed after the import"
            self.refused_by_the_copy += status == 503
        if status == 200:
            account.signatures.setdefault(fill, signature)
            assert account.signatures == {fill: signature}, "an account got a second token"
        return status

    def call(self, address: str, path: str, body: bytes | None = None, credential: str = "") -> tuple[int, bytes]:
        connection = http.client.HTTPSConnection(address, timeout=10, context=self.tls)
        try:
            connection.request("POST" if body else "GET", path, body, {"Authorization": f"Bearer {credential}"})
            answer = connection.getresponse()
            return answer.status, answer.read()
        except (OSError, http.client.HTTPException):
            return 0, b""
        finally:
            connection.close()
