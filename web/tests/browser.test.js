// The page and the dashboard as a visitor meets them: by keyboard and buttons, in Chromium.

import assert from 'node:assert/strict';
import { spawn } from 'node:child_process';
import { createSocket } from 'node:dgram';
import { once } from 'node:events';
import { request } from 'node:http';
import { after, before, test } from 'node:test';

import { distance } from '../src/geometry.js';
import { built } from './built.js';
import { openTab, startBrowser, startCluster, until } from './rig.js';

let cluster, browser;

before(async () => {
  cluster = await startCluster();
  browser = await startBrowser();
});

after(() => Promise.all([browser?.close(), cluster?.stop()]));

/** Joins, and waits until the other players have been drawn. */
async function join(page) {
  await cluster.whole();
  await page.goto(cluster.url);
  const read = () =>
    page.evaluate(async () => {
      const { client } = await import('./src/main.js');
      return { ...client.latest, pauseMs: client.longestPauseMs };
    });
  const reach = (what, isSo) => until(what, () => read().then((now) => isSo(now) && now));
  await until('bots are in sight', async () => Number(await page.textContent('#near')) > 0);
  return { read, reach };
}

/** Runs, hopping and turning so that no cliff can hold it, until the server has saved 5 m more. */
async function run(page, { read, reach }) {
  const from = (await read()).confirmed;
  await page.keyboard.down('KeyW');
  return until('the player has moved', async () => {
    await page.keyboard.press('Space');
    const { tick } = (await read()).confirmed;
    const now = await reach('a second is saved', (it) => it.confirmed.tick > tick + 100);
    if (distance(from.position_m, now.confirmed.position_m) > 5) return now;
    await page.keyboard.press('ArrowRight', { delay: 500 });
  });
}

for (const transport of ['WebTransport', 'WebSocket']) {
  test(`${transport}: a player moves through the death of its server with zero correction`, async (t) => {
    const page = await openTab(t, browser);
    // The page is left to choose: WebSocket must come by falling back.
    if (transport === 'WebSocket') await page.context().route('**/certificate', (it) => it.fulfill({ json: { sha256: Array(32).fill(0) }, headers: { 'access-control-allow-origin': '*' } }));
    const player = await join(page);
    const before = await run(page, player);
    assert.equal(before.transport, transport);

    await cluster.whole();
    const answered = page.waitForResponse('**/kill-owner');
    await page.keyboard.press('Digit4');
    const killed = await (await answered).json();
    assert.equal(typeof killed, 'number');
    await until('the page tells of the takeover', async () => /took over/.test(await page.textContent('#toast')));
    await until('another owner is shown', async () => !(await page.textContent('#owner')).startsWith(`server ${killed} `));
    const after = await run(page, player);

    const { pauseMs } = after;
    t.diagnostic(`states paused for ${pauseMs.toFixed(0)} ms; round trip ${before.round_trip_ms.toFixed(1)} ms`);
    assert.ok(after.epoch > before.epoch);
    assert.ok(pauseMs < 2000, `states paused for ${pauseMs} ms`);
    const { corrections, corrected_m, fillers, logins } = after;
    assert.deepEqual({ corrections, corrected_m, fillers, logins }, { corrections: 0, corrected_m: 0, fillers: 0, logins: 1 });
  });
}

test('two players see each other, and one runs smoothly through the death of its server', async (t) => {
  const [runner, watcher] = [await openTab(t, browser), await openTab(t, browser)];
  const [player] = [await join(runner), await join(watcher)];
  const sessionOf = (page) => page.evaluate('sessionStorage.session');
  const sees = async (page, other) =>
    page.evaluate(async (session) => new Map((await import('./src/main.js')).client.neighbours()).has(session), await sessionOf(other));
  // Far from the bots, where only these two can be in view.
  for (const [page, x] of [[runner, 5000], [watcher, 5010]]) {
    const command = { teleport: { x, y: -1000, z: 5000 } };
    await page.evaluate(async (command) => (await import('./src/backend.js')).command(sessionStorage.session, command), command);
  }
  await until('the bots are out of sight', async () => (await watcher.textContent('#near')) === '1');
  await until('each sees the other', async () => (await sees(runner, watcher)) && sees(watcher, runner));

  await watcher.evaluate(async (session) => {
    const { client } = await import('./src/main.js');
    globalThis.seen = [];
    setInterval(() => seen.push([performance.now(), new Map(client.neighbours()).get(session)?.position_m]), 10);
  }, await sessionOf(runner));
  await run(runner, player);
  await cluster.whole();
  await runner.keyboard.press('Digit4');
  await until('the page tells of the takeover', async () => /took over/.test(await runner.textContent('#toast')));
  const after = await run(runner, player);
  const latest = () => watcher.evaluate('seen.at(-1)[1]');
  await until('the watcher has seen it get there', async () => distance(await latest(), (await player.read()).confirmed.position_m) < 4);

  const seen = await watcher.evaluate('seen');
  assert.ok(seen.every(([, position]) => position), 'the runner was never out of view');
  assert.ok(distance(seen[0][1], after.confirmed.position_m) > 1);
  // Views come ten times a second. Had they been drawn as they came, few samples would differ.
  const places = new Set(seen.map(([, position]) => position.join())).size;
  const seconds = (seen.at(-1)[0] - seen[0][0]) / 1000;
  t.diagnostic(`${places} places in ${seen.length} samples over ${seconds.toFixed(1)} s`);
  assert.ok(places > seen.length / 4);
});

