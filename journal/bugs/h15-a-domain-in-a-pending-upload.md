# H15: a domain was still sent after the user had turned domains off

Found by the independent review of `998b8ca`.

**How it showed.** An upload that named a domain was sealed but never left. The user turned domains off, and the next check-in sent it.

**Cause.** Turning domains off wiped the waiting events, and not the pending upload.

**Fix.** When domains go from on to off, the pending upload is dropped, whatever it holds. Dropping it only if it named a domain would break P7.

**Test.** `turning_domains_off_drops_an_upload_that_may_name_one`, in the phone's `events`.

**Cost.** That phone's day is lost, if the upload had not arrived.

## The attempt to break it

By reading, the pending upload is dropped whatever it holds, and the day stays used. Nothing was found.
