# FL12: the tour of `outside` stuck on a busy machine

Found by a run of the whole suite at `13910ced`. The tour waited in vain for receipts, at a load of 127, with its proxies 0.8 s behind. So 24 tests that read its record failed.

**The cause was not traced.** Starvation is likely, but a stall in the product has not been ruled out.

**The change.** `outside` runs after the other tests, and not beside them. Its limits and its workload are the same. That makes the suite up to ten minutes longer.
