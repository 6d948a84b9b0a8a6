# PR2: the audit said that a rollout counts "by control"

An independent test of `7b0cf15e` found it.

**How it showed.** Nothing in `tally audit`, or in what the SDK shows a phone's owner, said that a job gives phones another model.

**The cause.** The sentence printed each dimension's expression. A rollout's is a constant, in whose place the phone puts its arm.

**The fix.** The sentence names the model, and a stage's share of phones. The audit adds the model's version, from the log. It costs one more parse of each job's question.

**The test** is `console_statements::the_pages_and_the_audit_say_how_models_amended_jobs_and_witnesses_stand`.
