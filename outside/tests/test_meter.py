"""The meter against the vectors, and through months of a hostile operator, with and without bugs."""

import json
import math
import random
from fractions import Fraction
from types import SimpleNamespace

import pytest

from harness.run import REPOSITORY
from judge.record import Record
from judge.rules import judge
from phone import counting, jobs, postcard
from phone.messages import ENTRY, TRUST, days_touched, entry_id
from phone.meter import PERIOD, Meter
from phone.offers import Verified
from phone.phone import Phone
from phone.postcard import Chosen

CASES = json.loads((REPOSITORY / "docs/meter-vectors.json").read_text())
TRUST_BYTES = json.loads((REPOSITORY / "docs/protocol-vectors.json").read_text())["trust"]["bytes"]
LIMIT = PERIOD * counting.Limits().daily_rho
LIVES = range(30)


def terms(written):
    kinds = [
        SimpleNamespace(
            length=kind["length"],
            calibrations={int(m): SimpleNamespace(**it) for m, it in kind["calibrations"].items()},
        )
        for kind in written["releases"]
    ]
    slots = range(written["slots"]["start"], written["slots"]["end"])
    return SimpleNamespace(slots=slots, budget=SimpleNamespace(**written["budget"]), releases=kinds)


@pytest.mark.parametrize("case", CASES, ids=lambda case: case["about"])
def test_the_meter_charges_what_the_vectors_say(case):
    meter = Meter()
    for step in case["steps"]:
        before, job = meter.total(meter.sent), terms(case["jobs"][step["job"]])
        outcome = meter.pay(step["job"], job, step["slot"], [[count] for count in step["counts"]], LIMIT)
        assert (outcome, meter.total(meter.sent) - before) == (step["outcome"], step["charge"] or 0)


NARROW = '{"narrow":["narrow"],"cut":"cut"}'
MEAN_IN_UNITS = '{"mean":["narrow"],"unit":{"wide":2},"cut":"cut"}'


