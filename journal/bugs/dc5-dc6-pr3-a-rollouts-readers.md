# DC5, DC6, PR3: a rollout's rates were open to other teams

An independent test of `7b0cf15e` found all three, in plain use.

| | How it showed | The cause | The fix |
|---|---|---|---|
| DC5 | A guard's file said `readers = ''`, and every team read it | Each job took the first file's team and readers, even if that had none | A guard that gives another team or list than the first file is refused |
| DC6 | A file was given again with `readers` added. The command said "Logged", and nothing changed | A repeat was told by the name, question, budget and criteria alone | Whole jobs are compared, compiled at the logged start. A true repeat says "logged already" |
| PR3 | A rollout inherited its name's list, and a rate with a new name was public | Lists are inherited name by name, and admission compared them as written | The narrowest list of all its names is written into each job, at the start and at each stage. Admission compares the lists that take effect, and a rollout is shown only to those who may read every rate |

**A wrong guess.** The first plan for PR3 gave each rate the stage's list, with `*` for all. That would have opened the earlier results of a private job whose name a rate took.

**A regression.** Whole jobs differ between releases, so a repeat of a start that `7b0cf15e` had logged was refused. An independent test of the fix found it. That release's form is now tried too, and `drafting.rs` has the test.

**The cost.** Showing a rollout looks up one list more for each rate.

**The test** is `readers::a_rollout_has_one_list_of_readers_and_an_edited_one_is_no_repeat`.
