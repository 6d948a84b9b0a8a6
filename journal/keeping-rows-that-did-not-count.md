# Keeping rows that did not count

## The problem
Phones erased events that they knew had not counted, in two cases. One was the third refusal in a row, which lost 0.019% of events in a model with guessed rates. The other was a count that overran its fixed time, and so sent an empty upload.

## Refusals
| Limit | Verdict |
|---|---|
| Three uploads | Three bad days lose events |
| **Eight** | Chosen. It outlasts a week of refusals. A host that lies can now have an event counted eight times, and not three. Each upload is charged in full, so P2 is as before |
| None | A host that refuses everything could draw one event into every term of every job |

Both judges' limit moved from three to eight with it.

## Overruns
| Option | Verdict |
|---|---|
| Erase the rows | A processor that slows down in the middle of one count costs a day |
| Always keep them | This was the plan. But rows that are too many to count are more on the next day, so that phone would never answer again |
| **Keep them, unless the last upload left rows too** | Chosen. One slow count costs nothing. Two in a row cost both days, where the first and perhaps the second were lost before. It needs no new state |

Whether a count overran follows from the rows, so no request may follow from it (P7). The choice is made within the fixed time, and changes only the padded state. The list of held uploads, and so `daysLost`, is the same either way.
`a_count_that_overruns_` in `timing` compares four days' requests and writes with those of a phone that has no rows.
