"""The tour of late nodes, a rush and new weights keeps every promise, and each of its own rules can break."""

import copy

import pytest
from forgery import Forgery

from judge.accidents import sent_during
from judge.record import Record
from judge.rules import judge, judge_all
from phone.postcard import Chosen


def a_diverted_upload_is_dropped(f):
    f.recount(f.saved(sent_during(f.good, f.good.events["late"])), 0)


def a_copy_counts(f):
    f.recount(f.saved(sent.upload for sent in f.all("sent") if sent.times > 1), 2)


def a_shed_upload_counts(f):
    shed = (name for name, sends in f.good.sends.items() if [sent.code for sent in sends] == ["overloaded"])
    f.recount(next(name for name in shed if f.good.counts.get(name)), 1)


def a_weighing_is_forgotten(f):
    f.one("weighed").weights = [(0, 1)]


def weights_change_within_a_day(f):
    offer = copy.copy(f.good.entries("offer")[-1].value)
    offer.keys = dict.fromkeys(offer.keys, 1)
    f.append_entry(Chosen("offer", offer))


def a_group_drops_out_within_a_day(f):
    offer = copy.copy(f.good.entries("offer")[-1].value)
    offer.keys = dict(list(offer.keys.items())[1:])
    f.append_entry(Chosen("offer", offer))


DOCTORS = {
    "right-while-a-node-is-late": a_diverted_upload_is_dropped,
    "right-in-a-rush": a_copy_counts,
    "overloaded-never-counts": a_shed_upload_counts,
    "weights-take-effect": a_weighing_is_forgotten,
    "a-weight-holds-all-day": weights_change_within_a_day,
    "a-lineup-holds-all-day": a_group_drops_out_within_a_day,
}


@pytest.fixture(scope="module")
def good(strained_tour):
    return Record(strained_tour)


def test_the_tour_keeps_every_rule(good):
    assert not {verdict.rule: verdict.violations[:5] for verdict in judge_all(good) if verdict.violations}


@pytest.mark.parametrize("rule", DOCTORS)
def test_the_tour_exercises_and_a_doctored_record_breaks(strained_tour, good, rule):
    forgery = Forgery(strained_tour, good)
    DOCTORS[rule](forgery)
    assert (judge(good, rule).word, judge(forgery.record(), rule).word) == ("held", "BROKEN")
