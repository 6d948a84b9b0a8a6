// The front's file gives the group `dashboards` a role again, which the configuration has lost.

import assert from "node:assert/strict";
import { test } from "node:test";

import { SignJWT, importJWK } from "jose";

import { origin } from "./browser.js";
import { newKey, startProvider } from "./provider.js";

test("a role that was taken out stays out when an old file comes back", async (t) => {
  const [iss, key] = [process.env.ISSUER, newKey("ec")];
  t.after((await startProvider(iss, origin, [key, newKey("rsa")])).stop);
  for (const [group, status] of Object.entries({ analysts: 200, dashboards: 403 })) {
    const claims = { iss, aud: "tally-console", sub: "ada", email: "ada@example.com", groups: [group] };
    const unsigned = new SignJWT(claims).setExpirationTime("1h").setProtectedHeader({ alg: key.alg, kid: key.kid });
    const headers = { Authorization: `Bearer ${await unsigned.sign(await importJWK(key))}` };
    assert.equal((await fetch(`${origin}/api/jobs`, { headers })).status, status, group);
  }
});
