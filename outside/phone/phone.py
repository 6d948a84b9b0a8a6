"""A check-in (section 4) and the fetching of tokens (section 8).

The state is in memory, so "store" is an assignment. A `front` has `get(path)` and `upload(body, gateway)`, which
encapsulates if it is given a key. An `issuer` is a function of a run's first day and a request. Each returns
the body of a 200, and otherwise None.
"""

import secrets
from types import SimpleNamespace

from . import checkpoints, counting, merkle, oblivious, questions, recovery, sampling, sealing, steps, tokens
from .jobs import is_opaque
from .days import Row, WholeDays
from .messages import TRUST, VIEW, entry_id, sha256
from .meter import PERIOD, Meter, may_answer
from .offers import Shelf, Verified, fetch
from .refusal import Refusal, require

CLOCK_SKEW_S = 36 * 3600
MOST_CARRIES, MOST_DAYS_CARRIED = 7, 7


class Phone:
    def __init__(self, trust, endorsers, columns, limits, is_relayed=False, is_first_installation=False):
        self.trust, self.columns, self.limits, self.is_relayed = trust, columns, limits, is_relayed
        self.digest = sha256(TRUST.write(trust))
        self.shelf = Shelf(trust, endorsers)
        self.note = self.checkpoint = self.pending = self.gateway = None
        self.last_day = self.last_dated = -1
        # The slot in which the latest check-in began, by the phone's own clock.
        self.clock = None
        # The last slot for which an earlier installation can have sealed. A simulated phone knows that it had none.
        self.installed = -1 if is_first_installation else None
        # By run: the key and the day on which to ask under it, and later the request that was made.
        self.warnings, self.plans, self.blindings = [], {}, {}
        self.events, self.names_domains = [], False
        # The day, warnings and events of each upload that is not known to have counted. The last may be pending.
        self.held = []
        self.days = WholeDays()
        self.meter = self.meter_if_sealed = Meter()
        # By job and release: how far the uploads that have ended got, and how far the latest count did.
        self.progress, self.advanced = {}, {}
        # A reinstalled app is given the device's vault. `found_day` is another holder's last day, until step 5.
        self.vault, self.name, self.found_day = recovery.Vault(), None, None

    def hold_secret(self) -> None:
        if self.name is None or self.vault.holder != self.name:
            self.found_day = None if self.vault.holder is None else self.vault.last_day
            self.name = self.vault.holder = secrets.token_bytes(16)

    def warn(self, warning):
        self.warnings.append(self.columns | {"action": "none"} | warning)

    def record(self, table, event, slot):
        self.events.append((table, self.columns | event, slot))
        self.days.record(table, self.columns | event, slot)

    def opt_out_and_in(self):
        self.warnings, self.events, self.plans, self.blindings, self.pending = [], [], {}, {}, None
        self.held, self.days, self.progress, self.advanced = [], WholeDays(), {}, {}
        self.meter = type(self.meter)(wiped_on=self.last_dated if self.last_day >= 0 else None)

    def check_in(self, front, now):
        """Returns the receipt's meaning, or raises a Refusal."""
        self.clock = now // 3600
        if self.pending:
            try:
                return self.send(front)
            except Refusal:
                pass
        view = self.advance(front, now)
        self.discard_if_closed(view)
        require(not self.pending, "unanswered")
        day = self.checkpoint.time // 86_400
        blinding = self.blindings.get(self.run_of(day))
        token = blinding and blinding.token

        def pick_key(offer):
            return tokens.picked_key(tokens.lot(token if offer.issuers else None, day), offer.keys)

        if token:
            self.hold_secret()
        verified = self.verify(view, front, now, pick_key)
        require(day > self.last_day, "day-used")
        if verified.offer.issuers:
            require(not blinding or blinding.modulus == verified.offer.issuers[0], "issuer-key-changed")
            require(token, "no-token")
        require(verified.key, "no-group")
        if self.is_relayed:
            require(verified.offer.gateway and not oblivious.has_low_order(verified.offer.gateway), "no-gateway")
            self.gateway = verified.offer.gateway
        self.use_the_day(verified, token if verified.offer.issuers else b"")
        return self.send(front)

    def use_the_day(self, verified, token):
        """The end of step 11."""
        if token:
            self.hold_secret()
            require(self.found_day is None, "out-of-date")
            self.vault.last_day = verified.slot // 24
        self.held = [held for held in self.held if verified.slot // 24 <= held[0] + MOST_DAYS_CARRIED]
        self.days.keep_only([held[0] for held in self.held])
        self.pending = self.seal(verified, self.count(verified), token)
        self.days.seal(verified.slot, self.own_slot(verified))
        self.held.append((verified.slot // 24, self.warnings, self.events))
        self.last_day, self.warnings, self.events, self.meter = verified.slot // 24, [], [], self.meter_if_sealed
        self.last_dated = max(self.last_dated, self.last_day, self.own_slot(verified) // 24)
        self.forget_runs_before(self.last_day + 1)

    def own_slot(self, verified):
        return verified.slot if self.clock is None else self.clock

    def refresh(self, front, now):
        return self.verify(
            self.advance(front, now), front, now, lambda offer: tokens.picked_key(tokens.lot(None, 0), offer.keys)
        )

    def fetch_tokens(self, front, issuer, now):
        self.hold_secret()
        today = max(now, self.checkpoint.time if self.checkpoint else 0) // 86_400
        current = self.run_of(max(today, self.last_day + 1))
        lacking = [*self.plans, *(run for run, blinding in self.blindings.items() if not blinding.token)]
        lacks_key = current not in self.plans | self.blindings or any(run < current for run in lacking)
        if lacks_key or self.found_day is not None:
            today = self.refresh(front, now).slot // 24
        for run, (modulus, due) in list(self.plans.items()):
            if due <= today:
                self.blindings[run] = recovery.blinding(self.vault.secret, modulus, self.digest, run)
                del self.plans[run]
        for run, blinding in sorted(self.blindings.items()):
            if not blinding.token:
                response = issuer(run, blinding.request)
                require(response is not None, "unissued")
                blinding.finish(response)

    def note_issuer_keys(self, offer):
        today, length = offer.slots.start // 24, self.trust.days_per_token
        for run, modulus in zip(tokens.runs_offered(today, length), offer.issuers, strict=False):
            if run not in self.blindings and self.plans.get(run, [None])[0] != modulus:
                self.plans[run] = modulus, self.due_day(run, today)
        self.forget_runs_before(max(today, self.last_day + 1))

    def due_day(self, run, today):
        return tokens.draw_due_day(run, self.trust.days_per_token, today)

    def forget_runs_before(self, day):
        self.plans = {run: kept for run, kept in self.plans.items() if run >= self.run_of(day)}
        self.blindings = {run: kept for run, kept in self.blindings.items() if run >= self.run_of(day)}

    def run_of(self, day):
        return day - day % self.trust.days_per_token

    def advance(self, front, now):
        """Steps 2 to 4."""
        old = self.checkpoint
        view = fetch(front, f"/v1/view/{old.size if old else 0}", VIEW)
        new = checkpoints.witnessed(view.checkpoint, self.trust)
        if old:
            require(new.size >= old.size, "older", "size")
            require(merkle.extends(new, old, view.consistency), "inconsistent")
            require(new.time >= old.time, "older", "time")
        is_early = new.time - now > CLOCK_SKEW_S
        self.note, self.checkpoint = view.checkpoint, new._replace(time=old.time if old else 0) if is_early else new
        require(not is_early, "early")
        return view

    def verify(self, view, front, now, pick_key):
        """Steps 5 to 10."""
        require(now - self.checkpoint.time <= CLOCK_SKEW_S, "stale")
        if self.installed is None:
            self.installed = max(now, self.checkpoint.time) // 3600
        if self.found_day is not None:
            slot = (max(now, self.checkpoint.time) + 600) // 3600
            self.last_day, self.installed = max(self.last_day, self.found_day, slot // 24), max(self.installed, slot)
            self.found_day = None
        verified = self.shelf.verify(view, self.checkpoint, front, pick_key)
        self.note_issuer_keys(verified.offer)
        return verified

    def count(self, verified):
        answers = zip(verified.jobs, counting.answered(verified.jobs, verified.slot, self.limits), strict=True)
        tables = {"warnings": self.warnings_to_count()}
        for table, row, slot in [event for *_, events in self.held for event in events] + self.events:
            tables.setdefault(table, []).append(row | {"hours_ago": min(48, max(0, self.own_slot(verified) - slot))})
        tables["check_ins"] = [self.columns | {f"{table}_seen": len(rows) for table, rows in tables.items()}]
        tables |= self.days.tables(verified.slot, self.own_slot(verified))
        answers = [(job, yes and may_answer(job, verified.slot, self.installed)) for job, yes in answers]
        self.advanced, cells = {}, []
        for job_id, (job, yes) in zip(verified.offer.jobs, answers, strict=True):
            if yes and (self.names_domains or not is_opaque(job)):
                tables[steps.TABLE] = self.take_steps(verified, job_id, job, tables["check_ins"][0])
                cells.append(counting.cells(job, tables, verified.lists))
            else:
                cells.append([])
        sent = self.afforded(verified, list(cells))
        held_back = {
            job_id for job_id, *both in zip(verified.offer.jobs, cells, sent, strict=True) if both[0] != both[1]
        }
        self.advanced = {key: progress for key, progress in self.advanced.items() if key[0] not in held_back}
        return counting.record(verified.jobs, sent)

    def take_steps(self, verified: Verified, job_id: bytes, job: SimpleNamespace, check_in: Row) -> list[Row]:
        question = questions.read(job.question)
        if not question or not question["steps"]:
            return []
        if all(step["from"] == "check_ins" for step in question["steps"]):
            rows = [("check_ins", verified.slot // 24, check_in)]
        else:
            rows = self.days.in_order(verified.slot, self.own_slot(verified))
        key = job_id, steps.release_of(job, verified.slot)
        before = self.progress.get(key, steps.Progress())
        self.advanced[key] = steps.advance(before, question["steps"], rows)
        return steps.rows_between(before, self.advanced[key])

    def warnings_to_count(self) -> list[dict[str, str | int]]:
        return [warning for _, warnings, _ in self.held for warning in warnings] + self.warnings

    def afforded(self, verified, cells):
        """Empties the sections that the meter cannot pay for. Jobs on check-ins are paid first."""
        self.meter_if_sealed, limit = self.meter.copy(), PERIOD * self.limits.daily_rho
        told = [at for at, its_cells in enumerate(cells) if its_cells and verified.jobs[at].budget]
        for at in sorted(told, key=lambda at: questions.read(verified.jobs[at].question)["from"] != "check_ins"):
            job_id, job, own_day = verified.offer.jobs[at], verified.jobs[at], self.own_slot(verified) // 24
            whole, cells[at] = cells[at], []
            rest = [(cohort, sampling.without_narrow(job, counts)) for cohort, counts in whole]
            for section in whole, [cell for cell in rest if any(cell[1])]:
                counts, is_new = [counts for _, counts in section], job.slots.start <= self.installed
                if self.meter_if_sealed.pay(job_id, job, verified.slot, counts, limit, own_day, is_new) == "sent":
                    cells[at] = section
                    break
        return cells

    def seal(self, verified, record, token):
        return sealing.seal(self.digest, verified.id, verified.key, verified.slot, record + token)

    def send(self, front):
        receipt = front.upload(self.pending.body, self.gateway)
        require(receipt is not None, "unanswered")
        require(receipt[:17] in self.pending.receipts, "forged-receipt")
        verdict = self.pending.receipts[receipt[:17]]
        self.end_upload(is_carried=verdict == "refused")
        return verdict

    def end_upload(self, is_carried: bool) -> None:
        self.pending, self.held = None, self.held[-MOST_CARRIES:] if is_carried else []
        self.progress |= {} if is_carried else self.advanced

    def discard_if_closed(self, view):
        if not self.pending:
            return
        closes = (it for it in view.entries if sealing.is_closed_by(self.pending, it.entry))
        is_closed = any(merkle.is_included(entry_id(it.entry), it.index, it.proof, self.checkpoint) for it in closes)
        if is_closed or sealing.has_expired(self.pending, self.checkpoint.time):
            self.end_upload(is_carried=False)
