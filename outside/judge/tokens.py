"""An account gets one token for each run of days, and a token buys one upload a day."""

from itertools import pairwise
from types import SimpleNamespace

from phone.tokens import runs_offered

from . import losses
from .record import Record, grouped
from .rules import EXCUSED, rule


@rule("tokens")
def a_token_counts_once(record):
    """Whatever the receipts. The threat model allows once a day, and once more for each use that a disaster took."""
    spending = (upload for upload in record.uploads.values() if upload.token and upload.offer in record.logged)
    for (token, _), uploads in grouped(spending, token_and_day).items():
        if len(uploads) > 1:
            taken = sorted((u for u in uploads if any(record.counts[u.upload])), key=lambda upload: upload.slot)
            were_lost = all(losses.took_token(record, *uses) for uses in pairwise(taken))
            is_excused = were_lost and len(taken) <= 1 + len(record.lost_triples)
            yield len(taken) <= 1 or is_excused and EXCUSED, f"the token {token} counted {len(taken)} times"


def token_and_day(upload):
    return upload.token, upload.slot // 24


@rule("tokens")
def an_unspent_token_is_taken(record):
    for uploads in grouped(record.uploads.values(), token_and_day).values():
        if uploads[0].token and uploads[0].kind == "honest" and record.receipts[uploads[0].upload]:
            refused = record.receipts[uploads[0].upload].get("refused")
            is_right = not refused or came_too_late(record, uploads[0])
            yield is_right, f"upload {uploads[0].upload} was refused"


def came_too_late(record: Record, upload: SimpleNamespace) -> bool:
    """Whether each `refused` came when its slot was due or logged as unused, and it is in no count."""
    told = (sent for sent in record.sends[upload.upload] if upload.receipts.get(sent.receipt) == "refused")
    terms = record.logged[upload.key].value.terms
    closes = record.closes[terms.public, upload.slot]
    is_due = all(sent.clock >= losses.due(upload.slot + 1) for sent in told) or "unused" in closes
    is_uncounted = not any(record.counts[upload.upload]) and "saved" not in record.receipts[upload.upload]
    return bool(closes) and is_due and is_uncounted


def by_account_and_day(record):
    return grouped(record.events["issue"], lambda issue: (issue.account, issue.day)).items()


@rule("tokens")
def one_token_for_each_account(record):
    for (account, day), issues in by_account_and_day(record):
        if len({issue.request for issue in issues}) > 1:
            signed = {issue.request for issue in issues if issue.status == 200}
            yield len(signed) <= 1, f"{account} got {len(signed)} for day {day}"


@rule("tokens")
def the_issuer_repeats_itself(record):
    for (account, day), issues in by_account_and_day(record):
        first = next((issue for issue in issues if issue.status == 200), None)
        again = [i for i in issues if first and i.request == first.request and i.began > first.at]
        for issue in again:
            if issue.status in (200, 409):
                yield issue.response == first.response, f"{account} got another answer for day {day}"


@rule("tokens")
def one_issuer_key_a_day(record):
    offers = [entry.value for entry in record.entries("offer")]
    length = record.trust.days_per_token
    keys = {pair for it in offers for pair in zip(runs_offered(it.slots.start // 24, length), it.issuers, strict=False)}
    for day, its_keys in grouped(keys, lambda pair: pair[0]).items():
        yield len(its_keys) == 1, f"day {day} has {len(its_keys)} keys"
