"""The least that an app needs. It has two daily tasks, which it runs at times of their own:

    python app.py DEPLOYMENT/public FOLDER CREDENTIAL    fetches tokens
    python app.py DEPLOYMENT/public FOLDER               records a warning, and checks in

Put target/sdk/python in PYTHONPATH.
"""

import ssl
import sys
import urllib.request
from pathlib import Path

from tally_sdk import Action, Https, Outcome, Response, Tally, Value
from tally_sdk import seconds_until_next_check_in, seconds_until_retry


class Server(Https):
    def __init__(self, public, addresses, headers):
        self.url, self.headers = "https://" + (public / addresses).read_text().split()[0], headers
        self.tls = ssl.create_default_context(cafile=public / "ca.pem")

    def send(self, request):
        headers = {"Content-Type": request.content_type, **self.headers}
        message = urllib.request.Request(self.url + request.path, request.body, headers)
        with urllib.request.urlopen(message, timeout=30, context=self.tls) as answer:
            return Response(status=answer.status, body=answer.read(request.max_response_bytes))


class Front(Server):
    def __init__(self, public):
        super().__init__(public, "fronts.txt", {})


class Issuer(Server):
    def __init__(self, public, credential):
        super().__init__(public, "issuer.txt", {"Authorization": f"Bearer {credential}"})


def open_tally(public, folder):
    """Through the relay, if the deployment has one. A real app decides that when it is built."""
    trust = (public / "trust.toml").read_text()
    if (public / "relays.txt").read_text().split():
        return Tally.through_relay(folder, trust, Server(public, "relays.txt", {}))
    return Tally(folder, trust, Front(public))


def warn_and_check_in(tally):
    tally.describe({"region": Value.NAME("PT")})
    model = tally.update_model()
    warning = tally.record_warning({"model_version": Value.INTEGER(model.version)})
    tally.record_action(warning, Action.BLOCKED)
    return tally.check_in()


if __name__ == "__main__":
    public, folder, credential = Path(sys.argv[1]), sys.argv[2], sys.argv[3:]
    tally = open_tally(public, folder)
    result = tally.fetch_tokens(Issuer(public, *credential)) if credential else warn_and_check_in(tally)
    pause = seconds_until_retry(1) if result.outcome == Outcome.RETRY else seconds_until_next_check_in()
    print(f"{result.code}: {result.detail}. Run this again in {pause} s.")
    for upload in tally.history():
        print(upload.text)
