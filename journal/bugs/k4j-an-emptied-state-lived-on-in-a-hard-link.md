# K4j: a state that was replaced by an empty one lived on in a hard link

**How it showed.** A state had a hard link as its backup, and was then replaced by an empty file, as when a phone opts out on a full disk. After a later write the link was moved back, and the old meter was believed.

**Cause.** The write of an empty state took a short cut, and so neither emptied the old file nor removed its stamp.

**Fix.** It now takes the same path as any other write of the state, but makes no identity and no stamp, so it still needs no room.

**Test.** `a_state_that_is_replaced_by_an_empty_one_is_gone_from_a_hard_link_too`, in `sdk`, failed without the fix.

**Cost.** None.

A write that is killed can still leave the old file whole, which is [K4k](k4k-a-killed-write-left-a-hard-link-whole.md).

## The attempt to break it

An independent review killed the write of an empty state at each of its calls, and made each call fail, with backups taken before every call. With no fault, the old state was emptied and its stamp destroyed, as the fix says.
But the write ignored a failure to do either, which is [K4l](k4l-a-write-returned-though-the-old-stamp-lived.md). And where there are times of creation, a copy that was written into the emptied hard link was believed, which K4k's fix ends.
