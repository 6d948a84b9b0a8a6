"""The tour keeps every promise, and each rule catches a record that was doctored to break it."""

import copy
from fractions import Fraction

import pytest
from forgery import Forgery
from test_strains import DOCTORS as STRAINS

from judge import accidents, truth
from judge.losses import coordinators
from judge.record import Record, Window, window_of
from judge.rules import RULES, judge
from phone.messages import vacated_by
from phone.postcard import Chosen

DOCTORS = []
LOST = Chosen("lost", None)


def breaks(*rules):
    def register(doctor):
        DOCTORS.extend(pytest.param(rule, doctor, id=f"{rule}: {doctor.__name__}") for rule in rules)
        return doctor

    return register


@pytest.fixture(scope="module")
def good(tour):
    return Record(tour)


@pytest.mark.parametrize("rule", [rule for rule in RULES if rule not in STRAINS])
def test_the_tour_exercises_and_keeps(good, rule):
    verdict = judge(good, rule)
    # The tour loses no majority, so that it has no excuse for anything.
    assert verdict.word == ("not exercised" if rule == "a-lost-majority-is-reported" else "held"), verdict.violations[
        :5
    ]


def test_the_proxies_prove_every_key_that_is_asked_for(good):
    assert [tapped.unproved for tapped in good.events["tapped"]] == [[]]


@pytest.mark.parametrize("rule, doctor", DOCTORS)
def test_a_doctored_record_breaks(tour, good, rule, doctor):
    forgery = Forgery(tour, good)
    doctor(forgery)
    assert judge(forgery.record(), rule).word == "BROKEN"


def test_every_rule_has_a_doctor():
    assert {doctor.values[0] for doctor in DOCTORS} | STRAINS.keys() == RULES.keys()


def test_a_run_that_shows_nothing_keeps_nothing(tour):
    empty = Record(tour[:1])
    assert "held" not in {judge(empty, rule).word for rule in RULES}


@breaks("saved-counts-once", "totals-are-exact")
def a_saved_upload_is_dropped(f):
    f.recount(f.saved(name for name, upload in f.good.uploads.items() if upload.kind == "honest"), 0)


@breaks("saved-counts-once", "retries-count-once")
def a_retry_counts_twice(f):
    f.recount(f.saved(name for name, sends in f.good.sends.items() if len(sends) > 1), 2)


@breaks("events-count-once")
def a_saved_uploads_warning_is_carried(f):
    f.one("sealed", upload=f.saved(f.good.uploads)).warnings = [-1]
    f.all("sealed")[-1].warnings = [-1]


@breaks("only-what-was-sent-counts")
def an_upload_is_invented(f):
    f.rewrite(f.windows("census")[:1], lambda rows: [*rows, (2**40 - 1, [1])])


@breaks("receipts-are-genuine")
def a_receipt_is_forged(f):
    f.one("sent", status=200).receipt = "00" * 17


@breaks("refused-never-counts")
def a_refused_upload_counts(f):
    f.recount(next(name for name, heard in f.good.receipts.items() if "refused" in heard), 1)


@breaks("junk-changes-nothing")
def a_bad_token_counts(f):
    f.recount(f.one("sealed", kind="bad-token").upload, 1)


@breaks("junk-changes-nothing")
def junk_gets_a_receipt(f):
    next(sent for sent in f.all("sent") if sent.upload not in f.good.uploads).status = 200


@breaks("totals-are-exact", "reports-match-the-numbers", "numbers-are-charged-once")
def a_total_is_off_by_one(f):
    f.rewrite(f.windows("sites"), lambda rows: [(rows[0][0], [*rows[0][1][:-1], rows[0][1][-1] + 1]), *rows[1:]])


@breaks("noisy-totals-are-near", "noise-is-as-published")
def noisy_totals_are_doubled(f):
    f.rewrite(f.windows("noisy"), lambda rows: [(cohort, [2 * value for value in values]) for cohort, values in rows])


@breaks("large-cohorts-appear")
def a_cohort_is_left_out(f):
    f.rewrite(f.windows("sites")[:1], lambda rows: rows[1:])


