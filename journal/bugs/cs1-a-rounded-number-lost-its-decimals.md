# CS1: a rounded number lost its decimals in the console

**Found by** an independent test of `0a02a54c`, in Chromium.

**It showed** for `ROUND(rate, 1)`: 0.6 and 0.9 both read "1 (1 to 1)", and differed by a bold "+0".

**Cause.** The decimals followed from the interval's width alone. Rounding can leave an interval no width, and that gave none.

**Fix.** A number that is exact or rounded keeps its own decimals.

**Test.** "a rounded number keeps its decimals, though its interval has no width", in Chromium. It cost nothing.
