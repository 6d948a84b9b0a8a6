// Sixteen days of eight regions, whose warnings double on 9 January. `ops/cli/tests/commands/coverage.rs` plays them.

import assert from "node:assert/strict";

import { api, browse, inspect, link, origin, see } from "./browser.js";

browse("a job by event_date is shown by the day of the event, and others for each 1,000 phone-days", async (page) => {
  await page.goto(link);
  await see(page, /in each release, per 1,000 \w+ phone-days/);
  await page.goto(`${origin}/#/results/drawn?where.region=IN`);
  await see(page, "on each day, per 1,000 region phone-days");
  await page.getByText("As a table").click();
  await see(page.getByRole("row", { name: /^8 Jan/ }), /400 (± \d+|\(\d+\sto\s[\d,]+\)), or 4000 /);
  await see(page.getByRole("row", { name: /^9 Jan/ }), /800 (± \d+|\(\d+\sto\s[\d,]+\)), or 8000 /);
  await see(page.getByRole("row", { name: /^10 Jan/ }), /at least 400 (± \d+|\(\d+\sto\s[\d,]+\)), or 4000 /);
  // An export has the numbers of this sum, which is of all days at once.
  for (const { labels, estimates } of (await api("jobs/drawn/sum")).rows.filter(({ labels }) => labels[1].name === "IN")) {
    const text = await page.getByRole("row", { name: new RegExp(`^${new Date(labels[0].name).toUTCString().slice(5, 11).replace(/^0/, "")}`) }).getByRole("cell").innerText();
    const [count] = text.replaceAll("−", "-").split(", or");
    const [value, ...rest] = count.replaceAll(",", "").match(/-?\d+/g).map(Number);
    const ends = count.includes("±") ? [value - rest[0], value + rest[0]] : rest;
    assert.deepEqual([value, ...ends], [estimates[1].value, estimates[1].low, estimates[1].high], text);
  }
  await inspect(page, "by-day");
});
