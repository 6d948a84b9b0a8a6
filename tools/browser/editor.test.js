// The editor of a new deployment, which `ops/cli/tests/commands/console_editor.rs` starts.

import assert from "node:assert/strict";

import { api, browse, inspect, link, origin, see, tally } from "./browser.js";

const createButton = (page) => page.getByRole("button", { name: "Create job" });
const untilPlanned = (page) => createButton(page).and(page.locator(":enabled")).waitFor();

async function openEditor(page) {
  if (page.url() === "about:blank") await page.goto(link).then(() => page.waitForURL(`${origin}/#/results`));
  await page.goto(`${origin}/#/new`);
  await page.getByLabel("SQL").waitFor();
}

browse("a plan is dimmed until it is of the SQL beside it, and comes back by itself after an outage", async (page) => {
  await openEditor(page);
  await untilPlanned(page);
  const asked = new Promise((hold) => page.route("**/api/sql/plan", hold, { times: 1 }));
  const sql = page.getByLabel("SQL");
  await sql.fill((await sql.inputValue()).replace("days = 28", "days = 14"));
  const route = await asked;
  await see(page.locator('[aria-busy="true"]'), "Cost to a phone");
  await route.abort();
  await see(page, "The front does not answer");
  await see(page.locator('[aria-busy="false"]'), "Cost to a phone");
});

browse("a guess that cannot be right is named in the page's own units, and a small one is kept", async (page) => {
  await openEditor(page);
  for (const [label, wrong, words, right] of [
    ["Phones in the fleet", "-5", /^Phones in the fleet: .* 1\b/, "5000000"],
    ["Warned each day, %", "150", /^Warned each day, %: .* 100\b/, "0.125"],
  ]) {
    await page.getByLabel(label).fill(wrong);
    await see(page.getByRole("alert"), words);
    await page.getByLabel(label).fill(right);
    await untilPlanned(page);
  }
  await page.reload();
  assert.equal(await page.getByLabel("Warned each day, %").inputValue(), "0.125");
});

browse("a job that waits for the witnesses cannot be sent again by editing it", async (page) => {
  const asked = new Promise((hold) => page.route("**/api/sql/jobs", hold));
  await openEditor(page);
  page.once("dialog", (dialog) => dialog.accept());
  await createButton(page).click();
  const route = await asked;
  await page.getByLabel("Name").fill("edited");
  await page.locator('[aria-busy="false"]').waitFor();
  assert.ok(await page.getByRole("button", { name: "Waiting for the witnesses" }).isDisabled());
  await route.abort();
  await untilPlanned(page);
});

browse("two jobs with the page's defaults are both logged, and the pages say what they leave of a phone's limit", async (page) => {
  const left = [];
  for (const name of ["warnings-reported", "warnings-reported-2"]) {
    await openEditor(page);
    await see(page, "Cost to a phone");
    assert.deepEqual(await page.getByRole("alert").allInnerTexts(), []);
    const [cost, free] = (await page.locator(".fact", { hasText: "Cost" }).innerText()).match(/\d+(?=%)/g).map(Number);
    assert.ok(cost <= 45 && free < (left.at(-1) ?? 99) - (left.length > 0 ? cost - 2 : cost), `it takes ${cost}% and leaves ${free}%`);
    left.push(free);
    page.once("dialog", (dialog) => dialog.accept());
    await createButton(page).click();
    await see(page, `“${name}” is in the public ledger`);
    await see(page, new RegExp(`^${free}% of a phone’s limit is free`));
  }
  const owners = (await api("jobs")).map(({ owner }) => owner);
  assert.ok(owners.includes("tally") && owners.filter((it) => it !== "tally").length === 2, String(owners));
  await inspect(page, "jobs-full");

  await openEditor(page);
  await see(page.getByRole("alert"), "Phones would refuse this job");
  await page.getByLabel("Name").fill("warnings-reported");
  await see(page.getByRole("alert"), "This very job is in the ledger already");
  assert.ok(await createButton(page).isDisabled());

  tally("job", "retire", "warnings-reported-2");
  await page.goto(`${origin}/#/jobs`);
  await see(page, new RegExp(`^${left[0]}% of a phone’s limit is free`));
  await see(page.getByRole("row", { name: /^warnings-reported-2/ }), /^ε 0 spent$/);
});

browse("a job that was retired is refused before anyone is asked to confirm it", async (page) => {
  await openEditor(page);
  await page.getByLabel("Name").fill("once");
  // A fixed start makes it the same job, whatever the time is by then.
  const start = new Date(Date.now() + 3 * 86_400_000).toISOString().slice(0, 10);
  const sql = `SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 0.5, start = '${start}') COUNT(*) AS uploads FROM check_ins`;
  await page.getByLabel("SQL").fill(sql);
  page.once("dialog", (dialog) => dialog.accept());
  await createButton(page).click();
  await see(page, "“once” is in the public ledger");
  tally("job", "retire", "once");
  await see(page.getByRole("row", { name: /^once/ }), /^retired$/);
  await openEditor(page);
  await page.getByLabel("Name").fill("once");
  await page.getByLabel("SQL").fill(sql);
  await see(page.getByRole("alert"), "logged and retired");
  assert.ok(await createButton(page).isDisabled());
});

browse("a misspelt FROM is the word that is marked, and the hint names it", async (page) => {
  await openEditor(page);
  await page.getByLabel("SQL").fill("SELECT WITH DIFFERENTIAL_PRIVACY region, COUNT(*) AS n FORM warnings GROUP BY region");
  await see(page.getByRole("alert"), "check the spelling of FROM");
  assert.equal(await page.getByRole("alert").locator("mark").innerText(), "FORM");
  assert.ok(await createButton(page).isDisabled());
});

browse("the longest name leaves its job's budget on the screen", async (page) => {
  const name = "W".repeat(100);
  await openEditor(page);
  await page.getByLabel("Name").fill(name);
  await page.getByLabel("SQL").fill("SELECT WITH DIFFERENTIAL_PRIVACY COUNT(*) AS uploads FROM check_ins");
  page.once("dialog", (dialog) => dialog.accept());
  await createButton(page).click();
  await see(page, "is in the public ledger");
  for (const width of [1024, 1440]) {
    await page.setViewportSize({ width, height: 800 });
    const box = await page.getByRole("row", { name }).getByText(/spent/).first().boundingBox();
    assert.ok(box.x >= 0 && box.x + box.width <= width, `at ${width} it ends at ${box.x + box.width}`);
  }
  await inspect(page, "jobs-long-name");
});
