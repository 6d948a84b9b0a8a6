// The console of `ops/cli/tests/commands/console_results.rs`, opened with a reader's token.

import assert from "node:assert/strict";

import { browse, link, origin, see, tally, token } from "./browser.js";

browse("a reader sees results and creates no job, and sees no more once the token is revoked", async (page) => {
  await page.goto(link);
  await page.waitForURL(`${origin}/#/results`);
  await page.goto(`${origin}/#/new`);
  await see(page, "it takes an engineer to try or create one");
  await see(page, "Cost to a phone");
  assert.ok(await page.getByRole("button", { name: "Create job" }).isDisabled());
  const request = { method: "POST", headers: { Authorization: `Bearer ${token}`, "Content-Type": "application/json" }, body: "null" };
  assert.equal((await fetch(`${origin}/api/jobs/rates/retire`, request)).status, 403);
  const sql = "SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 0.1) COUNT(*) AS uploads FROM check_ins";
  assert.equal((await fetch(`${origin}/api/sql/jobs`, { ...request, body: JSON.stringify({ name: "mine", sql }) })).status, 403);

  await page.goto(`${origin}/#/results/rates`);
  await page.locator(".chart .point circle").first().waitFor();
  assert.equal(await page.getByRole("button", { name: "Retire" }).count(), 0);
  tally("token", "revoke", "reader");
  await see(page.getByRole("alert"), /token was revoked.* What follows is out of date/);
  await page.reload();
  await page.getByLabel("Token").waitFor();
  assert.equal(await page.locator(".chart").count(), 0);
});
