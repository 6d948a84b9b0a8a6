"""One phone of `tally sandbox`: sandboxed.py PUBLIC FOLDER sandbox|private WARNINGS"""

import sys

from events import Events
from tally_sdk import read_deployment

deployment = read_deployment(sys.argv[1])
events = Events(sys.argv[2], deployment.test_sandbox() if sys.argv[3] == "sandbox" else deployment)
events.tally.opt_in()
events.phone.describe(model_version=1, app_version=6, platform="android", language="pt", region="PT")
for _ in range(int(sys.argv[4])):
    events.warnings.record(link_category="download", sender="contact", score=9)
result = events.tally.check_in()
assert result.code == "saved", result.detail
assert events.tally.verification().is_for_tests
print(events.tally.history()[0].text)
