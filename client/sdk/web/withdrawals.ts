// Taking back a consent, with no turn, no room and no network.
//
// A consent holds only while its mark is stored, so deleting that withdraws it, and whichever tab next opens the phone wipes the rest.
// The deletion may have to wait, or the page may close first. So a note in `localStorage` has every turn make it, until one has.
// That turn stores the withdrawal's id. A tab that thaws, or a note that a crash brings back, then undoes no later consent.

import { noteSettled, withdraw } from "./database.js";

export const MARKS = { all: "file/opt-out", domains: "file/no-domains" };
export type Consent = keyof typeof MARKS;
const CONSENTS = Object.keys(MARKS) as Consent[];

export class Withdrawals {
  /** This tab's that no turn has seen to. */
  readonly #unsettled = new Map<Consent, { id: string; deleted: Promise<unknown> }>();
  readonly #tabs: BroadcastChannel;

  /** `hear` is called at once for this tab's, and soon for any other's. */
  constructor(
    private readonly name: string,
    private readonly hear: (consent: Consent) => void,
  ) {
    this.#tabs = new BroadcastChannel(name);
    // A tab of format 1 can no longer store its withdrawal, and does not say which it is. So this one makes the greater.
    this.#tabs.onmessage = ({ data }): void => (CONSENTS.includes(data) ? hear(data) : this.make("all"));
  }

  make(consent: Consent): void {
    const id = crypto.randomUUID();
    inLocalStorage((notes) => notes.setItem(this.#note(consent), id));
    this.#tabs.postMessage(consent);
    this.hear(consent);
    const deleted = Promise.allSettled([this.#unsettled.get(consent)?.deleted, withdraw(this.name, MARKS[consent], id)]);
    this.#unsettled.set(consent, { id, deleted });
  }

  /** Whether any mark may still be stored that should not be. */
  areUnsettled(): boolean {
    return CONSENTS.some((it) => this.#ids(it).size > 0);
  }

  /** Each turn begins with this, so no earlier turn's write can bring a mark back. With full storage it throws only if the turn `gives` a consent. */
  async settle(gives = false): Promise<void> {
    for (const consent of CONSENTS) {
      for (const id of this.#ids(consent)) {
        await this.#unsettled.get(consent)?.deleted;
        await withdraw(this.name, MARKS[consent], id);
        try {
          await noteSettled(this.name, MARKS[consent], id);
        } catch (error) {
          if (gives) throw error;
          continue;
        }
        if (this.#unsettled.get(consent)?.id === id) this.#unsettled.delete(consent);
        inLocalStorage((notes) => notes.getItem(this.#note(consent)) === id && notes.removeItem(this.#note(consent)));
      }
    }
  }

  #ids(consent: Consent): Set<string> {
    const ids = [this.#unsettled.get(consent)?.id, inLocalStorage((notes) => notes.getItem(this.#note(consent)))];
    return new Set(ids.filter((id) => typeof id === "string"));
  }

  #note(consent: Consent): string {
    return `${this.name}/withdrawn/${consent}`;
  }
}

/** It may be full or forbidden, and a worker has none. */
function inLocalStorage<T>(use: (notes: Storage) => T): T | undefined {
  try {
    return use(localStorage);
  } catch {
    return undefined;
  }
}
