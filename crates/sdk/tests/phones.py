"""The Python binding against a real cluster. `crates/cli/tests/commands/sdk.rs` runs it, and reads the release.

Arguments: the deployment's public folder, and the size of the crowd.
"""

import os
import signal
import sys
import tempfile
import time
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from app import Front
from tally_sdk import Action, Delivery, Outcome, Response, Tally, TallyError, Value

PUBLIC, CROWD = Path(sys.argv[1]), int(sys.argv[2])
TRUST, ENDORSERS, SCHEMA = ((PUBLIC / f"{name}.toml").read_text() for name in ["trust", "endorsers", "schema"])
PHONE = {"model_version": 2, "app_version": 6, "platform": "ios", "language": "pt", "region": "PT"}
WARNING = {"link_category": "shortener", "sender": "stranger", "score": 7}


class Meddler(Front):
    """Passes each response through `meddle`, and keeps the uploads."""

    def __init__(self, meddle=lambda request, response: response):
        super().__init__(PUBLIC)
        self.meddle, self.uploads = meddle, []

    def send(self, request):
        if request.body is not None:
            self.uploads.append(request.body)
        return self.meddle(request, super().send(request))


def lose_receipts(request, response):
    if request.body is not None:
        raise ConnectionResetError
    return response


def columns(values):
    """Those that are `None` are left out."""
    value = lambda it: Value.NAME(it) if isinstance(it, str) else Value.INTEGER(it)
    return {name: value(it) for name, it in values.items() if it is not None}


def warn(tally, region, times):
    tally.describe(columns(PHONE | {"region": region}))
    return [tally.record_warning(columns(WARNING)) for _ in range(times)]


def persist(attempt, is_done):
    deadline = time.monotonic() + 120
    while not is_done(result := attempt()):
        assert time.monotonic() < deadline, result
        time.sleep(0.1)
    return result


def check_in(tally):
    return persist(tally.check_in, lambda result: result.outcome != Outcome.RETRY)


