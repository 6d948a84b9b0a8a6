// Tally for a page. See docs/sdk.md, which also says what a browser cannot promise.

import { Core } from "./core.js";
import { type Credential, type Request, sleep, Visit } from "./https.js";
import type { Action, CheckIn, DailyWork, Options, Schema, Upload, Verification } from "./types.js";
import type { Buffers } from "./worker.js";

export type * from "./types.js";
export type { Credential };

const MAX_QUEUED = 10_000;
const MAX_MESSAGES = 100;
const REWRITE_MS = 10_000;
const SECONDS_AFTER_AN_ERROR = 900;
const ACTIONS: readonly string[] = ["trusted", "blocked", "reported"] satisfies Action[];

/** Who is signed in. */
export interface Account {
  /** Any name of it that never changes. It stays in the browser, and keeps the issuer from learning which accounts share that. */
  id: string;
  credential: Credential;
}

export interface Run {
  /** Leave it out if the deployment has no issuer, or nobody is signed in. */
  account?: Account;
  /** Stops the run, and the next carries on with nothing lost. `AbortSignal.timeout` makes it a deadline. */
  signal?: AbortSignal;
}

export class Tally<S extends Schema> {
  readonly #core: Core;
  /** Tells other tabs that the user has withdrawn consent. */
  readonly #tabs: BroadcastChannel;
  /** Aborts every task that began before that. */
  #consent = new AbortController();
  /** The rows that one write will take. No other call of this tab has come since the first of them. */
  #batch?: unknown[];
  /** The rows of writes that failed. */
  #unwritten: unknown[] = [];
  #rewrite?: ReturnType<typeof setTimeout>;
  #queued = 0;
  readonly #errors = new Map<string, number>();
  #nextId = Number(crypto.getRandomValues(new BigUint64Array(1))[0] >> 12n);

  private constructor(schema: string, { deployment, name = "tally", encapsulate = false, testSandbox = false }: Options) {
    this.#core = new Core(name, { deployment, schema, encapsulate, sandbox: testSandbox });
    this.#tabs = new BroadcastChannel(name);
    this.#tabs.onmessage = () => this.#stopTasks();
  }

  /** Apps call the generated `openEvents`, which gives this the schema's text and types. */
  static async open<S extends Schema>(schema: string, options: Options): Promise<Tally<S>> {
    if (!isSecureContext) throw new Error("Tally needs a page that is served over HTTPS, or from localhost");
    const tally = new Tally<S>(schema, options);
    await tally.flush();
    return tally;
  }

  /** Call this after `optIn`, before recording, and whenever a value changes. Like `record`, it returns at once and never throws. */
  describe(columns: S["phone"]): void {
    this.#enqueue({ description: plain(columns) }, Number.POSITIVE_INFINITY);
  }

  /** Keeps a row for the next upload. It returns a number for `recordAction`, which never leaves the browser. */
  record<Table extends keyof S["tables"] & string>(table: Table, columns: S["tables"][Table]): number {
    this.#enqueue({ event: [this.#nextId, wellFormed(table), plain(columns)] });
    return this.#nextId++;
  }

  /** Adds to what the user did about a warning. */
  recordAction(warning: number, action: Action): void {
    if (Number.isSafeInteger(warning) && warning >= 0 && ACTIONS.includes(action)) this.#enqueue({ action: [warning, action] });
    else this.#countError(`an action was refused: it needs a number from record(), and one of ${ACTIONS.join(", ")}`);
  }

  /** Returns once all that was recorded before the call would survive a reload or a power cut. */
  flush(): Promise<void> {
    return this.#inTurn(() => this.#write());
  }

