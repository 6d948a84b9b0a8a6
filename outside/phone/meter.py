"""The privacy meter (section 6, Metering). Amounts are in units of 2^-40 rho."""

from collections import namedtuple

from . import jobs, sampling
from .messages import days_touched

UNIT, PERIOD = 2**40, 28

# `prices` is by the slots of each release that the section went into. `dated` is its day for the phone's limit.
Sent = namedtuple("Sent", "job day dated prices charge narrow")


class Meter:
    """A list of every section sent. A real phone would keep only what can still matter."""

    def __init__(self, sent=(), wiped_on=None):
        self.sent, self.wiped_on = list(sent), wiped_on

    def copy(self):
        return type(self)(self.sent, self.wiped_on)

    def pay(self, job_id, job, slot, counts, limit, own_day=None, is_new=False):
        """For a section whose cells have these counts. Returns "sent", or the limit for which it is held back.

        `is_new` says that the installation is newer than the job.
        """
        if not counts or not job.budget:
            return "sent"
        day = slot // 24
        earlier, later = sorted([day, day if own_day is None else own_day])
        if self.wiped_on is not None and earlier - self.wiped_on < PERIOD:
            return "wiped"
        if self.wiped_on is not None and job.slots.start // 24 <= self.wiped_on:
            if "narrow" not in sampling.roles(job) and not affords_the_worst_case(job):
                return "wiped"
            is_new = True
        own = [sent for sent in self.sent if sent.job == job_id]
        prices = {slots: self.price(counts, variances) for slots, variances in releases(job, slot).items()}
        charge = self.charge(prices, own)
        budget = int(UNIT * jobs.rho(job.budget.epsilon, job.budget.delta))
        if self.total(own) + charge > budget:
            return "job"
        if self.recent(own, day) + charge > budget * PERIOD // max(days_touched(job.slots), PERIOD):
            return "pace"
        if narrow := self.narrow_charge(job, slot, counts):
            narrow_budget = 0 if is_new else left_for_narrow(job)
            own = [sent._replace(charge=sent.narrow, day=max(it[-1] for it in sent.prices) // 24) for sent in own]
            if self.total(own) + narrow > narrow_budget:
                return "job"
            pace = narrow_budget * PERIOD // max(days_touched(job.slots), PERIOD) - kept_for_the_others(job)
            if self.recent(own, day) + narrow > pace:
                return "pace"
        if self.recent([sent._replace(day=sent.dated) for sent in self.sent], earlier) + charge > UNIT * limit:
            return "phone"
        self.sent.append(Sent(job_id, day, later, prices, charge, narrow))
        return "sent"

    def narrow_charge(self, job, slot, counts):
        if "narrow" not in sampling.roles(job) or affords_the_worst_case(job):
            return 0
        others = [sampling.without_narrow(job, cell) for cell in counts]
        return sum(
            days_touched(slots) * (self.price(counts, variances) - self.price(others, variances))
            for slots, variances in releases(job, slot).items()
        )

    def price(self, counts, variances):
        columns = zip(*([1, *cell] for cell in counts), strict=True)
        squares = (sum(count**2 for count in column) for column in columns)
        return sum(-(-square * UNIT // (2 * variance)) for square, variance in zip(squares, variances, strict=True))

    def charge(self, prices, own):
        earlier = {slots: [sent.prices[slots] for sent in own if slots in sent.prices] for slots in prices}
        return sum((len(earlier[slots]) + 1) * price + sum(earlier[slots]) for slots, price in prices.items())

    def total(self, sent):
        return sum(each.charge for each in sent)

    def recent(self, sent, day):
        return sum(each.charge for each in sent if day - each.day < PERIOD)


def may_answer(job, slot, installed):
    """Whether the job's budget is kept, whatever an earlier installation told it up to the slot `installed`."""
    if not job.budget:
        return True
    has_narrow = "narrow" in sampling.roles(job)
    if has_narrow and left_for_narrow(job) < 0:
        return False
    return job.slots.start > installed or slot // 24 > installed // 24 and (has_narrow or affords_the_worst_case(job))


def affords_the_worst_case(job):
    return left_after(job, jobs.caps(job)[1:]) >= 0


def left_for_narrow(job):
    return left_after(job, sampling.without_narrow(job, jobs.caps(job)[1:]))


def kept_for_the_others(job):
    """What the narrow counters of a long job leave of their pace."""
    if days_touched(job.slots) <= PERIOD:
        return 0
    most = [sampling.without_narrow(job, jobs.caps(job)[1:])] * job.max_cohorts
    return sum(
        max(m * m // 4 * Meter().price(most, it.variances) for m, it in kind.calibrations.items())
        for kind in job.releases
    )


def left_after(job, counts):
    """What is left of the budget if every cell of every day has these counts."""
    most = [counts] * job.max_cohorts
    each_day = sum(
        max(m * Meter().price(most, it.variances) for m, it in kind.calibrations.items()) for kind in job.releases
    )
    return int(UNIT * jobs.rho(job.budget.epsilon, job.budget.delta)) - each_day * days_touched(job.slots)


def releases(job, slot):
    """The variances of each release that covers the slot. Where two kinds cut the same range, the shorter's."""
    found = {}
    for kind in job.releases:
        first = (slot - job.slots.start) // kind.length * kind.length
        slots = job.slots[first : first + kind.length]
        found.setdefault(slots, kind.calibrations[days_touched(slots)].variances)
    return found
