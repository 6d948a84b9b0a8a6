# DC7, DC15: notes that could not be read were taken for none, and made-up ones were believed

An independent test of `7b0cf15e` found both.

**How it showed.** A job in JSON had `"readers": "board"` in place of a list. It was logged with its team and no other note, so every token read its results. A made-up `renewal_of` lifted the limit on a release's rows.

**The cause.** Notes that did not parse were read as empty ones, and no readers means all. The front then wrote fresh notes over them. Nothing checked `renewal_of`.

**The fix.** A new job's notes must parse, and have no unknown name, such as `reader`. A job that names an earlier term must be its next term. Logged notes that do not parse now read as having no other readers, and keep their team if that can be made out.
Routes ask one function who may read, and it takes a name, so none can go by one job's notes. A job that was drafted with no team is refused if its name has got one meanwhile.

**A choice.** Closing such a job to all but publishers would have shut a deployment with no teams out of its own results. With no team, it stays open to the tokens that have none.

**The cost.** A program that kept free text or names of its own in `notes` is refused, and must use `description`.

**The tests** are `readers::notes_that_cannot_be_read_are_refused_and_open_nothing_if_they_are_logged`, and `a_job_that_only_says_that_it_is_a_later_term_is_refused` in the front's `terms_tests.rs`.
