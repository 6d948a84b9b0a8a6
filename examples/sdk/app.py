"""The least that an app needs: python app.py DEPLOYMENT/public FOLDER, with target/sdk/python in PYTHONPATH."""

import ssl
import sys
import urllib.request
from pathlib import Path

from tally_sdk import Action, Https, Outcome, Response, Tally, Value
from tally_sdk import seconds_until_next_check_in, seconds_until_retry


class Front(Https):
    def __init__(self, public):
        self.url = "https://" + (public / "fronts.txt").read_text().split()[0]
        self.tls = ssl.create_default_context(cafile=public / "ca.pem")

    def send(self, request):
        url = self.url + request.path
        with urllib.request.urlopen(url, request.body, timeout=30, context=self.tls) as answer:
            return Response(status=answer.status, body=answer.read(request.max_response_bytes))


if __name__ == "__main__":
    public, folder = Path(sys.argv[1]), sys.argv[2]
    tally = Tally(folder, (public / "trust.toml").read_text(), Front(public))
    tally.describe({"region": Value.NAME("PT")})

    model = tally.update_model()
    warning = tally.record_warning({"model_version": Value.INTEGER(model.version)})
    tally.record_action(warning, Action.BLOCKED)

    result = tally.check_in()
    pause = seconds_until_retry(1) if result.outcome == Outcome.RETRY else seconds_until_next_check_in()
    print(f"{result.code}: {result.detail}. Check in again in {pause} s.")
    for upload in tally.history():
        print(upload.text)
