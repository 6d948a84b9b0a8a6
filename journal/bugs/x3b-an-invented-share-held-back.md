# X3b: a lying front could invent the share that phones held back

**How it showed.** A front said that phones had held back 77% of their answers, and `tally release get` printed that beside the verified numbers.

**Cause.** The front worked the share out from other releases, or forecast it, and the command line and `tally console` passed its answer on. If it gave none, they said nothing.

**Fix.** They run the same calculation themselves. They choose the releases by the [verified log](h1d-a-front-hid-the-marks.md), and check each one. A forecast goes by the reader's own
`public/schema.toml`, since a schema's guesses decide it. If the front does not serve a release that the log has not declared lost, or that schema lacks the job's columns, every format and the console
say that the share is not known and that the counts may be too low.
An export's warning is about the last release in it. It used to go by a second list from the front, which could deny them all.

**Tests.** `answers::a_front_cannot_invent_the_share_that_phones_held_back`, in `attacks`, which also loads the console in Chromium, and `answers::a_front_cannot_pass_a_measured_share_off_as_unmeasured_by_withholding_a_release`.
`metering::phones_that_have_spent_a_job_s_budget_…`
now demands that the reader's measurement equals an honest front's.

**Cost.** To measure the share, a reader fetches two days' releases of the job and of the one that counts the warned phones. A reader with an old `public/schema.toml` gets no forecast for jobs on newer columns.

**What it does not show.** A front can serve a checkpoint from just after the release. The reader may then have only an earlier period's measurement, or the forecast, and says which.

## The attempt to break it

Its two tests in `attacks` were run again, and passed. The rest was by reading, and found nothing. Every number in the calculation comes from the verified log, from a checked release or from the reader's own schema, and a refusal is shown in fixed words, never the front's.
Only the log can excuse a release that is not served. An export's warning is about the last release that the export holds, so a front that withholds later ones also withholds their numbers.
