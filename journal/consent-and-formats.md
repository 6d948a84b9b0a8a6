# Consent first, and files of other versions

## The problem
A new installation uploaded with no call that recorded consent. One that had opted out made 3 to 12 requests in its next daily run, to keep its model fresh. It read views and never uploaded, so a relay could guess its choice.

A state file that could not be decoded was taken for damage, and a phone without a state took part. In one upgrade those two together opted a user back in.

## Consent
We considered a third state, "not asked yet". No call would have treated it differently from an opt-out, and an app's switch would have shown "on" for it. So a new phone is simply opted out, with nothing to wipe.

A phone that has lost its state takes part only if the separate mark says exactly that the user agreed. Version 0.1 wrote no mark for a user who had never opted out, so the first opening writes one.
If such a state is damaged before that, the phone stays out until the app asks again. Opening also mends a mark that an opt-out failed to write.

Opting in first took the fixed time of every other write, and drawing the recovery secret took another. On a busy machine the test of 120 Kotlin phones, which is bound by those times, then ran out of its 120 s with nine phones to go.
A phone that is opted out has no rows to hide, so opting in now writes at once, and draws the secret in the same write.

That test is bound by the processor: 120 phones spin out their fixed times on four cores. What it gained since 0.1 is the two retries at once, which keep a phone that has lost its receipt idle for over 4 s. They save days, so they stay.
We took out two fixed times that hid nothing, of 125 ms each: a retry's second write of a state that the task had just written, and the tests' call that backdates an installation.
One such phone, played once in Python, went from 3.39 s of the processor to 3.12. The whole test then took 116 s, of which the limit covers the part after the first phone is saved. We did not time it on 0.1.

`always_update_model` brings back the requests for a model. It is off because of what the relay sees, and we did not measure how well it could guess.

## Formats
| How to tell a newer file from a damaged one | Verdict |
|---|---|
| Any unknown first byte is newer | A file that is overwritten with garbage would stop the phone for good |
| A file that names the folder's version | One more file to lose, and to order against the state |
| **A good checksum means that it is not damaged** | Chosen. The frame never changes. A whole file that cannot be read is refused, and nothing is written |

The checksum does not cover the format's byte, in 0.1 or now. So damage to that one byte is taken for another version, which is the safe mistake.

We removed a case for the stamps of an SDK that was never released.
