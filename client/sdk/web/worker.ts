// Runs the WebAssembly, whose steps spin for seconds. It has no network and no storage: files come and go with each message.

export type Buffers = Map<string, Uint8Array>;
/** A file that has been removed has no bytes. */
export type Writes = Map<string, Uint8Array | undefined>;
export interface Question {
  entry: "tally_open" | "tally_call";
  input: string;
  buffers: Buffers;
}
export interface News {
  /** How many more rows have made way for newer ones. */
  dropped: number;
  namesDomains: boolean;
}
export interface Answer {
  output: { value: unknown; news: News } | { error: string };
  written: Writes;
}
type Exports = Record<Question["entry"], () => void> & { memory: WebAssembly.Memory };

// Only once. A row can make Tally open its files again, and no request may follow from a row.
const compiled = WebAssembly.compileStreaming(fetch(new URL("./tally_sdk.wasm", import.meta.url)));
let core: Exports;
let buffers: Buffers = new Map();
let written: Writes = new Map();

const memory = (at: number, length: number) => new Uint8Array(core.memory.buffer, at, length);
const text = (at: number, length: number): string => new TextDecoder().decode(memory(at, length));

/** The buffer `names` lists the others. */
const named = (name: string): Uint8Array | undefined =>
  name === "names" ? new TextEncoder().encode([...buffers.keys()].join("\n")) : buffers.get(name);

/** What the worker sleeps on. In a browser that does not allow that, it spins instead. */
const neverChanged = ((): Int32Array | undefined => {
  try {
    const cell = new Int32Array(new WebAssembly.Memory({ initial: 1, maximum: 1, shared: true }).buffer);
    Atomics.wait(cell, 0, 0, 0);
    return cell;
  } catch {
    return undefined;
  }
})();

/** What `src/web/host.rs` imports. */
const host = {
  buffer_length: (name: number, length: number): number => named(text(name, length))?.length ?? -1,
  buffer_read(name: number, nameLength: number, into: number, length: number): void {
    memory(into, length).set(named(text(name, nameLength)) ?? []);
  },
  buffer_write(name: number, nameLength: number, from: number, length: number): void {
    const bytes = memory(from, length).slice();
    for (const map of [buffers, written]) map.set(text(name, nameLength), bytes);
  },
  buffer_remove(name: number, nameLength: number): void {
    buffers.delete(text(name, nameLength));
    written.set(text(name, nameLength), undefined);
  },
  fill_random: (into: number, length: number): unknown => crypto.getRandomValues(memory(into, length)),
  monotonic_ms: (): number => performance.now(),
  sleep_ms: (time: number): unknown => neverChanged && Atomics.wait(neverChanged, 0, 0, time),
  wall_ms: (): number => Date.now(),
};

async function answer(question: Question): Promise<Answer> {
  if (question.entry === "tally_open") {
    core = (await WebAssembly.instantiate(await compiled, { host })).exports as Exports;
    buffers.clear();
  }
  const files = [...buffers].filter(([name]) => name.startsWith("file/"));
  buffers = new Map([...files, ...question.buffers, ["input", new TextEncoder().encode(question.input)]]);
  written = new Map();
  core[question.entry]();
  written.delete("output");
  return { output: JSON.parse(new TextDecoder().decode(buffers.get("output"))), written };
}

addEventListener("message", async ({ data }: MessageEvent<Question>) => {
  postMessage(await answer(data).catch((error): Answer => ({ output: { error: `${error}` }, written: new Map() })));
});
