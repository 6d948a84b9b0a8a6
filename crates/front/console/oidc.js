// Signing in with the company's OpenID Connect provider: the authorization code flow, with PKCE.
// The library is large, so this module is loaded only by someone who signs in this way.

import { Problem, get, session } from "./api.js";
import * as oauth from "./vendor/oauth4webapi.js";

const ATTEMPT = "sign-in attempt";
const TIMEOUT_MS = 30_000;
const redirectUri = `${location.origin}/`;

/** Sends the browser to the provider. `oidc` is what the front's `sign-in` route gave. */
export async function begin({ provider, client_id, scope }) {
  const attempt = {
    verifier: oauth.generateRandomCodeVerifier(),
    state: oauth.generateRandomState(),
    nonce: oauth.generateRandomNonce(),
    page: location.hash,
  };
  sessionStorage.setItem(ATTEMPT, JSON.stringify(attempt));
  const parameters = {
    client_id,
    scope,
    response_type: "code",
    redirect_uri: redirectUri,
    state: attempt.state,
    nonce: attempt.nonce,
    code_challenge: await oauth.calculatePKCECodeChallenge(attempt.verifier),
    code_challenge_method: "S256",
  };
  const url = new URL(provider.authorization_endpoint);
  for (const [name, value] of Object.entries(parameters)) url.searchParams.set(name, value);
  location.assign(url);
}

/** Starts a session from the address to which the provider sent the browser back, or throws the reason why not. */
export async function finish() {
  const [answer, attempt] = [new URL(location.href), JSON.parse(sessionStorage.getItem(ATTEMPT))];
  sessionStorage.removeItem(ATTEMPT);
  history.replaceState(null, "", `/${attempt?.page || "#/results"}`);
  // Otherwise another site could send someone here with its own code, and so sign them in as somebody else.
  if (!attempt) throw new Problem(400, "that sign-in was not begun in this tab. Try again");

  const { provider, client_id, name_claim } = (await get("sign-in")).oidc;
  const client = { client_id };
  try {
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
    // The front says here if it refuses this person. Only the ID token is kept.
    await get("time", tokens.id_token);
    session.start(tokens.id_token, oauth.getValidatedIdTokenClaims(tokens)[name_claim]);
  } catch (error) {
    if (error instanceof Problem) throw error;
    const what = error.error ? "the provider refused the sign-in" : "the sign-in failed";
    throw new Problem(400, `${what}: ${error.error_description ?? error.error ?? error.message}`);
  }
}
