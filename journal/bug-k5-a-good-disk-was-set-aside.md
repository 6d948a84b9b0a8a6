# K5: a good disk that proved a loss was set aside, and the release was short

**How it showed.** Two of three disks went back while the third machine was off, and the front restarted. The third returned, saw that the group lacked its entries, and set its
disk aside. Hour 1 was released with 20 of 30 acknowledged uploads.

**Cause.** The group had no record of those receipts outside its disks, and the returning replica told nobody what it had seen.

**Fix.** The group no longer needs that replica's word. [Its watermark at the witnesses](bug-k2-a-rollback-went-unseen.md) shows the loss before it counts anything.

**Test.** `f13_a_rollback_of_two_disks_is_reported_though_the_good_one_is_away_at_first`, in `accidents`.

**Cost.** That of K2. The slots are reported lost, although one disk had their uploads.
