// What the calls take and return. The Rust types of the same names say more.

/** What `tally sdk generate typescript` makes from a schema. */
export interface Schema {
  phone: object;
  tables: object;
}

export interface Options {
  /** The text of each file in the deployment's `public/` folder, by its name. Bundle them with the app's code. */
  deployment: Record<string, string>;
  /** The name of Tally's database and lock. */
  name?: string;
  /**
   * Sends uploads only by Oblivious HTTP, so that the relay cannot tell a retry or read a verdict. It is off because that costs
   * the servers more. Turn it on if the relay must not learn even that much. See journal/bundles.md.
   */
  encapsulate?: boolean;
  /** For `tally sandbox`, which has **no privacy**. Any deployment that can be private is then refused. */
  testSandbox?: boolean;
}

export type Action = "trusted" | "blocked" | "reported";

/** Something that went wrong in recording, and how often. docs/sdk.md says what became of the rows. */
export interface RecordingError {
  kind: "REFUSED" | "QUEUE_FULL" | "STORE_FULL" | "WRITE_FAILED";
  message: string;
  count: number;
}

/** How a check-in or a fetch of tokens ended. None of it depends on what was recorded. */
export interface CheckIn {
  outcome: "done" | "retry" | "report";
  /** A short name that will not change, such as `saved`, `stocked` or `unreachable`. */
  code: string;
  detail: string;
  daysLost: number;
}

export interface DailyWork {
  secondsUntilNextRun: number;
  checkIn?: CheckIn;
  tokens?: CheckIn;
  /** Anything else that failed, for logs. It will be tried again. */
  problem?: string;
}

/** One upload. It holds the user's own counts: show it to them, and send it nowhere. */
export interface Upload {
  /** The start of its hour, in Unix seconds. */
  time: number;
  delivery: "unconfirmed" | "saved" | "closed" | "refused";
  builds: Build[];
  jobs: Job[];
  /** All of this, in plain English. */
  text: string;
}

export interface Build {
  measurement: string;
  commit: string;
}

export interface Job {
  id: string;
  name: string;
  declined: boolean;
  heldBack: boolean;
  counts: string[];
}

/** All of it is public, and none of it depends on what was recorded. */
export interface Verification {
  /** If so, tell the user that the deployment promises no privacy. */
  isForTests: boolean;
  /** When the witnesses signed the ledger, in Unix seconds. */
  time: number;
  witnesses: string[];
  builds: (Build & { endorsers: string[] })[];
  jobs: { id: string; name: string; question: string; epsilon: number | null; k: number }[];
}
