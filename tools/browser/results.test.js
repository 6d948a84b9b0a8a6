// The jobs of `ops/cli/tests/commands/console_results.rs`. The page opens on the later of each one's two releases.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { readFile, writeFile } from "node:fs/promises";
import { dirname } from "node:path";
import { setTimeout } from "node:timers/promises";

import { PATIENCE_MS, api, browse, inspect, open, origin, see, tally } from "./browser.js";

const { TALLY, TALLY_DIR, PATH } = process.env;
const rowOf = (page, name) => page.getByRole("row").filter({ has: page.getByRole("rowheader", { name }) });

browse("equal models are not shown as different because one has more cohorts, or another mix of them", async (page) => {
  for (const [choices, unit] of [[{}, "%"], [{ count: "percent" }, ""]]) {
    await open(page, "rates", choices);
    await see(rowOf(page, /^android$/), new RegExp(`^[+−]?0${unit} .*over the 2 cohorts that both have, within noise`));
    await see(rowOf(page, /^android$/), `33${unit}*`);
    await see(rowOf(page, /^ios$/).locator("strong"), `+20${unit}`);
  }
  await inspect(page, "rates");
  await open(page, "rates", { count: "hourly" });
  await see(rowOf(page, /^ios$/), "unknown");
  await see(page, "These are worked out from counts");
});

browse("two models' counts are not called usable", async (page) => {
  const lead = page.getByRole("region", { name: "The answer" });
  for (const count of ["share", "percent"]) {
    await open(page, "rates", { count });
    await see(lead, new RegExp(`^${count}`));
    assert.doesNotMatch(await lead.innerText(), /more phones/);
  }
  for (const count of ["n", "n_per_1000", "n_per_1000_"]) {
    await open(page, "rates", { count });
    await see(lead, /^Use with care: .*a model that runs on more phones has more of it/);
  }
});

browse("every heading and control says what the numbers below it are", async (page) => {
  await open(page, "rates");
  await page.getByLabel("Show").selectOption({ label: "n per 1,000 check-ins" });
  await see(page.getByRole("heading", { name: /in each release/ }), "n per 1,000 check-ins");
  await see(page, "divided by the whole fleet");
  await see(page, "Both models are divided by the same phones");

  await open(page, "top", { count: "n_per_1000", "where.region": "ID" });
  assert.deepEqual(await page.locator(".breakdown tbody th").allInnerTexts(), ["ID"]);
  await see(page, "whatever is chosen above");

  await open(page, "rollup");
  const opening = await page.getByLabel("Show").inputValue();
  for (const [count, title] of [["n", /^n in each release$/i], [opening, /per 1,000 check-ins$/]]) {
    await page.getByLabel("Show").selectOption(count);
    await page.getByRole("heading", { name: title }).waitFor();
  }
});

browse("a table ends with the chart's total, and that can be downloaded", async (page) => {
  await open(page, "counts", { count: "n", model: "3", against: "" });
  const charted = await page.locator("details tbody tr").nth(1).locator("td").textContent();
  assert.equal(await page.locator(".breakdown tfoot td").textContent(), charted);
  await see(page, "“All” is of the chart’s cohorts together");
  const saved = page.waitForEvent("download");
  await page.getByRole("button", { name: "Download totals" }).click();
  const csv = await readFile(await (await saved).path(), "utf8");
  assert.equal(csv, tally("release", "export", "counts", "--by", "model_version"));
  assert.match(csv, /,caveats,model_version,uploads,.*,3,150,150,150,150,150,150,/s);
});

browse("numbers stay dimmed until they are of the filter above them, however late the answers come", async (page) => {
  await open(page, "counts", { count: "n" });
  const [region, held] = [page.getByLabel("region", { exact: true }), []];
  const state = () =>
    page.locator("[aria-busy]").evaluate((body) => [body.ariaBusy, [...body.querySelectorAll(".breakdown tbody th")].map((it) => it.textContent)]);
  const [, all] = await state();
  // Each choice begins by asking for the list of releases.
  await page.route("**/api/jobs/counts/releases?*", (route) => held.push(route));
  for (const name of ["IN", "ID", "BR"]) await region.selectOption(name);
  const signal = AbortSignal.timeout(PATIENCE_MS);
  while (held.length < 3) await setTimeout(20, null, { signal });
  await Promise.all([page.waitForEvent("requestfailed"), held[0].abort()]);
  await Promise.all([page.waitForResponse("**/held-back/*"), held[1].continue()]);
  // The page has dealt with both by the time that it next asks for news.
  await page.waitForResponse("**/api/schema");
  assert.deepEqual([await state(), await region.inputValue(), await page.getByRole("alert").count()], [["true", all], "BR", 0]);
  await page.unroute("**/api/jobs/counts/releases?*");
  await page.locator('[aria-busy="false"]').waitFor();
  assert.deepEqual([await state(), await region.inputValue()], [["false", ["BR"]], "BR"]);
});

browse("a page that is open says that its job is retired, and the job still has its last release to come", async (page) => {
  await open(page, "top");
  await page.getByText("As a table").click();
  tally("job", "retire", "top");
  await see(page, "It is retired.");
  assert.equal(await page.locator(":focus").innerText(), "As a table");
  assert.equal(await page.locator("details[open] table").count(), 1);
  // The public record is made afresh only now and then.
  const signal = AbortSignal.timeout(PATIENCE_MS);
  while (!(await api("transparency")).jobs.some(({ summary }) => summary.state === "retired")) await setTimeout(200, null, { signal });
  await page.goto(`${origin}/#/jobs`);
  await see(rowOf(page, /^top/), /^in \d|^any moment now/);
});

browse("the list of other jobs closes on Escape, and on a click elsewhere", async (page) => {
  await open(page, "counts");
  for (const dismiss of [() => page.keyboard.press("Escape"), () => page.locator("main h1").click()]) {
    await page.getByText("Other jobs", { exact: true }).click();
    await page.getByRole("link", { name: "rollup" }).waitFor();
    await dismiss();
    assert.equal(await page.locator(".menu[open]").count(), 0);
  }
});

browse("the command that Transparency gives passes an honest log", async (page) => {
  await page.goto(origin);
  const command = await page.getByText("tally audit --url").innerText();
  execFileSync("sh", ["-c", command], { cwd: `${TALLY_DIR}/public`, env: { PATH: `${dirname(TALLY)}:${PATH}` } });
});

browse("once the schema has grown, the page marks the jobs whose ranges it has outgrown, and no earlier sum for its new values", async (page) => {
  const isMarked = async (job, choices) => {
    await open(page, job, choices);
    return (await page.locator(".legend").textContent()).includes("outgrown");
  };
  assert.equal(await isMarked("rates"), false);
  await open(page, "scores");
  for (const words of ["phones whose app lacks them are left out", "cuts the newer values"]) await see(page, words);

  const file = `${dirname(TALLY_DIR)}/grown.toml`;
  await writeFile(file, tally("schema", "show").replace('"android", "ios"', '"android", "ios", "web"').replace("from = 5\n", "from = 4\n"));
  tally("schema", "apply", file);
  assert.equal(await isMarked("rates"), false);
  await open(page, "scores");
  await see(page.locator(".legend"), "score outgrown");
  await see(page, "made when score ran from 5 to 9");
});
