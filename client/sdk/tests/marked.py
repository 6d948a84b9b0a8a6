"""Checks in three times at a server that tries to mark the phone."""

import sys
import tempfile

from events import Events
from tally_sdk import read_deployment

tally = Events(tempfile.mkdtemp(), read_deployment(sys.argv[1])).tally
tally.opt_in()
for _ in range(3):
    print(tally.check_in().detail)