class Phones(unittest.TestCase):
    def setUp(self):
        self.folder = tempfile.mkdtemp()

    def test_a_crowd_that_loses_receipts_and_restarts(self):
        """Each adds one upload, two warnings and one report to PT, which the release must show."""

        def live(_):
            folder, lossy, honest = tempfile.mkdtemp(), Meddler(lose_receipts), Meddler()
            tally = Tally(folder, TRUST, ENDORSERS, SCHEMA, lossy)
            self.assertTrue(tally.record_action(warn(tally, "PT", 3)[0], Action.REPORTED))
            self.assertEqual(persist(tally.check_in, lambda _: lossy.uploads).code, "unanswered")
            del tally
            self.assertEqual(check_in(Tally(folder, TRUST, ENDORSERS, SCHEMA, honest)).code, "saved")
            self.assertEqual(set(honest.uploads), set(lossy.uploads))

        # A check-in spends most of its time waiting.
        with ThreadPoolExecutor(20) as pool:
            list(pool.map(live, range(CROWD)))

    def test_a_process_killed_while_it_sends_has_the_upload_in_its_history(self):
        def die(request, response):
            return response if request.body is None else os.kill(os.getpid(), signal.SIGKILL)

        if (child := os.fork()) == 0:
            try:
                tally = Tally(self.folder, TRUST, ENDORSERS, SCHEMA, Meddler(die))
                warn(tally, "BR", 1)
                check_in(tally)
            finally:
                os._exit(1)
        self.assertEqual(os.waitpid(child, 0)[1], signal.SIGKILL)
        tally = Tally(self.folder, TRUST, ENDORSERS, SCHEMA, Meddler())
        self.assertEqual([upload.delivery for upload in tally.history()], [Delivery.UNCONFIRMED])
        self.assertEqual(check_in(tally).code, "saved")
        self.assertEqual([upload.delivery for upload in tally.history()], [Delivery.SAVED])

    def test_the_history_says_what_was_sent_to_whom_and_why(self):
        tally = Tally(self.folder, TRUST, ENDORSERS, SCHEMA, Meddler())
        warning = warn(tally, "BR", 3)[0]
        self.assertEqual(check_in(tally).code, "saved")
        self.assertFalse(tally.record_action(warning, Action.BLOCKED))
        self.assertEqual(check_in(tally).code, "day-used")
        [upload] = tally.history()
        self.assertEqual([build.commit for build in upload.builds], ["abc123"])
        jobs = {job.name: (job.declined, job.counts) for job in upload.jobs}
        capped = "model_version 2, region BR: warnings 2, reported 0"
        self.assertEqual(jobs, {"modest": (False, [capped]), "greedy": (True, [])})
        for words in [capped, "counted once", upload.builds[0].measurement[:8], "refused to answer", "50 phones"]:
            self.assertIn(words, upload.text)

    def test_what_the_schema_does_not_allow_is_refused_and_not_kept(self):
        tally = Tally(self.folder, TRUST, ENDORSERS, SCHEMA, Meddler())
        self.assertRaisesRegex(TallyError.Column, "describe the phone first", tally.record_warning, columns(WARNING))
        tally.describe(columns(PHONE))
        for call, row, mistake, words in [
            (tally.describe, PHONE, {"regoin": "PT"}, "regoin is not a column.*region"),
            (tally.describe, PHONE, {"sender": "contact"}, "sender is not a column"),
            (tally.describe, PHONE, {"region": "Portugal"}, "region must be one of the schema's 250 names"),
            (tally.describe, PHONE, {"region": None}, "region is missing"),
            (tally.record_warning, WARNING, {"action": "blocked"}, "action is not a column"),
            (tally.record_warning, WARNING, {"model_version": 17}, "an integer from 1 to 16"),
            (tally.record_warning, WARNING, {"model_version": "2"}, "an integer from 1 to 16"),
            (tally.record_warning, WARNING, {"sender": 0}, "one of the names stranger, group"),
            (tally.record_warning, WARNING, {"link_category": None}, "link_category is missing"),
        ]:
            self.assertRaisesRegex(TallyError.Column, words, call, columns(row | mistake))
        self.assertEqual(check_in(tally).code, "saved")
        self.assertEqual([job.counts for job in tally.history()[0].jobs], [[], []])

        lenient = SCHEMA.replace('name = "sender"', 'name = "sender"\noptional = true')
        tally = Tally(tempfile.mkdtemp(), TRUST, ENDORSERS, lenient, Meddler())
        tally.record_warning(columns(PHONE | WARNING | {"sender": None}))
        self.assertRaises(TallyError.Schema, Tally, tempfile.mkdtemp(), TRUST, ENDORSERS, "nonsense", Meddler())

    def test_a_warning_that_is_being_recorded_does_not_delay_a_check_in(self):
        """The lock is waited for in a fixed time, so each request comes at least that long after the last response."""
        times = []
        tally = Tally(self.folder, TRUST, ENDORSERS, SCHEMA, Meddler(lambda _, response: times.append(time.monotonic()) or response))
        began = time.monotonic()
        tally.update_model()
        self.assertGreater(times[0] - began, 0.15)
        self.assertGreater(time.monotonic() - times[-1], 0.15)

    def test_opting_out_in_the_middle_of_a_check_in_sends_nothing(self):
        front = Meddler(lambda request, response: tally.opt_out() or response)
        tally = Tally(self.folder, TRUST, ENDORSERS, SCHEMA, front)
        warn(tally, "BR", 1)
        self.assertEqual((check_in(tally).code, front.uploads), ("opted-out", []))

    def test_opting_out_wipes_and_lasts(self):
        def holds_counts():
            return any(b"region" in file.read_bytes() for file in Path(self.folder).iterdir())

        tally = Tally(self.folder, TRUST, ENDORSERS, SCHEMA, Meddler())
        warn(tally, "BR", 1)
        check_in(tally)
        self.assertTrue(holds_counts())
        tally.opt_out()
        tally.record_warning(columns(WARNING))
        self.assertFalse(holds_counts())
        del tally
        tally = Tally(self.folder, TRUST, ENDORSERS, SCHEMA, Meddler())
        self.assertEqual((tally.is_opted_out(), tally.history(), check_in(tally).code), (True, [], "opted-out"))
        tally.opt_in()
        self.assertEqual(check_in(tally).code, "day-used")

    def test_only_a_logged_model_loads(self):
        def swap(request, response):
            return Response(status=200, body=b"other") if "/blobs/" in request.path else response

        with self.assertRaisesRegex(TallyError.Model, "as it is logged"):
            Tally(tempfile.mkdtemp(), TRUST, ENDORSERS, SCHEMA, Meddler(swap)).update_model()
        tally = Tally(self.folder, TRUST, ENDORSERS, SCHEMA, Meddler())
        self.assertRaises(TallyError.Model, tally.load_model)
        self.assertEqual(tally.update_model().files, {"weights": b"weights"})
        self.assertEqual((tally.load_model().version, tally.load_model(1).version), (2, 1))
        self.assertRaises(TallyError.Model, tally.update_model, 3)
        next(Path(self.folder).glob("model-*")).write_bytes(b"altered")
        self.assertRaisesRegex(TallyError.Model, "not the one in the ledger", tally.load_model)
        self.assertEqual(tally.update_model().files, {"weights": b"weights"})

    def test_a_front_of_another_deployment_is_reported(self):
        front = Meddler()
        other = TRUST.replace("no_noise_jobs = true", "no_noise_jobs = false")
        result = check_in(Tally(self.folder, other, ENDORSERS, SCHEMA, front))
        self.assertEqual((result.outcome, result.code, front.uploads), (Outcome.REPORT, "bad-key", []))

    def test_a_folder_that_cannot_be_trusted_is_refused(self):
        self.assertRaises(TallyError.Trust, Tally, self.folder, "nonsense", SCHEMA, Meddler())
        tally = Tally(self.folder, TRUST, ENDORSERS, SCHEMA, Meddler())
        self.assertRaises(TallyError.InUse, Tally, self.folder, TRUST, ENDORSERS, SCHEMA, Meddler())
        del tally
        Path(self.folder, "state").write_bytes(b"damaged")
        self.assertRaises(TallyError.Damaged, Tally, self.folder, TRUST, ENDORSERS, SCHEMA, Meddler())


unittest.main(argv=sys.argv[:1])
