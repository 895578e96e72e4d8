// What the dashboard makes of figures that a real cluster gives only for a moment.

import assert from 'node:assert/strict';
import { after, before, test } from 'node:test';
import { fileURLToPath } from 'node:url';

import { openTab, startBrowser } from './rig.js';

const FILES = fileURLToPath(new URL('../../crates/server/src/http/dashboard/', import.meta.url));
const IDS = [1, 2, 3];

let browser;

before(async () => (browser = await startBrowser()));
after(() => browser?.close());

function healthy() {
  const each = (value) => Object.fromEntries(IDS.map((id) => [id, value]));
  const server = (id) => ({ id, admin: `host-${id}`, loads: [{ condition: 'fit', sessions: 10, shards: 1, session_limit: 100 }] });
  const shard = (id) => ({ id, epoch: 1, leader: { server: id, index: 0 }, followers: [], health: { is: 'protected' } });
  return {
    status: { servers: IDS.map(server), shards: IDS.map(shard), coordinator_reachable: true, store: { found_by: [] }, failovers: [] },
    totals: each({ inputs: 0, fillers: 0, dropped: 0, cpu_s: 0, held: [0], relays: {}, views: {} }),
    punctuality: each({ on_time_share: 1, breach: null }),
    ejections: {},
    bounds_us: [],
  };
}

/** The page reads `figures` anew each second. */
async function open(t, figures) {
  const page = await openTab(t, browser);
  await page.route('**/*', (route) => {
    const name = route.request().url().split('/').at(-1);
    return route.fulfill(name === 'figures' ? { json: figures } : { path: FILES + (name === 'dashboard' ? 'index.html' : name) });
  });
  await page.goto('http://localhost/dashboard');
  return { page, row: (id) => page.locator('#servers tr', { hasText: `host-${id}` }), tile: (title) => page.locator('#tiles section', { hasText: title }) };
}

test('an ejected server is named with its cause, is not late, and has no room', async (t) => {
  const figures = healthy();
  Object.assign(figures.status.servers[1].loads[0], { condition: 'ejected', sessions: 0, shards: 0 });
  figures.punctuality[2] = { on_time_share: 0.5, breach: ['stalled', 'its machine keeps it from running'] };
  figures.ejections[2] = ['stalled', 'its machine keeps it from running'];
  const { page, row, tile } = await open(t, figures);
  await page.getByText('server 2 is ejected for its late inputs: its machine keeps it from running').waitFor();
  assert.match(await row(2).textContent(), /ejected– · stalled/);
  assert.match(await tile('Inputs on time').textContent(), /100.00%0 servers under 99%/);
  assert.match(await tile('Sessions').textContent(), /of 200 at most/);
});

test('a server that is late for its players is named with its share and its cause', async (t) => {
  const figures = healthy();
  figures.punctuality[2] = { on_time_share: 0.9, breach: ['stalled', 'its machine keeps it from running'] };
  const { page, row } = await open(t, figures);
  await page.getByText('server 2 is late for 10.0% of its inputs: its machine keeps it from running').waitFor();
  assert.match(await row(2).textContent(), /90.00% · stalled/);
});

test('a server that does not answer is neither fit nor on time', async (t) => {
  const figures = healthy();
  delete figures.totals[3];
  const { row, tile } = await open(t, figures);
  assert.match(await row(3).textContent(), /not answering–/);
  assert.match(await tile('Servers fit').textContent(), /2of 3/);
});

test("a failover's pause stands beside the share on time, and another server's record does not change it", async (t) => {
  const figures = healthy();
  // It is dated ahead, so that it stays recent however slowly the browser starts.
  const failover = { at_unix_ms: Date.now() + 600_000, from: 3, shards: 4, paused_ms: 310 };
  figures.status.failovers = [failover];
  const { page, tile } = await open(t, figures);
  assert.match(await tile('Inputs on time').textContent(), /not counting a failover's pause of 310 ms/);
  Object.assign(figures.status, { seen_by: 2, failovers: [{ ...failover, paused_ms: 290 }] });
  await page.getByText('as server 2 sees it').waitFor();
  assert.match(await page.textContent('#failovers'), /server 34310 ms$/);
});
