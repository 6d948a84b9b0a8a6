// Signing in with the company's OpenID Connect provider: the authorization code flow, with PKCE.
// A provider that redeems no code without a client secret is asked for the ID token directly, which is the implicit flow.
// The library is large, so this module is loaded only by someone who signs in this way.

import { Problem, get, session } from "./api.js";
import * as oauth from "./vendor/oauth4webapi.js";

const ATTEMPT = "sign-in attempt";
const TIMEOUT_MS = 30_000;
const redirectUri = `${location.origin}/`;

/** Sends the browser to the provider. `oidc` is what the front's `sign-in` route gave. */
export async function begin({ provider, client_id, scope, implicit_flow }) {
  const attempt = {
    verifier: oauth.generateRandomCodeVerifier(),
    state: oauth.generateRandomState(),
    nonce: oauth.generateRandomNonce(),
    page: location.hash,
  };
  sessionStorage.setItem(ATTEMPT, JSON.stringify(attempt));
  const forCode = {
    response_type: "code",
    code_challenge: await oauth.calculatePKCECodeChallenge(attempt.verifier),
    code_challenge_method: "S256",
  };
  const parameters = {
    client_id,
    scope,
    redirect_uri: redirectUri,
    state: attempt.state,
    nonce: attempt.nonce,
    ...(implicit_flow ? { response_type: "id_token" } : forCode),
  };
  const url = new URL(provider.authorization_endpoint);
  for (const [name, value] of Object.entries(parameters)) url.searchParams.set(name, value);
  location.assign(url);
}

/** Starts a session from the `answer` with which the provider sent the browser back, or throws the reason why not. */
export async function finish(answer) {
  const attempt = JSON.parse(sessionStorage.getItem(ATTEMPT));
  sessionStorage.removeItem(ATTEMPT);
  history.replaceState(null, "", `/${attempt?.page || "#/results"}`);
  // Otherwise another site could send someone here with its own code, and so sign them in as somebody else.
  if (!attempt) throw new Problem(400, "that sign-in was not begun in this tab. Try again");

  const { provider, client_id, name_claim, implicit_flow } = (await get("sign-in")).oidc;
  try {
    const [token, claims] = await (implicit_flow ? readToken : redeemCode)(provider, { client_id }, answer, attempt);
    // The front checks the token's signature, issuer, audience and lifetime, and says here if it refuses this person.
    await get("time", token);
    session.start(token, claims[name_claim]);
  } catch (error) {
    if (error instanceof Problem) throw error;
    const what = error.error ? "the provider refused the sign-in" : "the sign-in failed";
    throw new Problem(400, `${what}: ${error.error_description ?? error.error ?? error.message}`);
  }
}

/** Gives the ID token and its claims. The provider's other tokens are dropped. */
async function redeemCode(provider, client, answer, attempt) {
  const parameters = oauth.validateAuthResponse(provider, client, answer, attempt.state);
  const response = await oauth
    .authorizationCodeGrantRequest(provider, client, oauth.None(), parameters, redirectUri, attempt.verifier, {
      signal: AbortSignal.timeout(TIMEOUT_MS),
    })
    .catch(() => {
      throw new Problem(0, `the provider does not answer, or does not allow requests from ${location.origin}`);
    });
  const tokens = await oauth.processAuthorizationCodeResponse(provider, client, response, {
    expectedNonce: attempt.nonce,
  });
  return [tokens.id_token, oauth.getValidatedIdTokenClaims(tokens)];
}

/** The same for the implicit flow, which the library lacks. */
function readToken({ issuer }, client, answer, attempt) {
  const token = answer.get("id_token") ?? "";
  answer.delete("id_token");
  oauth.validateAuthResponse({ issuer }, client, answer, attempt.state);
  const payload = token.split(".")[1];
  if (!payload) throw new Error("the provider sent no ID token");
  const bytes = Uint8Array.from(atob(payload.replaceAll("-", "+").replaceAll("_", "/")), (it) => it.charCodeAt(0));
  const claims = JSON.parse(new TextDecoder().decode(bytes));
  if (claims.nonce !== attempt.nonce) throw new Error("its ID token was made for another sign-in");
  return [token, claims];
}
