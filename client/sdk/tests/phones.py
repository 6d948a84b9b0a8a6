"""The Python binding against a real cluster. `ops/cli/tests/commands/sdk.rs` runs it, and reads the release.

Arguments: the deployment's public folder, and the size of the crowd.
"""

import contextlib
import http.client
import os
import shutil
import signal
import socket
import sys
import tempfile
import threading
import time
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from unittest import mock

from tally_sdk import Action, Delivery, Deployment, Https, Outcome, Response, Tally, TallyError, Value
from tally_sdk import HttpsError, Request, connection, deployment_files, https

PUBLIC, CROWD = Path(sys.argv[1]), int(sys.argv[2])
FILES = {name: (PUBLIC / name).read_text() for name in deployment_files()}
DEPLOYMENT, SCHEMA = Deployment(FILES), (PUBLIC / "schema.toml").read_text()
PHONE = {"model_version": 2, "app_version": 6, "platform": "ios", "language": "pt", "region": "PT"}
WARNING = {"link_category": "shortener", "sender": "stranger", "score": 7}


class Meddler(Https):
    """Passes each response through `meddle`, and keeps the uploads."""

    def __init__(self, meddle=lambda request, response: response):
        self.front, self.meddle, self.uploads = https(DEPLOYMENT), meddle, []

    def send(self, request):
        if request.body is not None:
            self.uploads.append(request.body)
        return self.meddle(request, self.front.send(request))


def opened(folder, *arguments):
    """The user of a new phone opts in."""
    is_new, tally = not os.listdir(folder), Tally(folder, *arguments)
    if is_new:
        tally.opt_in()
    return tally


def lose_receipts(request, response):
    if request.body is not None:
        raise ConnectionResetError
    return response


def columns(values):
    """Those that are `None` are left out."""
    value = lambda it: Value.NAME(it) if isinstance(it, str) else Value.INTEGER(it)
    return {name: value(it) for name, it in values.items() if it is not None}


def warn(tally, region, times, settles=True):
    # The jobs are running already.
    tally.test_backdate_installation()
    tally.describe(columns(PHONE | {"region": region}))
    warnings = [tally.record_warning(columns(WARNING)) for _ in range(times)]
    if settles:
        tally.test_settle_warnings()
    return warnings


def persist(attempt, is_done):
    deadline = time.monotonic() + 120
    while not is_done(result := attempt()):
        assert time.monotonic() < deadline, result
        time.sleep(0.1)
    return result


def check_in(tally):
    return persist(tally.check_in, lambda result: result.outcome != Outcome.RETRY)


def check_in_at(parts):
    """Checks in with the SDK's own client, less its TLS, at a server that sends `parts` and then closes the connection."""

    def serve():
        with contextlib.suppress(OSError), listener.accept()[0] as client:
            client.recv(4096)
            for part in parts:
                client.sendall(part)

    with socket.create_server(("127.0.0.1", 0)) as listener:
        threading.Thread(target=serve, daemon=True).start()
        plain = http.client.HTTPConnection(*listener.getsockname())
        with mock.patch("http.client.HTTPSConnection", lambda *_, **__: plain):
            return opened(tempfile.mkdtemp(), DEPLOYMENT, SCHEMA, https(DEPLOYMENT)).check_in()


