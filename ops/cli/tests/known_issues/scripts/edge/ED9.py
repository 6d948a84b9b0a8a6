"""Strangers' HTTP/2 connections hold memory that the bound of 256 MiB never sees. In the control each makes one
request.
"""

import resource
import struct
from concurrent.futures import ThreadPoolExecutor
import contextlib
import os
import socket
import ssl
import time
from rig import Rig, memory_mb, run, say

CONNECTIONS = 6000
# The bound, the quarter by which it may be passed, and the 32 KiB that the code allows each connection.
ALLOWED_MB = 320 + CONNECTIONS * 32 // 1024


def frame(kind, flags, stream, payload=b""):
    return struct.pack(">I", len(payload))[1:] + struct.pack(">BBI", kind, flags, stream) + payload


def play(is_control):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    rig = Rig(test_clock=False)
    rig.up(job=False)
    context = ssl.create_default_context(cafile=rig.dir / "public/ca.pem")
    context.set_alpn_protocols(["h2"])
    head = b"\x02\x04HEAD\x87\x04\x0a/v1/view/0\x01\x01x"
    requests = b"".join(frame(1, 5, 2 * n + 1, head) for n in range(1 if is_control else 256))
    worst = 0
    for server in rig.all("relay", "front"):
        before, held = memory_mb(server), []

        def connect(_, server=server, held=held):
            with contextlib.suppress(OSError):
                plain = socket.create_connection((rig.address, server.ports[0]), 5)
                connection = context.wrap_socket(plain, server_hostname=rig.address)
                connection.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + frame(4, 0, 0) + requests)
                held.append(connection)

        for round in range(CONNECTIONS // 500):
            with ThreadPoolExecutor(8) as threads:
                list(threads.map(connect, range(500)))
            # One more request now and then keeps a connection open.
            for connection in held:
                with contextlib.suppress(OSError):
                    connection.sendall(frame(1, 5, 513 + 2 * round, head))
        time.sleep(1)
        grown, files = memory_mb(server, "VmRSS") - before, len(os.listdir(f"/proc/{server.process.pid}/fd"))
        say(
            f"{server}: {len(held)} connections sent {len(requests)} bytes each; "
            f"it has {files} files open, and grew by {grown} MiB"
        )
        worst = max(worst, grown)
        for connection in held:
            connection.close()
    return worst > ALLOWED_MB


run(play)
