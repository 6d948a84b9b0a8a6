// The public record of a deployment whose operator has logged what he should not have.

import { browse, inspect, origin, see } from "./browser.js";

browse("the public record leads with what fails the audit", async (page) => {
  await page.goto(origin);
  await see(page.getByRole("alert"), "This ledger fails its audit");
  for (const words of [
    "bad-entry",
    "bad-key",
    "unlogged-build",
    "gateway-keys",
    "it closes an unknown key",
    "in the far future",
    "not published, so phones refuse",
  ]) {
    await see(page, words);
  }
  await inspect(page, "transparency-cheated");
});
