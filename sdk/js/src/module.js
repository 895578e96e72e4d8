// One instance of a game's wasm. `module.rs` in the crate `surefoot-web` lists its calls.

const NEWLINE = 10;
const NO_BYTES = new Uint8Array();
const [encoder, decoder] = [new TextEncoder(), new TextDecoder()];

/** The file at `url`, or no bytes if there is no URL. */
export async function download(url) {
  if (url === undefined) return NO_BYTES;
  const response = await fetch(url);
  if (!response.ok) throw new Error(`cannot fetch ${url}: status ${response.status}`);
  return new Uint8Array(await response.arrayBuffer());
}

export class Module {
  #exports;

  static async from(wasm) {
    const module = new Module();
    module.#exports = (await WebAssembly.instantiate(wasm)).instance.exports;
    if (!module.#exports.surefoot_call) throw new Error('the wasm was built without `export_page!`');
    return module;
  }

  /** Sends a message and some bytes, and returns the answer's `value` and `bytes`. */
  call(message, bytes = NO_BYTES) {
    const line = encoder.encode(`${JSON.stringify(message)}\n`);
    const buffer = this.#buffer(line.length + bytes.length);
    buffer.set(line);
    buffer.set(bytes, line.length);
    const answer = this.#buffer(this.#exports.surefoot_call());
    const end = answer.indexOf(NEWLINE);
    const { ok, error } = JSON.parse(decoder.decode(answer.subarray(0, end)));
    if (error !== undefined) throw new Error(error);
    return { value: ok, bytes: end + 1 < answer.length ? answer.slice(end + 1) : NO_BYTES };
  }

  #buffer(size) {
    // This may grow the memory, which then has a new `buffer`.
    const start = this.#exports.surefoot_buffer(size) >>> 0;
    return new Uint8Array(this.#exports.memory.buffer, start, size);
  }
}
