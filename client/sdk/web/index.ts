// Tally for a page. See docs/sdk.md, which also says what a browser cannot promise.

import { Core } from "./core.js";
import type { Credential } from "./https.js";
import { Lock } from "./lock.js";
import { type Ending, Task } from "./task.js";
import type { Action, CheckIn, DailyWork, Options, RecordingError, Schema, Upload, Verification } from "./types.js";
import { sleepLong, unlessLate, within } from "./waiting.js";
import { type Consent, Withdrawals } from "./withdrawals.js";
import type { News } from "./worker.js";

export type * from "./types.js";
export type { Credential };

const MAX_QUEUED = 10_000;
const MAX_MESSAGES = 100;
const REWRITE_MS = 10_000;
const FLUSH_MS = 20_000;
const SECONDS_AFTER_AN_ERROR = 900;
const SECONDS_AFTER_A_STOP = 30;
const STOPPED: CheckIn = { outcome: "retry", code: "stopped", detail: "the task was stopped before it began", daysLost: 0 };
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
  /** Only tasks wait for this, so that there is one at a time. */
  readonly #tasks: Lock;
  readonly #withdrawals: Withdrawals;
  /** How often this tab has heard of each. */
  readonly #withdrawn: Record<Consent, number> = { all: 0, domains: 0 };
  /** Aborts every task that began before the user withdrew a consent. */
  #consent = new AbortController();
  /** Aborts when the user opts in. */
  #choice = new AbortController();
  #namesDomains = false;
  /** The rows that one write will take. No other call of this tab has come since the first of them. */
  #batch?: unknown[];
  /** The rows of writes that failed. */
  #unwritten: unknown[] = [];
  #rewrite?: ReturnType<typeof setTimeout>;
  #queued = 0;
  readonly #errors = new Map<string, RecordingError>();
  #nextId = Number(crypto.getRandomValues(new BigUint64Array(1))[0] >> 12n);

  private constructor(schema: string, { deployment, name = "tally", encapsulate = false, testSandbox = false }: Options) {
    this.#withdrawals = new Withdrawals(name, (consent) => this.#hearOfWithdrawal(consent));
    this.#core = new Core(name, { deployment, schema, encapsulate, sandbox: testSandbox }, this.#withdrawals, (news) => this.#hear(news));
    this.#tasks = new Lock(`${name}/task`);
  }

  /** Apps call the generated `openEvents`, which gives this the schema's text and types. */
  static async open<S extends Schema>(schema: string, options: Options): Promise<Tally<S>> {
    if (!isSecureContext) throw new Error("Tally needs a page that is served over HTTPS, or from localhost");
    const tally = new Tally<S>(schema, options);
    await tally.#inTurn(async () => {});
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
    else this.#countError("REFUSED", `an action was refused: it needs a number from record(), and one of ${ACTIONS.join(", ")}`);
  }

  /** Returns once all that was recorded before the call would survive a reload or a power cut. It throws after 20 seconds. */
  flush(): Promise<void> {
    const written = this.#inTurn(() => this.#write());
    return unlessLate(written, FLUSH_MS, new Error("the rows are still waiting for their turn, and will be written then"));
  }

  /** How often each thing has gone wrong in this tab. **Never send it anywhere**: it follows from what the user saw. */
  recordingErrors(): RecordingError[] {
    return [...this.#errors.values()].map((it) => ({ ...it }));
  }

  /** Says that the user has agreed. Until then Tally records and sends nothing. The choice lasts until the browser clears its storage. */
  async optIn(): Promise<void> {
    if (!(await this.#agree("optIn", ["all"]))) return;
    this.#choice.abort();
    this.#choice = new AbortController();
  }

  /** Stops at once, in every tab, and wipes the rows, the tokens, the privacy meter and the history. */
  optOut(): Promise<void> {
    this.#withdrawals.make("all");
    return this.#inTurn(async () => this.#errors.clear());
  }

  /** Whether the user has opted out, or has yet to opt in. */
  isOptedOut(): Promise<boolean> {
    return this.#call("isOptedOut");
  }

  /** Says whether the domains of links may be reported. It is off at first, so ask the user. Turning it off takes effect even if this throws. */
  async nameDomains(on: boolean): Promise<void> {
    if (!on) this.#withdrawals.make("domains");
    await (on ? this.#agree("nameDomains", ["all", "domains"]) : this.#inTurn(() => this.#core.saveAll()));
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
      const choice = this.#choice.signal;
      const work = await this.doDailyWork(run);
      queueMicrotask(() => run.onDailyWork?.(work));
      await within([run.signal, choice], ({ signal }) => sleepLong(1000 * Math.max(work.secondsUntilNextRun, 1), signal));
    }
  }

  /** Does the check-in and the fetch of tokens, as they are due. It never throws. */
  async doDailyWork(run: Run = {}): Promise<DailyWork> {
    try {
      const ending = await this.#task<DailyWork>(() => ({ doDailyWork: { account: run.account && wellFormed(run.account.id) } }), run);
      return "done" in ending ? ending.done : { secondsUntilNextRun: SECONDS_AFTER_A_STOP, problem: ending.ended.detail };
    } catch (error) {
      return { secondsUntilNextRun: SECONDS_AFTER_AN_ERROR, problem: `${error}` };
    }
  }

  /** Checks in at once. */
  checkIn(signal?: AbortSignal): Promise<CheckIn> {
    return this.#task<CheckIn>((hasWaited) => ({ checkIn: { hasWaited } }), { signal }).then(outcome);
  }

  /** Fetches the tokens that are due at once, unless they can wait and the daily work has just checked in. */
  fetchTokens(account: Account, signal?: AbortSignal): Promise<CheckIn> {
    return this.#task<CheckIn>(() => ({ fetchTokens: { account: wellFormed(account.id) } }), { account, signal }).then(outcome);
  }

  /** For tests: has the next daily work check in. */
  testMakeCheckInDue(): Promise<void> {
    return this.#tasks.hold(() => this.#call("testMakeCheckInDue"));
  }

  /** For tests: answers the jobs that are already running. **In a released app it would give them a second privacy budget.** */
  testBackdateInstallation(): Promise<void> {
    return this.#call("testBackdateInstallation");
  }

  #task<T>(call: (hasWaited: boolean) => unknown, { account, signal }: Run): Promise<Ending<T>> {
    return within([this.#consent.signal, signal], (stop) => {
      const run = (hasWaited: boolean): Promise<Ending<T>> => {
        this.#batch = undefined;
        return new Task<T>(this.#core, stop, account?.credential).run(() => this.#core.call(call(hasWaited)));
      };
      return this.#tasks.hold(run, { stop: stop.signal, instead: { ended: STOPPED } });
    });
  }

  #hearOfWithdrawal(consent: Consent): void {
    this.#withdrawn[consent]++;
    // A page may turn domains off whenever it is opened.
    if (consent === "domains" && !this.#namesDomains) return;
    this.#consent.abort();
    this.#consent = new AbortController();
    if (consent === "all") this.#queued -= this.#unwritten.splice(0).length;
  }

  #hear({ dropped, namesDomains }: News): void {
    this.#namesDomains = namesDomains;
    if (dropped > 0) this.#countError("STORE_FULL", "the phone had no room for more rows, and dropped its oldest", dropped);
  }

  #call<T>(call: unknown): Promise<T> {
    return this.#inTurn(() => this.#core.call(call));
  }

  /** What was recorded before must be written under the old choice. A later withdrawal of any of `consents` may have overtaken this. */
  #agree(call: string, consents: Consent[]): Promise<boolean | null> {
    const before = { ...this.#withdrawn };
    return this.#inTurn(async () => {
      await this.#write();
      await this.#withdrawals.settle(true);
      return consents.every((it) => this.#withdrawn[it] === before[it]) ? this.#core.call(call) : null;
    });
  }

  #inTurn<T>(work: () => Promise<T>): Promise<T> {
    this.#batch = undefined;
    return this.#core.inTurn(work);
  }

  #enqueue(row: unknown, room = MAX_QUEUED): void {
    if (this.#queued >= room) {
      this.#countError("QUEUE_FULL", `${MAX_QUEUED} rows were waiting for the disk already`);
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
      this.#countError("WRITE_FAILED", `a write failed, and will be tried again: ${error}`);
      clearTimeout(this.#rewrite);
      this.#rewrite = setTimeout(() => this.#writeSoon([]), REWRITE_MS);
    });
    this.#batch = batch;
  }

  async #write(): Promise<void> {
    const [rows, count] = [this.#unwritten, this.#unwritten.length];
    if (count === 0) return;
    for (const refusal of await this.#core.call<string[]>({ record: rows })) this.#countError("REFUSED", refusal);
    this.#queued -= rows.splice(0, count).length;
  }

  #countError(kind: RecordingError["kind"], text: string, more = 1): void {
    const message = this.#errors.has(kind + text) || this.#errors.size < MAX_MESSAGES ? text : "errors with other messages";
    this.#errors.set(kind + message, { kind, message, count: (this.#errors.get(kind + message)?.count ?? 0) + more });
  }
}

function outcome(ending: Ending<CheckIn>): CheckIn {
  return "done" in ending ? ending.done : ending.ended;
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
