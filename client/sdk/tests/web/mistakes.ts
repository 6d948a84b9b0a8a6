// The compiler must refuse each line that is marked, and no other.
import * as awkward from "./awkward.js";
import { deployment, openEvents } from "./events.js";

const tally = await openEvents({ deployment });
tally.record("links_scanned", {});
// @ts-expect-error a misspelt table
tally.record("link_scanned", {});
// @ts-expect-error a column of another table
tally.record("links_scanned", { score: 9 });
// @ts-expect-error a misspelt column
tally.record("warnings", { link_category: "download", sender: "contact", score: 9, confidense: 934 });
// @ts-expect-error a misspelt value
tally.record("warnings", { link_category: "downlaod", sender: "contact", score: 9 });
// @ts-expect-error a missing column
tally.record("warnings", { link_category: "download", score: 9 });

(await awkward.openEvents({ deployment })).record("class", { in: -9_000_000_000, tally: "none" });
