// HTTPS that says as little of the user as a page can: no cookie, no referrer, and no cache through which a server could leave a mark.

/** A request has this long, and a second more for each so many bytes that arrive. */
const TIMEOUT_MS = 30_000;
const LEAST_BYTES_PER_SECOND = 16 * 1024;
/** In place of that, while another server is left to try. A page has no limit for connecting alone. */
const FAILOVER_MS = 8_000;

export type Addresses = Record<"front" | "issuer", string[]>;
/** The account's, or a function that is asked for it before each request. */
export type Credential = string | (() => string | Promise<string>);
export interface Request {
  to: keyof Addresses;
  path: string;
  body: number[] | null;
  contentType: string;
  maxResponseBytes: number;
  pauseMs: number;
}

/** The requests of one task. It keeps to one server for as long as that answers. */
export class Visit {
  /** Why the last request that failed did so. */
  failure?: string;
  /** Whether any request has been made since this was last cleared. */
  mayHaveLeft = false;
  readonly #order: Addresses;

  constructor(
    addresses: Addresses,
    readonly stop: AbortSignal,
    private readonly credential?: Credential,
  ) {
    this.#order = { front: shuffled(addresses.front), issuer: shuffled(addresses.issuer) };
  }

  /** The body of a 200 response or of the issuer's 409, or else nothing. Every request of Tally's is safe to repeat. */
  async send(request: Request): Promise<Uint8Array | undefined> {
    if (request.pauseMs > 0) await sleep(request.pauseMs, this.stop);
    const order = this.#order[request.to];
    for (let left = order.length; left > 0 && !this.stop.aborted; left--) {
      try {
        return await this.#fetch(order[0], request, left > 1 ? FAILOVER_MS : TIMEOUT_MS);
      } catch (error) {
        this.failure = error instanceof Error ? error.message : `${error}`;
        order.push(...order.splice(0, 1));
        // A server that is overloaded must not have every other one asked at once.
        if (error instanceof Refusal) break;
      }
    }
    return undefined;
  }

  /** The app's function may never answer, and every tab waits for this task, even to opt out. */
  async #credential(): Promise<string> {
    if (typeof this.credential !== "function") return this.credential ?? "";
    const ended = new AbortController();
    try {
      const credential = await Promise.race([this.credential(), sleep(TIMEOUT_MS, AbortSignal.any([this.stop, ended.signal]))]);
      if (typeof credential !== "string") throw new Refusal("the app gave no credential");
      return credential;
    } finally {
      ended.abort();
    }
  }

  async #fetch(address: string, request: Request, patienceMs: number): Promise<Uint8Array> {
    const headers = new Headers();
    // The default goes unsaid, which spares an upload its preflight.
    if (request.contentType !== "application/octet-stream") headers.set("Content-Type", request.contentType);
    if (request.to === "issuer") {
      const credential = (await this.#credential()).trim();
      // Some browsers would refuse it too, with the credential in their message, and apps log that.
      if (/[^ -~]/.test(credential)) throw new Refusal("the credential has a line break, or another character that no header can hold");
      headers.set("Authorization", `Bearer ${credential}`);
    }

    const [ended, began, parts] = [new AbortController(), performance.now(), [] as Uint8Array<ArrayBuffer>[]];
    const expire = () => ended.abort(new Error("the response came too slowly"));
    let [length, timer] = [0, setTimeout(expire, patienceMs)];
    try {
      this.mayHaveLeft = true;
      const response = await fetch(`https://${address}${request.path}`, {
        ...(request.body && { method: "POST", body: Uint8Array.from(request.body) }),
        headers,
        cache: "no-store",
        credentials: "omit",
        redirect: "error",
        referrerPolicy: "no-referrer",
        signal: AbortSignal.any([this.stop, ended.signal]),
      });
      const isHeeded = response.status === 200 || (response.status === 409 && request.to === "issuer");
      if (!isHeeded || !response.body) throw new Refusal(`HTTP status ${response.status}`);
      const reader = response.body.getReader();
      for (let part = await reader.read(); !part.done; part = await reader.read()) {
        parts.push(part.value);
        length += part.value.length;
        if (length > request.maxResponseBytes) throw new Refusal("the response is too long");
        clearTimeout(timer);
        timer = setTimeout(expire, began + patienceMs + (1000 * length) / LEAST_BYTES_PER_SECOND - performance.now());
      }
      return new Uint8Array(await new Blob(parts).arrayBuffer());
    } finally {
      clearTimeout(timer);
      ended.abort();
    }
  }
}

class Refusal extends Error {}

/** Returns early at `stop`. */
export function sleep(ms: number, stop?: AbortSignal): Promise<void> {
  return new Promise((resolve) => {
    const timer = setTimeout(wake, stop?.aborted ? 0 : ms);
    function wake(): void {
      clearTimeout(timer);
      stop?.removeEventListener("abort", wake);
      resolve();
    }
    stop?.addEventListener("abort", wake);
  });
}

function shuffled(addresses: string[]): string[] {
  const lots = addresses.map((address) => ({ address, lot: Math.random() }));
  return lots.sort((a, b) => a.lot - b.lot).map(({ address }) => address);
}
