# Letting the protocol grow

## The problem
Every message has one spelling, so one new field in a view, an offer or a job stops every phone in the field. And an old app that went on, but fetched less or finished sooner, would stand out at the relay.

## The options
Only the last was built.

| Option | Verdict |
|---|---|
| The phone names its version | That is the mark which we want to avoid |
| An offer for each version | An upload names its offer in the clear |
| Tagged fields, or an ignored tail, in each message | 0.1 refuses them. And phones would accept offers that an older auditor cannot decode, in which the operator could hide an issuer's key for one phone (A61) |
| An annex to the offer, found in the view | A front could withhold it from some phones, unseen |
| **Freeze the frames, and let a job carry what is new** | Chosen. 0.1 already skips a question that it cannot read, at the same size and time. It costs the enclave no line |

We first thought that this needed only writing down. But both features below need further entries, which only new apps would have fetched. Hence attachments, which every app fetches.
A missing one must not stop a check-in, or the operator could withhold it and hear from 0.1 alone.

## Tried on paper
- **A rollout with arms.** Its job has a member `rollout`, and attaches the candidate's manifest. Every app downloads the candidate, so the relay learns neither arm nor version. Old apps run the offered model, and are in no arm's count.
- **Sampled jobs in secret lanes.** The offer names one job for all lanes, whose section, work and budget are those of the largest. It attaches a job for each lane, and those attach their own. A new phone writes its lane and its cells there, and an old one zeros, which is no lane.
  With 200 jobs in one list, a change would cost 13 KB of ids, which is why attachments nest: ten lanes of twenty cost 2 KB. The enclave must learn to read such a section. A section holds at most 2.5 KB, so a wide lane needs several such jobs, and a sampled job's long lists must be among their dimensions.

## What is left
0.1 can be told from later versions once anything is fetched as an attachment. An app also parses a question that it knows a little more slowly, once, outside the fixed time. We did not measure that.

## Versions
Paths, uploads, signed texts, the state, the checkpoint, the entries, the evidence, the timetable and the vault each carry one. A receipt follows its upload's.
The history, the two marks of consent and the stamps carry none, as in 0.1. The state's number stands for them, and a folder with a newer state is refused before any of them is written. Models' files go by their hashes.
