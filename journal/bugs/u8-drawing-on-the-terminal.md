# U8, X17: a front's errors and jobs' names could redraw the terminal

Found by the independent review of `998b8ca`.

**How it showed.** A refusal wiped its own "error:" and drew an invented table. `tally job list` printed a name's escape codes, and a label such as
`=1+1` went into CSV as it was.

**Cause.** Text from servers and from the log was printed as it came, except by `tally audit`.

**Fix.** A refusal loses its control characters as it is read. All that `tally` prints for people has them spelled out, and a name or a cell cannot
begin a line either. Fronts refuse such names. In CSV, text that begins like a formula gains an apostrophe. An export that goes to a file or a pipe
keeps its control characters.

**Test.** `answers::neither_a_front_nor_a_jobs_names_can_draw_on_a_terminal_or_put_a_formula_in_a_spreadsheet`, in `attacks`.

**Cost.** Such a label differs between CSV and the other formats.

## The attempt to break it
A front could still scroll the error away with line feeds or spaces, which is [fixed](u8b-an-error-scrolled-away.md). By reading, no formula gets into CSV behind white space.
