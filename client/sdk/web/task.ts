// Drives a task of `src/web/tab.rs`: a turn for each of its steps, and its requests in between.

import type { Core } from "./core.js";
import { type Credential, type Request, type Sent, Visit } from "./https.js";
import type { CheckIn } from "./types.js";
import { sleep } from "./waiting.js";

/**
 * A step may wait for a row's write, and must then read that. The operator can send the user a link and time the next
 * request, so this part of each step takes a fixed time, or a multiple of it.
 */
const HANDOVER_MS = 1000;
/** A tab that was frozen has yet to hear what the user did meanwhile. So it looks before it sends anything, which takes a fixed time too. */
const LOOK_MS = 250;
/** It looks again if the request then leaves later than this. */
const LATE_MS = 1500;

type Lane = "main" | "beside";
interface Batch {
  lane: Lane;
  pauseMs: number;
  requests: Request[];
}
/** A task is `ended` by whatever has its phone opened again. */
export type Ending<T> = { done: T } | { ended: CheckIn };
type Step<T> = Ending<T> | { begins: Batch[]; awaits: Lane };

export class Task<T> {
  readonly #lanes = new Map<Lane, Promise<Sent>>();
  #visit?: Visit;
  #lastTurn?: Promise<unknown>;
  /** As of the last step. */
  #mayGoOn = async (): Promise<boolean> => true;

  constructor(
    private readonly core: Core,
    private readonly stop: AbortController,
    private readonly credential?: Credential,
  ) {}

  /** `begin` makes the first call. */
  async run(begin: () => Promise<unknown>): Promise<Ending<T>> {
    let step = await this.#take(begin);
    while ("awaits" in step) {
      const { responses, ...sent } = (await this.#lanes.get(step.awaits)) as Sent;
      step = await this.#take(() => this.core.call({ resume: { ...sent, isStopped: this.stop.signal.aborted } }, responses));
    }
    return step;
  }

  async #take(call: () => Promise<unknown>): Promise<Step<T>> {
    const asked = performance.now();
    const turn = this.core.inTurn(async () => {
      const waitedMs = performance.now() - asked;
      const step = (await call()) as Step<T>;
      if ("awaits" in step) this.#mayGoOn = this.core.watch();
      return [step, waitedMs] as const;
    });
    this.#lastTurn = turn.catch(() => {});
    const [step, waitedMs] = await turn;
    // Before the first request, no server has a moment to measure from.
    const restMs = this.#lanes.size > 0 ? HANDOVER_MS - (waitedMs % HANDOVER_MS) : 0;
    for (const { lane, pauseMs, requests } of "begins" in step ? step.begins : []) {
      this.#lanes.set(lane, this.#send(requests, restMs + pauseMs));
    }
    return step;
  }

  async #send(requests: Request[], pauseMs: number): Promise<Sent> {
    this.#visit ??= new Visit(this.core.addresses, this.stop.signal, this.credential);
    const look = async (): Promise<void> => {
      const mayGoOn = (): Promise<boolean> => this.#mayGoOn().catch(() => false);
      // What has changed may be this task's own step, in the other lane.
      if (!(await mayGoOn()) && !(await this.#lastTurn?.then(mayGoOn))) this.stop.abort();
    };
    const due = Date.now() + pauseMs + LOOK_MS;
    await sleep(pauseMs, this.stop.signal);
    if (requests.some((it) => it.body)) await Promise.all([look(), sleep(LOOK_MS)]);
    return this.#visit.send(requests, async () => {
      if (Math.abs(Date.now() - due) > LATE_MS) await look();
    });
  }
}
