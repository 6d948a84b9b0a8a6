# J2: a phone whose key was gone could upload nothing for up to 25 hours

Found by the independent review of `998b8ca`.

**How it showed.** After a group's disks were wiped, or an old group was removed, none of ten phones that had sealed an upload to it in a day's last hour uploaded on
the next day. Each kept sending the old upload.

**Cause.** Only the key's holder can write the receipt `closed`. A phone gave an upload up only when it expired, and sealed no other until then.

**Fix.** Views include the `close` entries of yesterday's and today's keys whose group has lost slots or has left the offer. A phone whose upload has just gone unanswered
drops it if one of those is proven to close its slot. No copy of it could have counted after that. The phone of `outside/` does the same.

**Test.** `an_upload_to_a_key_that_is_gone_is_given_up_once_the_log_has_closed_its_slot`, in the phone's `life`, with the views that fronts really make.

**Cost.** For up to two days after a loss or a drain, each view has under 1 KB more for each such entry. The format is unchanged. `tally demo` still ends if every disk of its group is wiped.

## The attempt to break it

By reading, a false `close` gains the operator nothing, since the phone keeps its charge and still seals only one upload a day. Nothing was found.
