# V4d: with many large releases due, a leader that was cut off from another group still led for minutes

**How it showed.** An independent tester tried to break the fix of [V4c](v4c-a-leader-that-could-not-release.md), with a cut that leaves calls unanswered and twelve more large jobs. The leader still led after 200 s, and none of its group's releases had come.

**Cause.** Large releases are tried one at a time, and each waited nine seconds for the other group. Their failures were counted only when all had been tried, and those of small releases not at all meanwhile.

**Fix.** Each large release's failure is counted as it happens.

**Test.** `releases::a_leader_whose_calls_meet_silence_makes_way_before_it_has_tried_every_large_release`, in `attacks`, which failed before the fix.

**Cost.** None. Where calls meet silence, it takes three failures, or about half a minute, until the lead is passed on.

## The attempt to break it

Another independent tester reran the case with twelve large jobs, and the releases came after 30 s. With two of three replicas cut off they came after 57 s, and with all three cut off and a leader killed, 2 s after the cut ended.
