// Tally's files in IndexedDB. A browser evicts an origin's storage whole, so what it leaves is a new installation.

import type { Buffers, Writes } from "./worker.js";

/** Format 1 has the same files. Its tabs must stop, since they know neither of withdrawals by deletion nor of losing the lock. */
const FORMAT = 2;
const STORE = "files";
/** A random name for the stored files, which each write replaces. A write of only the state keeps the part before any dot. */
const REVISION = "revision";
/** Each key that begins so lists the last withdrawals of a consent that have been seen to. It is no part of a version. */
const SETTLED = "settled/";
const MAX_SETTLED = 64;
export const STATE = "file/state";

/** Which files are stored. A deletion cannot write a revision, so their names tell of that. */
export interface Version {
  revision?: string;
  names: string[];
}

/** The files are no longer those that a write was made from. */
export class Overtaken extends Error {}

export function isSame(one: Version, other: Version): boolean {
  return one.revision === other.revision && `${one.names}` === `${other.names}`;
}

/** Whether they differ at most in the state, as when another tab has recorded a row. */
export function isAkin(one: Version, other: Version): boolean {
  return lineage(one) === lineage(other) && `${one.names}` === `${other.names}`;
}

function lineage({ revision }: Version): string | undefined {
  return revision?.split(".")[0];
}

export function storedVersion(name: string): Promise<Version> {
  return atOnce(name, "readonly", versionOf);
}

export function load(name: string): Promise<{ version: Version; files: Buffers }> {
  return atOnce(name, "readonly", async (store) => {
    const [version, keys, values] = await Promise.all([versionOf(store), result(store.getAllKeys()), result(store.getAll())]);
    const files: Buffers = new Map(keys.map((key, place) => [`${key}`, values[place]]));
    for (const key of files.keys()) if (!key.startsWith("file/")) files.delete(key);
    return { version, files };
  });
}

/** Durably writes all of `files` or none. It throws `Overtaken` unless `version` is still the stored one. */
export function save(name: string, version: Version, files: Writes): Promise<Version> {
  const isOnlyState = files.size === 1 && files.has(STATE) && version.revision !== undefined;
  return replace(name, version, files, isOnlyState ? `${lineage(version)}.${crypto.randomUUID()}` : crypto.randomUUID());
}

/** The same for deletions alone, which a browser allows even when its storage is full. */
export function erase(name: string, version: Version, keys: string[]): Promise<Version> {
  return replace(name, version, new Map(keys.map((key) => [key, undefined])), undefined);
}

/** Deletes a consent's `mark`, whatever the version is, unless the withdrawal `id` has been settled: the mark is then a later consent's. */
export function withdraw(name: string, mark: string, id: string): Promise<void> {
  return unlessSettled(name, mark, id, (store) => store.delete(mark));
}

/** Unlike that, this needs room. */
export function noteSettled(name: string, mark: string, id: string): Promise<void> {
  return unlessSettled(name, mark, id, (store, ids) => store.put([id, ...ids].slice(0, MAX_SETTLED).join(), SETTLED + mark));
}

function unlessSettled(name: string, mark: string, id: string, change: (store: IDBObjectStore, ids: string[]) => void): Promise<void> {
  return transact(name, "readwrite", async (store) => {
    const ids: string[] = (await result(store.get(SETTLED + mark)))?.split(",") ?? [];
    if (!ids.includes(id)) change(store, ids);
    store.transaction.commit();
  });
}

function replace(name: string, version: Version, files: Writes, revision: string | undefined): Promise<Version> {
  return transact(name, "readwrite", async (store) => {
    if (!isSame(await versionOf(store), version)) throw new Overtaken("another tab has written, or the browser has cleared Tally's storage");
    const names = new Set(version.names);
    for (const [key, value] of [...files, [REVISION, revision] as const]) {
      if (value) store.put(value, key);
      else store.delete(key);
      names[value ? "add" : "delete"](key);
    }
    store.transaction.commit();
    return { revision, names: [...names].sort() };
  });
}

async function versionOf(store: IDBObjectStore): Promise<Version> {
  const [revision, keys] = await Promise.all([result(store.get(REVISION)), result(store.getAllKeys())]);
  return { revision, names: keys.map(String).filter((it) => !it.startsWith(SETTLED)) };
}

/** For `work` that makes all its requests before it waits. Once committed, a transaction ends even if its tab is frozen, and so holds up no other. */
function atOnce<T>(name: string, mode: IDBTransactionMode, work: (store: IDBObjectStore) => Promise<T>): Promise<T> {
  return transact(name, mode, (store) => {
    const worked = work(store);
    store.transaction.commit();
    return worked;
  });
}

/** Each has its own connection, because an eviction closes them. */
async function transact<T>(name: string, mode: IDBTransactionMode, work: (store: IDBObjectStore) => Promise<T>): Promise<T> {
  const opening = indexedDB.open(name, FORMAT);
  opening.onupgradeneeded = ({ oldVersion }) => oldVersion === 0 && opening.result.createObjectStore(STORE);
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
      try {
        transaction.abort();
      } catch {
        // It has been committed, or has failed already.
      }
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
