// The studio's backend, which `surefoot up` stands in for. It holds the admin token; we never do.

async function call(path, options) {
  const response = await fetch(new URL(`../${path}`, import.meta.url), options);
  if (!response.ok) throw new Error((await response.json()).error);
  return response;
}

async function post(path, body = {}) {
  const headers = { 'content-type': 'application/json' };
  return (await call(`play/${path}`, { method: 'POST', headers, body: JSON.stringify(body) })).json();
}

/** A connect `token`, the `world_seed`, the URLs of `relays` and `views` by endpoint, and `local`. */
export const ticket = (session) => post(`${session}/ticket`);

/** The session's `shard` and `owner`. */
export const locate = async (session) => (await call(`play/${session}/location`)).json();

/** A shard's health: what it `is`, and for one that is stalled, `because`. */
export const health = async (shard) => (await (await call('dashboard/figures')).json()).status.shards[shard].health;

export const command = (session, command) =>
  post(`${session}/command`, { key: crypto.randomUUID(), command });

/** Returns the ID of the server that was killed. */
export const killOwner = (session) => post(`${session}/kill-owner`);
