# G16: with about 480,000 blobs, an empty ledger replica could never catch up

Found by the independent review of `998b8ca`.

**How it showed.** By reading, and then with ten parts whose names take 4 MiB each: the empty replica never got a checkpoint.

**Cause.** A transfer began with one message that listed every part, and no message may exceed 34 MiB.

**Fix.** Each part's outline is a message of its own. The answer still is one message, but it takes one byte for each part.

**Test.** `an_empty_disk_is_refilled_although_the_list_of_parts_fits_in_no_message`, in `replica`'s `group`. It was not run with half a million real blobs.

**Cost.** The peers' protocol has changed.

## The attempt to break it

By reading only. The list of wanted parts fits in a message up to some 35 million parts, and no other message lists them. Nothing was found.