test('WebTransport carries a packet that is too large for a datagram, both ways', async (t) => {
  const echo = createSocket('udp4', (packet, { port, address }) => echo.send(packet, port, address));
  await once(echo.bind(0, '127.0.0.1'), 'listening');
  const { port } = echo.address();
  const gateway = spawn(built('examples/gateway'), [`127.0.0.2:${port}`, `127.0.0.1:${port}`], { stdio: 'inherit' });
  t.after(() => [gateway.kill(), echo.close()]);
  const page = await openTab(t, browser);
  await page.goto(`${cluster.url}package.json`);
  await page.evaluate(async (url) => {
    const { Link } = await import('./node_modules/surefoot-client/src/link.js');
    const link = new Link(url, 'webtransport', (bytes) => (globalThis.echoed = bytes.length));
    setInterval(() => link.send(new Uint8Array(1200)), 50);
  }, `http://127.0.0.2:${port}/`);
  assert.equal(await until('it comes back', () => page.evaluate('globalThis.echoed')), 1200);
});

test('lag and loss correct nothing, a knock does, and a speed hack earns no ticks', async (t) => {
  const page = await openTab(t, browser);
  const player = await join(page);
  await page.fill('#lag', '100');
  await page.fill('#loss', '10');
  await run(page, player);
  const lagged = await player.reach('the lag shows', (now) => now.round_trip_ms >= 100);
  assert.equal(lagged.corrections, 0);

  await page.keyboard.press('Digit2');
  const knocked = await player.reach('the knock is corrected for', (now) => now.corrected_m > 0);

  await page.keyboard.press('Digit3');
  const hacked = await player.reach('the hack is saved', (now) => now.confirmed.tick > knocked.predicted.tick + 300);
  assert.match(await page.textContent('#toast'), /did not fall for it/);
  const allowed = (hacked.at - knocked.at) / 10 + 50;
  assert.ok(hacked.confirmed.tick - knocked.predicted.tick <= allowed);
});

test("a server's dashboard asks for the admin token, then shows the servers and their latency", async (t) => {
  const page = await openTab(t, browser);
  await cluster.whole();
  await page.goto(`http://${cluster.servers()[0]}/dashboard`);
  for (const [token, outcome] of [['wrong', 'That token was refused.'], [cluster.adminToken(), 'Every shard would survive']]) {
    await page.fill('#token', token);
    await page.keyboard.press('Enter');
    await page.getByText(outcome).waitFor();
  }
  assert.equal(await page.locator('#servers tr').count(), cluster.servers().length);
  await page.getByText(/median [\d.]+ ms/).waitFor();
});

test('the backend refuses other sites, and never gives away the admin token', async () => {
  const post = async (path, headers) => {
    const [response] = await once(request(`${cluster.url}play/7/${path}`, { method: 'POST', headers }).end(), 'response');
    return [response.statusCode, (await response.toArray()).join('')];
  };
  for (const headers of [{ origin: 'https://example.com' }, { origin: 'null' }, { host: 'example.com', origin: 'http://example.com' }]) {
    for (const path of ['ticket', 'kill-owner']) assert.equal((await post(path, headers))[0], 403);
  }
  const [status, ticket] = await post('ticket', { origin: cluster.url.slice(0, -1) });
  assert.equal(status, 200);
  assert.ok(!ticket.includes(cluster.adminToken()));
});
