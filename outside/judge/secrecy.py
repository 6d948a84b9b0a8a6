"""P7: nothing outside an aggregator depends on what one phone counted."""

from .record import grouped
from .rules import rule


@rule("P7")
def sizes_say_nothing(record):
    """Receipts are genuine, and so of one size too."""
    honest = (upload for upload in record.uploads.values() if upload.kind == "honest")
    for offer, uploads in grouped(honest, lambda upload: upload.offer).items():
        if len({upload.record for upload in uploads}) > 1:
            yield len({upload.length for upload in uploads}) == 1, f"uploads under the offer {offer}"


@rule("P7")
def counts_are_nowhere_in_the_clear(record):
    for search in record.events["searched"]:
        planted = [n for n, u in record.uploads.items() if search.secret in u.record and "saved" in record.receipts[n]]
        if planted and search.files and search.carried:
            yield not search.found, f"a phone's counts, or an account's name, are in {search.found}"
