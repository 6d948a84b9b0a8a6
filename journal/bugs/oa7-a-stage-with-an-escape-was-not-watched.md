# OA7: a stage whose JSON had an escape was never rolled back

An independent test of `7b0cf15e` found it.

**How it showed.** A stage was posted with `"\u0061ttach"` in its question. It reached half of all phones, its verdict was `worse`, and it stayed on offer.

**The cause.** To parse fewer questions, the watcher first searched their text for `"attach"`. Admission and phones parse.

**The fix.** Text with an escape is always parsed. The same goes for the note that marks a lead-in. It costs nothing for the jobs that the compiler makes.

**What was left.** `pauses` is searched for in the same way, but by admission and offers alike, so an escaped one pauses nothing. Parsing it would give effect to logged pauses that nobody had authorized.

**The test** is `deciding::a_stage_is_watched_however_its_question_is_spelt`.