@breaks("releases-arrive")
def a_release_is_lost_for_no_reason(f):
    window = min(f.windows("census"), key=lambda window: window.slots.stop)
    for asked in f.all("asked", status=200):
        if window_of(asked) == window:
            asked.status, asked.answer = 410, "lost"


@breaks("releases-arrive", "answers-repeat")
def a_served_release_is_later_lost(f):
    f.add(f.one("asked", status=200), status=410, answer="lost")


def disaster(f, role, victim):
    """Makes the tour's first old disk of `role` stand for all of its group's, and returns that disaster."""
    f.one("fault", action="old", role=role).victim = victim
    return f.record().disasters[0]


def lose(f, wanted):
    """Has every front report lost the first hour of the census for which `wanted` holds. Returns that window."""
    hours = sorted((w for w in f.windows("census") if len(w.slots) == 1), key=lambda window: window.slots.start)
    window = next(filter(wanted, hours))
    for asked in f.all("asked", status=200):
        if window_of(asked) == window:
            asked.status, asked.answer = 410, "lost"
    return window


def uncharge(f, window):
    def rename(release):
        if (release.job.hex(), release.slots) == window:
            release.job = bytes(32)

    f.relog("release", rename)


def is_to(f, upload, group):
    return upload.kind == "honest" and f.good.group(upload) == group


def log_as_lost(f, window, group=None):
    """In the name of the group whose disk was old, unless another is named."""
    group = f.one("fault", action="old", role="aggregator").group if group is None else group
    key = next(key.value.terms for key in f.good.entries("key") if key.value.terms.group == group)
    close = copy.copy(f.good.entries("close")[0].value)
    close.key, close.slots, close.closing = key.public, window.slots, LOST
    f.append_entry(Chosen("close", close))


