"""An app's own tests, as the generated Python allows them. They need no server.

The argument is a deployment's public folder.
"""

import sys
import tempfile
import unittest
from pathlib import Path
from typing import Any, get_args

import awkward
from events import Events, PhoneRow, WarningsRow
from tally_sdk import Action, read_deployment

DEPLOYMENT = read_deployment(sys.argv[1])


class TypedCalls(unittest.TestCase):
    def setUp(self) -> None:
        self.events = Events(tempfile.mkdtemp(), DEPLOYMENT)
        self.events.tally.opt_in()
        self.events.phone.describe(model_version=2, app_version=6, platform="ios", language="pt", region="IN")

    def test_a_test_reads_back_what_the_app_recorded(self) -> None:
        warnings = self.events.warnings
        self.events.tally.name_domains(True)
        first = warnings.record(link_category="other", sender="group", score=7, link_domain="https://a.b.example/c")
        # An unpaired surrogate, which a message can hold and UTF-8 cannot.
        warnings.record(link_category="other", sender="contact", score=5, confidence=512, link_domain="\ud800")
        warnings.record_action(first, Action.BLOCKED)
        self.events.links_scanned.record()

        phone = PhoneRow(model_version=2, app_version=6, platform="ios", language="pt", region="IN")
        self.assertEqual(self.events.phone.test_row(), phone)
        expected = [
            WarningsRow(link_category="other", sender="group", score=7, link_domain="b.example", action=Action.BLOCKED),
            WarningsRow(link_category="other", sender="contact", score=5, confidence=512),
        ]
        self.assertEqual(warnings.test_rows(), expected)
        self.assertEqual((len(self.events.links_scanned.test_rows()), self.events.scam_reports.test_rows()), (1, []))

    def test_a_test_sees_what_a_job_would_be_told(self) -> None:
        def counts(name: str) -> list[str]:
            return sorted(self.events.tally.test_counts(Path(name).read_bytes()))

        self.assertEqual(counts("sender.job"), [])
        for score in range(5, 9):
            self.events.warnings.record(link_category="other", sender="group", score=score)
        self.events.warnings.record(link_category="other", sender="contact", score=9)
        for _ in range(2):
            self.assertEqual(counts("sender.job"), ["sender contact: seen 1", "sender group: seen 2"])
        self.assertRegex(counts("day.job")[0], r"^event_date \d: seen \d")
        self.assertRaisesRegex(Exception, "naming those is turned off", counts, "domains.job")
        self.assertRaisesRegex(Exception, "not what `tally sdk job` writes", counts, "day.sql")

    def test_a_refused_row_raises_only_in_the_test(self) -> None:
        mistakes: list[Any] = [10, 2**70, 7.5, "7", None, object()]
        for score in mistakes:
            self.events.warnings.record(link_category="other", sender="group", score=score)
        self.assertEqual(sum(error.count for error in self.events.tally.recording_errors()), len(mistakes))
        self.assertRaisesRegex(Exception, "score must be an integer from 5 to 9", self.events.warnings.test_rows)

    def test_awkward_names_mean_what_the_schema_says(self) -> None:
        events = awkward.Events(tempfile.mkdtemp(), DEPLOYMENT)
        events.tally.opt_in()
        for value in get_args(awkward.String_):
            events.phone.describe(string=value)
            self.assertEqual(events.phone.test_row().string, value)
        events.class_.record(in_=-9_000_000_000, tally_="none")
        self.assertEqual([(row.in_, row.tally_) for row in events.class_.test_rows()], [(-9_000_000_000, "none")])


unittest.main(argv=sys.argv[:1])
