# CN40, CN41: two faults that came with the fixes to events files

**Found by** an independent test of [those fixes](cn7-good-files-were-refused.md).

**It showed** as a refusal of `--phone-column téléphone` in a Windows-1252 file, and as 10 events for 100 where one note began with a quotation mark and a later one ended with one.

**Cause.** Only the cells of events were decoded, and not the heading. And a row that was well quoted was taken to be one row, though two stray marks can make that so.

**Fix.** Every row is decoded as it is read. A row is also refused if each of its lines has exactly the heading's width, not counting commas that have a space after them.

**Test.** More cases in `a_stray_byte_changes_no_other_cell` and `an_ambiguous_file_is_refused_with_the_cause_and_the_row`.

**Cost.** A well-quoted cell whose lines all look like rows is refused, since it is ambiguous.
