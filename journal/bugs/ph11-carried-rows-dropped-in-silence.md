# PH11: rows that waited to be carried were dropped with no error

**Found by.** An independent test of `0a02a54c`, with the Python SDK against a running deployment.

**How it showed.** Of 1,200 flushed warnings 1,000 were sent, with no recording error.

**Cause.** A row that was only in the pending upload was taken to have counted.

**Fix.** The state counts such rows, and reports them if the upload is carried.

**Test.** `ph11_` in `phone`.

**Cost, and what is left.** They are still dropped.