@breaks("releases-arrive")
def the_ledgers_lost_disks_are_blamed_for_an_hour_that_was_still_open(f):
    struck = disaster(f, "ledger", "ledgers")
    lose(f, lambda window: window.slots.start >= struck.clock // 3600)


@breaks("releases-arrive")
def the_ledgers_lost_disks_are_blamed_for_numbers_that_their_group_still_has(f):
    struck = disaster(f, "ledger", "ledgers")
    lose(f, lambda window: (window.slots.stop + 1) * 3600 <= struck.clock)


@breaks("releases-arrive")
def a_groups_lost_disks_are_blamed_for_an_hour_after_its_recovery(f):
    struck = disaster(f, "aggregator", "group")
    window = lose(f, lambda window: window.slots.start > struck.slot)
    uncharge(f, window)
    log_as_lost(f, window)


@breaks("releases-arrive")
def an_hour_is_lost_though_its_group_never_said_so(f):
    struck = disaster(f, "aggregator", "group")
    uncharge(f, lose(f, lambda window: window.slots.start >= struck.clock // 3600))


def test_an_hour_that_lost_disks_held_is_excused_and_listed(tour, good):
    f = Forgery(tour, good)
    struck = disaster(f, "aggregator", "group")
    window = lose(f, lambda window: window.slots.start >= struck.clock // 3600)
    uncharge(f, window)
    log_as_lost(f, window)
    verdict = judge(f.record(), "releases-arrive")
    assert verdict.word == "held" and [str(window) in case for case in verdict.excused] == [True]


def strand(f, struck, answer="pending", status=409):
    """Has no front serve the census's first hour, and moves the disaster to its coordinator. Returns that window."""
    window = lose(f, lambda window: (window.slots.stop + 1) * 3600 <= struck.clock)
    (struck.group,) = coordinators(f.good, window)
    f.one("fault", action="old", role="aggregator").group = struck.group
    # On a slow machine, it may really have been pending when the disaster began.
    pending = [asked for asked in f.all("asked", answer="pending") if window_of(asked) == window]
    for asked in f.all("asked", status=410, answer="lost") + pending:
        asked.status, asked.answer = (status, answer) if asked.at > struck.began else (409, "pending")
    return window


@breaks("releases-arrive")
def a_stuck_release_is_blamed_on_a_group_that_never_said_it_had_lost_that_hour(f):
    strand(f, disaster(f, "aggregator", "group"))


@breaks("releases-arrive")
def a_release_that_no_front_answers_for_is_blamed_on_lost_disks(f):
    log_as_lost(f, strand(f, disaster(f, "aggregator", "group"), "unavailable", 503))


@breaks("releases-arrive")
def a_charged_release_is_called_lost(f):
    log_as_lost(f, strand(f, disaster(f, "aggregator", "group"), "lost", 410))


@breaks("releases-arrive")
def a_release_stays_pending_though_its_hour_was_reported_lost_before_its_entry_as_well_as_after(f):
    window = strand(f, disaster(f, "aggregator", "group"))
    entry = next(it.value for it in f.good.entries("release") if (it.value.job.hex(), it.value.slots) == window)
    uncharge(f, window)
    log_as_lost(f, window)
    f.append_entry(Chosen("release", entry))
    log_as_lost(f, window)


def other_group(f, struck):
    return next(key.value.terms.group for key in f.good.entries("key") if key.value.terms.group != struck.group)


@breaks("releases-arrive")
def a_stuck_release_is_blamed_on_a_disaster_of_one_group_and_a_report_of_another(f):
    struck = disaster(f, "aggregator", "group")
    log_as_lost(f, strand(f, struck), other_group(f, struck))


def test_any_triple_may_have_held_the_draft_that_its_coordinator_reports_lost(tour, good):
    f = Forgery(tour, good)
    struck = disaster(f, "aggregator", "group")
    log_as_lost(f, strand(f, struck))
    f.one("fault", action="old", role="aggregator").group = other_group(f, struck)
    verdict = judge(f.record(), "releases-arrive")
    assert verdict.word == "held" and len(verdict.excused) == 1


@breaks("releases-arrive")
def a_stuck_release_is_blamed_on_a_group_that_did_not_draw_it(f):
    struck = disaster(f, "aggregator", "group")
    window = strand(f, struck)
    f.one("fault", action="old", role="aggregator").group = other_group(f, struck)
    log_as_lost(f, window)


@breaks("releases-arrive")
def a_stuck_release_is_blamed_on_a_disaster_one_second_before_it_was_due(f):
    window = strand(f, disaster(f, "aggregator", "group"))
    log_as_lost(f, window)
    f.one("fault", action="old", role="aggregator").clock = (window.slots.stop + 1) * 3600 - 1


@breaks("releases-arrive")
def a_release_stays_pending_though_another_group_reported_its_hour_lost_before_its_entry(f):
    struck = disaster(f, "aggregator", "group")
    window, other = strand(f, struck), other_group(f, struck)
    fault = f.one("fault", action="old", role="aggregator")
    f.add(fault, group=other, began=fault.began - 0.001)
    entry = next(it.value for it in f.good.entries("release") if (it.value.job.hex(), it.value.slots) == window)
    uncharge(f, window)
    log_as_lost(f, window, other)
    f.append_entry(Chosen("release", entry))
    log_as_lost(f, window)


def test_numbers_that_lost_disks_held_may_stay_pending(tour, good):
    f = Forgery(tour, good)
    window = strand(f, disaster(f, "aggregator", "group"))
    log_as_lost(f, window)
    verdict = judge(f.record(), "releases-arrive")
    assert verdict.word == "held" and [str(window) in case for case in verdict.excused] == [True]


def draw_again(f, times, seconds_after=1):
    """Logs more draws of a release that was due before a group's disaster. Returns that disaster's fault."""
    struck = disaster(f, "aggregator", "group")
    due = [it.value for it in f.good.entries("release") if it.value.slots.stop < struck.clock // 3600]
    entry = copy.copy([it for it in due if (it.job.hex(), it.slots) in f.good.releases][-1])
    entry.numbers = bytes(32)
    for _ in range(times):
        f.append_entry(Chosen("release", entry))
        f.events[-1].at = struck.began + seconds_after
    return f.one("fault", action="old", role="aggregator")


@breaks("numbers-are-charged-once")
def a_second_draw_is_blamed_on_a_disaster(f):
    draw_again(f, 1)


@breaks("numbers-are-charged-once")
def two_more_draws_are_blamed_on_one_disaster(f):
    draw_again(f, 2)


@breaks("numbers-are-charged-once")
def a_second_draw_is_blamed_on_a_later_disaster(f):
    draw_again(f, 1, seconds_after=-1)


@breaks("numbers-are-charged-once")
def a_second_draw_is_blamed_on_a_group_with_no_part_in_it(f):
    draw_again(f, 1).group = 99


@breaks("a-token-counts-once")
def a_spent_token_counts_and_a_later_disaster_is_blamed(f):
    spent = f.good.uploads[beaten(f)]
    f.recount(spent.upload, 1)
    disaster(f, "aggregator", "group")
    fault = f.one("fault", action="old", role="aggregator")
    fault.group, fault.began = f.good.group(spent), max(sent.at for sent in f.all("sent")) + 1


def count_again(f):
    """Counts a token's use in a later slot. Returns the key and the slot of its first, which a disaster held."""
    spent = (u for u in f.good.uploads.values() if u.kind == "spent-token" and set(f.good.counts[u.upload]) == {0})
    uses = ((f.good.uploads[rival], second) for second in spent for rival in f.good.rivals[second.upload])
    first, second = next((a, b) for a, b in uses if a.slot < b.slot and any(f.good.counts[a.upload]))
    f.recount(second.upload, 1)
    disaster(f, "aggregator", "group")
    for recovered in f.all("recovered"):
        recovered.slot = max(recovered.slot, first.slot)
    return f.good.logged[first.key].value.terms, first.slot


@breaks("a-token-counts-once")
def a_spent_token_counts_and_a_loss_that_was_logged_afterwards_is_blamed(f):
    key, slot = count_again(f)
    log_as_lost(f, Window(None, range(slot, slot + 1)), key.group)


def test_a_token_counts_again_after_the_loss_of_its_slot(tour, good):
    key, slot = count_again(f := Forgery(tour, good))

    def lose_it(close):
        if close.key == key.public and slot in close.slots:
            close.closing = LOST

    f.relog("close", lose_it)
    verdict = judge(f.record(), "a-token-counts-once")
    assert verdict.word == "held" and len(verdict.excused) == 1


def tell_closed(f, sent):
    sent.receipt = next(bytes for bytes, word in f.good.uploads[sent.upload].receipts.items() if word == "closed")


def first_saved(f):
    uploads = f.good.uploads
    return next(
        s for s in f.all("sent") if s.upload in uploads and uploads[s.upload].receipts.get(s.receipt) == "saved"
    )


def saved_before_another_began(f):
    """A send that was told `saved`, after which its slot took an upload that had not been sent yet."""
    uploads, last_began = f.good.uploads, {}
    for name, upload in uploads.items():
        if "saved" in f.good.receipts[name]:
            began = min(sent.began for sent in f.good.sends[name])
            last_began[upload.key, upload.slot] = max(began, last_began.get((upload.key, upload.slot), began))
    honest = (
        (s, uploads[s.upload]) for s in f.all("sent") if s.upload in uploads and uploads[s.upload].kind == "honest"
    )
    return next(s for s, u in honest if u.receipts.get(s.receipt) == "saved" and s.at < last_began[u.key, u.slot])


@breaks("closed-is-true")
def an_open_slot_is_called_closed(f):
    saved = f.good.uploads[first_saved(f).upload]
    same_slot = {
        name for name, upload in f.good.uploads.items() if (upload.key, upload.slot) == (saved.key, saved.slot)
    }
    for sent in f.all("sent", status=200):
        if sent.upload in same_slot:
            tell_closed(f, sent)


@breaks("closed-is-true")
def a_closed_slot_takes_new_uploads(f):
    sent = saved_before_another_began(f)
    tell_closed(f, sent)
    sent.clock += 2 * 3600


@breaks("closed-is-true")
def a_slot_that_refused_a_late_upload_takes_new_ones(f):
    sent = saved_before_another_began(f)
    upload = f.one("sealed", upload=sent.upload)
    upload.token = "its own"
    sent.receipt = next(receipt for receipt, word in upload.receipts.items() if word == "refused")
    sent.clock += 2 * 3600


def faults(f, **facts):
    return [fault for fault in f.good.events["fault"] if vars(fault).items() >= facts.items()]


@breaks("right-in-a-partition")
def an_upload_counts_twice_in_a_pause(f):
    f.recount(f.saved(accidents.sent_during(f.good, faults(f, action="pause"))), 2)


@breaks("right-after-a-bad-disk")
def an_upload_goes_with_a_disk(f):
    f.recount(f.saved(accidents.saved_before(f.good, faults(f, action="empty", role="aggregator"))), 0)


@breaks("right-after-all-are-killed")
def an_upload_goes_with_the_power(f):
    f.recount(f.saved(accidents.saved_before(f.good, faults(f, victim="everything"))), 0)


@breaks("a-lost-majority-is-reported")
def a_wiped_group_releases_short(f):
    f.one("fault", action="empty", role="aggregator", victim="aggregator-leader").victim = "group"
    f.one("fault", victim="group").group = 0
    f.recount(f.saved(name for name, upload in f.good.uploads.items() if is_to(f, upload, 0)), 0)


@breaks("right-through-a-change-of-groups")
def an_upload_to_the_group_that_stays_is_dropped(f):
    def has_vacancy(upload):
        return any(vacated_by(key) is not None for key in f.good.logged[upload.offer].value.keys)

    f.recount(
        f.saved(name for name, upload in f.good.uploads.items() if is_to(f, upload, 1) and has_vacancy(upload)), 0
    )


@breaks("relayed-uploads-count-once")
def a_relayed_upload_counts_twice(f):
    f.recount(f.saved(sent.upload for sent in f.all("sent", encapsulated=True)), 2)


@breaks("recovers-unaided")
def the_cluster_sticks(f):
    f.add(f.one("recovered"), event="stuck", waiting_for="uploads get receipts")


@breaks("no-node-crashes")
def a_node_crashes(f):
    f.add(f.one("fault"), event="crash", status=101)


@breaks("answers-repeat", "numbers-are-charged-once")
def noise_is_drawn_again(f):
    first = f.one("asked", status=200, form="raw")
    f.add(first, answer=next(a.answer for a in f.all("asked", status=200, form="raw") if a.answer != first.answer))


@breaks("numbers-are-charged-once")
def a_release_is_charged_twice(f):
    f.append_entry(Chosen("release", f.good.entries("release")[0].value))


@breaks("budgets-hold")
def an_unscheduled_release_is_charged(f):
    entry = copy.copy(f.good.entries("release")[0].value)
    entry.slots, entry.share = range(entry.slots.start, entry.slots.start + 5), Fraction(1, 2)
    f.append_entry(Chosen("release", entry))


@breaks("thresholds-afford-the-budget")
def a_job_has_too_low_a_threshold(f):
    f.relog("job", lambda job: job.budget and setattr(job.budget, "delta", job.budget.delta / 1000))


@breaks("noise-affords-the-budget")
def a_job_has_too_little_noise(f):
    f.relog("job", lambda job: job.budget and setattr(job.budget, "epsilon", job.budget.epsilon / 2))


@breaks("phones-keep-their-budgets")
def one_phone_seals_every_upload(f):
    for upload in f.all("sealed"):
        upload.phone = "busy"


@breaks("nothing-leaves-early")
def an_open_window_is_served(f):
    asked = f.one("asked", status=200)
    asked.clock = asked.end * 3600


@breaks("slots-close-before-release")
def closes_are_missing(f):
    f.relog("close", lambda close: setattr(close, "key", bytes(32)))


@breaks("small-cohorts-are-withheld")
def a_small_cohort_is_shown(f):
    tables = ((window, truth.totals(f.good)[window].most) for window in f.windows("sites"))
    window, row = next((window, row) for window, table in tables for row in table.items() if row[1][0] == 3)
    f.rewrite([window], lambda rows: sorted([*rows, row]))


def renoise(f, noise):
    totals = truth.totals(f.good)
    for window in f.windows("noisy"):
        true = totals[window].least
        f.rewrite([window], lambda rows, true=true: [(cohort, noise(true[cohort], values)) for cohort, values in rows])


@breaks("noise-is-as-published")
def the_noise_is_halved(f):
    renoise(f, lambda true, noisy: [t + int((n - t) / 2) for t, n in zip(true, noisy, strict=True)])


@breaks("noise-is-fresh")
def columns_share_their_noise(f):
    renoise(f, lambda true, noisy: [t + noisy[3] - true[3] for t in true])


@breaks("uploads-go-to-what-is-logged")
def an_offer_is_not_in_the_checkpoint(f):
    f.one("sealed", kind="honest").offer = f.all("sealed", kind="honest")[-1].offer


@breaks("releases-come-from-what-is-endorsed")
def a_release_is_changed_after_its_quote(f):
    f.rewrite(list(f.good.releases)[:1], lambda rows: [*rows, (2**200, [1])])


@breaks("uploads-go-to-what-is-endorsed", "releases-come-from-what-is-endorsed")
def the_app_trusts_other_endorsers(f):
    f.one("run").endorsers = {"quorum": 2, "keys": {"a": "aa" * 32, "b": "bb" * 32}}


@breaks("logged-files-are-served")
def a_blob_is_swapped(f):
    f.one("blob", status=200).got = "00" * 32


@breaks("a-lineup-holds-all-day")
def a_place_is_vacated_that_nobody_gave_up(f):
    f.one("hurried").group = 1


@breaks("no-honest-view-is-refused")
def a_phone_sees_a_fork(f):
    f.one("refusal").code = "inconsistent"


@breaks("checkpoints-are-witnessed", "one-checkpoint-of-each-size")
def a_checkpoint_has_another_root(f):
    note = f.one("note")
    origin, size, _, rest = note.note.split("\n", 3)
    f.add(note, note="\n".join([origin, size, "A" * 43 + "=", rest]))


@breaks("one-history")
def the_log_is_rewritten(f):
    f.relog("build", lambda build: setattr(build, "commit", "another"))


@breaks("sizes-say-nothing")
def a_busy_phone_sends_more(f):
    f.all("sealed", kind="honest")[10].length += 1


@breaks("counts-are-nowhere-in-the-clear")
def counts_are_on_a_disk(f):
    f.one("searched").found = ["a file"]


@breaks("a-token-counts-once")
def a_spent_token_counts(f):
    f.recount(beaten(f), 1)


def beaten(f):
    """An upload that was told `saved`, and whose token paid for another."""
    saved = (name for name in f.good.uploads if "saved" in f.good.receipts[name])
    return next(name for name in saved if set(f.good.counts[name]) == {0})


@breaks("saved-counts-once")
def neither_use_of_a_token_counts(f):
    f.recount(next(rival for rival in f.good.rivals[beaten(f)] if any(f.good.counts[rival])), 0)


def drop_records(f, kind):
    f.relog("segments", lambda entry: setattr(entry, "records", [it for it in entry.records if it.kind != kind]))


@breaks("slots-finish-before-their-count")
def segments_are_never_sealed(f):
    drop_records(f, "seal")


@breaks("slots-finish-before-their-count")
def the_floor_never_rises(f):
    drop_records(f, "floor")


@breaks("seals-cover-their-marks")
def seals_are_a_batch_short(f):
    def shorten(entry):
        for seal in (it.value for it in entry.records if it.kind == "seal"):
            seal.tip.length -= 1

    f.relog("segments", shorten)


@breaks("an-unspent-token-is-taken")
def an_honest_phone_is_refused(f):
    upload = f.one("sealed", upload=f.saved(f.good.uploads))
    upload.receipts = dict.fromkeys(upload.receipts, "refused")


@breaks("one-token-for-each-account")
def an_account_gets_two_tokens(f):
    f.add(f.one("issue", status=200), account="twice", request="one")
    f.add(f.one("issue", status=200), account="twice", request="another")


@breaks("the-issuer-repeats-itself")
def the_issuer_changes_its_answer(f):
    first = f.one("issue", status=200)
    f.add(first, began=first.at + 1, response="another")


@breaks("one-issuer-key-a-day")
def a_day_has_two_issuer_keys(f):
    offer = copy.copy(f.good.entries("offer")[-1].value)
    offer.issuers = offer.issuers[::-1]
    f.append_entry(Chosen("offer", offer))


@breaks("doors-stay-shut")
def a_revoked_token_works(f):
    f.one("door", door="revoked").status = 200


@breaks("created-jobs-are-logged-once")
def a_created_job_is_forgotten(f):
    f.one("created").job = "00" * 32
