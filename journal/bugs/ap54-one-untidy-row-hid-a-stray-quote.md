# AP54: one untidy row let two stray quotation marks swallow the others

**Found** by an independent test of [the fix of CN41](cn40-two-faults-in-the-new-reader.md). A trial read 10 events of 100, if one row between the marks had a leading space or a trailing comma.

**Cause.** A quoted cell was refused only if all of its lines looked like rows, by a stricter rule than the reader's. The more it swallowed, the likelier it was to pass.

**Fix.** Two such lines are enough. A line may have trailing delimiters, or one cell that begins with a space.

**Test.** `two_stray_quotation_marks_swallow_no_rows_however_untidy`. **Cost:** a well-quoted cell that holds a line just like a row may be refused as ambiguous.
