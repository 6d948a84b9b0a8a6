"""The engineers' API keeps what it acknowledged and refuses who it should, and the relay carries what it is given."""

from .counting import counted_once
from .rules import rule


@rule("api")
def doors_stay_shut(record):
    for door in record.events["door"]:
        if door.status not in (0, 503):
            yield door.status == (403 if door.door == "reader" else 401), f"a {door.door} token got {door.status}"


@rule("api")
def created_jobs_are_logged_once(record):
    names = [entry.value.name for entry in record.entries("job")]
    for created in record.events["created"] if record.events["finished"] else []:
        is_once = created.job in record.jobs and names.count(record.jobs[created.job].name) == 1
        yield is_once, f"the job {created.job}"


@rule("relay")
def relayed_uploads_count_once(record):
    return counted_once(record, {sent.upload for sent in record.events["sent"] if sent.encapsulated})
