# WC1, WC2: an open page changed something else than it showed

An independent test of `7b0cf15e` found both, in a browser.

**How it showed.** A rollout's page never refreshed. Days later its button promoted a model that had been rolled back as worse, or another model than its dialog named. "Widen to 10%" narrowed a rollout of 50%.

**The cause.** The requests named only the rollout. Retiring and amending a job had the same fault.

**The fix.** The console [names what it shows](../changes-name-their-state.md), and the front answers 409 `changed` if that has moved on. `tally console` passes that on. The page also keeps itself up to date, and offers no buttons to those who cannot use them.

**Two wrong turns.** An amendment first named the job that it amends. That is not the name's newest if a successor was retired, so it would have been refused for good, and the plan now gives the newest.
And a new job was posted with an empty query, which made two tests that hold that request by its address wait for ever.

**The cost.** An open page asks for up to five jobs' summaries every three seconds. It asks for the verdict, which reads every release, only when one of those has changed.

**The test** is `deciding::an_open_page_changes_only_what_it_shows`, with `tools/browser/stale.test.js`. A page that refreshes is seldom stale, so the other person acts while its dialog is open.
