// Sign-in from a real provider, over HTTPS with the company's certificates. The tests run in order: later ones rotate
// the provider's keys and then stop it.

import assert from "node:assert/strict";
import { createPublicKey } from "node:crypto";
import { once } from "node:events";
import { writeFile } from "node:fs/promises";
import { Agent, request } from "node:https";
import { json } from "node:stream/consumers";
import { after, test } from "node:test";
import { setTimeout as pause } from "node:timers/promises";

import { SignJWT, UnsecuredJWT, importJWK } from "jose";

import { PATIENCE_MS, browse, inspect, origin, see, tally, token as apiToken } from "./browser.js";
import { SECRET, newKey, signInAs, startProvider } from "./provider.js";

const issuer = process.env.ISSUER;
const [rsa, ec] = [newKey("rsa"), newKey("ec")];
const provider = await startProvider(issuer, origin, [rsa, ec]);
after(provider.stop);

const now = () => Math.floor(Date.now() / 1000);
const claims = (changes) => ({
  ...{ iss: issuer, aud: "tally-console", sub: "ada", exp: now() + 3600 },
  ...{ email: "ada@example.com", groups: ["analysts"], ...changes },
});
const sign = async (changes, key = rsa) =>
  new SignJWT(claims(changes)).setProtectedHeader({ alg: key.alg, kid: key.kid }).sign(await importJWK(key));

const call = (token, path, body) =>
  fetch(`${origin}/api/${path}`, {
    ...(body && { method: "POST", body: JSON.stringify(body) }),
    headers: { Authorization: `Bearer ${token}` },
  });

/** `ok`, or the code of the refusal. */
async function outcome(token, path = "jobs", body = undefined) {
  const answer = await call(token, path, body);
  return answer.ok ? "ok" : (await answer.json()).code;
}

/**
 * Sends `body` 20 times on one connection, and gives the code of each answer. With `fetch`, 100 callers would open 200
 * connections, and a thread that falls behind with 192 closes new ones unanswered.
 */
async function stranger(path, body) {
  const [agent, codes] = [new Agent({ keepAlive: true, maxSockets: 1 }), []];
  const options = { method: "POST", headers: { Authorization: "Bearer none" }, agent };
  try {
    while (codes.length < 20) {
      const [answer] = await once(request(`${origin}/api/${path}`, options).end(JSON.stringify(body)), "response");
      codes.push((await json(answer)).code);
    }
    return codes;
  } finally {
    agent.destroy();
  }
}

/** An access token for a script, which the provider makes for `resource`. */
async function scriptToken(resource) {
  const answer = await fetch(`${issuer}/token`, {
    method: "POST",
    headers: { Authorization: `Basic ${btoa(`nightly-report:${encodeURIComponent(SECRET)}`)}` },
    body: new URLSearchParams({ grant_type: "client_credentials", resource }),
  });
  return (await answer.json()).access_token;
}

const withProvider = (name, steps) => browse(name, steps, issuer);

withProvider("an engineer signs in, and owns the job that she creates", async (page) => {
  await page.goto(`${origin}/#/jobs`);
  await page.getByRole("button", { name: "Sign in with" }).waitFor();
  await inspect(page, "sign-in-provider");
  await signInAs(page, "ada");
  await see(page, "No jobs yet");
  assert.equal(page.url(), `${origin}/#/jobs`, "she is back on her page, and the code is out of the address");
  await see(page, "Sign out ada@example.com");

  await page.getByRole("link", { name: "New job" }).first().click();
  await page.getByLabel("Name").fill("from-the-console");
  page.once("dialog", (dialog) => dialog.accept());
  await page.getByRole("button", { name: "Create job" }).click();
  await see(page, "is in the public ledger");
  await inspect(page, "jobs-signed-in");
  const { summary, job } = await (await call(apiToken, "jobs/from-the-console")).json();
  assert.equal(summary.owner, "ada@example.com");

  const hers = await page.evaluate(() => sessionStorage.getItem("token"));
  // Phones have no room for both at once.
  const slots = { start: job.slots.end, end: 2 * job.slots.end - job.slots.start };
  const fromJson = await call(hers, "jobs", { ...job, name: "from-json", notes: "", slots });
  assert.equal((await fromJson.json()).summary?.owner, "ada@example.com");
  assert.equal(await outcome(hers, "builds", {}), "wrong_role");
});

withProvider("strangers with thousands of made-up codes get no place ahead of a person", async (page) => {
  const before = provider.tokenRequests();
  const madeUp = { code: "made-up", code_verifier: "v".repeat(43), redirect_uri: `${origin}/` };
  const strangers = Promise.all(Array.from({ length: 100 }, () => stranger("sign-in/token", madeUp)));
  const person = signInAs(page, "ravi").then(() => see(page, "Sign out ravi@example.com"));
  const [codes] = await Promise.all([strangers, person]);
  assert.equal(provider.tokenRequests() - before, 1, "the provider was asked about the strangers' codes");
  assert.deepEqual(codes.flat(), Array(2000).fill("no_such_path"));
});

withProvider("someone in no group with a role is told so", async (page) => {
  await signInAs(page, "sam");
  await see(page, "is in no group that has a role here");
  assert.equal(await page.evaluate(() => sessionStorage.getItem("token")), null);
});

