# Z3: four sentences in the documents were false

Found by the independent review of `998b8ca`.

They were found by reading the documents against the code. Each had been true once, and was not changed with the code.

| Where | It said | In fact, and as it now says |
|---|---|---|
| `docs/changing.md` | The roles' tokens on a lost disk cannot be changed | `tally role-tokens` changes them. Only the log's key cannot be changed |
| `examples/schema.toml` | Only `tally job plan` reads `expect` | It sets the noise that is logged for good, and trials and the demo read it too |
| `docs/jobs.md` | An empty cell in a file of events is NULL | It is an error unless the column is optional |
| `docs/accidents.md` | Its list of planted bugs is whole | It lacked `endorsements-not-required` |

The code was right, so only the words changed, and that cost nothing. The test `every_planted_bug_still_applies_and_names_what_catches_it`
now fails if a planted bug is missing from the list. The other three sentences have no test.

## The attempt to break it

By reading only. `docs/changing.md` gives the steps of `tally role-tokens`, the example schema says that `expect` sets a job's typical noise, `docs/jobs.md` says when an empty cell is NULL, and `docs/accidents.md` lists `endorsements-not-required`. It found nothing.
