# AN70 to AN75: what the census cannot tell

An independent test of `c0738741` found these in and around [the rule for silent phones](phones-that-do-not-answer.md). All are open, and each takes only plain use. Each has a script, which `make known-issues` plays.

| Id | How it showed | Cause |
|---|---|---|
| AN71 | Half the apps lacked a column. A job on `check_ins` that tested it read 4,022 ± 49 for 8,000 | `Logged::of` asks no census unless old SDKs matter to the job, so old apps are not allowed for either |
| AN72 | A six-hourly release read 17,239 (17,238 to 19,471) for 36,000, on the day that old apps became half the fleet. The next day's was marked, though whole | A release goes by the last census that has ended, so that it never changes |
| AN73 | After a job for a newer schema, old apps joined, and a count read 17,935 (17,716 to 22,284) for 36,000 | The census from before the schema grew bounds the old apps only if nobody joins |
| AN70 | 1,000 new installations among 131,000 check-ins on a job's 28th day marked all its later counts and rates | Whoever skipped that day's census is taken for a wiped phone with an old SDK |
| AN75 | All apps got a new column before its first job was made. Running jobs then said "at least" | The census from the day before that job already counts those apps as others |
| AN74 | `COUNT(*) * score` read 42,143 for 84,000 in a sum, without its mark | No column is known never to be negative, whatever its range |

AN70 and AN75 came with that rule. We kept it: "at least" before a whole count is weak but true, and the counts that it replaced were short with no mark.

**No fix has been tried.** To ask the census for every job that depends on apps would mend AN71 alone, and would mark for good each such job in a deployment that measures no coverage.
The others have one cause. A census counts older and newer apps together, and new installations with wiped ones, and the front guesses which is which. That has been patched three times, so the census itself must tell them apart.
