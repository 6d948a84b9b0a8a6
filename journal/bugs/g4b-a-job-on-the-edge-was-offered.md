# G4b: a job on the edge of its check could still be offered

**How it showed.** A job's delta was lowered until its threshold passed only by the last bit. Admission had no rule against that. By reading, a phone with another logarithm, such as the one in `outside/`, might then refuse the whole offer.

**Cause.** [G4's fix](g4-validity-depended-on-the-logarithm.md) made this project's programs agree with each other. The protocol does not fix a logarithm's last bit for anybody else.

**Fix.** Admission refuses a job that would fail its check with a delta smaller by one part in ten billion. A threshold that was rounded up always passes that.

**Test.** `a_job_on_the_very_edge_of_its_check_is_not_offered` in `ledger`.

**Cost.** Each job is checked once more when it is admitted or offered.

## The attempt to break it

A second review attacked it by reading, and ran nothing. The gate is a whole number that no logarithm enters, and the step in delta moves the margin by far more than a last bit and far less than the check forgives. It found no fault.

The fix was later taken out, and the test failed, but only on the reason for the refusal: its job on the edge was then left out as one that phones would decline for its noise.
So the test showed that the rule works, and not that such a job was ever offered.

The test's job was then given epsilon to spare, and a twin whose delta is larger by a millionth, which must be offered. With the fix taken out, the test now fails because the job on the edge is offered.
