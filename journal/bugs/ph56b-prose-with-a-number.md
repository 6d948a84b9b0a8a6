# PH56b: a well-quoted note with "1,200" in it was refused

**Found** by an independent test of `ae1dd5fa`, in 3 of 130 well-quoted files. A trial refused the note "Regards, Bob", a new line, and "Pay 1,200 now": "a quotation mark is not closed until a later row".

**Cause.** Each of the two lines had as many commas as a row, and one had no space after its comma. So they looked like two rows between stray marks, which [must be refused](ap54-one-untidy-row-hid-a-stray-quote.md).

**Fix.** A line is no row if it would put words in a column of integers that the job reads. Read as two rows, such a file would be refused anyway. We did not take a comma between digits for prose, since `p3,934` is a row.

**Test.** `ph56b_` in `commands`. The three files are now read whole.

**Cost.** Two stray marks merge two rows if one of those has such words too. A note whose lines would both be valid rows is still refused, since its bytes have two readings.
