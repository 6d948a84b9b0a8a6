// The console of `tally demo --days 1 --freeze`. Its first day is released; of the second, six hours are lost and six are open.

import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";

import { api, browse, inspect, link, origin, see, tabTo } from "./browser.js";

const { id, slots } = (await api("jobs")).find(({ name }) => name === "daily-warnings");
const day = await api(`jobs/${id}/releases/${slots.start}/${slots.start + 24}`);
const warnings = (region, version) =>
  day.rows.find(({ labels }) => labels[0].name === region && labels[1].integer === version).estimates[1];
const grouped = (number) => number.toLocaleString("en").replace("-", "−");
function inWords({ value, low, high }, mark = "") {
  const [below, above] = [value - low, high - value].map(Math.round);
  const ends = `(${grouped(Math.round(low))}\u00a0to ${grouped(Math.round(high))})`;
  return `${grouped(value)}${mark} ${above === below ? `± ${grouped(above)}` : ends}`;
}
const rowOf = (page, name) => page.getByRole("row").filter({ has: page.getByRole("rowheader", { name }) });
const settled = (page) => page.locator('[aria-busy="false"]').waitFor();

async function download(page) {
  const saved = page.waitForEvent("download");
  await tabTo(page, page.getByRole("button", { name: "Download CSV" }));
  await page.keyboard.press("Enter");
  return readFile(await (await saved).path(), "utf8");
}

browse("withheld, pending and lost each have a look of their own, and no number", async (page) => {
  await page.goto(link);
  await see(page, "Warnings in each release");
  assert.equal(page.url(), `${origin}/#/results`, "the token leaves the address");
  await page.locator(".chart .band path").first().waitFor();
  assert.equal(await page.locator(".chart .point circle").count(), 2 * 4, "two models in four releases");
  assert.deepEqual(await page.locator(".chart .state text").allTextContents(), ["lost", "pending"]);
  await see(page, /This is the demo\. .* counts of [\d,]+ phones a day/);
  const look = (state) =>
    page
      .locator(`.chip.${state}`)
      .first()
      .evaluate((chip) => `${getComputedStyle(chip).backgroundImage}`);
  await see(page, /\d+ other values/);
  await inspect(page, "results");
  await page.getByLabel("region", { exact: true }).selectOption("VA");
  await rowOf(page, "VA").waitFor();
  assert.deepEqual(await rowOf(page, "VA").getByRole("cell").allInnerTexts(), ["withheld", "withheld", "unknown"]);
  assert.equal(
    new Set(await Promise.all(["withheld", "pending", "lost"].map(look))).size,
    3,
    "they differ in more than colour",
  );

  await page.getByLabel("Release", { exact: true }).selectOption(String(slots.start + 24));
  await see(page, "This release is lost");
  await page.getByLabel("Release", { exact: true }).selectOption(String(slots.start + 30));
  await see(page, "This release is pending");
  await page.locator(".chart .withheld-mark path").first().waitFor({ state: "attached" });
  assert.equal(await page.locator(".chart .point circle").count(), 0);
  await inspect(page, "results-withheld");
});

browse("the numbers are the release's, side by side, and so is the CSV", async (page) => {
  await page.goto(link);
  const releases = page.getByLabel("Releases", { exact: true });
  await tabTo(page, releases);
  await page.keyboard.press("ArrowDown");
  await settled(page);
  assert.ok(await releases.evaluate((select) => select === document.activeElement), "the keyboard stays where it was");
  await page.reload();
  await rowOf(page, /^IN$/).waitFor();

  const [old, young] = [warnings("IN", 3), warnings("IN", 4)];
  const [first, second, change] = await rowOf(page, /^IN$/).getByRole("cell").allInnerTexts();
  assert.deepEqual([first.trim(), second.trim()], [inWords(old), inWords(young)]);
  const value = young.value - old.value;
  const [below, above] = [Math.hypot(young.value - young.low, old.high - old.value), Math.hypot(young.high - young.value, old.value - old.low)];
  assert.ok(change.includes(inWords({ value, low: Math.floor(value - below), high: Math.ceil(value + above) })), change);

  await page.getByText("As a table").click();
  const byModel = await api(`jobs/${id}/releases/${slots.start}/${slots.start + 24}?by=model_version`);
  const sum = byModel.rows.find(({ labels }) => labels[0].integer === 4).estimates[1];
  await see(page, `at least ${inWords(sum, "*")}`);
  await see(page, day.headline);

  const csv = await download(page);
  assert.match(csv, new RegExp(`,IN,4,[\\d,]+,${young.value},${young.low},${young.high},`, "m"));
  assert.equal(csv.trim().split("\n").length, 1 + day.rows.length, "what is withheld or not out has no row");
});

browse("jobs without regions or without models have results too", async (page) => {
  await page.goto(link);
  for (const [job, title] of [
    ["overruled-warnings", "Overruled in one release"],
    ["scam-domains", "Uploads by link domain"],
    ["phones-checking-in", "Uploads by region"],
  ]) {
    await page.getByText("Other jobs", { exact: true }).click();
    await page.getByRole("link", { name: job }).click();
    await see(page, title);
    await page.locator(".chart .point circle").first().waitFor();
    await inspect(page, job);
  }
});

