# CS21: a late answer changed the page

**Found by** a reading of the console.

**It showed** as a jump to Jobs from whatever page was open, when a job was logged after its author had left the editor.

**Cause.** The editor went on after its page had gone.

**Fix.** It changes the address only while it is still shown. A trial's wide table also scrolls within its card.

**Test.** "a job that is logged after its author has left the editor does not take them from where they are".

**Cost.** None.
