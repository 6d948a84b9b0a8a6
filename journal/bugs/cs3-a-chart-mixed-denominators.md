# CS3: a chart joined rates with different denominators

**Found by** an independent test of `0a02a54c`, in Chromium.

**It showed** after the job `coverage` was retired: a region's line fell from 1,554 to 174 per 1,000, though its counts were as before.

**Cause.** With no measure of phone-days, a release's rates are of the whole fleet's check-ins. The page drew both kinds on one axis, under the title "phone-days or check-ins".

**Fix.** A chart has the denominator of the chosen release. A release with the other has a cross and the words "other denominator", and no point. Breaking the line alone would have left two levels on one axis, which still reads as a fall.

**Test.** "rates with different denominators never share a chart", in Chromium.

**Cost.** The other releases' rates take a click to see.
