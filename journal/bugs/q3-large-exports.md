# Q3: a few exports of one large release ended a front

Found by the independent review of `998b8ca`.

**How it showed.** Twelve exports of a release of 2.7 million rows ended a front that had 8 GiB. A release of 306 kB with one long label took it to 3.2 GB.

**Cause.** Each labelled row has its own copy of every name, and a single release was exempt from the export's limit. Exports that waited for the processor all held their tables.

**Fix.** A request's labelled size is worked out before anything is labelled (`front/src/engineers/room.rs`). Over 1 GiB, it is refused with a pointer to `tally release`. Two such requests run at once, and the others wait with nothing in hand. The page for Prometheus picks its largest rows first, within 64 MiB for a release.

**Test.** `a_short_release_with_long_labels_is_measured_before_it_is_labelled` in `front`.

**Cost.** Such a release can no longer be read labelled from a front, or in the console. A read of a small release can wait behind two large ones.

## The attempt to break it
By reading only. Each of the three routes that label rows measures them first, and an export keeps its turn until its file is made. Two very large answers at once can pass the bound on a server's memory, and one of their connections is then closed.
