// Sign-in from a provider that redeems no code without a client secret. The front's file sets `implicit_flow`.

import assert from "node:assert/strict";
import { after } from "node:test";

import { SignJWT, importJWK } from "jose";

import { browse, origin, see } from "./browser.js";
import { newKey, signInAs, startProvider } from "./provider.js";

const [issuer, key] = [process.env.ISSUER, newKey("rsa")];
const provider = await startProvider(issuer, origin, [key], { demandsSecret: true, maxVersion: "TLSv1.2" });
after(provider.stop);

const withProvider = (name, steps) => browse(name, steps, issuer);

async function tokenWith(nonce, signer = key) {
  const claims = { iss: issuer, aud: "tally-console", sub: "ada", email: "ada@example.com", groups: ["analysts"] };
  const header = { alg: key.alg, kid: key.kid };
  const unsigned = new SignJWT({ ...claims, nonce }).setExpirationTime("1h").setProtectedHeader(header);
  return unsigned.sign(await importJWK(signer));
}

withProvider("an engineer signs in, though nobody redeems a code", async (page) => {
  await signInAs(page, "ada");
  await see(page, "Sign out ada@example.com");
  assert.equal(page.url(), `${origin}/#/jobs`, "she is back on her page, and the token is out of the address");
  assert.equal(provider.tokenRequests(), 0);
});

withProvider("a token that this tab did not ask for signs nobody in", async (page) => {
  await page.route(/^https:\/\/fonts\./, (route) => route.abort());
  await page.goto(`${origin}/#${new URLSearchParams({ id_token: await tokenWith("theirs"), state: "theirs" })}`);
  await see(page, "was not begun in this tab");
  for (const [answerTo, words] of [
    [async ({ nonce }) => ({ id_token: await tokenWith(nonce), state: "theirs" }), 'unexpected "state"'],
    [async ({ state }) => ({ id_token: await tokenWith("theirs"), state }), "made for another sign-in"],
    [async ({ state }) => ({ id_token: await tokenWith(undefined), state }), "made for another sign-in"],
    [async ({ state, nonce }) => ({ id_token: await tokenWith(nonce, newKey("rsa")), state }), "not a valid token"],
    [({ state }) => ({ error: "access_denied", state }), "The provider refused the sign-in"],
  ]) {
    const asked = page.waitForRequest(`${issuer}/auth?*`);
    await page.getByRole("button", { name: "Sign in with" }).click();
    const ours = Object.fromEntries(new URL((await asked).url()).searchParams);
    await page.locator("[name=login]").waitFor();
    await page.goto(`${origin}/#${new URLSearchParams(await answerTo(ours))}`);
    await see(page, words);
    assert.equal(await page.evaluate(() => sessionStorage.getItem("token")), null);
  }
});
