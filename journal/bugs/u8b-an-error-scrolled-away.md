# U8b: a front could scroll its error off the screen

**How it showed.** A front answered with a hundred line feeds in the name of a release's standing, or padded a refusal with spaces. The word "error" left the
screen, and the front's own text stayed there in place of a table.

**Cause.** The JSON parser quotes an unknown name as it came, and a refusal could have any length.

**Fix.** The API's client cuts both to one line of 1,500 bytes.

**Test.** `answers::a_front_cannot_scroll_its_error_off_the_screen_and_leave_a_table_there`, in `attacks`.

**Cost.** A longer refusal loses its end.

## The attempt to break it

A second review attacked it by reading, and ran nothing. It followed each kind of error that the API's client returns. A 503 is cut like any other refusal, a problem's code is not part of its message, and the verifying client's own refusals quote none of the front's text. It found no fault.