def hostile_job(number, chance, sample=None, has_steps=False):
    start, lengths = chance.randrange(24 * 40), chance.choice([[24], [24], [6, 24], [24, 168], [168]])
    job = SimpleNamespace(
        name=str(number),
        question='{"from":"warnings"}',
        notes="",
        dimensions=[SimpleNamespace(column="n", domain=Chosen("range", SimpleNamespace(first=0, count=2)))],
        counters=[SimpleNamespace(name="warnings", cap=5)],
        max_cohorts=2,
        k=100,
        slots=range(start, start + 168 * chance.choice([4, 4, 6, 9])),
        budget=SimpleNamespace(epsilon=chance.choice([1.0, 2.5, 4.0, 4.0]), delta=2e-10),
    )
    share, variances = Fraction(1, len(lengths)), [chance.randint(30, 900), chance.randint(60, 2500)]
    if has_steps:
        # Eight steps a release, any of which can come in one upload.
        sequence = [{"from": "scans", "new_day": chance.random() < 0.3} for _ in range(8)]
        job.question = json.dumps({"from": "(steps)", "steps": sequence, "select": {"n": {"value": {"integer": 0}}}})
        variances = [it // chance.choice([1, 4]) for it in variances]
    if sample:
        job.question, job.max_cohorts = f'{{"from":"warnings","sample":{sample}}}', 1
        job.counters = [SimpleNamespace(name=name, cap=cap) for name, cap in [("narrow", 2), ("wide", 3), ("cut", 1)]]
        # Noise for the worst case, but for the narrow counter's.
        variances = [math.ceil(1.01 * it) for it in jobs.least_variances(job, share, max(lengths) // 24 + 1)]
        # A mean gets no budget of its own. Half of those jobs need no meter.
        variances[1] //= chance.randint(5, 40) if sample == NARROW else chance.choice([1, 40])
    margin = math.ceil(jobs.least_margin(job, share, variances[0]))
    job.releases = [SimpleNamespace(length=length, share=share) for length in lengths]
    for kind in job.releases:
        kind.calibrations = {
            m: SimpleNamespace(variances=variances, gate=99 * m + 1, threshold=100 * m + margin)
            for m in sorted(set(map(days_touched, jobs.ranges(job, kind))))
        }
    return job


class Recorded(Phone):
    """Its sealed records are kept as they are, and it can crash before it has stored one."""

    crashes = False

    def seal(self, verified, record, token):
        if self.crashes:
            raise SystemExit
        return record

    def hear(self, receipt):
        self.end_upload(is_carried=receipt == "refused")

    def see(self, offer):
        pass

    def install_again(self, slot):
        self.meter, self.installed, self.progress = Meter(), slot, {}


def life(seed, phone_class=Recorded, meter_class=Meter, reinstalls=0, sample=None, has_steps=False):
    chance, trust = random.Random(seed), postcard.decode(TRUST, bytes.fromhex(TRUST_BYTES))
    all_jobs = [hostile_job(number, chance, sample, has_steps) for number in range(chance.randint(1, 7))]
    for job in all_jobs:
        jobs.check(job, trust)
    log = [ENTRY.write(Chosen("job", job)) for job in all_jobs]
    by_id = dict(zip(map(entry_id, log), all_jobs, strict=True))
    phone, events = phone_class(trust, None, {}, counting.Limits()), [dict(event="run", trust=TRUST_BYTES)]
    phone.meter, phone.installed = meter_class(), -1
    for day in range(100):
        slot, ids = 24 * day + chance.randrange(24), [it for it in by_id if chance.random() < 0.7]
        chance.shuffle(ids)
        offer = SimpleNamespace(
            serial=day,
            slots=range(24 * day, 24 * day + 24),
            builds=[],
            endorsements=[],
            keys={},
            jobs=ids,
            models=[],
            gateway=None,
            issuers=[],
        )
        log.append(ENTRY.write(Chosen("offer", offer)))
        verified = Verified(entry_id(log[-1]), offer, slot, None, None, [by_id[it] for it in ids], {})
        phone.see(offer)
        if reinstalls and chance.random() < reinstalls:
            phone.install_again(slot)
        if seed % 2 and chance.random() < 0.03:
            phone.opt_out_and_in()
        for _ in range(4 if sample else chance.randrange(5)):
            phone.warn({"n": chance.randrange(8) // 7})
            if has_steps:
                phone.record("scans", {}, slot)
        if chance.random() < 0.2:
            phone.crashes = True
            with pytest.raises(SystemExit):
                phone.use_the_day(verified, b"")
            phone.crashes = False
        phone.use_the_day(verified, b"")
        sealed = dict(
            upload=day, kind="honest", phone="one", has_limits=not reinstalls, offer=verified.id.hex(), slot=slot
        )
        events.append(dict(event="sealed", record=phone.pending.hex(), **sealed))
        phone.hear(chance.choice(["saved", "closed", "refused"]))
    events.append(dict(event="entries", first=0, entries=[entry.hex() for entry in log]))
    return Record([SimpleNamespace(**event) for event in events])


def test_no_phone_passes_a_budget():
    verdicts = [judge(life(seed), "phones-keep-their-budgets") for seed in LIVES]
    assert not any(verdict.violations for verdict in verdicts)
    assert sum(verdict.cases for verdict in verdicts) > 10 * len(LIVES)


class TrustsItsNewMeter(Recorded):
    def install_again(self, slot):
        self.meter = Meter()


@pytest.mark.parametrize("sample", [None, NARROW, MEAN_IN_UNITS])
@pytest.mark.parametrize(("phone_class", "holds"), [(Recorded, True), (TrustsItsNewMeter, False)])
def test_no_job_passes_its_budget_when_the_app_is_installed_again(phone_class, holds, sample):
    lives = (life(seed, phone_class, reinstalls=0.05, sample=sample) for seed in LIVES)
    verdicts = [judge(each, "phones-keep-their-budgets") for each in lives]
    assert sum(verdict.cases for verdict in verdicts) > len(LIVES)
    assert holds == (not any(verdict.violations for verdict in verdicts))


@pytest.mark.parametrize(("phone_class", "holds"), [(Recorded, True), (TrustsItsNewMeter, False)])
def test_no_job_with_steps_passes_its_budget_though_a_reinstall_takes_them_again(phone_class, holds):
    lives = (life(seed, phone_class, reinstalls=0.05 * (seed % 3 > 0), has_steps=True) for seed in LIVES)
    verdicts = [judge(each, "phones-keep-their-budgets") for each in lives]
    assert sum(verdict.cases for verdict in verdicts) > len(LIVES)
    assert holds == (not any(verdict.violations for verdict in verdicts))


class IgnoresEarlierSections(Meter):
    def charge(self, prices, own):
        return sum(prices.values())


class LeavesCountersUnpriced(Meter):
    def price(self, counts, variances):
        return super().price([[] for _ in counts], variances[:1])


class IsADayShort(Meter):
    def recent(self, sent, day):
        return super().recent(sent, day + 1)


class HasNoJobTotal(Meter):
    def total(self, sent):
        return 0


class Refunds(Recorded):
    def hear(self, receipt):
        super().hear(receipt)
        if receipt != "saved":
            self.meter.sent = [sent for sent in self.meter.sent if sent.day != self.last_day]


class ResetsOnOptOut(Recorded):
    def opt_out_and_in(self):
        self.meter = Meter()


class ForgetsJobsThatLeave(Recorded):
    def see(self, offer):
        self.meter.sent = [sent if sent.job in offer.jobs else sent._replace(job=None) for sent in self.meter.sent]


@pytest.mark.parametrize(
    "bug",
    [
        IgnoresEarlierSections,
        LeavesCountersUnpriced,
        IsADayShort,
        HasNoJobTotal,
        Refunds,
        ResetsOnOptOut,
        ForgetsJobsThatLeave,
    ],
)
def test_the_judge_catches(bug):
    planted = {"meter_class" if issubclass(bug, Meter) else "phone_class": bug}
    assert any(judge(life(seed, **planted), "phones-keep-their-budgets").violations for seed in LIVES)
