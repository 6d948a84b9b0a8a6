// HTTPS that says as little of the user as a page can: no cookie, no referrer, and no cache through which a server could leave a mark.

import { sleep, unlessLate, within } from "./waiting.js";
import type { Buffers } from "./worker.js";

/** A request has this long, and a second more for each so many bytes that arrive. */
const TIMEOUT_MS = 30_000;
const LEAST_BYTES_PER_SECOND = 16 * 1024;
/** A page cannot tell a slow server from one that takes no connection. So after this long it asks the next too, unless the first has answered before. */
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
}

/** How some requests went. */
export interface Sent {
  /** The bodies of 200 responses, and of the issuer's 409. */
  responses: Buffers;
  mayHaveLeft: boolean;
  /** Whether a server may have seen the browser, once a request has been tried. */
  hasNetwork?: boolean;
  /** Why the last one that failed did so. */
  failure?: string;
}

/** The requests of one task. It keeps to one server for as long as that answers. Every request of Tally's is safe to repeat. */
export class Visit {
  readonly #order: Addresses;
  /** The servers that answered the last request that they were sent. */
  readonly #answering = new Set<string>();

  constructor(
    addresses: Addresses,
    private readonly stop: AbortSignal,
    private readonly credential?: Credential,
  ) {
    this.#order = { front: shuffled(addresses.front), issuer: shuffled(addresses.issuer) };
  }

  /** `look` comes last before each request with a body leaves, and may stop the task. */
  async send(requests: Request[], look: () => Promise<void>): Promise<Sent> {
    const sent: Sent = { responses: new Map(), mayHaveLeft: false };
    for (const [place, request] of requests.entries()) {
      const body = await this.#failOver(request.to, (address, stop) => this.#ask(address, request, sent, stop, look));
      if (body instanceof Uint8Array) sent.responses.set(`response-${place}`, body);
      else {
        sent.failure = body;
        // The phone needs all of a front's answers, but keeps each token that comes.
        if (request.to === "front") break;
      }
    }
    return sent;
  }

  /** The first answer of any server, or else why there was none. */
  #failOver(to: Request["to"], ask: (address: string, stop: AbortSignal) => Promise<Uint8Array>): Promise<Uint8Array | string | undefined> {
    return within([this.stop], async (asking) => {
      let [answer, isRefused]: [Uint8Array | string | undefined, boolean] = [undefined, false];
      const attempt = async (address: string): Promise<void> => {
        const others = (): string[] => this.#order[to].filter((it) => it !== address);
        try {
          answer = await ask(address, asking.signal);
          this.#answering.add(address);
          this.#order[to] = [address, ...others()];
          asking.abort();
        } catch (error) {
          if (answer instanceof Uint8Array) return;
          [answer, isRefused] = [error instanceof Error ? error.message : `${error}`, isRefused || error instanceof Refusal];
          this.#answering.delete(address);
          this.#order[to] = [...others(), address];
        }
      };
      const attempts: Promise<void>[] = [];
      for (const address of this.#order[to]) {
        // A server that is overloaded must not have every other one asked at once.
        if (asking.signal.aborted || isRefused) break;
        const asked = attempt(address);
        attempts.push(asked);
        await (this.#answering.has(address) ? asked : Promise.race([asked, sleep(FAILOVER_MS, asking.signal)]));
      }
      await Promise.all(attempts);
      return answer;
    });
  }

  async #ask(address: string, request: Request, sent: Sent, stop: AbortSignal, look: () => Promise<void>): Promise<Uint8Array> {
    const headers = new Headers();
    // The default goes unsaid, which spares an upload its preflight.
    if (request.contentType !== "application/octet-stream") headers.set("Content-Type", request.contentType);
    if (request.to === "issuer") headers.set("Authorization", `Bearer ${await this.#credential(stop)}`);
    if (request.body) await look();
    if (stop.aborted) throw stop.reason;
    // A browser can be wrong about being offline, so it tries all the same. A GET that fails has shown a server nothing to go by.
    sent.mayHaveLeft = true;
    sent.hasNetwork ||= navigator.onLine && request.body !== null;
    return within([stop], async (ending) => {
      const [began, parts] = [performance.now(), [] as Uint8Array<ArrayBuffer>[]];
      const expire = (): void => ending.abort(new Error("the response came too slowly"));
      let [length, timer] = [0, setTimeout(expire, TIMEOUT_MS)];
      ending.signal.addEventListener("abort", () => clearTimeout(timer));
      const response = await fetch(`https://${address}${request.path}`, {
        ...(request.body && { method: "POST", body: Uint8Array.from(request.body) }),
        headers,
        cache: "no-store",
        credentials: "omit",
        redirect: "error",
        referrerPolicy: "no-referrer",
        signal: ending.signal,
      });
      sent.hasNetwork = true;
      const isHeeded = response.status === 200 || (response.status === 409 && request.to === "issuer");
      if (!isHeeded || !response.body) throw new Refusal(`HTTP status ${response.status}`);
      const reader = response.body.getReader();
      for (let part = await reader.read(); !part.done; part = await reader.read()) {
        parts.push(part.value);
        length += part.value.length;
        if (length > request.maxResponseBytes) throw new Refusal("the response is too long");
        clearTimeout(timer);
        timer = setTimeout(expire, began + TIMEOUT_MS + (1000 * length) / LEAST_BYTES_PER_SECOND - performance.now());
      }
      return new Uint8Array(await new Blob(parts).arrayBuffer());
    });
  }

  /** The app's function may never answer. */
  async #credential(stop: AbortSignal): Promise<string> {
    const none = new Refusal("the app gave no credential");
    const given = typeof this.credential === "function" ? await unlessLate(this.credential(), TIMEOUT_MS, none, stop) : (this.credential ?? "");
    if (typeof given !== "string") throw none;
    // Some browsers would refuse it too, with the credential in their message, and apps log that.
    if (/[^ -~]/.test(given.trim())) throw new Refusal("the credential has a line break, or another character that no header can hold");
    return given.trim();
  }
}

class Refusal extends Error {}

function shuffled(addresses: string[]): string[] {
  const lots = addresses.map((address) => ({ address, lot: Math.random() }));
  return lots.sort((a, b) => a.lot - b.lot).map(({ address }) => address);
}
