// The front's JSON API. `services/front/src/api.rs` describes its documents.

const TIMEOUT_MS = 30_000;
const REFRESH_MS = 3000;

/** Whether this is `tally console`. Fronts speak only HTTPS. */
export const isLocalConsole = location.protocol === "http:" && ["127.0.0.1", "localhost"].includes(location.hostname);

/** The token lasts as long as the tab. It is no cookie, so no other site can have it sent. */
export const session = {
  get token() {
    return sessionStorage.getItem("token");
  },
  /** The person who signed in with the provider. An API token has none. */
  get name() {
    return sessionStorage.getItem("name");
  },
  start(token, name = "") {
    sessionStorage.setItem("token", token);
    sessionStorage.setItem("name", name);
  },
  end: () => ["token", "name"].forEach((item) => sessionStorage.removeItem(item)),
};

/** A refusal, or no answer at all, in which case its status is 0. */
export class Problem extends Error {
  constructor(status, detail) {
    super(detail.charAt(0).toUpperCase() + detail.slice(1) + (/[.?]$/.test(detail) ? "" : "."));
    this.status = status;
  }
}

export const get = async (path, token = session.token) => (await call(path, token, {})).json();

export const getFile = async (path) => (await call(path, session.token, {})).blob();

export const post = async (path, json) => (await call(path, session.token, { method: "POST", body: json })).json();

/** `path`, for a change that is to be refused if another job has come after the `newest` that the page knows of its name. */
export const having = (path, newest) => (newest ? `${path}?seen=${newest}` : path);

/** Calls `ask` every few seconds while the tab is in sight, until `signal` says that the page has been left. */
export async function keepAsking(signal, ask) {
  for (;;) {
    await new Promise((resolve) => setTimeout(resolve, REFRESH_MS));
    if (signal.aborted) return;
    if (!document.hidden) await ask();
  }
}

async function call(path, token, request) {
  const headers = { "Content-Type": "application/json", ...(token && { Authorization: `Bearer ${token}` }) };
  let answer;
  try {
    answer = await fetch(`/api/${path}`, { ...request, headers, signal: AbortSignal.timeout(TIMEOUT_MS) });
  } catch {
    throw new Problem(0, "the front does not answer. It may be restarting, or you may be offline");
  }
  if (answer.ok) return answer;
  const { detail } = await answer.json().catch(() => ({}));
  throw new Problem(answer.status, detail ?? `the front answered with status ${answer.status}`);
}
