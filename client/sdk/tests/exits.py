"""An app that exits just after it has stopped a run within a request: exits.py PUBLIC own|packaged|credential|daemon"""

import socket
import sys
import threading
import time
from pathlib import Path

from events import Events
from tally_sdk import Cancellation, Deployment, Https, HttpsError, deployment_files, https, issuer

stop = Cancellation()


class Busy(Https):
    """As a download does, it wants the interpreter again and again."""

    def send(self, request):
        stop.cancel()
        for _ in range(2000):
            time.sleep(0.001)
        raise HttpsError.NoResponse("it was too slow")


def hang():
    stop.cancel()
    threading.Event().wait()


class Watched(Https):
    def send(self, request):
        try:
            return (issuer(deployment, hang) if sys.argv[2] == "credential" else https(deployment)).send(request)
        except HttpsError.NoResponse as error:
            print(error.why)
            raise


def accept_and_say_nothing():
    with server.accept()[0] as connection:
        connection.recv(1)
        has_connected.set()
        hang()


has_connected = threading.Event()
server = socket.create_server(("127.0.0.1", 0))
threading.Thread(target=accept_and_say_nothing, daemon=True).start()
files = {name: Path(sys.argv[1], name).read_text() for name in deployment_files()}
deployment = Deployment(files | dict.fromkeys(["relays.txt", "issuer.txt"], f"127.0.0.1:{server.getsockname()[1]}"))
tally = Events(sys.argv[2], deployment, https=Busy() if sys.argv[2] == "own" else Watched()).tally
tally.opt_in()
tally.test_make_check_in_due()
if sys.argv[2] == "daemon":
    threading.Thread(target=tally.do_daily_work, daemon=True).start()
    has_connected.wait()
    # Until that thread sleeps in its socket.
    time.sleep(2)
else:
    print(tally.do_daily_work(cancellation=stop).check_in.code)