withProvider("an answer that this tab did not ask for signs nobody in", async (page) => {
  await page.goto(`${origin}/?code=theirs&state=theirs`);
  await see(page, "was not begun in this tab");
  for (const [state, words] of [
    [() => "theirs", 'unexpected "state"'],
    [(ours) => ours, "The provider refused the sign-in"],
  ]) {
    const asked = page.waitForRequest(`${issuer}/auth?*`);
    await page.getByRole("button", { name: "Sign in with" }).click();
    const ours = new URL((await asked).url()).searchParams.get("state");
    await page.locator("[name=login]").waitFor();
    await page.goto(`${origin}/?${new URLSearchParams({ code: "made-up", state: state(ours), iss: issuer })}`);
    await see(page, words);
  }
});

test("a script's access token works only if it was made for this API, and only in its role", async () => {
  const token = await scriptToken("https://tally.example.com/api");
  assert.equal(await outcome(token), "ok");
  assert.equal(await outcome(token, "metrics"), "ok");
  assert.equal(await outcome(token, "sql/jobs", {}), "wrong_role");
  assert.equal(await outcome(await scriptToken("https://payroll.example.com")), "wrong_token");
});

test("forged, expired and misdirected tokens are refused", async () => {
  const [header, , signature] = (await sign()).split(".");
  const promoted = (await sign({ groups: ["releasers"] })).split(".")[1];
  const publicKey = createPublicKey({ key: rsa, format: "jwk" }).export({ type: "spki", format: "pem" });
  const confused = new SignJWT(claims()).setProtectedHeader({ alg: "HS256", kid: rsa.kid });
  const cases = {
    "signed with RSA": [sign(), "ok"],
    "signed with ECDSA": [sign({}, ec), "ok"],
    "one of several audiences": [sign({ aud: ["payroll", "tally-console"], azp: "tally-console" }), "ok"],
    "issued to another of its audiences": [sign({ aud: ["payroll", "tally-console"], azp: "payroll" }), "wrong_token"],
    "with other claims under the same signature": [`${header}.${promoted}.${signature}`, "wrong_token"],
    "with a stranger's key under the provider's id": [sign({}, { ...newKey("rsa"), kid: rsa.kid }), "wrong_token"],
    "with a stranger's key": [sign({}, newKey("ec")), "wrong_token"],
    "with no signature": [new UnsecuredJWT(claims()).encode(), "wrong_token"],
    "with the public key as a shared secret": [confused.sign(Buffer.from(publicKey)), "wrong_token"],
    expired: [sign({ exp: now() - 120 }), "expired_token"],
    "never expiring": [sign({ exp: undefined }), "wrong_token"],
    "not valid yet": [sign({ nbf: now() + 1800 }), "wrong_token"],
    "for another application": [sign({ aud: "payroll" }), "wrong_token"],
    "for no application": [sign({ aud: undefined }), "wrong_token"],
    "of another issuer": [sign({ iss: "https://elsewhere.example.com" }), "wrong_token"],
    "of no issuer": [sign({ iss: undefined }), "wrong_token"],
    "with no name": [sign({ email: undefined }), "wrong_token"],
    "with an unverified address": [sign({ email_verified: false }), "wrong_token"],
    "with no group": [sign({ groups: undefined }), "wrong_role"],
  };
  for (const [name, [token, expected]] of Object.entries(cases)) {
    assert.equal(await outcome(await token), expected, `a token ${name}`);
  }
});

test("strangers cannot make the front flood the provider", async () => {
  const [token, before, began] = [await sign({}, newKey("ec")), provider.keySetsServed(), Date.now()];
  await Promise.all(Array.from({ length: 100 }, () => outcome(token)));
  assert.ok(provider.keySetsServed() - before <= 2 + (Date.now() - began) / 1000);
});

const next = newKey("rsa");

test("a new key works at once, and a withdrawn one stops working", async () => {
  const old = await scriptToken("https://tally.example.com/api");
  provider.useKeys([next, ec]);
  assert.equal(await outcome(await scriptToken("https://tally.example.com/api")), "ok");
  assert.equal(await outcome(old), "wrong_token");
  assert.equal(await outcome(await sign({}, ec)), "ok");
});

test("so does a new key under an old id, even if its modulus has a leading zero", async () => {
  const key = { ...newKey("rsa"), kid: ec.kid };
  const n = Buffer.concat([Buffer.of(0), Buffer.from(key.n, "base64url")]).toString("base64url");
  provider.useKeys([next, { ...key, n }]);
  assert.equal(await outcome(await sign({}, key)), "ok");
});

test("so does each of two keys with one id", async () => {
  const twins = [newKey("rsa"), newKey("ec"), newKey("rsa")].map((key) => ({ ...key, kid: "twin" }));
  provider.useKeys([next, ...twins]);
  for (const key of twins) assert.equal(await outcome(await sign({}, key)), "ok");
});

test("while the provider is down, known keys and API tokens still work", async () => {
  provider.stop();
  assert.equal(await outcome(await sign({}, newKey("ec"))), "provider_unavailable");
  assert.equal(await outcome(await sign({}, next)), "ok");
  assert.equal(await outcome(apiToken), "ok");
});

test("they work after a role has been added meanwhile, too", async () => {
  const [file, signal] = [`${process.env.TALLY_DIR}/../more-roles.toml`, AbortSignal.timeout(PATIENCE_MS)];
  await writeFile(file, tally("config", "show").replace("[fronts.oidc.roles]", '$&\nauditors = "reader"'));
  tally("config", "apply", file);
  while ((await outcome(await sign({ groups: ["auditors"] }, next))) !== "ok") {
    assert.equal(await outcome(await sign({}, next)), "ok");
    await pause(200, null, { signal });
  }
});
