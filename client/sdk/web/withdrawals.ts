// Taking back a consent, with no turn, no room and no network.
//
// A consent holds only while its mark is stored, so deleting that withdraws it, and whichever tab next opens the phone wipes the rest.
// The deletion may have to wait, or the page may close first. So a note in `localStorage` has every turn make it, until one has.

import { remove } from "./database.js";

export const MARKS = { all: "file/opt-out", domains: "file/no-domains" };
export type Consent = keyof typeof MARKS;
const CONSENTS = Object.keys(MARKS) as Consent[];

export class Withdrawals {
  /** This tab's that no turn has seen to. */
  readonly #unsettled = new Map<Consent, Promise<unknown>>();
  readonly #tabs: BroadcastChannel;

  /** `hear` is called at once for this tab's, and soon for any other's. */
  constructor(
    private readonly name: string,
    private readonly hear: (consent: Consent) => void,
  ) {
    this.#tabs = new BroadcastChannel(name);
    // An earlier version does not say which.
    this.#tabs.onmessage = ({ data }): void => hear(data === "domains" ? "domains" : "all");
  }

  make(consent: Consent): void {
    inLocalStorage((notes) => notes.setItem(this.#note(consent), ""));
    this.#tabs.postMessage(consent);
    this.hear(consent);
    this.#unsettled.set(consent, Promise.allSettled([this.#unsettled.get(consent), remove(this.name, MARKS[consent])]));
  }

  /** Those whose marks may still be stored. */
  unsettled(): Consent[] {
    return CONSENTS.filter((it) => this.#unsettled.has(it) || inLocalStorage((notes) => notes.getItem(this.#note(it))) === "");
  }

  /** Each turn begins with this, so no earlier turn's write can bring a mark back, and no deletion can undo a later consent. */
  async settle(): Promise<void> {
    for (const consent of this.unsettled()) {
      const begun = this.#unsettled.get(consent);
      await begun;
      await remove(this.name, MARKS[consent]);
      if (this.#unsettled.get(consent) !== begun) continue;
      this.#unsettled.delete(consent);
      inLocalStorage((notes) => notes.removeItem(this.#note(consent)));
    }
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
