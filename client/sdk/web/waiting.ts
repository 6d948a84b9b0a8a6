// Waits that can be stopped.

/** The longest that a timer is trusted for. */
const NAP_MS = 60_000;

/** Returns early at `stop`. */
export function sleep(ms: number, stop?: AbortSignal): Promise<void> {
  if (ms <= 0 || stop?.aborted) return Promise.resolve();
  return new Promise((resolve) => {
    const timer = setTimeout(wake, ms);
    function wake(): void {
      clearTimeout(timer);
      stop?.removeEventListener("abort", wake);
      resolve();
    }
    stop?.addEventListener("abort", wake);
  });
}

/** The same for a long time. Timers may stand still while the computer sleeps, and the wall clock may be set back, so either ends it. */
export async function sleepLong(ms: number, stop: AbortSignal): Promise<void> {
  const due = Date.now() + ms;
  for (let left = ms; left > 0 && !stop.aborted; left = Math.min(left - NAP_MS, due - Date.now())) {
    await sleep(Math.min(left, NAP_MS), stop);
  }
}

/** Gives `work` a controller that aborts with any of `signals`, and once `work` has ended. Safari lacks `AbortSignal.any` before 17.4. */
export async function within<T>(signals: (AbortSignal | undefined)[], work: (scope: AbortController) => Promise<T>): Promise<T> {
  const scope = new AbortController();
  for (const signal of signals) {
    if (signal?.aborted) scope.abort(signal.reason);
    signal?.addEventListener("abort", () => scope.abort(signal.reason), { signal: scope.signal });
  }
  try {
    return await work(scope);
  } finally {
    scope.abort();
  }
}

/** What `promise` gives, unless `ms` pass or `stop` aborts first. */
export function unlessLate<T>(promise: T | Promise<T>, ms: number, error: Error, stop?: AbortSignal): Promise<T> {
  return within([stop], ({ signal }) => Promise.race([promise, sleep(ms, signal).then(() => Promise.reject(error))]));
}