browse("models are compared by rate, with the front's own intervals", async (page) => {
  const { rows } = await api(`jobs/overruled-warnings/releases/${slots.start}/${slots.start + 24}`);
  await page.goto(link);
  await page.goto(`${origin}/#/results/overruled-warnings`);
  await see(page, "Overruled in one release");
  await see(page, /So far it has cost a phone at most ε \d/);
  const shown = await rowOf(page, "All phones").getByRole("cell").allInnerTexts();
  const [old, young, change] = shown.map((text) => text.replaceAll("−", "-").match(/-?[\d.]+(?=%)/g).map(Number));
  // Only an interval that is ten points wide may do without decimals.
  const [a, b] = rows.map((row) => row.measures[0]);
  const ofChange = Math.hypot(b.high - b.value, a.value - a.low) + Math.hypot(b.value - b.low, a.high - a.value);
  const rounding = [a.high - a.low, b.high - b.low, ofChange].map((width) => (width < 0.1 ? 0.051 : 0.501));
  for (const [at, numbers] of [old, young].entries()) {
    const { value, low, high } = rows[at].measures[0];
    [value, low, high].forEach((rate, end) => assert.ok(Math.abs(100 * rate - numbers[end]) <= rounding[at], shown));
  }
  assert.ok(Math.abs(change[0] - (young[0] - old[0])) <= rounding[0] + rounding[1] + rounding[2] && change[1] < change[0] && change[0] < change[2], shown);

  const lead = page.getByRole("region", { name: "The answer" });
  assert.equal(await page.locator("main .card").first().getAttribute("aria-label"), "The answer");
  assert.deepEqual(await lead.locator("strong").allInnerTexts(), shown.map((text) => text.match(/[+−]?[\d.]+%/)[0]));
  const isWide = [a, b].some(({ value, low, high }) => Math.max(high - value, value - low) > 0.026);
  assert.equal((await lead.locator(".banner").innerText()).includes("its interval is wide"), isWide);
});

browse("the domains behind the warnings are listed, commonest first", async (page) => {
  const { rows } = await api(`jobs/scam-domains/releases/${slots.start}/${slots.start + 24}`);
  const most = Math.max(...rows.map(({ estimates }) => estimates[0].value));
  await page.goto(link);
  await page.goto(`${origin}/#/results/scam-domains`);
  await see(page, "every other domain");
  await see(page.getByRole("region", { name: "The answer" }), /^Use with care: .*only a lower bound/);
  await see(page.locator(".breakdown tbody tr").first(), new RegExp(`[a-z]\\.[a-z]+\\s*at least ${grouped(most)} ±`));
});

browse("anyone can read the public record", async (page) => {
  await page.goto(origin);
  for (const words of [
    "Version 3",
    "Version 4",
    "weights.bin",
    "in use",
    "Counts warnings, by region and model version",
    /[34] of 4 signed/,
    "tally audit --url",
  ]) {
    await see(page, words);
  }
  await inspect(page, "transparency");
});

browse("a job is planned as it is typed, and created with the keyboard alone", async (page) => {
  // The first page arrives between Tab and Enter, and must leave the focus where it is.
  let letItLoad;
  const mayLoad = new Promise((resolve) => (letItLoad = resolve));
  await page.route("**/api/**", (route) => mayLoad.then(() => route.continue()));
  await page.goto(link);
  await tabTo(page, page.getByRole("link", { name: "Jobs", exact: true }));
  letItLoad();
  await page.locator("main h1").waitFor();
  await page.keyboard.press("Enter");
  await see(rowOf(page, "daily-warnings"), /ε \d\.\d+ spent, \d\.\d+ left/);
  await see(rowOf(page, "daily-warnings"), /in \d hours/);
  await tabTo(page, page.getByRole("link", { name: "New job" }));
  await page.keyboard.press("Enter");
  await see(page, "Cost to a phone");
  await inspect(page, "new-job");

  const [sql, create] = [page.getByLabel("SQL"), page.getByRole("button", { name: "Create job" })];
  const good = await sql.inputValue();
  await sql.fill(good.replaceAll("region", "regoin"));
  await see(page, "did you mean region?");
  assert.equal(await page.locator("mark").innerText(), "regoin");
  assert.ok(await create.isDisabled());
  await inspect(page, "new-job-mistake");
  await sql.fill(good.replace("threshold = 100", "threshold = 2"));
  await see(page, "Phones would refuse this job");
  assert.ok(await create.isDisabled());

  const name = "<img src=x> 2";
  await page.getByLabel("Name").fill(name);
  await sql.fill(good.replace("days = 28", "days = 14").replace(/epsilon = [\d.]+/, "epsilon = 1"));
  await create.and(page.locator(":enabled")).waitFor();
  page.once("dialog", (dialog) => dialog.accept());
  await tabTo(page, create);
  await page.keyboard.press("Enter");
  await see(page, `“${name}” is in the public ledger`);
  await see(rowOf(page, name), "Owner: engineer.");
  await see(rowOf(page, name), "ε 0 spent, 1 left");
  await inspect(page, "jobs");
  const logged = (await api("jobs")).filter((job) => job.name === name);
  assert.deepEqual(
    logged.map(({ slots }) => slots.end - slots.start),
    [14 * 24],
  );

  await page.getByRole("link", { name }).click();
  await see(page, "This release is pending");
  await inspect(page, "results-none-yet");
});
