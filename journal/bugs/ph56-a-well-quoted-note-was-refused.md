# PH56: a well-quoted note of two lines was refused

**Found** by an independent test of `dcfb6eb1`. A file of three columns had the note "Hello, Ann", a new line, and "If so, click here". A trial refused it: "a quotation mark is not closed until a later row".

**Cause.** A regression. [The fix of AP54](ap54-one-untidy-row-hid-a-stray-quote.md) let one cell of each line begin with a space, so both lines passed for rows.

**Fix.** Two such lines are prose, unless a third line looks like a row too, or one of the row's own cells begins with a space.

**Cost.** Two stray marks in one column merge two rows if the only leading space of each lies between the marks: those bytes are just like a note's. Prose with three lines that look like rows is still refused.

**Test.** `a_well_quoted_note_may_have_a_comma_in_each_of_two_lines`, which failed before the fix.