  /** How often each thing has gone wrong in recording. **Never send it anywhere**: it follows from what the user saw. */
  recordingErrors(): { message: string; count: number }[] {
    return [...this.#errors].map(([message, count]) => ({ message, count }));
  }

  /** Says that the user has agreed. Until then Tally records and sends nothing. The choice lasts until the browser clears its storage. */
  optIn(): Promise<void> {
    return this.#callOnceWritten("optIn");
  }

  /** Stops at once, in every tab, and wipes the rows, the tokens, the privacy meter and the history. If it throws, call it again. */
  optOut(): Promise<void> {
    this.#withdraw();
    return this.#inTurn(() => {
      this.#queued -= this.#unwritten.splice(0).length;
      this.#errors.clear();
      return this.#core.call("optOut");
    });
  }

  /** Whether the user has opted out, or has yet to opt in. */
  isOptedOut(): Promise<boolean> {
    return this.#call("isOptedOut");
  }

  /** Says whether the domains of links may be reported. It is off at first, so ask the user. */
  nameDomains(on: boolean): Promise<void> {
    if (on) return this.#callOnceWritten({ nameDomains: true });
    this.#withdraw();
    return this.#call({ nameDomains: false });
  }

  /** The last 30 uploads, newest first, to show to the user. */
  history(): Promise<Upload[]> {
    return this.#call("history");
  }

  /** What was verified when the ledger was last read, to show to the user. It makes no request. */
  verification(): Promise<Verification | null> {
    return this.#call("verification");
  }

  /** Checkpoints that the log should not have signed, each a JSON document for `tally audit evidence`. */
  async evidence(): Promise<string[]> {
    return (await this.#call<unknown[]>("evidence")).map((it) => JSON.stringify(it));
  }

  /** Does the daily work whenever it is due, until the page closes or `signal` aborts. Never start it because of a warning. */
  async keepWorking(run: Run & { onDailyWork?: (work: DailyWork) => void } = {}): Promise<void> {
    while (!run.signal?.aborted) {
      const work = await this.doDailyWork(run);
      queueMicrotask(() => run.onDailyWork?.(work));
      await sleep(1000 * Math.max(work.secondsUntilNextRun, 1), run.signal);
    }
  }

  /** Does the check-in or the fetch of tokens, if one is due. It never throws. */
  doDailyWork(run: Run = {}): Promise<DailyWork> {
    const work = this.#task<DailyWork>({ doDailyWork: { account: run.account && wellFormed(run.account.id) } }, run);
    return work.catch((error) => ({ secondsUntilNextRun: SECONDS_AFTER_AN_ERROR, problem: `${error}` }));
  }

  /** Checks in at once. */
  checkIn(signal?: AbortSignal): Promise<CheckIn> {
    return this.#task("checkIn", { signal });
  }

  /** Fetches the tokens that are due at once. */
  fetchTokens(account: Account, signal?: AbortSignal): Promise<CheckIn> {
    return this.#task({ fetchTokens: { account: wellFormed(account.id) } }, { account, signal });
  }

  /** For tests: has the next daily work check in. */
  testMakeCheckInDue(): Promise<void> {
    return this.#call("testMakeCheckInDue");
  }

  /** For tests: answers the jobs that are already running. **In a released app it would give them a second privacy budget.** */
  testBackdateInstallation(): Promise<void> {
    return this.#call("testBackdateInstallation");
  }

  /** It keeps its turn throughout, so no row is written between two of its requests. */
  #task<T>(call: unknown, { account, signal }: Run): Promise<T> {
    const stop = AbortSignal.any(signal ? [this.#consent.signal, signal] : [this.#consent.signal]);
    return this.#inTurn(() => this.#exchange(call, new Visit(this.#core.addresses, stop, account?.credential)));
  }

  async #exchange<T>(call: unknown, visit: Visit): Promise<T> {
    type Step = { requests: Request[] } | { done: T };
    let step = await this.#core.call<Step>(call);
    while ("requests" in step) {
      const responses: Buffers = new Map();
      visit.mayHaveLeft = false;
      for (const [place, request] of step.requests.entries()) {
        const body = await visit.send(request);
        if (body) responses.set(`response-${place}`, body);
        // The phone needs all of a front's answers, but keeps each token that comes.
        else if (request.to === "front") break;
      }
      const resume = { mayHaveLeft: visit.mayHaveLeft, isStopped: visit.stop.aborted, failure: visit.failure };
      step = await this.#core.call<Step>({ resume }, responses);
    }
    return step.done;
  }

  #withdraw(): void {
    this.#tabs.postMessage(null);
    this.#stopTasks();
  }

  #stopTasks(): void {
    this.#consent.abort();
    this.#consent = new AbortController();
  }

  #call<T>(call: unknown): Promise<T> {
    return this.#inTurn(() => this.#core.call(call));
  }

  /** What was recorded before the user agreed to something must be written under the old choice. */
  #callOnceWritten(call: unknown): Promise<void> {
    return this.#inTurn(() => this.#write().then(() => this.#core.call(call)));
  }

  #inTurn<T>(work: () => Promise<T>): Promise<T> {
    this.#batch = undefined;
    return this.#core.inTurn(work);
  }

  #enqueue(row: unknown, room = MAX_QUEUED): void {
    if (this.#queued >= room) {
      this.#countError(`${MAX_QUEUED} rows were waiting for the disk already`);
      return;
    }
    this.#queued++;
    if (this.#batch) this.#batch.push(row);
    else this.#writeSoon([row]);
  }

  #writeSoon(batch: unknown[]): void {
    const close = (): void => {
      if (this.#batch === batch) this.#batch = undefined;
      this.#unwritten = this.#unwritten.concat(batch.splice(0));
    };
    const write = (): Promise<void> => {
      close();
      return this.#write();
    };
    this.#inTurn(write).catch((error) => {
      close();
      this.#countError(`a write failed, and will be tried again: ${error}`);
      clearTimeout(this.#rewrite);
      this.#rewrite = setTimeout(() => this.#writeSoon([]), REWRITE_MS);
    });
    this.#batch = batch;
  }

  async #write(): Promise<void> {
    const count = this.#unwritten.length;
    if (count === 0) return;
    for (const refusal of await this.#core.call<string[]>({ record: this.#unwritten })) this.#countError(refusal);
    this.#queued -= this.#unwritten.splice(0, count).length;
  }

  #countError(message: string): void {
    const key = this.#errors.has(message) || this.#errors.size < MAX_MESSAGES ? message : "errors with other messages";
    this.#errors.set(key, (this.#errors.get(key) ?? 0) + 1);
  }
}

/** Replaces any unpaired surrogate, for which Rust would refuse the whole batch. */
function wellFormed(text: unknown): string {
  return new TextDecoder().decode(new TextEncoder().encode(String(text)));
}

/** A copy that JSON can hold, whatever an untyped caller gave. The schema refuses `false`. */
function plain(columns: unknown): object {
  const copy = (value: unknown): unknown => {
    if (typeof value === "string") return wellFormed(value);
    return value === undefined || value === null || Number.isFinite(value) ? value : false;
  };
  return Object.fromEntries(Object.entries(columns ?? {}).map(([column, value]) => [wellFormed(column), copy(value)]));
}
