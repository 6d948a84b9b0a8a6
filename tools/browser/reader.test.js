// The console of `ops/cli/tests/commands/console_results.rs`, opened with a reader's token.

import assert from "node:assert/strict";

import { browse, link, origin, see, tally } from "./browser.js";

browse("a reader sees results and creates no job, and sees no more once the token is revoked", async (page) => {
  await page.goto(link);
  await page.waitForURL(`${origin}/#/results`);
  await page.goto(`${origin}/#/new`);
  page.once("dialog", (dialog) => dialog.accept());
  const [answer] = await Promise.all([page.waitForResponse("**/api/sql/jobs"), page.getByRole("button", { name: "Create job" }).click()]);
  assert.equal(answer.status(), 403);
  await see(page, (await answer.json()).detail);

  await page.goto(`${origin}/#/results/rates`);
  await page.locator(".chart .point circle").first().waitFor();
  tally("token", "revoke", "reader");
  await see(page.getByRole("alert"), /token was revoked.* What follows is out of date/);
  await page.reload();
  await page.getByLabel("Token").waitFor();
  assert.equal(await page.locator(".chart").count(), 0);
});
