# K4l: a write returned although the old stamp was still alive

**How it showed.** The enumeration of [K4k](k4k-a-killed-write-left-a-hard-link-whole.md) made one call fail while a write was removing the old stamp. The write reported success, so an upload could leave. The old state was then put back, and believed.
Also, a failed write removed its own stamp without freeing its space, so a hard link to that could vouch for the draft.

**Cause.** Errors in emptying and removing the old files were ignored.

**Fix.** A write fails unless every other stamp is durably destroyed. A failed write destroys its stamp in the same way.

**Test.** `once_a_write_has_returned_no_restore_has_an_earlier_state_believed`, in `sdk`, fails if either half of the fix is taken out.
`a_stamp_that_someone_else_has_changed_does_not_stop_later_writes` covers a stamp that is read-only, or a link, or has a stray file in it. It was also run by a user without privileges.

**Cost.** If a stamp cannot be removed at all, every write of the state fails until it can, and the phone sends no upload. An old stamp that is a file gets one sync.

## The attempt to break it

An independent tester's attempt on [K4k](k4k-a-killed-write-left-a-hard-link-whole.md) covered this fix too, and found nothing.
