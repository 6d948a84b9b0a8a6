"""PR4. A front that is cut off from the ledger admits people by sign-in settings of any age, though it refuses API
tokens after a minute."""

import contextlib
import re
import socket
import threading
import time

from provider import Provider
from rig import IS_CONTROL, START, UPLOADS, Cluster, main, phone, sql


class Link:
    """Passes connections on to one of this cluster's servers, until it is cut."""

    def __init__(self, to):
        self.listener, self.to, self.open, self.is_cut = socket.create_server(("127.0.0.1", 0)), to, [], False
        self.address = f"127.0.0.1:{self.listener.getsockname()[1]}"
        threading.Thread(target=self.serve, daemon=True).start()

    def serve(self):
        while True:
            near, _ = self.listener.accept()
            with contextlib.suppress(OSError):
                if not self.is_cut:
                    far = socket.create_connection(self.to)
                    self.open += near, far
                    for ends in ((near, far), (far, near)):
                        ends[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                        threading.Thread(target=self.pump, args=ends, daemon=True).start()
                    continue
            near.close()

    def pump(self, source, sink):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                sink.sendall(data)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)

    def cut(self):
        self.is_cut = True
        for it in self.open:
            with contextlib.suppress(OSError):
                it.shutdown(socket.SHUT_RDWR)


def shows_the_bug(folder):
    cluster, provider = Cluster(folder), Provider(folder)
    links, settings = (
        [Link((it.address, it.ports[0])) for it in cluster.all("ledger")],
        cluster.all("front")[1].folder / "front.toml",
    )
    text = settings.read_text()
    for link in links:
        text = text.replace('"%s:%d"' % link.to, f'"{link.address}"')  # noqa: UP031
    settings.write_text(text)
    with cluster:
        (folder / "config.toml").write_text(
            cluster.tally("config", "show") + provider.settings(staff="reader", contractors="reader")
        )
        cluster.tally("config", "apply", "config.toml")
        token = cluster.team("safety", 80)
        cluster.tally("team", "set", "safety", "--groups", "staff", "contractors")
        cluster.create("private", sql(UPLOADS, "epsilon = 1, days = 2, readers = ''"), token)
        cluster.upload(START + 2, [phone()] * 500)
        cluster.release(START + 24, "private")

        def read(front, token):
            status, answer = cluster.call(f"/api/jobs/private/releases/{START}/{START + 24}", token=token, front=front)
            return status, answer.get("code") or [row["estimates"][0]["value"] for row in answer["rows"]]

        cluster.until("both fronts", lambda: all(read(at, provider.token("contractors"))[0] == 200 for at in (0, 1)))
        for link in [] if IS_CONTROL else links:
            link.cut()
        # The contractors lose their team and their role, and a token is revoked.
        cluster.shown("team", "set", "safety", "--groups", "staff")
        (folder / "config.toml").write_text(re.sub(r"contractors = .*\n", "", cluster.tally("config", "show")))
        cluster.shown("config", "apply", "config.toml")
        cluster.shown("token", "revoke", "safety")
        began = time.monotonic()
        for seconds in (5,) if IS_CONTROL else (5, 70, 130):
            time.sleep(max(0, began + seconds - time.monotonic()))
            for at in (0, 1):
                by_token, by_sign_in = read(at, token), read(at, provider.token("contractors"))
                print(
                    f"After {seconds} s, at front-{at + 1}: the revoked token gets "
                    f"{by_token}, and a contractor who signs in now {by_sign_in}"
                )
        return by_sign_in[0] == 200


main(shows_the_bug)
