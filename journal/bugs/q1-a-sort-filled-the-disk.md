# Q1: a group whose disks were sized by its weight filled them with a sort, again and again

Found by the independent review of `998b8ca`.

**How it showed.** A group with a tenth of the weight coordinated a large release. Its sort filled the disk 27 times in 150 s, which could end the leader, and no log said why.

**Cause.** The manual said that a group's disk follows its weight, but a coordinator sorts every group's cells. And the host wrote tiles without looking for room.

**Fix.** The enclave says how much a sort will store, and the host does not begin unless that leaves room for four checkpoints' worth of log. It logs the bytes that it needs at the first refusal, and
`tally status` shows them. The manual now has every group keep room for the whole sort. With disks that are smaller than that, the release waits until they are grown, and nothing is lost.

**Tests.** `a_sort_is_not_begun_without_room_for_it` in `aggregator-host`, whose other tests now fail if a sort writes a tile before it has asked.

**Cost.** One more question from the enclave to its host.

## The attempt to break it

By arithmetic, disks that were sized by the new manual could still be too small. It said that about half of a job's disk is for the sort, but a narrow cell takes 3 bytes when stored and 8 when sorted.
It also left out the 320 MiB that a leader demands beyond the sort, and the cells that arrive while a release waits. The manual now gives every replica one and a half times the plan's whole figure, and 1 GiB more.
No sort was run on a disk of that size.
