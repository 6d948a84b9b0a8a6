"""The least that an app needs. It has two daily tasks, which it runs at times of their own, and it shows warnings:

    python app.py DEPLOYMENT/public FOLDER fetch-tokens CREDENTIAL
    python app.py DEPLOYMENT/public FOLDER check-in
    python app.py DEPLOYMENT/public FOLDER warn       records a warning, and uses no network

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
    trust, endorsers, schema = ((public / f"{name}.toml").read_text() for name in ["trust", "endorsers", "schema"])
    if (public / "relays.txt").read_text().split():
        return Tally.through_relay(folder, trust, endorsers, schema, Server(public, "relays.txt", {}))
    return Tally(folder, trust, endorsers, schema, Front(public))


def describe(tally, model):
    tally.describe(
        {
            "model_version": Value.INTEGER(model.version),
            "app_version": Value.INTEGER(6),
            "platform": Value.NAME("android"),
            "language": Value.NAME("pt"),
            "region": Value.NAME("PT"),
        }
    )
    tally.name_domains(True)  # only if the user has agreed


def warn(tally):
    """Nothing here touches the network: a request made now would tell the operator that there was a warning."""
    columns = {"link_category": Value.NAME("download"), "sender": Value.NAME("contact"), "score": Value.INTEGER(9)}
    tally.record_event("links_scanned", {})
    # The phone keeps only parcel-fee.example of this link, and only if the user has agreed to that.
    link = {"link_domain": Value.NAME("https://zoe.parcel-fee.example/pay"), "confidence": Value.INTEGER(934)}
    tally.record_action(tally.record_warning(columns | link), Action.REPORTED)
    del columns["score"]
    tally.record_event("scam_reports", columns | {"warned": Value.NAME("yes")})


def daily(tally, task):
    describe(tally, tally.update_model())
    result = task()
    pause = seconds_until_retry(1) if result.outcome == Outcome.RETRY else seconds_until_next_check_in()
    print(f"{result.code}: {result.detail}. Run this again in {pause} s.")


if __name__ == "__main__":
    public = Path(sys.argv[1])
    tally = open_tally(public, sys.argv[2])
    match sys.argv[3:]:
        case ["fetch-tokens", credential]:
            daily(tally, lambda: tally.fetch_tokens(Issuer(public, credential)))
        case ["check-in"]:
            daily(tally, tally.check_in)
            for upload in tally.history():
                print(upload.text)
        case ["warn"]:
            warn(tally)
        case _:
            sys.exit(__doc__)
