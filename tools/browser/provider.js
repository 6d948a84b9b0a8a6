// A real OpenID Connect provider, from the package oidc-provider, for the tests of sign-in.

import { generateKeyPairSync, randomUUID } from "node:crypto";
import { readFileSync } from "node:fs";
import { createServer } from "node:https";

import Provider from "oidc-provider";

import { origin } from "./browser.js";

/** The groups of each account. Any password will do. */
const ACCOUNTS = { ada: ["everyone", "analysts"], ravi: ["everyone", "dashboards"], sam: ["everyone"] };
export const SECRET = "a secret: with & odd + characters";

export function newKey(type) {
  const { privateKey } = generateKeyPairSync(type, { modulusLength: 2048, namedCurve: "P-256" });
  return { ...privateKey.export({ format: "jwk" }), kid: randomUUID(), alg: type === "rsa" ? "RS256" : "ES256" };
}

/** Serves `issuer` with the company's certificate. `useKeys` replaces its signing keys. */
export async function startProvider(issuer, consoleOrigin, keys, { demandsSecret = false, maxVersion } = {}) {
  let [handle, keySetsServed, tokenRequests] = [null, 0, 0];
  const useKeys = (keys) => {
    const provider = new Provider(issuer, configuration(consoleOrigin, keys, demandsSecret));
    // A provider that has only the implicit flow need name no place for codes.
    provider.use(async (context, next) => {
      await next();
      if (demandsSecret && context.oidc?.route === "discovery") delete context.body.token_endpoint;
    });
    handle = provider.callback();
  };
  useKeys(keys);
  const tls = { cert: readFileSync(process.env.PROVIDER_CHAIN), key: readFileSync(process.env.PROVIDER_KEY) };
  const server = createServer({ ...tls, maxVersion }, (request, response) => {
    keySetsServed += request.url === "/jwks";
    tokenRequests += request.method === "POST" && request.url === "/token";
    handle(request, response);
  });
  const { hostname, port } = new URL(issuer);
  await new Promise((listening) => server.listen(port, hostname, listening));
  const stop = () => server.close().closeAllConnections();
  return { useKeys, stop, keySetsServed: () => keySetsServed, tokenRequests: () => tokenRequests };
}

export async function signInAs(page, account) {
  // The provider's own pages ask for a font from the internet.
  await page.route(/^https:\/\/fonts\./, (route) => route.abort());
  await page.goto(`${origin}/#/jobs`);
  await page.getByRole("button", { name: "Sign in with" }).click();
  await page.locator("[name=login]").fill(account);
  await page.locator("[name=password]").fill("anything");
  await page.keyboard.press("Enter");
  await page.getByRole("button", { name: "Continue" }).click();
}

function configuration(consoleOrigin, keys, demandsSecret) {
  const flows = { grant_types: ["authorization_code", "implicit"], response_types: ["code", "id_token"] };
  const browser = demandsSecret ? { client_secret: SECRET, ...flows } : { token_endpoint_auth_method: "none" };
  const script = { grant_types: ["client_credentials"], response_types: [], redirect_uris: [] };
  return {
    jwks: { keys },
    clients: [
      { client_id: "tally-console", redirect_uris: [`${consoleOrigin}/`], ...browser },
      { client_id: "nightly-report", client_secret: SECRET, ...script },
    ],
    clientBasedCORS: (_, caller) => caller === consoleOrigin && !demandsSecret,
    pkce: { required: () => true },
    claims: { email: ["email", "email_verified"], groups: ["groups"] },
    conformIdTokenClaims: false,
    findAccount: (_, sub) => ({
      accountId: sub,
      claims: () => ({ sub, email: `${sub}@example.com`, email_verified: true, groups: ACCOUNTS[sub] }),
    }),
    extraTokenClaims: (_, token) => ({ email: `${token.clientId}@example.com`, groups: ["dashboards"] }),
    features: {
      clientCredentials: { enabled: true },
      resourceIndicators: {
        enabled: true,
        getResourceServerInfo: (_, audience) => ({ audience, scope: "", accessTokenFormat: "jwt" }),
      },
    },
  };
}
