"""Usage: app.py PUBLIC FOLDER '[OPTIONS, STEPS]'. One launch of an app. It prints a line of JSON for each step."""

import hashlib
import json
import os
import signal
import sys
import threading
import time
from pathlib import Path

import tally_sdk as sdk
from events import Events

public, folder, (options, steps) = sys.argv[1], Path(sys.argv[2]), json.loads(sys.argv[3])
deployment, requests = sdk.read_deployment(public), []


class Network(sdk.Https):
    """The SDK's own HTTPS, with a note of each request. It can lose uploads or their receipts."""

    def __init__(self, inner, is_issuer=False):
        self.inner, self.is_issuer, self.mishap = inner, is_issuer, ""

    def send(self, request):
        note = {
            "path": request.path,
            "left": time.time(),
            "status": 0,
            "sha256": request.body and hashlib.sha256(request.body).hexdigest(),
        }
        requests.append(note)
        mishap = self.mishap if request.body is not None or self.mishap == "offline" else ""
        if mishap == "kill before":
            os.kill(os.getpid(), signal.SIGKILL)
        if mishap in ("offline", "no connection"):
            raise sdk.HttpsError.NotSent("no network")
        if mishap == "lost upload":
            raise sdk.HttpsError.NoResponse("the connection broke")
        response = self.inner.send(request)
        note.update(status=response.status, came=time.time())
        if response.status != 200:
            note["body"] = response.body[:200].decode(errors="replace")
        if mishap == "kill after":
            os.kill(os.getpid(), signal.SIGKILL)
        if mishap == "lost receipt":
            raise sdk.HttpsError.NoResponse("the connection broke")
        return response


network = Network(sdk.https(deployment))
issuer = sdk.issuer(deployment, (folder / "credential").read_text)
issuer = issuer and Network(issuer)
events = Events(str(folder / "app"), deployment, https=network, **options)
tally = events.tally


def ending(result):
    return result and {"code": result.code, "days_lost": getattr(result, "days_lost", 0), "detail": result.detail}


def describe(**columns):
    events.phone.describe(
        **dict(model_version=1, app_version=6, platform="android", language="pt", region="PT") | columns
    )


def warn(times=1, action=None, **columns):
    for _ in range(times):
        warning = events.warnings.record(**dict(link_category="download", sender="contact", score=9) | columns)
        if action:
            events.warnings.record_action(warning, sdk.Action[action.upper()])


def daily():
    work = tally.do_daily_work(issuer)
    return {
        "check_in": ending(work.check_in),
        "tokens": ending(work.tokens),
        "problem": work.problem,
        "next": work.seconds_until_next_run,
    }


def history():
    return [
        {
            "time": it.time,
            "delivery": it.delivery.name.lower(),
            "text": it.text,
            "told": {
                job.name: "declined" if job.declined else "held back" if job.held_back else job.counts
                for job in it.jobs
            },
        }
        for it in reversed(tally.history())
    ]


def fetch_in_background():
    (fetch := threading.Thread(target=tally.fetch_tokens, args=[issuer])).start()
    while not any(it["path"].startswith("/v1/token") for it in requests):
        assert fetch.is_alive(), "no token was due"
        time.sleep(0.05)
    (folder / "asking").touch()


def load_model():
    try:
        return tally.load_model().version
    except sdk.TallyError as error:
        return str(error)


STEPS = {
    "opt_in": lambda: tally.opt_in(),
    "opt_out": tally.opt_out,
    "describe": describe,
    "warn": warn,
    "scan": lambda times=1: [events.links_scanned.record() for _ in range(times)] and None,
    "domains": lambda on: tally.name_domains(on),
    "mishap": lambda what: setattr(network, "mishap", what),
    "fetch": lambda: ending(tally.fetch_tokens(issuer)),
    "fetch_in_background": fetch_in_background,
    "check_in": lambda: ending(tally.check_in()),
    "daily": daily,
    "history": history,
    "requests": lambda: requests,
    "errors": lambda: [[it.kind.name, it.count, it.message] for it in tally.recording_errors()],
    "update_model": lambda: tally.update_model().version,
    "load_model": load_model,
    "python": lambda code: eval(code),
}
for step in steps:
    name, arguments = (step, {}) if isinstance(step, str) else step
    print(json.dumps(STEPS[name](**arguments)), flush=True)
tally.flush()
