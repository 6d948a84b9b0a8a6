# N4: `tally job retire ID` said that a renewing job was retired, and it went on

Found by the independent review of `998b8ca`.

**How it showed.** Once a third term was logged, retiring the id that `tally job create` had printed stopped nothing.

**Cause.** An id named one term, and a retirement reached only the term after it.

**Fix.** The id of any term retires every term of that job that has not ended, and its last.

**Tests.** `the_id_of_a_term_that_ended_long_ago_retires_the_whole_job` in `commands`.

**Cost.** One term can no longer be retired by itself.

## The attempt to break it

By reading: a term that is logged while the command runs names a retired one, and so is retired too. Nothing was found.
