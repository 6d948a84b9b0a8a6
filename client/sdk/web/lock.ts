// Taking turns among tabs, any of which the browser may freeze at any moment.

import { sleep, within } from "./waiting.js";

/** A tab that waits asks this often whether the holder is awake, and takes the lock from one that misses so many questions. */
const ASK_EVERY_MS = 1000;
const MOST_MISSED = 4;

/** A holder that thaws goes on as if it still had the lock. So this only saves wasted work, and each write checks what it replaces. */
export class Lock {
  readonly #tabs: BroadcastChannel;
  /** The end of this tab's last turn. */
  #last: Promise<unknown> = Promise.resolve();
  /** How many of its turns have not ended. */
  #unended = 0;
  #isHeld = false;
  #missed = 0;

  constructor(private readonly name: string) {
    this.#tabs = new BroadcastChannel(`${name}/holder`);
    this.#tabs.onmessage = ({ data }): void => {
      if (data === "awake") this.#missed = 0;
      else if (this.#isHeld) this.#tabs.postMessage("awake");
    };
  }

  /** Does `work` after all that this tab asked for earlier, and tells it whether it had to wait. At `stop` it does `instead`, unless `work` has begun. */
  hold<T>(work: (hasWaited: boolean) => Promise<T>, unless?: { stop: AbortSignal; instead: T }): Promise<T> {
    const [earlier, isQueued] = [this.#last, this.#unended++ > 0];
    const turn = within([unless?.stop], async (waiting) => {
      await Promise.race([earlier, aborted(waiting.signal)]);
      const free = waiting.signal.aborted ? undefined : await this.#take({ ifAvailable: true });
      const release = free ?? (await this.#takeInTime(waiting.signal));
      if (!release) return unless?.instead as T;
      this.#isHeld = true;
      try {
        return await work(isQueued || !free);
      } finally {
        this.#isHeld = false;
        release();
      }
    }).finally(() => this.#unended--);
    this.#last = Promise.allSettled([earlier, turn]).then(() => {});
    return turn;
  }

  /** Nothing, at `stop`. */
  #takeInTime(stop: AbortSignal): Promise<Release | undefined> {
    return within([stop], async (patience) => {
      this.#awaitSilence(patience.signal).then(() => patience.abort());
      const release = await this.#take({ signal: patience.signal });
      return release || stop.aborted ? release : this.#take({ steal: true });
    });
  }

  async #awaitSilence(stop: AbortSignal): Promise<void> {
    for (this.#missed = 0; this.#missed++ < MOST_MISSED && !stop.aborted; await sleep(ASK_EVERY_MS, stop)) {
      this.#tabs.postMessage("asking");
    }
  }

  /** Nothing, if the `options` gave up. */
  #take(options: LockOptions): Promise<Release | undefined> {
    return new Promise((resolve, reject) => {
      navigator.locks
        .request(this.name, options, (lock) => (lock ? new Promise<void>(resolve) : resolve(undefined)))
        .catch((error) => (options.signal?.aborted ? resolve(undefined) : reject(error)));
    });
  }
}

type Release = () => void;

function aborted(signal: AbortSignal): Promise<unknown> {
  return signal.aborted ? Promise.resolve() : new Promise((resolve) => signal.addEventListener("abort", resolve));
}
