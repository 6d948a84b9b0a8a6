// Tally's files in IndexedDB. A browser evicts an origin's storage whole, so what it leaves is a new installation.

import type { Buffers, Writes } from "./worker.js";

const FORMAT = 1;
const STORE = "files";
/** A random name for the stored files, which each write replaces. There is none before the first. */
const REVISION = "revision";
export type Revision = string | undefined;

/** The files, unless they are still those of `known`. */
export function load(name: string, known?: { revision: Revision }): Promise<{ revision: Revision; files: Buffers } | undefined> {
  return transact(name, "readonly", async (store) => {
    const revision: Revision = await result(store.get(REVISION));
    if (known && known.revision === revision) return undefined;
    const [keys, values] = await Promise.all([result(store.getAllKeys()), result(store.getAll())]);
    const files: Buffers = new Map(keys.map((key, place) => [`${key}`, values[place]]));
    files.delete(REVISION);
    return { revision, files };
  });
}

/** Durably writes all of `files` or none. It refuses if `revision` has been evicted, since they would be only some of a phone's. */
export function save(name: string, revision: Revision, files: Writes): Promise<Revision> {
  return transact(name, "readwrite", async (store) => {
    if ((await result(store.get(REVISION))) !== revision) throw new Error("the browser has cleared Tally's storage");
    const next = crypto.randomUUID();
    for (const [key, bytes] of files) {
      if (bytes) store.put(bytes, key);
      else store.delete(key);
    }
    store.put(next, REVISION);
    return next;
  });
}

/** Each has its own connection, because an eviction closes them. */
async function transact<T>(name: string, mode: IDBTransactionMode, work: (store: IDBObjectStore) => Promise<T>): Promise<T> {
  const opening = indexedDB.open(name, FORMAT);
  opening.onupgradeneeded = () => opening.result.createObjectStore(STORE);
  const database = await result(opening).catch((error: Error) => {
    throw error.name === "VersionError" ? new Error("a newer version of Tally wrote its storage; reload the page") : error;
  });
  try {
    const transaction = database.transaction(STORE, mode, { durability: "strict" });
    const committed = new Promise((resolve, reject) => {
      transaction.oncomplete = resolve;
      transaction.onabort = () => reject(transaction.error);
    });
    const worked = work(transaction.objectStore(STORE)).catch((error) => {
      transaction.abort();
      throw error;
    });
    return (await Promise.all([worked, committed]))[0];
  } finally {
    database.close();
  }
}

function result<T>(request: IDBRequest<T>): Promise<T> {
  return new Promise((resolve, reject) => {
    request.onsuccess = () => resolve(request.result);
    request.onerror = () => reject(request.error);
  });
}
