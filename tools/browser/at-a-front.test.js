// The console at a front's own address. These steps run the cluster themselves, so that they can restart it.

import assert from "node:assert/strict";
import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { delimiter, dirname } from "node:path";
import { after } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";

import { PATIENCE_MS, browse, inspect, origin, see, token } from "./browser.js";

const { TALLY, TRIAL, LOCAL_LINK } = process.env;
const env = { ...process.env, NO_PROXY: "*", TALLY_TOKEN: undefined, PATH: dirname(TALLY) + delimiter + process.env.PATH };
const NAME = "w".repeat(100);
const atFront = (name, steps) => browse(name, steps, new URL(LOCAL_LINK).origin);

/** Repeats a shell's `command` until it succeeds. */
async function run(command) {
  for (const deadline = Date.now() + PATIENCE_MS; ; await sleep(200)) {
    try {
      return (await promisify(execFile)("sh", ["-ec", command], { env })).stdout.trim();
    } catch (error) {
      if (Date.now() > deadline) throw error;
    }
  }
}

function up() {
  const cluster = spawn(TALLY, ["up"], { env, stdio: "ignore" });
  const ended = once(cluster, "exit");
  return () => cluster.kill("SIGINT") && ended;
}
let down = up();
after(() => down());

async function signIn(page, secret, path) {
  await run(`tally job list --token ${secret}`);
  await page.goto(`${origin}/#/${path}`);
  await page.getByLabel("Token").fill(secret);
  await page.keyboard.press("Enter");
  page.on("dialog", (dialog) => dialog.accept());
}

atFront("a wide trial stays in its card, and a slow Create pulls nobody back", async (page) => {
  // A busy front would give the trial up.
  const body = await run('tally job try "$TRIAL" --json');
  await page.route("**/api/sql/try", (route) => route.fulfill({ body }));
  await signIn(page, token, "new");
  await page.getByLabel("Name").fill(NAME);
  await page.getByLabel("SQL").fill(await readFile(TRIAL, "utf8"));
  await page.getByRole("button", { name: "Try it" }).click();
  for (const width of [1024, 1440, 1920]) {
    await page.setViewportSize({ width, height: 2000 });
    const overruns = await page.locator(".trial table").evaluate((table) => {
      const [{ right }, { top }] = [table.closest(".card"), table].map((it) => it.getBoundingClientRect());
      return document.elementsFromPoint(right + 4, top + 4).includes(table);
    });
    assert.ok(!overruns, `at ${width} px`);
  }

  let hold;
  const held = new Promise((resolve) => (hold = resolve));
  await page.route("**/api/sql/jobs", hold);
  await page.getByRole("button", { name: "Create job" }).click();
  const request = await held;
  await page.getByRole("link", { name: "Alerts" }).click();
  await see(page, "No job is watched");
  await run(`cd "$TALLY_DIR/.."; cp "$TRIAL" ${NAME}.sql; tally job create ${NAME}.sql`);
  await request.fulfill({ body: await run(`tally job show ${NAME} --json`) });
  await page.waitForFunction(() => !sessionStorage.getItem("draft"));
  assert.equal(await page.evaluate(() => location.hash), "#/alerts");
});

atFront("a reader cannot retire a job, stays signed in through a restart, and not once revoked", async (page) => {
  await signIn(page, await run("tally token create visitor --role reader"), "jobs");
  await page.getByRole("button", { name: `Retire ${NAME}` }).click();
  await see(page.getByRole("alert"), "engineer");
  await inspect(page, "jobs-reader");

  await down();
  await page.getByRole("link", { name: "Alerts" }).click();
  await see(page, "The front does not answer");
  down = up();
  await run("tally alerts");
  await page.getByRole("button", { name: "Try again" }).click();
  await see(page, "No job is watched");

  await run("tally token revoke visitor");
  await run(`! tally job list --token ${await page.evaluate(() => sessionStorage.getItem("token"))}`);
  await page.getByRole("link", { name: "Results" }).click();
  await page.getByLabel("Token").waitFor();
});

atFront("the audit that Transparency prints passes, here and in the local console", async (page) => {
  for (const address of [origin, new URL(LOCAL_LINK).origin]) {
    await page.goto(`${address}/#/transparency`);
    const command = await page.locator("pre", { hasText: "tally audit" }).innerText();
    assert.doesNotMatch(await run(`cd "$TALLY_DIR/public"\n${command}`), /FAILED/);
  }
});
