// The studio's backend, which `surefoot up` stands in for. It holds the admin token; we never do.

const FEED_HZ = 10;

async function call(path, options) {
  const response = await fetch(new URL(`../play/${path}`, import.meta.url), options);
  if (!response.ok) throw new Error((await response.json()).error);
  return response;
}

async function post(path, body = {}) {
  const headers = { 'content-type': 'application/json' };
  return (await call(path, { method: 'POST', headers, body: JSON.stringify(body) })).json();
}

/** A connect `token`, the `world_seed`, the `relays`' URLs by endpoint, and whether it is `local`. */
export const ticket = (session) => post(`${session}/ticket`);

/** The session's `shard` and `owner`. */
export const locate = async (session) => (await call(`${session}/location`)).json();

export const command = (session, command) =>
  post(`${session}/command`, { key: crypto.randomUUID(), command });

/** Returns the ID of the server that was killed. */
export const killOwner = (session) => post(`${session}/kill-owner`);

/** Yields frames of the players within `range` metres of a point, until the feed ends. */
export async function* feed([x, , z], range, signal) {
  const corner = (side) =>
    [x + side * range, side * 10_000, z + side * range].map((m) => Math.round(m * 1000)).join();
  const query = new URLSearchParams({ min_mm: corner(-1), max_mm: corner(1), hz: FEED_HZ, view: true });
  const response = await call(`feed?${query}`, { signal });
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  let rest = '';
  for (let piece; !(piece = await reader.read()).done; ) {
    const lines = (rest + piece.value).split('\n');
    rest = lines.pop();
    // Frames that queued behind a slow page are out of date.
    if (lines.length) yield JSON.parse(lines.at(-1));
  }
}
