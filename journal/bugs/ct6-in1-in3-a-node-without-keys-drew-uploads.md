# CT6, IN1, IN3: a node that had no keys drew uploads

Two independent tests of `7b0cf15e` found it.

**How it showed.** While a new group's chips waited for their endorsers, its shard's phones got no receipt, and every release came a day late (CT6, IN1). With two unendorsed nodes of five, most uploads failed (IN3). Switching those machines off mended both.

**Cause.** A node told fronts that it could save uploads as soon as it could commit, though it could open none. The front showed what it did not know to only one more node, which had no keys either.

**Fix.** A node that waits for keys, and can open none of those on offer, says that it cannot save. A front goes on to every other node that says it can, and passes over those that did not know.
That also covers a node that lacks one shard's key only. Anyone can send an upload that no node knows, so after a search in vain the front asks only one other for a second.

| Option | Verdict |
|---|---|
| Say no whenever the node's status lacks anything | A node that awaits an old key or the next build can serve. If all said no, fronts would stop being ready |
| Offer a shard only once its home serves | Any node takes any shard's uploads, so it is not needed, and it would not mend IN3 |

**Cost.** Nothing for a check-in.

**Tests.** `floods::a_node_that_has_no_keys_does_not_tell_fronts_that_it_can_save_uploads` in `attacks`. `a_batch_goes_past_any_number_of_nodes_that_lack_its_key` and `uploads_that_no_node_knows_are_seldom_shown_to_all` in `front`.
