"""A type checker must refuse each line that is marked, and no other."""

from events import Events


def mistakes(events: Events) -> None:
    events.warnings.record(link_category="download", sender="contact", score=9)
    events.warnings.record(link_category="download", sender="contact", score=9, confidense=1)  # refused: a misspelt column
    events.warnings.record(link_category="downlaod", sender="contact", score=9)  # refused: a misspelt value
    events.warnings.record(link_category="download", score=9)  # refused: a missing column
    events.warnings.record(link_category="download", sender="download", score=9)  # refused: another column's value
    events.warnings.record(link_category="download", sender="contact", score="9")  # refused: the wrong type
    events.links_scanned.record(score=9)  # refused: another table's column
    events.link_scanned.record()  # refused: a misspelt table
