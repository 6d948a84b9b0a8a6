# Y5: an upload left after the user had opted out

Found by the independent review of `998b8ca`.

**How it showed.** `opt_out()` was called while the phone counted. The upload was handed to the network 0.35 s later, and the wiped history showed nothing of it.

**Cause.** An opt-out waits for the phone's lock, which the sealing step holds. That step's upload was then sent without another look.

**Fix.** An opt-out, or turning domains off, is counted before it waits for the lock. A check-in sends no `POST` if one has been under way since it began.

**Test.** `test_an_upload_that_is_being_sealed_does_not_leave_once_the_user_has_asked_to_opt_out`, in `crates/sdk/tests/phones.py`.

**Cost.** A check-in that overlaps a call of `name_domains(false)` needs a retry.

## The attempt to break it

By reading, an opt-out that begins before, during or just after the sealing step stops the request, and so does one that ends before the request is made. Nothing was found.
