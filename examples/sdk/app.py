"""The least that an app needs. App.kt is the same in Kotlin. See docs/sdk.md.

    app.py PUBLIC FOLDER daily-work CREDENTIAL      the one background task; it says when to run it again
    app.py PUBLIC FOLDER warn                       records a warning, and uses no network

To try it without waiting for the daily work's random moments:

    app.py PUBLIC FOLDER fetch-tokens CREDENTIAL
    app.py PUBLIC FOLDER check-in

PUBLIC is the deployment's public/ folder. FOLDER is where this phone keeps its files, and is made if it is missing.
CREDENTIAL is what `tally credential ACCOUNT` prints. Every task but `warn` opts in and describes the phone, so run one of them first.
"""

import sys

from events import Events  # made by `tally sdk generate python`
from tally_sdk import Action, issuer, read_deployment


def describe(events: Events) -> None:
    events.tally.opt_in()  # only when the user agrees; until then, nothing is recorded or sent
    try:
        model = events.tally.load_model()  # the daily work keeps it fresh
    except Exception:
        model = events.tally.update_model()  # the first launch has none
    events.phone.describe(model_version=model.version, app_version=6, platform="android", language="pt", region="PT")
    events.tally.name_domains(True)  # only if the user has agreed


def warn(events: Events) -> None:
    """Nothing here touches the network: a request made now would tell the operator that there was a warning."""
    events.links_scanned.record()
    # The phone keeps only parcel-fee.example of this link, and only if the user has agreed to that.
    link = "https://zoe.parcel-fee.example/pay"
    warning = events.warnings.record(
        link_category="download", sender="contact", score=9, confidence=934, link_domain=link
    )
    events.warnings.record_action(warning, Action.REPORTED)
    events.scam_reports.record(link_category="download", sender="contact", warned="yes")


def main(public: str, folder: str, *task: str) -> None:
    deployment = read_deployment(public)
    events = Events(folder, deployment)
    tally, account = events.tally, issuer(deployment, lambda: task[1])
    match task:
        case ["warn"]:
            warn(events)
        case ["daily-work", _]:
            describe(events)
            work = tally.do_daily_work(account)
            for result in filter(None, [work.tokens, work.check_in]):
                print(f"{result.code}: {result.detail}")
            print(f"Run this again in {work.seconds_until_next_run} s.")
        case ["fetch-tokens", _] if account:
            describe(events)
            result = tally.fetch_tokens(account)
            print(f"{result.code}: {result.detail}")
        case ["check-in"]:
            describe(events)
            result = tally.check_in()
            print(f"{result.code}: {result.detail}", *(upload.text for upload in tally.history()), sep="\n")
        case _:
            sys.exit(__doc__)
    tally.flush()  # because this process ends here
    # Recording never throws, so a refused row shows only here. These are for the developer: never send them anywhere.
    for error in tally.recording_errors():
        print(error.message, file=sys.stderr)


if __name__ == "__main__":
    main(*sys.argv[1:]) if len(sys.argv) > 3 else sys.exit(__doc__)
