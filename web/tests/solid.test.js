// The demo's page with Skyreach's other rules, in which players block each other.

import assert from 'node:assert/strict';
import { test } from 'node:test';
import { fileURLToPath } from 'node:url';

import { distance } from '../src/geometry.js';
import { built } from './built.js';
import { openTab, startBrowser, startCluster, until } from './rig.js';

const PAGE = fileURLToPath(new URL('../../games/skyreach/solid/page', import.meta.url));
const WIDTH_M = 0.8;

test('a player who runs at another is stopped or turned aside at arm\'s length', async (t) => {
  const [cluster, browser] = await Promise.all([startCluster([built('solid-skyreach'), 'up', '--page', PAGE]), startBrowser()]);
  const [runner, guard] = [await openTab(t, browser), await openTab(t, browser)];
  t.after(() => Promise.all([browser.close(), cluster.stop()]));
  const latest = (page) => page.evaluate(async () => (await import('./src/main.js')).client?.latest ?? {});
  for (const [page, z] of [[guard, 0], [runner, 2]]) {
    await page.goto(cluster.url);
    await until('it plays', async () => (await page.textContent('#status')) === 'playing', 90_000);
    const command = { teleport: { x: 0, y: -1000, z } };
    await page.evaluate(async (command) => (await import('./src/backend.js')).command(sessionStorage.session, command), command);
    await until('it has arrived', async () => distance((await latest(page)).confirmed.position_m.with(1, 0), [0, 0, z]) < 0.1);
  }
  const place = (await latest(guard)).confirmed.position_m;
  await until('its steps see the guard', async () => (await latest(runner)).near?.some((it) => distance(it.position_m, place) < 0.1));

  await runner.evaluate(async () => {
    const { client } = await import('./src/main.js');
    const steer = client.steer.bind(client);
    globalThis.path = [];
    client.onsnapshot = ({ confirmed }) => path.push(confirmed.position_m);
    client.steer = () => {};
    steer({ yaw: 0, forward: 1 });
  });
  const nearest = async () => Math.min(...(await runner.evaluate('path')).map((it) => distance(it.with(1, 0), place.with(1, 0))));
  await until('it has reached the guard', async () => (await nearest()) < WIDTH_M + 0.2);
  const { tick } = (await latest(runner)).confirmed;
  await until('it has pressed on for a second', async () => (await latest(runner)).confirmed.tick > tick + 100);
  assert.ok((await nearest()) > WIDTH_M - 0.02, `it came within ${await nearest()} m`);
});
