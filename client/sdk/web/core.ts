// One phone for all the tabs of an origin. Each tab has a copy in a worker, and they take turns.

import { load, type Revision, save } from "./database.js";
import type { Addresses } from "./https.js";
import type { Answer, Buffers, Question } from "./worker.js";

/** The Rust of `src/web.rs`. */
export class Core {
  addresses: Addresses = { front: [], issuer: [] };
  readonly #worker = new Worker(new URL("./worker.js", import.meta.url), { type: "module" });
  /** What the worker's copy was made from. Nothing, if it may differ from all that was ever stored. */
  #held?: { revision: Revision };
  #failure?: Error;
  #reject?: (error: Error) => void;

  constructor(
    readonly name: string,
    private readonly settings: object,
  ) {
    this.#worker.onerror = () => {
      this.#failure = new Error("Tally's worker.js did not load; serve it from the page's own origin");
      this.#reject?.(this.#failure);
    };
  }

  /** Does `work` on the stored phone, after all that any tab asked for earlier. */
  async inTurn<T>(work: () => Promise<T>): Promise<T> {
    return await navigator.locks.request(this.name, async () => {
      const stored = await load(this.name, this.#held);
      if (stored) this.addresses = await this.#ask("tally_open", this.settings, stored.files, stored.revision);
      return work();
    });
  }

  /** Only within a turn. It returns once all that the call wrote is durable. */
  call<T>(input: unknown, buffers: Buffers = new Map()): Promise<T> {
    if (!this.#held) throw new Error("an earlier call of this turn has failed");
    return this.#ask("tally_call", input, buffers, this.#held.revision);
  }

  async #ask<T>(entry: Question["entry"], input: unknown, buffers: Buffers, revision: Revision): Promise<T> {
    this.#held = undefined;
    const { output, written } = await new Promise<Answer>((resolve, reject) => {
      if (this.#failure) throw this.#failure;
      this.#reject = reject;
      this.#worker.onmessage = ({ data }) => resolve(data);
      this.#worker.postMessage({ entry, input: JSON.stringify(input), buffers } satisfies Question);
    });
    if (output.error !== undefined) throw new Error(output.error);
    this.#held = { revision: written.size > 0 ? await save(this.name, revision, written) : revision };
    return output.value as T;
  }
}
