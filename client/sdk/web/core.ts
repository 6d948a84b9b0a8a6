// One phone for all the tabs of an origin. Each tab has a copy in a worker, and they take turns. No turn waits for a network.

import { erase, isAkin, isSame, load, Overtaken, STATE, save, storedVersion, type Version } from "./database.js";
import type { Addresses } from "./https.js";
import { Lock } from "./lock.js";
import { MARKS, type Withdrawals } from "./withdrawals.js";
import type { Answer, Buffers, News, Question, Writes } from "./worker.js";

/** The Rust of `src/web.rs`. */
export class Core {
  addresses: Addresses = { front: [], issuer: [] };
  readonly #worker = new Worker(new URL("./worker.js", import.meta.url), { type: "module" });
  readonly #lock: Lock;
  /** What the worker's copy was made from. Nothing, if it may differ from all that was ever stored. */
  #held?: Version;
  /** What opening the phone wrote, if that found no room. It goes with the next write. */
  #unsaved: Writes = new Map();
  #failure?: Error;
  #reject?: (error: Error) => void;

  /** `hear` is called for each answer of the phone, once that holds. */
  constructor(
    readonly name: string,
    private readonly settings: object,
    private readonly withdrawals: Withdrawals,
    private readonly hear: (news: News) => void,
  ) {
    this.#lock = new Lock(name);
    this.#worker.onerror = () => {
      this.#failure = new Error("Tally's worker.js did not load; serve it from the page's own origin");
      this.#reject?.(this.#failure);
    };
  }

  /** Does `work` on the stored phone, after all that this tab asked for earlier. If another tab writes meanwhile, it does it again. */
  inTurn<T>(work: () => Promise<T>): Promise<T> {
    return this.#lock.hold(async () => {
      for (;;) {
        try {
          await this.withdrawals.settle();
          await this.#catchUp();
          return await work();
        } catch (error) {
          if (!(error instanceof Overtaken)) throw error;
        }
      }
    });
  }

  /** Only within a turn. It returns once all that the call wrote is durable. */
  async call<T>(input: unknown, buffers: Buffers = new Map()): Promise<T> {
    const version = this.#version();
    const { value, news, written } = await this.#ask<T>("tally_call", input, buffers);
    if (written.size > 0) await this.#save(version, written);
    else this.#held = version;
    this.hear(news);
    return value;
  }

  /** Only within a turn. It throws if the stored files still hold what opening the phone has wiped. */
  async saveAll(): Promise<void> {
    if (this.#unsaved.size > 0) await this.#save(this.#version(), new Map());
  }

  /** Only within a turn. Returns a test of whether a task could still go on from here, which takes no turn. */
  watch(): () => Promise<boolean> {
    const version = this.#version();
    return async () => !this.withdrawals.areUnsettled() && isAkin(await storedVersion(this.name), version);
  }

  #version(): Version {
    if (!this.#held) throw new Error("an earlier call of this turn has failed");
    return this.#held;
  }

  async #catchUp(): Promise<void> {
    if (this.#held && isSame(this.#held, await storedVersion(this.name))) return;
    const { version, files } = await load(this.name);
    if (!this.#held || !isAkin(this.#held, version) || this.#unsaved.size > 0) return this.#open(version, files);
    this.#held = version;
    await this.call("rereadState", files);
  }

  /** A phone opens with full storage too, or the user could not opt out. */
  async #open(version: Version, files: Buffers): Promise<void> {
    const { value, news, written } = await this.#ask<Addresses>("tally_open", this.settings, files);
    [this.addresses, this.#unsaved, this.#held] = [value, written, version];
    this.hear(news);
    try {
      await this.saveAll();
    } catch (error) {
      if (error instanceof Overtaken) throw error;
      if (written.get(MARKS.all)?.length !== 0) {
        this.#held = version;
        return;
      }
      // An opt-out that has no room for the wiped state does without one. Such a phone keeps to the same limits.
      await erase(this.name, version, [STATE, ...[...written.keys()].filter((key) => !written.get(key)?.length)]);
      await this.#catchUp();
    }
  }

  async #save(version: Version, written: Writes): Promise<void> {
    this.#held = undefined;
    this.#held = await save(this.name, version, new Map([...this.#unsaved, ...written]));
    this.#unsaved = new Map();
  }

  async #ask<T>(entry: Question["entry"], input: unknown, buffers: Buffers): Promise<{ value: T; news: News; written: Writes }> {
    this.#held = undefined;
    const { output, written } = await new Promise<Answer>((resolve, reject) => {
      if (this.#failure) throw this.#failure;
      this.#reject = reject;
      this.#worker.onmessage = ({ data }) => resolve(data);
      this.#worker.postMessage({ entry, input: JSON.stringify(input), buffers } satisfies Question);
    });
    if ("error" in output) throw new Error(output.error);
    return { value: output.value as T, news: output.news, written };
  }
}
