# H20: a full disk or an unreadable file stopped the SDK from opening or uploading

Found by the independent review of `998b8ca`.

**How it showed.** By reading, and then in the tests below. A phone that had opted out could not be opened on a disk that took no writes. A history or a
timetable that could not be read stopped every upload.

**Cause.** Opening wrote an empty history after an opt-out, and only a file that could be read was treated as damaged.

**Fix.** The history is wiped by removing it. A history, timetable, model or file of entries that cannot be read is begun anew.

**Tests**, in the SDK: `a_phone_that_has_opted_out_opens_without_writing` and `a_history_or_a_timetable_that_cannot_be_read_is_begun_anew`.

**Cost.** A read that fails only once can lose the user's history of uploads.

## The attempt to break it

By reading, nothing that the phone decides depends on a file that is now begun anew. Nothing was found.