class Phones(unittest.TestCase):
    def setUp(self):
        self.folder = tempfile.mkdtemp()

    def test_a_crowd_that_loses_receipts_and_restarts(self):
        """Each adds one upload, two warnings and one report to PT, which the release must show."""

        def live(_):
            folder, lossy, honest = tempfile.mkdtemp(), Meddler(lose_receipts), Meddler()
            tally = opened(folder, DEPLOYMENT, SCHEMA, lossy)
            tally.record_action(warn(tally, "PT", 3)[0], Action.REPORTED)
            tally.test_settle_warnings()
            self.assertEqual(persist(tally.check_in, lambda _: lossy.uploads).code, "unanswered")
            self.assertEqual(len(lossy.uploads), 3, "it retries at once")
            del tally
            self.assertEqual(check_in(opened(folder, DEPLOYMENT, SCHEMA, honest)).code, "saved")
            self.assertEqual(set(honest.uploads), set(lossy.uploads))

        # A check-in spends most of its time waiting.
        with ThreadPoolExecutor(20) as pool:
            list(pool.map(live, range(CROWD)))

    def test_a_process_killed_while_it_sends_has_the_upload_in_its_history(self):
        def die(request, response):
            return response if request.body is None else os.kill(os.getpid(), signal.SIGKILL)

        if (child := os.fork()) == 0:
            try:
                tally = opened(self.folder, DEPLOYMENT, SCHEMA, Meddler(die))
                warn(tally, "BR", 1)
                check_in(tally)
            finally:
                os._exit(1)
        self.assertEqual(os.waitpid(child, 0)[1], signal.SIGKILL)
        tally = opened(self.folder, DEPLOYMENT, SCHEMA, Meddler())
        self.assertEqual([upload.delivery for upload in tally.history()], [Delivery.UNCONFIRMED])
        self.assertEqual(check_in(tally).code, "saved")
        self.assertEqual([upload.delivery for upload in tally.history()], [Delivery.SAVED])

    def test_a_forked_child_is_told_that_it_cannot_record_and_harms_nothing(self):
        tally = opened(self.folder, DEPLOYMENT, SCHEMA, Meddler())
        warn(tally, "BR", 1)
        if (child := os.fork()) == 0:
            status = 1
            try:
                tally.record_warning(columns(WARNING))
                self.assertEqual([(it.kind.name, it.count) for it in tally.recording_errors()], [("FORKED", 1)])
                self.assertRaises(TallyError.InUse, tally.flush)
                self.assertRaisesRegex(Exception, "after any fork", tally.check_in)
                del tally
                status = 0
            finally:
                os._exit(status)
        self.assertEqual(os.waitpid(child, 0)[1], 0)
        warn(tally, "BR", 1)
        self.assertEqual(len(tally.test_rows("warnings")), 2)

    def test_the_history_says_what_was_sent_to_whom_and_why(self):
        tally = opened(self.folder, DEPLOYMENT, SCHEMA, Meddler())
        warning = warn(tally, "BR", 3)[0]
        self.assertEqual(check_in(tally).code, "saved")
        tally.record_action(warning, Action.BLOCKED)
        self.assertEqual(tally.test_rows("warnings"), [])
        self.assertEqual(check_in(tally).code, "day-used")
        [upload] = tally.history()
        self.assertEqual([build.commit for build in upload.builds], ["abc123"])
        jobs = {job.name: (job.declined, job.counts) for job in upload.jobs}
        capped = "model_version 2, region BR: warnings 2, reported 0"
        self.assertEqual(jobs, {"modest": (False, [capped]), "greedy": (True, [])})
        for words in [capped, "counted once", upload.builds[0].measurement[:8], "refused to answer", "50 phones"]:
            self.assertIn(words, upload.text)

    def test_a_warning_waits_for_its_action_through_a_check_in(self):
        tally = opened(self.folder, DEPLOYMENT, SCHEMA, Meddler())
        [warning] = warn(tally, "BR", 1, settles=False)
        self.assertEqual(check_in(tally).code, "saved")
        self.assertEqual([job.counts for job in tally.history()[0].jobs], [[], []])
        tally.record_action(warning, Action.REPORTED)
        tally.record_action(warning, Action.BLOCKED)
        self.assertEqual([row.action for row in tally.test_rows("warnings")], [Action.REPORTED])

    def test_only_a_request_that_had_no_connection_is_said_not_to_have_left(self):
        request = Request(path="/v1/upload", body=b"x", content_type="text/plain", max_response_bytes=17)
        with socket.create_server(("127.0.0.1", 0)) as listener:
            plain = lambda *_, **__: http.client.HTTPConnection(*address)
            address = listener.getsockname()
            threading.Thread(target=lambda: listener.accept()[0].close(), daemon=True).start()
            with mock.patch("http.client.HTTPSConnection", plain):
                self.assertRaises(HttpsError.NoResponse, https(DEPLOYMENT).send, request)
        with socket.socket() as deaf, mock.patch("http.client.HTTPSConnection", plain):
            deaf.bind(("127.0.0.1", 0))
            address = deaf.getsockname()
            self.assertRaises(HttpsError.NotSent, https(DEPLOYMENT).send, request)

    def test_an_interruption_during_a_request_reaches_the_app(self):
        for interruption in KeyboardInterrupt, SystemExit:
            tally = opened(tempfile.mkdtemp(), DEPLOYMENT, SCHEMA, Meddler())
            with mock.patch("http.client.HTTPSConnection", side_effect=interruption):
                self.assertRaises(interruption, tally.check_in)

    def test_a_server_that_takes_no_connection_is_passed_over(self):
        request = Request(path="/v1/view/0", body=None, content_type="", max_response_bytes=1 << 22)
        with socket.socket() as deaf, mock.patch.object(connection, "_FAILOVER_SECONDS", 120):
            deaf.bind(("127.0.0.1", 0))
            servers = DEPLOYMENT.servers() + [f"127.0.0.1:{deaf.getsockname()[1]}"] * 100
            front = https(Deployment(FILES | {"relays.txt": "\n".join(servers)}))
            self.assertEqual(front.send(request).status, 200)

    def test_a_new_installation_tells_a_running_job_nothing(self):
        tally = opened(self.folder, DEPLOYMENT, SCHEMA, Meddler())
        tally.record_warning(columns(PHONE | WARNING))
        self.assertEqual(check_in(tally).code, "saved")
        self.assertEqual([job.counts for job in tally.history()[0].jobs], [[], []])
        self.assertIn("it began before the app was installed", tally.history()[0].text)

    def test_what_the_schema_does_not_allow_is_refused_and_not_kept(self):
        tally = opened(self.folder, DEPLOYMENT, SCHEMA, Meddler())

        def refuses(call, row, words):
            before = {(error.message, error.count) for error in tally.recording_errors()}
            call(columns(row))
            [(message, _)] = {(error.message, error.count) for error in tally.recording_errors()} - before
            self.assertRegex(message, words)
            self.assertRaisesRegex(TallyError.Recording, words, tally.test_rows, "warnings")

        refuses(tally.record_warning, WARNING, "describe the phone first")
        tally.test_backdate_installation()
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
            tally.describe(columns(PHONE | {"region": "BR"}))
            refuses(call, row | mistake, words)
        # Each row is kept, without its wrong column unless that is an integer, and the errors go with the process.
        del tally, call
        tally = opened(self.folder, DEPLOYMENT, SCHEMA, Meddler())
        whole = PHONE | WARNING | {"region": "BR"}
        lacking = [{}, {"model_version": 17}, {"model_version": None}, {"sender": None}, {"link_category": None}]
        rows = tally.test_rows("warnings")
        self.assertEqual([row.columns for row in rows], [columns(WARNING)] + [columns(whole | it) for it in lacking])
        self.assertEqual({row.action for row in rows}, {None})
        tally.test_settle_warnings()
        self.assertEqual(check_in(tally).code, "saved")
        counts = {job.name: job.counts for job in tally.history()[0].jobs}
        self.assertEqual(counts, {"modest": ["model_version 2, region BR: warnings 2, reported 0"], "greedy": []})

        lenient = SCHEMA.replace('name = "sender"', 'name = "sender"\noptional = true')
        tally = opened(tempfile.mkdtemp(), DEPLOYMENT, lenient, Meddler())
        tally.record_warning(columns(PHONE | WARNING | {"sender": None}))
        self.assertEqual(len(tally.test_rows("warnings")), 1)
        self.assertRaises(TallyError.Schema, Tally, tempfile.mkdtemp(), DEPLOYMENT, "nonsense", Meddler())

    def test_a_warning_that_is_being_recorded_does_not_delay_a_check_in(self):
        """The lock is waited for in a fixed time, so each request comes at least that long after the last response."""
        times = []
        tally = opened(self.folder, DEPLOYMENT, SCHEMA, Meddler(lambda _, response: times.append(time.monotonic()) or response))
        began = time.monotonic()
        tally.update_model()
        self.assertGreater(times[0] - began, 0.15)
        self.assertGreater(time.monotonic() - times[-1], 0.15)

    def test_opting_out_in_the_middle_of_a_check_in_sends_nothing(self):
        front = Meddler(lambda request, response: tally.opt_out() or response)
        tally = opened(self.folder, DEPLOYMENT, SCHEMA, front)
        warn(tally, "BR", 1)
        self.assertEqual((check_in(tally).code, front.uploads), ("opted-out", []))

    def test_an_upload_that_is_being_sealed_does_not_leave_once_the_user_has_asked_to_opt_out(self):
        # The history is read after sealing and before sending, under the phone's lock. As a pipe, it holds the check-in there.
        front, history = Meddler(), Path(self.folder, "history")
        tally = opened(self.folder, DEPLOYMENT, SCHEMA, front)
        warn(tally, "BR", 1)
        os.mkfifo(history)
        with ThreadPoolExecutor(2) as pool:
            checking_in = pool.submit(check_in, tally)
            with history.open("wb"):
                threads = set(os.listdir("/proc/self/task"))
                opting_out = pool.submit(tally.opt_out)
                [user] = set(os.listdir("/proc/self/task")) - threads
                # Its thread sleeps for good only when it waits for that lock.
                is_asleep = lambda: Path(f"/proc/self/task/{user}/stat").read_text().split(") ")[1][0] == "S"
                persist(lambda: all(time.sleep(0.05) or is_asleep() for _ in range(20)), bool)
            opting_out.result()
            self.assertEqual((checking_in.result().code, front.uploads), ("opted-out", []))

    def test_opting_out_wipes_and_lasts(self):
        def holds_counts():
            return any(b"region" in file.read_bytes() for file in Path(self.folder).rglob("*") if file.is_file())

        tally = opened(self.folder, DEPLOYMENT, SCHEMA, Meddler())
        warn(tally, "BR", 1)
        check_in(tally)
        self.assertTrue(holds_counts())
        tally.opt_out()
        tally.record_warning(columns(WARNING))
        tally.flush()
        self.assertFalse(holds_counts())
        del tally
        tally = opened(self.folder, DEPLOYMENT, SCHEMA, Meddler())
        self.assertEqual((tally.is_opted_out(), tally.history(), check_in(tally).code), (True, [], "opted-out"))
        tally.opt_in()
        self.assertEqual(check_in(tally).code, "day-used")

    def test_the_daily_work_checks_in_only_when_due_and_keeps_the_model_fresh_after_an_opt_out_only_if_asked(self):
        front = Meddler()
        tally = opened(self.folder, DEPLOYMENT, SCHEMA, front)
        warn(tally, "BR", 1)
        first = tally.do_daily_work()
        self.assertEqual((first.check_in, first.problem, front.uploads), (None, None, []))

        def work_now(**options):
            tally.test_make_check_in_due()
            return tally.do_daily_work(**options)

        work = persist(work_now, lambda work: work.check_in.outcome != Outcome.RETRY)
        self.assertEqual((work.check_in.code, work.problem, tally.load_model().version), ("saved", None, 2))
        tally.opt_out()
        self.assertEqual(work_now().check_in.code, "opted-out")
        self.assertRaises(TallyError.Model, tally.load_model)
        work_now(always_update_model=True)
        self.assertEqual(tally.load_model().version, 2)

    def test_only_a_logged_model_loads(self):
        def swap(request, response):
            return Response(status=200, body=b"other") if "/blobs/" in request.path else response

        with self.assertRaisesRegex(TallyError.Model, "as it is logged"):
            opened(tempfile.mkdtemp(), DEPLOYMENT, SCHEMA, Meddler(swap)).update_model()
        tally = opened(self.folder, DEPLOYMENT, SCHEMA, Meddler())
        self.assertRaises(TallyError.Model, tally.load_model)
        self.assertEqual(tally.update_model().files, {"weights": b"weights"})
        self.assertEqual((tally.load_model().version, tally.load_model(1).version), (2, 1))
        self.assertRaises(TallyError.Model, tally.update_model, 3)
        next(Path(self.folder).glob("model-*")).write_bytes(b"altered")
        self.assertRaisesRegex(TallyError.Model, "not the one in the ledger", tally.load_model)
        self.assertEqual(tally.update_model().files, {"weights": b"weights"})

    def test_an_app_keeps_to_the_newest_model_that_its_schema_can_name(self):
        for versions, chosen in ("from = 0, to = 1", 1), ("from = 7, to = 8", 2):
            schema = f'column = [{{ name = "model_version", of = "phone", {versions} }}]'
            tally = opened(tempfile.mkdtemp(), DEPLOYMENT, schema, Meddler())
            self.assertEqual((tally.update_model().version, tally.load_model().version), (chosen, chosen))

    def test_a_server_that_trickles_its_headers_or_its_body_is_given_up(self):
        for start in b"HTTP/1.1 200 OK\r\nServer: ", b"HTTP/1.1 200 OK\r\nContent-Length: 1000000\r\n\r\n":
            parts = (start if number == 0 else time.sleep(0.1) or b"x" for number in range(600))
            with mock.patch.object(connection, "_TIMEOUT_SECONDS", 1):
                self.assertIn("too slowly", check_in_at(parts).detail)

    def test_a_body_that_is_cut_short_is_no_response(self):
        result = check_in_at([b"HTTP/1.1 200 OK\r\nContent-Length: 1000\r\n\r\nthe start"])
        self.assertEqual((result.outcome, result.code), (Outcome.RETRY, "unreachable"))

    def test_a_front_of_another_deployment_is_reported(self):
        front = Meddler()
        trust = FILES["trust.toml"].replace("no_noise_jobs = true", "no_noise_jobs = false")
        other = Deployment(FILES | {"trust.toml": trust})
        result = check_in(opened(self.folder, other, SCHEMA, front))
        self.assertEqual((result.outcome, result.code, front.uploads), (Outcome.REPORT, "bad-key", []))

    def test_a_folder_that_is_restored_from_a_backup_tells_the_running_jobs_nothing(self):
        tally = opened(self.folder, DEPLOYMENT, SCHEMA, Meddler())
        warn(tally, "BR", 1)
        del tally
        restored = shutil.copytree(self.folder, tempfile.mkdtemp(), dirs_exist_ok=True)
        for folder, tells in (self.folder, True), (restored, False):
            tally = opened(folder, DEPLOYMENT, SCHEMA, Meddler())
            self.assertEqual(check_in(tally).code, "saved")
            self.assertEqual(any(job.counts for job in tally.history()[0].jobs), tells)

    def test_a_folder_that_cannot_be_trusted_is_refused(self):
        self.assertRaises(TallyError.Deployment, Deployment, FILES | {"trust.toml": "nonsense"})
        tally = opened(self.folder, DEPLOYMENT, SCHEMA, Meddler())
        self.assertRaises(TallyError.InUse, Tally, self.folder, DEPLOYMENT, SCHEMA, Meddler())
        self.assertEqual(check_in(tally).code, "saved")
        del tally
        for name in "state", "checkpoint":
            Path(self.folder, name).write_bytes(b"damaged")
            self.assertEqual(check_in(opened(self.folder, DEPLOYMENT, SCHEMA, Meddler())).code, "day-used")
        for name in "checkpoint", "checkpoint-copy":
            Path(self.folder, name).write_bytes(b"damaged")
        self.assertRaises(TallyError.Damaged, Tally, self.folder, DEPLOYMENT, SCHEMA, Meddler())


unittest.main(argv=sys.argv[:1])
